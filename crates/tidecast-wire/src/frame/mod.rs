//! The `MC_*` frames of draft-jholland-quic-multicast as of 2026-07-15, with its experimental type numbers.
//!
//! Where the draft allows any length, channel IDs here have 8 bytes, and secrets 32.
//! `MC_INTEGRITY` is never sent, and is skipped like any unknown kind.

mod ack;
mod announce;
mod key;
mod limits;
mod membership;
mod state;

use std::time::Duration;

pub use ack::Ack;
pub use announce::Announce;
pub use key::Key;
pub use limits::Limits;
pub use membership::{Join, Leave, Retire};
pub use state::{ChannelState, Reason, State};

use crate::ids::ChannelId;
use crate::secret::Secret;
use crate::varint::{self, Reader, WireError};

const KEY: u64 = 0xff3_e801;
const JOIN: u64 = 0xff3_e802;
const LEAVE: u64 = 0xff3_e803;
const ACK: u64 = 0xff3_e806;
const ACK_WITH_ECN: u64 = 0xff3_e807;
const LIMITS: u64 = 0xff3_e809;
const RETIRE: u64 = 0xff3_e80a;
const STATE: u64 = 0xff3_e80b;
const STATE_FROM_APPLICATION: u64 = 0xff3_e80c;
const ANNOUNCE_IPV4: u64 = 0xff3_e811;
const ANNOUNCE_IPV6: u64 = 0xff3_e812;

/// Any of the draft's frames.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame {
    /// `MC_ANNOUNCE`.
    Announce(Announce),
    /// `MC_KEY`.
    Key(Key),
    /// `MC_JOIN`.
    Join(Join),
    /// `MC_LEAVE`.
    Leave(Leave),
    /// `MC_ACK`.
    Ack(Ack),
    /// `MC_LIMITS`.
    Limits(Limits),
    /// `MC_RETIRE`.
    Retire(Retire),
    /// `MC_STATE`.
    State(State),
}

impl Frame {
    /// Appends the frame, type first.
    pub fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Announce(frame) => frame.encode(out),
            Self::Key(frame) => frame.encode(out),
            Self::Join(frame) => frame.encode(out),
            Self::Leave(frame) => frame.encode(out),
            Self::Ack(frame) => frame.encode(out),
            Self::Limits(frame) => frame.encode(out),
            Self::Retire(frame) => frame.encode(out),
            Self::State(frame) => frame.encode(out),
        }
    }

    /// Reads the frame that follows the type `kind`. If that is no `MC_*` type, reads nothing.
    pub fn decode(kind: u64, reader: &mut Reader<'_>) -> Result<Option<Self>, WireError> {
        Ok(Some(match kind {
            ANNOUNCE_IPV4 => Self::Announce(Announce::decode::<4>(reader)?),
            ANNOUNCE_IPV6 => Self::Announce(Announce::decode::<16>(reader)?),
            KEY => Self::Key(Key::decode(reader)?),
            JOIN => Self::Join(Join::decode(reader)?),
            LEAVE => Self::Leave(Leave::decode(reader)?),
            ACK | ACK_WITH_ECN => Self::Ack(Ack::decode(kind, reader)?),
            LIMITS => Self::Limits(Limits::decode(reader)?),
            RETIRE => Self::Retire(Retire::decode(reader)?),
            STATE | STATE_FROM_APPLICATION => Self::State(State::decode(kind, reader)?),
            _ => return Ok(None),
        }))
    }
}

/// The start of every frame but `MC_LIMITS`.
fn put_kind_and_channel(out: &mut Vec<u8>, kind: u64, channel: ChannelId) {
    varint::put(out, kind);
    out.push(channel.0.len() as u8);
    out.extend(channel.0);
}

fn put_varints(out: &mut Vec<u8>, values: &[u64]) {
    values.iter().for_each(|&value| varint::put(out, value));
}

fn micros(span: Duration) -> u64 {
    span.as_micros().try_into().unwrap_or(u64::MAX)
}

fn read_channel(reader: &mut Reader<'_>) -> Result<ChannelId, WireError> {
    if usize::from(reader.u8()?) != size_of::<ChannelId>() {
        return Err(WireError::Invalid("a channel ID takes 8 bytes"));
    }
    reader.array().map(ChannelId)
}

fn read_secret(reader: &mut Reader<'_>) -> Result<Secret, WireError> {
    let bytes = reader.prefixed()?.try_into();
    bytes.map(Secret::new).map_err(|_| WireError::Invalid("a secret takes 32 bytes"))
}

/// A sequence number that the draft has count from 1.
fn read_sequence(reader: &mut Reader<'_>) -> Result<u64, WireError> {
    match reader.varint()? {
        0 => Err(WireError::Invalid("a sequence number is 0")),
        sequence => Ok(sequence),
    }
}
