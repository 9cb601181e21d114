//! How much of a history fits in an edge whose memory is limited.

use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::codec;

/// The least memory in which an edge runs has room for so many revoked consoles, and each further one needs so many bytes.
const REVOKED: (u64, u64) = (20_000, 1000);
/// It has this much for a history's footprint. The leader keeps to that, and an edge can bear as much again.
const LEAST_FOOTPRINT: u64 = 48 << 20;
/// What a console takes among the revoked, and again in the guard.
const CONSOLE_BYTES: u64 = 300;

/// The bytes by which the limit on an edge's memory passes the least in which it runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SpareMemory(pub u64);

impl SpareMemory {
    /// How many consoles may be revoked at once.
    pub fn max_revoked(self) -> usize {
        (REVOKED.0 + self.0 / REVOKED.1).try_into().unwrap_or(usize::MAX)
    }

    /// The footprint past which the leader takes no large edit.
    pub(crate) fn budget(self) -> u64 {
        self.0.saturating_add(LEAST_FOOTPRINT)
    }

    /// The footprint past which the edge takes no entry, and stops.
    pub(crate) fn limit(self) -> u64 {
        self.budget().saturating_add(LEAST_FOOTPRINT)
    }
}

/// The memory that a history takes. Its entries count twice, as they are copied to be synced or compared.
pub fn footprint(sealed_bytes: u64, consoles: usize) -> u64 {
    2 * sealed_bytes + CONSOLE_BYTES * consoles as u64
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
