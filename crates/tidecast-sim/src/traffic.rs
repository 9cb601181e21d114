//! Counts what is offered to the shared link, by cause.

use std::collections::BTreeMap;

use tidecast_wire::key_pass;
use tidecast_wire::layout::IP_UDP_OVERHEAD;
use tidecast_wire::time::Time;

use crate::world::START;

/// A QUIC packet this large carries blocks, an offer or a test of the path's packet size.
const LARGE: usize = 600;
/// The bit that marks the packets of a QUIC handshake.
const LONG_HEADER: u8 = 0x80;

/// Why a packet was sent, as far as its outside shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// A channel's packet.
    Channel,
    /// Part of a handshake.
    Handshake,
    /// A probe that looks for an edge, or its answer.
    EdgeProbe,
    /// A key pass, or its answer.
    KeyPass,
    /// A large packet of a connection.
    Data,
    /// A small one.
    Control,
    /// Any packet from the relay.
    Relay,
}

/// Packets, and their bytes with IP headers.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Count {
    /// Packets.
    pub packets: u64,
    /// Bytes.
    pub bytes: u64,
}

/// One second of the shared link.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Second {
    /// What edges sent.
    pub down: BTreeMap<Cause, Count>,
    /// What consoles sent.
    pub up: BTreeMap<Cause, Count>,
    /// Packets from edges that the link dropped.
    pub dropped: u64,
    /// Bytes of rows and fetched blocks that applications were handed.
    pub delivered: u64,
}

/// What one console took in, in one second.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Intake {
    /// Channel packets, with their IP headers.
    pub channel_bytes: u64,
    /// Rows and fetched blocks that it needed.
    pub needed_bytes: u64,
}

impl Second {
    /// All the packets that consoles sent.
    pub fn upstream_packets(&self) -> u64 {
        self.up.values().map(|count| count.packets).sum()
    }
}

#[derive(Default)]
pub(crate) struct Traffic(pub Vec<Second>);

impl Cause {
    pub(crate) fn of_unicast(packet: &[u8]) -> Self {
        match packet.len() {
            _ if tidecast_quic::is_probe_or_answer(packet) => Self::EdgeProbe,
            _ if key_pass::is_request(packet) || key_pass::is_answer(packet) => Self::KeyPass,
            _ if packet[0] & LONG_HEADER != 0 => Self::Handshake,
            LARGE.. => Self::Data,
            _ => Self::Control,
        }
    }
}

/// Whether a datagram carries blocks, as far as its outside shows.
pub(crate) fn is_bulk(packet: &[u8]) -> bool {
    Cause::of_unicast(packet) == Cause::Data
}

impl Count {
    fn add(&mut self, packet: &[u8]) {
        self.packets += 1;
        self.bytes += (packet.len() + IP_UDP_OVERHEAD) as u64;
    }
}

impl Traffic {
    pub fn down(&mut self, now: Time, cause: Cause, packet: &[u8], passed: bool) {
        let second = self.second(now);
        second.down.entry(cause).or_default().add(packet);
        second.dropped += u64::from(!passed);
    }

    pub fn up(&mut self, now: Time, packet: &[u8]) {
        self.second(now).up.entry(Cause::of_unicast(packet)).or_default().add(packet);
    }

    pub fn deliver(&mut self, now: Time, bytes: usize) {
        self.second(now).delivered += bytes as u64;
    }

    fn second(&mut self, now: Time) -> &mut Second {
        second_of(&mut self.0, now)
    }
}

/// The entry for `now` in a list that has one for each second of the run.
pub(crate) fn second_of<T: Default>(seconds: &mut Vec<T>, now: Time) -> &mut T {
    let index = (now - START).as_secs() as usize;
    if seconds.len() <= index {
        seconds.resize_with(index + 1, T::default);
    }
    &mut seconds[index]
}
