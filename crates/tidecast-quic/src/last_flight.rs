//! Repeats the datagram that ends a console's handshake.
//!
//! An edge can read nothing else until that has arrived. quinn sends it again on a timer that has
//! already backed off for the handshake's earlier losses, which on a bad line takes seconds.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use crate::Wire;

/// It is 1,200 bytes long, which a slow uplink takes a sixth of a second to send.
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
    at: Instant,
    wanted: bool,
}

impl LastFlight {
    pub fn note_sent(&mut self, at: Instant, to: SocketAddr, datagram: &[u8]) {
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

    pub fn repeat_if_wanted(&mut self, now: Instant, socket: &mut impl Wire) {
        if let Self::Sent(sent) = self
            && sent.wanted
            && now >= sent.at + SPACING
        {
            socket.send(sent.to, &sent.datagram, sent.datagram.len());
            (sent.at, sent.wanted) = (now, false);
        }
    }
}
