//! What an edge notes of each finished download, for the report on its title.

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::Name;
use tidecast_wire::message::Measurements;
use tidecast_wire::reception::Slowness;

use super::record::Record;
use crate::census::ByRoute;

/// One finished download, by its console's own account. It does not say whose it was.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ended {
    /// The same at every edge that the console told.
    pub id: u64,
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
    /// What most held it back, if anything did.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cause: Option<Slowness>,
}

impl Ended {
    pub(crate) fn new(record: &Record, report: &Measurements, title_bytes: u64) -> Self {
        Self {
            id: record.id.0,
            title: record.place.title.clone(),
            links: record.place.links.clone(),
            took_ms: report.elapsed_ms,
            bytes: record.bytes,
            bare_bytes: record.bytes.total().min(title_bytes),
            line_bps: report.line_bps,
            cause: report.cause,
        }
    }
}
