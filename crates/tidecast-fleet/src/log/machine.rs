//! openraft's state machine. It lives in memory, and is rebuilt from the last snapshot and the log.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use openraft::RaftSnapshotBuilder;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;

use super::applied::Applied;
use super::disk::Write;
use super::state::State;
use super::store::LogStore;
use super::{LogId, Types};
use crate::clock::Clock;

pub type Snapshot = SnapshotOf<Types, Bytes>;

#[derive(Clone)]
pub struct Machine {
    applied: Applied,
    clock: Arc<Clock>,
    store: LogStore,
    /// Held while a snapshot is saved, so that one being built can't overwrite a newer one being installed.
    saving: Arc<Mutex<()>>,
}

impl Machine {
    pub fn new(store: LogStore, clock: Arc<Clock>, applied: Applied) -> Self {
        Self { applied, clock, store, saving: Arc::default() }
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

/// Describes a snapshot from its first two fields, without decoding the catalogue.
pub fn snapshot_of(bytes: Bytes) -> io::Result<Snapshot> {
    let (last_log_id, last_membership) = postcard::from_bytes(&bytes).map_err(io::Error::other)?;
    Ok(Snapshot { meta: SnapshotMetaOf::<Types> { last_log_id, last_membership }, snapshot: bytes })
}

// Work that grows with the list of revoked consoles is kept off the thread that sends heartbeats.
impl RaftStateMachine<Types> for Machine {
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
            let outcomes: Vec<_> = entries.into_iter().map(|entry| state.apply(entry)).collect();
            machine.set(state);
            outcomes
        });
        for (outcome, responder) in outcomes.await?.into_iter().zip(responders) {
            if let Some(responder) = responder {
                responder.send(outcome);
            }
        }
        Ok(())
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
        let state = spawn_blocking(move || postcard::from_bytes(&encoded))
            .await?
            .map_err(io::Error::other)?;
        let _saving = self.saving.lock().await;
        self.store.write(Write::Snapshot(bytes)).await?;
        self.set(state);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        self.store.contents().snapshot.clone().map(snapshot_of).transpose()
    }
}

impl RaftSnapshotBuilder<Types> for Machine {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let _saving = self.saving.lock().await;
        let state = self.current();
        let bytes = Bytes::from(
            spawn_blocking(move || postcard::to_stdvec(&state)).await?.map_err(io::Error::other)?,
        );
        self.store.write(Write::Snapshot(bytes.clone())).await?;
        snapshot_of(bytes)
    }
}
