//! Goes round the fleet by TCP, until an edge accepts a tunnel.
//!
//! A fleet that is down looks like blocked UDP, so in an outage every console does this. A connect
//! costs as little as a probe, and goes at a probe's pace. A TLS handshake is costly, so it goes only
//! to an edge that has taken the connection and then left a probe unanswered.
//!
//! The first handshake has a while to itself, which is all that a healthy fleet needs. If it gets no
//! answer, the rest go at the pace of the connects, as a frozen edge's system still takes those. An
//! edge takes connections only as fast as it can shake hands, so that can't overload it.

use std::net::SocketAddr;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidecast_wire::https::TUNNEL;
use tidecast_wire::time::Time;

use super::{HeadReader, StreamId, Streams};
use crate::stall::{FIRST_GAP, HOPELESS, HURRIED_GAP, ROUND, SHORT_PATIENCE};

/// A connect is given up after this long, in which the system repeats it once.
const CONNECT_PATIENCE: Duration = Duration::from_millis(1500);
/// But so many at a time get this long, for a line whose round trip is longer than that.
const PATIENT_CONNECTS: (usize, Duration) = (3, Duration::from_secs(8));
/// How long an edge that has taken a connection has to accept the tunnel.
const ACCEPTANCE: Duration = Duration::from_secs(5);
const SWITCHING_PROTOCOLS: u16 = 101;

pub(super) struct TunnelSearch {
    tls: (rustls::ClientConfig, String),
    openings: Vec<Opening>,
    /// The place of the next edge, and when its turn is unless a connect fails before then.
    next: (usize, Time),
    /// When this round began, and the edges that it has tried.
    round: (Time, usize),
    /// When the next TLS handshake may begin, and whether the last has had no answer.
    handshakes: (Time, bool),
    pub deadline: Option<Time>,
    rng: SmallRng,
}

struct Opening {
    stream: StreamId,
    edge: SocketAddr,
    /// When it is given up, unless it has come to its next stage.
    end: Time,
    stage: Stage,
}

enum Stage {
    Connecting {
        is_patient: bool,
    },
    Connected,
    /// UDP has until this time to show that no tunnel is needed.
    Ready(Time),
    Upgrading(HeadReader),
}

impl TunnelSearch {
    pub fn new(tls: rustls::ClientConfig, server_name: String, seed: u64) -> Self {
        let (openings, next, round, handshakes, deadline) = Default::default();
        let (tls, rng) = ((tls, server_name), SmallRng::seed_from_u64(seed));
        Self { tls, openings, next, round, handshakes, deadline, rng }
    }

    /// Takes the steps that are due. Returns the edges to probe by UDP, unless it already `doubts_udp`.
    pub fn run(
        &mut self,
        now: Time,
        (edges, doubts_udp): (&[SocketAddr], bool),
        streams: &mut Streams,
    ) -> Vec<SocketAddr> {
        let mut probes = Vec::new();
        for opening in self.openings.iter_mut().filter(|it| matches!(it.stage, Stage::Connected)) {
            probes.extend((!doubts_udp).then_some(opening.edge));
            opening.stage = Stage::Ready(if doubts_udp { now } else { now + FIRST_GAP });
            opening.end = now + ACCEPTANCE;
        }
        self.openings.extract_if(.., |it| now >= it.end).for_each(|it| streams.close(it.stream));
        if let Some((_, place)) = self.next_handshake().filter(|(due, _)| now >= *due) {
            self.shake_hands(now, place, streams);
            let gap = if self.handshakes.1 { Duration::ZERO } else { SHORT_PATIENCE };
            self.handshakes = (now + gap, true);
        }
        if self.next_connect(edges).is_some_and(|due| now >= due) {
            self.connect(now, edges, streams);
        }
        let steps = [self.next_handshake().map(|(due, _)| due), self.next_connect(edges)];
        self.deadline =
            self.openings.iter().map(|it| it.end).chain(steps.into_iter().flatten()).min();
        probes
    }

    /// Gives up every tunnel that no edge has accepted yet.
    pub fn stop(&mut self, now: Time, streams: &mut Streams) {
        self.openings.drain(..).for_each(|opening| streams.close(opening.stream));
        self.deadline = None;
        if now - self.round.0 >= ROUND {
            self.round.1 = 0;
        }
        if now - self.handshakes.0 >= HOPELESS {
            self.handshakes.1 = false;
        }
    }

    pub fn connected(&mut self, stream: StreamId) {
        let is_it = |it: &&mut Opening| it.stream == stream;
        if let Some(Opening { stage: stage @ Stage::Connecting { .. }, .. }) =
            self.openings.iter_mut().find(is_it)
        {
            *stage = Stage::Connected;
        }
    }

