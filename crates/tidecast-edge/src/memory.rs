//! What an edge can hold under a limit on its memory, such as `ulimit -v`.

use std::path::Path;
use std::{fs, thread};

use rustix::process::{Resource, getrlimit};
use tidecast_fleet::SpareMemory;
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::ids::ConsoleId;

use crate::Stats;

/// An edge with few consoles takes this much, and the second for each core, mostly to precode.
const LEAST: (u64, u64) = (256 << 20, 40 << 20);
/// That leaves room for so many consoles, and each further one takes so many bytes.
const CONSOLES: (u64, u64) = (1000, 30_000);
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

/// The memory that an edge has beyond the least, if it or its control group has a limit.
pub(crate) fn spare(threads: Option<usize>) -> Option<SpareMemory> {
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let limit = limit().into_iter().chain(group_limit(&groups, "/sys/fs/cgroup".as_ref())).min()?;
    Some(SpareMemory(limit.saturating_sub(least(threads))))
}

pub(crate) fn max_connections(spare: SpareMemory) -> u64 {
    CONSOLES.0 + spare.0 / CONSOLES.1
}

/// The lowest limit of a process's control groups and those above them.
fn group_limit(groups: &str, root: &Path) -> Option<u64> {
    let lowest = |line: &str| {
        let (root, file, group) = match line.split_once(':')?.1.split_once(":/")? {
            ("", group) => (root.to_owned(), "memory.max", group),
            ("memory", group) => (root.join("memory"), "memory.limit_in_bytes", group),
            _ => return None,
        };
        let read = |it| fs::read_to_string(root.join(it).join(file)).ok()?.trim().parse().ok();
        // Version 1 gives a huge number for no limit.
        Path::new(group).ancestors().filter_map(read).filter(|limit| *limit < 1 << 60).min()
    };
    groups.lines().filter_map(lowest).min()
}

/// Refuses revocations that would stop some edge during an upgrade, since a leader of 0.5 does not judge room.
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_above_a_control_group_counts() {
        let root = tempfile::tempdir().unwrap();
        for (file, limit) in [
            ("a/memory.max", "700\n"),
            ("a/b/memory.max", "max\n"),
            ("a/b/c/memory.max", "900\n"),
            ("memory/memory.limit_in_bytes", "9223372036854771712\n"),
            ("memory/d/memory.limit_in_bytes", "500\n"),
        ] {
            let path = root.path().join(file);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, limit).unwrap();
        }
        let limits = ["0::/a/b/c\n", "0::/\n", "5:cpu:/a\n4:memory:/d\n", "4:memory:/e\n"];
        assert_eq!(
            limits.map(|it| group_limit(it, root.path())),
            [Some(700), None, Some(500), None]
        );
    }
}
