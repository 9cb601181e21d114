use super::{STATE, STATE_FROM_APPLICATION, put_kind_and_channel, read_channel, read_sequence};
use crate::ids::ChannelId;
use crate::varint::{self, Reader, WireError};

/// `MC_STATE`: where a console now stands with a channel.
///
/// The draft's reason phrase must have no effect, so it is sent empty and skipped on arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct State {
    /// The channel.
    pub channel: ChannelId,
    /// Counts this channel's frames from 1.
    pub sequence: u64,
    /// The new state.
    pub state: ChannelState,
}

/// A console's standing with a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChannelState {
    /// It was joined, and has left.
    Left(Reason),
    /// It won't act on an `MC_JOIN`.
    DeclinedJoin(Reason),
    /// It has joined.
    Joined,
    /// It has forgotten the channel.
    Retired,
}

/// Why a console left or declined.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// None of the others.
    Unspecified,
    /// The edge asked.
    RequestedByServer,
    /// Local policy forbids it.
    AdministrativeBlock,
    /// The edge broke the protocol.
    ProtocolError,
    /// The channel is not as announced.
    PropertyViolation,
    /// It lacks the announcement or a key.
    UnsynchronizedProperties,
    /// The channel ID is in use already.
    IdCollision,
    /// It is waiting before it joins again.
    HeldDown,
    /// The channel is faster than announced.
    MaxRateExceeded,
    /// Too many packets are lost.
    HighLoss,
    /// Too much on the group is not the channel's.
    ExcessiveSpuriousTraffic,
    /// The channel has too many streams.
    MaxStreamsExceeded,
    /// Joining would break its own `MC_LIMITS`.
    LimitViolation,
    /// Packets wait too long to be authenticated.
    AuthenticationDelayExceeded,
    /// A code that the application defines.
    Application(u64),
}

const REASON_CODES: [(Reason, u64); 14] = [
    (Reason::Unspecified, 0x00),
    (Reason::RequestedByServer, 0x01),
    (Reason::AdministrativeBlock, 0x02),
    (Reason::ProtocolError, 0x03),
    (Reason::PropertyViolation, 0x04),
    (Reason::UnsynchronizedProperties, 0x05),
    (Reason::IdCollision, 0x06),
    (Reason::HeldDown, 0x10),
    (Reason::MaxRateExceeded, 0x12),
    (Reason::HighLoss, 0x13),
    (Reason::ExcessiveSpuriousTraffic, 0x14),
    (Reason::MaxStreamsExceeded, 0x15),
    (Reason::LimitViolation, 0x16),
    (Reason::AuthenticationDelayExceeded, 0x17),
];

const LEFT: u8 = 1;
const DECLINED_JOIN: u8 = 2;
const JOINED: u8 = 3;
const RETIRED: u8 = 4;

impl State {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let (state, reason) = match self.state {
            ChannelState::Left(reason) => (LEFT, reason),
            ChannelState::DeclinedJoin(reason) => (DECLINED_JOIN, reason),
            ChannelState::Joined => (JOINED, Reason::RequestedByServer),
            ChannelState::Retired => (RETIRED, Reason::RequestedByServer),
        };
        let (kind, code) = reason.kind_and_code();
        put_kind_and_channel(out, kind, self.channel);
        varint::put(out, self.sequence);
        out.push(state);
        varint::put(out, code);
        varint::put_prefixed(out, b"");
    }

    pub(super) fn decode(kind: u64, reader: &mut Reader<'_>) -> Result<Self, WireError> {
        let channel = read_channel(reader)?;
        let sequence = read_sequence(reader)?;
        let state = match (reader.u8()?, Reason::from_code(kind, reader.varint()?)?) {
            (LEFT, reason) => ChannelState::Left(reason),
            (DECLINED_JOIN, reason) => ChannelState::DeclinedJoin(reason),
            (JOINED, Reason::RequestedByServer) => ChannelState::Joined,
            (RETIRED, Reason::RequestedByServer) => ChannelState::Retired,
            _ => return Err(WireError::Invalid("no such channel state, or not with that reason")),
        };
        reader.prefixed()?;
        Ok(Self { channel, sequence, state })
    }
}

impl Reason {
    fn kind_and_code(self) -> (u64, u64) {
        if let Self::Application(code) = self {
            return (STATE_FROM_APPLICATION, code);
        }
        let listed = REASON_CODES.iter().find(|(reason, _)| *reason == self);
        (STATE, listed.expect("every other reason has a code").1)
    }

    fn from_code(kind: u64, code: u64) -> Result<Self, WireError> {
        if kind == STATE_FROM_APPLICATION {
            return Ok(Self::Application(code));
        }
        let listed = REASON_CODES.iter().find(|(_, listed)| *listed == code);
        listed.map(|(reason, _)| *reason).ok_or(WireError::Invalid("no such reason code"))
    }
}
