//! One session table and its connections.

use std::sync::Arc;

use tidecast_sender::{Blocks, Connections, Moment, SessionId, SessionTable};
use tidecast_wire::frame::Frame;
use tidecast_wire::ids::ConsoleId;
use tidecast_wire::message::{MAX_REQUEST_LEN, Message, Request, ToConsole};
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::refusal::Refusal;

use crate::Sabotage;
use crate::check::Party;
use crate::connection::{Body, Connection, Lane, Packet};
use crate::world::Surroundings;

pub(crate) struct Shard {
    edge: usize,
    pub session_table: SessionTable,
    jacks: Vec<Option<Jack>>,
}

struct Jack {
    party: Party,
    connection: Connection,
    closing: bool,
}

impl Shard {
    pub fn new(edge: usize, session_table: SessionTable) -> Self {
        Self { edge, session_table, jacks: Vec::new() }
    }

    pub fn take(
        &mut self,
        console: usize,
        Packet { id, body }: Packet,
        around: &mut Surroundings<'_>,
    ) {
        let (now, party) = (around.now, Party { edge: self.edge, console, id });
        let jack = self.jacks.iter_mut().flatten().find(|jack| jack.party == party);
        let reply = match (jack, body) {
            (_, Body::Knock) => Body::Knock,
            (Some(_), Body::Call) => Body::Answer,
            (Some(jack), body) => {
                jack.closing |= matches!(body, Body::Close);
                return jack.connection.take(now, body);
            }
            // A full edge gives a reason only when it can afford the handshake.
            (None, Body::Call) if self.session_table.is_full() && id.is_multiple_of(3) => {
                Body::Close
            }
            (None, Body::Call) => {
                let session_id =
                    self.jacks.iter().position(Option::is_none).unwrap_or(self.jacks.len());
                self.jacks.resize_with(self.jacks.len().max(session_id + 1), || None);
                self.jacks[session_id] =
                    Some(Jack { party, connection: Connection::new(now, id), closing: false });
                self.session_table.connect(now, session_id);
                Body::Answer
            }
            (None, _) => return,
        };
        around.network.send_down(now, self.edge, console, Packet { id, body: reply });
    }

    pub fn step(
        &mut self,
        moment: Moment<'_>,
        blocks: &mut dyn Blocks,
        around: &mut Surroundings<'_>,
    ) {
        let mut lines = ConnectionTable { jacks: &mut self.jacks, around };
        for session_id in 0..lines.jacks.len() {
            lines.read(&mut self.session_table, moment, session_id, blocks);
        }
        self.session_table.run(moment, blocks, &mut lines);
        for (session_id, place) in self.jacks.iter_mut().enumerate() {
            let Some(Jack { party, connection, closing }) = place else { continue };
            let mut send =
                |packet| around.network.send_down(moment.now, party.edge, party.console, packet);
            if !*closing && !connection.is_over(moment.now) {
                connection.transmit(moment.now, &mut send);
                continue;
            }
            if *closing {
                send(Packet { id: party.id, body: Body::Close });
            }
            around.checks.overload.closed(*party);
            if around.scenario.sabotage != Some(Sabotage::ForgetDisconnects) {
                self.session_table.disconnect(session_id);
            }
            *place = None;
        }
    }
}

struct ConnectionTable<'a, 'b> {
    jacks: &'a mut Vec<Option<Jack>>,
    around: &'a mut Surroundings<'b>,
}

impl ConnectionTable<'_, '_> {
    fn read(
        &mut self,
        session_table: &mut SessionTable,
        moment: Moment<'_>,
        session_id: SessionId,
        blocks: &mut dyn Blocks,
    ) {
        let Some(Jack { party, connection, .. }) = &mut self.jacks[session_id] else { return };
        let (party, mut messages, mut proper) = (*party, Vec::new(), true);
        let read = connection.read::<Request>(MAX_REQUEST_LEN, &mut |message| match message {
            Message::Draft(frame) => messages.push(Message::Draft(frame)),
            Message::Own(request) => messages.push(Message::Own(request)),
            Message::Symbols { .. } | Message::Padding(_) => proper = false,
        });
        for message in messages {
            self.around.checks.overload.heard(party, &message);
            match (self.around.scenario.sabotage, &message) {
                (Some(Sabotage::IgnoreConsoles), _) => {}
                (Some(Sabotage::ForgetLeaves), Message::Draft(Frame::State(_))) => {}
                _ => session_table.hear(moment, session_id, message, blocks, self),
            }
        }
        if read.is_err() || !proper {
            session_table.refuse(moment, session_id, Refusal::Misbehaved, self);
        }
    }

    fn send(&mut self, session_id: SessionId, lane: Lane, message: &ToConsole<'_>) {
        if let Some(jack) = &mut self.jacks[session_id] {
            self.around.checks.told(self.around.now, jack.party, message);
            jack.connection.send(lane, message);
        }
    }
}

impl Connections for ConnectionTable<'_, '_> {
    fn tell(&mut self, session_id: SessionId, message: &ToConsole<'_>) {
        self.send(session_id, Lane::Control, message);
    }

    fn has_room(&mut self, session_id: SessionId) -> bool {
        self.jacks[session_id].as_ref().is_some_and(|jack| jack.connection.has_room(Lane::Data))
    }

    fn take_loss(&mut self, session_id: SessionId) -> u8 {
        self.jacks[session_id].as_mut().map_or(0, |jack| jack.connection.take_loss())
    }

    fn send_data(
        &mut self,
        session_id: SessionId,
        message: &ToConsole<'_>,
        _: Option<&Arc<ProvenBlock>>,
    ) {
        self.send(session_id, Lane::Data, message);
    }

    fn address(&self, _: SessionId) -> Option<std::net::SocketAddr> {
        None
    }

    fn close(&mut self, session_id: SessionId) {
        self.jacks[session_id].iter_mut().for_each(|jack| jack.closing = true);
    }

    fn identify(&self, token: &str) -> Option<ConsoleId> {
        token.parse().ok()
    }

    fn wall_clock(&self) -> u64 {
        self.around.now.0.as_secs()
    }
}
