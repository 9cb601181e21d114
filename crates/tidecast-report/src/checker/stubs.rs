//! Makes a channel packet again from its two ends, its edge's key log and the published object.
//!
//! A stub has the packet's authentication tag. A packet that is made again is used only if it seals to
//! that tag, so a console never gets a right packet in place of a wrong one that an edge sent.

use std::collections::HashMap;
use std::path::PathBuf;

use tidecast_fabric::Stubs;
use tidecast_wire::ids::ChannelId;
use tidecast_wire::keys::{CHANNEL_SUITE, HeaderKey, PacketKey, TAG_LEN};
use tidecast_wire::packet::{HEADER_LEN, NUMBER_AT, channel_id_of, frame_header};
use tidecast_wire::secret::Secret;

use super::key_log::{KeyLogs, LoggedKey};
use super::reference::{Published, Reference};

/// The header, and the sample that its protection takes (RFC 9001, section 5.4.2).
const HEAD_LEN: usize = HEADER_LEN + 16;
/// So many of a layer's latest keys are kept.
const KEYS_KEPT: usize = 3;

/// One host's maker of stubs, and of packets from them.
pub struct PacketStubs {
    published: Published,
    logs: KeyLogs,
    layers: HashMap<ChannelId, Layer>,
    packet: Vec<u8>,
}

struct Layer {
    /// In the order of their epochs.
    keys: Vec<Key>,
    reference: Reference,
}

struct Key {
    logged: LoggedKey,
    header: HeaderKey,
    packet: PacketKey,
}

impl PacketStubs {
    /// `key_logs` are those of this host's edges, and need not exist yet.
    pub fn new(published: Published, key_logs: Vec<PathBuf>) -> Self {
        Self { published, logs: KeyLogs::new(key_logs), layers: HashMap::new(), packet: Vec::new() }
    }
}

impl Stubs for PacketStubs {
    fn take_keys(&mut self) -> Vec<u8> {
        self.logs.new_text()
    }

    fn learn_keys(&mut self, keys: &[u8]) {
        for logged in LoggedKey::parse_all(keys) {
            let id = ChannelId(logged.row.channel_id);
            let new = || Layer { keys: Vec::new(), reference: Reference::new(id) };
            let keys = &mut self.layers.entry(id).or_insert_with(new).keys;
            if keys.iter().any(|key| key.logged.digest == logged.digest) {
                continue;
            }
            keys.push(Key {
                header: HeaderKey::new(CHANNEL_SUITE, &Secret::new(logged.row.header_secret)),
                packet: PacketKey::new(CHANNEL_SUITE, &Secret::new(logged.row.secret)),
                logged,
            });
            keys.sort_by_key(|key| key.logged.row.key_sequence);
            keys.drain(..keys.len().saturating_sub(KEYS_KEPT));
        }
    }

    fn shorten(&self, packet: &[u8]) -> Option<Vec<u8>> {
        channel_id_of(packet)?;
        let (head, rest) = packet.split_first_chunk::<HEAD_LEN>()?;
        Some([&head[..], rest.last_chunk::<TAG_LEN>()?].concat())
    }

    fn restore(&mut self, stub: &[u8]) -> Option<&[u8]> {
        let (head, tag) = stub.split_first_chunk::<HEAD_LEN>()?;
        let Layer { keys, reference } = self.layers.get_mut(&channel_id_of(stub)?)?;
        let is_the_packet = |key: &Key| {
            key.make(*head, reference, &self.published, &mut self.packet).is_some()
                && self.packet.starts_with(head)
                && self.packet.last_chunk::<TAG_LEN>().is_some_and(|own| own == tag)
        };
        keys.iter().rev().any(is_the_packet).then_some(&self.packet)
    }
}

impl Key {
    /// Makes the packet that has this head, if its number is in this key's epoch.
    fn make(
        &self,
        mut head: [u8; HEAD_LEN],
        reference: &mut Reference,
        published: &Published,
        packet: &mut Vec<u8>,
    ) -> Option<()> {
        let LoggedKey { layout, row, .. } = &self.logged;
        let header_len = self.header.unprotect(&mut head, NUMBER_AT)?;
        let number = self.logged.number_of(&head[NUMBER_AT..header_len])?;
        let (symbol, tag) = reference.expected(published, &self.logged, number)?;
        packet.clear();
        packet.extend_from_slice(&head[..HEADER_LEN]);
        packet.extend_from_slice(&frame_header(layout, ChannelId(row.channel_id), number));
        packet.extend_from_slice(symbol);
        packet.extend_from_slice(&tag);
        packet.resize(layout.packet_len(), 0);
        self.packet.seal(number, packet, HEADER_LEN);
        self.header.protect(packet, NUMBER_AT);
        Some(())
    }
}
