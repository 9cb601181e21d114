//! The memory that a table needs beside the present feed.

use tidecast_fleet::MemoryLimit;
use tidecast_fleet::feed::FeedKind;
use tidecast_wire::network_map::Feed;

/// No prefix takes fewer bytes in a table.
const SMALLEST_RECORD: u64 = 3;

pub(super) fn fits(memory: Option<MemoryLimit>, bytes: u64) -> bool {
    memory.is_none_or(|limit| bytes <= (limit.left)())
}

/// What it takes to apply a table. A whole feed is kept as it arrives, and changes copy the base only at a fold.
pub(super) fn to_apply(present: &Feed, kind: FeedKind, bytes: u64) -> u64 {
    match kind {
        FeedKind::Whole => bytes,
        FeedKind::Changes if present.folds_at(bytes / SMALLEST_RECORD) => {
            bytes.saturating_mul(2).saturating_add(present.bytes())
        }
        FeedKind::Changes => bytes.saturating_mul(2).saturating_add(present.changes.bytes()),
    }
}

/// The same for a command's table. A whole feed that is larger than the last must leave room for its own successor.
pub(super) fn to_keep(present: &Feed, kind: FeedKind, bytes: u64) -> u64 {
    let growth = if kind == FeedKind::Whole { bytes.saturating_sub(present.bytes()) } else { 0 };
    to_apply(present, kind, bytes).saturating_add(growth)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::feed::files::tests::table;

    #[test]
    fn a_feed_that_was_taken_leaves_room_for_itself_again_and_for_small_changes() {
        let table = table(0..100_000, "street");
        let (bytes, feed) = (table.bytes(), Feed::of(table));
        let left = to_keep(&Feed::default(), FeedKind::Whole, bytes) - bytes;
        assert!(to_keep(&feed, FeedKind::Whole, bytes) <= left);
        assert!(to_keep(&feed, FeedKind::Changes, 100) < 1000);
        assert!(to_keep(&feed, FeedKind::Changes, bytes) >= 2 * bytes, "a fold copies the feed");
    }
}
