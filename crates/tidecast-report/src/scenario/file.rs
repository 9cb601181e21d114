//! The scenario file as it is written, before any name is resolved.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde::Deserialize;
use tidecast_fabric::{Queuing, Rival};
use tidecast_trust::units::{Rate, Shift, Size, Span};
use tidecast_wire::ids::Name;

use super::crowd::Shape;
use super::event::Disk;
use super::model::{Bounds, Fleet};
use super::sharing::{ConsoleDisk, NeighboursTable, WifiTable};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct File {
    pub name: Name,
    pub seed: Option<u64>,
    pub time_limit: Span,
    pub fleet: Fleet,
    #[serde(default)]
    pub site: Vec<SiteTable>,
    pub object: Vec<ObjectTable>,
    pub link: Vec<LinkTable>,
    pub crowd: Vec<CrowdTable>,
    #[serde(default)]
    pub relay: Vec<RelayTable>,
    #[serde(default)]
    pub repeater: Vec<RelayTable>,
    #[serde(default)]
    pub event: Vec<EventTable>,
    #[serde(default)]
    pub expect: BTreeMap<String, Bounds>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SiteTable {
    pub name: Name,
    pub edges: u16,
    pub delay: Span,
    #[serde(default)]
    pub archive: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ObjectTable {
    pub name: Name,
    pub size: Option<Size>,
    pub file: Option<PathBuf>,
    pub filled: Option<f64>,
    pub publish_at: Option<Span>,
    pub release_at: Option<Span>,
    pub channels: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct LinkTable {
    pub name: Name,
    pub parent: Option<String>,
    pub count: Option<u32>,
    pub rate: Rate,
    pub delay: Option<Span>,
    pub loss: Option<f64>,
    pub buffer: Option<Span>,
    #[serde(default)]
    pub lower_effort: bool,
    #[serde(default)]
    pub neighbours: Vec<NeighboursTable>,
    #[serde(default)]
    pub summarised: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RelayTable {
    pub under: String,
    pub count: Option<u32>,
    pub rate: Rate,
    pub head_start: Option<Span>,
    pub title_prefix: Option<Name>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct CrowdTable {
    pub name: Name,
    pub under: String,
    pub consoles: u32,
    pub whole: Option<u32>,
    pub light: Option<u32>,
    pub time_left: Option<Span>,
    pub wants: BTreeMap<String, f64>,
    pub arrive: ArriveTable,
    pub line: LineTable,
    pub delay: Option<Span>,
    pub loss: Option<f64>,
    pub burst: Option<f64>,
    pub reorder: Option<f64>,
    pub multicast: Option<bool>,
    pub multicast_rate: Option<Rate>,
    pub max_groups: Option<usize>,
    pub join_delay: Option<Span>,
    pub leave_delay: Option<Span>,
    pub bucket: Option<Span>,
    pub buffer: Option<Span>,
    pub batch: Option<Span>,
    pub jitter: Option<Span>,
    pub burst_time: Option<Span>,
    pub mtu: Option<u16>,
    pub max_entries: Option<usize>,
    pub igmp_loss: Option<f64>,
    pub rival: Option<Rival>,
    pub video: Option<Rate>,
    pub game: Option<Rate>,
    #[serde(default)]
    pub queuing: Queuing,
    pub wifi: Option<WifiTable>,
    pub skew: Option<Span>,
    #[serde(default)]
    pub housemates: bool,
    #[serde(default)]
    pub repeater: bool,
    #[serde(default)]
    pub mirror: bool,
    pub disk: Option<ConsoleDisk>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ArriveTable {
    pub from: Option<Span>,
    pub over: Option<Span>,
    #[serde(default)]
    pub shape: Shape,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct LineTable {
    pub min: Rate,
    pub max: Rate,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct EventTable {
    pub at: Span,
    #[serde(rename = "do")]
    pub verb: Verb,
    #[serde(rename = "for")]
    pub lasts: Option<Span>,
    pub link: Option<String>,
    pub edge: Option<Indices>,
    pub site: Option<String>,
    pub relay: Option<Indices>,
    pub repeater: Option<Indices>,
    pub crowd: Option<String>,
    pub share: Option<f64>,
    pub loss: Option<f64>,
    pub burst: Option<f64>,
    pub factor: Option<f64>,
    pub disk: Option<Disk>,
    pub by: Option<Shift>,
    pub cores: Option<u16>,
    pub packets_per_second: Option<f64>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Verb {
    Loss,
    Rate,
    Cut,
    BlockMulticast,
    BlockUnicast,
    Forge,
    Kill,
    Pause,
    Isolate,
    Throttle,
    Confine,
    Skew,
    Corrupt,
    Revoke,
    StallReader,
    ChangeAddress,
    ExpireMembership,
}

#[derive(Deserialize)]
#[serde(
    untagged,
    expecting = r#"`edge` is an index, a list of them, "all", "sender" or "leader", and `relay` one of the first three"#
)]
pub(super) enum Indices {
    One(u16),
    Many(Vec<u16>),
    Word(String),
}
