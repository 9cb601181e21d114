//! The feed on an edge's disk: its base in `feed`, the changes since in `feed-changes`, and the rest in `feed-label`.
//!
//! Each file has the BLAKE3 hash of the rest, the version of the base, the version of the last change, and a body. The
//! first two are as version 0.7 wrote them. New files are all synced under other names before the first takes its
//! place, and a start finishes what a power cut has interrupted. So a disk never goes back to an earlier feed.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut, Bytes};
use tidecast_fleet::feed::{Held, Kept, Label, Version};
use tidecast_store::{KEEP_FREE, free_bytes};
use tidecast_wire::network_map::{AddressTable, Feed};

const BASE_FILE: &str = "feed";
const CHANGES_FILE: &str = "feed-changes";
const LABEL_FILE: &str = "feed-label";
/// A larger file must leave half of the room that titles keep free for the history.
const SMALL_FILE: u64 = 4 << 20;

/// An edge's files of the feed.
pub(super) struct Files {
    folder: PathBuf,
    /// What the two files of prefixes have, unless a failure has left that open.
    header: Option<Header>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Header {
    base: Version,
    changed: Version,
}

impl Files {
    /// A file that is damaged, or is too large to `fit`, counts as missing. Other edges then supply the feed.
    pub fn open(folder: PathBuf, fits: impl Fn(u64) -> bool) -> (Self, Kept) {
        let base = read(&folder.join(BASE_FILE), &fits, AddressTable::read);
        let has_base = base.is_some();
        let (base_version, base) = base.map(|(it, table)| (it.changed, table)).unwrap_or_default();
        let of_base = |it: Header| it.base == base_version;
        let changes = recover(&folder.join(CHANGES_FILE), &fits, AddressTable::read, of_base);
        // Version 0.7 wrote no label.
        let is_whole_without_label = changes.is_some() && !folder.join(LABEL_FILE).exists();
        let only_base = Header { base: base_version, changed: base_version };
        let is_whole =
            (changes.is_some() || !has_base) && has_base == folder.join(BASE_FILE).exists();
        let (header, changes) = changes.unwrap_or((only_base, AddressTable::default()));
        let feed = Feed { base: base.into(), changes: changes.into() };
        let held = Held::stored(feed, base_version, header.changed);
        let labelled = |body| with_label(held.clone(), body);
        let kept = match recover(&folder.join(LABEL_FILE), &fits, labelled, |it| it == header) {
            Some((_, kept)) => kept,
            None => Kept { held, vouches: is_whole_without_label },
        };
        (Self { folder, header: is_whole.then_some(header) }, kept)
    }

    pub fn save(&mut self, kept: &Kept) -> io::Result<()> {
        let Held { feed, base_version: base, label, .. } = &kept.held;
        let header = Header { base: *base, changed: label.changed };
        let has_new_base = self.header.is_none_or(|it| it.base != *base);
        let mut files = Vec::new();
        if has_new_base {
            files.push((BASE_FILE, Header { changed: *base, ..header }, feed.base.pieces()));
        }
        if self.header != Some(header) {
            files.push((CHANGES_FILE, header, feed.changes.pieces()));
        }
        files.push((LABEL_FILE, header, label_pieces(kept)));
        let paths = Vec::from_iter(files.iter().map(|(name, ..)| self.folder.join(name)));
        let mut writes = paths.iter().zip(files);
        if let Err(cause) =
            writes.try_for_each(|(path, (_, header, body))| self.write(path, header, body))
        {
            paths.iter().for_each(|path| _ = fs::remove_file(next_of(path)));
            return Err(cause);
        }
        self.header = None;
        let folder = File::open(&self.folder)?;
        for (index, path) in paths.iter().enumerate() {
            // The base's new name decides, so it must neither overtake the new files nor be overtaken.
            if has_new_base && index < 2 {
                folder.sync_all()?;
            }
            fs::rename(next_of(path), path)?;
        }
        folder.sync_all()?;
        self.header = Some(header);
        Ok(())
    }

