//! What the kernel says that a process uses.

use std::fs;
use std::io;
use std::time::Duration;

use rustix::process::Pid;

/// Memory, in bytes.
pub(crate) struct Memory {
    /// Pages of its own: heap, stacks, and pages of the program that it has written to.
    pub private: u64,
    /// The most that it has had resident, shared pages included.
    pub peak_resident: u64,
    /// Resident pages that belong to files.
    file: u64,
}

impl Memory {
    pub fn of(pid: Pid) -> io::Result<Self> {
        let status = fs::read_to_string(format!("/proc/{}/status", pid.as_raw_pid()))?;
        let bytes = |name: &str| -> io::Result<u64> {
            let value = status.lines().find_map(|line| line.strip_prefix(name));
            let kibibytes = value.and_then(|value| value.split_whitespace().next()?.parse().ok());
            kibibytes.map(|k: u64| k << 10).ok_or(io::ErrorKind::InvalidData.into())
        };
        Ok(Self {
            private: bytes("RssAnon:")? + bytes("RssShmem:")?,
            peak_resident: bytes("VmHWM:")?,
            file: bytes("RssFile:")?,
        })
    }

    /// The kernel keeps no peak of private memory, but its resident peak shows a spike that
    /// fell between two readings.
    pub fn peak_private(&self) -> u64 {
        self.private.max(self.peak_resident.saturating_sub(self.file))
    }
}

/// User and kernel time of all of a process's threads so far.
pub(crate) fn cpu_time(pid: Pid) -> io::Result<Duration> {
    let stat = fs::read_to_string(format!("/proc/{}/stat", pid.as_raw_pid()))?;
    // The second field is the name, which may hold spaces. utime and stime are the 14th and 15th.
    let after_name = stat.rsplit_once(')').ok_or(io::ErrorKind::InvalidData)?.1;
    let times = after_name.split_whitespace().skip(11).take(2).map(str::parse::<u64>);
    let ticks: u64 = times.sum::<Result<_, _>>().map_err(io::Error::other)?;
    Ok(Duration::from_secs_f64(ticks as f64 / rustix::param::clock_ticks_per_second() as f64))
}

/// The cores that this process may use.
pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
