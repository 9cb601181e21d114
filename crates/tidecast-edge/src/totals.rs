//! What an edge has counted stays true after its death, so it gives every other edge a copy.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidecast_fleet::{Error, Fleet, Service, rpc};
use tidecast_sender::census::Crowd;
use tidecast_sender::links::Outcomes;
use tidecast_sender::stats::Stats;
use tidecast_wire::ids::{EdgeId, Name};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// How far the latest copy can be behind. Reports from that long before a death go uncounted.
const SHARE_EVERY: Duration = Duration::from_millis(25);
/// An edge may restart unnoticed and lose its copies, so everything is sent again this often.
const REPEAT_EVERY: Duration = Duration::from_secs(30);
const ANSWER_WAIT: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// So many titles fit in one message, with the longest names and histograms.
const TITLES_AT_ONCE: usize = 500;
const LINKS_AT_ONCE: usize = 2000;
/// A map may have 16,000 links, so their counts are copied only this often.
const LINKS_EVERY: Duration = Duration::from_secs(1);

/// One edge's counts, through its restarts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Totals {
    pub sent_bytes: u64,
    pub delivered_bytes: u64,
    pub titles: BTreeMap<Name, TitleTotals>,
    /// The downloads that have finished and that have failed below each link.
    #[serde(default)]
    pub links: BTreeMap<Name, (u64, u64)>,
    /// Set in place of all that by an edge with a new disk, which asks for the copy of its own.
    #[serde(default)]
    pub is_question: bool,
    /// Whether it asks instead for the copies of the edges that are down or have left.
    #[serde(default)]
    pub is_of_absent: bool,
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
        let mut titles = BTreeMap::<Name, TitleTotals>::new();
        let (figures, outcomes) = (stats.snapshot(), stats.outcomes_of_titles());
        for (name, crowd) in stats.census.past_of_titles() {
            titles.entry(name).or_default().crowd = crowd;
        }
        for (name, count) in outcomes.titles {
            titles.entry(name).or_default().completed = count;
        }
        for (name, count) in outcomes.failed_titles {
            titles.entry(name).or_default().failed = count;
        }
        let (sent_bytes, delivered_bytes) =
            (figures.total_sent_bytes(), figures.total_delivered_bytes());
        Self { sent_bytes, delivered_bytes, titles, ..Self::default() }
    }

    fn with_links(mut self, stats: &Stats) -> Self {
        let Outcomes { completed, failed, .. } = stats.outcomes();
        completed
            .into_iter()
            .for_each(|(link, count)| self.links.entry(link).or_default().0 = count);
        failed.into_iter().for_each(|(link, count)| self.links.entry(link).or_default().1 = count);
        self
    }

    /// Makes them what an edge had counted before it started.
    fn give_to(self, stats: &Stats) {
        let (mut outcomes, mut crowds) = (Outcomes::default(), BTreeMap::new());
        for (name, TitleTotals { completed, failed, crowd }) in self.titles {
            outcomes.titles.insert(name.clone(), completed);
            outcomes.failed_titles.insert(name.clone(), failed);
            crowds.insert(name, crowd);
        }
        for (name, (completed, failed)) in self.links {
            outcomes.completed.insert(name.clone(), completed);
            outcomes.failed.insert(name, failed);
        }
        stats.earlier_sent_bytes.add(self.sent_bytes);
        stats.earlier_delivered_bytes.add(self.delivered_bytes);
        stats.set_earlier_outcomes(outcomes);
        stats.census.earlier.get_or_init(|| crowds);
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

/// Brings the other edges' copies up to date in turn, so that an edge's cost does not grow with
/// its fleet. One that is slow to answer holds up no other.
pub(crate) async fn share(fleet: Fleet, stats: Arc<Stats>) {
    if stats.census.earlier.get().is_none() {
        recall(&fleet).await.give_to(&stats);
    }
    let mut links_due = Instant::now();
    let (mut tasks, mut copies, mut last) = (JoinSet::new(), BTreeMap::new(), fleet.status().edge);
    loop {
        let began = Instant::now();
        // One that has been away may have restarted, so it gets everything again.
        let reachable = fleet.status().reachable;
        copies.retain(|edge, _| reachable.contains(edge));
        while tasks.try_join_next().is_some() {}
        if let Some(edge) = next_after(last, &reachable) {
            let copy = copies.entry(edge).or_insert_with(|| {
                let (copy, totals) = watch::channel(Totals::default());
                tasks.spawn(keep_told(fleet.clone(), edge, totals));
                copy
            });
            let mut totals = Totals::of(&stats);
            if began >= links_due {
                (totals, links_due) = (totals.with_links(&stats), began + LINKS_EVERY);
            }
            copy.send_replace(totals);
            last = edge;
        }
        // Shards wait for the same lock, and a crowd that has failed takes long to count.
        sleep(SHARE_EVERY.max(20 * began.elapsed())).await;
    }
}

/// The latest copy that another edge has of what this one had counted on its last disk.
async fn recall(fleet: &Fleet) -> Totals {
    while !fleet.status().current {
        sleep(SHARE_EVERY).await;
    }
    let (question, mut latest) =
        (Totals { is_question: true, ..Totals::default() }, Totals::default());
    let ask = |edge| timeout(ANSWER_WAIT, tell(fleet, edge, &question));
    let answers = join_all(fleet.status().reachable.into_iter().map(ask)).await;
    answers.into_iter().flatten().flatten().for_each(|copy| latest.keep_later(copy));
    latest
}

/// Another edge's copies of the edges that it does not reach, if it answers.
pub(crate) async fn recall_absent(fleet: &Fleet, edge: EdgeId) -> Option<BTreeMap<EdgeId, Totals>> {
    let question = Totals { is_question: true, is_of_absent: true, ..Totals::default() };
    match timeout(ANSWER_WAIT, tell(fleet, edge, &question)).await.ok()? {
        // An edge of 0.5 does not know the question.
        Err(Error::Malformed(_)) => Some(BTreeMap::new()),
        answer => answer.ok(),
    }
}

fn next_after(last: EdgeId, edges: &[EdgeId]) -> Option<EdgeId> {
    edges.iter().copied().min_by_key(|&edge| (edge <= last, edge))
}

async fn keep_told(fleet: Fleet, edge: EdgeId, mut totals: watch::Receiver<Totals>) {
    loop {
        let (mut copy, repeat_at) = (Totals::default(), Instant::now() + REPEAT_EVERY);
        while Instant::now() < repeat_at {
            if totals.has_changed().is_err() {
                return;
            }
            let news = totals.borrow_and_update().news_for(&copy);
            let Some(news) = news else {
                let _looks_again = timeout_at(repeat_at, totals.changed()).await;
                continue;
            };
            match timeout(ANSWER_WAIT, tell(&fleet, edge, &news)).await {
                Ok(Ok(())) => copy.update(news),
                _ => sleep(RETRY_AFTER).await,
            }
        }
    }
}

async fn tell<T: DeserializeOwned>(fleet: &Fleet, edge: EdgeId, news: &Totals) -> Result<T, Error> {
    let (mut send, mut receive) = fleet.open(edge, Service::Totals).await?;
    rpc::send(&mut send, news).await?;
    rpc::receive(&mut receive).await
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
}
