//! The tunnel by which a console shows its pass, if its home blocks UDP and it has lost its edge.
//!
//! It keeps the first tunnel that opens, for as long as that edge answers its pass. So its requests cost no TLS
//! handshakes, and need not wait for its next turn in a full fleet's queue.

use std::net::SocketAddr;
use std::time::Duration;

use tidecast_wire::time::Time;

use super::PassHolder;
use super::lane::Tunnel;
use crate::stall::SHORT_PATIENCE;

impl PassHolder {
    /// The edge whose tunnel must stay open.
    pub fn tunnel(&self) -> Option<SocketAddr> {
        self.round.tunnel.map(|tunnel| tunnel.edge)
    }

    /// Whether a request has gone unheard, and a tunnel to this edge would carry it.
    pub fn needs_tunnel_to(&self, edge: SocketAddr) -> bool {
        let lanes = [&self.visits, &self.hashes, &self.tokens];
        self.round.tunnel.is_none()
            && self.could_use_tunnel_to(edge)
            && lanes.iter().any(|lane| lane.is_unheard())
    }

    /// A tunnel has opened, in place of any other to the same edge.
    pub fn tunnelled(&mut self, edge: SocketAddr) {
        if self.could_use_tunnel_to(edge) && self.tunnel().is_none_or(|kept| kept == edge) {
            self.round.tunnel = Some(Tunnel { edge, owed_since: None });
            if self.visits.start_again() {
                self.tried.iter_mut().for_each(|(_, not_before)| *not_before = Time::default());
            }
            self.hashes.start_again();
            self.tokens.start_again();
        }
    }

    pub fn lose_tunnel(&mut self, edge: SocketAddr) {
        self.round.tunnel.take_if(|tunnel| tunnel.edge == edge);
    }

    pub(super) fn note_answer_in_tunnel(&mut self, from: SocketAddr) {
        if let Some(tunnel) = self.round.tunnel.as_mut().filter(|tunnel| tunnel.edge == from) {
            tunnel.owed_since = None;
        }
    }

    /// Gives up a tunnel that brings no answer, or that the console no longer needs.
    pub(super) fn review_tunnel(&mut self, now: Time, line_delay: Duration) {
        let Some(Tunnel { owed_since, .. }) = self.round.tunnel else { return };
        let is_spare = self.lost_since.is_none() && !self.has_host();
        if is_spare
            || owed_since.is_some_and(|since| self.is_due(now, since + SHORT_PATIENCE + line_delay))
        {
            self.round.tunnel = None;
        }
    }

    fn could_use_tunnel_to(&self, edge: SocketAddr) -> bool {
        self.has_pass() && self.lost_since.is_some() && edge.is_ipv6() == self.round.is_ipv6
    }
}
