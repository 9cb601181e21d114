//! The titles that the fleet needs now, or will need once its unconfirmed changes are confirmed.

use std::sync::Arc;

use tidecast_wire::catalogue::{Catalogue, Title};
use tidecast_wire::ids::Name;

/// Both the confirmed and the committed catalogue, since a publish or a withdrawal may wait days for the archive.
#[derive(Clone, Debug, Default)]
pub struct Outlook {
    pub(crate) confirmed: Arc<Catalogue>,
    pub(crate) committed: Arc<Catalogue>,
    /// Whether the edge is current, and has no lost change that it has yet to propose again.
    pub is_complete: bool,
}

impl Outlook {
    /// The titles that either lists, and has not withdrawn.
    pub fn wanted(&self) -> impl Iterator<Item = (&Name, &Arc<Title>)> {
        let stays = |name| self.committed.titles.get(name).is_some_and(|title| !title.withdrawn);
        let going = self.confirmed.titles.iter().filter(move |(name, _)| !stays(*name));
        self.committed.titles.iter().chain(going).filter(|(_, title)| !title.withdrawn)
    }

    /// The titles whose withdrawal is confirmed. A later publish may want one back.
    pub fn withdrawn(&self) -> impl Iterator<Item = &Arc<Title>> {
        self.confirmed.titles.values().filter(|title| title.withdrawn)
    }
}
