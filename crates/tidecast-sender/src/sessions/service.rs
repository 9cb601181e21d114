//! What a server offers above QUIC: an edge's sessions, or a relay's.

use std::net::{IpAddr, SocketAddr};

use tidecast_quic::{Availability, Probe};
use tidecast_wire::message::ToEdge;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use super::connections::{Connections, SessionId};
use super::listed_relays::ListedRelays;
use super::pass_holders::PassAnswer;
use super::strain::Strain;
use super::table::SessionTable;
use crate::base::blocks::Blocks;
use crate::base::moment::Moment;

/// The consoles of one [`Server`](crate::Server). [`SessionTable`] describes each method.
#[expect(missing_docs, reason = "they would repeat the session table's")]
pub trait Service {
    fn set_strain(&mut self, strain: Strain);
    fn set_backlog(&mut self, _has_backlog: bool) {}
    fn note_flood(&mut self, _arrived: Time, _session_id: SessionId) {}
    fn prefetch(&self, _session_id: SessionId) {}
    fn availability(&self, _: Moment<'_>, _: (IpAddr, Probe), _: &dyn Connections) -> Availability;
    fn is_strained(&self) -> bool;
    fn free_places(&self) -> u64;
    fn would_refuse(&self, now: Time, from: SocketAddr) -> bool;
    fn relays(&self) -> Option<&ListedRelays> {
        None
    }
    fn home_edge(&self, _address: IpAddr) -> Option<SocketAddr> {
        None
    }
    /// Whether to spend any time on a datagram from a console that has no connection.
    fn hear_newcomer(&mut self, _now: Time) -> bool {
        true
    }
    fn afford_handshake(&self, _now: Time, _address: IpAddr) -> bool {
        true
    }
    fn answer_pass(
        &mut self,
        _: Moment<'_>,
        _: (IpAddr, &[u8]),
        _: &mut dyn Blocks,
        _: &dyn Connections,
    ) -> PassAnswer {
        PassAnswer::AsProbe
    }
    fn connect(&mut self, now: Time, session_id: SessionId);
    fn disconnect(&mut self, session_id: SessionId);
    fn hear(
        &mut self,
        moment: Moment<'_>,
        session_id: SessionId,
        message: ToEdge<'_>,
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    );
    fn refuse(
        &mut self,
        moment: Moment<'_>,
        session_id: SessionId,
        reason: Refusal,
        connections: &mut dyn Connections,
    );
    fn run(
        &mut self,
        moment: Moment<'_>,
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) -> Time;
}

impl Service for SessionTable {
    fn set_strain(&mut self, strain: Strain) {
        self.set_strain(strain);
    }

    fn set_backlog(&mut self, has_backlog: bool) {
        self.set_backlog(has_backlog);
    }

    fn note_flood(&mut self, arrived: Time, session_id: SessionId) {
        self.note_flood(arrived, session_id);
    }

    fn prefetch(&self, session_id: SessionId) {
        self.prefetch(session_id);
    }

    fn availability(
        &self,
        moment: Moment<'_>,
        asker: (IpAddr, Probe),
        connections: &dyn Connections,
    ) -> Availability {
        self.availability(moment, asker, connections)
    }

    fn is_strained(&self) -> bool {
        self.is_strained()
    }

    fn free_places(&self) -> u64 {
        self.free_places()
    }

    fn would_refuse(&self, now: Time, from: SocketAddr) -> bool {
        self.would_refuse(now, from)
    }

    fn relays(&self) -> Option<&ListedRelays> {
        Some(self.relays())
    }

    fn home_edge(&self, address: IpAddr) -> Option<SocketAddr> {
        self.home_edge(address)
    }

    fn afford_handshake(&self, now: Time, address: IpAddr) -> bool {
        self.afford_handshake(now, address)
    }

    fn answer_pass(
        &mut self,
        moment: Moment<'_>,
        request: (IpAddr, &[u8]),
        blocks: &mut dyn Blocks,
        connections: &dyn Connections,
    ) -> PassAnswer {
        self.answer_pass(moment, request, blocks, connections)
    }

    fn connect(&mut self, now: Time, session_id: SessionId) {
        self.connect(now, session_id);
    }

    fn disconnect(&mut self, session_id: SessionId) {
        self.disconnect(session_id);
    }

    fn hear(
        &mut self,
        moment: Moment<'_>,
        session_id: SessionId,
        message: ToEdge<'_>,
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) {
        self.hear(moment, session_id, message, blocks, connections);
    }

    fn refuse(
        &mut self,
        moment: Moment<'_>,
        session_id: SessionId,
        reason: Refusal,
        connections: &mut dyn Connections,
    ) {
        self.refuse(moment, session_id, reason, connections);
    }

    fn run(
        &mut self,
        moment: Moment<'_>,
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) -> Time {
        self.run(moment, blocks, connections)
    }
}
