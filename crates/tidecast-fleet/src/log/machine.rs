//! openraft's state machine. It lives in memory, and is rebuilt from the last snapshot and the log.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use openraft::RaftSnapshotBuilder;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, StoredMembershipOf};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use super::applied::Applied;
use super::compaction::{room_beside, snapshot_fits};
use super::contents::Write;
use super::snapshot::{self, Snapshot};
use super::state::State;
use super::store::LogStore;
use super::types::{LogId, Types};
use crate::clock::Clock;
use crate::codec::Malformed;

/// About what a revoked console adds to a snapshot.
const BYTES_A_REVOCATION: usize = 320;

#[derive(Clone)]
pub struct StateMachine {
    applied: Applied,
    clock: Arc<Clock>,
    store: LogStore,
    file: PathBuf,
    /// Held while a snapshot is saved, so that one being built can't overwrite a newer one being installed.
    saving: Arc<Mutex<()>>,
}

impl StateMachine {
    pub fn new(store: LogStore, file: PathBuf, clock: Arc<Clock>, applied: Applied) -> Self {
        Self { applied, clock, store, file, saving: Arc::default() }
    }

    fn current(&self) -> State {
        self.applied.state.borrow().clone()
    }

    fn set(&self, state: State) {
        // The clock first, or a new era's epochs could be read with the old era's time.
        self.clock.enter(state.era);
        self.applied.set(state);
    }
}

/// Stops raft on this edge. Its lease then runs out, as on any edge that gets no further epoch.
fn unreadable(cause: Malformed) -> io::Error {
    io::Error::other(format!(
        "it holds a change from a later build, so upgrade this edge ({cause})"
    ))
}

// Work that grows with the list of revoked consoles is kept off the thread that sends heartbeats.
impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        let State { applied, membership, .. } = self.current();
        Ok((applied, membership))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let (entries, responders): (Vec<_>, Vec<_>) = entries.try_collect().await?;
        let machine = self.clone();
        let outcomes = spawn_blocking(move || {
            let mut state = machine.current();
            let outcomes: Result<Vec<_>, _> =
                entries.into_iter().map(|entry| state.apply(entry)).collect();
            machine.set(state);
            outcomes
        });
        for (outcome, responder) in outcomes.await?.map_err(unreadable)?.into_iter().zip(responders)
        {
            if let Some(responder) = responder {
                responder.send(outcome);
            }
        }
        Ok(())
    }

    /// An edge whose disk is as full could not take a snapshot either, so the entries must stay at hand for it.
    async fn try_create_snapshot_builder(&mut self, force: bool) -> Option<Self> {
        let bytes = self.applied.state.borrow().catalogue.revoked.len() * BYTES_A_REVOCATION;
        (force || snapshot_fits(bytes, || room_beside(&self.file))).then(|| self.clone())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<Types>,
        bytes: Bytes,
    ) -> io::Result<()> {
        let encoded = bytes.clone();
        let state =
            spawn_blocking(move || snapshot::decode(&encoded)).await?.map_err(unreadable)?;
        let _saving = self.saving.lock().await;
        self.store.write(Write::Snapshot(bytes)).await?;
        self.set(state);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        self.store
            .contents()
            .snapshot
            .clone()
            .map(snapshot::describe)
            .transpose()
            .map_err(unreadable)
    }
}

impl RaftSnapshotBuilder<Types> for StateMachine {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let _saving = self.saving.lock().await;
        let state = self.current();
        let bytes = spawn_blocking(move || snapshot::encode(&state)).await?;
        self.store.write(Write::OwnSnapshot(bytes.clone())).await?;
        snapshot::describe(bytes).map_err(unreadable)
    }
}
