//! Finding that a leader's log lacks something that this edge holds as committed.
//!
//! Raft rules that out, and so never checks. It can happen here, once the fleet has gone on without
//! this edge from disks that were old. Following such a leader would mix two histories.

use openraft::EntryPayload;
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::ids::ConsoleId;

use crate::codec::Malformed;
use crate::log::command::Command;
use crate::log::contents::Contents;
use crate::log::snapshot;
use crate::log::state::State;
use crate::log::types::{Entry, LogId};

/// Whether a log that holds the entry `theirs` can't also hold what is committed in `own`.
pub fn by_entry(own: &Contents, theirs: LogId) -> bool {
    if own.last_committed().is_none_or(|committed| theirs.index > committed.index) {
        return false;
    }
    match (own.entries.get(&theirs.index), own.purged) {
        (Some(entry), _) => entry.log_id != theirs,
        (None, Some(purged)) if purged.index == theirs.index => purged != theirs,
        // Terms never fall along a log.
        (None, purged) => purged.is_some_and(|purged| theirs.leader_id > purged.leader_id),
    }
}

/// Whether a leader's snapshot contradicts what is committed in `own`.
///
/// A later snapshot has no entries to compare, so this looks for what no command ever takes away.
pub fn by_snapshot(own: &Contents, theirs: &[u8]) -> Result<bool, Malformed> {
    let Some(committed) = own.last_committed() else { return Ok(false) };
    let theirs = snapshot::decode(theirs)?;
    Ok(match theirs.applied {
        Some(last) if last.index > committed.index => {
            !includes(&theirs.catalogue, &replay(own, committed.index)?.catalogue)
        }
        last => last.is_some_and(|last| by_entry(own, last)),
    })
}

fn includes(later: &Catalogue, earlier: &Catalogue) -> bool {
    earlier.revoked.is_subset(&later.revoked)
        && earlier.titles.iter().all(|(name, title)| {
            later.titles.get(name).is_some_and(|kept| kept.layout.object() == title.layout.object())
        })
}

/// The state after the entries up to `last`.
pub fn replay(own: &Contents, last: u64) -> Result<State, Malformed> {
    let mut state = own.snapshot.as_deref().map(snapshot::decode).transpose()?.unwrap_or_default();
    let first = state.applied.map_or(0, |id| id.index + 1);
    for (_, entry) in own.entries.range(first..).take_while(|(index, _)| **index <= last) {
        state.apply(entry.clone())?.ok();
    }
    Ok(state)
}

/// The revocations that this edge holds without knowing whether they were committed.
pub fn uncommitted_revocations(own: &Contents) -> Vec<Vec<ConsoleId>> {
    let first = own.last_committed().map_or(0, |id| id.index + 1);
    let revocation = |entry: &Entry| match &entry.payload {
        EntryPayload::Normal(command) => match command.decode() {
            Ok(Command::Revoke(consoles)) => Some(consoles),
            _ => None,
        },
        _ => None,
    };
    own.entries.range(first..).filter_map(|(_, entry)| revocation(entry)).collect()
}
