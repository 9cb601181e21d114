//! The applied log, and the part of it that the application may see.

use std::sync::{Arc, Mutex};

use tidecast_wire::catalogue::Catalogue;
use tokio::sync::watch;

use super::command::HoldReason;
use super::state::State;

#[derive(Clone, Default)]
pub struct Applied {
    /// However stale.
    pub state: watch::Sender<State>,
    /// Whether this edge has applied a quorum read since it started.
    pub caught_up: watch::Sender<bool>,
    /// Empty until then, as it may be from an old disk. From then on, never behind `state`.
    pub catalogue: watch::Sender<Arc<Catalogue>>,
    /// Why the fleet is bound to be held. It means nothing once this edge has caught up.
    pub expected_hold: Arc<Mutex<Option<HoldReason>>>,
}

impl Applied {
    /// Returns whether this is news.
    pub fn mark_caught_up(&self) -> bool {
        let state = self.state.borrow();
        self.show(&state);
        self.caught_up.send_if_modified(|caught_up| !std::mem::replace(caught_up, true))
    }

    /// Shows whether the fleet is bound to be held, until this edge has caught up and its log says.
    pub fn expect_hold(&self, reason: Option<HoldReason>) {
        *self.expected_hold.lock().unwrap() = reason;
        let held = reason.is_some();
        self.catalogue.send_if_modified(|shown| {
            shown.edges.is_empty()
                && std::mem::replace(&mut Arc::make_mut(shown).held, held) != held
        });
    }

    /// Stops the application from serving, for as long as this edge runs. It keeps its titles and revocations.
    pub fn end_lease(&self) {
        // Held so that an entry being applied can't show its epochs afterwards.
        let _state = self.state.borrow();
        self.caught_up.send_replace(false);
        self.catalogue.send_modify(|catalogue| Arc::make_mut(catalogue).epochs.clear());
    }

    /// Resolves once the application can see the entry at `index`, or would if this edge had caught up.
    pub async fn reach(&self, index: u64) {
        self.state
            .subscribe()
            .wait_for(|state| state.applied.is_some_and(|id| id.index >= index))
            .await
            .ok();
    }

    pub(super) fn set(&self, new: State) {
        self.state.send_modify(|state| {
            *state = new;
            if *self.caught_up.borrow() {
                self.show(state);
            }
        });
    }

    fn show(&self, state: &State) {
        if !Arc::ptr_eq(&self.catalogue.borrow(), &state.catalogue) {
            self.catalogue.send_replace(state.catalogue.clone());
        }
    }
}
