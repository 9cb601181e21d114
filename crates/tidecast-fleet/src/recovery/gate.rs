//! The checks on every raft call to or from an edge that may have forgotten something.

use std::sync::Mutex;

use openraft::raft::{VoteRequest, VoteResponse};

use super::survey::Floor;
use crate::log::{Types, Vote};
use crate::requests::Refusal;

/// Each check gives `None` to let the call through, or the answer to give in raft's place.
pub struct Gate(Mutex<Memory>);

#[derive(Clone, Copy)]
enum Memory {
    Unknown,
    /// Whatever was forgotten is no higher than this.
    Bounded(Floor),
    Whole,
}

impl Gate {
    pub fn new(fresh_disk: bool) -> Self {
        Self(Mutex::new(if fresh_disk { Memory::Whole } else { Memory::Unknown }))
    }

    pub fn remembers(&self) -> bool {
        matches!(*self.0.lock().unwrap(), Memory::Whole)
    }

    pub fn set_floor(&self, floor: Floor) {
        let mut memory = self.0.lock().unwrap();
        if !matches!(*memory, Memory::Whole) {
            *memory = Memory::Bounded(floor);
        }
    }

    /// Lifts the floor, once this edge has applied a quorum read that it asked for after it restarted.
    /// Returns false if there is no floor yet.
    pub fn caught_up(&self) -> bool {
        let mut memory = self.0.lock().unwrap();
        let surveyed = !matches!(*memory, Memory::Unknown);
        if surveyed {
            *memory = Memory::Whole;
        }
        surveyed
    }

    /// A leader under the floor was deposed, perhaps by this edge's own forgotten vote.
    pub fn check_leader(&self, vote: &Vote) -> Result<Option<Vote>, Refusal> {
        Ok(self.floor()?.vote.filter(|floor| vote.leader_id < floor.leader_id))
    }

    /// A candidate under the floor may lack an entry that this edge once acknowledged.
    pub fn check_candidate(
        &self,
        request: &VoteRequest<Types>,
    ) -> Result<Option<VoteResponse<Types>>, Refusal> {
        if request.last_log_id < self.floor()?.last {
            return Err(Refusal::Recovering);
        }
        Ok(self.check_leader(&request.vote)?.map(denial))
    }

    /// This edge's own campaign must also be for a term in which it can't have led already.
    pub fn check_campaign(
        &self,
        request: &VoteRequest<Types>,
    ) -> Result<Option<VoteResponse<Types>>, Refusal> {
        self.check_candidate(request)?;
        Ok(self
            .floor()?
            .vote
            .filter(|floor| request.vote.leader_id.term <= floor.leader_id.term)
            .map(denial))
    }

    fn floor(&self) -> Result<Floor, Refusal> {
        match *self.0.lock().unwrap() {
            Memory::Unknown => Err(Refusal::Recovering),
            Memory::Bounded(floor) => Ok(floor),
            Memory::Whole => Ok(Floor::default()),
        }
    }
}

/// A candidate that gets this takes the vote as its own, and campaigns above it next time.
fn denial(vote: Vote) -> VoteResponse<Types> {
    VoteResponse::new(vote, None, false)
}
