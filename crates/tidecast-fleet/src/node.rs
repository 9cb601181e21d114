//! One edge's part in the fleet: the state that its tasks share.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Mutex};

use openraft::rt::WatchReceiver;
use openraft::{Raft, RaftMetrics, ServerState};
use tidecast_trust::Certificate;
use tidecast_trust::Roster;
use tidecast_wire::ids::{ConsoleId, EdgeId};
use tidecast_wire::receipt::Receipt;
use tidecast_wire::time::Time;
use tokio::sync::{mpsc, oneshot, watch};

use crate::clock::Clock;
use crate::log::applied::Applied;
use crate::log::command::{Outcome, Stamp};
use crate::log::freshness::Freshness;
use crate::log::machine::StateMachine;
use crate::log::state::State;
use crate::log::store::LogStore;
use crate::log::types::{Addresses, DiskId, LogId, Membership, NodeId, Types};
use crate::log::witness_file::WitnessFile;
use crate::recovery::gate::Gate;
use crate::recovery::wait::Wait;
use crate::transport::mesh::Mesh;

pub struct Node {
    pub id: NodeId,
    /// The edges that this one's config lists.
    pub configured: BTreeMap<EdgeId, Addresses>,
    /// Its config knows of no edge with this ID or a higher one, unless it lists that edge.
    pub next_edge_id: Option<EdgeId>,
    /// The edges that the fleet's own folder listed when it last called, if it has since this edge started.
    pub owners_edges: Mutex<Option<Roster>>,
    pub raft: Raft<Types, StateMachine>,
    pub store: LogStore,
    pub log_file: PathBuf,
    /// Why writes to the log fail, while they do.
    pub disk_failure: watch::Receiver<Option<String>>,
    pub mesh: Arc<Mesh>,
    pub gate: Arc<Gate>,
    pub clock: Arc<Clock>,
    pub disks: Arc<Mutex<BTreeMap<EdgeId, DiskId>>>,
    pub applied: Applied,
    /// What its log held when it started, until it has caught up. Nothing is applied without a leader.
    pub stored: Mutex<Option<Arc<State>>>,
    pub revocations: mpsc::Sender<PendingRevocation>,
    /// Each task that is getting revocations into the log holds a clone.
    pub revocations_under_way: Arc<()>,
    /// Where the log ended when its uncommitted revocations were last passed on to a new leader.
    pub passed_on: Mutex<Option<LogId>>,
    /// Held while the log is replayed for that, which takes as much memory as the catalogue.
    pub replaying: tokio::sync::Mutex<()>,
    /// Held while this edge, as the leader, commits a large command.
    pub large_change: tokio::sync::Mutex<()>,
    /// In which term, and since when, it has put off a hold for edges that are up and don't report.
    pub hold_put_off: Mutex<Option<(u64, Time)>>,
    pub freshness: Arc<Freshness>,
    pub witness_file: WitnessFile,
    /// The marks for which its witness file or a receipt has held the fleet, until that hold ends.
    pub lost_marks: Mutex<BTreeSet<u64>>,
    /// The highest epoch number in any log that this machine has had.
    pub highest_epoch: AtomicU64,
    /// Consoles' receipts for changes that the log lacks. One is enough to hold the fleet.
    pub receipts: mpsc::Sender<Receipt>,
    /// What this edge found when, as the leader, it last judged the edges' disks.
    pub judgement: tokio::sync::Mutex<Option<Judgement>>,
    /// When this edge asked for the last quorum read that it has applied.
    pub current_at: Mutex<Option<Time>>,
    pub readers: Mutex<Readers>,
    /// When this machine's clocks last showed that it may have been rolled back with its memory.
    pub waking: Mutex<Option<Waking>>,
    /// Held by the leader while it changes the membership.
    pub changing_members: tokio::sync::Mutex<()>,
    pub waiting_for: Mutex<Option<Wait>>,
    /// The absent edges that the operator has said to go on without.
    pub given_up: Mutex<Vec<EdgeId>>,
    /// Through which tests freeze the thread.
    #[cfg(test)]
    pub runtime: tokio::runtime::Handle,
}

/// A long jump of this machine's clocks.
#[derive(Clone)]
pub struct Waking {
    pub at: Time,
    /// The sessions that it had then.
    pub sessions: Vec<(EdgeId, u64)>,
}

/// What a leader found when it judged the disks.
pub struct Judgement {
    pub term: u64,
    pub began: Time,
    /// The latest session with each edge before the survey.
    pub sessions: Vec<(EdgeId, u64)>,
    /// The members that vouched for their disks.
    pub vouchers: Vec<NodeId>,
    /// The highest epoch number that any edge has witnessed.
    pub highest_epoch: u64,
}

/// What a leader knows of the quorum reads that other edges may be relying on.
#[derive(Default)]
pub struct Readers {
    /// Its term, and a time by which earlier leaders had been asked for the last read that they answered.
    pub since: Option<(u64, Time)>,
    pub last_asked: BTreeMap<EdgeId, Time>,
}

pub struct PendingRevocation {
    pub consoles: Vec<ConsoleId>,
    pub stamp: Stamp,
    /// The admin who asked, if it came by an admin call.
    pub caller: Option<Certificate>,
    pub committed: oneshot::Sender<Outcome>,
}

impl Node {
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

    /// Whether what this edge learnt at `time` may have come back with a snapshot of its memory.
    pub fn has_woken_since(&self, time: Time) -> bool {
        self.waking.lock().unwrap().as_ref().is_some_and(|waking| waking.at >= time)
    }

    /// What keeps this edge from taking part, if recovery knows.
    pub fn wait(&self) -> Option<Wait> {
        self.waiting_for.lock().unwrap().clone().filter(|_| !*self.applied.caught_up.borrow())
    }

    pub fn set_wait(&self, wait: Option<Wait>) {
        let mut waiting_for = self.waiting_for.lock().unwrap();
        if let Some(wait) = wait.as_ref().filter(|_| *waiting_for != wait) {
            tracing::info!("waiting for {wait}");
        }
        *waiting_for = wait;
    }
}
