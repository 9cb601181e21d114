//! Gives the other edges their copies of this one's totals, and gets its own back from them after a start.
//!
//! One of them is its *witness*, which gets each copy first, with the marks and completions that are new in it. So
//! no edge has totals that go further than the witness can account for, and an edge's cost does not grow with its fleet.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tidecast_fleet::{Error, Fleet, FleetStatus};
use tidecast_sender::links::Outcomes;
use tidecast_sender::stats::{News, Stats};
use tidecast_wire::ids::EdgeId;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{ANSWER_WAIT, KnownMarks, Newest, STAYS_AT_ONCE, Totals, tell};

/// How often a copy is taken. A console that has finished waits for that.
const SHARE_EVERY: Duration = Duration::from_millis(25);
/// An edge may restart unnoticed and lose its copies, so everything is sent again this often.
const REPEAT_EVERY: Duration = Duration::from_secs(30);
/// A witness that takes longer than this to answer is replaced.
const WITNESS_WAIT: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// A map may have 16,000 links, so all their counts are copied only this often.
const LINKS_EVERY: Duration = Duration::from_secs(1);
/// How long an edge that is current waits to reach the rest, any of which may have its latest copy.
const REST_WAIT: Duration = Duration::from_millis(500);

struct Witness {
    edge: EdgeId,
    copy: Totals,
    repeat_at: Instant,
}

/// Brings the witness's copy up to date, and then the other edges' in turn. One of those that is slow holds up no other.
pub(crate) async fn share(fleet: Fleet, stats: Arc<Stats>, marks: Arc<KnownMarks>) {
    let saved = Totals::of(&stats, stats.outcomes(), stats.take_news().crowds);
    saved.make_up_from(recall(&fleet).await, &stats);
    let (me, mut links_due, mut newest) = (fleet.status().edge, Instant::now(), Newest::default());
    let (mut witness, mut tasks, mut copies, mut last) =
        (Witness::new(me), JoinSet::new(), BTreeMap::new(), me);
    loop {
        let began = Instant::now();
        let News { number, outcomes, crowds, marks: moved, completions } = stats.take_news();
        let mut totals = Totals::of(&stats, outcomes, crowds);
        if began >= links_due {
            let Outcomes { completed, failed, .. } = stats.outcomes();
            totals.set_links(completed, failed);
            links_due = began + LINKS_EVERY;
        }
        // Shards wait for the same lock, and a crowd that has failed takes long to count.
        let rest = SHARE_EVERY.max(20 * began.elapsed());
        marks.note(me, &moved);
        newest.marks.extend(moved);
        newest.completions.extend(completions);

        let FleetStatus { reachable, voters, .. } = fleet.status();
        let is_kept = match reachable.is_empty() {
            true => voters == [me],
            false => witness.tell(&fleet, &reachable, (&totals, &mut newest)).await,
        };
        if is_kept {
            newest = Newest::default();
            stats.note_kept(number);
            // One that has been away may have restarted, so it gets everything again.
            let others = Vec::from_iter(reachable.into_iter().filter(|it| *it != witness.edge));
            copies.retain(|edge, _| others.contains(edge));
            while tasks.try_join_next().is_some() {}
            if let Some(edge) = next_after(last, &others) {
                let copy = copies.entry(edge).or_insert_with(|| {
                    let (copy, totals) = watch::channel(Totals::default());
                    tasks.spawn(keep_told(fleet.clone(), edge, totals));
                    copy
                });
                copy.send_replace(totals);
                last = edge;
            }
        } else {
            copies.clear();
        }
        sleep(rest).await;
    }
}

impl Witness {
    fn new(edge: EdgeId) -> Self {
        Self { edge, copy: Totals::default(), repeat_at: Instant::now() + REPEAT_EVERY }
    }

    /// Returns whether it has the copy. If not, the next edge takes its place.
    async fn tell(
        &mut self,
        fleet: &Fleet,
        reachable: &[EdgeId],
        (totals, newest): (&Totals, &mut Newest),
    ) -> bool {
        let next = next_after(self.edge, reachable).unwrap_or(self.edge);
        if !reachable.contains(&self.edge) {
            *self = Self::new(next);
        } else if Instant::now() >= self.repeat_at {
            *self = Self::new(self.edge);
        }
        // This many pile up only while no witness answers, and their consoles have long been told.
        newest.marks.drain(..newest.marks.len().saturating_sub(STAYS_AT_ONCE));
        newest.completions.drain(..newest.completions.len().saturating_sub(STAYS_AT_ONCE));
        let Totals { sent_bytes, delivered_bytes, .. } = *totals;
        let news = match totals.news_for(&self.copy) {
            Some(news) => news,
            None if *newest == Newest::default() => return true,
            None => Totals { sent_bytes, delivered_bytes, ..Totals::default() },
        };
        let news = Totals { newest: Some(newest.clone()), ..news };
        let is_kept =
            matches!(timeout(WITNESS_WAIT, tell(fleet, self.edge, &news)).await, Ok(Ok(())));
        match is_kept {
            true => self.copy.update(news),
            false => *self = Self::new(next_after(self.edge, reachable).unwrap_or(next)),
        }
        is_kept
    }
}

/// The latest copy that another edge has of what this one had counted. Its disk may be new, and is a second behind after a crash.
async fn recall(fleet: &Fleet) -> Totals {
    while !fleet.status().current {
        sleep(SHARE_EVERY).await;
    }
    let (deadline, lacks_any) =
        (Instant::now() + REST_WAIT, |it: FleetStatus| it.reachable.len() + 1 < it.sites.len());
    while lacks_any(fleet.status()) && Instant::now() < deadline {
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
