//! Automatic Multicast Tunneling (AMT, RFC 7450), for source-specific multicast over UDP.
//!
//! A [`Gateway`] is the receiving end of one tunnel. At the other end, a [`Relay`] decides who gets
//! which flows, and [`Replicator`]s copy the packets. Those are the RFC's terms. The rest of
//! Tidecast has other uses for both words, and calls the two ends a console and a repeater.
//!
//! Nothing here has a socket or a clock. A time is a [`Duration`](std::time::Duration) since any
//! fixed moment, so that a router's build needs none of Tidecast's other crates.

mod gateway;
mod housemates;
pub mod ip;
pub mod membership;
pub mod message;
mod policy;
pub mod probe;
mod reader;
mod relay;
mod replicator;
mod skip_notice;
mod token_bucket;
mod tunnel;

use std::net::IpAddr;

pub use gateway::Gateway;
pub use housemates::Housemates;
pub use policy::{Policy, Rejection};
pub use reader::Malformed;
pub use relay::Relay;
pub use replicator::{Batch, Rates, Replicator, Traffic, Upstream};
pub use skip_notice::SkipNotice;
pub use tunnel::{Change, Flow, Tunnel};

/// The UDP port on which relays listen.
pub const PORT: u16 = 2268;

/// The bytes that a tunnel to or from this address adds to each packet: its IP, UDP and AMT headers.
pub fn overhead(address: IpAddr) -> usize {
    if address.is_ipv4() { 20 + 8 + 2 } else { 40 + 8 + 2 }
}
