//! Keeps connections to the relays that a download wants, by HTTPS or by QUIC. Those are the one in
//! use, and any that has paused.
//!
//! The relay says which comes first. Until some relay has accepted the console, each failure has
//! the next dial try the other.

mod pinned;

use std::net::SocketAddr;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidecast_quic::{
    Arrival, Availability, Connection, ConnectionEvent, Endpoint, PROBE, Transmit,
};
use tidecast_wire::message::{Message, Notice, ToConsole};
use tidecast_wire::relay::{NamedRelay, RELAY_SERVER_NAME, RelayKey};
use tidecast_wire::time::Time;

use self::pinned::{Form, pinned};
use crate::blocks::{RelayFault, Sources};
use crate::download::DownloadState;
use crate::https::{BlockRequests, StreamId, Streams};

pub(crate) struct RelayLink {
    tls: rustls::ClientConfig,
    rng: StdRng,
    /// The last dial that it was asked for, which stays made once it is closed.
    dial: u32,
    open: Vec<(u32, Open)>,
    tries_other: bool,
    has_been_accepted: bool,
    /// The endpoints of connections that have ended, until they have said so.
    closing: Vec<Endpoint>,
}

enum Open {
    Quic(Box<Endpoint>, Box<Connection>),
    Https(Box<BlockRequests>),
}

/// The settings of `tls`, for HTTPS to the relay that has `key`.
pub fn relay_tls(tls: &rustls::ClientConfig, key: RelayKey) -> rustls::ClientConfig {
    pinned(tls, key, Form::Certificate)
}

impl RelayLink {
    pub fn new(tls: rustls::ClientConfig, seed: [u8; 32]) -> Self {
        Self {
            tls,
            rng: StdRng::from_seed(seed),
            dial: 0,
            open: Vec::new(),
            tries_other: false,
            has_been_accepted: false,
            closing: Vec::new(),
        }
    }

    /// Takes in a datagram if it is from a relay, and returns whether it is.
    pub fn handle_datagram(
        &mut self,
        (arrived, from, datagram): (Time, SocketAddr, &[u8]),
        download: &mut DownloadState,
    ) -> bool {
        if let Some(said) = Availability::from_answer(datagram) {
            return download.sources().is_some_and(|it| it.hear_probe_answer(arrived, from, said));
        }
        let mut is_relays = false;
        // A relay that has paused may have been dialled again.
        for (_, open) in &mut self.open {
            if let Open::Quic(endpoint, connection) = open
                && connection.remote_address() == from
            {
                is_relays = true;
                if let Arrival::ForConnection(_, delivery) =
                    endpoint.handle(arrived, from, datagram)
                {
                    endpoint.deliver(connection, delivery);
                }
            }
        }
        is_relays
    }

    /// Takes in a stream's bytes, or its end, if it is a relay's.
    pub fn handle_stream(
        &mut self,
        now: Time,
        (stream, bytes): (StreamId, Option<&[u8]>),
        download: &mut DownloadState,
    ) {
        for (dial, open) in &mut self.open {
            if let Open::Https(requests) = open
                && requests.stream == stream
                && let Err(fault) = bytes.ok_or(RelayFault::Silent).and_then(|bytes| {
                    requests.receive(now, bytes, &mut |it| download.hear_relay(now, *dial, Ok(it)))
                })
            {
                download.hear_relay(now, *dial, Err(fault));
            }
        }
    }

    /// Passes on what has arrived.
    pub fn read(&mut self, now: Time, download: &mut DownloadState) {
        for (dial, open) in &mut self.open {
            if let Open::Quic(_, connection) = open
                && let Err(fault) = read(connection, |it| download.hear_relay(now, *dial, Ok(it)))
            {
                download.hear_relay(now, *dial, Err(fault));
            }
        }
    }

