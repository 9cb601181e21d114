//! Carries a console's datagrams to its edge over HTTPS, while UDP does not.
//!
//! Datagrams go by UDP until a tunnel to their edge has been accepted. A tunnel takes a place at its
//! edge, so it is kept only while it carries a connection or a key pass, or is about to. Meanwhile UDP is tested,
//! and the tunnel stays open until a full-sized packet of the connection has come that way.

use std::net::SocketAddr;
use std::time::Duration;

use tidecast_quic::{Availability, DATA_BYTES};
use tidecast_wire::https::{put_datagram, take_datagram};
use tidecast_wire::time::Time;

use super::tunnel_search::TunnelSearch;
use super::{StreamId, Streams};
use crate::connections::Connections;
use crate::stall::{PATIENCE, SHORT_PATIENCE};

/// The gap between tests of UDP. It doubles up to so many times, once for each probe that is
/// answered, since some firewalls pass a probe and drop QUIC.
const TEST_GAP: (Duration, u32) = (Duration::from_secs(5), 7);

pub(crate) struct Tunnels {
    /// Whether its last way to an edge was a tunnel. It then waits for no UDP to fail.
    pub doubts_udp: bool,
    /// Whether it is to use one though UDP works, as that is slow.
    pub is_preferred: bool,
    search: TunnelSearch,
    /// At most one to each edge.
    open: Vec<Tunnel>,
    test: Test,
    /// When UDP is next tested, and how many probes have been answered.
    tests: (Time, u32),
}

struct Tunnel {
    stream: StreamId,
    edge: SocketAddr,
    /// Until when it is kept with no connection in it, for the edge to answer.
    kept_until: Time,
    /// Whether UDP has had a trial since it opened. A packet that comes by UDP before that says
    /// nothing of the way up: the edge tests the path that a connection has left, with a full one.
    has_had_trial: bool,
    /// The start of a datagram.
    partial: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq)]
enum Test {
    None,
    Probing,
    /// The connection goes by UDP until this time.
    Trial(Time),
}

impl Tunnels {
    pub fn new(tls: rustls::ClientConfig, server_name: String, seed: u64) -> Self {
        let (search, (doubts_udp, open, tests)) =
            (TunnelSearch::new(tls, server_name, seed), Default::default());
        Self { doubts_udp, is_preferred: false, search, open, test: Test::None, tests }
    }

    /// Looks for a tunnel if one is needed, and ends a trial of UDP that has failed.
    pub fn run(&mut self, now: Time, connections: &mut Connections, streams: &mut Streams) {
        let doubts_udp = self.doubts_udp || self.is_preferred;
        let mut edges = connections.edges_to_tunnel_to(now, doubts_udp);
        let untunnelled = connections.settled_edge().filter(|edge| self.to(*edge).is_none());
        edges.extend(untunnelled.filter(|_| self.is_preferred));
        if edges.is_empty() || self.open.iter().any(|tunnel| now < tunnel.kept_until) {
            self.search.stop(now, streams);
        } else {
            let probes = self.search.run(now, (&edges, doubts_udp), streams);
            probes.into_iter().for_each(|edge| connections.probe(now, edge));
        }
        if matches!(self.test, Test::Trial(end) if now >= end) {
            self.put_off_test(now);
            connections.changed_path(now);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        let trial = if let Test::Trial(end) = self.test { Some(end) } else { None };
        trial.into_iter().chain(self.search.deadline).min()
    }

    /// Sends datagrams through the tunnel to their edge, and returns whether it has.
    pub fn send<'a>(
        &mut self,
        edge: SocketAddr,
        datagrams: impl Iterator<Item = &'a [u8]>,
        streams: &mut Streams,
    ) -> bool {
        let tunnel = self.to(edge).filter(|_| !matches!(self.test, Test::Trial(_)));
        let Some(tunnel) = tunnel else { return false };
        let mut bytes = Vec::new();
        datagrams.for_each(|datagram| put_datagram(&mut bytes, datagram));
        streams.send(tunnel.stream, bytes);
        true
    }

