//! Gives the other edges their copies of this one's totals, and gets its own back from them after a start.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tidecast_fleet::{Fleet, FleetStatus};
use tidecast_sender::stats::Stats;
use tidecast_wire::ids::EdgeId;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{ANSWER_WAIT, Totals, next_after, tell};

/// How often a copy is taken, for the edge whose turn it is.
const SHARE_EVERY: Duration = Duration::from_millis(25);
/// An edge may restart unnoticed and lose its copies, so everything is sent again this often.
const REPEAT_EVERY: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_secs(2);
/// How long an edge that is current waits to reach the rest, any of which may have its latest copy.
const REST_WAIT: Duration = Duration::from_millis(500);

/// Brings the other edges' copies up to date in turn. One that is slow holds up no other.
pub(crate) async fn share(fleet: Fleet, stats: Arc<Stats>) {
    let saved = Totals::of(&stats);
    saved.make_up_from(recall(&fleet).await, &stats);
    let (mut tasks, mut copies, mut last) = (JoinSet::new(), BTreeMap::new(), fleet.status().edge);
    loop {
        let (began, reachable) = (Instant::now(), fleet.status().reachable);
        // One that has been away may have restarted, so it gets everything again.
        copies.retain(|edge, _| reachable.contains(edge));
        while tasks.try_join_next().is_some() {}
        if let Some(edge) = next_after(last, &reachable) {
            let copy = copies.entry(edge).or_insert_with(|| {
                let (copy, totals) = watch::channel(Totals::default());
                tasks.spawn(keep_told(fleet.clone(), edge, totals));
                copy
            });
            copy.send_replace(Totals::of(&stats));
            last = edge;
        }
        // Shards wait for the same locks, and a crowd that has failed takes long to count.
        sleep(SHARE_EVERY.max(20 * began.elapsed())).await;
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
    timeout(ANSWER_WAIT, tell(fleet, edge, &question)).await.ok()?.ok()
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
