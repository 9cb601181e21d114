//! What a chain's last entries leave to be proposed again, when another history has taken their slots.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use tidecast_wire::ids::Name;

use super::chain::Chain;
use super::edit::Edit;
use super::entry::{Body, Place, Stamp, Verdict};
use super::guard::Subject;
use super::state::State;
use crate::error::Rejection;

/// What is added to an edit's ID. Under its own, an orphan could be mistaken for a retry that was refused.
const RESTRICTION: u64 = 1;
const PUBLISH: u64 = 1 << 32;

impl Chain {
    /// The publishes and restrictions that follow the `fork` with the `winner`, but for what later ones have undone.
    ///
    /// The publishes come first, since a restriction of the same title would overtake them.
    pub(crate) fn orphans(&self, fork: Place, winner: &Self) -> Vec<(Stamp, Edit)> {
        let (mut publishes, mut restrictions) = (Vec::new(), Vec::new());
        let older = winner.last_before_group_of(self, fork);
        for (id, verdict) in self.whole_verdicts_after(fork) {
            let stamped =
                |seen, added| move |edit| (Stamp { seen, id: id.wrapping_add(added) }, edit);
            let restriction =
                verdict.restriction().and_then(|it| self.state().still_restricted(it));
            restrictions.extend(restriction.map(stamped(older, RESTRICTION)));
            publishes.extend(self.state().still_published(verdict).map(stamped(fork, PUBLISH)));
        }
        publishes.append(&mut restrictions);
        publishes
    }

    /// An entry stores a repeated ban as a bit. Its first list gets back the names of those that nothing has touched since.
    fn whole_verdicts_after(&self, fork: Place) -> Vec<(u64, Verdict)> {
        let State { catalogue, guard, .. } = self.state();
        let revoked_by_slot = LazyCell::new(|| {
            let mut by_slot = BTreeMap::<_, Vec<_>>::new();
            for console in &catalogue.revoked {
                let slot = guard.last(&Subject::Console(console.clone())).any;
                by_slot.entry(slot).or_default().push(console);
            }
            by_slot
        });
        let mut all = Vec::new();
        for (place, (body, appendix)) in self.opened(fork.slot + 1..=self.head().slot) {
            let Body::Verdicts(verdicts) = body else { continue };
            let mut repeated = appendix.repeats.and_then(|_| revoked_by_slot.get(&place.slot));
            for (id, mut verdict) in verdicts {
                if let Verdict::Made(Edit::Revoke(named)) = &mut verdict
                    && let Some(repeated) = repeated.take()
                {
                    named.extend(repeated.iter().copied().cloned());
                    named.sort();
                    named.dedup();
                }
                all.push((id, verdict));
            }
        }
        all
    }

    /// An archive may be seeded from the older of two histories, whose grants must then undo no ban of the newer.
    /// Epoch numbers follow the time of day, so they tell which groups had begun before the other's last.
    fn last_before_group_of(&self, other: &Self, fork: Place) -> Place {
        let (State { group, start, .. }, head) = (other.state(), self.head());
        if group.slot <= fork.slot {
            return fork;
        }
        let is_later = |(_, (body, _)): &(Place, (Body, _))| matches!(body, Body::Start(it) if it.first_epoch > start.first_epoch || it.archive > start.archive);
        let later = self.opened(fork.slot + 1..=head.slot).find(is_later);
        later.and_then(|(place, _)| self.place(place.slot - 1)).unwrap_or(head)
    }
}

impl State {
    /// Whether a command since `seen` has failed for want of a title. It may have been a withdrawal that was made again
    /// after a restore, which a lost publish must not undo.
    pub(crate) fn has_missed(&self, name: &Name, seen: u64) -> bool {
        let missed = Rejection::UnknownTitle(name.clone());
        let mut verdicts = self.decided.into_iter();
        verdicts.any(|(_, (slot, refusal))| *slot > seen && refusal.as_deref() == Some(&missed))
    }

    fn still_published(&self, verdict: Verdict) -> Option<Edit> {
        let (Verdict::Made(Edit::Publish(name, _)) | Verdict::Reinstated(Edit::Publish(name, _))) =
            verdict
        else {
            return None;
        };
        let title = self.catalogue.titles.get(&name).filter(|title| !title.withdrawn)?;
        Some(Edit::Publish(name, title.as_ref().clone()))
    }

    fn still_restricted(&self, mut restriction: Edit) -> Option<Edit> {
        let catalogue = &self.catalogue;
        let cap = |name: &_, at: &mut u64| {
            *at = catalogue.titles.get(name).and_then(|it| it.release_at).unwrap_or(*at).min(*at);
        };
        let mut is_undone = false;
        match &mut restriction {
            Edit::Withdraw(name) => {
                is_undone = catalogue.titles.get(name).is_some_and(|title| !title.withdrawn);
            }
            Edit::RemoveTokenKey(key) => {
                is_undone = catalogue.token_keys.as_ref().is_some_and(|it| it.contains_key(key));
            }
            Edit::Revoke(consoles) => consoles.retain(|it| catalogue.revoked.contains(it)),
            Edit::Reschedule(name, at) => cap(name, at),
            Edit::SetBranch { name, branch, releases, .. } => {
                *branch = catalogue.branches.get(name).cloned();
                releases.iter_mut().for_each(|(title, at)| cap(title, at));
            }
            _ => {}
        }
        (!is_undone).then_some(restriction)
    }
}
