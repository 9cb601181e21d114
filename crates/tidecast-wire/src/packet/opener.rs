//! Opening channel packets.

use super::{HEADER_LEN, NUMBER_AT, SPIN_BIT, channel_id_of, first_byte};
use crate::ids::ChannelId;
use crate::keys::{CHANNEL_SUITE, ChannelKey, HeaderKey, PacketKey, Suite};
use crate::secret::Secret;

/// How far past its From Packet Number a key can apply.
const KEY_REACH: u32 = 1 << 31;

/// Opens one layer's packets with the keys that its edge handed over.
///
/// The draft rebuilds a packet number from the largest one opened so far. Any member can forge a
/// packet, so one far ahead would shut everyone out. Here it is rebuilt from the key's From Packet
/// Number, and opening changes nothing.
pub struct Opener {
    suite: Suite,
    channel: ChannelId,
    header_key: HeaderKey,
    /// Newest first.
    keys: Vec<EpochKey>,
}

struct EpochKey {
    sequence: u64,
    from: u64,
    key: PacketKey,
}

/// A packet that some holder of the key sealed. Its content is not yet proven.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opened<'a> {
    /// Its full packet number.
    pub number: u64,
    /// The sequence number of the key that opened it.
    pub sequence: u64,
    /// Its frames.
    pub payload: &'a [u8],
}

/// Why a datagram did not open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    /// It is too short, or its header is not that of a channel packet.
    #[error("the datagram is not a channel packet")]
    Malformed,
    /// It has another channel's ID.
    #[error("the packet is on another channel")]
    OtherChannel,
    /// No key that is held applies to its number and key phase.
    #[error("there is no key for the packet")]
    NoKey,
    /// It was damaged, or sealed under another key than the one that applies.
    #[error("the packet failed authentication")]
    Unauthentic,
}

impl Opener {
    /// The most keys that are held. One more pushes the oldest out.
    pub const MAX_KEYS: usize = 4;

    /// Starts with no keys.
    pub fn new(channel: ChannelId, header_secret: &Secret) -> Self {
        Self::with_suite(CHANNEL_SUITE, channel, header_secret)
    }

    /// An opener with just this key.
    pub fn with_key(key: &ChannelKey) -> Self {
        let mut opener = Self::new(key.channel, &key.header_secret);
        opener.add_key(key.sequence, key.from_packet_number, &key.secret);
        opener
    }

    /// The same, for a channel with any suite.
    pub fn with_suite(suite: Suite, channel: ChannelId, header_secret: &Secret) -> Self {
        Self { suite, channel, header_key: HeaderKey::new(suite, header_secret), keys: Vec::new() }
    }

    /// Takes the key of an `MC_KEY` frame, in place of any with the same sequence number.
    pub fn add_key(&mut self, sequence: u64, from_packet_number: u64, secret: &Secret) {
        self.keys.retain(|held| held.sequence != sequence);
        let place = self.keys.partition_point(|held| held.sequence > sequence);
        let key = PacketKey::new(self.suite, secret);
        self.keys.insert(place, EpochKey { sequence, from: from_packet_number, key });
        self.keys.truncate(Self::MAX_KEYS);
    }

    /// Forgets every key older than `sequence`.
    pub fn drop_keys_before(&mut self, sequence: u64) {
        self.keys.retain(|held| held.sequence >= sequence);
    }

    /// Whether the key with this sequence number is held.
    pub fn has_key(&self, sequence: u64) -> bool {
        self.keys.iter().any(|held| held.sequence == sequence)
    }

    /// Opens a packet in place. It is no longer as it arrived afterwards, even on failure.
    pub fn open<'a>(&self, packet: &'a mut [u8]) -> Result<Opened<'a>, OpenError> {
        if channel_id_of(packet).ok_or(OpenError::Malformed)? != self.channel {
            return Err(OpenError::OtherChannel);
        }
        let header_len =
            self.header_key.unprotect(packet, NUMBER_AT).ok_or(OpenError::Malformed)?;
        let truncated =
            packet[NUMBER_AT..header_len].try_into().map_err(|_| OpenError::Malformed)?;
        let (held, number) = self
            .key_for(packet[0] & !SPIN_BIT, u32::from_be_bytes(truncated))
            .ok_or(OpenError::NoKey)?;
        let payload = held.key.open(number, packet, HEADER_LEN).ok_or(OpenError::Unauthentic)?;
        Ok(Opened { number, sequence: held.sequence, payload })
    }

    /// The newest key of the packet's phase that starts at or before it, and the full number.
    fn key_for(&self, first: u8, truncated: u32) -> Option<(&EpochKey, u64)> {
        let mut superseded_at = u64::MAX;
        for held in &self.keys {
            let offset = truncated.wrapping_sub(held.from as u32);
            let number = held.from.saturating_add(offset.into());
            if first == first_byte(held.sequence) && offset < KEY_REACH && number < superseded_at {
                return Some((held, number));
            }
            superseded_at = held.from;
        }
        None
    }
}
