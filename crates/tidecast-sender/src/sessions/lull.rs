//! Spares a crowd's calm members most looks of the sweep, each of which would wait for memory.

use tidecast_wire::network_map::LinkIndex;
use tidecast_wire::time::Time;

use crate::links::LinkTable;

/// A time in which a session needs no look. It is kept apart from the session, which is out of cache.
#[derive(Clone, Copy, Default)]
pub(super) struct Lull {
    until: Time,
    /// The console's own link, and the version of its path when the lull began.
    link: LinkIndex,
    version: Option<u32>,
}

impl Lull {
    pub fn new(until: Time, link: LinkIndex, version: u32) -> Self {
        Self { until, link, version: Some(version) }
    }

    pub fn lasts(&self, now: Time, links: &LinkTable) -> bool {
        now < self.until && links.path_version(self.link) == self.version
    }
}
