//! Keeps a connection to whichever relay a download wants, by HTTPS or by QUIC.
//!
//! The relay says which comes first. Until some relay has accepted the console, each failure has
//! the next dial try the other.

mod pinned;

use std::net::SocketAddr;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidecast_quic::{Arrival, Connection, ConnectionEvent, Endpoint, Transmit};
use tidecast_wire::message::{Message, Notice};
use tidecast_wire::relay::{RELAY_SERVER_NAME, RelayKey};
use tidecast_wire::time::Time;

use self::pinned::{Form, pinned};
use crate::blocks::RelayFault;
use crate::download::DownloadState;
use crate::https::{BlockRequests, StreamId, Streams};

pub(crate) struct RelayLink {
    tls: rustls::ClientConfig,
    rng: StdRng,
    /// The last dial that it was asked for, which stays made once it is closed.
    dial: Option<u32>,
    open: Option<(u32, Open)>,
    tries_other: bool,
    has_been_accepted: bool,
    /// The endpoint of a connection that has ended, until it has said so.
    closing: Option<Box<Endpoint>>,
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
            dial: None,
            open: None,
            tries_other: false,
            has_been_accepted: false,
            closing: None,
        }
    }

    /// Takes in a datagram if it is from the relay, and returns whether it is.
    pub fn handle_datagram(&mut self, arrived: Time, from: SocketAddr, datagram: &[u8]) -> bool {
        let Some((_, Open::Quic(endpoint, connection))) = &mut self.open else { return false };
        let is_its_own = connection.remote_address() == from;
        if is_its_own
            && let Arrival::ForConnection(_, delivery) = endpoint.handle(arrived, from, datagram)
        {
            endpoint.deliver(connection, delivery);
        }
        is_its_own
    }

    /// Takes in a stream's bytes, or its end, if it is the relay's.
    pub fn handle_stream(
        &mut self,
        now: Time,
        (stream, bytes): (StreamId, Option<&[u8]>),
        download: &mut DownloadState,
    ) {
        if let Some((dial, Open::Https(requests))) = &mut self.open
            && requests.stream == stream
            && let Err(fault) = bytes.ok_or(RelayFault::Unavailable).and_then(|bytes| {
                requests.receive(now, bytes, &mut |it| download.hear_relay(now, *dial, Ok(it)))
            })
        {
            download.hear_relay(now, *dial, Err(fault));
        }
    }

    /// Passes on what has arrived.
    pub fn read(&mut self, now: Time, download: &mut DownloadState) {
        let Some((dial, Open::Quic(_, connection))) = &mut self.open else { return };
        while let Some(event) = connection.poll() {
            match event {
                ConnectionEvent::Connected => {}
                ConnectionEvent::Readable => {
                    let read = connection
                        .receive::<Notice>(&mut |it| download.hear_relay(now, *dial, Ok(it)));
                    if read.is_err() {
                        download.hear_relay(now, *dial, Err(RelayFault::Lied));
                    }
                }
                _ => return download.hear_relay(now, *dial, Err(RelayFault::Unavailable)),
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
        let wanted = sources.relay().map(|(dial, relay)| (dial, *relay));
        if wanted.map(|(dial, _)| dial) != self.dial {
            self.dial = wanted.map(|(dial, _)| dial);
            self.tries_other ^= self.open.is_some() && !self.has_been_accepted;
            self.close(now, streams);
            let Some((dial, relay)) = wanted else { return };
            let open = if relay.is_cache
                || is_udp_blocked
                || streams.are_allowed && relay.prefers_https != self.tries_other
            {
                let tls = relay_tls(&self.tls, relay.key);
                Open::Https(BlockRequests::new(&relay, sources.layout, tls, streams).into())
            } else {
                let tls = pinned(&self.tls, relay.key, Form::RawKey);
                let mut endpoint = Endpoint::console(tls, RELAY_SERVER_NAME, self.rng.random());
                match endpoint.connect(now, relay.address) {
                    Ok(connection) => Open::Quic(endpoint.into(), connection.into()),
                    Err(_) => return sources.fail(now, RelayFault::Unavailable),
                }
            };
            self.open = Some((dial, open));
        }
        // TLS holds these back until the relay has shown its key.
        let requests = std::iter::from_fn(|| sources.poll_request());
        match &mut self.open {
            Some((_, Open::Quic(_, connection))) => {
                requests.for_each(|request| _ = connection.send(&Message::Own(request)))
            }
            Some((_, Open::Https(https))) => {
                requests.for_each(|request| https.take(request));
                https.send(now, streams);
            }
            None => {}
        }
    }

    pub fn poll_transmit(&mut self, now: Time, buffer: &mut Vec<u8>) -> Option<Transmit> {
        if let Some(transmit) = self.closing.as_mut().and_then(|it| it.poll_transmit(buffer)) {
            return Some(transmit);
        }
        self.closing = None;
        let Some((_, Open::Quic(endpoint, connection))) = &mut self.open else { return None };
        endpoint.transmit(now, connection, buffer)
    }

    pub fn deadline(&self) -> Option<Time> {
        match &self.open.as_ref()?.1 {
            Open::Quic(_, connection) => connection.deadline(),
            Open::Https(requests) => requests.deadline(),
        }
    }

    pub fn close(&mut self, now: Time, streams: &mut Streams) {
        match self.open.take() {
            Some((_, Open::Quic(mut endpoint, connection))) => {
                endpoint.close(now, *connection);
                self.closing = Some(endpoint);
            }
            Some((_, Open::Https(requests))) => streams.close(requests.stream),
            None => {}
        }
    }
}
