//! One edge's part in the fleet: the state that its tasks share.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex};

use openraft::rt::WatchReceiver;
use openraft::{Raft, RaftMetrics, ServerState};
use tidecast_wire::ids::{ConsoleId, EdgeId};
use tokio::sync::{mpsc, oneshot, watch};

use crate::clock::Clock;
use crate::error::edge_list;
use crate::log::applied::Applied;
use crate::log::command::Outcome;
use crate::log::machine::StateMachine;
use crate::log::store::LogStore;
use crate::log::types::{Addresses, DiskId, Membership, NodeId, Types};
use crate::recovery::gate::Gate;
use crate::transport::mesh::Mesh;

pub struct Node {
    pub id: NodeId,
    /// The edges that this one's config lists.
    pub configured: BTreeMap<EdgeId, Addresses>,
    pub raft: Raft<Types, StateMachine>,
    pub store: LogStore,
    /// Why writes to the log fail, while they do.
    pub disk_failure: watch::Receiver<Option<String>>,
    pub mesh: Arc<Mesh>,
    pub gate: Arc<Gate>,
    pub clock: Arc<Clock>,
    pub disks: Arc<Mutex<BTreeMap<EdgeId, DiskId>>>,
    pub applied: Applied,
    pub revocations: mpsc::Sender<PendingRevocation>,
    pub submitting_revocations: AtomicBool,
    /// Held by the leader while it changes the membership.
    pub changing_members: tokio::sync::Mutex<()>,
    pub waiting_for: Mutex<Option<String>>,
    /// Through which tests freeze the thread.
    #[cfg(test)]
    pub runtime: tokio::runtime::Handle,
}

pub struct PendingRevocation {
    pub consoles: Vec<ConsoleId>,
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
