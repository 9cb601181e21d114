//! Decides whose a file is. Only its bytes can show that it is a build's.

use super::journal::Journal;
use super::room::DISK_BLOCK;
use super::site::{Site, UNREADABLE};
use crate::disk::{Disk, FileStat, Stat};
use crate::error::Result;
use crate::manifest::{Kind, PIECE, PieceHash, hash_piece, name_of};

/// A differing file is kept if it is no longer than this, since a save often begins as a file of the build.
pub const KEPT_UP_TO: u64 = 64 << 20;
/// How much of a name leaves room for the suffix of a file that is set aside.
const STEM_BYTES: usize = 230;

#[derive(Clone, Copy, PartialEq)]
pub enum Whose {
    /// Every byte is a build's, so nothing is lost with it.
    Build,
    /// A long file of the installed build that differs in part. The application is told, and no copy is kept.
    Damaged,
    Player,
}

/// Whose something is that is no folder. It was found in `place`, and may have moved since.
pub fn claim(
    site: &mut Site,
    journal: &Journal,
    (place, now_at): (&str, &str),
    found: &Stat,
) -> Result<Whose> {
    let entry_in = |build| site.disk.spelling.entry_at(build, place);
    let versions: Vec<(Kind, &[PieceHash])> =
        Vec::from_iter(journal.builds().filter_map(|build| {
            entry_in(build).map(|entry| (entry.kind, &build.hashes()[entry.piece_numbers()]))
        }));
    let is_repair = !journal.notes.is_guess
        && [&*journal.base, &*journal.target]
            .into_iter()
            .all(|build| entry_in(build).is_some_and(|entry| entry.kind.size() > KEPT_UP_TO));
    let file = match found {
        Stat::File(file) => *file,
        Stat::Link(target) if versions.iter().any(|it| it.0 == Kind::Link { target }) => {
            return Ok(Whose::Build);
        }
        _ => return Ok(Whose::Player),
    };
    let hashes = site.hashes(now_at, file)?;
    if versions.iter().any(|(kind, known)| kind.is_file() && **known == *hashes) {
        return Ok(Whose::Build);
    }
    let is_known = |at: &usize| versions.iter().any(|(_, it)| it.get(*at) == Some(&hashes[*at]));

    // Version 0.5 punched and mixed files where they were.
    let differs = versions.len() < journal.builds().count()
        || versions.windows(2).any(|pair| pair[0] != pair[1]);
    let sizes = versions.iter().filter(|it| it.0.is_file()).map(|it| it.0.size());
    let may_be_half_done = journal.notes.was_changed_in_place
        && differs
        && (sizes.clone().min()..=sizes.max()).contains(&Some(file.size));
    let is_damaged =
        is_repair && file.size > KEPT_UP_TO && is_mostly_known(file, &hashes, is_known);
    let half_done = may_be_half_done.then(|| claim_punched(site, (now_at, file), is_known));
    Ok(half_done.flatten().unwrap_or(if is_damaged { Whose::Damaged } else { Whose::Player }))
}

/// Whether more of a file's pieces are a build's than are not. Blank ones say nothing, since a save may begin
/// as a blank file, and neither do those that can't be read.
fn is_mostly_known(
    file: FileStat,
    hashes: &[PieceHash],
    is_known: impl Fn(&usize) -> bool,
) -> bool {
    let blank = [PIECE, file.size % PIECE]
        .map(|length| [0, 0xff].map(|fill| hash_piece(&vec![fill; length as usize])));
    let tells =
        |at: &usize| hashes[*at] != UNREADABLE && !blank.as_flattened().contains(&hashes[*at]);
    let telling = (0..hashes.len()).filter(tells);
    2 * telling.clone().filter(is_known).count() > telling.count()
}

/// Claims a file that differs from the builds only in pieces that have holes. No hash can show whose the bytes
/// beside a hole are, so those count as damage, and only a long file is given up with them.
fn claim_punched(
    site: &mut Site,
    (path, file): (&str, FileStat),
    is_known: impl Fn(&usize) -> bool,
) -> Option<Whose> {
    let is_blank = |bytes: &[u8]| bytes.iter().all(|byte| *byte == 0);
    let (mut has_known, mut has_unknown) = (false, false);
    for (piece, offset) in (0..file.size).step_by(PIECE as usize).enumerate() {
        let mut bytes = vec![0; PIECE.min(file.size - offset) as usize];
        site.disk.read(path, offset, &mut bytes).ok()?;
        if is_known(&piece) {
            has_known |= !is_blank(&bytes);
        } else if file.allocated < file.size && bytes.chunks(DISK_BLOCK as usize).any(is_blank) {
            has_unknown |= !is_blank(&bytes);
        } else {
            return None;
        }
    }
    match has_unknown {
        true => (has_known && file.size > KEPT_UP_TO).then_some(Whose::Damaged),
        false => Some(Whose::Build),
    }
}

/// Where a player's file can be kept.
pub enum Refuge {
    Free(String),
    /// A file there has the same bytes already.
    Copy(String),
}

/// The first name of the form `NAME.yours-1` that will do. `is_promised` rules out others.
pub fn refuge(
    site: &mut Site,
    journal: &Journal,
    (place, now_at): (&str, &str),
    is_promised: impl Fn(&str) -> bool,
) -> Result<Refuge> {
    let name_at = place.len() - name_of(place).len();
    let stem = &place[..place.floor_char_boundary(name_at + STEM_BYTES)];
    for aside in (1u64..).map(|number| format!("{stem}.yours-{number}")) {
        let is_builds =
            journal.builds().any(|it| site.disk.spelling.entry_at(it, &aside).is_some());
        if is_builds || is_promised(&aside) {
            continue;
        }
        let is_same = match (site.disk.stat(now_at)?, site.disk.stat(&aside)?) {
            (_, None) => return Ok(Refuge::Free(aside)),
            (Some(Stat::File(own)), Some(Stat::File(other))) if own.size == other.size => {
                let hashes = site.hashes(now_at, own)?;
                !hashes.contains(&UNREADABLE) && hashes == site.hashes(&aside, other)?
            }
            (Some(Stat::Link(own)), Some(Stat::Link(other))) => own == other,
            _ => false,
        };
        if is_same {
            return Ok(Refuge::Copy(aside));
        }
    }
    unreachable!("a folder has fewer names than that")
}
