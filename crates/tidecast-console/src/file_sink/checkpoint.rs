//! Syncs the data and then claims it in the record, on a thread of its own.

use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, mem, panic};

use super::page_cache;
use super::record::{Claim, Record};
use super::work_file::{WorkFile, naming};
use crate::ProvenBlock;

/// About as much of the download as a power cut can cost.
const INTERVAL: Duration = Duration::from_millis(500);
/// Past this the download waits for the disk, which is then 1 GiB of the largest blocks behind.
const MAX_UNCLAIMED: usize = 4096;

pub struct Checkpoints {
    data: Arc<WorkFile>,
    record: Arc<Record>,
    unclaimed: Vec<Claim>,
    running: Option<JoinHandle<io::Result<()>>>,
    last_started: Instant,
    /// Whether synced data leaves the page cache.
    pub bypasses_cache: bool,
}

impl Checkpoints {
    pub fn new(data: Arc<WorkFile>, record: Arc<Record>) -> Self {
        let (unclaimed, last_started) = (Vec::new(), Instant::now());
        Self { data, record, unclaimed, running: None, last_started, bypasses_cache: false }
    }

    /// Notes a block that was written. An error is that of an earlier checkpoint.
    pub fn add(&mut self, block: &ProvenBlock) -> io::Result<()> {
        self.unclaimed.push(Claim::new(block));
        let idle = self.running.as_ref().is_none_or(JoinHandle::is_finished);
        let due = idle && self.last_started.elapsed() >= INTERVAL;
        if due || self.unclaimed.len() >= MAX_UNCLAIMED { self.start() } else { Ok(()) }
    }

    /// Returns once every block so far is synced and claimed.
    pub fn flush(&mut self) -> io::Result<()> {
        if !self.unclaimed.is_empty() {
            self.start()?;
        }
        self.wait()
    }

    fn start(&mut self) -> io::Result<()> {
        // A failed sync may have dropped these blocks' pages too, so it drops their claims.
        let claims = mem::take(&mut self.unclaimed);
        self.wait()?;
        let (data, record, releases) =
            (self.data.clone(), self.record.clone(), self.bypasses_cache);
        self.last_started = Instant::now();
        self.running = Some(thread::Builder::new().name("checkpoint".into()).spawn(move || {
            data.check_in_place()?;
            data.file().sync_data().map_err(naming("can't sync", data.path()))?;
            if releases {
                page_cache::release(data.file());
            }
            record.claim(&claims).map_err(naming("can't write", record.0.path()))
        })?);
        Ok(())
    }

    fn wait(&mut self) -> io::Result<()> {
        let Some(running) = self.running.take() else { return Ok(()) };
        running.join().unwrap_or_else(|cause| panic::resume_unwind(cause))
    }
}
