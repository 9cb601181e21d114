//! Carries a console's datagrams to its edges over HTTPS, while UDP does not.
//!
//! A dead fleet looks like blocked UDP. So datagrams go by UDP until a tunnel to their edge has
//! been accepted, and UDP is tested again for as long as tunnels are in use.

use std::net::SocketAddr;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidecast_wire::https::{TUNNEL, put_datagram, take_datagram};
use tidecast_wire::time::Time;

use super::{HeadReader, StreamId, Streams};

/// The gap between tunnels that are opened, which doubles so many times while none is accepted.
const OPENING_GAP: (Duration, u32) = (Duration::from_millis(500), 3);
/// The gap between tests of UDP. It doubles up to so many times, once for each test that passes,
/// since some firewalls pass a probe and drop QUIC.
const TEST_GAP: (Duration, u32) = (Duration::from_secs(5), 7);
/// How long an edge has to accept a tunnel.
const ACCEPTANCE: Duration = Duration::from_secs(5);
/// Enough for its edge, the one that it is moving to and one more.
const MOST_OPEN: usize = 3;
const SWITCHING_PROTOCOLS: u16 = 101;

pub(crate) struct Tunnels {
    tls: (rustls::ClientConfig, String),
    /// Whether it opens tunnels.
    pub doubts_udp: bool,
    /// The one that was used last comes last.
    open: Vec<Tunnel>,
    /// The edge that was last sent a datagram by UDP, until a tunnel to it is opened.
    dialled: Option<SocketAddr>,
    /// When the next tunnel may be opened, and how many have been since one was accepted.
    openings: (Time, u32),
    /// When UDP is next tested, and how many tests have passed.
    tests: (Time, u32),
    is_testing: bool,
    rng: SmallRng,
}

struct Tunnel {
    stream: StreamId,
    edge: SocketAddr,
    opened: Time,
    /// The edge's answer, until it has accepted the tunnel.
    head: Option<HeadReader>,
    /// The start of a datagram.
    partial: Vec<u8>,
}

/// What has come out of a tunnel.
pub(crate) enum Heard<'a> {
    Accepted,
    Datagram(&'a [u8]),
}

impl Tunnels {
    pub fn new(tls: rustls::ClientConfig, server_name: String, seed: u64) -> Self {
        let (doubts_udp, open, dialled, openings, tests, is_testing) = Default::default();
        let (tls, rng) = ((tls, server_name), SmallRng::seed_from_u64(seed));
        Self { tls, doubts_udp, open, dialled, openings, tests, is_testing, rng }
    }

    /// Whether an edge has accepted a tunnel.
    pub fn are_in_use(&self) -> bool {
        self.open.iter().any(|tunnel| tunnel.head.is_none())
    }

    /// Opens a tunnel if that is due. Returns an edge to probe by UDP, if that is.
    pub fn run(&mut self, now: Time, streams: &mut Streams) -> Option<SocketAddr> {
        let is_late = |it: &mut Tunnel| it.head.is_some() && now - it.opened > ACCEPTANCE;
        self.open.extract_if(.., is_late).for_each(|tunnel| streams.close(tunnel.stream));
        if self.doubts_udp
            && now >= self.openings.0
            && let Some(edge) = self.dialled.take()
            && self.open.iter().all(|tunnel| tunnel.edge != edge)
        {
            let gap = OPENING_GAP.0 * (1 << self.openings.1.min(OPENING_GAP.1));
            self.openings =
                (now + gap.mul_f32(self.rng.random_range(0.7..1.3)), self.openings.1 + 1);
            self.open_to(now, edge, streams);
        }
        let edge = self.open.iter().rfind(|it| it.head.is_none() && now >= self.tests.0)?.edge;
        self.put_off_test(now);
        self.is_testing = true;
        Some(edge)
    }

