//! An edge's real servers on the simulated network, with the checks watching their sessions.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;
use tidecast_sender::stats::Stats;
use tidecast_sender::{
    Activity, Blocks, Host, Moment, Server, ServerConfig, SessionId, SharedState, Strain, shard_of,
};
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::frame::{self, ChannelState, Frame, Reason};
use tidecast_wire::message::{MAX_NOTICE_LEN, Message, ToConsole};
use tidecast_wire::token::Claims;

use crate::Sabotage;
use crate::check::Party;
use crate::edge::Ailments;
use crate::network::console_at;
use crate::tls;
use crate::world::Surroundings;

const SHARDS: usize = 2;

pub(crate) struct Servers {
    edge: usize,
    servers: Vec<Server>,
    /// The console of each shard's sessions. The relay's has none.
    consoles: BTreeMap<(usize, SessionId), Option<usize>>,
    stats: Arc<Stats>,
    /// Picks the datagrams to shed.
    rng: SmallRng,
}

impl Servers {
    pub fn new(
        edge: usize,
        shared: &Arc<SharedState>,
        stats: Arc<Stats>,
        rng: &mut SmallRng,
    ) -> Self {
        let server = |shard| {
            let config =
                ServerConfig { tls: tls::edge(), shard, shards: SHARDS, seed: rng.random() };
            Server::new(shared.clone(), config)
        };
        let servers = (0..SHARDS).map(server).collect();
        Self { edge, servers, consoles: BTreeMap::new(), stats, rng: rng.clone() }
    }

    pub fn step(
        &mut self,
        moment: Moment<'_>,
        ailments: &Ailments,
        blocks: &mut dyn Blocks,
        around: &mut Surroundings<'_>,
    ) {
        let Self { edge, servers, consoles, stats, rng } = self;
        let mut host = Watcher { edge: *edge, shard: 0, consoles, stats, around };
        while let Some((arrived, (from, datagram))) =
            host.around.network.at_edges[*edge].take(moment.now)
        {
            host.shard = shard_of(&datagram, SHARDS)
                .unwrap_or_else(|| host.console_at(from).unwrap_or(0) % SHARDS);
            if ailments.shed.is_some_and(|share| rng.random_bool(share)) {
                servers[host.shard].shed_datagram(arrived, from, &datagram, &mut host);
            } else if host.around.scenario.sabotage != Some(Sabotage::IgnoreConsoles) {
                servers[host.shard].handle_datagram(arrived, from, &datagram, &mut host);
            }
        }
        let mut buffer = Vec::new();
        for (shard, server) in servers.iter_mut().enumerate() {
            host.shard = shard;
            server.set_strain(match ailments.shed {
                Some(_) => Strain::Swamped,
                None if ailments.strained => Strain::Full,
                None => Strain::None,
            });
            if server.poll_timeout() > moment.now {
                continue;
            }
            server.handle_timeout(moment, blocks, &mut host);
            while let Some(transmit) = server.poll_transmit(moment.now, &mut buffer) {
                for datagram in buffer.chunks(transmit.segment_size) {
                    if let Some(console) = host.console_at(transmit.to) {
                        host.around.checks.unicast_packet(moment.now, console, datagram);
                    }
                    host.around.network.send_down(*edge, transmit.to, datagram);
                }
            }
        }
    }
}

/// A host that knows no token.
pub(crate) struct Nobody;

impl Host for Nobody {
    fn verify(&self, _: &str, _: &Catalogue) -> Option<Claims> {
        None
    }

    fn wall_clock(&self) -> u64 {
        0
    }
}

struct Watcher<'a, 'b> {
    edge: usize,
    shard: usize,
    consoles: &'a mut BTreeMap<(usize, SessionId), Option<usize>>,
    stats: &'a Stats,
    around: &'a mut Surroundings<'b>,
}

impl Watcher<'_, '_> {
    /// The console that has an address, unless the relay has it.
    fn console_at(&self, address: SocketAddr) -> Option<usize> {
        self.around.network.server_at(address).is_none().then(|| console_at(address))
    }
}

