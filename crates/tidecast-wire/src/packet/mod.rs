//! Channel packets: QUIC short-header packets whose bytes depend only on descriptor, key and number.

mod opener;
mod payload;
mod protector;
mod reference;
mod sealer;

pub use opener::{OpenError, Opened, Opener};
pub use payload::{TaggedSymbol, frame_header, stream_id, tagged_symbol};
use protector::Protector;
pub use reference::reference_digest;
pub use sealer::Sealer;
pub use tidecast_amt::SkipNotice;

use crate::ids::ChannelId;

/// Where the packet number starts: after the first byte and the channel ID.
pub const NUMBER_AT: usize = 1 + size_of::<ChannelId>();
/// Bytes of header. The packet number always takes four.
pub const HEADER_LEN: usize = NUMBER_AT + 4;

/// Short header, fixed bit, no spin, key phase 0, four-byte number.
const FIRST_BYTE: u8 = 0x43;
const FORM_AND_FIXED_BITS: u8 = 0xc0;
const SPIN_BIT: u8 = 0x20;
const KEY_PHASE_BIT: u8 = 0x04;

/// The channel that a datagram claims to be on, if it starts with a short header.
pub fn channel_id_of(packet: &[u8]) -> Option<ChannelId> {
    let (first, rest) = packet.split_first()?;
    let is_short = (first ^ FIRST_BYTE) & FORM_AND_FIXED_BITS == 0;
    rest.first_chunk().filter(|_| is_short).map(|id| ChannelId(*id))
}

/// The unprotected first byte of packets under a key.
fn first_byte(sequence: u64) -> u8 {
    if sequence.is_multiple_of(2) { FIRST_BYTE } else { FIRST_BYTE | KEY_PHASE_BIT }
}
