//! Makes a lab console's storage take as long as a real file on its drive would.

use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use tidecast_console::access_pattern::DiskSpeed;
use tidecast_console::{Generation, Layout, ReceivedRow};
use tidecast_disk::{Files, Step};
use tidecast_fabric::ScaledDrive;
use tidecast_wire::ids::BlockIndex;

use super::event_log::LogEntry;
use super::recorder::Recorder;

/// How often long work is logged.
const PROGRESS: Duration = Duration::from_secs(1);
/// A thread sleeps once it is this far ahead of the model.
const SLEEP: Duration = Duration::from_millis(2);

#[derive(Clone)]
pub(super) struct Disk {
    pub speed: Option<DiskSpeed>,
    files: Arc<Mutex<Files>>,
    began: Instant,
    recorder: Recorder,
}

impl Disk {
    pub fn new(drive: ScaledDrive, layout: Layout, recorder: Recorder) -> Self {
        let files = Files::new(drive, layout);
        Self {
            speed: files.speed(),
            files: Arc::new(files.into()),
            began: Instant::now(),
            recorder,
        }
    }

    pub fn keep(&self, row: &ReceivedRow) {
        let done = self.files().keep_row(self.began.elapsed(), row.generation, row.bytes.len());
        self.wait_until(done);
    }

    pub fn write(&self, block: BlockIndex) {
        let done = self.files().write_block(self.began.elapsed(), block);
        self.wait_until(done);
    }

    /// `held` is the share of the generation's blocks that the console has.
    pub fn decode(&self, generation: Generation, held: f64) {
        let steps = self.files().decode(generation, held);
        self.perform(steps);
    }

    pub fn confirm(&self) {
        let steps = self.files().confirm();
        self.perform(steps);
    }

    /// It keeps to the model's clock, so that late wakes don't add up.
    fn perform(&self, steps: Vec<Step>) {
        let [mut now, mut logged] = [self.began.elapsed(); 2];
        for step in steps {
            now = self.files().perform(now, step);
            self.wait_until(now);
            if now >= logged + PROGRESS {
                self.recorder.note(&LogEntry::DiskProgress);
                logged = now;
            }
        }
    }

    fn wait_until(&self, done: Duration) {
        let ahead = done.saturating_sub(self.began.elapsed());
        if ahead >= SLEEP {
            thread::sleep(ahead);
        }
    }

    fn files(&self) -> MutexGuard<'_, Files> {
        self.files.lock().expect("no holder panics")
    }
}
