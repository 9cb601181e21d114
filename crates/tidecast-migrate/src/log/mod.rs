//! One edge's log, replayed from its snapshot to its last entry.

mod rows;
mod version_1;

use std::path::Path;

use anyhow::{Context, Result, bail};
use minicbor_serde::from_slice as decode;
use serde::Deserialize;

use self::rows::Rows;
use crate::state::State;
use crate::state::raft::{Entry, LogId, NodeId, StoredMembership};

pub struct Log {
    pub node: NodeId,
    /// The random number that its fleet drew when it was founded.
    pub fleet: Option<u64>,
    /// It has the entries that were not known to be committed too, as the next leader's would.
    pub state: State,
}

#[derive(Deserialize)]
struct Snapshot<'a> {
    applied: Option<LogId>,
    membership: StoredMembership,
    state: &'a [u8],
}

impl Log {
    pub fn read(path: &Path) -> Result<Self> {
        let rows = Rows::read(path)?;
        // A small number is the same single byte in the encodings of all versions.
        match rows.fact("version").and_then(<[_]>::first).context("it is empty")? {
            1 => Ok(Self {
                node: postcard::from_bytes(rows.fact("id").unwrap_or_default())?,
                fleet: rows.fact("fleet").map(postcard::from_bytes).transpose()?,
                state: version_1::replay(&rows)?,
            }),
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
        for bytes in rows.entries.values() {
            state.apply(decode::<Entry<&[u8]>>(bytes)?, |command| Ok(Some(decode(command)?)))?;
        }
        let fleet = rows.fact("fleet").map(decode).transpose()?;
        Ok(Self { node: decode(rows.fact("id").unwrap_or_default())?, fleet, state })
    }
}
