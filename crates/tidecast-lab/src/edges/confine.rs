//! Which cores an edge's process may run on.

use std::{fs, io};

use rustix::io::Errno;
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Gives all of a process's threads the first so many of the lab's own cores.
pub(super) fn confine(process: Pid, cores: usize) -> io::Result<()> {
    let (own, mut allowed) = (sched_getaffinity(None)?, CpuSet::new());
    (0..CpuSet::MAX_CPU)
        .filter(|&core| own.is_set(core))
        .take(cores)
        .for_each(|it| allowed.set(it));
    for thread in fs::read_dir(format!("/proc/{}/task", process.as_raw_pid()))? {
        let id = thread?.file_name().to_str().and_then(|name| Pid::from_raw(name.parse().ok()?));
        match sched_setaffinity(Some(id.ok_or(io::ErrorKind::InvalidData)?), &allowed) {
            // The thread has just ended.
            Err(Errno::SRCH) => {}
            result => result?,
        }
    }
    Ok(())
}
