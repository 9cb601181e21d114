//! Starting and stopping the log's thread.
//!
//! The log has a thread of its own, so that heartbeats never queue behind the application's work.

use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use openraft::Raft;
use tidecast_trust::EdgeConfig;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;

use crate::clock::Clock;
use crate::error::Error;
use crate::leader;
use crate::log::applied::Applied;
use crate::log::disk::{self, Opened};
use crate::log::freshness::Freshness;
use crate::log::machine::StateMachine;
use crate::log::store::LogStore;
use crate::log::witness_file::WitnessFile;
use crate::node::Node;
use crate::pause_watch;
use crate::raft_config::raft_config;
use crate::raft_network::Network;
use crate::recovery::gate::Gate;
use crate::tasks::{
    certificates, changes, epochs, founding, membership, reads, rejoin, revocations, server,
    silence, witnesses,
};
use crate::transport::datagram::Clocks;
use crate::transport::listener::{Inbox, listen};
use crate::transport::mesh::Mesh;
use crate::wall_clock::WallClock;

/// How long stopping waits for raft, which may be stuck on a failing disk.
const STOP_TIMEOUT: Duration = Duration::from_secs(1);

/// Runs a node on a new thread until `stop` is true or has no sender left. The thread drops its
/// receiver once the socket and the file are closed.
pub async fn spawn(
    config: EdgeConfig,
    stop: watch::Receiver<bool>,
) -> Result<(Arc<Node>, Inbox), Error> {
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
    let mut opened = disk::open(&config.data_dir, config.id, Freshness::of(config))?;
    let store = LogStore::new(std::mem::take(&mut opened.contents), &opened.writes);
    let outcome = runtime.block_on(async {
        let (node, inbox) = start(config, application, &opened, store).await?;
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
    opened: &Opened,
    store: LogStore,
) -> Result<(Arc<Node>, Inbox), Error> {
    let (id, fresh_disk) = (opened.id, opened.fresh);
    let clock = Arc::<Clock>::default();
    let wall = WallClock::new(config.clone(), opened.freshness.booted.clone());
    let clocks = Arc::new(Clocks { wall, fleet: clock.clone() });
    let mesh = Arc::new(Mesh::bind(config, application, clocks)?);
    let network = Network {
        mesh,
        store: store.clone(),
        gate: Arc::new(Gate::new(fresh_disk)),
        disks: Arc::default(),
    };
    let applied = Applied::default();
    let log_file = config.data_dir.join(disk::FILE_NAME);
    let machine =
        StateMachine::new(store.clone(), log_file.clone(), clock.clone(), applied.clone());
    let settings = Arc::new(raft_config().validate().map_err(cant_start)?);
    let raft =
        Raft::new(id, settings, network.clone(), store, machine).await.map_err(cant_start)?;
    raft.runtime_config().elect(fresh_disk);
    let Network { mesh, store, gate, disks } = network;
    let (calls, inbox) = listen(mesh.clone());
    let (revocations, pending_revocations) = mpsc::channel(revocations::QUEUE);
    let (receipts, pending_receipts) = mpsc::channel(1);
    let witness_file = WitnessFile::of(config);
    let node = Arc::new(Node {
        id,
        configured: config.peers.iter().map(|peer| (peer.id, peer.into())).collect(),
        next_edge_id: config.next_edge_id,
        owners_edges: Mutex::default(),
        lost_marks: Mutex::default(),
        raft,
        store,
        log_file,
        disk_failure: opened.failure.clone(),
        mesh,
        gate,
        clock,
        disks,
        applied,
        stored: Mutex::default(),
        revocations,
        revocations_under_way: Arc::default(),
        large_change: tokio::sync::Mutex::default(),
        hold_put_off: Mutex::default(),
        passed_on: Mutex::default(),
        replaying: tokio::sync::Mutex::default(),
        freshness: opened.freshness.clone(),
        highest_epoch: witness_file.read_epoch().unwrap_or(0).into(),
        witness_file,
        receipts,
        judgement: tokio::sync::Mutex::default(),
        current_at: Mutex::default(),
        readers: Mutex::default(),
        waking: Mutex::default(),
        changing_members: tokio::sync::Mutex::default(),
        given_up: Mutex::default(),
        waiting_for: Mutex::default(),
        #[cfg(test)]
        runtime: Handle::current(),
    });
    pause_watch::start(&node, pause_watch::system_clocks()).map_err(cant_start)?;
    tokio::spawn(server::serve(node.clone(), calls));
    tokio::spawn(certificates::spread(node.clone()));
    tokio::spawn(certificates::store(node.clone()));
    tokio::spawn(founding::found(node.clone()));
    tokio::spawn(rejoin::rejoin(node.clone()));
    tokio::spawn(reads::synchronise(node.clone()));
    tokio::spawn(silence::keep_silent_without_quorum(node.clone()));
    tokio::spawn(epochs::commit_epochs(node.clone()));
    tokio::spawn(membership::follow_membership(node.clone()));
    tokio::spawn(changes::announce_move(node.clone(), config.console_address));
    tokio::spawn(changes::announce_ipv6(node.clone(), config.ipv6_address));
    tokio::spawn(membership::reconcile(node.clone()));
    tokio::spawn(revocations::submit_queued(node.clone(), pending_revocations));
    tokio::spawn(witnesses::keep_file(node.clone()));
    tokio::spawn(witnesses::forget_lost_marks(node.clone()));
    tokio::spawn(witnesses::keep_epoch(node.clone()));
    tokio::spawn(witnesses::submit_receipts(node.clone(), pending_receipts));
    Ok((node, inbox))
}

fn cant_start(error: impl ToString) -> Error {
    Error::Start(error.to_string())
}
