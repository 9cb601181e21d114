//! What an edge can hold under a limit on its memory, such as `ulimit -v`.

use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use rustix::process::{Resource, getrlimit};
use tidecast_fleet::{MemoryLimit, SpareMemory};

use crate::context::Context;

/// An edge with few consoles takes this much, and the second for each core, mostly to precode.
const LEAST: (u64, u64) = (256 << 20, 40 << 20);
/// That leaves room for so many consoles, and each further one takes so many bytes.
const CONSOLES: (u64, u64) = (1000, 30_000);
/// The memory of a machine that hides its own, as systemd's `ProcSubset` does.
const ASSUMED_MACHINE: u64 = 8 << 30;
/// The stack of each thread that waits for the disk. A busy edge has dozens, and a limit counts all
/// of a stack, used or not.
pub(crate) const STACK_BYTES: usize = 512 << 10;
/// The addresses that a history must leave for stacks, and for the consoles that one entry names.
const KEPT_ADDRESSES: u64 = 24 << 20;
/// How often the crowd and the history learn what the other takes.
const SHARE_EVERY: Duration = Duration::from_millis(100);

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

/// The limit on an edge, if it or its control group has one.
pub(crate) fn of_edge(threads: Option<usize>) -> Option<MemoryLimit> {
    let spare = |limit: u64| SpareMemory(limit.saturating_sub(least(threads)));
    Some(MemoryLimit {
        spare: spare(limit().into_iter().chain(own_group_limit()).min()?),
        // The least is a count of addresses, and a control group counts only the pages that are used.
        most_borne: limit().map(|limit| spare(limit).most_borne()),
        left: || {
            let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
            let [addresses, data] = [Resource::As, Resource::Data].map(|it| getrlimit(it).current);
            left(&status, addresses, data, own_group_limit())
        },
    })
}

/// What a process with this `status` has left under the nearest of its limits.
fn left(status: &str, addresses: Option<u64>, data: Option<u64>, group: Option<u64>) -> u64 {
    let under = |(limit, field, kept): (Option<u64>, &str, u64)| {
        Some(limit?.saturating_sub(bytes_in(status, field)? + kept))
    };
    let limits = [
        (addresses, "VmSize:", KEPT_ADDRESSES),
        (data, "VmData:", KEPT_ADDRESSES),
        (group, "RssAnon:", 0),
    ];
    limits.into_iter().filter_map(under).min().unwrap_or(u64::MAX)
}

/// A figure in one of the kernel's tables of memory.
fn bytes_in(table: &str, field: &str) -> Option<u64> {
    let kib = table.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB"))?;
    Some(kib.trim().parse::<u64>().ok()? * 1024)
}

/// How many consoles an edge takes if its config does not say.
pub(crate) fn default_connections(limit: Option<MemoryLimit>) -> u64 {
    connections_within(machine_bytes(), limit.map(|it| it.spare))
}

/// What titles may take of the page cache: all that the edge itself does not, less a sixteenth for the system.
pub(crate) fn page_cache_room() -> u64 {
    let all = own_group_limit().unwrap_or(u64::MAX).min(machine_bytes());
    let own = bytes_in(&fs::read_to_string("/proc/self/status").unwrap_or_default(), "RssAnon:");
    (all - all / 16).saturating_sub(own.unwrap_or(0))
}

fn machine_bytes() -> u64 {
    let table = fs::read_to_string("/proc/meminfo").unwrap_or_default();
    bytes_in(&table, "MemTotal:").unwrap_or(ASSUMED_MACHINE)
}

/// Half of the machine's memory is left for titles in the page cache.
fn connections_within(machine_bytes: u64, spare: Option<SpareMemory>) -> u64 {
    let half = SpareMemory(machine_bytes / 2);
    spare.into_iter().fold(max_connections(half, 0), |most, it| most.min(max_connections(it, 0)))
}

/// How many consoles fit beside a history of this footprint.
pub(crate) fn max_connections(spare: SpareMemory, footprint: u64) -> u64 {
    CONSOLES.0 + spare.beside(footprint) / CONSOLES.1
}

/// Keeps the crowd and the history each to what the other leaves of the spare memory. A config that `is_set` to a
/// number of consoles takes so many all the same.
pub(crate) async fn keep_shared(context: Context, spare: SpareMemory, is_set: bool) {
    let Context { fleet, shared, stats, .. } = context;
    loop {
        if !is_set {
            // A feed is copied as it changes.
            let feed = 2 * stats.links.feed().bytes();
            shared.set_room_for(max_connections(spare, fleet.footprint() + feed));
        }
        fleet.note_crowd(stats.connections.get().saturating_sub(CONSOLES.0) * CONSOLES.1).await;
        tokio::time::sleep(SHARE_EVERY).await;
    }
}

fn own_group_limit() -> Option<u64> {
    group_limit(&fs::read_to_string("/proc/self/cgroup").ok()?, "/sys/fs/cgroup".as_ref())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_limit_is_held_against_what_it_counts() {
        let status = "VmSize:\t  409600 kB\nVmData:\t  204800 kB\nRssAnon:\t   30720 kB\n";
        let limit = Some(512 << 20);
        let limits = [(limit, None, None), (None, limit, None), (None, None, limit)];
        let mib = limits.map(|(addresses, data, group)| left(status, addresses, data, group) >> 20);
        assert_eq!(mib, [88, 288, 482]);
    }

    #[test]
    fn a_crowd_gets_only_what_the_history_leaves() {
        let footprints = [0, 48 << 20, (48 << 20) + 150_000_000, 1 << 30];
        let most = footprints.map(|it| max_connections(SpareMemory(300_000_000), it));
        assert_eq!(most, [11_000, 11_000, 6000, 1000]);
    }

    #[test]
    fn connections_follow_the_machines_memory_or_any_lower_limit() {
        let limits = [(6, None), (60, None), (60, Some(3)), (6, Some(30))];
        let most = limits.map(|(machine, spare): (u64, Option<u64>)| {
            connections_within(
                machine * 10_u64.pow(9),
                spare.map(|it| SpareMemory(it * 10_u64.pow(9))),
            )
        });
        assert_eq!(most, [101_000, 1_001_000, 101_000, 101_000]);
    }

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
