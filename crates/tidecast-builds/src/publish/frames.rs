//! Which pieces go in which frame.

use std::collections::{HashMap, HashSet};
use std::ops::{Range, RangeInclusive};

use crate::manifest::{Manifest, Piece, PieceHash};
use crate::pack::Table;

/// The bytes that a frame of a full title gives. A repair fetches whole frames, so they are short.
const FULL_FRAME_BYTES: RangeInclusive<u64> = 2 << 20..=MOST_FULL_FRAME_BYTES;
pub const MOST_FULL_FRAME_BYTES: u64 = 3 << 20;
/// A smaller build is soon uploaded, so its frames are filled, which compresses a little better.
pub const WORTH_SHARING: u64 = 32 << 20;

/// The place in a full title of the frame that gives each list of pieces.
pub struct FrameMap(HashMap<Vec<PieceHash>, Range<u64>>);

impl FrameMap {
    pub(super) fn new(manifest: &Manifest, table: &Table) -> Self {
        let frames = table.frames().map(|frame| {
            (frame.recipe.piece_numbers().map(|it| manifest.hashes()[it]).collect(), frame.at)
        });
        Self(frames.collect())
    }

    /// The frames that should have the same bytes in another title, in order, each with its offset there.
    pub(super) fn shared_with(&self, other: &Self) -> Vec<(Range<u64>, u64)> {
        let mut shared = Vec::from_iter(self.0.iter().filter_map(|(pieces, own)| {
            let theirs = other.0.get(pieces)?;
            (theirs.end - theirs.start == own.end - own.start).then(|| (own.clone(), theirs.start))
        }));
        shared.sort_unstable_by_key(|(own, _)| own.start);
        shared
    }
}

/// The pieces that a title has: the first of each kind, unless the base has it in its place.
pub fn fresh_pieces<'a>(base: &Manifest, target: &'a Manifest) -> Vec<Piece<'a>> {
    let (unchanged, mut seen) = (target.unchanged_since(base), HashSet::new());
    let pieces = target.files().flat_map(|file| file.pieces());
    pieces.filter(|it| !unchanged[it.number] && seen.insert(&target.hashes()[it.number])).collect()
}

/// Fills each frame as far as `most` bytes allow.
pub fn filled<'p, 'a>(pieces: &'p [Piece<'a>], most: u64) -> Vec<&'p [Piece<'a>]> {
    cut(pieces, |rest| lengths(rest).take_while(|length| *length <= most).count())
}

/// Ends each frame after the piece with the lowest hash, of those that give it a length in range. Cuts so depend on
/// what is near them, and soon after a change they fall where they did in the build before.
pub fn cut_by_content<'p, 'a>(
    pieces: &'p [Piece<'a>],
    manifest: &Manifest,
) -> Vec<&'p [Piece<'a>]> {
    cut(pieces, |rest| {
        let ends = (1..).zip(lengths(rest)).take_while(|it| it.1 <= *FULL_FRAME_BYTES.end());
        let counts = ends.filter(|it| FULL_FRAME_BYTES.contains(&it.1)).map(|it| it.0);
        counts
            .min_by_key(|count: &usize| manifest.hashes()[rest[count - 1].number])
            .unwrap_or(rest.len())
    })
}

fn cut<'p, 'a>(
    mut rest: &'p [Piece<'a>],
    count: impl Fn(&[Piece]) -> usize,
) -> Vec<&'p [Piece<'a>]> {
    std::iter::from_fn(|| rest.split_off(..count(rest)).filter(|frame| !frame.is_empty())).collect()
}

/// The length of the first piece, of the first two, and so on.
fn lengths(pieces: &[Piece]) -> impl Iterator<Item = u64> {
    pieces.iter().scan(0, |length, piece| {
        *length += piece.len as u64;
        Some(*length)
    })
}
