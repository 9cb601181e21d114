//! Timed quorum reads, which anchor an edge's clock and prove that its catalogue is current.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{currency, hold, witnesses};
use crate::clock::{Reading, TimedReading};
use crate::leader::{RETRY, ask_leader};
use crate::log::contents::Write;
use crate::node::Node;
use crate::protocol::{Request, Unavailable};

/// The time between reads. With an election added, it is still less than an edge stays current for.
const READ_EVERY: Duration = Duration::from_millis(250);
/// How long a read waits for this edge's log to reach it.
const APPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// A read with a longer round trip is made again, for a tighter anchor.
const QUICK: Duration = Duration::from_millis(10);
/// A leader that was rolled back along with this edge has noticed within this time, and judged the disks again.
const NOTICE_WAKING: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
pub struct QuorumRead {
    /// Everything that was committed before the question is at or below this index.
    index: u64,
    reading: Reading,
}

pub async fn lead_read(node: &Node) -> Result<QuorumRead, Unavailable> {
    let asked = tidecast_net::now();
    node.clock.at(asked).ok_or(Unavailable::NoTime)?;
    let index = hold::judge_disks(node).await?;
    Ok(QuorumRead {
        index,
        reading: node.clock.reading(asked, tidecast_net::now()).ok_or(Unavailable::NoTime)?,
    })
}

pub async fn synchronise(node: Arc<Node>) {
    let anchored = || node.clock.at(tidecast_net::now()).is_some();
    // The longest round trip that may set a first anchor. It grows until the network can meet it.
    let mut tolerance = QUICK;
    loop {
        let pause = match read(&node).await {
            Ok(timed) if !anchored() && timed.round_trip() > tolerance => {
                tolerance += tolerance / 2;
                continue;
            }
            Ok(timed) => {
                tolerance = QUICK;
                accept(&node, &timed).await;
                until_next_read(&node)
            }
            Err(_) => Duration::ZERO,
        };
        sleep(RETRY).await;
        timeout(pause, node.clock.unanchored()).await.ok();
    }
}

/// All edges read at the same moments of fleet time, so that the leader asks its quorum once for many.
fn until_next_read(node: &Node) -> Duration {
    let Some(now) = node.clock.at(tidecast_net::now()) else { return Duration::ZERO };
    READ_EVERY - Duration::from_nanos((now.0.as_nanos() % READ_EVERY.as_nanos()) as u64)
}

/// Resolves once this edge has applied every change that was confirmed before the call.
pub async fn barrier(node: &Node) {
    while read(node).await.is_err() {
        sleep(RETRY).await;
    }
}

/// Makes a quorum read, and waits until this edge has applied as much.
async fn read(node: &Node) -> Result<TimedReading, Unavailable> {
    let asked = tidecast_net::now();
    let QuorumRead { index, reading } = ask_leader(node, Request::Read, lead_read(node)).await?;
    let answered = tidecast_net::now();
    // One machine's clocks may be wrong.
    if !node.mesh.clocks.wall.hears_another(answered) {
        if node.membership().voter_ids().count() > 1 {
            return Err(Unavailable::NoTime);
        }
        // The only voter goes by its own, and not by an edge that began to join and stopped.
        node.mesh.clocks.wall.retain(|_| false);
    }
    if timeout(APPLY_TIMEOUT, node.applied.reach(index)).await.is_err() || !node.gate.caught_up() {
        return Err(Unavailable::Recovering);
    }
    Ok(TimedReading { asked, reading, answered })
}

async fn accept(node: &Node, timed: &TimedReading) {
    match node.raft.is_leader() {
        true => node.clock.lead(tidecast_net::now(), node.mesh.witnesses()),
        false => node.clock.adjust(timed),
    }
    if !*node.applied.caught_up.borrow() {
        witnesses::check_file(node).await;
    }
    currency::renew(node, timed.asked);
    node.store.elections.note_success();
    if !node.gate.is_shut() && node.applied.mark_caught_up() {
        tracing::info!("caught up with the fleet");
    }
    // By now the log has the hold, if there is one. Any write records the time.
    if !node.has_woken_since(timed.asked - NOTICE_WAKING) && node.freshness.vouch() {
        // Reads must go on while the disk is slow.
        let store = node.store.clone();
        tokio::spawn(async move { store.write(Write::Append(Vec::new())).await });
    }
}
