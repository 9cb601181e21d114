//! Writes the pieces that an update kept into the file that they came from.

use std::io;
use std::path::Path;

use super::pieces::{PiecesFile, Table, range_of};
use super::record::Record;
use super::site::UNREADABLE;
use super::work::JOURNAL;
use crate::disk::{Change, Disk, FileStat, Folder, Stat};
use crate::error::{Error, Result, cant};
use crate::manifest::{Manifest, PIECE, PieceHash, folded, hash_piece};

/// The version of a file that kept pieces may go into.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Onto {
    /// Only one with which they give the player's file exactly.
    SameVersion,
    /// Whichever is installed. They go to their old offsets, which may mean something else there.
    AnyVersion,
}

/// Puts back the [pieces](crate::Replaced::pieces) that an update of `folder` kept, and returns the path of
/// their file. Both paths start at the top of the folder. It needs no network, and reads all of that file.
///
/// It overwrites only bytes of the installed build, and leaves `pieces` where it is. If an update has changed
/// the file, it fails with [`Error::NeedsBuild`] unless any version will do.
pub fn put_back(folder: impl AsRef<Path>, pieces: &str, onto: Onto) -> Result<String> {
    // To lock it would make it.
    Folder::open(folder.as_ref())?;
    put_back_on(&mut Folder::lock(folder.as_ref())?, pieces, onto)
}

/// The same on any disk.
pub fn put_back_on(disk: &mut dyn Disk, pieces: &str, onto: Onto) -> Result<String> {
    if disk.stat(JOURNAL)?.is_some() {
        return Err(refusal(pieces, "an update of the folder is unfinished. Finish it first"));
    }
    let mut kept = PiecesFile::open(disk, pieces)?;
    kept.each_span(|_, _| Ok(()))?;
    let path = kept.table.path.clone();
    let found = stat_file(disk, &path)?;
    if found.is_some_and(|file| file.is_shared) {
        return Err(refusal(pieces, &format!("{path:?} has other names, or is another user's")));
    }
    let present = hashes_of(disk, &path, found)?;
    let is_exact = gives_the_whole_file(&kept.table, &present);
    if !is_exact && onto == Onto::SameVersion {
        return Err(Error::NeedsBuild { path, build: kept.table.build });
    }
    let installed = Record::decode(&disk.record()?).unwrap_or_default().manifest;
    if !harms_only(hashes_in(&installed, &path), (&kept.table, is_exact), &present) {
        let why = "has changes that they would overwrite. A repair of the folder keeps those too";
        return Err(refusal(pieces, &format!("{path:?} {why}")));
    } else if let Some(user) = disk.user_of(&[&path]) {
        return Err(Error::InUse { path, program: user.program });
    } else if stat_file(disk, &path)?.map(|it| it.stamp) != found.map(|it| it.stamp) {
        return Err(Error::Changed(path));
    }
    write(disk, &mut kept, found, is_exact).map(|()| path)
}

/// Whether each piece of the player's file is either kept, or among those `present`.
fn gives_the_whole_file(table: &Table, present: &[PieceHash]) -> bool {
    let pieces = table.hashes().iter().enumerate();
    let lacking = pieces.filter(|(at, hash)| present.get(*at) != Some(hash)).map(|it| it.0);
    table.covers(table.hashes(), &Vec::from_iter(lacking))
}

/// Whether each of the pieces `present` that would be overwritten or cut off is the build's.
fn harms_only(build: &[PieceHash], (table, cuts): (&Table, bool), present: &[PieceHash]) -> bool {
    let cut_off = (table.hashes().len()..present.len()).filter(|_| cuts);
    table.spans.iter().map(|span| span.piece()).chain(cut_off).all(|at| match present.get(at) {
        None => true,
        Some(&UNREADABLE) => false,
        found => found == build.get(at) || found == table.hashes().get(at),
    })
}

fn write(
    disk: &mut dyn Disk,
    kept: &mut PiecesFile,
    found: Option<FileStat>,
    is_exact: bool,
) -> Result<()> {
    let path = &kept.table.path.clone();
    kept.each_span(|span, bytes| disk.change(path, Change::Write(span.offset, bytes)))?;
    if is_exact {
        disk.change(path, Change::Resize(kept.table.length))?;
    }
    // To write a read-only file has changed its mode.
    if let (Some(old), Some(new)) = (found, stat_file(disk, path)?)
        && old.mode != new.mode
    {
        disk.change(path, Change::SetMode(old.mode))?;
    }
    disk.sync()?;
    let mut read = disk.prove(path)?;
    kept.each_span(|span, bytes| {
        let mut written = vec![0; bytes.len()];
        let is_read = read.as_mut().is_some_and(|read| read(span.offset, &mut written));
        if is_read && written == bytes { Ok(()) } else { Err(Error::Changed(path.clone())) }
    })
}

fn stat_file(disk: &mut dyn Disk, path: &str) -> Result<Option<FileStat>> {
    match disk.stat(path)? {
        None => Ok(None),
        Some(Stat::File(file)) => Ok(Some(file)),
        Some(_) => Err(Error::InTheWay(path.into())),
    }
}

fn hashes_of(disk: &mut dyn Disk, path: &str, found: Option<FileStat>) -> Result<Vec<PieceHash>> {
    let (length, mut read) = (found.map_or(0, |file| file.size), disk.prove(path)?);
    let mut bytes = Vec::new();
    let hash = |piece| {
        let range = range_of(piece, length);
        bytes.resize((range.end - range.start) as usize, 0);
        let is_read = read.as_mut().is_some_and(|read| read(range.start, &mut bytes));
        if is_read { hash_piece(&bytes) } else { UNREADABLE }
    };
    Ok((0..length.div_ceil(PIECE) as usize).map(hash).collect())
}

/// The disk may spell the path otherwise than the build does.
fn hashes_in<'b>(build: &'b Manifest, path: &str) -> &'b [PieceHash] {
    let key = folded(path);
    let file = build.files().find(|file| folded(file.path) == key);
    file.map_or(&[], |file| &build.hashes()[file.piece_numbers()])
}

fn refusal(pieces: &str, why: &str) -> Error {
    cant("put back", pieces)(io::Error::other(why))
}