    fn write(&self, path: &Path, header: Header, body: Vec<Bytes>) -> io::Result<()> {
        let bytes: u64 = body.iter().map(|piece| piece.len() as u64).sum();
        let free = free_bytes(&rustix::fs::statvfs(&self.folder)?);
        if bytes > SMALL_FILE && free < bytes + KEEP_FREE / 2 {
            let (needed, free) = ((bytes + KEEP_FREE / 2).div_ceil(1_000_000), free / 1_000_000);
            let cause = format!("its disk has {free} MB free, and needs {needed} MB");
            return Err(io::Error::new(ErrorKind::StorageFull, cause));
        }
        let mut versions = Vec::new();
        [header.base, header.changed].into_iter().for_each(|it| put_version(&mut versions, it));
        let pieces = Vec::from_iter([versions.into()].into_iter().chain(body));
        let mut hasher = blake3::Hasher::new();
        pieces.iter().for_each(|piece: &Bytes| _ = hasher.update(piece));
        let mut file = File::options()
            .write(true)
            .create(true)
            .truncate(true)
            .mode(0o600)
            .open(next_of(path))?;
        file.write_all(hasher.finalize().as_bytes())?;
        pieces.iter().try_for_each(|piece| file.write_all(piece))?;
        file.sync_all()
    }
}

fn next_of(path: &Path) -> PathBuf {
    path.with_extension("next")
}

/// Reads a file if it `belongs` with those before it, or else the one that was about to replace it.
fn recover<T>(
    path: &Path,
    fits: impl Fn(u64) -> bool,
    parse: impl Fn(Bytes) -> Option<T>,
    belongs: impl Fn(Header) -> bool,
) -> Option<(Header, T)> {
    let read = |path: &Path| read(path, &fits, &parse).filter(|(header, _)| belongs(*header));
    read(path).or_else(|| read(&next_of(path)).inspect(|_| _ = fs::rename(next_of(path), path)))
}

fn read<T>(
    path: &Path,
    fits: impl Fn(u64) -> bool,
    parse: impl Fn(Bytes) -> Option<T>,
) -> Option<(Header, T)> {
    let parse = |bytes: Bytes| {
        let (hash, rest) = bytes.split_first_chunk::<{ blake3::OUT_LEN }>()?;
        let mut rest = (blake3::hash(rest) == *hash).then(|| bytes.slice_ref(rest))?;
        let header = Header { base: take_version(&mut rest)?, changed: take_version(&mut rest)? };
        Some((header, parse(rest)?))
    };
    let read = || {
        fits(fs::metadata(path)?.len()).then_some(()).ok_or(ErrorKind::OutOfMemory)?;
        parse(fs::read(path)?.into()).ok_or_else(|| io::Error::other("it is damaged"))
    };
    match read() {
        Err(cause) if cause.kind() != ErrorKind::NotFound => {
            tracing::warn!("can't use {}: {cause}", path.display());
            None
        }
        other => other.ok(),
    }
}

/// The feed's version, whether the edge vouches for it, the label with its length, and the changes of its gap.
fn label_pieces(Kept { held, vouches }: &Kept) -> Vec<Bytes> {
    let (mut start, label) = (Vec::new(), held.label.to_bytes());
    put_version(&mut start, held.version);
    start.put_u8(u8::from(*vouches));
    start.put_u32(label.len() as u32);
    [start.into(), label.into()].into_iter().chain(held.redo.pieces()).collect()
}

fn with_label(mut held: Held, mut body: Bytes) -> Option<Kept> {
    held.version = take_version(&mut body)?;
    let (vouches, length) = (body.try_get_u8().ok()? == 1, body.try_get_u32().ok()? as usize);
    let label = Label::from_bytes(body.get(..length)?).ok()?;
    let redo = AddressTable::read(body.slice(length..))?;
    Some(Kept { held: held.labelled(label, redo.into()), vouches })
}

fn put_version(bytes: &mut Vec<u8>, Version { origin, number, random }: Version) {
    [origin, number, random].into_iter().for_each(|it| bytes.put_u64(it));
}

fn take_version(bytes: &mut Bytes) -> Option<Version> {
    let mut next = || bytes.try_get_u64().ok();
    Some(Version { origin: next()?, number: next()?, random: next()? })
}

#[cfg(test)]
pub(super) mod tests {
    use std::net::{IpAddr, Ipv4Addr};
    use std::ops::Range;

    use tidecast_wire::network_map::AddressLines;

    use super::*;

    pub fn table(homes: Range<u32>, link: &str) -> AddressTable {
        let mut lines = AddressLines::default();
        for home in homes {
            let prefix = IpAddr::from(Ipv4Addr::from_bits(home)).into();
            lines.add((home, prefix, Some(link)), |name| Ok(name.parse().unwrap())).unwrap();
        }
        lines.finish(drop)
    }

    /// Each has another base, and other changes.
    fn kept(number: u64) -> Kept {
        let version = |random| Version { origin: 1, number, random };
        let (base, changes) = (table(0..9, "base").into(), table(0..number as u32, "moved").into());
        Kept { held: Held::stored(Feed { base, changes }, version(0), version(1)), vouches: true }
    }

    fn open(folder: &Path) -> (Files, Kept) {
        Files::open(folder.into(), |_| true)
    }

    #[test]
    fn a_power_cut_between_any_two_renames_leaves_the_old_feed_or_the_new() {
        for renamed in 0..=3 {
            let [old, new] = [1, 2].map(|number| {
                let folder = tempfile::tempdir().unwrap();
                open(folder.path()).0.save(&kept(number)).unwrap();
                folder
            });
            for (index, name) in [BASE_FILE, CHANGES_FILE, LABEL_FILE].into_iter().enumerate() {
                let path = old.path().join(name);
                fs::copy(
                    new.path().join(name),
                    if index < renamed { path } else { next_of(&path) },
                )
                .unwrap();
            }
            let (expected, (_, found)) =
                (kept(if renamed == 0 { 1 } else { 2 }).held, open(old.path()));
            assert!(found.vouches, "after {renamed}");
            assert_eq!(
                (found.held.version, found.held.feed.changes),
                (expected.version, expected.feed.changes)
            );
        }
    }

    #[test]
    fn a_disk_vouches_for_a_feed_of_0_7_and_for_none_that_has_lost_a_file() {
        let vouches_after = |harm: &dyn Fn(&Path)| {
            let folder = tempfile::tempdir().unwrap();
            open(folder.path()).0.save(&kept(3)).unwrap();
            harm(folder.path());
            open(folder.path()).1.vouches
        };
        assert!(vouches_after(&|folder| fs::remove_file(folder.join(LABEL_FILE)).unwrap()));
        for name in [BASE_FILE, CHANGES_FILE, LABEL_FILE] {
            assert!(
                !vouches_after(&|folder| fs::write(folder.join(name), [0; 99]).unwrap()),
                "{name}"
            );
        }
        assert!(!open(tempfile::tempdir().unwrap().path()).1.vouches);
    }
}
