//! The log's file, and the thread that writes it. Writes are made in order, and synced before they are reported.
//!
//! A file that is damaged when the edge starts is set aside, and the fleet refills the empty disk. One that is
//! damaged while the edge runs is written again from memory.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use redb::Database;
use tidecast_wire::ids::EdgeId;
use tokio::sync::{mpsc, oneshot, watch};

use super::compaction::{Compaction, room_beside};
use super::contents::{Contents, Write};
use super::freshness::{Freshness, LastWrite};
use super::rows::{self, Fault, Stored};
use super::types::{DiskId, NodeId};
use crate::error::Error;

pub const FILE_NAME: &str = "fleet-log.redb";
/// Writes that may wait for the disk. After that, raft waits.
pub const QUEUE: usize = 256;
/// The pause before a failed write is tried again, as on a full disk.
const RETRY: Duration = Duration::from_millis(500);

pub type Synced = Box<dyn FnOnce() + Send>;

/// What was found in the file, and the way to change it.
pub struct Opened {
    pub id: NodeId,
    /// Whether the disk got its ID just now, in which case it can't have forgotten anything.
    pub fresh: bool,
    pub freshness: Arc<Freshness>,
    pub contents: Contents,
    pub writes: mpsc::Sender<(Write, Synced)>,
    /// Why writes fail, while they do.
    pub failure: watch::Receiver<Option<String>>,
    /// Resolves once `writes` is dropped and the file is closed.
    pub closed: oneshot::Receiver<()>,
}

/// Opens or creates the file.
pub fn open(data_dir: &Path, edge: EdgeId, freshness: Freshness) -> Result<Opened, Error> {
    let (path, freshness) = (data_dir.join(FILE_NAME), Arc::new(freshness));
    let opened = || match load(data_dir, edge, freshness.clone()) {
        Err(fault) if fault.is_damage() => {
            tracing::error!(path = %path.display(), %fault, "the fleet log is damaged; starting with an empty one");
            fs::rename(&path, path.with_extension("damaged"))?;
            load(data_dir, edge, freshness.clone())
        }
        other => other,
    };
    opened().map_err(|fault| Error::Disk { path: path.clone(), cause: fault.to_string() })
}

fn load(data_dir: &Path, edge: EdgeId, freshness: Arc<Freshness>) -> Result<Opened, Fault> {
    DirBuilder::new().recursive(true).mode(0o700).create(data_dir)?;
    let path = data_dir.join(FILE_NAME);
    let database = rows::database(&path)?;
    sync_folders(&path)?;
    let transaction = database.begin_write()?;
    let found = rows::read(&transaction)?;
    if let Some((other, _)) = found.as_ref().filter(|(stored, _)| stored.id.edge != edge) {
        return Err(Fault::OtherEdge(other.id.edge));
    }
    // A log that no fleet has written to is as good as none, and a new one has nothing to vouch for.
    let found = found.filter(|(Stored { contents, .. }, _)| {
        contents.fleet.is_some() || contents.vote.is_some() || !contents.entries.is_empty()
    });
    let fresh = found.is_none();
    let (mut stored, is_converted) = found.unwrap_or_else(|| {
        let id = NodeId { edge, disk: DiskId(rand::random()) };
        (Stored { id, contents: Contents::default(), last_write: LastWrite::default() }, false)
    });
    stored.last_write = freshness.judge((!fresh).then_some(stored.last_write));
    match is_converted {
        true => rows::write(&transaction, [], &stored.last_write)?,
        false => rows::replace(&transaction, &stored)?,
    }
    transaction.commit()?;
    freshness.note_synced(&stored.last_write);

    let (id, contents) = (stored.id, stored.contents.clone());
    let writer = Writer { database: Some(database), path, stored, freshness: freshness.clone() };
    let (writes, queue) = mpsc::channel(QUEUE);
    let (failing, failure) = watch::channel(None);
    let (closing, closed) = oneshot::channel();
    thread::Builder::new().name("fleet-disk".into()).spawn(move || {
        writer.write_all(queue, failing);
        closing.send(())
    })?;
    Ok(Opened { id, fresh, freshness, contents, writes, failure, closed })
}

/// Makes a file's name last, and its folder's.
fn sync_folders(file: &Path) -> io::Result<()> {
    let file = file.canonicalize()?;
    file.ancestors().skip(1).take(2).try_for_each(|folder| File::open(folder)?.sync_all())
}

struct Writer {
    /// After an error, redb has to be opened again.
    database: Option<Database>,
    path: PathBuf,
    /// What has been synced.
    stored: Stored,
    freshness: Arc<Freshness>,
}

impl Writer {
    /// Commits whatever is waiting with one sync. While the disk fails, this edge acknowledges nothing.
    fn write_all(
        mut self,
        mut queue: mpsc::Receiver<(Write, Synced)>,
        failing: watch::Sender<Option<String>>,
    ) {
        let (mut waiting, mut compaction) = (Vec::new(), Compaction::default());
        while queue.blocking_recv_many(&mut waiting, QUEUE) > 0 {
            let (writes, synced): (Vec<_>, Vec<_>) = waiting.drain(..).unzip();
            let fit = |write| compaction.fit(write, || room_beside(&self.path));
            let batch = Vec::from_iter(writes.into_iter().flat_map(fit));
            while let Err(fault) = self.commit(&batch) {
                let cause = format!("can't write the fleet log {}: {fault}", self.path.display());
                if failing.send_replace(Some(cause.clone())).as_ref() != Some(&cause) {
                    tracing::error!("{cause}");
                }
                if queue.is_closed() {
                    return;
                }
                thread::sleep(RETRY);
            }
            failing.send_replace(None);
            batch.into_iter().for_each(|write| self.stored.contents.apply(write));
            synced.into_iter().for_each(|synced| synced());
        }
    }

    fn commit(&mut self, batch: &[Write]) -> Result<(), Fault> {
        let database = match self.database.take().map_or_else(|| self.reopen(), Ok) {
            Err(fault) if fault.is_damage() => self.write_anew(&fault)?,
            other => other?,
        };
        let last_write = self.freshness.after(self.stored.last_write);
        let transaction = database.begin_write()?;
        rows::write(&transaction, batch, &last_write)?;
        transaction.commit()?;
        self.freshness.note_synced(&last_write);
        (self.database, self.stored.last_write) = (Some(database), last_write);
        Ok(())
    }

    /// redb falls back to an earlier commit without a word if the last is damaged.
    fn reopen(&self) -> Result<Database, Fault> {
        let database = rows::database(&self.path)?;
        let found = rows::read(&database.begin_write()?)?;
        let stamps =
            found.and_then(|(found, _)| found.last_write.stamp).zip(self.stored.last_write.stamp);
        let is_whole = stamps.is_some_and(|(found, synced)| found.includes(synced));
        is_whole.then_some(database).ok_or(Fault::Behind)
    }

    fn write_anew(&self, fault: &Fault) -> Result<Database, Fault> {
        tracing::error!(path = %self.path.display(), %fault, "the fleet log is damaged; writing it again from memory");
        let new = self.path.with_extension("new");
        fs::remove_file(&new).ok();
        let database = rows::database(&new)?;
        let transaction = database.begin_write()?;
        rows::replace(&transaction, &self.stored)?;
        transaction.commit()?;
        fs::rename(&new, &self.path)?;
        sync_folders(&self.path)?;
        Ok(database)
    }
}
