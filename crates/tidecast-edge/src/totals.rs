//! What an edge has counted stays true after its death, so it gives every other edge a copy.

pub(crate) mod finished;
pub(crate) mod finished_file;
mod sharing;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidecast_fleet::{Error, Fleet, Service, rpc};
use tidecast_sender::census::Crowd;
use tidecast_sender::links::{DownloadId, Outcomes};
use tidecast_sender::stats::Stats;
use tidecast_wire::ids::{EdgeId, Name};

pub(crate) use self::sharing::{recall_absent, share};

const ANSWER_WAIT: Duration = Duration::from_secs(5);
/// So many titles fit in one message, with the longest names and histograms.
const TITLES_AT_ONCE: usize = 500;
const LINKS_AT_ONCE: usize = 2000;

/// One edge's counts, through its restarts. Its finished downloads are only those that it counted while any edge ran 0.6.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub sent_bytes: u64,
    pub delivered_bytes: u64,
    pub titles: BTreeMap<Name, TitleTotals>,
    /// The downloads that have finished and that have failed below each link.
    #[serde(default)]
    pub links: BTreeMap<Name, (u64, u64)>,
    /// Set in place of all that by an edge that has just started, which asks for the copy of its own.
    #[serde(default)]
    pub is_question: bool,
    /// Whether it asks instead for the copies of the edges that are down or have left.
    #[serde(default)]
    pub is_of_absent: bool,
    /// An offer or a question about the set of finished downloads, in place of all else.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub finished: Option<Bytes>,
    /// Set by an edge of 0.6, for the first edge that gets each copy.
    #[serde(default, skip_serializing)]
    pub newest: Option<Newest>,
}

/// The answer to [`Totals::finished`].
#[derive(Serialize, Deserialize)]
pub(crate) struct SetUpdate {
    #[serde(default)]
    pub finished: Option<Bytes>,
}

/// The reports of completion that are new in a copy.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub(crate) struct Newest {
    pub completions: Vec<DownloadId>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct TitleTotals {
    pub completed: u64,
    pub failed: u64,
    /// Only its [past](Crowd::past).
    pub crowd: Crowd,
}

impl Totals {
    fn of(stats: &Stats) -> Self {
        let (figures, outcomes) = (stats.snapshot(), stats.outcomes());
        let (sent_bytes, delivered_bytes) =
            (figures.total_sent_bytes(), figures.total_delivered_bytes());
        let mut all = Self { sent_bytes, delivered_bytes, ..Self::default() };
        for (name, crowd) in stats.census.past_of_titles() {
            all.titles.entry(name).or_default().crowd = crowd;
        }
        for (name, count) in outcomes.titles {
            all.titles.entry(name).or_default().completed = count;
        }
        for (name, count) in outcomes.failed_titles {
            all.titles.entry(name).or_default().failed = count;
        }
        for (name, count) in outcomes.completed {
            all.links.entry(name).or_default().0 = count;
        }
        for (name, count) in outcomes.failed {
            all.links.entry(name).or_default().1 = count;
        }
        all
    }

    /// Adds what a copy has beyond these, which are from the edge's disk, to what it had counted before it started.
    fn make_up_from(&self, copy: Self, stats: &Stats) {
        // A disk has the departures that were about to fail, and those are counted again.
        let is_new_disk = *self == Self::default();
        let (mut later, mut more, mut crowds) =
            (self.clone(), Outcomes::default(), BTreeMap::new());
        later.keep_later(copy);
        for (name, TitleTotals { completed, failed, crowd }) in later.titles {
            let saved = self.titles.get(&name).map_or(0, |title| title.completed);
            more.titles.insert(name.clone(), completed.saturating_sub(saved));
            more.failed_titles.extend(is_new_disk.then(|| (name.clone(), failed)));
            crowds.insert(name, crowd);
        }
        for (name, (completed, failed)) in later.links {
            let saved = self.links.get(&name).map_or(0, |link| link.0);
            more.completed.insert(name.clone(), completed.saturating_sub(saved));
            more.failed.extend(is_new_disk.then_some((name, failed)));
        }
        stats.earlier_sent_bytes.add(later.sent_bytes - self.sent_bytes);
        stats.earlier_delivered_bytes.add(later.delivered_bytes - self.delivered_bytes);
        stats.add_earlier_outcomes(more);
        stats.census.set_earlier(crowds);
    }

