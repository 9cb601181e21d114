//! Repeats the datagram that ends a console's handshake.
//!
//! An edge can read nothing else until that has arrived. quinn sends it again on a timer that has
//! already backed off for the handshake's earlier losses, which on a bad line takes seconds.

use std::net::SocketAddr;
use std::time::Duration;

use tidecast_wire::time::Time;

use crate::Transmit;

/// The least time between two copies.
const SPACING: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) enum LastFlight {
    /// The handshake is not that far, or the edge has since spoken.
    #[default]
    None,
    /// The next datagram is the one.
    Next,
    Sent(Box<Sent>),
}

pub(crate) struct Sent {
    to: SocketAddr,
    datagram: Vec<u8>,
    at: Time,
    wanted: bool,
}

impl LastFlight {
    pub fn note_sent(&mut self, at: Time, to: SocketAddr, datagram: &[u8]) {
        if matches!(self, Self::Next) {
            *self = Self::Sent(Sent { to, datagram: datagram.to_vec(), at, wanted: false }.into());
        }
    }

    /// Something urgent is being sent, which the edge may not be able to read.
    pub fn want(&mut self) {
        if let Self::Sent(sent) = self {
            sent.wanted = true;
        }
    }

    /// The handshake's first datagram was as long, so `round_trip` includes the time that a slow
    /// uplink takes to send one.
    pub fn poll_transmit(
        &mut self,
        now: Time,
        round_trip: Duration,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        let Self::Sent(sent) = self else { return None };
        (sent.wanted && now >= sent.at + SPACING.max(round_trip)).then(|| {
            (sent.at, sent.wanted) = (now, false);
            Transmit::single(sent.to, &sent.datagram, buffer)
        })
    }
}
