//! Trains of packets with which a console measures its line.
//!
//! A console asks for a train inside its connection. The edge sends it to the connection's address
//! but outside QUIC, whose pacing and retransmission would hide what the line does to it. A train
//! carries nothing but its own timing, and only its random token ties it to the request.

use minicbor::{Decode, Encode};

/// A train is sent at no more than this many times the fastest line's rate.
pub const MOST_LINES: u64 = 4;

/// The first byte is that of a QUIC short header, for the sake of firewalls that look.
const FIRST_BYTE: u8 = 0x40;
const LAST_FLAG: u32 = 1 << 31;

/// A request for a train of packets as long as a channel's. It ends any train before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct Probe {
    /// Each packet repeats it.
    #[n(0)]
    pub token: u64,
    /// How many packets. An edge that can't afford them all sends one. A lone packet is short.
    #[n(1)]
    pub packets: u32,
    /// How fast to send them, in bits a second of IP packets.
    #[n(2)]
    pub rate_bps: u64,
    /// How many of the first packets to send as fast as is allowed, to empty a token bucket.
    #[cbor(n(3), default)]
    pub head: u32,
}

/// The start of a train's packet. Zeros follow it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProbePacket {
    /// The request's token.
    pub token: u64,
    /// Its place in the train, from 0 and under 2^31.
    pub index: u32,
    /// Whether it ends the train.
    pub is_last: bool,
    /// When it was sent, in microseconds since the train's first packet.
    pub sent_micros: u32,
}

impl ProbePacket {
    /// The length of a packet with no zeros after its fields.
    pub const LEAST_LEN: usize = 17;

    /// Appends a packet of `len` bytes.
    pub fn encode(&self, len: usize, out: &mut Vec<u8>) {
        let end = out.len() + len;
        out.push(FIRST_BYTE);
        out.extend(self.token.to_be_bytes());
        out.extend((self.index | if self.is_last { LAST_FLAG } else { 0 }).to_be_bytes());
        out.extend(self.sent_micros.to_be_bytes());
        out.resize(end, 0);
    }

    /// Reads a datagram as a train's packet. A QUIC packet may read as one too, with another token.
    pub fn decode(datagram: &[u8]) -> Option<Self> {
        let (token, rest) = datagram.strip_prefix(&[FIRST_BYTE])?.split_first_chunk()?;
        let (index, rest) = rest.split_first_chunk()?;
        let index = u32::from_be_bytes(*index);
        Some(Self {
            token: u64::from_be_bytes(*token),
            index: index & !LAST_FLAG,
            is_last: index & LAST_FLAG != 0,
            sent_micros: u32::from_be_bytes(*rest.first_chunk()?),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packet_has_a_fixed_layout() {
        let packet = ProbePacket { token: 0x0102, index: 3, is_last: true, sent_micros: 4 };
        let mut bytes = Vec::new();
        packet.encode(20, &mut bytes);
        assert_eq!(bytes, [0x40, 0, 0, 0, 0, 0, 0, 1, 2, 0x80, 0, 0, 3, 0, 0, 0, 4, 0, 0, 0]);
        assert_eq!(ProbePacket::decode(&bytes), Some(packet));
        assert_eq!(ProbePacket::decode(&bytes[..16]), None);
    }
}
