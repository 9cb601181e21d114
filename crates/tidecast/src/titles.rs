//! A release's life: `publish`, `reschedule`, `list` and `withdraw`.

use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Args};
use indicatif::DecimalBytes;
use jiff::{SignedDuration, Timestamp};
use tidecast_edge::admin::{
    self, Client, PublishOptions, Published, Stage, TimeOfDay, TitleStatus,
};
use tidecast_trust::units::Span;
use tidecast_wire::ids::Name;

use crate::destination::{Destination, DestinationOption};
use crate::export::Export;
use crate::meter::Meter;
use crate::output::counted;
use crate::source::{Local, Source};
use crate::{FleetOption, builds, note, print_json, print_table, say};

/// A release time further back than this is taken for a slip, such as last year's date.
const LONG_AGO: SignedDuration = SignedDuration::from_mins(10);

#[derive(Args)]
pub struct Publish {
    #[command(flatten)]
    to: DestinationOption,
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
    #[command(flatten)]
    folder: builds::FolderOptions,
}

#[derive(Args)]
#[command(group(ArgGroup::new("time").required(true).args(["release_at", "release_in"])))]
pub struct Reschedule {
    #[command(flatten)]
    to: DestinationOption,
    /// The title
    name: Name,
    #[command(flatten)]
    release: Release,
}

#[derive(Args)]
pub struct Release {
    /// Keep it from consoles until this time, such as 2030-06-01T09:00Z or 2030-06-01T11:00+02:00
    #[arg(long, value_name = "DATE", value_parser = crate::date::parse)]
    release_at: Option<Timestamp>,
    /// Keep it from consoles for this long from the start of the command, such as 90m. 0s releases it now
    #[arg(long, value_name = "TIME", conflicts_with = "release_at")]
    release_in: Option<Span>,
}

#[derive(Args)]
pub struct List {
    #[command(flatten)]
    to: DestinationOption,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct Withdraw {
    #[command(flatten)]
    to: DestinationOption,
    /// The title
    name: Name,
}

impl Publish {
    pub fn run(self) -> Result<()> {
        let (source, name) = (&self.source, &self.name);
        if let Some(folder) = &self.to.export {
            ensure!(
                source.folder().is_some(),
                "a mirror has only builds, and {source} is no folder"
            );
            ensure!(self.channels.is_none(), "a mirror has no channels. `import` takes --channels");
            let (export, choices) = (&Export::at(folder), &self.folder);
            let release_at = self.release.time_for_export()?;
            return builds::Exporter { export, source, name, release_at, choices }.run(self.json);
        }
        let fleet = &self.to.fleet();
        if self.folder.applies_to(source)? {
            return fleet.change_release(name, |client| {
                let options = self.options(client)?;
                builds::Publisher { fleet, source, name, options, client }
                    .run(&self.folder, self.json)
            });
        }
        let published = fleet.change_release(name, |client| {
            let published = self.publish(fleet, client, self.options(client)?);
            published.with_context(|| format!("can't publish {}", self.source))
        })?;
        if self.json {
            return print_json(&published);
        }
        let (title, now) = (&published.title, now(&fleet.client()?));
        let news = match () {
            () if published.rescheduled => "Published before, and now rescheduled",
            () if published.repeated => "Published before, and its copies are checked",
            () => "Published",
        };
        note!(
            "{news}: {} on {}, {}",
            DecimalBytes(title.bytes),
            counted(title.channels as u64, "multicast group"),
            state(title, now)
        );
        Ok(say!("{}  {}", title.object, title.name)?)
    }

    fn options(&self, client: &Client) -> Result<PublishOptions> {
        Ok(PublishOptions {
            channels: self.channels,
            release_at: self.release.time(client, &self.name)?,
        })
    }