    /// Takes in what the edge itself says has changed.
    pub fn update(&mut self, news: Self) {
        (self.sent_bytes, self.delivered_bytes) = (news.sent_bytes, news.delivered_bytes);
        self.titles.extend(news.titles);
        self.links.extend(news.links);
    }

    /// Takes what is later in another copy of the same edge's totals.
    pub fn keep_later(&mut self, other: Self) {
        self.sent_bytes = self.sent_bytes.max(other.sent_bytes);
        self.delivered_bytes = self.delivered_bytes.max(other.delivered_bytes);
        for (name, theirs) in other.links {
            let own = self.links.entry(name).or_default();
            *own = theirs.max(*own);
        }
        let progress = |it: &TitleTotals| (it.crowd.delivered_bytes.total(), it.completed);
        for (name, theirs) in other.titles {
            let own = self.titles.entry(name).or_default();
            if progress(&theirs) >= progress(own) {
                *own = theirs;
            }
        }
    }

    /// A message's worth of what `copy` lacks.
    fn news_for(&self, copy: &Self) -> Option<Self> {
        let Self { sent_bytes, delivered_bytes, .. } = *self;
        let changed = self.titles.iter().filter(|(name, it)| copy.titles.get(*name) != Some(it));
        let titles = changed.take(TITLES_AT_ONCE).map(|(name, it)| (name.clone(), it.clone()));
        let titles = BTreeMap::from_iter(titles);
        let changed = self.links.iter().filter(|(name, it)| copy.links.get(*name) != Some(it));
        let links =
            BTreeMap::from_iter(changed.take(LINKS_AT_ONCE).map(|(name, it)| (name.clone(), *it)));
        let is_same = (sent_bytes, delivered_bytes) == (copy.sent_bytes, copy.delivered_bytes);
        (!is_same || !titles.is_empty() || !links.is_empty()).then_some(Self {
            sent_bytes,
            delivered_bytes,
            titles,
            links,
            ..Self::default()
        })
    }
}

async fn tell<T: DeserializeOwned>(fleet: &Fleet, edge: EdgeId, news: &Totals) -> Result<T, Error> {
    let (mut send, mut receive) = fleet.open(edge, Service::Totals).await?;
    rpc::send(&mut send, news).await?;
    rpc::receive(&mut receive).await
}

fn next_after(last: EdgeId, edges: &[EdgeId]) -> Option<EdgeId> {
    edges.iter().copied().min_by_key(|&edge| (edge <= last, edge))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_edge_that_answers_gets_its_turn() {
        let edges = [7, 1, 4].map(EdgeId);
        let turns = std::iter::successors(Some(EdgeId(3)), |&last| next_after(last, &edges));
        assert_eq!(Vec::from_iter(turns.skip(1).take(4)), [4, 7, 1, 4].map(EdgeId));
        assert_eq!(next_after(EdgeId(3), &[]), None);
    }

    #[test]
    fn a_disk_that_is_a_second_behind_is_made_up_from_a_copy_and_one_that_is_ahead_stands() {
        let with = |downloads: u64| {
            let (mut title, name) = (TitleTotals::default(), "patch".parse::<Name>().unwrap());
            (title.completed, title.crowd.delivered_bytes.channel) = (downloads, 100 * downloads);
            let (titles, links) = ([(name.clone(), title)].into(), [(name, (downloads, 0))].into());
            Totals { delivered_bytes: 100 * downloads, titles, links, ..Totals::default() }
        };
        for (saved, copied) in [(3, 5), (5, 3)] {
            let stats = Stats::default();
            let counted = || Totals::of(&stats);
            counted().make_up_from(with(saved), &stats);
            counted().make_up_from(with(copied), &stats);
            assert_eq!(counted(), with(5));
        }
    }
}
