//! Stands between a real console and the real edges, and puts extreme values in what they say.
//!
//! It has the fleet's certificate and the channels' keys, so what it alters is authentic. Both ends
//! run the whole protocol, and so meet those values in every state that a download goes through.

mod tape;

use std::net::SocketAddr;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use tidecast_quic::{Arrival, Connection, ConnectionEvent, Endpoint};
use tidecast_trust::FLEET_SERVER_NAME;
use tidecast_wire::message::{Addition, Message, Notice, Request};
use tidecast_wire::time::Time;

use self::tape::{Tape, Traffic};
use crate::check::Nonces;
use crate::forger::{renumbered, seal};
use crate::{Cause, tls};

/// The console is stopped this long after it arrives, as it may have been told to wait for ever.
pub(crate) const MEDDLING: Duration = Duration::from_secs(25);
/// The bytes at the start of a packet that hold its fields.
const FIELDS: usize = 32;

/// What is done to the traffic of console 0.
#[derive(Clone, Debug)]
pub struct Meddling {
    /// Who gets the extreme values.
    pub victim: Victim,
    /// The source of every choice. Any bytes will do.
    pub tape: Vec<u8>,
}

/// One end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victim {
    /// The console, whose messages and channel packets are altered.
    Client,
    /// The edges.
    Server,
}

pub(crate) struct Meddler {
    victim: Victim,
    tape: Tape,
    /// It is an edge to the console, and a console to the edges.
    as_edge: Endpoint,
    as_console: Endpoint,
    relays: Vec<Relay>,
    /// Every control message to the victim so far, to send again out of turn.
    history: Vec<Vec<u8>>,
    /// Datagrams for the console, and the edge that each seems to be from.
    pub down: Vec<(SocketAddr, Vec<u8>)>,
    /// Datagrams for edges.
    pub up: Vec<(SocketAddr, Vec<u8>)>,
}

/// The two halves of what the console takes for one connection.
struct Relay {
    console: Connection,
    edge: Connection,
}

impl Meddler {
    pub fn new(meddling: &Meddling, rng: &mut SmallRng) -> Self {
        Self {
            victim: meddling.victim,
            tape: Tape::new(&meddling.tape),
            as_edge: Endpoint::edge(tls::edge(), 0, 1, rng.random()),
            as_console: Endpoint::console(tls::console(), FLEET_SERVER_NAME, rng.random()),
            relays: Vec::new(),
            history: Vec::new(),
            down: Vec::new(),
            up: Vec::new(),
        }
    }

    /// Takes a datagram that the console sent to `edge`.
    pub fn hear_console(&mut self, now: Time, edge: SocketAddr, datagram: &[u8]) {
        // The edge's address stands for the console's, so that answers name the edge they are from.
        match self.as_edge.handle(now, edge, datagram) {
            Arrival::ForConnection(handle, delivery) => {
                if let Some(relay) = self.relays.iter_mut().find(|r| r.console.handle() == handle) {
                    self.as_edge.deliver(&mut relay.console, delivery);
                }
            }
            Arrival::Incoming(incoming) => {
                if let Some(console) = self.as_edge.accept(now, *incoming) {
                    let edge = self.as_console.connect(now, edge).expect("it is an address");
                    self.relays.push(Relay { console, edge });
                }
            }
            Arrival::Probe(_) => self.up.push((edge, datagram.to_vec())),
            Arrival::ProbeAnswer(_) | Arrival::Dropped => {}
        }
    }

    /// Takes a datagram that `edge` sent to the console.
    pub fn hear_edge(&mut self, now: Time, edge: SocketAddr, datagram: &[u8]) {
        if Cause::of_unicast(datagram) == Cause::EdgeProbe {
            let mut datagram = datagram.to_vec();
            if self.victim == Victim::Client && self.tape.strikes(Traffic::Probe) {
                self.tape.overwrite(&mut datagram, FIELDS);
            }
            self.down.push((edge, datagram));
        } else if let Arrival::ForConnection(handle, delivery) =
            self.as_console.handle(now, edge, datagram)
            && let Some(relay) = self.relays.iter_mut().find(|r| r.edge.handle() == handle)
        {
            self.as_console.deliver(&mut relay.edge, delivery);
        }
    }

