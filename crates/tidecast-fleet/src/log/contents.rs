//! What the log's file holds, and the changes that can be made to it.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::types::{Entry, FleetId, LogId, Vote};

#[derive(Clone, Default)]
pub struct Contents {
    pub fleet: Option<FleetId>,
    pub vote: Option<Vote>,
    pub committed: Option<LogId>,
    pub purged: Option<LogId>,
    pub entries: BTreeMap<u64, Entry>,
    pub snapshot: Option<Bytes>,
}

#[derive(Clone)]
pub enum Write {
    Fleet(FleetId),
    Vote(Vote),
    Committed(Option<LogId>),
    Append(Vec<Entry>),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// Removes the entries up to and including this one.
    Purge(LogId),
    Snapshot(Bytes),
    /// One that this edge made from its own entries, so that the file is whole without it.
    OwnSnapshot(Bytes),
}

impl Contents {
    pub fn last_committed(&self) -> Option<LogId> {
        self.committed.max(self.purged)
    }

    pub fn apply(&mut self, write: Write) {
        match write {
            Write::Fleet(fleet) => self.fleet = Some(fleet),
            Write::Vote(vote) => self.vote = Some(vote),
            Write::Committed(id) => self.committed = id,
            Write::Snapshot(bytes) | Write::OwnSnapshot(bytes) => self.snapshot = Some(bytes),
            Write::Append(entries) => {
                self.entries.extend(entries.into_iter().map(|entry| (entry.log_id.index, entry)))
            }
            Write::Truncate(from) => self.entries.retain(|index, _| *index < from),
            Write::Purge(id) => {
                self.purged = Some(id);
                self.entries.retain(|index, _| *index > id.index);
            }
        }
    }

    /// The writes that would replace any contents with these.
    pub fn as_writes(&self) -> Vec<Write> {
        let entries = self.entries.values().cloned().collect();
        [Write::Truncate(0), Write::Append(entries), Write::Committed(self.committed)]
            .into_iter()
            .chain(self.fleet.map(Write::Fleet))
            .chain(self.vote.map(Write::Vote))
            .chain(self.purged.map(Write::Purge))
            .chain(self.snapshot.clone().map(Write::Snapshot))
            .collect()
    }
}
