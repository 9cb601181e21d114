//! What a node has asked of the archive, and what it last found.

use std::time::Duration;

use bytes::Bytes;
use tidecast_wire::time::Time;

use crate::archive::ArchiveError;
use crate::history::entry::{ArchiveId, Place};
use crate::node::call::CALL_TIMEOUT;
use crate::node::host::within;
use crate::node::message::Writes;

/// For how long a read shows that the archive answers.
pub const READ_LASTS: Duration = Duration::from_secs(3);
/// For how long a write shows that it takes them.
const WRITE_LASTS: Duration = Duration::from_secs(3);
/// For how long after a write has failed an edge lets others lead and found.
const FAILURE_LASTS: Duration = Duration::from_secs(120);

#[derive(Clone, Default)]
pub struct ArchiveClient {
    pub pending: Option<Purpose>,
    pub asked_at: Time,
    /// The same, of the last request that was no trial.
    pub checked_at: Time,
    /// The archive that the last request named, and when its answer came, if that was as expected.
    pub named: ArchiveId,
    pub answered_at: Option<Time>,
    /// The last archive in which it has found its own chain.
    pub matched: ArchiveId,
    pub retry_at: Time,
    /// Since when requests have failed, and why the last one did.
    pub fault: Option<(Time, ArchiveError)>,
    /// When its last write failed, and why, unless one has worked since. No read clears this.
    pub write_fault: Option<(Time, ArchiveError)>,
    /// When a write last worked.
    pub wrote_at: Option<Time>,
    /// When an entry or a mark last failed, unless one has worked since.
    pub failed_at: Option<Time>,
    /// A slot from which the archive must be read before anything else is asked of it.
    pub suspect: Option<u64>,
    /// When it was last found to agree with the chain, and how many slots it then had with no gap.
    pub agreed: Option<(Time, u64)>,
    /// When the last request that has ended was made.
    pub last_ended: Option<Time>,
    /// The latest entry that this edge has itself found there.
    pub found: Place,
    /// When the node last took an input.
    pub turned_at: Option<Time>,
    /// When it last woke from standing still, unless it has made a quorum read since.
    pub woke_at: Option<Time>,
    /// When it asked for a read because of that, if it has led ever since.
    pub rechecked_at: Option<Time>,
}

#[derive(Clone)]
pub enum Purpose {
    Read {
        is_whole: bool,
    },
    Look {
        may_be_empty: bool,
    },
    /// The last entry that the leader has stored.
    Verify,
    /// A group's entries up to a slot.
    Store(Place, u64),
    /// A group's epoch.
    Mark(Place, u64),
    /// This `Start`.
    Start(Bytes),
    /// Whether a write works.
    Trial,
    /// It was asked before the machine may have been rolled back.
    Forgotten,
}

impl ArchiveClient {
    pub fn fault(&self) -> Option<&ArchiveError> {
        self.fault.as_ref().map(|(_, error)| error)
    }

    /// The same, or else why its writes fail.
    pub fn any_fault(&self) -> Option<&ArchiveError> {
        self.fault().or(self.write_fault.as_ref().map(|(_, error)| error))
    }

    pub fn writes(&self, now: Time) -> Writes {
        match self.write_fault {
            Some(_) => Writes::Fail,
            None if within(self.failed_at, FAILURE_LASTS, now) => Writes::FailedLately,
            None => Writes::Work,
        }
    }

    pub fn has_just_written(&self, now: Time) -> bool {
        within(self.wrote_at, WRITE_LASTS, now)
    }

    pub fn note_write(&mut self, purpose: &Purpose, failure: Option<&ArchiveError>, now: Time) {
        match purpose {
            Purpose::Store(..) | Purpose::Mark(..) | Purpose::Start(_) => {
                self.failed_at = failure.map(|_| now);
            }
            Purpose::Trial => {}
            _ => return,
        }
        self.wrote_at = failure.is_none().then_some(now);
        self.write_fault = failure.map(|error| (now, error.clone()));
    }

    pub fn is_down(&self, now: Time) -> bool {
        !self.answers() && self.fault.as_ref().is_some_and(|(since, _)| now - *since > CALL_TIMEOUT)
    }

    /// How many slots it has with no gap, if it has just been read and the chain has all that it holds.
    pub fn unbroken(&self, now: Time) -> Option<u64> {
        let (at, slots) = self.agreed.filter(|_| self.fault.is_none())?;
        // A read counts until the next has failed, however slow the archive is.
        let now = if self.pending.is_some() { self.asked_at } else { now };
        (now - at < READ_LASTS).then_some(slots)
    }

    /// Whether its last answer showed that it is this archive, so lately that a new check would be hardly fresher.
    pub fn has_just_answered_as(&self, archive: ArchiveId, now: Time) -> bool {
        self.named == archive
            && self.answered_at.is_some_and(|at| now - at < 2 * (at - self.asked_at))
    }

    /// How long the last request took, if it has ended as expected. A longer time may have been a pause.
    pub fn last_took(&self) -> Duration {
        self.answered_at.map_or(Duration::ZERO, |at| at - self.asked_at).min(READ_LASTS)
    }

    pub fn suspect(&mut self, slot: u64) {
        self.suspect = Some(self.suspect.map_or(slot, |earlier| earlier.min(slot)));
    }

    pub fn answers(&self) -> bool {
        matches!(self.fault(), None | Some(ArchiveError::Lacks(_)))
    }

    pub fn is_writing_start(&self) -> bool {
        matches!(self.pending, Some(Purpose::Start(_)))
    }

    pub fn forget(&mut self) {
        (self.agreed, self.answered_at, self.wrote_at) = (None, None, None);
        self.pending = self.pending.take().map(|_| Purpose::Forgotten);
    }
}