    /// Closes the tunnels that carry nothing, once the last datagrams are in them. Returns an edge
    /// to probe by UDP, if that is due.
    pub fn tidy(
        &mut self,
        now: Time,
        connections: &Connections,
        streams: &mut Streams,
    ) -> Option<SocketAddr> {
        let is_spare = |it: &mut Tunnel| now >= it.kept_until && !connections.uses(it.edge);
        self.open.extract_if(.., is_spare).for_each(|tunnel| streams.close(tunnel.stream));
        let edge = connections.settled_edge()?;
        self.doubts_udp = self.to(edge).is_some();
        if !self.doubts_udp || self.is_preferred || now < self.tests.0 {
            return None;
        }
        self.put_off_test(now);
        self.test = Test::Probing;
        Some(edge)
    }

    /// Passes on a datagram that came by UDP, and goes back to UDP if that shows it to work.
    pub fn receive_udp(
        &mut self,
        (now, from, datagram): (Time, SocketAddr, &[u8]),
        connections: &mut Connections,
        streams: &mut Streams,
    ) {
        let is_tested = self.to(from).is_some() && connections.settled_edge() == Some(from);
        if is_tested && Availability::from_answer(datagram).is_some() {
            if self.test == Test::Probing {
                self.tests.1 += 1;
                self.open.iter_mut().for_each(|tunnel| tunnel.has_had_trial = true);
                self.put_off_test(now);
                self.test = Test::Trial(now + SHORT_PATIENCE);
                connections.changed_path(now);
            }
        } else if connections.handle_datagram(now, from, datagram)
            && is_tested
            && self.to(from).is_some_and(|tunnel| tunnel.has_had_trial)
            && datagram.len() >= DATA_BYTES
        {
            self.close_to(from, streams);
            self.test = Test::None;
            connections.changed_path(now);
        }
    }

    pub fn connected(&mut self, stream: StreamId) {
        self.search.connected(stream);
    }

    /// Takes in a stream's bytes, or its end, if it is a tunnel.
    pub fn receive(
        &mut self,
        now: Time,
        (stream, mut bytes): (StreamId, Option<&[u8]>),
        connections: &mut Connections,
        streams: &mut Streams,
    ) {
        if let Some(edge) = self.search.receive(now, (stream, bytes.as_mut()), streams) {
            tracing::debug!(%edge, "reaching an edge over HTTPS");
            self.close_to(edge, streams);
            let (kept_until, partial) = (now + PATIENCE, Vec::new());
            self.open.push(Tunnel { stream, edge, kept_until, has_had_trial: false, partial });
            self.doubts_udp = true;
            self.put_off_test(now);
            connections.redial(now, edge);
        }
        let Some(tunnel) = self.open.iter_mut().find(|it| it.stream == stream) else { return };
        let &mut Tunnel { edge, ref mut kept_until, ref mut partial, .. } = tunnel;
        let Some(bytes) = bytes else {
            self.close_to(edge, streams);
            return connections.lose(now, edge);
        };
        partial.extend_from_slice(bytes);
        let mut rest = &partial[..];
        while let Some(datagram) = take_datagram(&mut rest) {
            let said = Availability::from_answer(datagram);
            if said.is_some_and(|it| it.queueing().is_some() || it.outage().is_some()) {
                *kept_until = now;
                connections.give_up_handshakes(now, edge);
            }
            connections.handle_datagram(now, edge, datagram);
        }
        partial.drain(..partial.len() - rest.len());
    }

    fn to(&self, edge: SocketAddr) -> Option<&Tunnel> {
        self.open.iter().find(|tunnel| tunnel.edge == edge)
    }

    fn close_to(&mut self, edge: SocketAddr, streams: &mut Streams) {
        self.open.extract_if(.., |it| it.edge == edge).for_each(|it| streams.close(it.stream));
    }

    fn put_off_test(&mut self, now: Time) {
        (self.tests.0, self.test) =
            (now + TEST_GAP.0 * (1 << self.tests.1.min(TEST_GAP.1)), Test::None);
    }
}
