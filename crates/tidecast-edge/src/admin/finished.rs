//! The fleet's finished downloads, as an edge tells them to `status`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidecast_sender::finished::TitleSums;
use tidecast_wire::ids::Name;

use super::{LinkStatus, TitleStatus};
use crate::Stats;

/// Each edge has the whole fleet's, so of several answers the greatest stands, and none are added up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Finished {
    titles: BTreeMap<Name, TitleSums>,
    links: BTreeMap<Name, Below>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Below {
    downloads: u64,
    /// For a link that no edge lists, as none has had a console below it since it started.
    rate_bps: u64,
}

impl Finished {
    /// Those of these titles, and of the links in `rates`.
    pub fn of(stats: &Stats, titles: &[TitleStatus], rates: Vec<(Name, u64)>) -> Self {
        let set = stats.finished();
        let sums = set.sums();
        let title = |it: &TitleStatus| Some((it.name.clone(), sums.titles.get(&it.name)?.clone()));
        let link = |(name, rate_bps): (Name, u64)| {
            let downloads = *sums.links.get(&name)?;
            Some((name, Below { downloads, rate_bps }))
        };
        Self {
            titles: titles.iter().filter_map(title).collect(),
            links: rates.into_iter().filter_map(link).collect(),
        }
    }

    pub fn keep_greater(&mut self, other: &Self) {
        for (name, theirs) in &other.titles {
            let own = self.titles.entry(name.clone()).or_default();
            if theirs.downloads() > own.downloads() {
                own.clone_from(theirs);
            }
        }
        for (name, theirs) in &other.links {
            let own = self.links.entry(name.clone()).or_default();
            *own = (*theirs).max(*own);
        }
    }

    /// Adds them to titles that have every edge's bytes. Returns the bytes of channels and relays that those lacked.
    ///
    /// Edges count no byte twice, but miss what a console reported to an edge that then died. A finished download
    /// states all of its bytes. So neither figure is too high, and the greater is the better.
    pub fn add_to_titles(&self, titles: &mut [TitleStatus]) -> u64 {
        let mut missed_bytes = 0;
        for title in titles {
            let Some(finished) = self.titles.get(&title.name) else { continue };
            title.completed += finished.downloads();
            let crowd = title.crowd.get_or_insert_default();
            crowd.seconds_taken.add(&finished.seconds_taken);
            if finished.bytes.total() > crowd.delivered_bytes.total() {
                let counted = std::mem::replace(&mut crowd.delivered_bytes, finished.bytes);
                missed_bytes += finished.bytes.reported().saturating_sub(counted.reported());
            }
        }
        missed_bytes
    }

    /// Adds them to the links, and lists any that are not there yet last.
    pub fn add_to_links(&self, links: &mut Vec<LinkStatus>) {
        let mut unlisted = self.links.clone();
        for link in links.iter_mut() {
            link.completed += unlisted.remove(&link.name).unwrap_or_default().downloads;
        }
        let idle = |(name, it): (Name, Below)| LinkStatus::idle(name, it.rate_bps, it.downloads, 0);
        links.extend(unlisted.into_iter().map(idle));
    }
}
