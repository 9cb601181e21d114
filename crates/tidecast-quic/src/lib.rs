//! The QUIC connection between a console and its edge: quinn's state machine, carrying
//! [`tidecast_wire::message`]s.
//!
//! It has no socket and no clock. TLS and quinn draw their own secrets; every other random choice
//! comes from the seed that an [`Endpoint`] is given.

mod acks;
mod client_tls;
mod clock;
mod config;
mod congestion;
mod connection;
mod connection_id;
mod direction;
mod endpoint;
mod event;
mod hearing;
mod intake;
mod last_flight;
mod pacing;
mod packet_number;
mod probe;
mod resequencer;
mod server_tls;
mod stream;

use std::net::SocketAddr;

pub use acks::DATA_BYTES;
pub use connection::Connection;
pub use connection_id::{Mark, is_from_newcomer, mark_of, shard_of};
#[cfg(fuzzing)]
pub use direction::named_in_answer;
pub use direction::{TAKES_DIRECTION, direction};
pub use endpoint::{Arrival, Endpoint};
pub use event::ConnectionEvent;
pub use intake::Delivery;
pub use probe::{Availability, PROBE, Probe, is_probe_or_answer};
pub use quinn_proto::{ConnectionHandle, Incoming};

/// Datagrams to send, which fill the buffer that the caller passed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transmit {
    /// Where they go.
    pub to: SocketAddr,
    /// The length of each. The last may be shorter.
    pub segment_size: usize,
}

impl Transmit {
    /// What `len` bytes of its datagrams take as IP packets.
    pub fn wire_bytes(&self, len: usize) -> u64 {
        (len + len.div_ceil(self.segment_size) * tidecast_wire::layout::IP_UDP_OVERHEAD) as u64
    }

    fn single(to: SocketAddr, datagram: &[u8], buffer: &mut Vec<u8>) -> Self {
        buffer.clear();
        buffer.extend_from_slice(datagram);
        Self { to, segment_size: datagram.len() }
    }
}
