//! Tunnels, and the flows that they carry.

use std::net::{IpAddr, SocketAddr};

/// What one source sends to one group, which routers write as (S,G).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Flow {
    /// The multicast group.
    pub group: IpAddr,
    /// The sender.
    pub source: IpAddr,
}

/// The two ends of a tunnel, as its relay sees them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tunnel {
    /// The gateway, or the NAT in front of it.
    pub gateway: SocketAddr,
    /// The relay's address to which the gateway writes. A NAT passes packets only from that one.
    pub relay: IpAddr,
}

/// What a [`Relay`](crate::Relay) tells the [`Replicator`](crate::Replicator) of a tunnel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// The tunnel is to get this flow.
    Subscribe(Flow),
    /// It is to get no more of it.
    Unsubscribe(Flow),
}