    /// Takes an edge's answer off a stream's bytes, and returns the edge if it has accepted the tunnel.
    pub fn receive(
        &mut self,
        now: Time,
        (stream, bytes): (StreamId, Option<&mut &[u8]>),
        streams: &mut Streams,
    ) -> Option<SocketAddr> {
        let place = self.openings.iter().position(|it| it.stream == stream)?;
        let status = match (&mut self.openings[place].stage, bytes) {
            (Stage::Upgrading(reader), Some(bytes)) => reader.read(bytes).transpose()?.ok(),
            _ => None,
        };
        let Opening { edge, stage, .. } = self.openings.remove(place);
        self.next.1 = now;
        if status.is_none_or(|head| head.status != SWITCHING_PROTOCOLS) {
            // Unlike one that is never read, a handshake that fails has cost its edge the work.
            if let Stage::Upgrading(_) = stage {
                self.handshakes = (now + SHORT_PATIENCE, false);
            }
            streams.close(stream);
            return None;
        }
        self.handshakes = (now, false);
        self.stop(now, streams);
        Some(edge)
    }

    /// None is due while the first handshake waits to begin.
    fn next_connect(&self, edges: &[SocketAddr]) -> Option<Time> {
        let (began, tried) = self.round;
        let round = if tried < edges.len() { began } else { began + ROUND };
        (self.handshakes.1 || self.next_handshake().is_none())
            .then(|| round.max(self.next.1).max(self.handshakes.0))
    }

    fn connect(&mut self, now: Time, edges: &[SocketAddr], streams: &mut Streams) {
        if !(1..edges.len()).contains(&self.round.1) {
            self.round = (now, 0);
        }
        let (place, gap) = (self.next.0 % edges.len(), ROUND / edges.len() as u32);
        let gap = gap.clamp(HURRIED_GAP, FIRST_GAP).mul_f32(self.rng.random_range(0.8..1.2));
        (self.next, self.round.1) = ((place + 1, now + gap), self.round.1 + 1);
        let edge = edges[place];
        let stream = streams.open(edge, self.tls.0.clone(), &self.tls.1);
        let is_patient = |it: &&Opening| matches!(it.stage, Stage::Connecting { is_patient: true });
        let is_patient = self.openings.iter().filter(is_patient).count() < PATIENT_CONNECTS.0;
        let end = now + if is_patient { PATIENT_CONNECTS.1 } else { CONNECT_PATIENCE };
        self.openings.push(Opening { stream, edge, end, stage: Stage::Connecting { is_patient } });
    }

    /// When the next handshake is due, and the place of its connection.
    fn next_handshake(&self) -> Option<(Time, usize)> {
        let due = |(place, opening): (usize, &Opening)| match opening.stage {
            Stage::Ready(at) => Some((at.max(self.handshakes.0), place)),
            _ => None,
        };
        self.openings.iter().enumerate().filter_map(due).min()
    }

    fn shake_hands(&mut self, now: Time, place: usize, streams: &mut Streams) {
        let (Opening { stream, edge, end, stage }, (path, protocol)) =
            (&mut self.openings[place], TUNNEL);
        let fields = format!("Host: {edge}\r\nConnection: upgrade\r\nUpgrade: {protocol}");
        streams.send(*stream, format!("GET {path} HTTP/1.1\r\n{fields}\r\n\r\n"));
        (*end, *stage) = (now + ACCEPTANCE, Stage::Upgrading(HeadReader::default()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StreamCommand;

    #[test]
    fn a_line_whose_round_trip_takes_seconds_gets_as_far_as_a_handshake() {
        let tls = rustls::ClientConfig::builder_with_provider(
            rustls::crypto::aws_lc_rs::default_provider().into(),
        );
        let tls = tls.with_safe_default_protocol_versions().unwrap();
        let tls = tls.with_root_certificates(rustls::RootCertStore::empty()).with_no_client_auth();
        let (mut search, mut streams) = (TunnelSearch::new(tls, "a".into(), 1), Streams::default());
        let edges = Vec::from_iter((0..24).map(|host| SocketAddr::from(([192, 0, 2, host], 1))));
        let at = |millis: u64| Time(Duration::from_millis(100_000 + millis));
        for millis in (0..2500).step_by(50) {
            search.run(at(millis), (&edges, true), &mut streams);
        }
        let Some(&StreamCommand::Open(first, ..)) = streams.commands.front() else { panic!() };
        search.connected(first);
        search.run(at(2500), (&edges, true), &mut streams);
        let asks = |it: &StreamCommand| matches!(it, StreamCommand::Send(id, _) if *id == first);
        assert!(streams.commands.iter().any(asks));
    }
}
