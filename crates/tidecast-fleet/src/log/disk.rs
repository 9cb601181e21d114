//! The log's file: one private redb database. Writes are made in order, and synced before they are reported.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, OpenOptions};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{io, thread};

use bytes::Bytes;
use redb::{Database, ReadableTable, TableDefinition};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidecast_wire::ids::EdgeId;
use tokio::sync::{mpsc, oneshot};

use super::{DiskId, Entry, FleetId, LogId, NodeId, Vote};
use crate::Error;

pub const FILE_NAME: &str = "fleet-log.redb";
const VERSION: u32 = 1;
const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const FACTS: TableDefinition<&str, &[u8]> = TableDefinition::new("facts");
/// Writes that may wait for the disk. After that, raft waits.
const QUEUE: usize = 256;
/// The pause before a failed write is tried again, as on a full disk.
const RETRY: Duration = Duration::from_millis(500);

/// Everything in the file.
#[derive(Default)]
pub struct Contents {
    pub fleet: Option<FleetId>,
    pub vote: Option<Vote>,
    pub committed: Option<LogId>,
    pub purged: Option<LogId>,
    pub entries: BTreeMap<u64, Entry>,
    /// A serialised `State`.
    pub snapshot: Option<Bytes>,
}

/// One change to the contents.
#[derive(Clone)]
pub enum Write {
    Fleet(FleetId),
    Vote(Vote),
    Committed(Option<LogId>),
    Append(Vec<Entry>),
    /// Removes the entries from this index on.
    Truncate(u64),
    /// Removes the entries up to and including this one.
    Purge(LogId),
    Snapshot(Bytes),
}

pub type Synced = Box<dyn FnOnce() + Send>;

/// What was found in the file, and the way to change it.
pub struct Opened {
    pub id: NodeId,
    /// Whether the file was created just now, in which case it can't have forgotten anything.
    pub fresh: bool,
    pub contents: Contents,
    pub writes: mpsc::Sender<(Write, Synced)>,
    /// Resolves once `writes` is dropped and the file is closed.
    pub closed: oneshot::Receiver<()>,
}

#[derive(Debug, thiserror::Error)]
enum Fault {
    #[error(transparent)]
    Database(redb::Error),
    #[error("a record is malformed: {0}")]
    Record(postcard::Error),
    #[error("it has format version {0}, and this build reads version {VERSION}")]
    Version(u32),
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
pub fn open(data_dir: &Path, edge: EdgeId) -> Result<Opened, Error> {
    let path = data_dir.join(FILE_NAME);
    let opened = || match load(data_dir, edge) {
        Err(fault) if fault.is_damage() => {
            tracing::error!(path = %path.display(), %fault, "the fleet log is damaged; starting with an empty one");
            fs::rename(&path, path.with_extension("damaged"))?;
            load(data_dir, edge)
        }
        other => other,
    };
    opened().map_err(|fault| Error::Disk { path: path.clone(), cause: fault.to_string() })
}

fn load(data_dir: &Path, edge: EdgeId) -> Result<Opened, Fault> {
    DirBuilder::new().recursive(true).mode(0o700).create(data_dir)?;
    let path = data_dir.join(FILE_NAME);
    OpenOptions::new().create(true).append(true).mode(0o600).open(&path)?;
    for folder in data_dir.canonicalize()?.ancestors().take(2) {
        File::open(folder)?.sync_all()?;
    }
    let database = settings().create(&path)?;
    let transaction = database.begin_write()?;
    let (id, fresh, contents) = {
        let mut facts = transaction.open_table(FACTS)?;
        let version = fact::<u32>(&facts, "version")?;
        if let Some(other) = version.filter(|version| *version != VERSION) {
            return Err(Fault::Version(other));
        }
        let id = fact(&facts, "id")?.unwrap_or(NodeId { edge, disk: DiskId(rand::random()) });
        if id.edge != edge {
            return Err(Fault::OtherEdge(id.edge));
        }
        facts.insert("version", &*encode(&VERSION)?)?;
        facts.insert("id", &*encode(&id)?)?;
        let mut contents = Contents {
            fleet: fact(&facts, "fleet")?,
            vote: fact(&facts, "vote")?,
            committed: fact(&facts, "committed")?.flatten(),
            purged: fact(&facts, "purged")?,
            entries: BTreeMap::new(),
            snapshot: facts.get("snapshot")?.map(|bytes| Bytes::copy_from_slice(bytes.value())),
        };
        for row in transaction.open_table(ENTRIES)?.iter()? {
            let (index, bytes) = row?;
            contents
                .entries
                .insert(index.value(), postcard::from_bytes(bytes.value()).map_err(Fault::Record)?);
        }
        (id, version.is_none(), contents)
    };
    transaction.commit()?;
    let (writes, queue) = mpsc::channel(QUEUE);
    let (closing, closed) = oneshot::channel();
    thread::Builder::new().name("fleet-disk".into()).spawn(move || {
        write_all(database, path, queue);
        closing.send(())
    })?;
    Ok(Opened { id, fresh, contents, writes, closed })
}

fn settings() -> redb::Builder {
    let mut builder = Database::builder();
    builder.set_cache_size(1 << 20).set_check_integrity_on_open(true);
    builder
}

fn fact<T: DeserializeOwned>(
    facts: &redb::Table<'_, &str, &[u8]>,
    name: &str,
) -> Result<Option<T>, Fault> {
    facts
        .get(name)?
        .map(|bytes| postcard::from_bytes(bytes.value()))
        .transpose()
        .map_err(Fault::Record)
}

fn encode(value: &impl Serialize) -> Result<Vec<u8>, Fault> {
    postcard::to_stdvec(value).map_err(Fault::Record)
}

/// Commits whatever is waiting with one sync. While the disk fails, this edge acknowledges nothing.
fn write_all(database: Database, path: PathBuf, mut queue: mpsc::Receiver<(Write, Synced)>) {
    let mut database = Some(database);
    let mut batch = Vec::new();
    while queue.blocking_recv_many(&mut batch, QUEUE) > 0 {
        // After an error, redb has to be opened again.
        while let Err(fault) = (database.take().map_or_else(|| Ok(settings().open(&path)?), Ok))
            .and_then(|open| commit(&open, &batch).map(|()| database = Some(open)))
        {
            tracing::error!(path = %path.display(), %fault, "can't write the fleet log");
            if queue.is_closed() {
                return;
            }
            thread::sleep(RETRY);
        }
        batch.drain(..).for_each(|(_, synced)| synced());
    }
}

fn commit(database: &Database, batch: &[(Write, Synced)]) -> Result<(), Fault> {
    let transaction = database.begin_write()?;
    {
        let mut facts = transaction.open_table(FACTS)?;
        let mut entries = transaction.open_table(ENTRIES)?;
        let mut set = |name: &str, bytes: &[u8]| facts.insert(name, bytes).map(drop);
        for (write, _) in batch {
            match write {
                Write::Fleet(fleet) => set("fleet", &encode(fleet)?)?,
                Write::Vote(vote) => set("vote", &encode(vote)?)?,
                Write::Committed(id) => set("committed", &encode(id)?)?,
                Write::Snapshot(bytes) => set("snapshot", bytes)?,
                Write::Append(appended) => {
                    for entry in appended {
                        entries.insert(entry.log_id.index, &*encode(entry)?)?;
                    }
                }
                Write::Truncate(from) => entries.retain(|index, _| index < *from)?,
                Write::Purge(id) => {
                    set("purged", &encode(id)?)?;
                    entries.retain(|index, _| index > id.index)?;
                }
            }
        }
    }
    Ok(transaction.commit()?)
}
