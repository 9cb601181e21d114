//! Tells a version of the installed game from an add-on or another game, which would delete it.

use std::collections::HashSet;

use minicbor::{Decode, Encode};
use tidecast_wire::ids::Name;

use super::naming::{Versioned, differ_in_a_commit, end_alike, is_stage, split, stem, words};
use crate::index::Index;
use crate::manifest::{BuildId, Entry, Manifest, PieceHash, folded, name_of, parent};

/// Shares of the installed bytes.
const MOST: f64 = 0.5;
const NEARLY_ALL: f64 = 0.95;

/// What a build is called and what it is a version of, as far as that is known.
#[derive(Clone, Default, Encode, Decode)]
pub struct Names {
    #[n(0)]
    pub build: Option<Name>,
    /// The branch that it was asked for by.
    #[n(1)]
    pub branch: Option<Name>,
    /// Its index's [kin](Index::kin), and the versions that the folder has held.
    #[n(2)]
    pub kin: Vec<BuildId>,
    /// Whether all that is known. A folder that 0.5 installed, or that has no record, may be from any branch.
    #[n(3)]
    pub are_whole: bool,
}

impl Names {
    /// Keeps what was known of a version that the folder held, so that the player can go back to it or its branch.
    pub fn inherit(&mut self, earlier: &Self) {
        self.branch = self.branch.take().or(earlier.branch.clone());
        for build in &earlier.kin {
            if !self.kin.contains(build) && self.kin.len() < 2 * Index::MAX_KIN {
                self.kin.push(*build);
            }
        }
    }
}

/// What the patches say of two builds. A link alone proves nothing, as `publish` links any builds whose
/// names agree up to their first digit, such as `sku-10442` and `sku-20917`.
#[derive(Clone, Copy)]
pub struct Links {
    /// A patch or an index links the two.
    pub follows: bool,
    /// About what share of the new build they make from the old one's bytes, wherever those have moved.
    pub reused: f64,
}

/// How much of the old build's bytes, and of its files, something is true of.
struct Share {
    bytes: f64,
    files: f64,
}

/// The studio's word settles it: a branch, `--from`, or names that differ only in a version. Without that,
/// the new build must have most of the old one's bytes. A layout alone shows nothing, as games share engines.
pub fn are_versions(
    (old, old_names): (&Manifest, &Names),
    (new, new_names): (&Manifest, &Names),
    Links { follows, reused }: Links,
) -> bool {
    let family = |build: &Manifest, names: &Names| -> HashSet<_> {
        names.kin.iter().copied().chain([build.id()]).collect()
    };
    let is_declared = !family(old, old_names).is_disjoint(&family(new, new_names));
    if is_declared || old_names.branch.is_some() && old_names.branch == new_names.branch {
        return true;
    }
    let pieces: HashSet<_> = new.hashes().iter().collect();
    let kept =
        old.files().flat_map(Entry::pieces).filter(|it| pieces.contains(&old.hashes()[it.number]));
    let kept = kept.map(|piece| piece.len as f64).sum::<f64>();
    let shares_pieces = kept > 0.0;
    let kept = kept.max(reused * new.size().min(old.size()) as f64) / old.size().max(1) as f64;
    let (same_path, like_path) = (share(old, new, folded), share(old, new, pattern));
    let has_same_layout = same_path.bytes >= 0.5
        || same_path.files > 0.0 && like_path.bytes >= 0.75 && like_path.files >= 0.75;
    let shares_anything = reused >= MOST || shares_pieces || like_path.files > 0.0;

    match said_by(old_names, new_names) {
        Said::OneBuildLine => shares_anything,
        Said::OneProduct => kept >= MOST || has_same_layout || follows && same_path.files > 0.5,
        // An index of 0.5 declares nothing, but only `--from` linked names that start differently.
        _ if follows && !could_be_linked_by_name(old_names, new_names) => {
            kept >= MOST || has_same_layout
        }
        // To refuse would strand every player whose branch and build 0.5 did not record.
        Said::Nothing if old_names.build.is_none() && new_names.branch.is_some() => {
            kept >= MOST || has_same_layout && shares_pieces
        }
        Said::Nothing => kept >= MOST,
        Said::TwoProducts => kept >= NEARLY_ALL,
    }
}

/// What two builds' names and branches say of them.
enum Said {
    /// They differ only in what is surely a version.
    OneBuildLine,
    /// One may still be an add-on for the other, as `kestrel-1.0-maps` is.
    OneProduct,
    Nothing,
    TwoProducts,
}

