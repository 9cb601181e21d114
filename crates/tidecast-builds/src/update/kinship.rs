//! Tells a version of the installed game from an add-on or another game, which would delete it.

use std::collections::HashSet;

use minicbor::{Decode, Encode};
use tidecast_wire::ids::Name;

use crate::manifest::{BuildId, Entry, Manifest, PieceHash, folded, name_of, parent};

/// What a build is called and what it is a version of, as far as that is known.
#[derive(Clone, Default, Encode, Decode)]
pub struct Names {
    #[n(0)]
    pub build: Option<Name>,
    /// The branch that it was asked for by.
    #[n(1)]
    pub branch: Option<Name>,
    /// Its index's [kin](crate::Index::kin).
    #[n(2)]
    pub kin: Vec<BuildId>,
    /// Whether all that is known. A folder that 0.5 installed, or that has no record, may be from any branch.
    #[n(3)]
    pub are_whole: bool,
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

/// The studio's word settles it, by a branch or by `--from`. Without that, the files must show it.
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
    let names = old_names.build.as_ref().zip(new_names.build.as_ref());
    let agree = |part: fn(&str) -> Option<String>| {
        names.and_then(|(old, new)| Some(part(old.as_str())? == part(new.as_str())?))
    };
    let pieces: HashSet<_> = new.hashes().iter().collect();
    let kept =
        old.files().flat_map(Entry::pieces).filter(|it| pieces.contains(&old.hashes()[it.number]));
    let kept = kept.map(|piece| piece.len as f64).sum::<f64>() / old.size().max(1) as f64;
    let (same_path, like_path) = (share(old, new, folded), share(old, new, pattern));
    let has_same_layout = same_path.bytes >= 0.5
        || same_path.files > 0.0 && like_path.bytes >= 0.75 && like_path.files >= 0.75;

    // A branch's builds may change their names, as from `kestrel-beta-0.9` to `kestrel-1.0`.
    let may_be_its_branch = !old_names.are_whole && new_names.branch.is_some();
    let is_one_product = agree(product).filter(|_| !may_be_its_branch).or(agree(studio));

    if kept >= 0.5 || reused * new.size().min(old.size()) as f64 > old.size() as f64 / 2.0 {
        true
    } else if names.is_none() && !follows && kept == 0.0 {
        false
    } else if agree(series) == Some(true) {
        reused >= 0.5 || kept + like_path.files > 0.0
    } else if is_one_product == Some(false) {
        // Two games have one layout if they have one engine. An index of 0.5 declares nothing, but only
        // `--from` linked such names.
        has_same_layout && follows && agree(|name| Some(stem(name).into())) == Some(false)
    } else {
        has_same_layout || follows && same_path.files > 0.5
    }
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

/// The same for `kestrel-1.0` and `kestrel-v2.0.1`, but not for `sku-104-1.0` and `sku-209-1.0`.
fn series(name: &str) -> Option<String> {
    Some(Vec::from_iter(words(name).filter(|word| !is_version(word))).join("-"))
}

/// What comes before the version, if there is one.
fn product(name: &str) -> Option<String> {
    Some(Vec::from_iter(words(name).take(words(name).position(is_version)?)).join("-"))
}

fn words(name: &str) -> impl Iterator<Item = &str> {
    name.split(['-', '_', '/', ' '])
}

/// A bare number is none, since it may be a product's code.
fn is_version(word: &str) -> bool {
    let number = word.strip_prefix('v').or(word.contains('.').then_some(word));
    number.is_some_and(|it| !it.is_empty() && it.chars().all(|it| it.is_ascii_digit() || it == '.'))
}

fn studio(name: &str) -> Option<String> {
    Some(name.split_once('-')?.0.into())
}

fn stem(name: &str) -> &str {
    &name[..name.find(|letter: char| letter.is_ascii_digit()).unwrap_or(name.len())]
}
