//! Hosts on loopback, and the processor time of threads.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

const FIRST_HOST: Ipv4Addr = Ipv4Addr::new(127, 0, 2, 1);
const PORT: u16 = 15_400;

pub fn loopback_hosts(count: u32) -> Vec<SocketAddr> {
    (0..count).map(|host| (Ipv4Addr::from_bits(FIRST_HOST.to_bits() + host), PORT).into()).collect()
}

/// The seconds used by each thread of this name, in the order in which they started.
pub fn threads_cpu(name: &str) -> io::Result<Vec<f64>> {
    let threads = std::fs::read_dir("/proc/self/task")?.flatten().map(|thread| thread.path());
    let named = threads.filter(|thread| {
        std::fs::read_to_string(thread.join("comm")).is_ok_and(|it| it.trim() == name)
    });
    named.map(|thread| cpu_seconds(&thread)).collect()
}

pub fn cpu_seconds(thread: &Path) -> io::Result<f64> {
    let stats = std::fs::read_to_string(thread.join("schedstat"))?;
    let nanos = stats.split(' ').next().and_then(|nanos| nanos.parse::<f64>().ok());
    Ok(nanos.ok_or(io::ErrorKind::InvalidData)? / 1e9)
}
