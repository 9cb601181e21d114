//! Taking up a new certificate, and spreading revoked ones among the edges.
//!
//! Revocations are not in the log, since an edge must know whom to refuse before it follows any leader.
//! A revocation is confirmed once a majority has stored it, so any majority includes an edge that knows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tidecast_wire::ids::EdgeId;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::leader::RETRY;
use crate::node::Node;
use crate::protocol::{Request, ask};

/// How soon an edge that has connected is told, and how long it has to answer.
const TELL_EVERY: Duration = Duration::from_millis(200);
const ANSWER_WAIT: Duration = Duration::from_millis(500);
const REDIAL_WAIT: Duration = Duration::from_secs(1);
const STORE_RETRY: Duration = Duration::from_secs(5);

/// Moves the control connections, both ways, to this edge's new certificate. Otherwise revoking a whole
/// fleet's old certificates would end all its connections at once. One that is missed is dialled again then.
pub async fn reconnect(node: &Node) {
    let both_ways = async |edge| {
        let theirs = ask::<()>(&node.mesh, edge, &Request::Redial, REDIAL_WAIT + ANSWER_WAIT);
        tokio::join!(theirs, redial(node, edge))
    };
    join_all(node.mesh.reachable().into_iter().map(both_ways)).await;
}

pub async fn redial(node: &Node, edge: EdgeId) {
    timeout(REDIAL_WAIT, node.mesh.redial(edge)).await.ok();
}

/// Tells each edge of the revocations whenever they change, and whenever it connects.
pub async fn spread(node: Arc<Node>) {
    let mut learnt = node.mesh.gatekeeper.learnt.subscribe();
    if node.mesh.gatekeeper.credentials.revocations().is_empty() {
        learnt.changed().await.ok();
    }
    let mut told = BTreeMap::new();
    loop {
        let version = *learnt.borrow_and_update();
        let mut untold = node.mesh.sessions();
        untold.retain(|(edge, session)| told.get(edge) != Some(&(*session, version)));
        let tell = async |(edge, session)| {
            exchange(&node, edge).await.then_some((edge, (session, version)))
        };
        told.extend(join_all(untold.into_iter().map(tell)).await.into_iter().flatten());
        timeout(TELL_EVERY, learnt.changed()).await.ok();
    }
}

pub async fn store(node: Arc<Node>) {
    let mut learnt = node.mesh.gatekeeper.learnt.subscribe();
    loop {
        let credentials = node.mesh.gatekeeper.credentials.clone();
        match spawn_blocking(move || credentials.store_revocations()).await {
            Ok(Err(error)) => {
                tracing::warn!(%error, "can't store the revoked certificates");
                sleep(STORE_RETRY).await;
            }
            _ => drop(learnt.changed().await),
        }
    }
}

/// Resolves once this edge knows of every revocation that was confirmed before the call.
pub async fn catch_up(node: &Node) {
    let mut heard = BTreeSet::from([node.id.edge]);
    let is_majority = |heard: &BTreeSet<EdgeId>| {
        let mut voters = BTreeSet::from_iter(node.membership().voter_ids().map(|id| id.edge));
        if voters.is_empty() {
            voters.extend(node.configured.keys());
        }
        voters.intersection(heard).count() > voters.len() / 2
    };
    while !is_majority(&heard) {
        let unheard = node.mesh.reachable().into_iter().filter(|edge| !heard.contains(edge));
        let mut answers = FuturesUnordered::from_iter(
            unheard.map(async |edge| exchange(node, edge).await.then_some(edge)),
        );
        while let Some(answered) = answers.next().await {
            heard.extend(answered);
            if is_majority(&heard) {
                return;
            }
        }
        sleep(RETRY).await;
    }
}

/// Trades revocations with one edge, and returns whether it answered.
async fn exchange(node: &Node, edge: EdgeId) -> bool {
    let gatekeeper = &node.mesh.gatekeeper;
    let request = Request::RevokedCertificates(gatekeeper.credentials.revocations());
    let answer = ask::<String>(&node.mesh, edge, &request, ANSWER_WAIT).await;
    answer.map(|theirs| gatekeeper.learn(&theirs)).is_ok()
}
