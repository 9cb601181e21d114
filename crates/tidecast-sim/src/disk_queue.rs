//! What waits for a console's drive: the jobs of the application's thread, and the steps of the decoding one.

use std::collections::VecDeque;

use tidecast_console::access_pattern::Backlog;
use tidecast_disk::{Files, Step};
use tidecast_fabric::{DriveCounters, ScaledDrive};
use tidecast_receiver::DiskSpeed;
use tidecast_wire::code::Generation;
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::time::Time;

pub(crate) struct DiskQueue {
    files: Files,
    /// The library's own, which counts bytes at their real size.
    backlog: Backlog,
    scale: f64,
    /// Each with its bytes, and when it came.
    jobs: VecDeque<(Job, usize, Time)>,
    /// When the application's thread is free, and the bytes that it has written by then.
    writing: (Time, Option<usize>),
    steps: VecDeque<Step>,
    decoder_free: Time,
}

pub(crate) enum Job {
    Keep(Generation),
    KeepSwept(Generation),
    Write(BlockIndex),
    Decode(Generation),
}

impl DiskQueue {
    pub fn new(drive: ScaledDrive, layout: Layout) -> Self {
        let (files, mut backlog) = (Files::new(drive, layout), Backlog::default());
        backlog.set_slow_disk(files.speed().is_some_and(|speed| speed.is_slow));
        let (jobs, writing, steps, decoder_free) = Default::default();
        Self { files, backlog, scale: drive.scale, jobs, writing, steps, decoder_free }
    }

    pub fn speed(&self) -> Option<DiskSpeed> {
        self.files.speed()
    }

    pub fn submit(&mut self, now: Time, job: Job, bytes: usize) {
        self.backlog.queued(self.real(bytes));
        self.jobs.push_back((job, bytes, now));
    }

    /// Lets both threads work until `now`, and tells `decode` of each generation whose turn has come.
    pub fn advance(&mut self, now: Time, mut decode: impl FnMut(Generation)) {
        while self.writing.0 <= now {
            if let Some(bytes) = self.writing.1.take() {
                self.backlog.written(self.writing.0, self.real(bytes));
            }
            let Some((job, bytes, came)) = self.jobs.pop_front() else { break };
            if let Job::Decode(generation) = job {
                decode(generation);
            }
            self.writing = (self.write(job, bytes, came), Some(bytes));
        }
        if !self.is_decoding(now) {
            let steps = self.files.decode_fresh();
            self.add_steps(now, steps);
        }
        while let Some(step) = self.steps.pop_front_if(|_| self.decoder_free <= now) {
            self.decoder_free = Time(self.files.perform(self.decoder_free.0, step));
        }
    }

    /// `held` is the share of the generation's blocks that the file has.
    pub fn begin_decode(&mut self, now: Time, generation: Generation, held: f64) {
        self.add_steps(now, self.files.decode(generation, held));
    }

    pub fn is_decoding(&self, now: Time) -> bool {
        !self.steps.is_empty() || self.decoder_free > now
    }

    /// The cap and the pause that keep the download to the pace of its drive.
    pub fn restraint(&self) -> (Option<u64>, bool) {
        (
            self.backlog.cap_bps().map(|bps| (bps as f64 / self.scale) as u64),
            self.backlog.is_paused(),
        )
    }

    /// The download has every block. Returns when its file is written and checked, and what the drive has then served.
    pub fn finish(mut self, now: Time) -> (Time, DriveCounters) {
        while let Some((job, bytes, came)) = self.jobs.pop_front() {
            self.writing.0 = self.write(job, bytes, came);
        }
        let (steps, written) =
            ([self.files.decode_late(), self.files.confirm()].concat(), now.max(self.writing.0));
        let confirmed = steps.into_iter().fold(written.0, |at, step| self.files.perform(at, step));
        (Time(confirmed), self.files.counters())
    }

    fn write(&mut self, job: Job, bytes: usize, came: Time) -> Time {
        let begins = self.writing.0.max(came).0;
        Time(match job {
            Job::Keep(generation) => self.files.keep_row(begins, generation, bytes),
            Job::KeepSwept(generation) => self.files.keep_swept_row(begins, generation, bytes),
            Job::Write(block) => self.files.write_block(begins, block),
            Job::Decode(_) => begins,
        })
    }

    fn add_steps(&mut self, now: Time, steps: Vec<Step>) {
        if self.steps.is_empty() && !steps.is_empty() {
            self.decoder_free = self.decoder_free.max(now);
        }
        self.steps.extend(steps);
    }

    fn real(&self, bytes: usize) -> usize {
        (bytes as f64 * self.scale) as usize
    }
}
