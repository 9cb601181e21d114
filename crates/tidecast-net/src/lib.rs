//! Sockets for Tidecast: kernel source-specific multicast, or the fabric's.
//!
//! Edges and consoles see only [`Socket`], and behave the same on either [`Network`].

mod attached;
pub mod frame;
mod kernel;
mod ports;
mod socket;
pub mod udp;
mod wait;

use std::net::SocketAddr;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tidecast_wire::time::Time;

pub use ports::FreePorts;
pub use socket::{Datagram, MulticastPath, Socket, SocketCounters};
pub use wait::Waker;

/// Reads `CLOCK_BOOTTIME`, which never goes back, and counts while the process is stopped or the
/// machine is suspended. A hypervisor that pauses the machine can stop it.
pub fn now() -> Time {
    let reading = clock_gettime(ClockId::Boottime);
    Time(Duration::new(reading.tv_sec as u64, reading.tv_nsec as u32))
}

/// What carries packets between edges and consoles.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Network {
    /// The kernel's UDP and source-specific multicast.
    Kernel {
        /// Where groups are joined and sent to. Without one, a console joins on the interface that
        /// leads to the edges, and an edge leaves the choice to the routing table.
        interface: Option<String>,
        /// The hop limit of multicast packets.
        ttl: u8,
    },
    /// A simulated network, reached through the fabric node on this machine.
    Fabric(Attachment),
}

impl Default for Network {
    fn default() -> Self {
        Self::Kernel { interface: None, ttl: 32 }
    }
}

/// Where a process plugs into the fabric.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Attachment {
    /// The loopback address of this machine's fabric node.
    pub node: SocketAddr,
    /// Tells this fabric's frames from those of another that used the same port.
    pub fabric: u32,
    /// A console's line. Without one it is lent any that is free. Edges have none.
    pub line: Option<u32>,
}
