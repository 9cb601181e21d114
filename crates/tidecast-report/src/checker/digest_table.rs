//! Remembers what every secret and packet number pair carried, for the whole run.
//!
//! A digest for each packet would take gigabytes. But a carousel repeats itself, so numbers are
//! kept in slots of 256, and slots that begin with the same payload share one row of digests. A
//! slot that turns out to differ gets its own copy: sharing saves memory, and decides nothing.

use std::collections::{BTreeMap, HashMap, HashSet};

use tidecast_wire::time::Time;

use super::findings::{Findings, KeyUse, SLOT, Symbols};
use super::slots::Slots;

/// Distinct faults of one kind that are counted. One is enough to fail a run.
pub(super) const MAX_FAULTS_KEPT: usize = 1 << 20;
/// Digests put in a record, for comparing with other hosts: two bytes each.
const MAX_EXPORTED: usize = 60_000;

/// Stands for a secret, whichever channels it was used on.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct KeyId(u32);

/// An opened packet.
pub(super) struct OpenedPacket {
    pub key: KeyId,
    pub sequence: u64,
    pub number: u64,
    /// A digest of the header before the number.
    pub header: u32,
    /// A digest of the frames.
    pub payload: u64,
    pub at: Time,
}

#[derive(Default)]
pub(super) struct DigestTable {
    ids: HashMap<[u8; 32], KeyId>,
    keys: Vec<KeyHistory>,
    /// Digests by place in the slot. 0 stands for none.
    rows: Vec<Vec<u32>>,
    rows_by_first_payload: HashMap<u64, u32>,
    reused: HashSet<(KeyId, u64)>,
    epochs: BTreeMap<u64, Time>,
    packets: u64,
}

#[derive(Default)]
struct KeyHistory {
    fingerprint: u64,
    slots: BTreeMap<u64, Slot>,
}

struct Slot {
    row: u32,
    /// The header's digest in its first packet. Rows leave it out, so channels can share them.
    header: u32,
    seen: Symbols,
}

impl DigestTable {
    pub fn key_id(&mut self, secret: &[u8; 32]) -> KeyId {
        *self.ids.entry(*secret).or_insert_with(|| {
            let [a, b, c, d, e, f, g, h, ..] = blake3::derive_key("tidecast key name", secret);
            let fingerprint = u64::from_le_bytes([a, b, c, d, e, f, g, h]);
            self.keys.push(KeyHistory { fingerprint, ..KeyHistory::default() });
            KeyId(self.keys.len() as u32 - 1)
        })
    }

    pub fn add(&mut self, packet: &OpenedPacket) {
        self.packets += 1;
        let first_seen = self.epochs.entry(packet.sequence).or_insert(packet.at);
        *first_seen = packet.at.min(*first_seen);
        let key = &mut self.keys[packet.key.0 as usize];

        let place = (packet.number % SLOT) as u8;
        let slot = key.slots.entry(packet.number / SLOT).or_insert_with(|| {
            let mut new_row = || {
                self.rows.push(Vec::new());
                self.rows.len() as u32 - 1
            };
            let row = match place {
                0 => *self.rows_by_first_payload.entry(packet.payload).or_insert_with(new_row),
                _ => new_row(),
            };
            Slot { row, header: packet.header, seen: Symbols::default() }
        });
        let digest = (packet.payload as u32 ^ packet.header ^ slot.header).max(1);
        let is_first = slot.seen.insert(place);
        let known = cell(&mut self.rows[slot.row as usize], place);
        if *known == 0 {
            *known = digest;
        } else if *known != digest && is_first {
            let mut own = self.rows[slot.row as usize].clone();
            own[usize::from(place)] = digest;
            slot.row = self.rows.len() as u32;
            self.rows.push(own);
        } else if *known != digest && self.reused.len() < MAX_FAULTS_KEPT {
            self.reused.insert((packet.key, packet.number));
        }
    }

    pub fn slots(&self) -> Slots {
        let mut slots = Slots::default();
        for key in &self.keys {
            key.slots.keys().for_each(|&slot| slots.add(key.fingerprint, slot..slot + 1));
        }
        slots
    }

    pub fn findings(&self, time_zero: Time, shared: &Slots) -> Findings {
        let mut exported = 0;
        let used = self.keys.iter().filter(|key| !key.slots.is_empty());
        let uses = used.map(|key| {
            let mut key_use = KeyUse::default();
            for (&index, slot) in &key.slots {
                let row = &self.rows[slot.row as usize];
                let digest = |place: u8| (row[usize::from(place)] ^ slot.header) as u16;
                let is_shared = shared.contains(key.fingerprint, index);
                exported += if is_shared { slot.seen.len() } else { 0 };
                let digests =
                    (is_shared && exported <= MAX_EXPORTED).then(|| slot.seen.iter().map(digest));
                key_use.add(index, slot.seen, digests.map(Iterator::collect));
            }
            (key.fingerprint, key_use)
        });
        Findings {
            checked: self.packets,
            nonce_reuses: self.reused.len() as u64,
            epochs: self.epochs.iter().map(|(&sequence, &at)| (sequence, at - time_zero)).collect(),
            keys: uses.collect(),
            ..Findings::default()
        }
    }
}

fn cell(row: &mut Vec<u32>, place: u8) -> &mut u32 {
    /// Digests that a row grows by. Doubling would waste up to half of the checker's memory.
    const GROWTH: usize = 32;
    let place = usize::from(place);
    if place >= row.len() {
        let length = (place + 1).next_multiple_of(GROWTH);
        row.reserve_exact(length - row.len());
        row.resize(length, 0);
    }
    &mut row[place]
}
