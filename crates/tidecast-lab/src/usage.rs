//! What the kernel says that a process uses.

use std::collections::VecDeque;
use std::fs;
use std::io;
use std::time::Duration;

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity};

/// A host's load is averaged over this long.
const LOAD_WINDOW: Duration = Duration::from_secs(10);

/// Memory, in bytes.
pub(crate) struct Memory {
    /// Pages of its own: heap, stacks, and pages of the program that it has written to.
    pub private: u64,
    /// The most that it has had resident, shared pages included.
    pub peak_resident: u64,
    /// Resident pages that belong to files, whether on a disk or in memory.
    pub shared: u64,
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
            private: bytes("RssAnon:")?,
            peak_resident: bytes("VmHWM:")?,
            shared: bytes("RssFile:")? + bytes("RssShmem:")?,
        })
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

/// How busy the cores that this process may use have been. Time that a hypervisor took is busy.
#[derive(Default)]
pub(crate) struct HostLoad {
    /// The last window's readings: when, the idle ticks so far, and all ticks so far.
    readings: VecDeque<(Duration, [u64; 2])>,
    peak: Option<f64>,
}

impl HostLoad {
    pub fn measure(&mut self, now: Duration) -> io::Result<()> {
        let ticks = ticks(&fs::read_to_string("/proc/stat")?, &sched_getaffinity(None)?);
        self.add(now, ticks);
        Ok(())
    }

    fn add(&mut self, now: Duration, ticks: [u64; 2]) {
        self.readings.push_back((now, ticks));
        while self.readings.front().is_some_and(|&(at, _)| at + LOAD_WINDOW <= now) {
            self.peak = Some(self.peak.unwrap_or(0.0).max(self.latest()));
            self.readings.pop_front();
        }
    }

    /// The busy share of the busiest window, or of all the time if that was shorter.
    pub fn peak(&self) -> f64 {
        self.peak.unwrap_or_else(|| self.latest())
    }

    fn latest(&self) -> f64 {
        let Some(((_, first), (_, last))) = self.readings.front().zip(self.readings.back()) else {
            return 0.0;
        };
        let [idle, all] = [0, 1].map(|kind| last[kind].saturating_sub(first[kind]));
        all.saturating_sub(idle) as f64 / all.max(1) as f64
    }
}

/// The idle ticks and all ticks of some cores, from the text of /proc/stat.
fn ticks(stat: &str, cores: &CpuSet) -> [u64; 2] {
    let of_core = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ');
        fields.next()?.parse().ok().filter(|&core| core < CpuSet::MAX_CPU && cores.is_set(core))?;
        // User, nice, system, idle, I/O wait, two kinds of interrupt, and stolen.
        let times: Vec<u64> = fields.take(8).map_while(|field| field.parse().ok()).collect();
        Some([times.get(3..5)?.iter().sum(), times.iter().sum::<u64>()])
    };
    stat.lines().filter_map(of_core).fold([0; 2], |sum, core| [sum[0] + core[0], sum[1] + core[1]])
}

/// The cores that this process may use.
pub(crate) fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hosts_load_is_its_own_cores_busiest_window_with_stolen_time_counted() {
        let mut cores = CpuSet::new();
        cores.set(1);
        let (mut load, mut idle, mut stolen) = (HostLoad::default(), 0, 0);
        for second in 0..40 {
            *if (20..25).contains(&second) { &mut stolen } else { &mut idle } += 100;
            let stat = format!(
                "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 {second}000 0 0 0 0 0 0 0 0 0\n\
                 cpu1 0 0 0 {idle} 0 0 0 {stolen} 0 0\nintr 1 2\n"
            );
            load.add(Duration::from_secs(second), ticks(&stat, &cores));
        }
        assert_eq!(load.peak(), 0.5);
    }
}
