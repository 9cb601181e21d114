//! What tunnels ask of the connections that they carry, and tell them.

use std::net::SocketAddr;

use tidecast_wire::time::Time;

use super::Connections;

impl Connections {
    /// The edges to ask for a tunnel now, in order.
    pub fn edges_to_tunnel_to(&self, now: Time, doubts_udp: bool) -> Vec<SocketAddr> {
        if self.is_narrow && !doubts_udp {
            return Vec::from_iter(self.edge());
        }
        if (self.dialer.is_suspended || self.is_starved) && !doubts_udp {
            return Vec::new();
        }
        let Some(edge) = self.settled_edge() else {
            let mut edges = self.dialer.edges_to_tunnel_to(now, doubts_udp);
            // Its keys and tickets can't wait for its turn in the queue.
            if edges.is_empty() && doubts_udp {
                edges
                    .extend(self.dialer.edges().filter(|it| self.pass_holder.needs_tunnel_to(*it)));
            }
            return edges;
        };
        Vec::from_iter(self.home_edge(now).filter(|home| doubts_udp && *home != edge))
    }

    /// Its edge, unless it is looking for another.
    pub fn settled_edge(&self) -> Option<SocketAddr> {
        self.edge().filter(|_| self.dialer.need().is_none())
    }

    /// Whether it has a connection to this edge, is making one, or shows its pass there through a tunnel.
    pub fn uses(&self, edge: SocketAddr) -> bool {
        self.edge() == Some(edge)
            || self.pass_holder.tunnel() == Some(edge)
            || self.attempts.iter().any(|attempt| attempt.connection.remote_address() == edge)
    }

    /// Asks an edge out of turn.
    pub fn probe(&mut self, now: Time, edge: SocketAddr) {
        self.endpoint.probe(edge, self.dialer.standing(now));
    }

    /// A tunnel to an edge has opened. A connection moves into it and keeps its place there, but a
    /// handshake can't change its way, so it begins again.
    pub fn redial(&mut self, now: Time, edge: SocketAddr) {
        self.give_up_handshakes(now, edge);
        self.pass_holder.tunnelled(edge);
        let is_own = self.edge() == Some(edge);
        if is_own {
            self.changed_path(now);
        }
        if self.settled_edge() != Some(edge) {
            self.probe(now, edge);
        }
        if self.dialer.tunnelled(now, edge, is_own) || self.is_moving_to(now, edge) {
            self.shake_hands(now, edge);
        }
    }

    /// The edge sends by the way that it last heard from the console, so it must hear by the new one.
    pub fn changed_path(&mut self, now: Time) {
        if let Some(current) = &mut self.current {
            current.connection.ping();
            self.retries.earn(now);
        }
    }

    pub fn distrust_tunnel(&mut self, edge: SocketAddr) {
        self.dialer.distrust_tunnel(edge);
    }

    /// The tunnel to an edge has ended.
    pub fn lose(&mut self, now: Time, edge: SocketAddr) {
        self.give_up_handshakes(now, edge);
        self.pass_holder.lose_tunnel(edge);
        if let Some(current) = &mut self.current {
            current.has_lost_tunnel |= current.connection.remote_address() == edge;
        }
    }

    pub(super) fn is_moving_to(&self, now: Time, edge: SocketAddr) -> bool {
        self.home_edge(now) == Some(edge) && self.settled_edge().is_some_and(|own| own != edge)
    }

    pub fn give_up_handshakes(&mut self, now: Time, edge: SocketAddr) {
        let stale = self.attempts.extract_if(.., |it| it.connection.remote_address() == edge);
        stale.for_each(|attempt| self.endpoint.close(now, attempt.connection));
    }
}
