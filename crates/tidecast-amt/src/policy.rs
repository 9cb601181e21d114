//! Whom a relay serves, with what, and how much.

use std::net::IpAddr;

use ipnet::IpNet;

use crate::reader::Malformed;
use crate::tunnel::Flow;

/// What a [`Relay`](crate::Relay) allows.
#[derive(Clone, Debug)]
pub struct Policy {
    /// The addresses that it answers.
    pub gateways: Vec<IpNet>,
    /// The groups that it joins.
    pub groups: Vec<IpNet>,
    /// The sources for which it joins them.
    pub sources: Vec<IpNet>,
    /// The most tunnels in all.
    pub tunnels: usize,
    /// The most tunnels to one IP address.
    pub tunnels_per_address: usize,
    /// The most different flows in all.
    pub flows: usize,
    /// The most flows in one tunnel.
    pub flows_per_tunnel: usize,
}

impl Policy {
    pub(crate) fn serves(&self, gateway: IpAddr) -> bool {
        holds(&self.gateways, gateway)
    }

    pub(crate) fn flows_per_address(&self) -> usize {
        self.tunnels_per_address.saturating_mul(self.flows_per_tunnel)
    }

    pub(crate) fn carries(&self, Flow { group, source }: Flow) -> bool {
        let is_flow = group.is_multicast() && !source.is_multicast() && !source.is_unspecified();
        is_flow && holds(&self.groups, group) && holds(&self.sources, source)
    }
}

fn holds(prefixes: &[IpNet], address: IpAddr) -> bool {
    prefixes.iter().any(|prefix| prefix.contains(&address))
}

/// Why a relay dropped a message, or did only part of what it asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rejection {
    /// It came from an address that is not served.
    Stranger,
    /// It could not be read, or is one that only relays send.
    Malformed,
    /// Its cookie is too old, or was not given to its sender.
    BadCookie,
    /// It asks for a group or source that is not carried.
    ForeignFlow,
    /// It would pass a limit on tunnels.
    TooManyTunnels,
    /// It would pass a limit on flows.
    TooManyFlows,
    /// Its address has joined more flows in this second than it may hold at once.
    TooManyJoins,
}

impl From<Malformed> for Rejection {
    fn from(_: Malformed) -> Self {
        Self::Malformed
    }
}
