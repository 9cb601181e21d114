//! What a checker found, and the comparison of one host's packets with another's.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::key_use::KeyUse;

/// The result of checking channel packets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// Packets that were opened.
    pub checked: u64,
    /// Packets that could not be checked, by cause. Any makes the run void.
    pub unchecked: BTreeMap<Unchecked, u64>,
    /// Secret and packet number pairs seen with two contents.
    pub nonce_reuses: u64,
    /// Stream offsets seen with a byte other than the one that the format gives.
    pub offset_conflicts: u64,
    /// When each key sequence number was first seen in use.
    pub epochs: BTreeMap<u64, Duration>,
    /// What was sent under each secret, by a one-way fingerprint of it.
    pub(super) keys: BTreeMap<u64, KeyUse>,
}

/// Why a packet could not be checked.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
pub enum Unchecked {
    /// The checker fell behind.
    #[error("they entered the fabric faster than the checker took them")]
    Untapped,
    /// It did not open.
    #[error("no key in the edges' key logs opens them")]
    NoKey,
    /// It opened, but its frames made no sense.
    #[error("they have frames that channels don't carry")]
    UnknownFrame,
}

impl Findings {
    /// Adds up the findings of threads or hosts, and compares what they saw under each secret.
    pub(crate) fn merge<'a>(parts: impl Iterator<Item = &'a Self>) -> Self {
        let mut all = Self::default();
        for part in parts {
            all.checked += part.checked;
            all.nonce_reuses = all.nonce_reuses.max(part.nonce_reuses);
            all.offset_conflicts += part.offset_conflicts;
            part.unchecked.iter().for_each(|(&why, &packets)| all.give_up(why, packets));
            for (&sequence, &at) in &part.epochs {
                all.note_epoch(sequence, at);
            }
            for (&key, key_use) in &part.keys {
                all.keys.entry(key).or_default().merge(key_use);
            }
        }
        let reuses = all.keys.values().map(KeyUse::reuses).fold(0, u64::saturating_add);
        all.nonce_reuses = all.nonce_reuses.max(reuses);
        all
    }

    pub(super) fn note_epoch(&mut self, sequence: u64, at: Duration) {
        self.epochs.entry(sequence).and_modify(|first| *first = at.min(*first)).or_insert(at);
    }

    pub(super) fn give_up(&mut self, why: Unchecked, packets: u64) {
        if packets > 0 {
            *self.unchecked.entry(why).or_default() += packets;
        }
    }
}
