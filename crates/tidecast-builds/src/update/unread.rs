//! Lets a quick update mend a long file in place, and read only the pieces that it replaces.
//!
//! The file's other pieces then go through the work folder *unread*, on the word of a stamp. Its commit leaves them as
//! they are. Anything else, such as a second try after a crash, might not. So the file is marked, and no round
//! begins until those pieces have been read, and any that are no build's have been kept.

use super::claim::KEPT_WHOLE_UP_TO;
use super::journal::Journal;
use super::keeping::{NAMELESS, UNREAD, keep_pieces, rehouse, unread_mark};
use super::pieces::{Difference, range_of};
use super::site::Site;
use super::survey::Survey;
use super::work::{TAKEN, slot};
use crate::disk::{Change, Disk, FileStat, Stat};
use crate::error::{Error, Result};
use crate::manifest::{Entry, Manifest, PieceHash, join};

/// Reads back the pieces that were written to a file of the target, if it is a marked one. Returns whether it is.
pub fn read_back(
    site: &mut Site,
    (target, survey): (&Manifest, &Survey),
    (file, path): (Entry, &str),
) -> Result<bool> {
    if file.kind.size() <= KEPT_WHOLE_UP_TO || site.disk.stat(&unread_mark(path))?.is_none() {
        return Ok(false);
    }
    let (wanted, is_kept) =
        (&target.hashes()[file.piece_numbers()], &survey.is_kept[file.piece_numbers()]);
    let written = Vec::from_iter((0..wanted.len()).filter(|at| !is_kept[*at]));
    site.forget(path);
    if let Some(Stat::File(found)) = site.disk.stat(path)?
        && found.size == file.kind.size()
        && site.hashes_at(path, found, &written)?.iter().eq(written.iter().map(|at| &wanted[*at]))
    {
        site.note_mended(path, found, wanted);
        return Ok(true);
    }
    Err(Error::Changed(file.path.into()))
}

/// Reads each marked file, and keeps those of its unread pieces that differ.
pub fn catch_up(site: &mut Site, journal: &Journal) -> Result<()> {
    for mark in site.disk.list(TAKEN)?.iter().map(|name| join(TAKEN, name)) {
        let Some(taken) = mark.strip_suffix(UNREAD) else { continue };
        if let Some(Stat::File(found)) = site.disk.stat(taken)? {
            match in_slot(&journal.base, taken) {
                Some(file) => keep_differing(site, journal, file, (taken, found))?,
                None => rehouse(site, journal, NAMELESS, taken)?,
            }
            site.disk.sync()?;
        }
        site.disk.change(&mark, Change::Remove)?;
    }
    Ok(())
}

/// `file` is the base's. The update may have written or freed the pieces that it replaces, but it had read those.
fn keep_differing(
    site: &mut Site,
    journal: &Journal,
    file: Entry,
    (taken, found): (&str, FileStat),
) -> Result<()> {
    site.forget(taken);
    let (length, present) = (file.kind.size(), site.hashes(taken, found)?);
    let later = journal.builds().filter(|build| !std::ptr::eq(*build, &*journal.base));
    let later = Vec::from_iter(later.map(|build| hashes_in_slot(build, taken)));
    let mut hashes = journal.base.hashes()[file.piece_numbers()].to_vec();
    let may_be_unread = |at: &usize| {
        let stays = |new: &&[PieceHash]| new.get(*at) == Some(&hashes[*at]);
        // A journal that was damaged no longer says which those were.
        let is_unreplaced = later.is_empty() || later.iter().any(stays);
        is_unreplaced && range_of(*at, length) == range_of(*at, found.size)
    };
    let pieces = (0..hashes.len()).filter(may_be_unread).filter(|at| present[*at] != hashes[*at]);
    let pieces = Vec::from_iter(pieces);
    if pieces.is_empty() {
        return Ok(());
    }
    pieces.iter().for_each(|at| hashes[*at] = present[*at]);
    let difference =
        Difference { build: journal.base.id(), length, stored: pieces.len() as u64, pieces };
    keep_pieces(site, journal, (file.path, taken), (&hashes, &difference))
}

fn in_slot<'b>(build: &'b Manifest, taken: &str) -> Option<Entry<'b>> {
    build.files().find(|file| file.kind.size() > KEPT_WHOLE_UP_TO && slot(file.path) == taken)
}

fn hashes_in_slot<'b>(build: &'b Manifest, taken: &str) -> &'b [PieceHash] {
    in_slot(build, taken).map_or(&[], |file| &build.hashes()[file.piece_numbers()])
}
