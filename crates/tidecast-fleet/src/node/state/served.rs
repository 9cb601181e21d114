//! The catalogue by which an edge serves: what is confirmed, less what any committed entry takes away.
//!
//! So a ban takes effect at once, while a grant waits for the archive, and never undoes a later ban meanwhile.

use std::sync::Arc;

use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::time::{FleetTime, Time};

use super::expelled::Expelled;
use crate::history::chain::Chain;
use crate::history::maps::Lowered;
use crate::history::state::State;
use crate::node::agreed::Agreed;
use crate::node::host::{Host, Rule};

#[derive(Clone, Default)]
pub struct Served {
    confirmed: State,
    /// The same, with the restrictions of the entries up to its `head`.
    restricted: State,
    /// Its catalogue, with the rates that the latest map lowers.
    in_effect: Arc<Catalogue>,
    lowered: Lowered,
    /// Empty until the edge first catches up, since its chain may be from an old disk.
    shown: Arc<Catalogue>,
    /// The catalogue that `shown` adds the epochs to.
    shown_from: Arc<Catalogue>,
    expelled: Expelled,
    last_epoch: u64,
    last_epoch_end: FleetTime,
    /// When it last saw a ban confirmed.
    banned_at: Option<Time>,
}

impl Served {
    pub fn confirmed(&self) -> &State {
        &self.confirmed
    }

    /// What it shows once the edge has caught up, but for the epochs.
    pub fn in_effect(&self) -> &Arc<Catalogue> {
        &self.in_effect
    }

    pub fn shown(&self) -> &Arc<Catalogue> {
        &self.shown
    }

    pub fn last_epoch(&self) -> u64 {
        self.last_epoch
    }

    pub fn last_epoch_end(&self) -> FleetTime {
        self.last_epoch_end
    }

    pub fn banned_at(&self) -> Option<Time> {
        self.banned_at
    }

    pub fn follow(&mut self, chain: &mut Chain, agreed: &Agreed, host: &dyn Host) {
        if agreed.confirmed < chain.state().group.slot {
            return;
        }
        if chain.place(agreed.confirmed) != Some(self.confirmed.head)
            || !chain.contains(self.restricted.head)
        {
            let last_ban = self.confirmed.last_ban;
            self.confirmed = chain.confirm(agreed.confirmed).clone();
            self.restricted = self.confirmed.clone();
            if self.confirmed.last_ban != last_ban {
                self.banned_at = Some(host.now());
            }
        }
        chain.anticipate(
            self.restricted.head.slot + 1..=agreed.head.slot,
            &self.confirmed.catalogue,
            &mut self.restricted,
        );
        self.restricted.head = self.restricted.head.max(agreed.head);
        if host.breaks(Rule::GrantsWait) {
            self.restricted = chain.state().clone();
        }
        self.in_effect = self.lowered.catalogue(&self.restricted.catalogue, chain.state());
    }

    pub fn show(&mut self, agreed: &Agreed) {
        let catalogue = &self.in_effect;
        let is_marked = agreed.expulsions.0 == self.restricted.expulsions();
        let exposed_epoch = if is_marked { agreed.expulsions.1 } else { u64::MAX };
        let expulsions = self.expelled.digest(&self.restricted);
        if !Arc::ptr_eq(catalogue, &self.shown_from)
            || self.shown.epochs != agreed.epochs
            || (self.shown.exposed_epoch, self.shown.expulsions) != (exposed_epoch, expulsions)
        {
            let epochs = agreed.epochs.clone();
            if let Some(last) = epochs.last() {
                (self.last_epoch, self.last_epoch_end) = (last.sequence, last.end);
            }
            let mut shown =
                Catalogue { epochs, exposed_epoch, expulsions, ..Catalogue::clone(catalogue) };
            shown.hold_parts_to_their_builds();
            self.shown = shown.into();
            self.shown_from = catalogue.clone();
        }
    }

    /// The titles and revocations stay.
    pub fn end_lease(&mut self) {
        if !self.shown.epochs.is_empty() {
            self.shown =
                Arc::new(Catalogue { epochs: Vec::new(), ..Catalogue::clone(&self.shown) });
        }
    }
}
