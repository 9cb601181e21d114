//! The threads that write and sync rows soon after they come, whichever sink they are for.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::time::Duration;

use tidecast_threads::{Stack, Task};

use super::region_file::RegionFile;

/// How often rows that have waited are written, and those that were written are synced.
pub const INTERVAL: Duration = Duration::from_secs(2);
/// A direct write waits behind a decode's 4 MiB of requests, so rows keep up only if about half as much
/// of theirs is under way. A large title's writes have only 128 KiB each.
pub const WRITERS: usize = 16;

/// The threads end when this is dropped. Each also ends if it fails.
pub struct Syncer {
    file: Arc<RegionFile>,
    end: Sender<()>,
    threads: Vec<Task<io::Result<()>>>,
}

impl Syncer {
    pub fn start(file: Arc<RegionFile>) -> io::Result<Self> {
        let (end, ended) = mpsc::channel();
        let mut syncer = Self { file, end, threads: Vec::new() };
        syncer.spawn("sync rows", move |file| {
            while ended.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
                file.tick()?;
            }
            Ok(())
        })?;
        syncer.start_writers();
        Ok(syncer)
    }

    /// Does nothing unless rows now pass by the page cache, and have no writers yet.
    pub fn start_writers(&mut self) {
        if self.file.writes_directly() && self.threads.len() == 1 {
            self.file.employ_writers(true);
            for _ in 0..WRITERS {
                let _leaves_it_to_the_others =
                    self.spawn("write rows", RegionFile::write_until_dismissed);
            }
        }
    }

    /// Why a thread has ended, if one has.
    pub fn take_failure(&mut self) -> Option<io::Error> {
        let ended = self.threads.iter().position(Task::is_finished)?;
        self.threads.swap_remove(ended).join().ok()?.err()
    }

    fn spawn(
        &mut self,
        name: &str,
        run: impl FnOnce(&RegionFile) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let file = self.file.clone();
        let thread = tidecast_threads::spawn(name, Stack::Small, move || run(&file));
        self.threads.push(thread.map_err(crate::no_thread)?);
        Ok(())
    }
}

impl Drop for Syncer {
    fn drop(&mut self) {
        let _has_failed_already = self.end.send(());
        self.file.employ_writers(false);
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}
