//! What `fuzz/` checks of this crate's private formats.

use std::fmt::Debug;
use std::fs;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use openraft::EntryPayload;
use openraft::raft::{SnapshotResponse, StreamAppendResult, VoteResponse};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use crate::clock::{Clock, Reading, TimedReading};
use crate::codec::{decode, encode};
use crate::log::boot_witness::BootWitness;
use crate::log::command::{Command, EncodedCommand, Outcome};
use crate::log::contents::{Contents, Write};
use crate::log::disk::{self, FILE_NAME, Opened};
use crate::log::freshness::Freshness;
use crate::log::snapshot;
use crate::log::state::State;
use crate::log::types::{DiskId, Entry, LogId, NodeId, Types, Vote};
use crate::protocol::{Change, RaftCall, Request, Unavailable};
use crate::recovery::survey::Report;
use crate::tasks::reads::QuorumRead;
use crate::transport::datagram::{Datagram, StalenessFilter};

/// Datagrams, each so many microseconds after the last, round-trip whatever their clocks say.
pub fn datagrams(arrivals: Vec<(u32, Vec<u8>)>) {
    let (mut staleness, mut now) = (StalenessFilter::default(), Time::default());
    for (gap, bytes) in arrivals {
        now += Duration::from_micros(gap.into());
        if let Some(datagram) = Datagram::decode(bytes.clone().into()) {
            assert_eq!(datagram.encode(), bytes);
            staleness.admits(datagram.sent, now);
        }
    }
}

/// Reads bytes as each message between edges, and as the log's records, and acts on what they hold.
pub fn messages(bytes: &[u8]) {
    match recode(bytes) {
        Some(Request::Change(_, Change::Command(command))) => {
            apply(State::default(), vec![entry(1, command)])
        }
        Some(Request::Raft { call: RaftCall::Append(append), .. }) => {
            apply(State::default(), append.entries)
        }
        _ => {}
    }
    apply(State::default(), vec![entry(1, EncodedCommand(bytes.to_vec().into()))]);
    if let Some((state, entries)) = recode(bytes) {
        apply(state, entries);
    }
    if let Some(Ok(reading)) = recode::<Result<Reading, Unavailable>>(bytes) {
        let (clock, now) = (Clock::default(), tidecast_net::now());
        clock.enter(reading.era);
        clock.adjust(&TimedReading { asked: Time::default(), reading, answered: now });
        assert!(clock.at(now).is_some());
    }
    recode::<Result<Report, Unavailable>>(bytes);
    recode::<Result<QuorumRead, Unavailable>>(bytes);
    recode::<Result<Outcome, Unavailable>>(bytes);
    recode::<Result<(DiskId, StreamAppendResult<Types>), Unavailable>>(bytes);
    recode::<Result<(DiskId, VoteResponse<Types>), Unavailable>>(bytes);
    recode::<Result<(DiskId, SnapshotResponse<Types>), Unavailable>>(bytes);
}

/// Whatever is read is written in a form that reads back the same.
fn recode<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let written = encode(&decode::<T>(bytes).ok()?);
    let again = decode(&written).unwrap();
    assert_eq!(encode(&again), written);
    Some(again)
}

/// Any state that entries lead to makes a snapshot that can be installed.
fn apply(mut state: State, entries: Vec<Entry>) {
    entries.into_iter().for_each(|entry| drop(state.apply(entry)));
    let bytes = snapshot::encode(&state);
    assert_eq!(snapshot::decode(&bytes).unwrap().catalogue, state.catalogue);
    assert_eq!(snapshot::describe(bytes).unwrap().meta.last_log_id, state.applied);
}

fn entry(index: u64, command: EncodedCommand) -> Entry {
    let node = NodeId { edge: EdgeId(0), disk: DiskId(1) };
    let log_id = LogId::new(Vote::new(1, node).leader_id, index);
    Entry { log_id, payload: EntryPayload::Normal(command) }
}

/// A log file, and what it holds.
pub struct LogFile {
    /// The file.
    pub bytes: Vec<u8>,
    holds: String,
}

impl LogFile {
    /// Writes one with every kind of record in the empty folder `dir`.
    pub fn sample(dir: &Path) -> Self {
        let revoke =
            |index| entry(index, Command::Revoke(vec!["thief".parse().unwrap(); 20]).encode());
        let first = revoke(0).log_id;
        let opened = open(dir);
        for write in [
            Write::Fleet(DiskId(1)),
            Write::Vote(Vote::new(1, opened.id)),
            Write::Append((0..80).map(revoke).collect()),
            Write::Committed(Some(first)),
            Write::Snapshot(snapshot::encode(&State::default())),
            Write::Purge(first),
        ] {
            let (synced, wait) = mpsc::channel();
            opened.writes.blocking_send((write, Box::new(move || _ = synced.send(())))).unwrap();
            wait.recv().unwrap();
        }
        close(opened);
        let holds = close(open(dir));
        Self { bytes: fs::read(dir.join(FILE_NAME)).unwrap(), holds }
    }

    /// An edge starts from any damaged copy of it, with all that it held or with an empty log.
    pub fn open_damaged(&self, dir: &Path, damaged: &[u8]) {
        fs::write(dir.join(FILE_NAME), damaged).unwrap();
        let opened = open(dir);
        let (fresh, holds) = (opened.fresh, close(opened));
        assert!(fresh || holds == self.holds, "a damaged log was believed");
    }
}

fn open(dir: &Path) -> Opened {
    let witness = BootWitness { path: dir.join("witness") };
    disk::open(dir, EdgeId(0), Freshness::new(Duration::default, None, witness)).unwrap()
}

/// Returns what the file held when it was opened.
fn close(Opened { id, contents, writes, closed, .. }: Opened) -> String {
    drop(writes);
    closed.blocking_recv().unwrap();
    let Contents { fleet, vote, committed, purged, entries, snapshot } = contents;
    let entries = encode(&entries);
    let all: &dyn Debug = &(id, fleet, vote, committed, purged, entries, snapshot);
    format!("{all:?}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_prefix_of_a_request_is_refused_or_applied() {
        let withdraw = Change::Command(Command::Withdraw("patch".parse().unwrap()).encode());
        let bytes = encode(&Request::Change(DiskId(1), withdraw));
        assert!(recode::<Request>(&bytes).is_some());
        (0..=bytes.len()).for_each(|length| messages(&bytes[..length]));
    }

    #[test]
    fn a_flipped_bit_in_the_files_header_never_stops_an_edge() {
        let dir = tempfile::tempdir().unwrap();
        let file = LogFile::sample(dir.path());
        for at in [0, 9, 12, 20, 64, 65, 192, 193] {
            let mut damaged = file.bytes.clone();
            damaged[at] ^= 1;
            file.open_damaged(dir.path(), &damaged);
        }
    }
}
