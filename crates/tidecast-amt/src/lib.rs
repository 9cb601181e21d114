//! Automatic Multicast Tunneling (AMT, RFC 7450), for source-specific multicast over UDP.
//!
//! A [`Gateway`] is the receiving end of one tunnel. At the other end, a [`Relay`] decides who gets
//! which flows, and [`Replicator`]s copy the packets. Those are the RFC's terms. The rest of
//! Tidecast has other uses for both words, and calls the two ends a console and a repeater.
//!
//! Nothing here has a socket or a clock. A time is a [`Duration`](std::time::Duration) since any
//! fixed moment, so that a router's build needs none of Tidecast's other crates.

mod gateway;
pub mod ip;
pub mod membership;
pub mod message;
mod policy;
mod reader;
mod relay;
mod replicator;
mod token_bucket;

use std::net::{IpAddr, SocketAddr};

pub use gateway::Gateway;
pub use policy::{Policy, Rejection};
pub use relay::Relay;
pub use replicator::{Batch, Rates, Replicator, Traffic, Upstream};

/// The UDP port on which relays listen.
pub const PORT: u16 = 2268;

/// The bytes that a tunnel to or from this address adds to each packet: its IP, UDP and AMT headers.
pub fn overhead(address: IpAddr) -> usize {
    if address.is_ipv4() { 20 + 8 + 2 } else { 40 + 8 + 2 }
}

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

/// What a [`Relay`] tells the [`Replicator`] of a tunnel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// The tunnel is to get this flow.
    Subscribe(Flow),
    /// It is to get no more of it.
    Unsubscribe(Flow),
}

/// Bytes that are cut short, fail a checksum, or are of a kind that AMT does not carry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed AMT message")]
pub struct Malformed;