fn said_by(old_names: &Names, new_names: &Names) -> Said {
    let (Some(old), Some(new)) = (&old_names.build, &new_names.build) else { return Said::Nothing };
    let (old, new) = (old.as_str(), new.as_str());
    let versioned = Versioned::of(old).zip(Versioned::of(new));
    if let Some((old, new)) = versioned.as_ref().filter(|(old, new)| old.product == new.product) {
        // What looks like the version may be an engine's, with the game's name after it.
        let mut pairs = old.variant.iter().zip(&new.variant);
        let has_other_words = pairs.any(|(one, other)| {
            // A word that both have, such as a platform, may only have been pushed along by a hotfix's.
            let is_shared = new.variant.contains(one) || old.variant.contains(other);
            are_other_words(one, other)
                || !is_shared && stem(one).zip(stem(other)).is_some_and(|(one, other)| one != other)
        }) || has_own_word(old, new) && has_own_word(new, old);
        match (old.is_sure && new.is_sure, old.variant == new.variant) {
            (true, true) => return Said::OneBuildLine,
            (true, false) if has_other_words => {}
            (true, false) | (false, true) => return Said::OneProduct,
            (false, false) if end_alike(&old.variant, &new.variant) => return Said::OneProduct,
            (false, false) => {}
        }
    }
    if differ_in_a_commit(old, new) {
        return Said::OneProduct;
    }
    let starts_alike = split(words(old)[0]).0 == split(words(new)[0]).0
        && words(old).starts_with(&start_of(new, new_names))
        && words(new).starts_with(&start_of(old, old_names));
    // Before a doubtful version, a number may be the true one.
    let diverge = versioned.is_some_and(|(old, new)| {
        let is_sure = old.is_sure && new.is_sure;
        let mut pairs = old.product.iter().zip(&new.product);
        pairs.any(|(old, new)| {
            are_other_words(old, new) || is_sure && old != new && !is_stage(old) && !is_stage(new)
        })
    });
    if !starts_alike {
        Said::TwoProducts
    } else if !old_names.are_whole && new_names.branch.is_some() {
        // It may be the branch that 0.5 did not record, whose builds may be called anything.
        Said::OneProduct
    } else if diverge {
        Said::TwoProducts
    } else {
        Said::Nothing
    }
}

/// Whether a word after one's version may be a game's name, and is nowhere after the other's.
fn has_own_word(one: &Versioned, other: &Versioned) -> bool {
    let mut stems = one.variant.iter().filter_map(|word| stem(word));
    stems.any(|own| other.variant.iter().all(|word| stem(word) != Some(own)))
}

/// Whether two words differ, and neither has a number or is a stage of a release.
fn are_other_words(old: &str, new: &str) -> bool {
    old != new && [old, new].iter().all(|word| split(word).1.is_empty() && !is_stage(word))
}

/// The words that a build's name shares with its branch, as `sku-104` does with `sku-104-live`.
fn start_of<'a>(build: &'a str, names: &Names) -> Vec<&'a str> {
    let mut branch = names.branch.as_ref().map_or(Vec::new(), |it| words(it.as_str()));
    branch.pop();
    let mut build = words(build);
    build.truncate(build.iter().zip(&branch).take_while(|(own, its)| own == its).count());
    build
}

fn could_be_linked_by_name(old: &Names, new: &Names) -> bool {
    let names = old.build.as_ref().zip(new.build.as_ref());
    names.is_some_and(|(old, new)| split(old.as_str()).0 == split(new.as_str()).0)
}

/// That of the old files for which the new build has one with the same key.
fn share(old: &Manifest, new: &Manifest, key: fn(&str) -> PieceHash) -> Share {
    let keys: HashSet<_> = new.files().map(|file| key(file.path)).collect();
    let matched = old.files().filter(|file| keys.contains(&key(file.path)));
    let (bytes, files) = matched.fold((0, 0), |sum, file| (sum.0 + file.kind.size(), sum.1 + 1));
    Share {
        bytes: bytes as f64 / old.size().max(1) as f64,
        files: f64::from(files) / old.files().count().max(1) as f64,
    }
}

/// The same for `data/main-1.0.pak` and `data/main-5d41.pak`.
fn pattern(path: &str) -> PieceHash {
    let name = name_of(path);
    let start = name.split(|letter: char| !letter.is_alphabetic()).next().unwrap_or_default();
    let extension = name.rsplit_once('.').map_or("", |(_, extension)| extension);
    folded(&format!("{}/{start}.{extension}", parent(path)))
}