    /// Dials, hangs up and sends, as the download wants.
    pub fn obey(
        &mut self,
        now: Time,
        download: &mut DownloadState,
        (streams, is_udp_blocked): (&mut Streams, bool),
    ) {
        let Some(sources) = download.sources() else { return };
        self.has_been_accepted |= sources.is_accepted();
        let is_unwanted = |dial| sources.relays().all(|(wanted, _)| wanted != dial);
        self.tries_other ^= self.close_if(now, streams, is_unwanted) && !self.has_been_accepted;
        if let Some((dial, &relay)) = sources.relay().filter(|(dial, _)| *dial > self.dial) {
            self.dial = dial;
            match self.connect(now, (&relay, sources), (streams, is_udp_blocked)) {
                Some(open) => self.open.push((dial, open)),
                None => sources.fail(now, RelayFault::Unavailable),
            }
        }
        for (dial, open) in &mut self.open {
            // TLS holds these back until the relay has shown its key.
            let requests = std::iter::from_fn(|| sources.poll_request(*dial));
            match open {
                Open::Quic(_, connection) => {
                    requests.for_each(|request| _ = connection.send(&Message::Own(request)))
                }
                Open::Https(https) => {
                    requests.for_each(|request| https.take(request));
                    https.send(now, streams);
                }
            }
        }
    }

    pub fn poll_transmit(
        &mut self,
        now: Time,
        download: &mut DownloadState,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        if let Some(transmit) = self.closing.iter_mut().find_map(|it| it.poll_transmit(buffer)) {
            return Some(transmit);
        }
        self.closing.clear();
        if let Some(to) = download.sources().and_then(Sources::poll_probe) {
            PROBE.clone_into(buffer);
            return Some(Transmit { to, segment_size: PROBE.len() });
        }
        self.open.iter_mut().find_map(|(_, open)| match open {
            Open::Quic(endpoint, connection) => endpoint.transmit(now, connection, buffer),
            Open::Https(_) => None,
        })
    }

    pub fn deadline(&self) -> Option<Time> {
        let deadline = |(_, open): &(_, Open)| match open {
            Open::Quic(_, connection) => connection.deadline(),
            Open::Https(requests) => requests.deadline(),
        };
        self.open.iter().filter_map(deadline).min()
    }

    pub fn close(&mut self, now: Time, streams: &mut Streams) {
        self.close_if(now, streams, |_| true);
    }

    fn connect(
        &mut self,
        now: Time,
        (relay, sources): (&NamedRelay, &Sources),
        (streams, is_udp_blocked): (&mut Streams, bool),
    ) -> Option<Open> {
        let is_https_due = streams.are_allowed && relay.prefers_https != self.tries_other;
        if relay.is_cache || is_udp_blocked || is_https_due {
            let tls = relay_tls(&self.tls, relay.key);
            return Some(Open::Https(
                BlockRequests::new(relay, sources.layout, tls, streams).into(),
            ));
        }
        let tls = pinned(&self.tls, relay.key, Form::RawKey);
        let mut endpoint = Endpoint::console(tls, RELAY_SERVER_NAME, self.rng.random());
        let connection = endpoint.connect(now, relay.address).ok()?;
        Some(Open::Quic(endpoint.into(), connection.into()))
    }

    /// Closes the connections of some dials, and returns whether there were any.
    fn close_if(
        &mut self,
        now: Time,
        streams: &mut Streams,
        is_over: impl Fn(u32) -> bool,
    ) -> bool {
        let before = self.open.len();
        for (_, open) in self.open.extract_if(.., |(dial, _)| is_over(*dial)) {
            match open {
                Open::Quic(mut endpoint, connection) => {
                    endpoint.close(now, *connection);
                    self.closing.push(*endpoint);
                }
                Open::Https(requests) => streams.close(requests.stream),
            }
        }
        self.open.len() < before
    }
}

/// Hands over a connection's messages, and returns why it is over, if it is.
fn read(
    connection: &mut Connection,
    mut each: impl FnMut(ToConsole<'_>),
) -> Result<(), RelayFault> {
    while let Some(event) = connection.poll() {
        match event {
            ConnectionEvent::Connected => {}
            ConnectionEvent::Readable => {
                connection.receive::<Notice>(&mut each).map_err(|_| RelayFault::Lied)?;
            }
            ConnectionEvent::Lost(_) => return Err(RelayFault::Silent),
            _ => return Err(RelayFault::Unavailable),
        }
    }
    Ok(())
}