    fn publish(
        &self,
        fleet: &FleetOption,
        client: &Client,
        options: PublishOptions,
    ) -> Result<Published> {
        let (name, expected) = (self.name.clone(), self.source.expect_hash);
        // A fleet that is down, or a name that is taken, should not cost a download to find out.
        if self.source.is_spooled()
            && let Some(title) = client.list()?.into_iter().find(|title| title.name == name)
            && expected.is_some_and(|hash| hash.to_string() != title.object)
        {
            return Err(admin::Error::NameTaken { name, object: title.object }.into());
        }
        let titles = client.committed_titles(Some(&name))?;
        ensure!(
            titles.is_empty() || titles.iter().any(|title| title.name == name),
            "an interrupted publish of a folder has taken the name {name}"
        );
        let Local { file, spool } = self.source.open(&mut Meter::new())?;
        crate::stray_keys::check_file(fleet, client, &file)?;
        let outcome = put(client, admin::Upload { file, expected, basis: None }, &name, options);
        spool.filter(|_| outcome.is_ok()).into_iter().for_each(|spool| spool.remove());
        Ok(outcome?)
    }
}

pub fn put(
    client: &Client,
    file: admin::Upload,
    name: &Name,
    options: PublishOptions,
) -> Result<Published, admin::Error> {
    let mut meter = Meter::new();
    client.upload(file, name.clone(), options, &mut |step| {
        let stage = match step.stage {
            Stage::Hashing => "hashing",
            Stage::Storing => "storing on the edges",
            Stage::Precoding => "precoding on the edges",
            Stage::Listing => return,
        };
        meter.show(step.done_bytes, step.total_bytes, stage.into());
    })
}

/// Fails unless the fleet has a change. Changes are confirmed in order, so a command's last speaks for all.
pub fn check_taken<T>(outcome: Result<T, admin::Error>) -> Result<(), admin::Error> {
    if is_taken(&outcome) { Ok(()) } else { outcome.map(drop) }
}

/// Whether the fleet has a change, confirmed or not.
pub fn is_taken<T>(outcome: &Result<T, admin::Error>) -> bool {
    outcome.as_ref().err().is_none_or(admin::Error::is_unconfirmed)
}

impl Reschedule {
    pub fn run(self) -> Result<()> {
        let name = &self.name;
        let fleet = match self.to.open()? {
            Destination::Fleet(fleet) => fleet,
            Destination::Export(export) => {
                let time = self.release.time_for_export()?;
                return export.reschedule(name, time.expect("one of the two is required"));
            }
        };
        let title = fleet.change_release(name, |client| {
            let time = self.release.time(client, name)?.expect("one of the two is required");
            let outcome = client.reschedule(name.clone(), time);
            if is_taken(&outcome) {
                crate::branches::report_postponement(client, name, time);
            }
            Ok(outcome?)
        })?;
        Ok(say!("{name} is {}", state(&title, now(&fleet.client()?)))?)
    }
}

impl Release {
    /// The time asked for, in seconds since 1970. It goes by the edges' clocks, as the release will.
    pub fn time(&self, client: &Client, name: &Name) -> Result<Option<u64>> {
        if self.release_at.is_none() && self.release_in.is_none() {
            return Ok(None);
        }
        // Running a command again after the release is no slip.
        let is_set = |time| {
            Ok(client
                .list()?
                .iter()
                .any(|title| title.name == *name && title.release_at == Some(time)))
        };
        self.unless_long_ago(client.time_of_day()?, is_set)
    }

    /// The same by this machine's clock.
    pub fn time_for_export(&self) -> Result<Option<u64>> {
        if self.release_at.is_none() && self.release_in.is_none() {
            return Ok(None);
        }
        let now = SystemTime::now();
        self.unless_long_ago(TimeOfDay { earliest: now, latest: now }, |_| Ok(false))
    }

    fn unless_long_ago(
        &self,
        clocks: TimeOfDay,
        is_set: impl Fn(u64) -> Result<bool>,
    ) -> Result<Option<u64>> {
        let (now, (time, seconds)) = (Timestamp::try_from(clocks.earliest)?, self.by(clocks)?);
        ensure!(
            time > now - LONG_AGO || is_set(seconds)?,
            "the release time {time} has passed. To release the title now, use --release-in 0s"
        );
        Ok(Some(seconds))
    }

