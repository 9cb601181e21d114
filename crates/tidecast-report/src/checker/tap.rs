//! Opens and checks one thread's share of the packets.

use std::collections::{HashMap, VecDeque};
use std::mem;
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::ids::ChannelId;
use tidecast_wire::keys::{CHANNEL_SUITE, HeaderKey, PacketKey};
use tidecast_wire::packet::{HEADER_LEN, NUMBER_AT, SkipNotice, channel_id_of};
use tidecast_wire::secret::Secret;
use tidecast_wire::time::Time;
use twox_hash::XxHash3_64;

use super::findings::{Findings, Unchecked};
use super::key_log::LoggedKey;
use super::key_use::KeyUse;
use super::reference::Reference;
use super::shared::{Shared, lock};

/// The key logs are read at most this often.
const KEY_POLL: Duration = Duration::from_millis(5);
/// How long a packet waits for its key to be logged, and how many may wait.
const KEY_PATIENCE: Duration = Duration::from_secs(5);
const MAX_WAITING: usize = 50_000;
/// Keys tried before a look at the logs. At a switch, trying every old key would stall the tap.
const RECENT_KEYS: usize = 2;

/// Takes packets for a [`Checker`](super::Checker). Dropping it hands over the last of them.
pub struct Tap {
    shared: Arc<Shared>,
    layers: HashMap<ChannelId, Layer>,
    rows_taken: usize,
    next_poll: Time,
    waiting: VecDeque<Waiting>,
    findings: Findings,
    scratch: Vec<u8>,
}

/// A packet that has not opened yet.
struct Waiting {
    at: Time,
    bytes: Vec<u8>,
    tried_every_key: bool,
}

struct Layer {
    /// The last used is at the end. None is ever forgotten.
    keys: Vec<Key>,
    reference: Reference,
}

struct Key {
    logged: Arc<LoggedKey>,
    first_used: Option<Time>,
    used: KeyUse,
    header: HeaderKey,
    packet: PacketKey,
}

impl Tap {
    pub(super) fn new(shared: Arc<Shared>) -> Self {
        Self {
            shared,
            layers: HashMap::new(),
            rows_taken: 0,
            next_poll: Time::default(),
            waiting: VecDeque::new(),
            findings: Findings::default(),
            scratch: Vec::new(),
        }
    }

    /// Checks a UDP payload that an edge handed to the fabric.
    pub fn packet(&mut self, source: SocketAddrV4, group: SocketAddrV4, at: Time, bytes: &[u8]) {
        // It has no key, number or content to check.
        if SkipNotice::decode(bytes).is_some() {
            return;
        }
        if let Some(capture) = &self.shared.capture {
            lock(capture).add(source, group, at, bytes);
        }
        if !self.check(at, bytes, RECENT_KEYS) {
            self.waiting.push_back(Waiting { at, bytes: bytes.to_vec(), tried_every_key: false });
        }
        if !self.waiting.is_empty() && (at >= self.next_poll || self.waiting.len() > MAX_WAITING) {
            self.next_poll = at + KEY_POLL;
            self.retry_waiting();
            let overdue = self.waiting.partition_point(|packet| packet.at + KEY_PATIENCE < at);
            let crowded = if self.waiting.len() > MAX_WAITING { MAX_WAITING / 2 } else { 0 };
            let lost = self.waiting.drain(..overdue.max(crowded)).len();
            self.findings.give_up(Unchecked::NoKey, lost as u64);
        }
    }

    fn retry_waiting(&mut self) {
        let rows = {
            let mut logs = lock(&self.shared.keys);
            logs.read_new_rows();
            logs.keys()[self.rows_taken..].to_vec()
        };
        self.rows_taken += rows.len();
        for key in rows.iter().filter(|key| key.row.cipher_suite == CHANNEL_SUITE.tls_number()) {
            let id = ChannelId(key.row.channel_id);
            let new = || Layer { keys: Vec::new(), reference: Reference::new(id) };
            self.layers.entry(id).or_insert_with(new).keys.push(Key::new(key));
        }
        let mut waiting = mem::take(&mut self.waiting);
        waiting.retain_mut(|packet| {
            let nothing_new = mem::replace(&mut packet.tried_every_key, true) && rows.is_empty();
            nothing_new || !self.check(packet.at, &packet.bytes, usize::MAX)
        });
        self.waiting = waiting;
    }

    /// False if none of the layer's `depth` last used keys opens the packet.
    fn check(&mut self, at: Time, bytes: &[u8], depth: usize) -> bool {
        let Some(id) = channel_id_of(bytes) else { return false };
        let Some(Layer { keys, reference }) = self.layers.get_mut(&id) else { return false };
        let mut tries = keys.iter().enumerate().rev().take(depth);
        let opened = tries.find_map(|(place, key)| {
            bytes.clone_into(&mut self.scratch);
            Some((place, key.open(&mut self.scratch)?))
        });
        let Some((place, (number, payload_len))) = opened else { return false };
        keys[place..].rotate_left(1);
        let key = keys.last_mut().expect("one opened it");
        key.first_used = Some(key.first_used.map_or(at, |first| first.min(at)));
        self.findings.checked += 1;

        let plain = &self.scratch[..HEADER_LEN + payload_len];
        let payload = &plain[HEADER_LEN..];
        let differing = reference.differing(&self.shared.published, &key.logged, number, payload);
        if differing == Ok(0) {
            // With the key's row and the number, the first byte is all that is left to vary.
            key.used.add(number, key.logged.digest as u32 ^ u32::from(plain[0]));
        } else if self.shared.note_fault(id, number, differing.unwrap_or(0)) {
            key.used.add(number, XxHash3_64::oneshot(plain) as u32);
        }
        if let Err(why) = differing {
            self.findings.give_up(why, 1);
        }
        true
    }
}

impl Drop for Tap {
    fn drop(&mut self) {
        self.retry_waiting();
        let mut findings = mem::take(&mut self.findings);
        findings.give_up(Unchecked::NoKey, self.waiting.len() as u64);
        for key in self.layers.values().flat_map(|layer| &layer.keys) {
            let (Some(first_used), row) = (key.first_used, &key.logged.row) else { continue };
            let [a, b, c, d, e, f, g, h, ..] = blake3::derive_key("tidecast key name", &row.secret);
            let fingerprint = u64::from_le_bytes([a, b, c, d, e, f, g, h]);
            findings.keys.entry(fingerprint).or_default().merge(&key.used);
            findings.note_epoch(row.key_sequence, first_used.0);
        }
        lock(&self.shared.findings).push(findings);
    }
}

impl Key {
    fn new(logged: &Arc<LoggedKey>) -> Self {
        Self {
            logged: Arc::clone(logged),
            first_used: None,
            used: KeyUse::default(),
            header: HeaderKey::new(CHANNEL_SUITE, &Secret::new(logged.row.header_secret)),
            packet: PacketKey::new(CHANNEL_SUITE, &Secret::new(logged.row.secret)),
        }
    }

    /// Opens in place, and gives the full number and the payload's length. Unlike a console, it
    /// tries any key whatever the key phase, since a packet that breaks the rules must be seen too.
    fn open(&self, packet: &mut [u8]) -> Option<(u64, usize)> {
        let header_len = self.header.unprotect(packet, NUMBER_AT)?;
        let number = self.logged.number_of(&packet[NUMBER_AT..header_len])?;
        Some((number, self.packet.open(number, packet, header_len)?.len()))
    }
}
