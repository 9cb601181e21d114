//! A console's TCP connections, as far as tunnels need them.
//!
//! Connecting and the edge's acceptance take their round trips. A tunnel's datagrams then cross the
//! network like any others, from a port of their own, so unlike TCP's they can be lost.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use tidecast_fabric::edge_of;
use tidecast_receiver::{Client, StreamCommand, StreamId};
use tidecast_wire::https::{put_datagram, take_datagram};
use tidecast_wire::time::Time;

use crate::network::{facing, v4};
use crate::world::Surroundings;

const ROUND_TRIP: Duration = Duration::from_millis(60);
const FIRST_PORT: u16 = 20_000;

/// What a connect finds at an edge's port.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Listener {
    None,
    /// The system takes the connection, and the process says nothing.
    Frozen,
    /// The edge's process of this number.
    Running(usize),
}

#[derive(Default)]
pub(crate) struct Streams {
    open: BTreeMap<StreamId, Stream>,
    opened: u16,
    /// The TLS handshakes that it has begun.
    pub handshakes: usize,
}

struct Stream {
    edge: SocketAddr,
    port: u16,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Connecting(Time),
    Connected,
    Upgrading(Time),
    /// The edge's process of this number has accepted it.
    Open(usize),
    /// Nothing more comes of it, and nothing says so.
    Dead,
}

impl Streams {
    /// The process has ended.
    pub fn close(&mut self) {
        self.open.clear();
    }

    /// The home's gateway has forgotten its flows.
    pub fn forget(&mut self) {
        self.open.values_mut().for_each(|stream| stream.stage = Stage::Dead);
    }

    /// Takes the steps that are due, and returns whether it told the client anything.
    pub fn step(
        &mut self,
        client: &mut Client,
        is_cut_off: bool,
        around: &Surroundings<'_>,
    ) -> bool {
        let (now, mut has_news) = (around.now, false);
        for (&id, Stream { edge, stage, .. }) in &mut self.open {
            let edge = edge_of(v4(edge.ip()));
            let is_reached = !is_cut_off && !around.network.stranded.contains(&edge);
            *stage = match (*stage, around.network.listeners[edge]) {
                (Stage::Connecting(at), listener) if now >= at => {
                    if listener == Listener::None || !is_reached {
                        *stage = Stage::Dead;
                        continue;
                    }
                    client.handle_connected(id);
                    Stage::Connected
                }
                (Stage::Upgrading(at), Listener::Running(process)) if now >= at && is_reached => {
                    client.handle_stream(now, id, Some(b"HTTP/1.1 101 Switching\r\n\r\n"));
                    Stage::Open(process)
                }
                (Stage::Open(was), Listener::Running(process)) if was != process && is_reached => {
                    client.handle_stream(now, id, None);
                    Stage::Dead
                }
                _ => continue,
            };
            has_news = true;
        }
        has_news
    }

    /// Hands the client a datagram that came to this port, if that is a tunnel's.
    pub fn receive(&self, (now, port): (Time, u16), datagram: &[u8], client: &mut Client) {
        let is_it = |(_, it): &(_, &Stream)| it.port == port && matches!(it.stage, Stage::Open(_));
        if let Some((&id, _)) = self.open.iter().find(is_it) {
            let mut bytes = Vec::new();
            put_datagram(&mut bytes, datagram);
            client.handle_stream(now, id, Some(&bytes));
        }
    }

    pub fn obey(
        &mut self,
        command: StreamCommand,
        home: SocketAddr,
        around: &mut Surroundings<'_>,
    ) {
        match command {
            StreamCommand::Open(id, edge, ..) => {
                self.opened += 1;
                let stage = Stage::Connecting(around.now + ROUND_TRIP);
                self.open.insert(id, Stream { edge, port: FIRST_PORT + self.opened, stage });
            }
            StreamCommand::Send(id, bytes) => {
                let stream = self.open.get_mut(&id).expect("a client sends on open streams");
                let from = facing(SocketAddr::new(home.ip(), stream.port), stream.edge);
                let mut bytes = &bytes[..];
                if stream.stage == Stage::Connected {
                    self.handshakes += 1;
                    stream.stage = Stage::Upgrading(around.now + 2 * ROUND_TRIP);
                } else if let Stage::Open(_) = stream.stage {
                    while let Some(datagram) = take_datagram(&mut bytes) {
                        around.network.send_up(around.now, from, stream.edge, datagram);
                    }
                }
            }
            StreamCommand::Close(id) => drop(self.open.remove(&id)),
        }
    }
}
