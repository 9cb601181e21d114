//! The frames with which an edge moves a console on to and off a channel.

use super::{JOIN, LEAVE, RETIRE, put_kind_and_channel, put_varints, read_channel, read_sequence};
use crate::ids::ChannelId;
use crate::varint::{self, Reader, WireError};

/// `MC_JOIN`: the console may join a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Join {
    /// The channel.
    pub channel: ChannelId,
    /// The last `MC_LIMITS` that the edge has seen, or 0.
    pub limits_sequence: u64,
    /// The last `MC_STATE` for this channel that the edge has seen, or 0.
    pub state_sequence: u64,
    /// The key that the console needs first, never 0.
    pub key_sequence: u64,
}

impl Join {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        put_kind_and_channel(out, JOIN, self.channel);
        put_varints(out, &[self.limits_sequence, self.state_sequence, self.key_sequence]);
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(Self {
            channel: read_channel(reader)?,
            limits_sequence: reader.varint()?,
            state_sequence: reader.varint()?,
            key_sequence: read_sequence(reader)?,
        })
    }
}

/// `MC_LEAVE`: the console must leave a channel, and may be let back on later.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leave {
    /// The channel.
    pub channel: ChannelId,
    /// The last `MC_STATE` for this channel that the edge has seen, or 0.
    pub state_sequence: u64,
}

impl Leave {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        put_kind_and_channel(out, LEAVE, self.channel);
        varint::put(out, self.state_sequence);
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(Self { channel: read_channel(reader)?, state_sequence: reader.varint()? })
    }
}

/// `MC_RETIRE`: the console must forget a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retire {
    /// The channel.
    pub channel: ChannelId,
}

impl Retire {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        put_kind_and_channel(out, RETIRE, self.channel);
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> Result<Self, WireError> {
        Ok(Self { channel: read_channel(reader)? })
    }
}
