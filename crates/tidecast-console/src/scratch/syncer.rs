//! Syncs rows soon after they come, on a thread of its own, whichever sink they are for.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use super::rows::Rows;

/// About as much of the rows as a power cut can cost. A sync is one write for each generation.
pub const INTERVAL: Duration = Duration::from_secs(2);

/// The thread, which ends when this is dropped or a sync fails.
pub struct Syncer {
    end: Sender<()>,
    thread: Option<JoinHandle<io::Result<()>>>,
}

impl Syncer {
    pub fn start(rows: Arc<Rows>) -> io::Result<Self> {
        let (end, ended) = mpsc::channel();
        let run = move || {
            while ended.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
                rows.sync_if_changed()?;
            }
            Ok(())
        };
        let thread =
            thread::Builder::new().name("sync rows".into()).spawn(run).map_err(crate::no_thread)?;
        Ok(Self { end, thread: Some(thread) })
    }

    /// Why it has ended, if it has.
    pub fn take_failure(&mut self) -> Option<io::Error> {
        self.thread.take_if(|thread| thread.is_finished())?.join().ok()?.err()
    }
}

impl Drop for Syncer {
    fn drop(&mut self) {
        let _has_failed_already = self.end.send(());
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
