//! Keeps a client told of the network that it is on: its router, its line and its version of IGMP.

use std::net::IpAddr;
use std::time::Duration;

use tidecast_net::{NetworkId, Socket};
use tidecast_receiver::{Client, LineMemory};
use tidecast_wire::time::Time;

use crate::line_memories::LineMemories;

/// How often it asks the system. A cable may replace Wi-Fi, or an old querier may speak.
const LOOK_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Home {
    /// The edge that it has connected to, and when to look at the way there.
    next_look: Option<(IpAddr, Time)>,
    network: Option<NetworkId>,
    /// What was remembered of that.
    recalled: Option<LineMemory>,
    /// Whether the client has measured another network's line.
    has_moved: bool,
    memories: LineMemories,
}

impl Home {
    pub fn connected(&mut self, now: Time, edge: IpAddr) {
        self.next_look = Some((edge, now));
    }

    pub fn look(&mut self, now: Time, socket: &Socket, client: &mut Client) {
        let Some((edge, due)) = self.next_look.as_mut().filter(|(_, due)| *due <= now) else {
            return;
        };
        *due = now + LOOK_GAP;
        client.set_router(socket.router_toward(*edge));
        client.set_old_querier(now, socket.multicast_path().joins_name_no_source);
        let network = socket.network_toward(*edge);
        if network.is_some() && network != self.network {
            self.has_moved = client.progress().multicast_bytes > 0;
            self.recalled = network.as_ref().and_then(|it| self.memories.load(it));
            self.network = network;
            client.recall_line(self.recalled);
        }
    }

    /// Keeps what the client has found for the next download.
    pub fn remember(&self, client: &Client) {
        let found = client.line_memory().filter(|it| !self.has_moved && Some(*it) != self.recalled);
        if let Some((network, memory)) = self.network.as_ref().zip(found)
            && let Err(error) = self.memories.save(network, &memory)
        {
            tracing::debug!(%error, "can't remember the line");
        }
    }
}
