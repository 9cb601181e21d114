//! Moves a crowd's memory into huge pages.
//!
//! A member is touched once in 10 s, so the processor must look up each of its pages afresh. An
//! allocator that asked for huge pages would cost every small edge memory. This has the kernel
//! collapse only heaps that are already filled, which takes Linux 6.1. See `journal/key-slots.md`.

use std::fs;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use crate::Stats;

const HUGE_PAGE: usize = 2 << 20;
/// Fewer consoles cost too little for it to matter.
const CROWD: u64 = 5000;
const INTERVAL: Duration = Duration::from_secs(3);
/// The `libc` crate has this only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;

/// Collapses the heaps whenever the crowd has grown.
pub(crate) async fn follow_crowd(stats: Arc<Stats>) {
    // The call would override the operator's choice.
    let setting = fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled");
    if !setting.is_ok_and(|it| it.contains("[always]") || it.contains("[madvise]")) {
        return;
    }
    let mut next = CROWD;
    loop {
        tokio::time::sleep(INTERVAL).await;
        let connections = stats.connections.get();
        if connections >= next {
            next = connections + connections / 32;
            let _ = tokio::task::spawn_blocking(collapse_heaps).await;
        }
    }
}

#[allow(unsafe_code, reason = "no library wraps this advice")]
fn collapse_heaps() {
    for heap in filled_heaps(&fs::read_to_string("/proc/self/smaps").unwrap_or_default()) {
        // One at a time, since the call stops at the first page that it can't collapse.
        for page in heap.start.div_ceil(HUGE_PAGE)..heap.end / HUGE_PAGE {
            let start = std::ptr::without_provenance_mut(page * HUGE_PAGE);
            // SAFETY: it changes no byte, and merely fails where nothing is mapped any more.
            unsafe { libc::madvise(start, HUGE_PAGE, MADV_COLLAPSE) };
        }
    }
}

/// The mappings that are over half filled with anonymous memory.
fn filled_heaps(smaps: &str) -> Vec<Range<usize>> {
    let mut mapping = 0..0;
    let filled = |line: &str| {
        let mut words = line.split_whitespace();
        let first = words.next()?;
        if let Some((start, end)) = first.split_once('-') {
            mapping =
                usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
        }
        let kib: usize = words.next().filter(|_| first == "Anonymous:")?.parse().ok()?;
        (2 * 1024 * kib > mapping.len()).then(|| mapping.clone())
    };
    smaps.lines().filter_map(filled).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_file_nor_a_sparse_stack_is_collapsed() {
        let smaps = "\
400000-c00000 r-xp 00000000 fe:01 42 /usr/bin/an-edge\nRss: 8192 kB\nAnonymous: 0 kB\n\
1000000-1800000 rw-p 00000000 00:00 0\nRss: 8000 kB\nAnonymous: 8000 kB\nVmFlags: rd wr\n\
2000000-2800000 rw-p 00000000 00:00 0 [stack]\nSize: 8192 kB\nAnonymous: 132 kB\n\
3000000-3400000 rw-p 00000000 00:00 0 [heap]\nAnonymous: 4096 kB\n";
        assert_eq!(filled_heaps(smaps), [0x100_0000..0x180_0000, 0x300_0000..0x340_0000]);
    }
}
