//! Taking up a new certificate, and spreading revoked ones among the edges.
//!
//! The history has the revocations too, but an edge must know whom to refuse before it follows any leader.
//! A command tells a majority directly, so any majority includes an edge that knows.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use quinn::{RecvStream, SendStream};
use serde::{Deserialize, Serialize};
use tidecast_wire::ids::EdgeId;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::mesh::Mesh;
use crate::error::Error;
use crate::history::roster::Voters;
use crate::rpc;

/// How soon an edge that has connected is told, and how long it has to answer.
const TELL_EVERY: Duration = Duration::from_millis(200);
const ANSWER_WAIT: Duration = Duration::from_millis(500);
const REDIAL_WAIT: Duration = Duration::from_secs(1);
const STORE_RETRY: Duration = Duration::from_secs(5);
const ASK_AGAIN: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// The caller's revocation lists in PEM. The answer is the edge's own, with those merged in.
    RevokedCertificates(String),
    /// The caller has a new certificate. The answer comes once the edge has connected to it again.
    Redial,
}

pub async fn answer(
    mesh: Arc<Mesh>,
    from: EdgeId,
    (mut send, mut receive): (SendStream, RecvStream),
) -> Result<(), Error> {
    match rpc::receive(&mut receive).await? {
        Request::RevokedCertificates(theirs) => {
            mesh.gatekeeper.learn(&theirs);
            rpc::send(&mut send, &mesh.gatekeeper.credentials.revocations()).await
        }
        Request::Redial => {
            redial(&mesh, from).await;
            rpc::send(&mut send, &()).await
        }
    }
}

/// Moves the control connections, both ways, to this edge's new certificate. Otherwise revoking a whole
/// fleet's old certificates would end all its connections at once. One that is missed is dialled again then.
pub async fn reconnect(mesh: &Mesh) {
    let both_ways = async |edge| {
        let theirs = timeout(REDIAL_WAIT + ANSWER_WAIT, mesh.call::<()>(edge, &Request::Redial));
        tokio::join!(theirs, redial(mesh, edge))
    };
    join_all(mesh.reachable().into_iter().map(both_ways)).await;
}

async fn redial(mesh: &Mesh, edge: EdgeId) {
    timeout(REDIAL_WAIT, mesh.redial(edge)).await.ok();
}

/// Tells each edge of the revocations whenever they change, and whenever it connects.
pub async fn spread(mesh: Arc<Mesh>) {
    let mut learnt = mesh.gatekeeper.learnt.subscribe();
    if mesh.gatekeeper.credentials.revocations().is_empty() {
        learnt.changed().await.ok();
    }
    let mut told = BTreeMap::new();
    loop {
        let version = *learnt.borrow_and_update();
        let mut untold = mesh.sessions();
        untold.retain(|(edge, session)| told.get(edge) != Some(&(*session, version)));
        let tell = async |(edge, session)| {
            exchange(&mesh, edge).await.then_some((edge, (session, version)))
        };
        told.extend(join_all(untold.into_iter().map(tell)).await.into_iter().flatten());
        timeout(TELL_EVERY, learnt.changed()).await.ok();
    }
}

pub async fn store(mesh: Arc<Mesh>) {
    let mut learnt = mesh.gatekeeper.learnt.subscribe();
    loop {
        let credentials = mesh.gatekeeper.credentials.clone();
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
pub async fn catch_up(mesh: &Mesh, voters: impl Fn() -> Voters) {
    let mut heard = BTreeSet::from([mesh.own]);
    let is_majority = |heard: &BTreeSet<EdgeId>| voters().is_quorum(|edge| heard.contains(&edge));
    while !is_majority(&heard) {
        let unheard = mesh.reachable().into_iter().filter(|edge| !heard.contains(edge));
        let mut answers = FuturesUnordered::from_iter(
            unheard.map(async |edge| exchange(mesh, edge).await.then_some(edge)),
        );
        while let Some(answered) = answers.next().await {
            heard.extend(answered);
            if is_majority(&heard) {
                return;
            }
        }
        sleep(ASK_AGAIN).await;
    }
}

/// Trades revocations with one edge, and returns whether it answered.
async fn exchange(mesh: &Mesh, edge: EdgeId) -> bool {
    let gatekeeper = &mesh.gatekeeper;
    let request = Request::RevokedCertificates(gatekeeper.credentials.revocations());
    let answer = timeout(ANSWER_WAIT, mesh.call::<String>(edge, &request)).await;
    answer.is_ok_and(|answer| answer.map(|theirs| gatekeeper.learn(&theirs)).is_ok())
}
