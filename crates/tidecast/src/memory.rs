//! Fits a download into a limit on the process's memory, such as `ulimit -v`.

use anyhow::{Result, ensure};
use indicatif::BinaryBytes;
use rustix::process::{Resource, getrlimit};

/// The program, the blocks that may wait for a slow disk, and a decode of rows that are on it.
const LEAST: u64 = 144 << 20;
/// With channels, rows also gather in memory before they are written.
pub const FOR_CHANNELS: u64 = 256 << 20;

/// Returns whether there is enough for channels. It must be called before any thread starts.
pub fn fit_to_limit() -> Result<bool> {
    let limits = [Resource::As, Resource::Data].map(|resource| getrlimit(resource).current);
    let Some(limit) = limits.into_iter().flatten().min() else { return Ok(true) };
    ensure!(
        limit >= LEAST,
        "this process may use {} of memory, and a download needs {}",
        BinaryBytes(limit),
        BinaryBytes(LEAST)
    );
    share_one_heap();
    Ok(limit >= FOR_CHANNELS)
}

/// The C library would reserve 64 MiB of addresses for each thread, and leave none for a decode.
#[allow(unsafe_code, reason = "no library wraps this call")]
fn share_one_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes integers, and no other thread is allocating.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 1);
    }
}
