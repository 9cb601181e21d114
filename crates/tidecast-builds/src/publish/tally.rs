//! The progress of a publisher's threads.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Hears, on any thread, how many bytes of a task are done and how many it has.
pub type Report<'a> = &'a (dyn Fn(Task, u64, u64) + Sync);

/// What a publisher is doing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Task {
    /// Reading a folder.
    Hashing,
    /// Making the full title.
    Compressing,
    /// Reading the build that a patch starts from.
    Indexing,
    /// Making a patch.
    Patching,
}

pub struct Tally<'a> {
    report: Report<'a>,
    task: Task,
    done: AtomicU64,
    total: u64,
}

impl<'a> Tally<'a> {
    pub fn new(report: Report<'a>, task: Task, total: u64) -> Self {
        Self { report, task, done: AtomicU64::new(0), total }
    }

    pub fn add(&self, bytes: u64) {
        (self.report)(self.task, self.done.fetch_add(bytes, Relaxed) + bytes, self.total);
    }
}
