//! Reading a log of format version 1 as today's records.
//!
//! Edges upgrade with different snapshots, and must still reach the same catalogue. So each entry is
//! rewritten to have the effect that it had in version 1, whatever its command means today. That
//! takes the titles before it, so the entries that the snapshot covers are dropped.

use std::collections::BTreeMap;
use std::sync::Arc;

use openraft::EntryPayload;
use openraft::type_config::alias::StoredMembershipOf;
use serde::de::DeserializeOwned;
use tidecast_wire::ids::EdgeId;

use super::{Failure, catalogue, types as old};
use crate::clock::Era;
use crate::log::command::Command;
use crate::log::contents::Contents;
use crate::log::snapshot;
use crate::log::state::State;
use crate::log::types::{Addresses, DiskId, Entry, LogId, Membership, NodeId, Types, Vote};

type Titles = BTreeMap<String, old::Title>;

const MAX_TITLES: usize = 1 << 16;
const MAX_CHANNELS: usize = 256;

/// Reads the rows of the file's two tables.
pub fn read(
    metadata: &BTreeMap<String, Vec<u8>>,
    entries: &[Vec<u8>],
) -> Result<(NodeId, Contents), Failure> {
    let mut contents = Contents {
        fleet: field(metadata, "fleet")?.map(DiskId),
        vote: field(metadata, "vote")?.map(vote),
        committed: field::<Option<_>>(metadata, "committed")?.flatten().map(log_id),
        purged: field(metadata, "purged")?.map(log_id),
        ..Contents::default()
    };
    let mut titles = Titles::new();
    if let Some(old) = field::<old::State>(metadata, "snapshot")? {
        titles = old.titles.clone();
        let state = state(old)?;
        contents.purged = contents.purged.max(state.applied);
        contents.snapshot = Some(snapshot::encode(&state));
    }
    for bytes in entries {
        let entry = postcard::from_bytes::<old::Entry>(bytes)?;
        let log_id = log_id(entry.log_id);
        // A stale entry can outlast the installing of a snapshot, and has a lower ID than it.
        if contents.purged.is_some_and(|purged| log_id.index <= purged.index || log_id < purged) {
            continue;
        }
        let payload = match entry.payload {
            old::Payload::Blank => EntryPayload::Blank,
            old::Payload::Membership(old) => EntryPayload::Membership(membership(old)?),
            old::Payload::Normal(old) => (command(old, &mut titles)?)
                .map_or(EntryPayload::Blank, |command| EntryPayload::Normal(command.encode())),
        };
        contents.entries.insert(log_id.index, Entry { log_id, payload });
    }
    Ok((node(field(metadata, "id")?.ok_or("it has no ID")?), contents))
}

fn field<T: DeserializeOwned>(
    metadata: &BTreeMap<String, Vec<u8>>,
    name: &str,
) -> Result<Option<T>, Failure> {
    Ok(metadata.get(name).map(|bytes| postcard::from_bytes(bytes)).transpose()?)
}

/// `None` if the command changed nothing.
fn command(old: old::Command, titles: &mut Titles) -> Result<Option<Command>, Failure> {
    Ok(Some(match old {
        old::Command::Epoch(era, epoch) => Command::Epoch(Era(era), catalogue::epoch(epoch)),
        old::Command::Revoke(consoles) => Command::Revoke(catalogue::consoles(consoles)?),
        old::Command::Withdraw(name) => {
            titles.entry(name.clone()).and_modify(|title| title.withdrawn = true);
            Command::Withdraw(name.try_into()?)
        }
        old::Command::Publish(name, new) => {
            let title = match titles.get(&name) {
                Some(held) if held.withdrawn && held.object == new.object => {
                    old::Title { withdrawn: false, release_at: new.release_at, ..held.clone() }
                }
                None if titles.len() < MAX_TITLES && new.stripes.len() <= MAX_CHANNELS => {
                    old::Title { number: titles.len() as u32, withdrawn: false, ..new }
                }
                _ => return Ok(None),
            };
            titles.insert(name.clone(), title.clone());
            Command::Publish(name.try_into()?, catalogue::title(title)?)
        }
    }))
}

fn state(mut old: old::State) -> Result<State, Failure> {
    let none = old::Membership { configs: Vec::new(), nodes: BTreeMap::new() };
    let (since, members) = std::mem::replace(&mut old.membership, (None, none));
    Ok(State {
        applied: old.applied.map(log_id),
        membership: StoredMembershipOf::<Types>::new(since.map(log_id), membership(members)?),
        removed: old.removed.iter().copied().map(EdgeId).collect(),
        era: Era(old.era),
        catalogue: Arc::new(catalogue::catalogue(old)?),
        ..State::default()
    })
}

fn membership(old::Membership { configs, nodes }: old::Membership) -> Result<Membership, Failure> {
    let configs = configs.into_iter().map(|voters| voters.into_iter().map(node).collect());
    let nodes: BTreeMap<_, _> = nodes
        .into_iter()
        .map(|(id, (peer, console))| (node(id), Addresses { peer, console }))
        .collect();
    Ok(Membership::new(configs.collect(), nodes)?)
}

fn node((edge, disk): old::NodeId) -> NodeId {
    NodeId { edge: EdgeId(edge), disk: DiskId(disk) }
}

fn vote(((term, leader), granted): old::Vote) -> Vote {
    if granted { Vote::new_committed(term, node(leader)) } else { Vote::new(term, node(leader)) }
}

fn log_id((leader, index): old::LogId) -> LogId {
    LogId::new(vote((leader, false)).leader_id, index)
}
