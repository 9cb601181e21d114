//! Timed quorum reads, which anchor an edge's clock and prove that its catalogue is current.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::clock::Reading;
use crate::leader::{RETRY, ask_leader, confirm_leadership};
use crate::node::Node;
use crate::requests::{Refusal, Request};

/// The pause between reads once the clock is anchored. Clocks drift by under a millisecond in it.
const READ_EVERY: Duration = Duration::from_secs(5);
/// How long a read waits for this edge's log to reach it.
const APPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// A read with a longer round trip is made again early, for a tighter anchor.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(10);

#[derive(Serialize, Deserialize)]
pub struct QuorumRead {
    /// Everything that was committed before the question is at or below this index.
    index: u64,
    reading: Reading,
}

pub async fn lead_read(node: &Node) -> Result<QuorumRead, Refusal> {
    let asked = tidecast_net::now();
    node.clock.at(asked).ok_or(Refusal::NoTime)?;
    let index = confirm_leadership(node).await?;
    Ok(QuorumRead {
        index,
        reading: node.clock.reading(asked, tidecast_net::now()).ok_or(Refusal::NoTime)?,
    })
}

pub async fn keep_time(node: Arc<Node>) {
    let mut state = node.state.clone();
    loop {
        let pause = match read(&node).await {
            Ok(round_trip) if round_trip > SLOW_ROUND_TRIP => READ_EVERY / 5,
            Ok(_) => READ_EVERY,
            Err(_) => RETRY,
        };
        sleep(RETRY).await;
        // A new era voids the anchor, and ends the pause.
        timeout(pause - RETRY, state.wait_for(|_| node.clock.at(tidecast_net::now()).is_none()))
            .await
            .ok();
    }
}

/// Returns the time that the read spent on the network.
async fn read(node: &Node) -> Result<Duration, Refusal> {
    let asked = tidecast_net::now();
    let QuorumRead { index, reading } = ask_leader(node, Request::Read, lead_read(node)).await?;
    let answered = tidecast_net::now();
    if timeout(APPLY_TIMEOUT, node.applied(index)).await != Ok(true) || !node.gate.caught_up() {
        return Err(Refusal::Recovering);
    }
    if !node.raft.is_leader() {
        node.clock.adjust(asked, reading, answered);
    }
    if node.caught_up.send_if_modified(|caught_up| !std::mem::replace(caught_up, true)) {
        tracing::info!(index, "caught up with the fleet");

        node.expose();
    }
    Ok((answered - asked).saturating_sub(reading.held))
}

pub async fn keep_exposing(node: Arc<Node>) {
    let mut state = node.state.clone();
    while state.changed().await.is_ok() {
        node.expose();
    }
}
