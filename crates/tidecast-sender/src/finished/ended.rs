//! What an edge notes of each finished download, for the report on its title.

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::Name;
use tidecast_wire::message::Measurements;
use tidecast_wire::reception::Slowness;

use super::intake::Ration;
use super::record::Record;
use crate::census::ByRoute;

/// One finished download, by its console's own account. It does not say whose it was.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ended {
    /// The same at every edge that the console told.
    pub id: u64,
    /// Whether the console had not sent this report before. Two quick downloads can have the same, and so one `id`.
    #[serde(default)]
    pub is_first_try: bool,
    /// The title, or the part of a build.
    pub title: Name,
    /// The console's own link, and each above it.
    pub links: Vec<Name>,
    /// How long it took.
    pub took_ms: u64,
    /// What it received.
    pub bytes: ByRoute,
    /// What it needed of that. A download that was resumed needs less than its title.
    pub bare_bytes: u64,
    /// The rate of its line, or 0 if it never learnt that.
    pub line_bps: u64,
    /// The mean rate of what came down all of its links, which is not what a relay or a repeater sent.
    pub load_bps: u64,
    /// What most held it back, if anything did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cause: Option<Slowness>,
}

impl Ended {
    pub(crate) fn new(record: &Record, report: &Measurements, ration: Ration<'_>) -> Self {
        let bits = record.bytes.channel.saturating_add(record.bytes.edge).saturating_mul(8);
        // Loads are means over a second or more, and no console is believed beyond the map's fastest line.
        let load_bps = bits.saturating_mul(1000) / report.elapsed_ms.max(1000);
        Self {
            id: record.id.0,
            is_first_try: record.repeats == 0,
            title: record.place.title.clone(),
            links: record.place.links.clone(),
            took_ms: report.elapsed_ms,
            bytes: record.bytes,
            bare_bytes: record.bytes.total().min(ration.title_bytes),
            line_bps: report.line_bps,
            load_bps: load_bps.min(ration.fastest_line_bps),
            cause: report.cause,
        }
    }
}
