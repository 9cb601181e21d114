//! Fits a process into a limit on its memory, such as `ulimit -v`. Call this before any thread starts.

use anyhow::{Result, ensure};
use indicatif::BinaryBytes;
use tidecast_console::Line;
use tidecast_edge::memory;
use tidecast_trust::units::Size;

/// The program, the blocks that may wait for a slow disk, and a decode of rows that are on it.
const LEAST: u64 = 144 << 20;
/// With channels, rows also gather in memory before they are written.
pub const FOR_CHANNELS: u64 = 256 << 20;
/// The C library would reserve 64 MiB of addresses for each thread's heap, and leave none for a
/// generation. It gets one heap for so much of the limit.
const FOR_A_HEAP: u64 = 1 << 30;

/// Offers downloads any `extra` memory, and returns whether they have enough for channels.
pub fn fit_download(extra: Option<Size>) -> Result<bool> {
    let Some(Size(extra)) = extra else { return Ok(fit("a download", LEAST)? >= FOR_CHANNELS) };
    Line::of_process().offer_memory(extra);
    fit("a download with that --extra-memory", FOR_CHANNELS.saturating_add(extra)).map(|_| true)
}

pub fn fit_edge(threads: Option<usize>) -> Result<()> {
    fit("an edge with these cores", memory::least(threads)).map(drop)
}

/// Returns the limit, unless that is under the `least` that this `user` needs.
fn fit(user: &str, least: u64) -> Result<u64> {
    let Some(limit) = memory::limit() else { return Ok(u64::MAX) };
    ensure!(
        limit >= least,
        "this process may use {} of memory, and {user} needs {}",
        BinaryBytes(limit),
        BinaryBytes(least)
    );
    share_heaps((limit / FOR_A_HEAP).clamp(1, 1024) as i32);
    Ok(limit)
}

#[allow(unsafe_code, reason = "no library wraps this call")]
fn share_heaps(most: i32) {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes integers, and no other thread is allocating.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, most);
    }
}
