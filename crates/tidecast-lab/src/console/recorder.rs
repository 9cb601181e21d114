//! What a lab console writes in its event log as it runs, from any of its threads.

use std::io;
use std::mem;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use nix::sys::resource::{UsageWho, getrusage};
use tidecast_console::{Event, Progress};
use tidecast_net::now;
use tidecast_wire::time::Time;

use super::event_log::{EventLog, LogEntry};
use crate::usage::Memory;

const MEMORY_INTERVAL: Duration = Duration::from_secs(2);
/// Progress is logged at most this often, so a silence may be reported as this much longer than it was.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone)]
pub(super) struct Recorder(Arc<Mutex<State>>);

struct State {
    event_log: EventLog,
    /// The bytes received and proven, as last told. A restarted console's first figures are no news.
    progress: Option<(u64, u64)>,
    next_progress: Time,
    peak_private: u64,
    peak_shared: u64,
    /// Page faults before the last reading of memory.
    faults: libc::c_long,
    next_reading: Time,
    /// An event handler can't fail, so its error waits here for the next block.
    failure: Option<io::Error>,
}

impl Recorder {
    pub fn new(event_log: EventLog, is_restart: bool) -> Self {
        Self(Arc::new(Mutex::new(State {
            event_log,
            progress: (!is_restart).then_some((0, 0)),
            next_progress: now(),
            peak_private: 0,
            peak_shared: 0,
            faults: 0,
            next_reading: now(),
            failure: None,
        })))
    }

    pub fn note(&self, note: &LogEntry) {
        self.state().note(note);
    }

    /// The same for several entries, with one write.
    pub fn note_all(&self, notes: &[LogEntry]) {
        let mut state = self.state();
        state.failure = state.failure.take().or(state.event_log.write_all(now(), notes).err());
    }

    pub fn read_memory(&self) {
        self.state().read_memory();
    }

    /// Fails if an entry could not be written.
    pub fn check(&self) -> io::Result<()> {
        self.state().failure.take().map_or(Ok(()), Err)
    }

    /// Takes connections, joins and keys as the library makes them, however far behind its application is.
    pub fn observe(&self, event: &Event) {
        LogEntry::of_membership(event.clone()).iter().for_each(|entry| self.note(entry));
    }

    /// Takes the answers that end a silence, as the application gets them. It is true for progress.
    pub fn hear(&self, event: &Event) -> bool {
        let mut state = self.state();
        if now() >= state.next_reading {
            state.read_memory();
        }
        match *event {
            Event::Refused { retry_after, .. } => state.note(&LogEntry::Refused { retry_after }),
            Event::Progress(progress) => return state.progress(progress),
            _ => {}
        }
        false
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }
}

impl State {
    fn note(&mut self, note: &LogEntry) {
        self.failure = self.failure.take().or(self.event_log.write(note).err());
    }

    fn progress(&mut self, Progress { received_bytes, proven_bytes, .. }: Progress) -> bool {
        let before = self.progress.replace((received_bytes, proven_bytes));
        let grew = before.is_some_and(|it| received_bytes > it.0 || proven_bytes > it.1);
        if grew && now() >= self.next_progress {
            self.next_progress = now() + PROGRESS_INTERVAL;
            self.note(&LogEntry::Received(received_bytes));
        }
        grew
    }

    fn read_memory(&mut self) {
        self.next_reading = now() + MEMORY_INTERVAL;
        // Memory grows only by page faults, and counting them is far cheaper than a reading.
        if let Ok(usage) = getrusage(UsageWho::RUSAGE_SELF) {
            let faults = usage.minor_page_faults() + usage.major_page_faults();
            if mem::replace(&mut self.faults, faults) == faults {
                return;
            }
        }
        let memory = match Memory::of(rustix::process::getpid()) {
            Ok(memory) => memory,
            Err(error) => return self.failure = Some(error),
        };
        // The kernel keeps no peak of private memory, but its resident peak shows a spike that fell
        // between two readings.
        self.peak_shared = self.peak_shared.max(memory.shared);
        let peak = memory.private.max(memory.peak_resident.saturating_sub(self.peak_shared));
        if peak > self.peak_private {
            self.peak_private = peak;
            self.note(&LogEntry::PrivateBytes(peak));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_bytes_that_grow_are_progress() {
        let folder = tempfile::tempdir().unwrap();
        for (is_restart, first) in [(false, true), (true, false)] {
            let log = EventLog::open(&folder.path().join("log")).unwrap();
            let recorder = Recorder::new(log, is_restart);
            let told = [(5, 0), (5, 0), (6, 0), (6, 4), (4, 4), (5, 4)];
            let grew = told.map(|(received_bytes, proven_bytes)| {
                let progress = Progress { received_bytes, proven_bytes, ..Progress::default() };
                recorder.hear(&Event::Progress(progress))
            });
            assert_eq!(grew, [first, false, true, true, false, true]);
        }
    }
}
