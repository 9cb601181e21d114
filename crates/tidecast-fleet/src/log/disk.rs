//! The log's file: one private redb database. Writes are made in order, and synced before they are reported.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};
use std::{io, thread};

use bytes::Bytes;
use redb::{Database, ReadableTable, TableDefinition, WriteTransaction};
use serde::de::DeserializeOwned;
use tidecast_wire::ids::EdgeId;
use tokio::sync::{mpsc, oneshot, watch};

use super::contents::{Contents, Write};
use super::freshness::Freshness;
use super::types::{DiskId, Entry, NodeId};
use super::version_1;
use crate::codec::{self, Malformed, encode};
use crate::error::Error;

pub const FILE_NAME: &str = "fleet-log.redb";
const VERSION: u8 = 3;
/// The key of the time of the last write, since 1970.
const WRITTEN: &str = "written";
const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const METADATA: TableDefinition<&str, &[u8]> = TableDefinition::new("facts");
/// Writes that may wait for the disk. After that, raft waits.
pub const QUEUE: usize = 256;
/// The pause before a failed write is tried again, as on a full disk.
const RETRY: Duration = Duration::from_millis(500);
/// Longer than copying a log takes, and shorter than any fleet has run.
const COPY_TIME: Duration = Duration::from_secs(1);

pub type Synced = Box<dyn FnOnce() + Send>;

/// What was found in the file, and the way to change it.
pub struct Opened {
    pub id: NodeId,
    /// Whether the file was created just now, in which case it can't have forgotten anything.
    pub fresh: bool,
    pub freshness: Arc<Freshness>,
    pub contents: Contents,
    pub writes: mpsc::Sender<(Write, Synced)>,
    /// Why writes fail, while they do.
    pub failure: watch::Receiver<Option<String>>,
    /// Resolves once `writes` is dropped and the file is closed.
    pub closed: oneshot::Receiver<()>,
}

#[derive(Debug, thiserror::Error)]
enum Fault {
    #[error(transparent)]
    Database(redb::Error),
    #[error("a record is malformed: {0}")]
    Record(Malformed),
    #[error("it can't be converted from format version 1: {0}")]
    Migration(version_1::Failure),
    #[error("it has format version {0}, and this build reads versions 1 to {VERSION}")]
    Version(u8),
    #[error("it belongs to edge {0}")]
    OtherEdge(EdgeId),
}

impl<E: Into<redb::Error>> From<E> for Fault {
    fn from(error: E) -> Self {
        Self::Database(error.into())
    }
}

impl Fault {
    fn is_damage(&self) -> bool {
        match self {
            Self::Database(redb::Error::Io(error)) => {
                matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
            }
            Self::Database(redb::Error::Corrupted(_)) | Self::Record(_) => true,
            // No build has written redb's formats before 3.
            Self::Database(redb::Error::UpgradeRequired(format)) => *format < 3,
            _ => false,
        }
    }
}

/// Opens or creates the file. A damaged one is set aside: the fleet knows how to refill an empty disk.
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
    let file = OpenOptions::new().create(true).append(true).mode(0o600).open(&path)?;
    let file_time = time_of_last_write(&file.metadata()?)?;
    for folder in data_dir.canonicalize()?.ancestors().take(2) {
        File::open(folder)?.sync_all()?;
    }
    let database = settings().create(&path)?;
    let transaction = database.begin_write()?;
    let (metadata, entries) = rows(&transaction)?;
    // A small number is the same single byte in the encodings of all versions.
    let version = field::<u8>(&metadata, "version")?;
    let (id, contents) = match version {
        None => (NodeId { edge, disk: DiskId(rand::random()) }, Contents::default()),
        Some(1) => {
            let (id, contents) =
                version_1::records::read(&metadata, &entries).map_err(Fault::Migration)?;
            record(&transaction, &contents.as_writes())?;
            (id, contents)
        }
        // Version 3 only adds commands, and the time of the last write.
        Some(2..=VERSION) => read(&metadata, &entries)?,
        Some(other) => return Err(Fault::Version(other)),
    };
    if id.edge != edge {
        return Err(Fault::OtherEdge(id.edge));
    }
    transaction.open_table(METADATA)?.insert("version", &*encode(&VERSION))?;
    transaction.open_table(METADATA)?.insert("id", &*encode(&id))?;
    let written = field(&metadata, WRITTEN)?.unwrap_or(file_time);
    match version {
        None => _ = freshness.vouch(),
        Some(_) => freshness.judge(written),
    }
    finish(transaction, freshness.time_of_write().or(Some(written)))?;
    let (writes, queue) = mpsc::channel(QUEUE);
    let (failing, failure) = watch::channel(None);
    let (closing, closed) = oneshot::channel();
    let clock = freshness.clone();
    thread::Builder::new().name("fleet-disk".into()).spawn(move || {
        write_all(database, path, &clock, queue, failing);
        closing.send(())
    })?;
    Ok(Opened { id, fresh: version.is_none(), freshness, contents, writes, failure, closed })
}

