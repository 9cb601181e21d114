//! The part of a search that goes over HTTPS.

use std::net::SocketAddr;

use tidecast_wire::time::Time;

use super::{Dialer, Search};
use crate::stall::{FIRST_GAP, PATIENCE};

impl Dialer {
    /// The edges to ask over HTTPS, in order. There are none until UDP has had its chance, unless
    /// the console already `doubts_udp`.
    pub fn edges_to_tunnel_to(&self, now: Time, doubts_udp: bool) -> Vec<SocketAddr> {
        let is_due = self.search.as_ref().is_some_and(|it| doubts_udp && now >= it.asks_from);
        // A frozen edge's system still takes connections, so one that has answered goes first.
        let is_first =
            |it: &&Search| it.invited.is_some_and(|at| now < at + PATIENCE + 2 * FIRST_GAP);
        let first = self.search.as_ref().filter(is_first).and_then(|it| it.last_open);
        let edges = self.edges.iter().map(|edge| edge.address);
        let edges = edges.filter(|edge| doubts_udp || first.is_none_or(|first| first == *edge));
        if is_due || self.has_failed(now) { edges.collect() } else { Vec::new() }
    }

    /// A tunnel to an edge has opened. Returns whether a handshake is to go through it without
    /// waiting for the answer to a probe. If it `is_own` edge, the old connection may answer first.
    pub fn tunnelled(&mut self, now: Time, address: SocketAddr, is_own: bool) -> bool {
        let (Some(index), Some(search)) = (self.edge(address), &mut self.search) else {
            return false;
        };
        // The handshakes that went by UDP cost the fleet nothing.
        let is_due = !self.is_queueing && !is_own;
        (search.handshakes, search.last_handshake) = (u32::from(is_due), now);
        self.edges[index].dialled = is_due.then_some(now);
        is_due
    }

    /// An edge's certificate was not acceptable over TCP. That fails no download, since it may be a
    /// captive portal's, but the application is told.
    pub fn distrust_tunnel(&mut self, address: SocketAddr) {
        self.edge(address).into_iter().for_each(|index| self.edges[index].has_bad_tunnel = true);
    }
}
