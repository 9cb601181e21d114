//! The feed on an edge's disk: its base in `feed`, and the changes since in `feed-changes`.
//!
//! Each file is replaced as a whole. It has the BLAKE3 hash of the rest, the version of the base, its own version, and a
//! table. Changes of another base are ignored, so a power cut between the two writes leaves an earlier feed.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use bytes::{Buf, Bytes};
use tidecast_wire::network_map::{AddressTable, Feed};

use super::{Held, Version};

const BASE_FILE: &str = "feed";
const CHANGES_FILE: &str = "feed-changes";
const NEXT_FILE: &str = "feed.next";

/// The versions that a file or a disk has.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Stored {
    base: Version,
    own: Version,
}

impl Stored {
    pub fn of(held: &Held) -> Self {
        Self { base: held.base_version, own: held.version }
    }
}

/// A file that is damaged, or is too large to `fit`, counts as missing. Other edges then supply the feed.
pub(super) fn load(folder: &Path, fits: impl Fn(u64) -> bool) -> Held {
    let read = |name| {
        let path = folder.join(name);
        match read(&path, &fits) {
            Err(cause) if cause.kind() != ErrorKind::NotFound => {
                tracing::warn!("can't use {}: {cause}", path.display());
                None
            }
            other => other.ok(),
        }
    };
    let (base_version, base) =
        read(BASE_FILE).map(|(it, table)| (it.own, table)).unwrap_or_default();
    let changes = read(CHANGES_FILE).filter(|(stored, _)| stored.base == base_version);
    let (version, changes) =
        changes.map_or((base_version, AddressTable::default()), |(it, table)| (it.own, table));
    let feed = Feed { base: base.into(), changes: changes.into() };
    Held { feed, version, base_version, ..Held::default() }
}

pub(super) fn save(folder: &Path, held: &Held, before: Stored) -> io::Result<()> {
    let base = held.base_version;
    let both = || {
        if before.base != base {
            write(folder, BASE_FILE, Stored { base, own: base }, &held.feed.base)?;
        }
        write(folder, CHANGES_FILE, Stored::of(held), &held.feed.changes)
    };
    both().inspect_err(|_| _ = fs::remove_file(folder.join(NEXT_FILE)))
}

fn read(path: &Path, fits: impl Fn(u64) -> bool) -> io::Result<(Stored, AddressTable)> {
    if !fits(fs::metadata(path)?.len()) {
        return Err(ErrorKind::OutOfMemory.into());
    }
    let parse = |bytes: Bytes| {
        let (hash, rest) = bytes.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        let mut rest = (blake3::hash(rest) == *hash).then(|| bytes.slice_ref(rest))?;
        let mut next = || rest.try_get_u64().ok();
        let mut version = || Some(Version { origin: next()?, number: next()?, random: next()? });
        let stored = Stored { base: version()?, own: version()? };
        Some((stored, AddressTable::read(rest)?))
    };
    parse(fs::read(path)?.into()).ok_or_else(|| io::Error::other("it is damaged"))
}

fn write(folder: &Path, name: &str, stored: Stored, table: &AddressTable) -> io::Result<()> {
    let numbers =
        [stored.base, stored.own].into_iter().flat_map(|it| [it.origin, it.number, it.random]);
    let mut pieces = vec![Bytes::from_iter(numbers.flat_map(u64::to_be_bytes))];
    pieces.extend(table.pieces());
    let mut hasher = blake3::Hasher::new();
    pieces.iter().for_each(|piece| _ = hasher.update(piece));
    let next = folder.join(NEXT_FILE);
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(&next)?;
    file.write_all(hasher.finalize().as_bytes())?;
    pieces.iter().try_for_each(|piece| file.write_all(piece))?;
    file.sync_all()?;
    fs::rename(next, folder.join(name))?;
    File::open(folder)?.sync_all()
}
