//! The leader's duty to commit key epochs.
//!
//! An epoch is proposed `EPOCH_LEAD` before it starts and never sooner, so no key outlasts a later
//! revocation by more than `EPOCH_LEAD + EPOCH_LENGTH`.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use rand::rngs::OsRng;
use rand::{Rng, TryRngCore};
use tidecast_wire::catalogue::{EPOCH_LEAD, EPOCH_LENGTH, Epoch};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::receipt::ReceiptKey;
use tidecast_wire::secret::Secret;
use tidecast_wire::time::FleetTime;
use tokio::time::{sleep, timeout};

use super::{hold, revocations};
use crate::clock::{Era, TimedReading};
use crate::leader::{RETRY, commit, prepare_to_append};
use crate::log::command::Command;
use crate::node::Node;
use crate::protocol::{POLL_TIMEOUT, Request, Unavailable, ask};
use crate::recovery::survey::is_quorum;

/// An epoch that is this late follows an outage, not just an election.
const OUTAGE: Duration = Duration::from_secs(2);
/// After an outage, revocations that were asked for during it get this long to go first.
const REVOCATIONS_FIRST: Duration = Duration::from_millis(400);
/// And up to this much longer, for edges that are not back yet.
const ABSENT_AT_MOST: Duration = Duration::from_secs(1);
/// Any epoch waits up to this long while an edge that is up has some, or has not said.
const REVOCATIONS_AT_MOST: Duration = Duration::from_secs(2);
/// The longest sleep. tokio's timers stop while the machine is suspended, and fleet time does not.
const CHECK_EVERY: Duration = Duration::from_millis(250);
/// How often the others are asked for the time. The quickest answer counts.
const FETCH_ROUNDS: usize = 3;
/// More epochs than a fleet uses in four months.
const LEAP: u64 = 1 << 20;
/// No leap starts above this, since consoles take no number of over 32 bits.
const LAST_LEAP: u64 = 3 << 30;

pub async fn commit_epochs(node: Arc<Node>) {
    while node.leads().await {
        if let Some(wait) = until_due(&node) {
            sleep(wait.min(CHECK_EVERY)).await;
        } else if commit_next(&node).await.is_err() {
            sleep(RETRY).await;
        }
    }
}

fn fleet_time(node: &Node) -> Option<FleetTime> {
    node.clock.at(tidecast_net::now())
}

fn last_end(node: &Node) -> Option<FleetTime> {
    node.applied.state.borrow().catalogue.epochs.last().map(|epoch| epoch.end)
}

/// How long until the next epoch is to be proposed, if that is known and is not now.
fn until_due(node: &Node) -> Option<Duration> {
    Some(last_end(node)? - EPOCH_LEAD - fleet_time(node)?).filter(|wait| !wait.is_zero())
}

