//! Decides whose a file is. Only its bytes can show that it is a build's, though a plan may go by its stamp.

use std::sync::Arc;

use super::journal::Journal;
use super::pieces::{Difference, Fill, range_of};
use super::room::DISK_BLOCK;
use super::site::{Hashes, Site};
use crate::disk::{Disk, FileStat, Stat};
use crate::error::Result;
use crate::manifest::{BuildId, Kind, Manifest, PieceHash};

/// A differing file is kept whole if it is no longer than this, since the player can use that as it is.
pub const KEPT_WHOLE_UP_TO: u64 = 64 << 20;

#[derive(Clone, PartialEq)]
pub enum Whose {
    /// Every byte is a build's, so nothing is lost with it.
    Build,
    /// A long file that is a build's but for some pieces. Those are kept, and the rest is used like the build's.
    Mixed(Difference),
    Player,
}

/// What one of the journal's builds has in a place.
struct Version<'b> {
    build: &'b Manifest,
    kind: Kind<'b>,
    hashes: &'b [PieceHash],
}

/// Whose something is that is no folder. It was found in `place`, and may have moved since.
pub fn claim(
    site: &mut Site,
    journal: &Journal,
    (place, now_at): (&str, &str),
    found: &Stat,
) -> Result<Whose> {
    let versions = Vec::from_iter(journal.builds().filter_map(|build| {
        let entry = site.disk.spelling.entry_at(build, place)?;
        Some(Version { build, kind: entry.kind, hashes: &build.hashes()[entry.piece_numbers()] })
    }));
    let file = match found {
        Stat::File(file) => *file,
        Stat::Link(target) if versions.iter().any(|it| it.kind == Kind::Link { target }) => {
            return Ok(Whose::Build);
        }
        _ => return Ok(Whose::Player),
    };
    let hashes = match place == now_at {
        true => expected_hashes(site, journal, place, file)?,
        false => site.hashes(now_at, file)?,
    };
    if versions.iter().any(|it| it.kind.is_file() && *it.hashes == *hashes) {
        return Ok(Whose::Build);
    } else if may_be_half_done(journal, &versions, file)
        && let Some(whose) = claim_punched(site, (now_at, file), &hashes, &versions)
    {
        return Ok(whose);
    }
    let long = versions.iter().filter(|it| it.kind.size() > KEPT_WHOLE_UP_TO);
    let differing = |version: &Version| {
        Vec::from_iter((0..hashes.len()).filter(|at| version.hashes.get(*at) != Some(&hashes[*at])))
    };
    // Of two that are as near, this takes the installed one.
    let nearest = long.rev().map(|it| (it.build, differing(it))).min_by_key(|it| it.1.len());
    let Some((build, pieces)) = nearest.filter(|_| file.size > KEPT_WHOLE_UP_TO) else {
        return Ok(Whose::Player);
    };
    let wanted = site.disk.spelling.entry_at(&journal.target, place);
    let is_still_long = wanted.is_some_and(|entry| entry.kind.size() > KEPT_WHOLE_UP_TO);
    let is_mixed = is_still_long && is_mostly_known(file, &hashes, &pieces)
        || site.is_short_of_room && 2 * pieces.len() < hashes.len();
    Ok(if is_mixed { mixed(build.id(), file, &hashes, pieces) } else { Whose::Player })
}

/// The hashes to plan by, for a file that is in the game. If it leaves, it is checked against them.
pub fn expected_hashes(
    site: &mut Site,
    journal: &Journal,
    place: &str,
    found: FileStat,
) -> Result<Hashes> {
    presumed_hashes(site, journal, place, found).map_or_else(|| site.hashes(place, found), Ok)
}

/// The base's, if the file has not been read and its stamp says that it has those.
pub fn presumed_hashes(
    site: &Site,
    journal: &Journal,
    place: &str,
    found: FileStat,
) -> Option<Hashes> {
    let stamps = site.stamps.as_ref().filter(|it| !it.have_lied)?;
    let is_base_whole = !journal.notes.is_binding && Arc::ptr_eq(stamps.build(), &journal.base);
    let (stamp, hashes) = site.recall(place, found).filter(|_| is_base_whole)?;
    (!stamp.differs && site.seen_whole(place, found).is_none()).then(|| hashes.into())
}

fn mixed(build: BuildId, file: FileStat, hashes: &[PieceHash], pieces: Vec<usize>) -> Whose {
    let zeros = Fill::new(0, file.size);
    let stored = pieces.iter().filter(|at| !zeros.is(&hashes[**at])).count() as u64;
    Whose::Mixed(Difference { build, length: file.size, pieces, stored })
}

/// Whether fewer of a file's pieces differ than don't. Blank ones say nothing, since a save may begin as a
/// blank file.
fn is_mostly_known(file: FileStat, hashes: &[PieceHash], differing: &[usize]) -> bool {
    let blanks = [0, 0xff].map(|byte| Fill::new(byte, file.size));
    let tells = |hash: &&PieceHash| !blanks.iter().any(|it| it.is(hash));
    2 * differing.iter().map(|at| &hashes[*at]).filter(tells).count()
        < hashes.iter().filter(tells).count()
}

/// Version 0.5 punched and mixed files where they were.
fn may_be_half_done(journal: &Journal, versions: &[Version], file: FileStat) -> bool {
    let differs = versions.len() < journal.builds().count()
        || versions.windows(2).any(|it| (it[0].kind, it[0].hashes) != (it[1].kind, it[1].hashes));
    let sizes = versions.iter().filter(|it| it.kind.is_file()).map(|it| it.kind.size());
    journal.notes.was_changed_in_place
        && differs
        && (sizes.clone().min()..=sizes.max()).contains(&Some(file.size))
}

/// Claims a file that has pieces of several builds, and holes. No hash can show whose the bytes beside a hole
/// are, so those are kept.
fn claim_punched(
    site: &mut Site,
    (path, file): (&str, FileStat),
    hashes: &[PieceHash],
    versions: &[Version],
) -> Option<Whose> {
    let zeros = Fill::new(0, file.size);
    let is_known = |at: &usize| versions.iter().any(|it| it.hashes.get(*at) == Some(&hashes[*at]));
    let is_hole = |at: &usize| file.allocated < file.size && zeros.is(&hashes[*at]);
    let unknown = Vec::from_iter((0..hashes.len()).filter(|at| !is_known(at) && !is_hole(at)));
    if unknown.is_empty() {
        return Some(Whose::Build);
    }
    let has_hole = |piece: &usize| {
        let range = range_of(*piece, file.size);
        let mut bytes = vec![0; (range.end - range.start) as usize];
        site.disk.read(path, range.start, &mut bytes).is_ok()
            && bytes.chunks(DISK_BLOCK as usize).any(|block| block.iter().all(|byte| *byte == 0))
    };
    let is_punched = file.size > KEPT_WHOLE_UP_TO
        && file.allocated < file.size
        && (0..hashes.len()).any(|at| is_known(&at) && !zeros.is(&hashes[at]))
        && unknown.iter().all(has_hole);
    let oldest = versions.last().filter(|_| is_punched)?;
    Some(mixed(oldest.build.id(), file, hashes, unknown))
}
