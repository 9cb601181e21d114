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

/// Reads `CLOCK_BOOTTIME`, which never goes back and counts through pauses.
pub fn now() -> tidecast_proto::time::Time {
    let reading = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
    let since_boot = std::time::Duration::new(reading.tv_sec as u64, reading.tv_nsec as u32);
    tidecast_proto::time::Time(since_boot)
}
