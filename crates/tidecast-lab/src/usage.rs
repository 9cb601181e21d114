//! What the kernel says that a process uses.

use std::collections::VecDeque;
use std::fs;
use std::io;
use std::time::Duration;

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity};
use tidecast_report::record::STEAL_WINDOW;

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

/// How the cores that this process may use have spent their time.
#[derive(Default)]
pub(crate) struct HostLoad {
    /// Time that a hypervisor took is busy too.
    pub busy: PeakShare,
    pub stolen: PeakShare,
}

/// The largest share of all ticks that one kind of tick had, over a window of time.
#[derive(Default)]
pub(crate) struct PeakShare {
    /// The last window's readings: when, the ticks of that kind so far, and all ticks so far.
    readings: VecDeque<(Duration, [u64; 2])>,
    peak: Option<f64>,
}

impl HostLoad {
    pub fn measure(&mut self, now: Duration) -> io::Result<()> {
        let ticks = ticks(&fs::read_to_string("/proc/stat")?, &sched_getaffinity(None)?);
        self.add(now, ticks);
        Ok(())
    }

    fn add(&mut self, now: Duration, [idle, stolen, all]: [u64; 3]) {
        self.busy.add(now, LOAD_WINDOW, [all - idle, all]);
        self.stolen.add(now, STEAL_WINDOW, [stolen, all]);
    }
}

impl PeakShare {
    fn add(&mut self, now: Duration, window: Duration, ticks: [u64; 2]) {
        self.readings.push_back((now, ticks));
        while self.readings.front().is_some_and(|&(at, _)| at + window <= now) {
            self.peak = Some(self.peak.unwrap_or(0.0).max(self.latest()));
            self.readings.pop_front();
        }
    }

    /// The share in the worst window, or over all the time if that was shorter.
    pub fn peak(&self) -> f64 {
        self.peak.unwrap_or_else(|| self.latest())
    }

    fn latest(&self) -> f64 {
        let Some(((_, first), (_, last))) = self.readings.front().zip(self.readings.back()) else {
            return 0.0;
        };
        let [some, all] = [0, 1].map(|kind| last[kind].saturating_sub(first[kind]));
        some as f64 / all.max(1) as f64
    }
}

/// The idle ticks, the stolen ticks and all ticks of some cores, from the text of /proc/stat.
fn ticks(stat: &str, cores: &CpuSet) -> [u64; 3] {
    let of_core = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ');
        fields.next()?.parse().ok().filter(|&core| core < CpuSet::MAX_CPU && cores.is_set(core))?;
        // User, nice, system, idle, I/O wait, two kinds of interrupt, and stolen.
        let times: Vec<u64> = fields.take(8).map_while(|field| field.parse().ok()).collect();
        Some([times.get(3..5)?.iter().sum(), *times.get(7)?, times.iter().sum::<u64>()])
    };
    let cores = stat.lines().filter_map(of_core);
    cores.fold([0; 3], |sum, core| std::array::from_fn(|kind| sum[kind] + core[kind]))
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
        assert_eq!((load.busy.peak(), load.stolen.peak()), (0.5, 1.0));
    }
}
