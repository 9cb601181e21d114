//! The log's file: a redb database with a table of entries, and one of everything else.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use redb::backends::InMemoryBackend;
use redb::{Database, ReadableTable, StorageBackend, TableDefinition};
use twox_hash::XxHash3_64;

const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const FACTS: TableDefinition<&str, &[u8]> = TableDefinition::new("facts");

#[derive(Default)]
pub struct Rows {
    pub facts: BTreeMap<String, Vec<u8>>,
    pub entries: BTreeMap<u64, Vec<u8>>,
}

impl Rows {
    /// redb repairs a file whose edge crashed, so it gets a copy in memory.
    pub fn read(path: &Path) -> Result<Self> {
        let (bytes, copy) = (fs::read(path)?, InMemoryBackend::new());
        copy.set_len(bytes.len() as u64)?;
        copy.write(0, &bytes)?;
        let database =
            Database::builder().set_check_integrity_on_open(true).create_with_backend(copy)?;
        let (transaction, mut rows) = (database.begin_write()?, Self::default());
        for row in transaction.open_table(FACTS)?.iter()? {
            let (name, bytes) = row?;
            rows.facts.insert(name.value().into(), bytes.value().into());
        }
        for row in transaction.open_table(ENTRIES)?.iter()? {
            let (index, bytes) = row?;
            rows.entries.insert(index.value(), bytes.value().into());
        }
        Ok(rows)
    }

    pub fn fact(&self, name: &str) -> Option<&[u8]> {
        self.facts.get(name).map(Vec::as_slice)
    }

    /// In format version 4, each value ends with a checksum of itself and its key.
    pub fn without_checksums(mut self) -> Result<Self> {
        self.facts.iter_mut().try_for_each(|(name, value)| strip(name.as_bytes(), value))?;
        self.entries
            .iter_mut()
            .try_for_each(|(index, value)| strip(&index.to_be_bytes(), value))?;
        Ok(self)
    }
}

fn strip(key: &[u8], stored: &mut Vec<u8>) -> Result<()> {
    let checksum =
        |value| XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(key), value).to_be_bytes();
    let parts = stored.split_last_chunk().filter(|(value, sum)| checksum(value) == **sum);
    let length = parts.context("a row does not match its checksum")?.0.len();
    stored.truncate(length);
    Ok(())
}
