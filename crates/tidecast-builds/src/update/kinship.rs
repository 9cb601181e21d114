//! Tells a version of the installed game from an add-on or another game, which would delete it.

use std::collections::HashSet;

use tidecast_wire::ids::Name;

use crate::manifest::{Manifest, folded};

/// A build, and its name if that is known.
pub type Named<'a> = (&'a Manifest, Option<&'a Name>);

/// `follows` says that a patch or an index links the two. That is not enough alone, as `publish` links
/// any builds whose names start alike, such as `kestrel-1.0` and `kestrel-1.0-maps`.
pub fn are_versions((old, old_name): Named, (new, new_name): Named, follows: bool) -> bool {
    let names = old_name.zip(new_name).map(|(old, new)| [old.as_str(), new.as_str()]);
    let agree = |part: fn(&str) -> Option<String>| {
        names.and_then(|[old, new]| Some(part(old)? == part(new)?))
    };
    if agree(without_numbers) == Some(true) {
        return true;
    }
    let paths: HashSet<_> = new.files().map(|file| folded(file.path)).collect();
    let pieces: HashSet<_> = new.hashes().iter().collect();
    let (mut all, mut by_path, mut by_bytes) = (0, 0, 0);
    for file in old.files() {
        // So that an empty file counts too.
        all += file.kind.size() + 1;
        by_path += if paths.contains(&folded(file.path)) { file.kind.size() + 1 } else { 0 };
        let shared = file.pieces().filter(|piece| pieces.contains(&old.hashes()[piece.number]));
        by_bytes += shared.map(|piece| piece.len as u64).sum::<u64>();
    }
    follows && by_path + by_bytes > 0
        || 2 * by_bytes >= all
        || 2 * by_path >= all && agree(studio) != Some(false)
}

/// The same for `kestrel-1.0` and `kestrel-2.0.1`.
fn without_numbers(name: &str) -> Option<String> {
    Some(name.chars().filter(|letter| letter.is_alphabetic()).collect())
}

/// Two studios' games may have the same layout, if they use one engine.
fn studio(name: &str) -> Option<String> {
    without_numbers(name.split_once('-')?.0)
}
