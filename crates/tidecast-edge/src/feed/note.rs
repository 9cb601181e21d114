//! The operator's note of the last update that was confirmed to a folder. Edges that have all lost it can't know.

use std::fs;

use tidecast_fleet::feed::{FeedKind, Lineage, Version};
use tidecast_trust::FleetDir;

const NOTE_FILE: &str = "feed-confirmed";

/// A folder that has sent no feed, or can't be written, has none.
pub(crate) fn read(folder: &FleetDir) -> Option<Version> {
    serde_json::from_slice(&fs::read(folder.path().join(NOTE_FILE)).ok()?).ok()
}

/// Notes an update, unless the feed lacks the one that is noted and has not just been replaced.
pub(crate) fn write(folder: &FleetDir, kind: FeedKind, version: Version, lineage: &Lineage) {
    if kind == FeedKind::Whole || read(folder).is_none_or(|noted| lineage.has(noted)) {
        let path = folder.path().join(NOTE_FILE);
        let (next, text) =
            (path.with_extension(rand::random::<u32>().to_string()), serde_json::json!(version));
        if fs::write(&next, text.to_string()).and_then(|()| fs::rename(&next, path)).is_err() {
            _ = fs::remove_file(next);
        }
    }
}
