//! A snapshot's bytes: what raft needs to know of it, and the encoded [`State`].

use bytes::Bytes;
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use serde::{Deserialize, Serialize};

use super::state::State;
use super::types::{LogId, Types};
use crate::codec::{self, Malformed};

pub type Snapshot = SnapshotOf<Types, Bytes>;

#[derive(Serialize, Deserialize)]
struct Stored {
    applied: Option<LogId>,
    membership: StoredMembershipOf<Types>,
    state: Bytes,
}

pub fn encode(state: &State) -> Bytes {
    let (applied, membership) = (state.applied, state.membership.clone());
    codec::encode(&Stored { applied, membership, state: codec::encode(state).into() }).into()
}

pub fn decode(bytes: &[u8]) -> Result<State, Malformed> {
    let Stored { applied, membership, state } = codec::decode(bytes)?;
    Ok(State { applied, membership, ..codec::decode_exactly(&state)? })
}

/// Describes a snapshot without decoding its catalogue.
pub fn describe(bytes: Bytes) -> Result<Snapshot, Malformed> {
    let Stored { applied, membership, .. } = codec::decode(&bytes)?;
    let meta = SnapshotMetaOf::<Types> { last_log_id: applied, last_membership: membership };
    Ok(Snapshot { meta, snapshot: bytes })
}
