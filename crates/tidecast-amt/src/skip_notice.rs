//! What a sender or a repeater says on a layer when it has skipped packets.
//!
//! It is part of the format of channels, and is in this crate as the only one that both ends and a router share.

/// No QUIC packet starts with this, as its fixed bit is clear.
const FIRST_BYTE: u8 = 0;

/// Says that the packets which are missing before a layer's next one were never sent.
///
/// A process that was not scheduled skips what is overdue. Without this notice, its consoles would
/// blame their lines or routes for the gap. Anyone can forge one, so it excuses only a gap that shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SkipNotice {
    /// The layer's ID.
    pub layer: [u8; 8],
}

impl SkipNotice {
    /// The notice that stands for a channel packet, or for another notice.
    pub fn in_place_of(datagram: &[u8]) -> Option<Self> {
        Some(Self { layer: *datagram.get(1..)?.first_chunk()? })
    }

    /// Reads a datagram, if it is a notice.
    pub fn decode(datagram: &[u8]) -> Option<Self> {
        Some(Self { layer: datagram.strip_prefix(&[FIRST_BYTE])?.try_into().ok()? })
    }

    /// Its datagram.
    pub fn encode(self) -> [u8; 9] {
        let mut datagram = [FIRST_BYTE; 9];
        datagram[1..].copy_from_slice(&self.layer);
        datagram
    }
}
