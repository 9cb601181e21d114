//! One edge's log, replayed from its snapshot to its last entry.

mod rows;
mod version_1;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail};
use minicbor_serde::from_slice as decode;
use serde::Deserialize;
use twox_hash::XxHash3_64;

use self::rows::Rows;
use crate::state::State;
use crate::state::raft::{Entry, LogId, NodeId, StoredMembership};

pub struct Log {
    pub node: NodeId,
    /// The random number that its fleet drew when it was founded.
    pub fleet: Option<u64>,
    /// It has the entries that were not known to be committed too, as the next leader's would.
    pub state: State,
    /// The state after only those that were.
    committed: State,
    /// The last entry that its snapshot covers.
    snapshot: Option<LogId>,
    /// The entries that it still has, by index. A restored fleet of 0.1 used IDs again, so those have a hash too.
    entries: BTreeMap<u64, (LogId, Option<u64>)>,
    is_version_1: bool,
}

#[derive(Deserialize)]
struct Snapshot<'a> {
    applied: Option<LogId>,
    membership: StoredMembership,
    state: &'a [u8],
}

impl Log {
    pub fn read(path: &Path) -> Result<Self> {
        Self::of(Rows::read(path)?)
    }

    fn of(rows: Rows) -> Result<Self> {
        // A small number is the same single byte in the encodings of all versions.
        match rows.fact("version").and_then(<[_]>::first).context("it is empty")? {
            1 => {
                let node = postcard::from_bytes(rows.fact("id").unwrap_or_default())?;
                let fleet = rows.fact("fleet").map(postcard::from_bytes).transpose()?;
                let end = rows.fact("committed").map(postcard::from_bytes).transpose()?;
                let mut log = Self { is_version_1: true, ..Self::new(node, fleet) };
                log.state =
                    version_1::replay(&rows, |state, entry| log.note(state, entry, end.flatten()))?;
                Ok(log)
            }
            2 | 3 => Self::from_cbor(&rows),
            4 => Self::from_cbor(&rows.without_checksums()?),
            other => bail!("it has format version {other}, and releases wrote 1 to 4"),
        }
    }

    fn from_cbor(rows: &Rows) -> Result<Self> {
        let mut state = State::default();
        if let Some(snapshot) = rows.fact("snapshot").map(decode::<Snapshot>).transpose()? {
            state = decode(snapshot.state)?;
            (state.applied, state.membership) = (snapshot.applied, snapshot.membership.membership);
        }
        let fleet = rows.fact("fleet").map(decode).transpose()?;
        let end = rows.fact("committed").map(decode).transpose()?.flatten();
        let mut log = Self::new(decode(rows.fact("id").unwrap_or_default())?, fleet);
        log.note(&state, None, end);
        for bytes in rows.entries.values() {
            let entry = decode::<Entry<&[u8]>>(bytes)?;
            let id = entry.log_id;
            state.apply(entry, |command| Ok(Some(decode(command)?)))?;
            log.note(&state, Some((id, bytes)), end);
        }
        Ok(Self { state, ..log })
    }

    /// Whether it has every entry that `other` knew to be committed. Raft makes sure of that only
    /// while no disk is restored.
    pub fn covers(&self, other: &Self) -> bool {
        let Some(end) = other.committed.applied else { return true };
        let agrees = |(index, (id, hash)): (&u64, &(LogId, Option<u64>))| {
            self.entries.get(index).is_none_or(|(own_id, own_hash)| {
                own_id == id && own_hash.zip(*hash).is_none_or(|(own, other)| own == other)
            })
        };
        let has_end = match self.entries.get(&end.index) {
            Some((id, _)) => *id == end,
            None => self.snapshot.is_some_and(|last| end <= last && end.index <= last.index),
        };
        // A snapshot hides which entries it came from. But 0.1 could not undo a revocation.
        let (own, theirs) = (&self.state.catalogue.revoked, &other.committed.catalogue.revoked);
        has_end
            && other.entries.range(..=end.index).all(agrees)
            && self.state.may_follow(&other.committed)
            && (!self.is_version_1 || theirs.into_iter().all(|console| own.contains(console)))
    }

    fn new(node: NodeId, fleet: Option<u64>) -> Self {
        let (state, committed, snapshot, entries, is_version_1) = Default::default();
        Self { node, fleet, state, committed, snapshot, entries, is_version_1 }
    }

    /// Takes note of the state after an entry, or with none, of the snapshot's.
    fn note(&mut self, state: &State, entry: Option<(LogId, &[u8])>, committed: Option<LogId>) {
        match entry {
            None => self.snapshot = state.applied,
            // A stale entry can outlast the installing of a snapshot.
            Some((id, _)) if state.applied != Some(id) => return,
            Some((id, bytes)) => {
                self.entries
                    .insert(id.index, (id, self.is_version_1.then(|| XxHash3_64::oneshot(bytes))));
            }
        }
        if entry.is_none() || state.applied == committed {
            self.committed = state.clone();
        }
    }
}