    /// Sends datagrams through the tunnel to their edge, and returns whether there is one.
    pub fn send<'a>(
        &mut self,
        edge: SocketAddr,
        datagrams: impl Iterator<Item = &'a [u8]>,
        streams: &mut Streams,
    ) -> bool {
        let Some(place) = self.open.iter().position(|it| it.edge == edge && it.head.is_none())
        else {
            self.dialled = Some(edge);
            return false;
        };
        let mut bytes = Vec::new();
        datagrams.for_each(|datagram| put_datagram(&mut bytes, datagram));
        streams.send(self.open[place].stream, bytes);
        self.open[place..].rotate_left(1);
        true
    }

    /// Notes a datagram that came by UDP, and goes back to UDP if that shows it to work.
    pub fn heard_udp(&mut self, from: SocketAddr, is_probe_answer: bool, streams: &mut Streams) {
        let is_from_edge = self.open.iter().any(|tunnel| tunnel.edge == from);
        let works =
            if self.are_in_use() { is_probe_answer && self.is_testing } else { !is_probe_answer };
        if is_from_edge && works {
            self.tests.1 += u32::from(self.are_in_use());
            self.doubts_udp = false;
            self.close(streams);
        }
    }

    /// Takes in a stream's bytes, or its end, if it is a tunnel.
    pub fn receive(
        &mut self,
        now: Time,
        (stream, bytes): (StreamId, Option<&[u8]>),
        streams: &mut Streams,
        each: &mut dyn FnMut(SocketAddr, Heard<'_>),
    ) {
        let Some(place) = self.open.iter().position(|it| it.stream == stream) else { return };
        let was_accepted = self.open[place].head.is_none();
        if bytes.and_then(|bytes| self.open[place].read(bytes, each)).is_none() {
            streams.close(self.open.remove(place).stream);
        } else if !was_accepted && self.open[place].head.is_none() {
            tracing::debug!(edge = %self.open[place].edge, "reaching an edge over HTTPS");
            self.openings.1 = 0;
            self.put_off_test(now);
        }
    }

    pub fn close(&mut self, streams: &mut Streams) {
        self.open.drain(..).for_each(|tunnel| streams.close(tunnel.stream));
    }

    fn open_to(&mut self, now: Time, edge: SocketAddr, streams: &mut Streams) {
        if self.open.len() == MOST_OPEN {
            let unaccepted = self.open.iter().position(|tunnel| tunnel.head.is_some());
            streams.close(self.open.remove(unaccepted.unwrap_or(0)).stream);
        }
        let (stream, (path, protocol)) =
            (streams.open(edge, self.tls.0.clone(), &self.tls.1), TUNNEL);
        let fields = format!("Host: {edge}\r\nConnection: upgrade\r\nUpgrade: {protocol}");
        streams.send(stream, format!("GET {path} HTTP/1.1\r\n{fields}\r\n\r\n"));
        self.open.push(Tunnel {
            stream,
            edge,
            opened: now,
            head: Some(HeadReader::default()),
            partial: Vec::new(),
        });
    }

    fn put_off_test(&mut self, now: Time) {
        (self.tests.0, self.is_testing) =
            (now + TEST_GAP.0 * (1 << self.tests.1.min(TEST_GAP.1)), false);
    }
}

impl Tunnel {
    /// Returns `None` if the edge does not accept it.
    fn read(
        &mut self,
        mut bytes: &[u8],
        each: &mut dyn FnMut(SocketAddr, Heard<'_>),
    ) -> Option<()> {
        if let Some(reader) = &mut self.head {
            let Some(head) = reader.read(&mut bytes).ok()? else { return Some(()) };
            self.head.take_if(|_| head.status == SWITCHING_PROTOCOLS)?;
            each(self.edge, Heard::Accepted);
        }
        self.partial.extend_from_slice(bytes);
        let mut rest = &self.partial[..];
        while let Some(datagram) = take_datagram(&mut rest) {
            each(self.edge, Heard::Datagram(datagram));
        }
        self.partial.drain(..self.partial.len() - rest.len());
        Some(())
    }
}