impl Host for Watcher<'_, '_> {
    fn verify(&self, token: &str, _: &Catalogue) -> Option<Claims> {
        let claims = crate::token::verify(token)?;
        let is_endless = self.around.scenario.sabotage == Some(Sabotage::IgnoreExpiry);
        Some(if is_endless { Claims::unlimited(claims.console) } else { claims })
    }

    fn wall_clock(&self) -> u64 {
        self.around.now.0.as_secs()
    }

    fn observe_answer(&mut self, to: SocketAddr, mut messages: &[u8]) {
        let Some(console) = self.console_at(to) else { return };
        while let Ok(Some(message)) = ToConsole::decode(&mut messages, MAX_NOTICE_LEN) {
            self.around.checks.answered_pass(self.around.now, (self.edge, console), &message);
        }
    }

    fn observe(&mut self, session_id: SessionId, activity: Activity<'_>) {
        let session = (self.shard, session_id);
        if let Activity::Opened(address) = activity {
            self.consoles.insert(session, self.console_at(address));
        }
        let Some(console) = self.consoles[&session] else { return };
        let party = Party { edge: self.edge, console, session };
        let Surroundings { now, checks, scenario, .. } = self.around;
        match activity {
            Activity::Opened(_) => {}
            Activity::Received(message) => checks.heard(*now, party, message),
            Activity::Sent(message) => {
                checks.told(*now, party, message);
                if let Message::Draft(Frame::Join(join)) = message
                    && scenario.sabotage == Some(Sabotage::ForgetLeaves)
                {
                    let state = ChannelState::Left(Reason::Unspecified);
                    let left = frame::State { channel: join.channel, sequence: u64::MAX, state };
                    checks.heard(*now, party, &Message::Draft(Frame::State(left)));
                }
            }
            Activity::Closed => {
                checks.overload.closed(party);
                let forgotten = scenario.sabotage == Some(Sabotage::ForgetDisconnects);
                self.stats.connections.add(forgotten.into());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidecast_quic::Endpoint;
    use tidecast_sender::Limits;
    use tidecast_trust::FLEET_SERVER_NAME;
    use tidecast_wire::time::Time;

    use super::*;
    use crate::Scenario;
    use crate::object::Object;
    use crate::storage::{Contents, Reads, Storage};
    use tidecast_fabric::edge_address;

    #[test]
    fn a_server_repeats_nothing_while_the_answer_may_be_in_its_socket() {
        let (scenario, catalogue) = (Scenario::calm(0), Catalogue::default());
        let limits = Limits { members: 1, connections: 1 };
        let config = ServerConfig { tls: tls::edge(), shard: 0, shards: 1, seed: [0; 32] };
        let shared = SharedState::new(Arc::default(), limits, scenario.provider);
        let mut server = Server::new(shared, config);
        let at = |seconds| Time(Duration::from_secs(seconds));
        let (mut console, mut buffer) =
            (Endpoint::console(tls::console(), FLEET_SERVER_NAME, [1; 32]), Vec::new());
        let mut connection = console.connect(at(1), edge_address(0)).unwrap();
        while console.transmit(at(1), &mut connection, &mut buffer).is_some() {
            server.handle_datagram(at(1), edge_address(1), &buffer, &mut Nobody);
        }
        let (objects, mut reads) = (Object::all(&scenario), Reads::default());
        let mut sends = |now, has_backlog| {
            let mut storage = Storage {
                now,
                objects: &objects,
                contents: Contents::default(),
                reads: &mut reads,
            };
            server.set_backlog(has_backlog);
            let moment = Moment { now, fleet_now: None, catalogue: &catalogue };
            server.handle_timeout(moment, &mut storage, &mut Nobody);
            std::iter::from_fn(|| server.poll_transmit(now, &mut buffer)).count()
        };
        assert!(sends(at(1), false) > 0);
        assert_eq!(sends(at(3), true), 0);
        assert!(sends(at(3), false) > 0);
    }
}
