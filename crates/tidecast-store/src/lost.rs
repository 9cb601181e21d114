//! Decides what it means that this edge needs a block of an object, and gets it from no other.

use std::collections::HashMap;
use std::sync::Mutex;
use std::time::Duration;

use tidecast_wire::studio::CopyId;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::lock;
use crate::peers::Fetched;

/// How long a block must have been missing. It covers a block that is on its way to an edge.
const PATIENCE: Duration = Duration::from_secs(3);

/// Why a block can't be had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Missing {
    /// No edge gives it, but one that is silent or can't read its disk may have it.
    Unavailable,
    /// Every edge has said that it lacks it.
    Lost,
}

/// The searches for blocks that have brought nothing so far.
#[derive(Debug, Default)]
pub(crate) struct Searches {
    running: Mutex<HashMap<CopyId, Search>>,
    pub missing: watch::Sender<HashMap<CopyId, Missing>>,
}

#[derive(Debug)]
struct Search {
    began: Instant,
    all_lack_since: Option<Instant>,
}

impl Searches {
    /// Takes in how one request for an object's blocks went.
    pub fn note(&self, now: Instant, id: CopyId, fetched: Fetched) {
        let all_lack = match fetched {
            Fetched::AllLack => true,
            Fetched::NoneGives => false,
            Fetched::Blocks | Fetched::Nothing => return self.end(&id),
        };
        let mut running = lock(&self.running);
        let search = running.entry(id).or_insert(Search { began: now, all_lack_since: None });
        search.all_lack_since = all_lack.then(|| search.all_lack_since.unwrap_or(now));
        let why = match search.all_lack_since {
            Some(since) if now - since >= PATIENCE => Missing::Lost,
            _ if now - search.began >= PATIENCE => Missing::Unavailable,
            _ => return,
        };
        if self.missing.send_if_modified(|missing| missing.insert(id, why) != Some(why)) {
            tracing::error!(object = %id.layout.object(), ?why, "no edge gives a block of this object");
        }
    }

    /// Whether the last request for an object's blocks found no edge to give any.
    pub fn is_running(&self, id: &CopyId) -> bool {
        lock(&self.running).contains_key(id)
    }

    /// Forgets an object's search, as when one of its blocks has arrived.
    pub fn end(&self, id: &CopyId) {
        let mut running = lock(&self.running);
        if running.remove(id).is_some() {
            self.missing.send_if_modified(|missing| missing.remove(id).is_some());
        }
    }
}

#[cfg(test)]
mod tests {
    use tidecast_wire::ids::ObjectId;
    use tidecast_wire::layout::Layout;

    use super::*;

    #[test]
    fn an_object_is_lost_only_once_every_edge_has_kept_saying_that_it_lacks_a_block() {
        let (id, start) =
            (CopyId::common(Layout::new(ObjectId([1; 32]), 9, 14).unwrap()), Instant::now());
        let searches = Searches::default();
        for (second, fetched, expected) in [
            (0, Fetched::NoneGives, None),
            (3, Fetched::NoneGives, Some(Missing::Unavailable)),
            (9000, Fetched::NoneGives, Some(Missing::Unavailable)),
            (9001, Fetched::AllLack, Some(Missing::Unavailable)),
            (9004, Fetched::AllLack, Some(Missing::Lost)),
            (9005, Fetched::NoneGives, Some(Missing::Unavailable)),
            (9006, Fetched::Nothing, None),
            (9007, Fetched::AllLack, None),
            (9010, Fetched::AllLack, Some(Missing::Lost)),
        ] {
            searches.note(start + Duration::from_secs(second), id, fetched);
            assert_eq!(searches.missing.borrow().get(&id).copied(), expected, "{second}");
        }
    }
}
