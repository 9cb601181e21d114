//! Opens and checks one thread's share of the packets.

use std::collections::{HashMap, VecDeque};
use std::mem;
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::ids::ChannelId;
use tidecast_wire::keys::{CHANNEL_SUITE, HeaderKey, PacketKey};
use tidecast_wire::packet::{HEADER_LEN, NUMBER_AT, channel_id_of};
use tidecast_wire::secret::Secret;
use tidecast_wire::time::Time;
use xxhash_rust::xxh3::xxh3_64;

use super::digest_table::{KeyId, OpenedPacket};
use super::findings::Unchecked;
use super::key_log::KeyRow;
use super::shared::{Shared, lock};
use super::streams::Streams;

/// Opened packets handed to the digest table under one lock.
const BATCH: usize = 512;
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
    /// Each channel's keys, the last used at the end. None is ever forgotten.
    keys: HashMap<ChannelId, Vec<Key>>,
    rows_taken: usize,
    next_poll: Time,
    waiting: VecDeque<Waiting>,
    streams: Streams,
    opened: Vec<OpenedPacket>,
    scratch: Vec<u8>,
}

/// A packet that has not opened yet.
struct Waiting {
    at: Time,
    bytes: Vec<u8>,
    tried_every_key: bool,
}

struct Key {
    id: KeyId,
    sequence: u64,
    from: u64,
    header: HeaderKey,
    packet: PacketKey,
}

impl Tap {
    pub(super) fn new(shared: Arc<Shared>) -> Self {
        Self {
            shared,
            keys: HashMap::new(),
            rows_taken: 0,
            next_poll: Time::default(),
            waiting: VecDeque::new(),
            streams: Streams::default(),
            opened: Vec::with_capacity(BATCH),
            scratch: Vec::new(),
        }
    }

    /// Checks a UDP payload that an edge handed to the fabric.
    pub fn packet(&mut self, source: SocketAddrV4, group: SocketAddrV4, at: Time, bytes: &[u8]) {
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
            self.shared.give_up(Unchecked::NoKey, lost as u64);
        }
    }

    fn retry_waiting(&mut self) {
        let rows: Vec<KeyRow> = {
            let mut logs = lock(&self.shared.keys);
            logs.read_new_rows();
            logs.rows()[self.rows_taken..].to_vec()
        };
        self.rows_taken += rows.len();
        for row in rows.iter().filter(|row| row.cipher_suite == CHANNEL_SUITE.tls_number()) {
            let key = Key::new(row, lock(&self.shared.digest_table).key_id(&row.secret));
            self.keys.entry(ChannelId(row.channel_id)).or_default().push(key);
        }
        let mut waiting = mem::take(&mut self.waiting);
        waiting.retain_mut(|packet| {
            let nothing_new = mem::replace(&mut packet.tried_every_key, true) && rows.is_empty();
            nothing_new || !self.check(packet.at, &packet.bytes, usize::MAX)
        });
        self.waiting = waiting;
    }

    /// False if none of the channel's `depth` last used keys opens the packet.
    fn check(&mut self, at: Time, bytes: &[u8], depth: usize) -> bool {
        let Some(keys) = channel_id_of(bytes).and_then(|channel| self.keys.get_mut(&channel))
        else {
            return false;
        };
        let mut tries = keys.iter().enumerate().rev().take(depth);
        let opened = tries.find_map(|(place, key)| {
            bytes.clone_into(&mut self.scratch);
            Some((place, key.open(&mut self.scratch)?))
        });
        let Some((place, (number, payload_len))) = opened else { return false };
        keys[place..].rotate_left(1);
        let Key { id, sequence, .. } = keys[keys.len() - 1];

        let payload = &self.scratch[HEADER_LEN..][..payload_len];
        let conflict = |conflict| lock(&self.shared.conflicts).add(conflict);
        if let Err(why) = self.streams.check(&self.shared.objects, payload, conflict) {
            self.shared.give_up(why, 1);
        }
        let (header, payload) = (xxh3_64(&self.scratch[..NUMBER_AT]) as u32, xxh3_64(payload));
        self.opened.push(OpenedPacket { key: id, sequence, number, header, payload, at });
        if self.opened.len() == BATCH {
            self.hand_over();
        }
        true
    }

    fn hand_over(&mut self) {
        let mut digest_table = lock(&self.shared.digest_table);
        self.opened.drain(..).for_each(|opened_packet| digest_table.add(&opened_packet));
    }
}

impl Drop for Tap {
    fn drop(&mut self) {
        self.retry_waiting();
        self.shared.give_up(Unchecked::NoKey, self.waiting.len() as u64);
        self.hand_over();
    }
}

impl Key {
    fn new(row: &KeyRow, id: KeyId) -> Self {
        Self {
            id,
            sequence: row.key_sequence,
            from: row.from_packet_number,
            header: HeaderKey::new(CHANNEL_SUITE, &Secret::new(row.header_secret)),
            packet: PacketKey::new(CHANNEL_SUITE, &Secret::new(row.secret)),
        }
    }

    /// Opens in place, and gives the full number and the payload's length. Unlike a console, it
    /// tries any key whatever the key phase, since a packet that breaks the rules must be seen too.
    fn open(&self, packet: &mut [u8]) -> Option<(u64, usize)> {
        let header_len = self.header.unprotect(packet, NUMBER_AT)?;
        let truncated = u32::from_be_bytes(packet[NUMBER_AT..header_len].try_into().ok()?);
        let past_first = truncated.wrapping_sub(self.from as u32).cast_signed();
        let number = self.from.checked_add_signed(past_first.into())?;
        Some((number, self.packet.open(number, packet, header_len)?.len()))
    }
}
