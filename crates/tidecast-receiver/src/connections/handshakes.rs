//! Starts handshakes, and makes the first that ends well the console's connection.

use std::net::SocketAddr;

use tidecast_quic::ConnectionEvent;
use tidecast_wire::time::Time;

use super::{Attempt, Connections, Current, HANDSHAKE_PATIENCE};
use crate::download::DownloadState;
use crate::outbox::Failure;
use crate::stall::PATIENCE;

impl Connections {
    pub(super) fn shake_hands(&mut self, now: Time, edge: SocketAddr) {
        match self.endpoint.connect(now, edge) {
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
