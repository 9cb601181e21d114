//! Decides when an object is lost: this edge needs a block of it that no other edge can give.

use std::collections::{HashMap, HashSet};
use std::sync::Mutex;
use std::time::Duration;

use tidecast_wire::layout::Layout;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::lock;
use crate::peers::Fetched;

/// How long every edge must have lacked a block. It covers a block that is on its way to one.
const ALL_LACK_FOR: Duration = Duration::from_secs(3);
/// The same when a minority does not answer. It covers the restart of an edge that has the block.
const MOST_LACK_FOR: Duration = Duration::from_secs(30);

/// The searches for blocks that have brought nothing so far.
#[derive(Debug, Default)]
pub(crate) struct Searches {
    began: Mutex<HashMap<Layout, Instant>>,
    pub lost: watch::Sender<HashSet<Layout>>,
}

impl Searches {
    /// Takes in how one request for an object's blocks went.
    pub fn note(&self, now: Instant, layout: Layout, fetched: Fetched) {
        let patience = match fetched {
            Fetched::AllLack => ALL_LACK_FOR,
            Fetched::MostLack => MOST_LACK_FOR,
            Fetched::Blocks | Fetched::Nothing => return self.end(&layout),
        };
        let mut began = lock(&self.began);
        if now - *began.entry(layout).or_insert(now) >= patience
            && self.lost.send_if_modified(|lost| lost.insert(layout))
        {
            tracing::error!(object = %layout.object(), "no edge has a block of this object");
        }
    }

    /// Forgets an object's search, as when one of its blocks has arrived.
    pub fn end(&self, layout: &Layout) {
        let mut began = lock(&self.began);
        if began.remove(layout).is_some() {
            self.lost.send_if_modified(|lost| lost.remove(layout));
        }
    }
}

#[cfg(test)]
mod tests {
    use tidecast_wire::ids::ObjectId;

    use super::*;

    #[test]
    fn an_edge_that_is_down_gets_longer_to_return_and_one_that_is_busy_has_the_block() {
        let (layout, start) = (Layout::new(ObjectId([1; 32]), 9, 14).unwrap(), Instant::now());
        let searches = Searches::default();
        let is_lost_after = |second, fetched| {
            searches.note(start + Duration::from_secs(second), layout, fetched);
            searches.lost.borrow().contains(&layout)
        };
        assert!(!is_lost_after(0, Fetched::MostLack) && !is_lost_after(29, Fetched::MostLack));
        assert!(is_lost_after(30, Fetched::MostLack));
        assert!(!is_lost_after(31, Fetched::Nothing));
        assert!(!is_lost_after(32, Fetched::AllLack) && is_lost_after(35, Fetched::AllLack));
    }
}
