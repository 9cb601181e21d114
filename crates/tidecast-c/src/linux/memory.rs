//! Fits a download into what its application has left under a limit such as `ulimit -v`.
//!
//! A download that would only run out of memory is refused before it begins.

use std::fs;

use rustix::process::{Resource, getrlimit};

use super::reserve::{self, RESERVE};
use crate::status::{Result, Status};

/// The blocks that may wait for a slow disk, and the reserve.
const LEAST: u64 = 128 << 20;
/// With channels, rows also gather in memory before they are written.
const FOR_CHANNELS: u64 = (240 << 20) + RESERVE as u64;
/// glibc would reserve 64 MiB of addresses for each thread's heap. It gets one heap for so much room.
const FOR_A_HEAP: u64 = 1 << 30;

/// Returns whether there is room for channels, beside what the application has `offered` for rows.
pub fn fit(offered: u64) -> Result<bool> {
    let addresses = left(Resource::As, "VmSize:");
    let Some(room) = addresses.into_iter().chain(left(Resource::Data, "VmData:")).min() else {
        return Ok(true);
    };
    let room = room + reserve::taken() as u64;
    if room < LEAST {
        let (room, least) = (room >> 20, LEAST >> 20);
        let why =
            format!("this process may take {room} MiB more memory, and a download needs {least}");
        return Err(Status::NoMemory.because(why));
    }
    if let Some(addresses) = addresses {
        share_heaps((addresses.saturating_sub(offered) / FOR_A_HEAP).clamp(1, 1024) as i32);
    }
    Ok(room >= FOR_CHANNELS.saturating_add(offered))
}

/// With no `/proc`, all of the limit counts as left.
fn left(limit: Resource, field: &str) -> Option<u64> {
    let limit = getrlimit(limit).current?;
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let used = status.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"));
    Some(limit.saturating_sub(used.and_then(|kib| kib.trim().parse().ok()).unwrap_or(0) * 1024))
}

#[cfg_attr(not(target_env = "gnu"), allow(unused_variables, reason = "only glibc has such heaps"))]
fn share_heaps(most: i32) {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes integers, and sets one under the allocator's lock.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, most);
    }
}
