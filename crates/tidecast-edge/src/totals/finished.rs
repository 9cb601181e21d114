//! Keeps this edge's set of [finished downloads](tidecast_sender::finished) level with the other edges'.
//!
//! It offers each new record to every other edge. It also asks them in turn for whatever it lacks, which brings the
//! records of an edge that died, and everything after a start.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidecast_fleet::{Fleet, FleetStatus, Format, Service, rpc};
use tidecast_net::now;
use tidecast_sender::finished::{Batch, KEPT_WITHIN, Update};
use tidecast_sender::stats::Stats;
use tidecast_wire::ids::EdgeId;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::{ANSWER_WAIT, SetUpdate, Totals, next_after};

/// How often new records are offered. A console that has finished waits for that.
const OFFER_EVERY: Duration = Duration::from_millis(25);
/// The edges that get an offer at a time, so that the number of calls does not grow with the fleet.
const OFFERS_AT_ONCE: usize = 3;
/// So many records fit in one message, with the longest names.
const RECORDS_IN_AN_OFFER: usize = 2000;
const ASK_EVERY: Duration = Duration::from_millis(500);
/// The most that the set's clock moves at a time. An edge that was paused was not in touch meanwhile.
const LONGEST_STEP: Duration = Duration::from_secs(1);
/// An answer can hold a checkpoint, whose size goes with the number of titles and links.
const LARGEST_ANSWER: usize = 128 << 20;
const QUESTION_WAIT: Duration = Duration::from_secs(30);

struct Sharer {
    fleet: Fleet,
    stats: Arc<Stats>,
    /// The batches whose consoles may still be waiting, each with when it was taken.
    recent: VecDeque<(Instant, Batch)>,
    peers: BTreeMap<EdgeId, Peer>,
    calls: JoinSet<Call>,
    last_offered: EdgeId,
    last_asked: EdgeId,
    /// When to ask next. There is none while a question is out, so that one checkpoint comes at a time.
    ask_at: Option<Instant>,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    /// Whether it has been asked since this edge started.
    was_asked: bool,
    /// The last batch that it has taken.
    offered: u64,
    is_being_offered: bool,
}

/// A call that has ended.
struct Call {
    edge: EdgeId,
    /// The last batch that the edge has, if this was an offer.
    offered: Option<u64>,
}

/// Runs for as long as the edge does.
pub(crate) async fn share(fleet: Fleet, stats: Arc<Stats>) {
    let (me, mut last_turn) = (fleet.status().edge, Instant::now());
    let mut sharer = Sharer {
        fleet,
        stats,
        recent: VecDeque::new(),
        peers: BTreeMap::new(),
        calls: JoinSet::new(),
        last_offered: me,
        last_asked: me,
        ask_at: Some(last_turn),
    };
    loop {
        let status = sharer.fleet.status();
        let elapsed = std::mem::replace(&mut last_turn, Instant::now()).elapsed();
        if status.current {
            sharer.stats.finished().advance(elapsed.min(LONGEST_STEP));
        }
        if status.caught_up {
            sharer.stats.set_has_old_edges(now(), status.format < Format::V0_7);
        }
        sharer.stats.set_lacks_an_edge(status.reachable.len() + 1 < status.sites.len());
        sharer.note_ended_calls();
        sharer.take_batch(&status);
        (0..OFFERS_AT_ONCE).for_each(|_| sharer.offer(&status.reachable));
        sharer.ask(&status.reachable);
        sleep(OFFER_EVERY).await;
    }
}

impl Sharer {
    fn note_ended_calls(&mut self) {
        while let Some(call) = self.calls.try_join_next() {
            let Call { edge, offered } = call.expect("no call panics");
            let peer = self.peers.entry(edge).or_default();
            match offered {
                Some(offered) => (peer.offered, peer.is_being_offered) = (offered, false),
                None => (peer.was_asked, self.ask_at) = (true, Some(Instant::now() + ASK_EVERY)),
            }
        }
    }

    fn take_batch(&mut self, status: &FleetStatus) {
        let batch = self.stats.take_batch(now());
        if status.reachable.is_empty() && status.voters == [status.edge] {
            self.stats.note_kept(now(), batch.number);
        }
        while self.recent.pop_front_if(|(taken, _)| taken.elapsed() > KEPT_WITHIN).is_some() {}
        if !batch.records.is_empty() {
            self.recent.push_back((Instant::now(), batch));
        }
    }

    /// Offers the next edge that lacks any the recent records.
    fn offer(&mut self, reachable: &[EdgeId]) {
        let Some((_, latest)) = self.recent.back() else { return };
        let lacks_any = |edge: &EdgeId| {
            let peer = self.peers.get(edge).copied().unwrap_or_default();
            peer.offered < latest.number && !peer.is_being_offered
        };
        let lacking = Vec::from_iter(reachable.iter().copied().filter(lacks_any));
        let Some(edge) = next_after(self.last_offered, &lacking) else { return };
        self.last_offered = edge;
        let peer = self.peers.entry(edge).or_default();
        peer.is_being_offered = true;
        let (before, number) = (peer.offered, latest.number);
        let batches = self.recent.iter().filter(|(_, batch)| batch.number > before);
        let records = Vec::from_iter(batches.flat_map(|(_, batch)| &batch.records).cloned());
        let (fleet, stats) = (self.fleet.clone(), self.stats.clone());
        self.calls.spawn(async move {
            for records in records.chunks(RECORDS_IN_AN_OFFER) {
                let offer = stats.finished().offer(records.to_vec());
                if call(&fleet, &stats, edge, &offer, ANSWER_WAIT).await != Some(true) {
                    return Call { edge, offered: Some(before) };
                }
            }
            stats.note_kept(now(), number);
            Call { edge, offered: Some(number) }
        });
    }

    /// After a start it asks each edge at once, so that it has the fleet's set before it has a record of its own.
    fn ask(&mut self, reachable: &[EdgeId]) {
        let is_new = |edge: &EdgeId| self.peers.get(edge).is_none_or(|peer| !peer.was_asked);
        let new = reachable.iter().copied().find(is_new);
        let Some(edge) = new.or(next_after(self.last_asked, reachable)) else { return };
        if self.ask_at.take_if(|at| new.is_some() || Instant::now() >= *at).is_none() {
            return;
        }
        self.last_asked = edge;
        let (fleet, stats) = (self.fleet.clone(), self.stats.clone());
        self.calls.spawn(async move {
            let question = stats.finished().question();
            call(&fleet, &stats, edge, &question, QUESTION_WAIT).await;
            Call { edge, offered: None }
        });
    }
}

/// Makes an offer or asks a question, and takes in any answer. Returns whether the edge keeps what it was offered.
async fn call(
    fleet: &Fleet,
    stats: &Stats,
    edge: EdgeId,
    update: &Update,
    patience: Duration,
) -> Option<bool> {
    let finished = Some(update.to_bytes().into());
    // An edge of 0.6 skips the update, and answers the question with other fields.
    let message = Totals { is_question: true, finished, ..Totals::default() };
    let exchange = async {
        let (mut send, mut receive) = fleet.open(edge, Service::Totals).await?;
        rpc::send(&mut send, &message).await?;
        rpc::receive_within(&mut receive, LARGEST_ANSWER).await
    };
    let SetUpdate { finished } = timeout(patience, exchange).await.ok()?.ok()?;
    let answer = Update::from_bytes(&finished?).ok()?;
    let is_kept = answer.keeps(update);
    stats.finished().merge(answer);
    Some(is_kept)
}
