//! Starts handshakes, and makes the first that ends well the console's connection.

use std::net::SocketAddr;

use tidecast_quic::{ConnectionEvent, Mark, TAKES_DIRECTION};
use tidecast_wire::pass::Pass;
use tidecast_wire::relay::RelayKey;
use tidecast_wire::time::Time;

use super::{Attempt, Connections, Current, HANDSHAKE_PATIENCE, MOVE_INTERVAL};
use crate::download::DownloadState;
use crate::outbox::Failure;
use crate::stall::PATIENCE;

/// What the handshakes of a relay or a publisher begin with, so that edges put them ahead of consoles'.
pub(crate) fn mark_for(token: &str) -> Option<Mark> {
    let of_relay = RelayKey::of_credential(token).map(|key| key.mark());
    of_relay.or(Pass::is_form_of(token).then_some(Pass::HANDSHAKE_MARK))
}

impl Connections {
    /// Starts a handshake that the edge may send on to the console's home edge. Only one in a while is so, since a
    /// firewall may drop that answer, and the home edge may be out of reach.
    pub(super) fn ask_the_way(&mut self, now: Time, edge: SocketAddr) {
        let asks = self.asked_the_way.is_none_or(|last| now - last >= MOVE_INTERVAL);
        if asks {
            self.asked_the_way = Some(now);
        }
        self.begin_handshake(now, edge, asks.then_some(TAKES_DIRECTION));
    }

    /// An edge has sent its handshake on. If the home edge fails it, it comes back.
    pub(super) fn follow_direction(&mut self, now: Time, from: SocketAddr, home: SocketAddr) {
        let is_to_it = |attempt: &&Attempt| attempt.connection.remote_address() == from;
        let Some(began) = self.attempts.iter().find(is_to_it).map(|it| it.began) else { return };
        // That edge has kept nothing, so it is sent no word of the end.
        for attempt in self.attempts.extract_if(.., |it| is_to_it(&&*it)) {
            self.endpoint.forget(attempt.connection);
        }
        self.dialer.directed(now, from, now - began);
        self.moving = Some((home, now));
        self.shake_hands(now, home);
    }

    pub(super) fn shake_hands(&mut self, now: Time, edge: SocketAddr) {
        self.begin_handshake(now, edge, None);
    }

    fn begin_handshake(&mut self, now: Time, edge: SocketAddr, mark: Option<Mark>) {
        match self.endpoint.connect_marked(now, edge, self.own_mark.or(mark)) {
            Ok(connection) => self.attempts.push(Attempt {
                connection,
                began: now,
                is_finished: false,
                credit: 1,
                next_repeat: now,
            }),
            Err(error) => tracing::warn!(%edge, %error, "can't dial an edge"),
        }
    }

    pub(super) fn follow_handshakes(&mut self, now: Time, download: &mut DownloadState) {
        for under_way in std::mem::take(&mut self.attempts) {
            let Attempt { connection: mut attempt, began, .. } = under_way;
            let edge = attempt.remote_address();
            let is_move = self.home_edge(began) == Some(edge);
            let wanted = is_move || self.dialer.need().is_some();
            let is_confirmed = attempt.take_acknowledged() && under_way.is_finished;
            let event = if under_way.is_finished {
                Some(ConnectionEvent::Connected)
            } else {
                attempt.poll()
            };
            let is_finished = matches!(event, Some(ConnectionEvent::Connected));
            // An edge that is heard still sends keys and refusals, which a new one can't until it
            // has the handshake's last packet.
            let is_heard = self.current.as_ref().is_some_and(|it| now - it.heard < PATIENCE);
            let rejection = match event.filter(|_| !is_finished || is_confirmed || !is_heard) {
                Some(ConnectionEvent::Connected) if wanted => {
                    tracing::debug!(%edge, "connected to an edge");
                    self.close_current(now);
                    self.dialer.set_need(now, None);
                    // The edge is within reach, so if it now hears nothing, the line is at fault.
                    if !self.retries.is_served {
                        self.retries.reached(now);
                    }
                    download.connected_to(now, edge);
                    self.current = Some(Current {
                        least_round_trip: attempt.round_trip(),
                        connection: attempt,
                        heard: now,
                        has_lost_tunnel: false,
                        requests: 0,
                        run: (0, now, 0),
                    });
                    continue;
                }
                None if wanted && now - began < HANDSHAKE_PATIENCE => {
                    self.attempts.push(Attempt { connection: attempt, is_finished, ..under_way });
                    continue;
                }
                // The console is being served, so a home edge that fails it costs it nothing.
                _ if is_move => None,
                Some(ConnectionEvent::Refused) if wanted => {
                    download.handshake_refused(now);
                    self.yield_room(download);
                    self.dialer.rebuffed(now, None);
                    self.dialer.crowded_out();
                    self.retries.blame_fleet(now);
                    None
                }
                Some(ConnectionEvent::Untrusted(why)) => Some(Failure::Untrusted(why)),
                Some(ConnectionEvent::Incompatible) => Some(Failure::Incompatible),
                _ => None,
            };
            if let Some(failure) = rejection.and_then(|why| self.dialer.rejected(now, edge, why)) {
                download.fail(failure);
            }
            self.endpoint.close(now, attempt);
        }
    }
}
