//! The header, encryption and header protection that every sealed packet gets.

use super::{HEADER_LEN, NUMBER_AT, first_byte};
use crate::ids::ChannelId;
use crate::keys::{CHANNEL_SUITE, ChannelKey, HeaderKey, PacketKey};

/// A layer's keys for one epoch. It can't prevent nonce reuse, so only the sealer uses it.
pub(super) struct Protector {
    channel: ChannelId,
    sequence: u64,
    header_key: HeaderKey,
    packet_key: PacketKey,
}

impl Protector {
    pub fn new(key: &ChannelKey) -> Self {
        Self {
            channel: key.channel,
            sequence: key.sequence,
            header_key: HeaderKey::new(CHANNEL_SUITE, &key.header_secret),
            packet_key: PacketKey::new(CHANNEL_SUITE, &key.secret),
        }
    }

    pub fn id(&self) -> ChannelId {
        self.channel
    }

    /// Finishes a packet whose frames are in place.
    pub fn protect(&self, number: u64, packet: &mut [u8]) {
        packet[0] = first_byte(self.sequence);
        packet[1..NUMBER_AT].copy_from_slice(&self.channel.0);
        packet[NUMBER_AT..HEADER_LEN].copy_from_slice(&(number as u32).to_be_bytes());
        self.packet_key.seal(number, packet, HEADER_LEN);
        self.header_key.protect(packet, NUMBER_AT);
    }
}
