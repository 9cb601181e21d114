//! Servers that end with the benchmark, and the cores and memory that programs get.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::{Condvar, Mutex};

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use xshell::Cmd;

/// It is killed when this is dropped.
pub struct Daemon(Child);

impl Daemon {
    pub fn start(command: Cmd<'_>, log: &Path) -> Result<Self> {
        let (mut command, log) = (Command::from(command), File::create(log)?);
        let child = command.stdout(log.try_clone()?).stderr(log).spawn();
        Ok(Self(child.with_context(|| format!("cannot start {command:?}"))?))
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// The cores that no measurement is using.
pub struct Cores {
    count: usize,
    free: Mutex<Vec<usize>>,
    returned: Condvar,
}

/// Cores that go back when this is dropped.
pub struct Lease<'a> {
    from: &'a Cores,
    pub cores: Vec<usize>,
}

impl Cores {
    pub fn of_this_process() -> Result<Self> {
        let allowed = sched_getaffinity(None)?;
        let free: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect();
        Ok(Self { count: free.len(), free: Mutex::new(free), returned: Condvar::new() })
    }

    /// Sets a share of the cores aside for good. One core alone is shared.
    pub fn reserve(&mut self, one_in: usize) -> Vec<usize> {
        let free = self.free.get_mut().unwrap();
        let kept = self.count - self.count.div_ceil(one_in);
        let reserved = free[kept..].to_vec();
        self.count = kept.max(1);
        free.truncate(self.count);
        reserved
    }

    /// Lets each core be leased so many times at once.
    pub fn share(&mut self, times: usize) {
        let free = self.free.get_mut().unwrap();
        *free = free.repeat(times);
    }

    /// Waits for that many, or for all if there are fewer.
    pub fn lease(&self, wanted: usize) -> Lease<'_> {
        let wanted = wanted.min(self.count);
        let free = self.free.lock().unwrap();
        let mut free = self.returned.wait_while(free, |free| free.len() < wanted).unwrap();
        Lease { from: self, cores: free.drain(..wanted).collect() }
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        self.from.free.lock().unwrap().append(&mut self.cores);
        self.from.returned.notify_all();
    }
}

/// Keeps this thread, and whatever it starts, on those cores.
pub fn pin(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    Ok(sched_setaffinity(None, &set)?)
}

/// A control group below this process's own, which bounds its members' memory and page cache together.
pub struct MemoryLimit(PathBuf);

impl MemoryLimit {
    pub fn new(bytes: u64) -> Result<Self> {
        let own = fs::read_to_string("/proc/self/cgroup")?;
        let after = |marker| own.lines().find_map(|line| Some(line.split_once(marker)?.1));
        let (parent, setting) = match (after(":memory:"), after("0::")) {
            (Some(path), _) => (format!("/sys/fs/cgroup/memory{path}"), "memory.limit_in_bytes"),
            (None, path) => (format!("/sys/fs/cgroup{}", path.unwrap_or("")), "memory.max"),
        };
        let group = Self(format!("{parent}/console-{:08x}", rand::random::<u32>()).into());
        fs::create_dir(&group.0)
            .and_then(|()| fs::write(group.0.join(setting), bytes.to_string()))
            .with_context(|| format!("cannot limit memory in a control group below {parent}"))?;
        Ok(group)
    }

    /// A process joins by writing its ID here.
    pub fn members(&self) -> PathBuf {
        self.0.join("cgroup.procs")
    }
}

impl Drop for MemoryLimit {
    fn drop(&mut self) {
        let _ = fs::remove_dir(&self.0);
    }
}
