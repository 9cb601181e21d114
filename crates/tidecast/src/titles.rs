//! A release's life: `publish`, `list` and `withdraw`.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use indicatif::DecimalBytes;
use jiff::Timestamp;
use tidecast_edge::admin::{PublishOptions, Stage, TitleStatus};
use tidecast_trust::units::Span;
use tidecast_wire::ids::Name;

use crate::meter::Meter;
use crate::{FleetOption, print_json, print_table, say};

#[derive(Args)]
pub struct Publish {
    #[command(flatten)]
    fleet: FleetOption,
    /// The file
    file: PathBuf,
    /// What consoles ask for. A name never changes its bytes
    #[arg(long)]
    name: Name,
    /// Keep it from consoles until this time, such as 2030-06-01T09:00Z or 2030-06-01T11:00+02:00
    #[arg(long, value_name = "DATE", value_parser = parse_date)]
    release_at: Option<Timestamp>,
    /// Keep it from consoles for this long, such as 90m
    #[arg(long, value_name = "TIME", conflicts_with = "release_at")]
    release_in: Option<Span>,
    /// The most channels that it may have
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    channels: Option<u32>,
    /// Print the title as JSON
    #[arg(long)]
    json: bool,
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
        let later = self.release_in.map(|span| Timestamp::now().checked_add(span.0)).transpose()?;
        let release_at = self.release_at.or(later).map(|time| time.as_second().max(0) as u64);
        let options = PublishOptions { channels: self.channels, release_at };
        let mut meter = Meter::new();
        let published = self.fleet.client()?.publish(&self.file, self.name, options, &mut |step| {
            let stage = match step.stage {
                Stage::Hashing => "hashing",
                Stage::Storing => "storing on the edges",
            };
            meter.show(step.done_bytes, step.total_bytes, stage.into());
        });
        drop(meter);
        let published =
            published.with_context(|| format!("can't publish {}", self.file.display()))?;
        if self.json {
            return print_json(&published);
        }
        let title = &published.title;
        let news =
            if published.repeated { "Published before, and left as it was" } else { "Published" };
        eprintln!(
            "{news}: {} on {} channels, {}",
            DecimalBytes(title.bytes),
            title.channels,
            state(title)
        );
        Ok(say!("{}  {}", title.object, title.name)?)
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
        self.fleet.client()?.withdraw(self.name.clone())?;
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
            title.held_by.len().to_string(),
            title.object.clone(),
        ]
    });
    print_table(["TITLE", "STATE", "SIZE", "CHANNELS", "COPIES", "OBJECT"], rows)
}

fn state(title: &TitleStatus) -> String {
    let release = title.release_at.and_then(|at| Timestamp::from_second(at.try_into().ok()?).ok());
    match release {
        _ if title.withdrawn => "withdrawn".into(),
        Some(time) if time > Timestamp::now() => format!("held until {time}"),
        _ => "released".into(),
    }
}

fn parse_date(text: &str) -> Result<Timestamp, String> {
    text.parse()
        .map_err(|cause| format!("{cause}. Give the time zone too, as in 2030-06-01T09:00Z"))
}
