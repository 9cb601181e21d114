//! Keeps a connection to whichever relay a download wants.

mod pinned;

use std::net::SocketAddr;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidecast_quic::{Arrival, Connection, ConnectionEvent, Endpoint, Transmit};
use tidecast_wire::message::{Message, Notice};
use tidecast_wire::time::Time;

use crate::blocks::RelayFault;
use crate::download::DownloadState;

/// TLS needs a name, though a relay is known by its key alone.
const SERVER_NAME: &str = "relay";

pub(crate) struct RelayLink {
    tls: rustls::ClientConfig,
    rng: StdRng,
    /// The last dial that it was asked for, which stays made once it is closed.
    dial: Option<u32>,
    open: Option<Box<Open>>,
    /// The endpoint of a connection that has ended, until it has said so.
    closing: Option<Box<Endpoint>>,
}

struct Open {
    dial: u32,
    endpoint: Endpoint,
    connection: Connection,
}

impl RelayLink {
    pub fn new(tls: rustls::ClientConfig, seed: [u8; 32]) -> Self {
        Self { tls, rng: StdRng::from_seed(seed), dial: None, open: None, closing: None }
    }

    /// Takes in a datagram if it is from the relay, and returns whether it is.
    pub fn handle_datagram(&mut self, arrived: Time, from: SocketAddr, datagram: &[u8]) -> bool {
        let Some(open) = self.open.as_mut().filter(|it| it.connection.remote_address() == from)
        else {
            return false;
        };
        if let Arrival::ForConnection(_, delivery) = open.endpoint.handle(arrived, from, datagram) {
            open.endpoint.deliver(&mut open.connection, delivery);
        }
        true
    }

    /// Passes on what has arrived.
    pub fn read(&mut self, now: Time, download: &mut DownloadState) {
        let Some(Open { dial, connection, .. }) = self.open.as_deref_mut() else { return };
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
    pub fn obey(&mut self, now: Time, download: &mut DownloadState) {
        let Some(sources) = download.sources() else { return };
        let wanted = sources.relay().map(|(dial, relay)| (dial, *relay));
        if wanted.map(|(dial, _)| dial) != self.dial {
            self.dial = wanted.map(|(dial, _)| dial);
            self.close(now);
            let Some((dial, relay)) = wanted else { return };
            let tls = pinned::pinned(&self.tls, relay.key);
            let mut endpoint = Endpoint::console(tls, SERVER_NAME, self.rng.random());
            match endpoint.connect(now, relay.address) {
                Ok(connection) => self.open = Some(Box::new(Open { dial, endpoint, connection })),
                Err(_) => sources.fail(now, RelayFault::Unavailable),
            }
        }
        // QUIC holds these back until the relay has shown its key.
        while let Some(open) = &mut self.open
            && let Some(request) = sources.poll_request()
        {
            open.connection.send(&Message::Own(request));
        }
    }

    pub fn poll_transmit(&mut self, now: Time, buffer: &mut Vec<u8>) -> Option<Transmit> {
        if let Some(transmit) = self.closing.as_mut().and_then(|it| it.poll_transmit(buffer)) {
            return Some(transmit);
        }
        self.closing = None;
        let Open { endpoint, connection, .. } = self.open.as_deref_mut()?;
        endpoint.transmit(now, connection, buffer)
    }

    pub fn deadline(&self) -> Option<Time> {
        self.open.as_ref()?.connection.deadline()
    }

    pub fn close(&mut self, now: Time) {
        if let Some(Open { mut endpoint, connection, .. }) = self.open.take().map(|open| *open) {
            endpoint.close(now, connection);
            self.closing = Some(endpoint.into());
        }
    }
}
