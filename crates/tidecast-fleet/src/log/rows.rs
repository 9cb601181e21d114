//! The format of the log's file: a redb database with a table of entries, and one of everything else.
//!
//! Each value is CBOR, and then a checksum of the value and its key.

use std::collections::BTreeMap;
use std::fs::OpenOptions;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use bytes::Bytes;
use redb::{Database, ReadableTable, TableDefinition, WriteTransaction};
use serde::de::DeserializeOwned;
use tidecast_wire::ids::EdgeId;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::checked_file::CheckedFile;
use super::contents::{Contents, Write};
use super::freshness::LastWrite;
use super::types::{Entry, NodeId};
use super::version_1;
use crate::codec::{self, Malformed, encode};

const VERSION: u8 = 4;
const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const METADATA: TableDefinition<&str, &[u8]> = TableDefinition::new("facts");

/// All that the file holds.
pub struct Stored {
    pub id: NodeId,
    pub contents: Contents,
    pub last_write: LastWrite,
}

#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error(transparent)]
    Database(redb::Error),
    #[error("a record is malformed: {0}")]
    Record(Malformed),
    #[error("a record does not match its checksum")]
    Checksum,
    #[error("it lacks records that were synced")]
    Behind,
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
    pub fn is_damage(&self) -> bool {
        match self {
            Self::Database(redb::Error::Io(error)) => {
                matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
            }
            Self::Database(redb::Error::Corrupted(_)) => true,
            Self::Record(_) | Self::Checksum | Self::Behind => true,
            // No build has written redb's formats before 3.
            Self::Database(redb::Error::UpgradeRequired(format)) => *format < 3,
            _ => false,
        }
    }
}

/// Opens the database, or creates an empty one that only its owner can read.
pub fn database(path: &Path) -> Result<Database, Fault> {
    let mut options = OpenOptions::new();
    let file =
        options.read(true).write(true).create(true).truncate(false).mode(0o600).open(path)?;
    let mut builder = Database::builder();
    builder.set_cache_size(1 << 20).set_check_integrity_on_open(true);
    Ok(builder.create_with_backend(CheckedFile::new(file))?)
}

/// What the file holds in any released format, unless it is new, and whether that format is today's.
pub fn read(transaction: &WriteTransaction) -> Result<Option<(Stored, bool)>, Fault> {
    let (mut metadata, mut entries) = (Metadata::new(), BTreeMap::<u64, Vec<u8>>::new());
    for row in transaction.open_table(METADATA)?.iter()? {
        let (name, bytes) = row?;
        metadata.insert(name.value().into(), bytes.value().into());
    }
    for row in transaction.open_table(ENTRIES)?.iter()? {
        let (index, bytes) = row?;
        entries.insert(index.value(), bytes.value().into());
    }
    // A small number is the same single byte in the encodings of all versions.
    let Some(version) = field::<u8>(&metadata, "version")? else { return Ok(None) };
    if version == VERSION {
        metadata.iter_mut().try_for_each(|(name, value)| unseal(name.as_bytes(), value))?;
        entries.iter_mut().try_for_each(|(index, value)| unseal(&index.to_be_bytes(), value))?;
    }
    let entries = Vec::from_iter(entries.into_values());
    let (id, contents) = match version {
        1 => version_1::records::read(&metadata, &entries).map_err(Fault::Migration)?,
        // Version 3 only adds commands and `written`, and version 4 the checksums and `stamp`.
        2..=VERSION => decode(&metadata, &entries)?,
        other => return Err(Fault::Version(other)),
    };
    // Version 2 kept something else under this name, and version 3 left that in place.
    let stamp = if version == VERSION { field(&metadata, "stamp")? } else { None };
    let last_write = LastWrite { time: field(&metadata, "written")?, stamp };
    Ok(Some((Stored { id, contents, last_write }, version == VERSION)))
}

/// Replaces whatever the file holds, in today's format.
pub fn replace(transaction: &WriteTransaction, stored: &Stored) -> Result<(), Fault> {
    transaction.delete_table(METADATA)?;
    set(transaction, "version", &encode(&VERSION))?;
    set(transaction, "id", &encode(&stored.id))?;
    write(transaction, &stored.contents.as_writes(), &stored.last_write)
}

pub fn write<'a>(
    transaction: &WriteTransaction,
    writes: impl IntoIterator<Item = &'a Write>,
    LastWrite { time, stamp }: &LastWrite,
) -> Result<(), Fault> {
    let mut entries = transaction.open_table(ENTRIES)?;
    let set = |name: &str, bytes: &[u8]| set(transaction, name, bytes);
    for write in writes {
        match write {
            Write::Fleet(fleet) => set("fleet", &encode(fleet))?,
            Write::Vote(vote) => set("vote", &encode(vote))?,
            Write::Committed(id) => set("committed", &encode(id))?,
            Write::Snapshot(bytes) | Write::OwnSnapshot(bytes) => set("snapshot", bytes)?,
            Write::Append(appended) => {
                for entry in appended {
                    let index = entry.log_id.index;
                    entries.insert(index, &*seal(&index.to_be_bytes(), &encode(entry)))?;
                }
            }
            Write::Truncate(from) => entries.retain(|index, _| index < *from)?,
            Write::Purge(id) => {
                set("purged", &encode(id))?;
                entries.retain(|index, _| index > id.index)?;
            }
        }
    }
    time.iter().try_for_each(|time| set("written", &encode(time)))?;
    stamp.iter().try_for_each(|stamp| set("stamp", &encode(stamp)))
}

type Metadata = BTreeMap<String, Vec<u8>>;

fn set(transaction: &WriteTransaction, name: &str, bytes: &[u8]) -> Result<(), Fault> {
    transaction.open_table(METADATA)?.insert(name, &*seal(name.as_bytes(), bytes))?;
    Ok(())
}

fn checksum(key: &[u8], value: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(value, xxh3_64(key)).to_be_bytes()
}

fn seal(key: &[u8], value: &[u8]) -> Vec<u8> {
    [value, &checksum(key, value)].concat()
}

fn unseal(key: &[u8], sealed: &mut Vec<u8>) -> Result<(), Fault> {
    let parts = sealed.split_last_chunk().filter(|(value, sum)| checksum(key, value) == **sum);
    let length = parts.ok_or(Fault::Checksum)?.0.len();
    sealed.truncate(length);
    Ok(())
}

fn decode(metadata: &Metadata, entries: &[Vec<u8>]) -> Result<(NodeId, Contents), Fault> {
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
