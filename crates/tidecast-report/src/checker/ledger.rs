//! Remembers what every secret and packet number pair carried, for the whole run.
//!
//! A digest for each packet would take gigabytes. But a carousel repeats itself, so numbers are
//! kept in slots of 256, and slots that begin with the same payload share one row of digests. A
//! slot that turns out to differ gets its own copy: sharing saves memory, and decides nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use tidecast_proto::time::Time;

use super::findings::{Findings, KeyUse, SLOT, Symbols};

/// Distinct faults of one kind that are counted. One is enough to fail a run.
pub(super) const MAX_FAULTS_KEPT: usize = 1 << 20;
/// Digests put in a record, for comparing with other hosts: two bytes each.
const MAX_EXPORTED: usize = 60_000;
/// A pause this long under a key may mean that another edge sent in between.
const HANDOVER: Duration = Duration::from_millis(250);

/// Stands for a secret, whichever channels it was used on.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct KeyId(u32);

/// An opened packet.
pub(super) struct Sighting {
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
pub(super) struct Ledger {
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
    /// When this host began and stopped sending under the key, in order.
    handovers: Vec<Time>,
}

struct Slot {
    row: u32,
    /// The header's digest in its first packet. Rows leave it out, so channels can share them.
    header: u32,
    seen: Symbols,
    first_seen: Time,
}

impl Ledger {
    pub fn key_id(&mut self, secret: &[u8; 32]) -> KeyId {
        *self.ids.entry(*secret).or_insert_with(|| {
            let [a, b, c, d, e, f, g, h, ..] = blake3::derive_key("tidecast key name", secret);
            let fingerprint = u64::from_le_bytes([a, b, c, d, e, f, g, h]);
            self.keys.push(KeyHistory { fingerprint, ..KeyHistory::default() });
            KeyId(self.keys.len() as u32 - 1)
        })
    }

    pub fn add(&mut self, packet: &Sighting) {
        self.packets += 1;
        let first_seen = self.epochs.entry(packet.sequence).or_insert(packet.at);
        *first_seen = packet.at.min(*first_seen);
        let key = &mut self.keys[packet.key.0 as usize];
        match key.handovers.last_mut() {
            Some(last) if packet.at < *last + HANDOVER => *last = packet.at.max(*last),
            _ => key.handovers.extend([packet.at; 2]),
        }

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
            Slot { row, header: packet.header, seen: Symbols::default(), first_seen: packet.at }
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

    pub fn findings(&self, time_zero: Time) -> Findings {
        let exported = self.slots_to_export();
        let used = self.keys.iter().enumerate().filter(|(_, key)| !key.slots.is_empty());
        let uses = used.map(|(id, key)| {
            let mut key_use = KeyUse::default();
            for (&index, slot) in &key.slots {
                let row = &self.rows[slot.row as usize];
                let digest = |place: u8| (row[usize::from(place)] ^ slot.header) as u16;
                let digests = exported.contains(&(id, index)).then(|| slot.seen.iter().map(digest));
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

    /// As many slots as fit, those nearest a handover first, since that is where hosts overlap.
    fn slots_to_export(&self) -> HashSet<(usize, u64)> {
        let mut slots = Vec::new();
        for (id, key) in self.keys.iter().enumerate() {
            let handovers: Vec<Time> =
                key.handovers.iter().copied().filter(|&at| !self.is_key_switch(at)).collect();
            for (&index, slot) in &key.slots {
                let distances = handovers.iter().map(|at| at.0.abs_diff(slot.first_seen.0));
                let nearest = distances.min().unwrap_or(Duration::MAX);
                slots.push((nearest, Reverse(slot.seen.len()), id, index));
            }
        }
        slots.sort_unstable();
        let mut room = MAX_EXPORTED;
        let fitting = slots.into_iter().map_while(|(_, Reverse(packets), id, index)| {
            room = room.checked_sub(packets)?;
            Some((id, index))
        });
        fitting.collect()
    }

    /// Every key begins and ends at a switch, which is no sign of another sender.
    fn is_key_switch(&self, at: Time) -> bool {
        self.epochs.values().skip(1).any(|start| start.0.abs_diff(at.0) < HANDOVER / 5)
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