async fn commit_next(node: &Node) -> Result<(), Unavailable> {
    hold::judge_disks(node).await?;
    prepare_to_append(node).await?;
    let witnessed = node.judgement.lock().await.as_ref().map_or(0, |it| it.highest_epoch);
    let had_time = fleet_time(node).is_some() || fetch_time(node).await?;
    if let Some(end) = last_end(node) {
        if fleet_time(node).is_none_or(|now| now > end - EPOCH_LEAD + OUTAGE) {
            sleep(REVOCATIONS_FIRST).await;
            timeout(ABSENT_AT_MOST, revocations::none_queued(node, true)).await.ok();
        }
        // A revocation that waited through an election would otherwise miss the epoch that did so too.
        timeout(REVOCATIONS_AT_MOST, revocations::none_queued(node, false)).await.ok();
    }
    if node.applied.state.borrow().receipt_key.is_none() {
        commit(node, Command::SeedReceiptKey(ReceiptKey(fresh_secret())).encode()).await?.ok();
    }
    let state = node.applied.state.borrow().clone();
    let end = state.catalogue.epochs.last().map(|epoch| epoch.end).unwrap_or_default();
    let (era, start) = match fleet_time(node) {
        Some(now) if now < end - EPOCH_LEAD => return Ok(()),
        Some(now) => (state.era, end.max(now)),
        // This edge has only just dropped its anchor, and has not asked the others.
        None if had_time => return Err(Unavailable::NoTime),
        None => {
            // Nothing bounds how long the fleet was down, so time resumes after every committed epoch.
            let era = Era(rand::random());
            node.clock.propose(era, end, tidecast_net::now());
            tracing::info!(
                "no edge knows the fleet's time; starting it after the last committed epoch"
            );
            (era, end)
        }
    };
    let mut sequence = state.position().next_epoch;
    if (era, start) != (state.era, end) {
        let by_clock = node.mesh.clocks.wall.since_origin(tidecast_net::now()).as_secs();
        sequence = unused_sequence(sequence, witnessed, by_clock, state.catalogue.held);
    }
    let epoch = Epoch { sequence, start, end: start + EPOCH_LENGTH, secret: fresh_secret() };
    commit(node, Command::Epoch(era, epoch).encode()).await.map(drop)
}

/// A sequence number above any that the fleet can have used, even in a log that it has lost, in part or whole.
///
/// A channel's rows and its authentication keys follow from the number, so using one again would replay
/// both. The clock counts seconds, and so outruns the epochs, also those that each restart skips.
///
/// If it is behind the numbers that are known, it is wrong or once was, and says nothing of a lost log. The
/// number then leaps, by a random amount, as the same backup may be restored again.
fn unused_sequence(next: u64, witnessed: u64, by_clock: u64, is_held: bool) -> u64 {
    let known = next.max(witnessed + 1);
    match (is_held || known > next) && by_clock < known && known < LAST_LEAP {
        true => known + rand::random_range(LEAP..4 * LEAP),
        false => known.max(by_clock),
    }
}

/// Straight from the kernel: a generator in memory would repeat itself in a cloned machine.
fn fresh_secret() -> Secret {
    Secret::new(OsRng.unwrap_err().random())
}

/// A leader that has only just restarted takes the time from edges that have not. Returns false
/// only if a quorum say that they have none, since a new era cuts short the keys that consoles hold.
///
/// A minority may have been paused with all their clocks. Their time counts only if the wall clocks all agree.
pub async fn fetch_time(node: &Node) -> Result<bool, Unavailable> {
    let (mut have_none, mut have_it) = (vec![node.id.edge], Vec::new());
    let are_quorum =
        |edges: &[EdgeId]| is_quorum(&node.membership(), |it| edges.contains(&it.edge));
    let mut is_trusted = false;
    for _ in 0..FETCH_ROUNDS {
        let (asked, mut readings) = (tidecast_net::now(), Vec::new());
        let answers = node.mesh.reachable().into_iter().map(async |edge| {
            (edge, ask(&node.mesh, edge, &Request::Clock, POLL_TIMEOUT).await, tidecast_net::now())
        });
        for (edge, answer, answered) in join_all(answers).await {
            match answer {
                Ok(reading) => {
                    have_it.push(edge);
                    readings.push(TimedReading { asked, reading, answered });
                }
                Err(Unavailable::NoTime) => have_none.push(edge),
                Err(_) => {}
            }
        }
        let all = have_it.iter().chain(&have_none).copied();
        is_trusted =
            are_quorum(&have_it) || node.mesh.clocks.wall.agrees_with(all, tidecast_net::now());
        readings.iter().filter(|_| is_trusted).for_each(|reading| node.clock.adjust(reading));
    }
    have_none.extend(have_it.iter().filter(|_| !is_trusted));
    let is_sure = are_quorum(&have_none);
    let has_time = fleet_time(node).is_some();
    (is_sure || has_time).then_some(has_time).ok_or(Unavailable::NoTime)
}
