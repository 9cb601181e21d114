//! What is known of a feed beside its prefixes, such as what it may lack because some edges were away when a leader took it over.
//!
//! A leader goes on from the latest feed that it can find. If disks were lost or rolled back, an absent edge may have
//! a later one. So the changes from then on are kept apart as well, and are made again on that feed if it turns up.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::EdgeId;

use super::lineage::Lineage;
use super::version::{Ticket, Version};
use crate::codec::{self, Malformed};
use crate::history::roster::{Members, Voters};

/// What is known of a feed beside its prefixes. It travels and is stored with them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The last version on the way to this one that is known to have been confirmed.
    pub confirmed: Version,
    /// The last that changed a prefix, or replaced them all.
    pub changed: Version,
    /// The updates that it comes from.
    pub lineage: Lineage,
    /// The voters when it was made.
    pub(super) voters: BTreeSet<EdgeId>,
    /// When the command of its whole feed began.
    pub(super) whole: Ticket,
    /// When the latest of all its commands began.
    pub(super) latest: Ticket,
    /// The last copy that filled a gap.
    pub(super) found: Version,
    pub(super) gap: Option<Gap>,
}

impl Label {
    /// That of a feed of which only the version is known, as of one that 0.7 made.
    pub fn bare(version: Version) -> Self {
        Self { changed: version, lineage: Lineage::through(version), ..Self::default() }
    }

    /// Its bytes for a disk.
    pub fn to_bytes(&self) -> Vec<u8> {
        codec::encode(self)
    }

    /// Reads those bytes.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        codec::decode(bytes)
    }
}

/// The record of the edges that a feed was built without.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The latest feed that has been found.
    pub(super) after: Version,
    /// Versions from this one on were built on that.
    pub(super) began: Version,
    /// The edges that have not been heard since.
    pub(super) unheard: BTreeSet<EdgeId>,
    /// Those that have, and vouched for their copies.
    pub(super) witnesses: BTreeSet<EdgeId>,
    /// The voters of the feed that was found.
    pub(super) voters: BTreeSet<EdgeId>,
    /// Whether the witnesses are most voters. Only a disk that was rolled back can then have hidden a change.
    pub(super) is_vouched_for: bool,
    /// Whether a whole feed has followed. The gap stays until that can't be taken back.
    pub(super) is_moot: bool,
}

impl Gap {
    /// The voters that may have confirmed changes which the feed lacks.
    pub(super) fn doubters(&self, voters: &Voters) -> Vec<EdgeId> {
        let is_in_doubt = !self.is_vouched_for && !self.is_moot;
        self.unheard.iter().copied().filter(|it| is_in_doubt && voters.contains(*it)).collect()
    }

    /// If an unheard edge's copy has something that the feed should, the version that it has it from.
    pub(super) fn filling(&self, version: Version, label: &Label) -> Option<Version> {
        // A copy from within the gap has only what an earlier leader had found for it.
        let found = if version < self.began { version } else { label.found };
        // Most voters' word counts for more than a copy that was never known to be confirmed.
        let counts = !self.is_vouched_for || label.confirmed.min(found) > self.after;
        (found > self.after && counts).then_some(found)
    }

    /// Whether an edge must keep its copy until the leader has seen it.
    pub(super) fn awaits(&self, edge: EdgeId, version: Version, label: &Label) -> bool {
        let is_needed = !self.is_vouched_for && version < self.began;
        self.unheard.contains(&edge) && (is_needed || self.filling(version, label).is_some())
    }

    pub(super) fn hear(&mut self, edge: EdgeId, version: Version, vouches: bool) {
        self.unheard.remove(&edge);
        self.witnesses.extend((vouches && version < self.began).then_some(edge));
    }

    /// The gap as it stands with these members, unless nobody is left to wait for.
    pub(super) fn reviewed(mut self, members: &Members) -> Option<Self> {
        self.unheard.retain(|edge| members.edges.contains_key(edge));
        self.is_vouched_for |= is_vouched_for(&self.witnesses, &self.voters, &members.voters);
        (!self.unheard.is_empty() && !self.is_moot).then_some(self)
    }
}

/// Whether the witnesses are most of the present voters, and of those under which a feed was made, if that is known.
pub(super) fn is_vouched_for(
    witnesses: &BTreeSet<EdgeId>,
    former: &BTreeSet<EdgeId>,
    present: &Voters,
) -> bool {
    let counts = |edge| witnesses.contains(&edge);
    present.is_quorum(counts) && (former.is_empty() || Voters::of(former.clone()).is_quorum(counts))
}
