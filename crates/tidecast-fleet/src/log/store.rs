//! openraft's log storage. Reads come from a copy in memory, so only acknowledgements wait for the disk.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogIdOptionExt, LogState, RaftLogReader};
use tokio::sync::{mpsc, oneshot};

use super::contents::{Contents, Write};
use super::disk::Synced;
use super::types::{Entry, FleetId, LogId, NOBODY, Types, Vote};
use crate::elections::Elections;

#[derive(Clone)]
pub struct LogStore {
    contents: Arc<Mutex<Contents>>,
    /// Weak, so that the file closes when the log's thread ends, whoever still holds a handle.
    writes: mpsc::WeakSender<(Write, Synced)>,
    /// When each write that is not synced yet was started.
    unsynced: Arc<Mutex<VecDeque<Instant>>>,
    pub elections: Arc<Elections>,
    /// How much longer each write takes.
    #[cfg(test)]
    pub delay: Arc<Mutex<Duration>>,
}

impl LogStore {
    pub fn new(contents: Contents, writes: &mpsc::Sender<(Write, Synced)>) -> Self {
        let contents = Arc::new(Mutex::new(contents));
        Self {
            contents,
            writes: writes.downgrade(),
            unsynced: Arc::default(),
            elections: Arc::default(),
            #[cfg(test)]
            delay: Arc::default(),
        }
    }

    /// How long the oldest write that is not synced has waited.
    pub fn disk_wait(&self) -> Duration {
        self.unsynced.lock().unwrap().front().map(Instant::elapsed).unwrap_or_default()
    }

    pub fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().unwrap()
    }

    pub fn last_log_id(&self) -> Option<LogId> {
        let contents = self.contents();
        contents.entries.last_key_value().map(|(_, entry)| entry.log_id).or(contents.purged)
    }

    /// The fleet whose log this is.
    pub fn fleet(&self) -> Option<FleetId> {
        self.last_log_id().and_then(|_| self.contents().fleet)
    }

    /// Makes a change and waits until it is synced.
    pub async fn write(&self, write: Write) -> io::Result<()> {
        let (synced, wait) = oneshot::channel();
        self.start(write, Box::new(|| synced.send(()).unwrap_or(()))).await?;
        wait.await.map_err(|_| closed())
    }

    /// Holds up every later write, as a full disk does, until the result is dropped.
    #[cfg(test)]
    pub async fn stall(&self) -> std::sync::mpsc::Sender<()> {
        let (resume, resumed) = std::sync::mpsc::channel();
        let (stalled, stalling) = oneshot::channel();
        let unchanged = Write::Append(Vec::new());
        self.start(unchanged, Box::new(move || _ = (stalled.send(()), resumed.recv())))
            .await
            .unwrap();
        stalling.await.unwrap();
        resume
    }

    async fn start(&self, write: Write, synced: Synced) -> io::Result<()> {
        let slot = self
            .writes
            .upgrade()
            .ok_or_else(closed)?
            .reserve_owned()
            .await
            .map_err(|_| closed())?;
        // Under one lock, so that memory and disk see the same order.
        let mut contents = self.contents();
        contents.apply(write.clone());
        let unsynced = self.unsynced.clone();
        unsynced.lock().unwrap().push_back(Instant::now());
        #[cfg(test)]
        let due = Instant::now() + *self.delay.lock().unwrap();
        let done = move || {
            #[cfg(test)]
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            synced();
            unsynced.lock().unwrap().pop_front();
        };
        slot.send((write, Box::new(done)));
        Ok(())
    }
}

fn closed() -> io::Error {
    io::Error::other("the fleet log is closed")
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let contents = self.contents();
        Ok(contents
            .entries
            .iter()
            .filter(|(index, _)| range.contains(index))
            .map(|(_, entry)| entry.clone())
            .collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.contents().vote)
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let last_log_id = self.last_log_id();
        Ok(LogState { last_purged_log_id: self.contents().purged, last_log_id })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let started = Instant::now();
        self.write(Write::Vote(*vote)).await?;
        if vote.leader_id.node_id != NOBODY {
            self.elections.note_vote(vote.leader_id.term, started.elapsed());
        }
        Ok(())
    }

    /// Kept only as evidence for recovery. It is not read back: after a restart, a leader says what to apply.
    /// Raft then counts up again from the snapshot, which must not lower the evidence.
    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        let committed = committed.max(self.contents().committed);
        self.start(Write::Committed(committed), Box::new(|| ())).await
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        self.start(
            Write::Append(entries.into_iter().collect()),
            Box::new(|| flushed.io_completed(Ok(()))),
        )
        .await
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.write(Write::Truncate(last.next_index())).await
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.write(Write::Purge(last)).await
    }
}
