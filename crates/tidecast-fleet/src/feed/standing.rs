//! What an edge tells others of its feed.

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::network_map::Feed;
use tidecast_wire::time::Time;

use super::error::FeedError;
use super::held::Held;
use super::label::Label;
use super::version::{Numbering, Term, Ticket, Version};

/// How an edge's feed stands.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    /// The version that it holds, and can pass on.
    pub version: Version,
    /// That version's label.
    pub label: Label,
    /// The version on its disk.
    pub stored: Version,
    /// The last that it had no room for, in memory or on disk.
    pub failure: Option<Failure>,
    /// Whether it has every version that it ever said it had stored, or a later one.
    pub vouches: bool,
    /// What it says as the leader, once it has found the latest feed.
    pub lead: Option<Lead>,
}

/// Why an edge lacks a version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    /// The version.
    pub version: Version,
    /// The cause, in words.
    pub cause: String,
}

/// A leader's word. It counts only for an edge that has since or just before heard of no later term.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lead {
    /// The term that it leads.
    pub term: Term,
    /// The ticket for a command that begins now. A leader of 0.7 gives none.
    pub ticket: Option<Ticket>,
    /// Whether the version that it holds is the latest of all.
    pub is_level: bool,
    /// The version that has every confirmed update, if it knows of one.
    pub confirmed: Option<Version>,
    /// The absent voters that may have confirmed updates which that version lacks all the same.
    pub doubters: Vec<EdgeId>,
}

/// All that an edge needs to answer others, so that it can while its replica is busy.
#[derive(Clone, Debug, Default)]
pub struct Offer {
    /// The feed that it holds.
    pub held: Held,
    pub(super) standing: Standing,
    pub(super) numbering: Option<Numbering>,
    /// The feed that [`Lead::confirmed`] names.
    pub(super) confirmed: Option<Feed>,
}

impl Standing {
    /// Its word as the leader of a term.
    pub fn lead_of(&self, term: Term) -> Result<&Lead, FeedError> {
        self.lead.as_ref().filter(|lead| lead.term == term).ok_or(FeedError::NotLevel)
    }
}

impl Offer {
    /// How the edge stands at this time.
    pub fn standing(&self, now: Time) -> Standing {
        let mut standing = self.standing.clone();
        standing.lead.iter_mut().for_each(|it| it.ticket = self.numbering.map(|it| it.ticket(now)));
        standing
    }

    /// The feed that a leader says is confirmed, if this edge has it. The leader must be asked after a quorum read.
    pub fn confirmed_by(&self, lead: &Lead) -> Result<Feed, FeedError> {
        let own = self.standing.lead.as_ref().and_then(|it| it.confirmed);
        match (lead.confirmed, &self.confirmed) {
            _ if !lead.doubters.is_empty() => Err(FeedError::InDoubt(lead.doubters.clone())),
            (Some(version), _) if version == self.held.version => Ok(self.held.feed.clone()),
            (Some(version), Some(feed)) if Some(version) == own => Ok(feed.clone()),
            _ => Err(FeedError::NotLevel),
        }
    }
}
