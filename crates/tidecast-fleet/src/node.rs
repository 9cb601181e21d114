//! One edge's part in the fleet: the state that its tasks share, and the thread that runs them.
//!
//! The log has a thread of its own, so that heartbeats never queue behind the application's work.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use openraft::rt::WatchReceiver;
use openraft::{RaftMetrics, ServerState};
use tidecast_trust::EdgeConfig;
use tidecast_wire::ids::EdgeId;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;

use crate::clock::Clock;
use crate::error::edge_list;
use crate::log::applied::Applied;
use crate::log::contents::Contents;
use crate::log::disk;
use crate::log::machine::Machine;
use crate::log::network::Network;
use crate::log::store::LogStore;
use crate::log::{Addresses, DiskId, Membership, NodeId, Raft, Types, raft_config};
use crate::recovery::Gate;
use crate::transport::{Inbox, Mesh, listen};
use crate::{Error, epochs, founding, leader, membership, reads, recovery, requests, revocations};

/// How long stopping waits for raft, which may be stuck on a failing disk.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Node {
    pub id: NodeId,
    /// The edges that this one's config lists.
    pub configured: BTreeMap<EdgeId, Addresses>,
    pub raft: Raft,
    pub store: LogStore,
    pub mesh: Arc<Mesh>,
    pub gate: Arc<Gate>,
    pub clock: Arc<Clock>,
    pub disks: Arc<Mutex<BTreeMap<EdgeId, DiskId>>>,
    pub applied: Applied,
    pub revocations: mpsc::Sender<revocations::Pending>,
    pub submitting_revocations: AtomicBool,
    /// Held by the leader while it changes the membership.
    pub changing_members: tokio::sync::Mutex<()>,
    pub waiting_for: Mutex<Option<String>>,
    /// Through which tests freeze the thread.
    #[cfg(test)]
    pub runtime: Handle,
}

impl Node {
    /// Runs a node on a new thread until `stop` is true or has no sender left. The thread drops its
    /// receiver once the socket and the file are closed.
    pub async fn spawn(
        config: EdgeConfig,
        stop: watch::Receiver<bool>,
    ) -> Result<(Arc<Self>, Inbox), Error> {
        let application = Handle::current();
        let (started, outcome) = oneshot::channel();
        let run = move || {
            let mut started = Some(started);
            if let Err(error) = run(&config, application, stop.clone(), &mut started) {
                started.map(|started| started.send(Err(error)));
            }
        };
        thread::Builder::new().name("fleet-log".into()).spawn(run).map_err(cant_start)?;
        outcome.await.map_err(cant_start)?
    }

    pub fn metrics<T>(&self, read: impl FnOnce(&RaftMetrics<Types>) -> T) -> T {
        read(&self.raft.metrics().borrow_watched())
    }

    /// The newest membership in this edge's log, committed or not.
    pub fn membership(&self) -> Membership {
        self.metrics(|metrics| metrics.membership_config.membership().clone())
    }

    /// Resolves at once if this edge leads, and otherwise when it does. False if the log has stopped.
    pub async fn leads(&self) -> bool {
        self.raft.wait(None).state(ServerState::Leader, "").await.is_ok()
    }

    /// Records for the operator which edges this one needs to hear from, if any.
    pub fn wait_for(&self, why: &str, edges: Vec<EdgeId>) {
        let reason = (!edges.is_empty()).then(|| format!("{} to answer, {why}", edge_list(&edges)));
        let mut waiting_for = self.waiting_for.lock().unwrap();
        if let Some(reason) = reason.as_ref().filter(|_| *waiting_for != reason) {
            tracing::info!("waiting for {reason}");
        }
        *waiting_for = reason;
    }
}

type Started = oneshot::Sender<Result<(Arc<Node>, Inbox), Error>>;

fn run(
    config: &EdgeConfig,
    application: Handle,
    mut stop: watch::Receiver<bool>,
    started: &mut Option<Started>,
) -> Result<(), Error> {
    let runtime = Builder::new_current_thread()
        .thread_name("fleet-apply")
        .enable_all()
        .build()
        .map_err(cant_start)?;
    let mut opened = disk::open(&config.data_dir, config.id)?;
    let store = LogStore::new(std::mem::take::<Contents>(&mut opened.contents), &opened.writes);
    let outcome = runtime.block_on(async {
        let (node, inbox) = start(config, application, opened.id, opened.fresh, store).await?;
        started.take().map(|started| started.send(Ok((node.clone(), inbox))));
        stop.wait_for(|stop| *stop).await.ok();
        leader::hand_over(&node).await;
        timeout(STOP_TIMEOUT, node.raft.shutdown()).await.ok();
        node.mesh.close().await;
        Ok(())
    });
    drop((runtime, opened.writes));
    opened.closed.blocking_recv().ok();
    outcome
}

async fn start(
    config: &EdgeConfig,
    application: Handle,
    id: NodeId,
    fresh_disk: bool,
    store: LogStore,
) -> Result<(Arc<Node>, Inbox), Error> {
    let mesh = Arc::new(Mesh::bind(config, application)?);
    let clock = Arc::<Clock>::default();
    let network = Network {
        mesh,
        store: store.clone(),
        gate: Arc::new(Gate::new(fresh_disk)),
        disks: Arc::default(),
    };
    let applied = Applied::default();
    let machine = Machine::new(store.clone(), clock.clone(), applied.clone());
    let settings = Arc::new(raft_config().validate().map_err(cant_start)?);
    let raft =
        Raft::new(id, settings, network.clone(), store, machine).await.map_err(cant_start)?;
    raft.runtime_config().elect(fresh_disk);
    let Network { mesh, store, gate, disks } = network;
    let (calls, inbox) = listen(mesh.clone());
    let (revocations, pending_revocations) = mpsc::channel(revocations::QUEUE);
    let node = Arc::new(Node {
        id,
        configured: config.peers.iter().map(|peer| (peer.id, peer.into())).collect(),
        raft,
        store,
        mesh,
        gate,
        clock,
        disks,
        applied,
        revocations,
        submitting_revocations: AtomicBool::default(),
        changing_members: tokio::sync::Mutex::default(),
        waiting_for: Mutex::default(),
        #[cfg(test)]
        runtime: Handle::current(),
    });
    tokio::spawn(requests::serve(node.clone(), calls));
    tokio::spawn(founding::found(node.clone()));
    tokio::spawn(recovery::recover(node.clone()));
    tokio::spawn(reads::keep_time(node.clone()));

    tokio::spawn(epochs::keep_committing(node.clone()));
    tokio::spawn(membership::keep_linked(node.clone()));
    tokio::spawn(membership::announce_move(node.clone(), config.console_address));
    tokio::spawn(membership::keep_in_line(node.clone()));
    tokio::spawn(revocations::keep_submitting(node.clone(), pending_revocations));
    Ok((node, inbox))
}

fn cant_start(error: impl ToString) -> Error {
    Error::Start(error.to_string())
}
