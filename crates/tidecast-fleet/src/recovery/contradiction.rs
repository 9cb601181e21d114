//! Finding that a leader's log lacks something that this edge holds as committed.
//!
//! Raft rules that out, and so never checks. It can happen here, once the fleet has gone on without
//! this edge from disks that were old. Following such a leader would mix two histories.

use std::collections::BTreeSet;

use openraft::EntryPayload;
use tidecast_wire::ids::ConsoleId;

use crate::codec::Malformed;
use crate::log::command::{Command, Edit};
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
            !includes(&theirs, &replay(own, committed.index)?)
        }
        last => last.is_some_and(|last| by_entry(own, last)),
    })
}

fn includes(later: &State, earlier: &State) -> bool {
    let (titles, newest_mark) = (&later.catalogue.titles, earlier.marks.last());
    earlier.revocations().all(|revocation| later.knows(&revocation))
        && newest_mark.is_none_or(|mark| later.has_mark(*mark))
        && earlier.catalogue.titles.iter().all(|(name, title)| {
            titles.get(name).is_some_and(|kept| kept.layout.object() == title.layout.object())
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

/// The consoles that this edge holds revocations of, without knowing whether they were committed.
pub fn uncommitted_revocations(own: &Contents) -> BTreeSet<ConsoleId> {
    let first = own.last_committed().map_or(0, |id| id.index + 1);
    let by_edit = |edit| match edit {
        Edit::Revoke(consoles) => consoles,
        _ => Vec::new(),
    };
    let revoked = |entry: &Entry| match &entry.payload {
        EntryPayload::Normal(command) => match command.decode() {
            Ok(Command::Stamped(edits)) => {
                edits.into_iter().flat_map(|(_, it)| by_edit(it)).collect()
            }
            Ok(Command::Edits(edits)) => {
                edits.into_iter().flat_map(|(_, it)| by_edit(it)).collect()
            }
            Ok(Command::Revoke(consoles)) => consoles,
            Ok(Command::RevokeUnlessUndone(list)) => list.into_iter().map(|r| r.console).collect(),
            _ => Vec::new(),
        },
        _ => Vec::new(),
    };
    own.entries.range(first..).flat_map(|(_, entry)| revoked(entry)).collect()
}
