//! A snapshot's bytes: what raft needs to know of it, and the encoded [`State`].

use bytes::Bytes;
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use serde::{Deserialize, Serialize};

use super::state::State;
use super::types::{LogId, Types};
use crate::codec::{self, Malformed};

pub type Snapshot = SnapshotOf<Types, Bytes>;

#[derive(Serialize, Deserialize)]
struct Stored<B> {
    applied: Option<LogId>,
    membership: StoredMembershipOf<Types>,
    state: B,
}

/// It copies nothing. Raft asks for the snapshot ten times a second for each edge that needs it and is down.
fn parse(bytes: &[u8]) -> Result<Stored<&[u8]>, Malformed> {
    codec::decode(bytes)
}

pub fn encode(state: &State) -> Bytes {
    let (applied, membership) = (state.applied, state.membership.clone());
    codec::encode(&Stored { applied, membership, state: Bytes::from(codec::encode(state)) }).into()
}

pub fn decode(bytes: &[u8]) -> Result<State, Malformed> {
    let Stored { applied, membership, state } = parse(bytes)?;
    Ok(State { applied, membership, ..codec::decode_exactly(state)? })
}

/// Describes a snapshot without decoding its catalogue.
pub fn describe(bytes: Bytes) -> Result<Snapshot, Malformed> {
    let Stored { applied, membership, .. } = parse(&bytes)?;
    let meta = SnapshotMetaOf::<Types> { last_log_id: applied, last_membership: membership };
    Ok(Snapshot { meta, snapshot: bytes })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_snapshot_is_parsed_in_place() {
        let bytes = encode(&State::default());
        assert!(bytes.as_ptr_range().contains(&parse(&bytes).unwrap().state.as_ptr()));
    }
}
