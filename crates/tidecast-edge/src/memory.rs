//! What an edge can hold under a limit on its memory, such as `ulimit -v`.

use std::thread;

use rustix::process::{Resource, getrlimit};
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::ids::ConsoleId;

use crate::Stats;

/// An edge with few consoles takes this much, and the second for each core, mostly to precode.
const LEAST: (u64, u64) = (256 << 20, 40 << 20);
/// That leaves room for so many revoked consoles, and each further one takes so many bytes at its peak.
const REVOKED: (u64, u64) = (20_000, 1000);
/// The stack of each thread that waits for the disk. A busy edge has dozens, and a limit counts all
/// of a stack, used or not.
pub(crate) const STACK_BYTES: usize = 512 << 10;

/// The memory that this process may use, if that is limited.
pub fn limit() -> Option<u64> {
    [Resource::As, Resource::Data].into_iter().filter_map(|it| getrlimit(it).current).min()
}

/// The least memory in which an edge runs. Each of its serving `threads` counts as a core.
pub fn least(threads: Option<usize>) -> u64 {
    let cores = thread::available_parallelism().map_or(1, |cores| cores.get());
    let cores = cores.max(threads.unwrap_or(0)) as u64;
    cores.saturating_mul(LEAST.1).saturating_add(LEAST.0)
}

/// How many revoked consoles fit in this process, if its memory is limited.
pub(crate) fn max_revoked(threads: Option<usize>) -> Option<usize> {
    (REVOKED.0 + limit()?.saturating_sub(least(threads)) / REVOKED.1).try_into().ok()
}

/// Refuses revocations that would abort some edge. Each edge holds them all, so the smallest decides.
pub(crate) fn check_room(
    consoles: &[ConsoleId],
    catalogue: &Catalogue,
    stats: &Stats,
) -> Result<(), String> {
    let limits = catalogue.edges.keys().filter_map(|&edge| Some((stats.max_revoked(edge)?, edge)));
    let Some((most, edge)) = limits.min() else { return Ok(()) };
    let new = consoles.iter().filter(|console| !catalogue.revoked.contains(*console)).count();
    if new > 0 && (catalogue.revoked.len() + new) as u64 > most {
        return Err(format!(
            "the limit on edge {edge}'s memory leaves room for {most} revoked consoles, and these \
             would pass that. Raise the limit, and restart that edge"
        ));
    }
    Ok(())
}
