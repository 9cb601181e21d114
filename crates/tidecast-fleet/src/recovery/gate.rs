//! The checks on every raft call to or from an edge that may have forgotten something.

use std::sync::{Mutex, OnceLock};

use openraft::raft::{VoteRequest, VoteResponse};

use super::survey::Floor;
use crate::log::types::{DiskId, FleetId, Types, Vote};
use crate::protocol::Unavailable;

/// Each check gives `None` to let the call through, or the answer to give in raft's place.
pub struct Gate {
    memory: Mutex<Memory>,
    /// A lost disk of this edge, whose calls it answers.
    predecessor: Mutex<Option<DiskId>>,
    /// The fleet that counts this edge as a member, if its own log is a second one.
    pub first_fleet: OnceLock<FleetId>,
}

#[derive(Clone, Copy)]
enum Memory {
    Unknown,
    /// Whatever was forgotten is no higher than this.
    Bounded(Floor),
    Whole,
    /// It holds another history than the fleet, and takes no further part.
    Contradicted,
}

impl Gate {
    pub fn new(fresh_disk: bool) -> Self {
        let memory = if fresh_disk { Memory::Whole } else { Memory::Unknown };
        Self {
            memory: Mutex::new(memory),
            predecessor: Mutex::default(),
            first_fleet: OnceLock::new(),
        }
    }

    pub fn remembers(&self) -> bool {
        matches!(*self.memory.lock().unwrap(), Memory::Whole)
    }

    pub fn is_shut(&self) -> bool {
        matches!(*self.memory.lock().unwrap(), Memory::Contradicted)
    }

    /// Refuses every call from now on. Returns whether that is new.
    pub fn shut(&self) -> bool {
        let before = std::mem::replace(&mut *self.memory.lock().unwrap(), Memory::Contradicted);
        !matches!(before, Memory::Contradicted)
    }

    /// The fence of this edge's floor, until it has caught up.
    pub fn fence(&self) -> Option<u64> {
        self.floor().ok()?.fence
    }

    pub fn set_floor(&self, floor: Floor) {
        let mut memory = self.memory.lock().unwrap();
        if matches!(*memory, Memory::Unknown | Memory::Bounded(_)) {
            *memory = Memory::Bounded(floor);
        }
    }

    /// Answers for a lost disk as if it were an old one that has forgotten everything.
    pub fn stand_in(&self, lost: DiskId, floor: Floor) {
        *self.memory.lock().unwrap() = Memory::Bounded(floor);
        if self.predecessor.lock().unwrap().replace(lost).is_none() {
            tracing::warn!(
                "half or more of the fleet's disks are lost; carrying on from the longest log that is left"
            );
        }
    }

    pub fn stands_in_for(&self, disk: DiskId) -> bool {
        *self.predecessor.lock().unwrap() == Some(disk)
    }

    /// Lifts the floor, once this edge has applied a quorum read that it asked for after it restarted.
    /// Returns false if there is no floor yet.
    pub fn caught_up(&self) -> bool {
        let mut memory = self.memory.lock().unwrap();
        let surveyed = matches!(*memory, Memory::Bounded(_) | Memory::Whole);
        if surveyed {
            *memory = Memory::Whole;
        }
        surveyed
    }

    /// A leader under the floor was deposed, perhaps by this edge's own forgotten vote.
    pub fn check_leader(&self, vote: &Vote) -> Result<Option<Vote>, Unavailable> {
        Ok(self.floor()?.vote.filter(|floor| vote.leader_id < floor.leader_id))
    }

    /// A candidate under the floor may lack an entry that this edge once acknowledged.
    pub fn check_candidate(
        &self,
        request: &VoteRequest<Types>,
    ) -> Result<Option<VoteResponse<Types>>, Unavailable> {
        let floor = self.floor()?;
        if request.last_log_id < floor.last || !floor.has_room_for(request.last_log_id) {
            return Err(Unavailable::Recovering);
        }
        Ok(self.check_leader(&request.vote)?.map(denial))
    }

    /// This edge's own campaign must also be for a term in which it can't have led already.
    pub fn check_campaign(
        &self,
        request: &VoteRequest<Types>,
    ) -> Result<Option<VoteResponse<Types>>, Unavailable> {
        self.check_candidate(request)?;
        Ok(self
            .floor()?
            .vote
            .filter(|floor| request.vote.leader_id.term <= floor.leader_id.term)
            .map(denial))
    }

    fn floor(&self) -> Result<Floor, Unavailable> {
        match *self.memory.lock().unwrap() {
            Memory::Unknown => Err(Unavailable::Recovering),
            Memory::Bounded(floor) => Ok(floor),
            Memory::Whole => Ok(Floor::default()),
            Memory::Contradicted => Err(Unavailable::Contradicted),
        }
    }
}

/// A candidate that gets this takes the vote as its own, and campaigns above it next time.
fn denial(vote: Vote) -> VoteResponse<Types> {
    VoteResponse::new(vote, None, false)
}
