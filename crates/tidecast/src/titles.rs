//! A release's life: `publish`, `reschedule`, `list` and `withdraw`.

use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Args};
use indicatif::DecimalBytes;
use jiff::{SignedDuration, Timestamp};
use tidecast_edge::admin::{self, Client, PublishOptions, Published, Stage, TitleStatus};
use tidecast_trust::units::Span;
use tidecast_wire::ids::Name;

use crate::meter::Meter;
use crate::output::counted;
use crate::record::{Change, Intent};
use crate::source::Source;
use crate::{FleetOption, print_json, print_table, restore, say};

/// A release time further back than this is taken for a slip, such as last year's date.
const LONG_AGO: SignedDuration = SignedDuration::from_mins(10);

#[derive(Args)]
pub struct Publish {
    #[command(flatten)]
    fleet: FleetOption,
    #[command(flatten)]
    source: Source,
    /// What consoles ask for. A name never changes its bytes
    #[arg(long)]
    name: Name,
    #[command(flatten)]
    release: Release,
    /// The most multicast groups that its channels may use
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    channels: Option<u32>,
    /// Print the title as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
#[command(group(ArgGroup::new("time").required(true).args(["release_at", "release_in"])))]
pub struct Reschedule {
    #[command(flatten)]
    fleet: FleetOption,
    /// The title
    name: Name,
    #[command(flatten)]
    release: Release,
}

#[derive(Args)]
struct Release {
    /// Keep it from consoles until this time, such as 2030-06-01T09:00Z or 2030-06-01T11:00+02:00
    #[arg(long, value_name = "DATE", value_parser = parse_date)]
    release_at: Option<Timestamp>,
    /// Keep it from consoles for this long, such as 90m. 0s releases it now
    #[arg(long, value_name = "TIME", conflicts_with = "release_at")]
    release_in: Option<Span>,
}

#[derive(Args)]
pub struct List {
    #[command(flatten)]
    fleet: FleetOption,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct Withdraw {
    #[command(flatten)]
    fleet: FleetOption,
    /// The title
    name: Name,
}

impl Publish {
    pub fn run(self) -> Result<()> {
        let client = self.fleet.client()?;
        restore::before_change(&self.fleet, &client)?;
        let release_at = self.release.time(&client, &self.name)?;
        let options =
            PublishOptions { channels: self.channels, release_at, seen: Some(client.seen()?) };
        let published = self.publish(&client, options);
        let published = published.with_context(|| format!("can't publish {}", self.source))?;
        if self.json {
            return print_json(&published);
        }
        let title = &published.title;
        let news = match () {
            () if published.rescheduled => "Published before, and now rescheduled",
            () if published.repeated => "Published before, and its copies are checked",
            () => "Published",
        };
        eprintln!(
            "{news}: {} on {}, {}",
            DecimalBytes(title.bytes),
            counted(title.channels as u64, "multicast group"),
            state(title)
        );
        Ok(say!("{}  {}", title.object, title.name)?)
    }

