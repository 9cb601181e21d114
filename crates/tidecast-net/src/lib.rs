//! Sockets and the clock, on Linux.
//!
//! Edges and consoles open a [`Socket`] through [`Sockets`], so that a lab can give them another
//! [`Transport`] than the kernel's.

mod deadline;
mod kernel;
mod socket;
mod transport;

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tidecast_wire::time::Time;

pub use kernel::{KernelSockets, has_route, own_addresses, run_watchdog, use_watchdog};
pub use socket::{Datagram, MulticastPath, NetworkId, Socket, SocketCounters};
pub use tidecast_profile::{Attachment, Network};
pub use tidecast_udp::{self as udp, Waker};
pub use transport::{Sockets, Transport};

/// Reads `CLOCK_BOOTTIME`, which never goes back, and counts while the process is stopped or the
/// machine is suspended. A hypervisor that pauses the machine can stop it.
pub fn now() -> Time {
    let reading = clock_gettime(ClockId::Boottime);
    Time(Duration::new(reading.tv_sec as u64, reading.tv_nsec as u32))
}
