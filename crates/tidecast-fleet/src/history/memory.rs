//! How much of a history fits in an edge whose memory is limited.
//!
//! The leader refuses edits by a cautious estimate, [`SpareMemory`]. A history can pass that all the same, as after an
//! upgrade or a seeding, so an edge does not stop for it. It stops at its [`MemoryLimit`].

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::codec;

/// An edit of up to this many bytes may use the margins, so that the operator can still ban and make room.
pub const SMALL_EDIT: u64 = 4096;
/// The least memory in which an edge runs has room for so many revoked consoles, and each further one needs so many bytes.
const REVOKED: (u64, u64) = (20_000, 1000);
/// The same with no margin.
const REVOKED_AT_WORST: (u64, u64) = (80_000, 500);
/// The least memory has this much for a history's footprint.
const LEAST_FOOTPRINT: u64 = 48 << 20;
/// What a console takes among the revoked, and again in the guard.
const CONSOLE_BYTES: u64 = 300;

/// The least memory has room for a map of so many links, and each further one takes so many bytes.
const LINKS: (usize, u64) = (16_384, 1500);

/// The bytes by which the limit on an edge's memory passes the least in which it runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SpareMemory(pub u64);

impl SpareMemory {
    /// How many consoles may be revoked by lists.
    pub fn max_revoked(self) -> usize {
        self.count(REVOKED)
    }

    /// How many it can bear. That is over twice as many, since a seeding joins the bans of two histories.
    pub fn most_borne(self) -> usize {
        self.count(REVOKED_AT_WORST)
    }

    /// What a history of this footprint leaves for the edge's crowd.
    pub fn beside(self, footprint: u64) -> u64 {
        self.budget().saturating_sub(footprint).min(self.0)
    }

    /// The footprint past which the leader takes no large edit, if the edge has no crowd.
    pub(crate) fn budget(self) -> u64 {
        self.0.saturating_add(LEAST_FOOTPRINT)
    }

    fn count(self, (least, bytes_each): (u64, u64)) -> usize {
        (least + self.0 / bytes_each).try_into().unwrap_or(usize::MAX)
    }
}

/// The limit on this edge's own memory.
#[derive(Clone, Copy, Debug)]
pub struct MemoryLimit {
    /// What it tells the leader.
    pub spare: SpareMemory,
    /// With more revoked consoles than this, its other work could abort it.
    pub most_borne: Option<usize>,
    /// Measures how many more bytes the process can take.
    pub left: fn() -> u64,
}

#[cfg(test)]
impl MemoryLimit {
    /// The least `ulimit`, of which 16 MiB are always left.
    pub(crate) fn least() -> Self {
        let spare = SpareMemory(0);
        Self { spare, most_borne: Some(spare.most_borne()), left: || 16 << 20 }
    }
}

/// Whether the process can take so many more bytes now.
pub(crate) fn fits(limit: Option<MemoryLimit>, bytes: u64) -> bool {
    limit.is_none_or(|limit| bytes <= (limit.left)())
}

/// The memory that a history takes. Its entries count twice, as they are copied to be synced or compared.
pub fn footprint(sealed_bytes: u64, consoles: usize) -> u64 {
    2 * sealed_bytes + CONSOLE_BYTES * consoles as u64
}

/// How many consoles would take the memory of a map with so many links.
pub(super) fn map_as_consoles(links: usize) -> usize {
    links.saturating_sub(LINKS.0) * (LINKS.1 / CONSOLE_BYTES) as usize
}

/// How many consoles the plain text of entry 1 revokes. Counting them takes no memory.
pub(super) fn consoles_in_genesis(plain: &[u8]) -> usize {
    #[derive(Deserialize)]
    struct Entry {
        body: Body,
    }
    #[derive(Deserialize)]
    enum Body {
        Genesis { revoked: Vec<IgnoredAny> },
    }
    codec::decode(plain).map_or(0, |Entry { body: Body::Genesis { revoked } }| revoked.len())
}
