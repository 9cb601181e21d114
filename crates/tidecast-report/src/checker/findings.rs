//! What a host's checker found, and the comparison of one host's packets with another's.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Packet numbers in a slot.
pub(super) const SLOT: u64 = 256;

/// The result of checking channel packets.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Findings {
    /// Packets that were opened.
    pub checked: u64,
    /// Packets that could not be checked, by cause. Any makes the run void.
    pub unchecked: BTreeMap<Unchecked, u64>,
    /// Secret and packet number pairs seen with two contents.
    pub nonce_reuses: u64,
    /// Stream offsets seen with a byte other than the published one.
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
    /// There was nothing to compare it with.
    #[error("a published object's file can't be read")]
    UnreadableObject,
    /// Another host may have sent the same number.
    #[error("two hosts sent under one key for longer than their records can compare")]
    Overlap,
}

/// One host's packets under one secret.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct KeyUse {
    /// Slots with the places sent, and a digest for each of those in order.
    digested: BTreeMap<u64, (Symbols, Vec<u16>)>,
    /// The other slots in which anything was sent.
    undigested: Vec<Range<u64>>,
}

/// A set of places in a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Symbols([u64; 4]);

impl Findings {
    /// Drops what is kept only for comparing with other hosts.
    pub(crate) fn forget_packets(&mut self) {
        self.keys.clear();
    }

    /// Adds up hosts' findings, and compares what different hosts sent under one secret.
    pub(crate) fn merge<'a>(hosts: impl Iterator<Item = &'a Self>) -> Self {
        let mut all = Self::default();
        let mut users: BTreeMap<u64, Vec<&KeyUse>> = BTreeMap::new();
        for host in hosts {
            all.checked += host.checked;
            all.nonce_reuses += host.nonce_reuses;
            all.offset_conflicts += host.offset_conflicts;
            for (&why, count) in &host.unchecked {
                *all.unchecked.entry(why).or_default() += count;
            }
            for (&sequence, &at) in &host.epochs {
                all.epochs
                    .entry(sequence)
                    .and_modify(|first| *first = at.min(*first))
                    .or_insert(at);
            }
            for (&key, key_use) in &host.keys {
                users.entry(key).or_default().push(key_use);
            }
        }
        for hosts in users.values() {
            let mut reused = BTreeSet::new();
            for (index, one) in hosts.iter().enumerate() {
                for other in &hosts[..index] {
                    reused.extend(one.differences(other));
                    let slots = one.slots_not_compared(other);
                    if slots > 0 {
                        *all.unchecked.entry(Unchecked::Overlap).or_default() += slots * SLOT;
                    }
                }
            }
            all.nonce_reuses += reused.len() as u64;
        }
        all
    }
}

impl KeyUse {
    /// Slots must be added in order.
    pub fn add(&mut self, slot: u64, seen: Symbols, digests: Option<Vec<u16>>) {
        match (digests, self.undigested.last_mut()) {
            (Some(digests), _) => drop(self.digested.insert(slot, (seen, digests))),
            (None, Some(last)) if last.end == slot => last.end += 1,
            (None, _) => self.undigested.push(slot..slot + 1),
        }
    }

    /// The slots and places that both hosts sent, with different digests.
    fn differences(&self, other: &Self) -> impl Iterator<Item = (u64, u8)> {
        self.digested.iter().flat_map(|(&slot, (seen, digests))| {
            let theirs = other.digested.get(&slot).into_iter();
            let theirs: BTreeMap<_, _> =
                theirs.flat_map(|(seen, all)| seen.iter().zip(all)).collect();
            let differs =
                move |(place, ours): &(u8, &u16)| theirs.get(place).is_some_and(|d| d != ours);
            seen.iter().zip(digests).filter(differs).map(move |(place, _)| (slot, place))
        })
    }

    /// How many slots both hosts sent in, where one or both kept no digests.
    fn slots_not_compared(&self, other: &Self) -> u64 {
        let one_sided = |with: &Self, without: &Self| {
            let lacks = |slot: &&u64| without.undigested.iter().any(|run| run.contains(slot));
            with.digested.keys().filter(lacks).count() as u64
        };
        let pairs =
            self.undigested.iter().flat_map(|a| other.undigested.iter().map(move |b| (a, b)));
        let neither: u64 =
            pairs.map(|(a, b)| a.end.min(b.end).saturating_sub(a.start.max(b.start))).sum();
        neither + one_sided(self, other) + one_sided(other, self)
    }
}

impl Symbols {
    /// Whether the place is new.
    pub fn insert(&mut self, place: u8) -> bool {
        let is_new = !self.contains(place);
        self.0[usize::from(place / 64)] |= 1 << (place % 64);
        is_new
    }

    fn contains(&self, place: u8) -> bool {
        self.0[usize::from(place / 64)] >> (place % 64) & 1 == 1
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn iter(self) -> impl Iterator<Item = u8> {
        (0..=u8::MAX).filter(move |&place| self.contains(place))
    }
}