    /// May change a channel packet's number, frames or length, and its time of arrival.
    pub fn hear_channel(&mut self, arrived: &mut Time, packet: &mut Vec<u8>, keys: &Nonces) {
        if self.victim == Victim::Client
            && self.tape.strikes(Traffic::Channel)
            && let Some(sealed) = keys.open(packet)
        {
            let tape = &mut self.tape;
            let number = match tape.below(3) {
                0 => sealed.number,
                _ => tape.extreme(sealed.number),
            };
            let how = tape.below(8);
            let mut payload = renumbered(&sealed, number);
            match how {
                0..3 => tape.overwrite(&mut payload, FIELDS),
                // The last bytes hold the disclosed key and the tag.
                3 => {
                    tape.overwrite(payload.rchunks_mut(FIELDS).next().expect("it has some"), FIELDS)
                }
                4 => payload.resize(tape.below(2 * payload.len()), 0),
                _ => {}
            }
            *packet = seal(&sealed, packet, number, &payload);
            // A socket's timestamps may step back.
            if how == 5 {
                *arrived =
                    Time(arrived.0.saturating_sub(Duration::from_millis(tape.below(9999) as u64)));
            }
        }
    }

    /// Passes on what has arrived, and fills [`Self::up`] and [`Self::down`].
    pub fn step(&mut self, now: Time) {
        let Self { victim, tape, as_edge, as_console, relays, history, down, up } = self;
        let is_over = |relay: &mut Relay| {
            let Relay { console, edge } = relay;
            let (to_edge, to_console) = (*victim == Victim::Server, *victim == Victim::Client);
            let is_open = pass::<Request>(console, edge, to_edge.then_some((tape, history)))
                & pass::<Notice>(edge, console, to_console.then_some((tape, history)));
            transmit(now, as_edge, console, down);
            transmit(now, as_console, edge, up);
            !is_open
        };
        for Relay { console, edge } in relays.extract_if(.., is_over).collect::<Vec<_>>() {
            as_edge.close(now, console);
            as_console.close(now, edge);
        }
        let mut buffer = Vec::new();
        for (endpoint, out) in [(as_edge, down), (as_console, up)] {
            while let Some(transmit) = endpoint.poll_transmit(&mut buffer) {
                out.push((transmit.to, buffer.clone()));
            }
        }
    }
}

/// Passes messages from one connection to the other, and returns whether the first is still open.
fn pass<Own: Addition>(
    from: &mut Connection,
    to: &mut Connection,
    mut lies: Option<(&mut Tape, &mut Vec<Vec<u8>>)>,
) -> bool {
    let mut each = |message: Message<'_, Own>| {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        let is_data = matches!(message, Message::Block { .. } | Message::Hashes { .. });
        if let Some((tape, history)) = &mut lies {
            history.extend((!is_data).then(|| bytes.clone()));
            if tape.strikes(if is_data { Traffic::Data } else { Traffic::Control }) {
                match tape.below(8) {
                    0 => return,
                    how @ (1 | 2) if !history.is_empty() => {
                        let mut old = history[tape.below(history.len())].clone();
                        (1..how).for_each(|_| tape.alter::<Own>(&mut old));
                        to.send_encoded(false, |out| out.extend(old));
                    }
                    how => (0..=how / 6).for_each(|_| tape.alter::<Own>(&mut bytes)),
                }
            }
        }
        if !is_data {
            to.send_encoded(message.is_urgent(), |out| out.extend(bytes));
        } else if let Ok(Some(piece)) = Message::<Own>::decode(&mut &bytes[..], usize::MAX) {
            to.send_data(&piece);
        }
    };
    while let Some(event) = from.poll() {
        match event {
            ConnectionEvent::Connected => {}
            ConnectionEvent::Readable if from.receive(&mut each).is_ok() => {}
            _ => return false,
        }
    }
    // This moves queued pieces into the stream.
    to.has_room();
    true
}

fn transmit(
    now: Time,
    endpoint: &mut Endpoint,
    connection: &mut Connection,
    out: &mut Vec<(SocketAddr, Vec<u8>)>,
) {
    let mut buffer = Vec::new();
    while let Some(transmit) = endpoint.transmit(now, connection, &mut buffer) {
        out.extend(buffer.chunks(transmit.segment_size).map(|one| (transmit.to, one.to_vec())));
    }
}