    /// No embargo is shorter than was asked, and `0s` is none at all.
    fn by(&self, clocks: TimeOfDay) -> Result<(Timestamp, u64)> {
        let now = Timestamp::try_from(clocks.earliest)?;
        let time = match self.release_in.filter(|span| !span.0.is_zero()) {
            Some(span) => Timestamp::try_from(clocks.latest)?.checked_add(span.0)?,
            None => self.release_at.unwrap_or(now),
        };
        // Rounded up, so that nothing goes out early.
        let rounding = time > now && time.subsec_nanosecond() > 0;
        Ok((time, time.as_second().max(0) as u64 + u64::from(rounding)))
    }
}

impl List {
    pub fn run(self) -> Result<()> {
        let client = match self.to.open()? {
            Destination::Fleet(fleet) => fleet.client()?,
            Destination::Export(export) => return export.list(self.json),
        };
        let titles = client.list()?;
        if self.json { print_json(&titles) } else { print_titles(&titles, &client) }
    }
}

impl Withdraw {
    pub fn run(self) -> Result<()> {
        let name = &self.name;
        match self.to.open()? {
            Destination::Export(export) => export.withdraw(name)?,
            Destination::Fleet(fleet) => fleet.change_release(name, |client| {
                let (before, _) = client.committed_branches()?;
                let outcome = client.withdraw(name.clone());
                if is_taken(&outcome) {
                    crate::branches::report_withdrawal(client, name, before);
                }
                Ok(outcome?)
            })?,
        }
        Ok(say!("Withdrew {name}")?)
    }
}

/// What `status` shows a studio: its own titles, and how many consoles have or want each.
pub fn print_figures(client: &Client, json: bool) -> Result<()> {
    let (titles, now) = (client.list()?, now(client));
    if json {
        return print_json(&serde_json::json!({ "titles": titles }));
    }
    let rows = titles.iter().map(|title| {
        let size = DecimalBytes(title.bytes).to_string();
        [
            title.name.to_string(),
            state(title, now),
            size,
            title.consoles.to_string(),
            title.completed.to_string(),
        ]
    });
    print_table(["TITLE", "STATE", "SIZE", "DOWNLOADING", "FINISHED"], rows)
}

pub fn print_titles(titles: &[TitleStatus], client: &Client) -> Result<()> {
    if titles.is_empty() {
        return Ok(say!("No titles")?);
    }
    let now = now(client);
    let rows = titles.iter().map(|title| {
        [
            title.name.to_string(),
            state(title, now),
            DecimalBytes(title.bytes).to_string(),
            title.channels.to_string(),
            (title.held_by.len() - title.damaged_on.len()).to_string(),
            title.object.clone(),
        ]
    });
    print_table(["TITLE", "STATE", "SIZE", "GROUPS", "COPIES", "OBJECT"], rows)
}

/// The fleet's time in seconds since 1970, for saying which titles are released.
pub fn now(client: &Client) -> u64 {
    seconds(client.time_of_day_at_once().map_or_else(SystemTime::now, |time| time.earliest))
}

/// This machine's.
pub fn own_time() -> u64 {
    seconds(SystemTime::now())
}

pub fn seconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}

pub fn state(title: &TitleStatus, now: u64) -> String {
    match held_until(title.release_at, now) {
        _ if title.withdrawn => "withdrawn".into(),
        _ if title.lost => "missing or lost: publish it again".into(),
        held => held.unwrap_or_else(|| "released".into()),
    }
}

/// Says so, if a release time is still to come.
fn held_until(release_at: Option<u64>, now: u64) -> Option<String> {
    if release_at == Some(tidecast_fleet::HELD) {
        return Some("held until a branch names it".into());
    }
    let time = Timestamp::from_second(release_at.filter(|at| *at > now)?.try_into().ok()?).ok()?;
    Some(format!("held until {time}"))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_release_time_goes_by_the_edges_clocks() {
        let at = |ms| SystemTime::UNIX_EPOCH + Duration::from_millis(ms);
        let clocks = TimeOfDay { earliest: at(1_000_500), latest: at(1_020_500) };
        for (span, expected) in [(0, 1000), (60, 1081)] {
            let release =
                Release { release_at: None, release_in: Some(Span(Duration::from_secs(span))) };
            assert_eq!(release.by(clocks).unwrap().1, expected);
        }
    }
}