/// For a log from before version 3, the file's own time is all that there is to go by. One that was last
/// written as it was created is a copy that has lost that time, so it may be of any age.
fn time_of_last_write(file: &fs::Metadata) -> io::Result<Duration> {
    let modified = file.modified()?;
    let in_use_for = file.created().ok().and_then(|created| modified.duration_since(created).ok());
    Ok(match in_use_for {
        Some(time) if time < COPY_TIME => Duration::ZERO,
        _ => modified.duration_since(UNIX_EPOCH).unwrap_or_default(),
    })
}

fn settings() -> redb::Builder {
    let mut builder = Database::builder();
    builder.set_cache_size(1 << 20).set_check_integrity_on_open(true);
    builder
}

type Metadata = BTreeMap<String, Vec<u8>>;

/// The metadata by name, and the entries in order.
fn rows(transaction: &WriteTransaction) -> Result<(Metadata, Vec<Vec<u8>>), Fault> {
    let (mut metadata, mut entries) = (Metadata::new(), Vec::new());
    for row in transaction.open_table(METADATA)?.iter()? {
        let (name, bytes) = row?;
        metadata.insert(name.value().into(), bytes.value().into());
    }
    for row in transaction.open_table(ENTRIES)?.iter()? {
        entries.push(row?.1.value().into());
    }
    Ok((metadata, entries))
}

fn read(metadata: &Metadata, entries: &[Vec<u8>]) -> Result<(NodeId, Contents), Fault> {
    let mut contents = Contents {
        fleet: field(metadata, "fleet")?,
        vote: field(metadata, "vote")?,
        committed: field(metadata, "committed")?.flatten(),
        purged: field(metadata, "purged")?,
        entries: BTreeMap::new(),
        snapshot: metadata.get("snapshot").cloned().map(Bytes::from),
    };
    for bytes in entries {
        let entry: Entry = codec::decode(bytes).map_err(Fault::Record)?;
        contents.entries.insert(entry.log_id.index, entry);
    }
    let id = codec::decode(metadata.get("id").map_or(&[], Vec::as_slice)).map_err(Fault::Record)?;
    Ok((id, contents))
}

fn field<T: DeserializeOwned>(metadata: &Metadata, name: &str) -> Result<Option<T>, Fault> {
    metadata.get(name).map(|bytes| codec::decode(bytes)).transpose().map_err(Fault::Record)
}

/// Commits whatever is waiting with one sync. While the disk fails, this edge acknowledges nothing.
fn write_all(
    database: Database,
    path: PathBuf,
    freshness: &Freshness,
    mut queue: mpsc::Receiver<(Write, Synced)>,
    failing: watch::Sender<Option<String>>,
) {
    let mut database = Some(database);
    let mut batch = Vec::new();
    while queue.blocking_recv_many(&mut batch, QUEUE) > 0 {
        // After an error, redb has to be opened again.
        while let Err(fault) = (database.take().map_or_else(|| Ok(settings().open(&path)?), Ok))
            .and_then(|open| commit(&open, &batch, freshness).map(|()| database = Some(open)))
        {
            let cause = format!("can't write the fleet log {}: {fault}", path.display());
            if failing.send_replace(Some(cause.clone())).as_ref() != Some(&cause) {
                tracing::error!("{cause}");
            }
            if queue.is_closed() {
                return;
            }
            thread::sleep(RETRY);
        }
        failing.send_replace(None);
        batch.drain(..).for_each(|(_, synced)| synced());
    }
}

fn commit(
    database: &Database,
    batch: &[(Write, Synced)],
    freshness: &Freshness,
) -> Result<(), Fault> {
    let transaction = database.begin_write()?;
    record(&transaction, batch.iter().map(|(write, _)| write))?;
    finish(transaction, freshness.time_of_write())
}

fn finish(transaction: WriteTransaction, written: Option<Duration>) -> Result<(), Fault> {
    if let Some(written) = written {
        transaction.open_table(METADATA)?.insert(WRITTEN, &*encode(&written))?;
    }
    Ok(transaction.commit()?)
}

fn record<'a>(
    transaction: &WriteTransaction,
    writes: impl IntoIterator<Item = &'a Write>,
) -> Result<(), Fault> {
    let mut metadata = transaction.open_table(METADATA)?;
    let mut entries = transaction.open_table(ENTRIES)?;
    let mut set = |name: &str, bytes: &[u8]| metadata.insert(name, bytes).map(drop);
    for write in writes {
        match write {
            Write::Fleet(fleet) => set("fleet", &encode(fleet))?,
            Write::Vote(vote) => set("vote", &encode(vote))?,
            Write::Committed(id) => set("committed", &encode(id))?,
            Write::Snapshot(bytes) => set("snapshot", bytes)?,
            Write::Append(appended) => {
                for entry in appended {
                    entries.insert(entry.log_id.index, &*encode(entry))?;
                }
            }
            Write::Truncate(from) => entries.retain(|index, _| index < *from)?,
            Write::Purge(id) => {
                set("purged", &encode(id))?;
                entries.retain(|index, _| index > id.index)?;
            }
        }
    }
    Ok(())
}
