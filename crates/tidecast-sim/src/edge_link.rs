//! Keeps a console connected to some edge, with the real dialer, as the console library does.

use std::time::Duration;

use tidecast_fabric::edge_address;
use tidecast_receiver::{Call, Dialer, HANDSHAKE_PATIENCE};
use tidecast_wire::message::ToEdge;
use tidecast_wire::time::Time;

use crate::connection::{Body, Connection, Lane, Packet, TIMEOUT};
use crate::network::Network;

pub(crate) struct EdgeLink {
    console: usize,
    edges: usize,
    pub dialer: Dialer,
    attempts: Vec<Attempt>,
    /// The edge, and the connection to it.
    pub current: Option<(usize, Connection)>,
    /// Edges and connections to close.
    finished: Vec<(usize, u64)>,
    next_id: u64,
}

struct Attempt {
    edge: usize,
    id: u64,
    began: Time,
    calls: u32,
}

/// What a packet did to the link.
pub(crate) enum News {
    Connected,
    /// An edge would not even shake hands.
    Refused,
    Lost,
}

impl EdgeLink {
    pub fn new(console: usize, edges: usize, seed: u64) -> Self {
        let addresses: Vec<_> = (0..edges).map(edge_address).collect();
        Self {
            console,
            edges,
            dialer: Dialer::new(&addresses, seed),
            attempts: Vec::new(),
            current: None,
            finished: Vec::new(),
            next_id: seed >> 1,
        }
    }

    pub fn take(&mut self, now: Time, Packet { id, body }: Packet) -> Option<News> {
        if matches!(body, Body::Knock) {
            self.dialer.answered(edge_address(id as usize));
            return None;
        }
        if let Some((_, connection)) = self.current.as_mut().filter(|(_, c)| c.id == id) {
            self.dialer.heard();
            self.finished.extend(self.attempts.drain(..).map(|attempt| (attempt.edge, attempt.id)));
            if matches!(body, Body::Close) {
                self.lose(now);
                return Some(News::Lost);
            }
            connection.take(now, body);
            return None;
        }
        let edge = self.attempts.extract_if(.., |attempt| attempt.id == id).next()?.edge;
        if matches!(body, Body::Close) {
            self.dialer.rebuffed(now, None);
            return Some(News::Refused);
        }
        self.close();
        self.dialer.connected();
        self.current = Some((edge, Connection::new(now, id)));
        self.finished.extend(self.attempts.drain(..).map(|attempt| (attempt.edge, attempt.id)));
        Some(News::Connected)
    }

    /// Whether it has a connection that should be given up.
    pub fn has_failed(&self, now: Time) -> bool {
        self.current.as_ref().is_some_and(|(_, c)| c.is_over(now))
    }

    pub fn tell(&mut self, now: Time, message: &ToEdge<'_>) {
        if let Some((_, connection)) = &mut self.current {
            connection.send(Lane::Control, message);
            self.dialer.sent(now);
        }
    }

    pub fn lose(&mut self, now: Time) {
        self.close();
        self.dialer.lost(now);
    }

    pub fn hang_up(&mut self, now: Time, retry_after: Duration) {
        self.close();
        self.dialer.rebuffed(now, Some(retry_after));
    }

    pub fn close(&mut self) {
        self.finished.extend(self.current.take().map(|(edge, connection)| (edge, connection.id)));
    }

    pub fn transmit(&mut self, now: Time, network: &mut Network) {
        for call in self.dialer.dial(now) {
            let (Call::Handshake(address) | Call::Knock(address)) = call;
            let edge = (0..self.edges).find(|edge| edge_address(*edge) == address);
            if let (Call::Knock(_), Some(edge)) = (call, edge) {
                network.send_up(
                    now,
                    self.console,
                    edge,
                    Packet { id: edge as u64, body: Body::Knock },
                );
                continue;
            }
            self.next_id += 1;
            let id = self.next_id;
            self.attempts.extend(edge.map(|edge| Attempt { edge, id, began: now, calls: 0 }));
        }
        let overdue = self.attempts.extract_if(.., |a| now - a.began >= HANDSHAKE_PATIENCE);
        self.finished.extend(overdue.map(|attempt| (attempt.edge, attempt.id)));
        let mut send = |edge, packet| network.send_up(now, self.console, edge, packet);
        for Attempt { edge, id, began, calls } in &mut self.attempts {
            if now - *began >= TIMEOUT * ((1 << *calls) - 1) {
                // QUIC probes with two packets.
                (0..=(*calls).min(1))
                    .for_each(|_| send(*edge, Packet { id: *id, body: Body::Call }));
                *calls += 1;
            }
        }
        if let Some((edge, connection)) = &mut self.current {
            connection.transmit(now, &mut |packet| send(*edge, packet));
        }
        for (edge, id) in self.finished.drain(..) {
            send(edge, Packet { id, body: Body::Close });
        }
    }
}