    fn publish(&self, client: &Client, options: PublishOptions) -> Result<Published> {
        let (name, expected) = (self.name.clone(), self.source.expect_hash);
        // A fleet that is down, or a name that is taken, should not cost a download to find out.
        if self.source.is_spooled()
            && let Some(title) = client.list()?.into_iter().find(|title| title.name == name)
            && expected.is_some_and(|hash| hash.to_string() != title.object)
        {
            return Err(admin::Error::NameTaken { name, object: title.object }.into());
        }
        let local = self.source.open(&mut Meter::new())?;
        let (mut meter, record, mut intent) =
            (Meter::new(), self.fleet.record(), Intent::default());
        let outcome =
            client.publish_expecting(&local.path(), expected, name, options, &mut |step| {
                let stage = match step.stage {
                    Stage::Hashing => "hashing",
                    Stage::Storing => "storing on the edges",
                    Stage::Precoding => "precoding on the edges",
                    Stage::Listing(object) => {
                        let (name, object) = (self.name.clone(), object.to_string());
                        let change =
                            Change::Listed { name, object, release_at: options.release_at };
                        return intent = record.intend(&change);
                    }
                };
                meter.show(step.done_bytes, step.total_bytes, stage.into());
            });
        record.conclude(client, intent, outcome.as_ref().map(|made| listed(&made.title)));
        if matches!(outcome, Ok(_) | Err(admin::Error::UnexpectedHash { .. })) {
            local.discard();
        }
        Ok(outcome?)
    }
}

impl Reschedule {
    pub fn run(self) -> Result<()> {
        let client = self.fleet.client()?;
        restore::before_change(&self.fleet, &client)?;
        let time = self.release.time(&client, &self.name)?.expect("one of the two is required");
        let call = || client.reschedule(self.name.clone(), time);
        let title = match client.list()?.into_iter().find(|title| title.name == self.name) {
            Some(title) => {
                let change = listed(&TitleStatus { release_at: Some(time), ..title });
                self.fleet.record().make(&client, change, call)
            }
            None => call().inspect(|title| self.fleet.record().add(&client, listed(title))),
        }?;
        Ok(say!("{} is {}", title.name, state(&title))?)
    }
}

impl Release {
    /// The time asked for, in seconds since 1970.
    fn time(&self, client: &Client, name: &Name) -> Result<Option<u64>> {
        let now = Timestamp::now();
        let later = self.release_in.map(|span| now.checked_add(span.0)).transpose()?;
        let Some(time) = self.release_at.or(later) else { return Ok(None) };
        // Rounded up, so that nothing goes out early.
        let rounding = time > now && time.subsec_nanosecond() > 0;
        let seconds = time.as_second().max(0) as u64 + u64::from(rounding);
        // Running a command again after the release is no slip.
        let has_it = |title: &TitleStatus| title.name == *name && title.release_at == Some(seconds);
        ensure!(
            time > now - LONG_AGO || client.list()?.iter().any(has_it),
            "the release time {time} has passed. To release the title now, use --release-in 0s"
        );
        Ok(Some(seconds))
    }
}

impl List {
    pub fn run(self) -> Result<()> {
        let titles = self.fleet.client()?.list()?;
        if self.json { print_json(&titles) } else { print_titles(&titles) }
    }
}

impl Withdraw {
    pub fn run(self) -> Result<()> {
        let client = self.fleet.client()?;
        let change = Change::Withdrawn(self.name.clone());
        self.fleet.record().make(&client, change, || client.withdraw(self.name.clone()))?;
        Ok(say!("Withdrew {}", self.name)?)
    }
}

pub fn print_titles(titles: &[TitleStatus]) -> Result<()> {
    if titles.is_empty() {
        return Ok(say!("No titles")?);
    }
    let rows = titles.iter().map(|title| {
        [
            title.name.to_string(),
            state(title),
            DecimalBytes(title.bytes).to_string(),
            title.channels.to_string(),
            (title.held_by.len() - title.damaged_on.len()).to_string(),
            title.object.clone(),
        ]
    });
    print_table(["TITLE", "STATE", "SIZE", "GROUPS", "COPIES", "OBJECT"], rows)
}

fn listed(TitleStatus { name, object, release_at, .. }: &TitleStatus) -> Change {
    Change::Listed { name: name.clone(), object: object.clone(), release_at: *release_at }
}

fn state(title: &TitleStatus) -> String {
    let release = title.release_at.and_then(|at| Timestamp::from_second(at.try_into().ok()?).ok());
    match release {
        _ if title.withdrawn => "withdrawn".into(),
        _ if title.lost => "lost: publish it again".into(),
        Some(time) if time > Timestamp::now() => format!("held until {time}"),
        _ => "released".into(),
    }
}

fn parse_date(text: &str) -> Result<Timestamp, String> {
    text.parse()
        .map_err(|cause| format!("{cause}. Give the time zone too, as in 2030-06-01T09:00Z"))
}
