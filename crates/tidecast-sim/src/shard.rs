//! One desk and its connections.

use std::sync::Arc;

use tidecast_sender::{Blocks, Desk, Lines, Moment, Seat};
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
    pub desk: Desk,
    jacks: Vec<Option<Jack>>,
}

struct Jack {
    party: Party,
    connection: Connection,
    closing: bool,
}

impl Shard {
    pub fn new(edge: usize, desk: Desk) -> Self {
        Self { edge, desk, jacks: Vec::new() }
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
            (None, Body::Call) if self.desk.is_full() && id.is_multiple_of(3) => Body::Close,
            (None, Body::Call) => {
                let seat = self.jacks.iter().position(Option::is_none).unwrap_or(self.jacks.len());
                self.jacks.resize_with(self.jacks.len().max(seat + 1), || None);
                self.jacks[seat] =
                    Some(Jack { party, connection: Connection::new(now, id), closing: false });
                self.desk.connect(now, seat);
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
        let mut lines = Switchboard { jacks: &mut self.jacks, around };
        for seat in 0..lines.jacks.len() {
            lines.read(&mut self.desk, moment, seat, blocks);
        }
        self.desk.run(moment, blocks, &mut lines);
        for (seat, place) in self.jacks.iter_mut().enumerate() {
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
                self.desk.disconnect(seat);
            }
            *place = None;
        }
    }
}

struct Switchboard<'a, 'b> {
    jacks: &'a mut Vec<Option<Jack>>,
    around: &'a mut Surroundings<'b>,
}

impl Switchboard<'_, '_> {
    fn read(&mut self, desk: &mut Desk, moment: Moment<'_>, seat: Seat, blocks: &mut dyn Blocks) {
        let Some(Jack { party, connection, .. }) = &mut self.jacks[seat] else { return };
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
                _ => desk.hear(moment, seat, message, blocks, self),
            }
        }
        if read.is_err() || !proper {
            desk.refuse(moment, seat, Refusal::Misbehaved, self);
        }
    }

    fn send(&mut self, seat: Seat, lane: Lane, message: &ToConsole<'_>) {
        if let Some(jack) = &mut self.jacks[seat] {
            self.around.checks.told(self.around.now, jack.party, message);
            jack.connection.send(lane, message);
        }
    }
}

impl Lines for Switchboard<'_, '_> {
    fn tell(&mut self, seat: Seat, message: &ToConsole<'_>) {
        self.send(seat, Lane::Control, message);
    }

    fn has_room(&mut self, seat: Seat) -> bool {
        self.jacks[seat].as_ref().is_some_and(|jack| jack.connection.has_room(Lane::Data))
    }

    fn take_loss(&mut self, seat: Seat) -> u8 {
        self.jacks[seat].as_mut().map_or(0, |jack| jack.connection.take_loss())
    }

    fn supply(&mut self, seat: Seat, message: &ToConsole<'_>, _: Option<&Arc<ProvenBlock>>) {
        self.send(seat, Lane::Data, message);
    }

    fn close(&mut self, seat: Seat) {
        self.jacks[seat].iter_mut().for_each(|jack| jack.closing = true);
    }

    fn identify(&self, token: &str) -> Option<ConsoleId> {
        token.parse().ok()
    }

    fn wall_clock(&self) -> u64 {
        self.around.now.0.as_secs()
    }
}
