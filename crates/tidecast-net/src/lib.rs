//! Sockets for Tidecast: kernel source-specific multicast, or the fabric's.

use serde::{Deserialize, Serialize};

/// How a process reaches the network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase", deny_unknown_fields)]
pub enum Network {
    /// The kernel's own sockets and source-specific multicast.
    Kernel {
        /// The interface for multicast; by default, the route's.
        interface: Option<String>,
        /// The hop limit of multicast packets.
        ttl: u8,
    },
}
