//! What a group agrees on.
//!
//! A group runs Raft with no log. All that it agrees on is one small value, [`Agreed`], which the leader replaces as a
//! whole, one proposal at a time. So a member holds only the last value that it accepted and the last that it knows
//! to be committed, and one message brings it up to date. The value names the chain's head by its hash.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidecast_wire::catalogue::Epoch;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::FleetTime;

use crate::clock::Era;
use crate::history::entry::{Incarnation, Place};

/// Orders proposals as Raft orders entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    pub term: u64,
    pub index: u64,
}

/// Each voter, with the incarnation that casts its vote, if it has one.
pub type Seats = BTreeMap<EdgeId, Option<Incarnation>>;

/// A voter that has no seat for now.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unseated {
    pub edge: EdgeId,
    /// Who held the seat. It may only be cut off, and must be able to vote if the seat returns before it does.
    pub holder: Option<Incarnation>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Agreed {
    pub version: Version,
    /// A quorum is most of each set. There are several while seats change hands, as in Raft's joint consensus.
    pub seats: Vec<Seats>,
    /// A voter that the last set of seats leaves out, so that the group can outlast the loss of one more.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unseated: Option<Unseated>,
    pub head: Place,
    /// The last slot that the archive and most voters' copies have.
    pub confirmed: u64,
    /// Whether edges may become current. The first epoch begins at once, so it must be marked before they do.
    pub serves: bool,
    pub era: Era,
    /// The time when that was proposed.
    pub era_began: FleetTime,
    pub epochs: Vec<Epoch>,
    /// The first epoch that awaits its mark. Edges hand out its keys, but begin neither it nor a later one.
    pub withheld: Option<u64>,
    /// The chain's count of expulsions as of the last epoch, and the first epoch that had that count.
    pub expulsions: (usize, u64),
    /// By when the keys of every earlier group and era have run out.
    pub stragglers_until: FleetTime,
}

impl Agreed {
    /// The epochs that may not begin yet.
    pub fn withheld_epochs(&self) -> &[Epoch] {
        let is_open = |epoch: &Epoch| self.withheld.is_none_or(|first| epoch.sequence < first);
        &self.epochs[self.epochs.partition_point(is_open)..]
    }

    /// The highest value that a quorum has reached.
    pub fn quorum_value(&self, value: impl Fn(EdgeId, Incarnation) -> u64) -> u64 {
        let of = |seats: &Seats| {
            majority_value(seats.iter().map(|(edge, seat)| seat.map_or(0, |it| value(*edge, it))))
        };
        self.seats.iter().map(of).min().unwrap_or(0)
    }

    pub fn is_quorum(&self, counts: impl Fn(EdgeId, Incarnation) -> bool) -> bool {
        self.quorum_value(|edge, incarnation| counts(edge, incarnation).into()) > 0
    }

    /// The highest value that most voters have reached, seated or not. A quorum implies that, unless one is unseated.
    pub fn most_voters_value(&self, value: impl Fn(EdgeId) -> u64) -> u64 {
        let Some((unseated, seats)) = self.unseated.zip(self.seats.last()) else { return u64::MAX };
        majority_value(seats.keys().copied().chain([unseated.edge]).map(value))
    }

    /// The incarnation that last had an edge's seat.
    pub fn holder(&self, edge: EdgeId) -> Option<Incarnation> {
        let seated = self.seats.iter().rev().find_map(|seats| *seats.get(&edge)?);
        seated.or_else(|| self.unseated.filter(|it| it.edge == edge)?.holder)
    }

    pub fn seats(&self, edge: EdgeId, incarnation: Incarnation) -> bool {
        self.seats.iter().any(|seats| seats.get(&edge) == Some(&Some(incarnation)))
    }
}

/// The highest of some values that most of them reach.
pub fn majority_value(values: impl Iterator<Item = u64>) -> u64 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0)
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Proposal {
    pub agreed: Arc<Agreed>,
    /// The entry at its head, if that is new. It enters a chain only once it is committed.
    pub entry: Option<Bytes>,
}
