//! What a chain's last entries leave to be proposed again, when another history has taken their slots.

use super::chain::Chain;
use super::edit::Edit;
use super::entry::{Place, Stamp, Verdict};
use super::state::State;

/// What is added to an edit's ID. Under its own, an orphan could be mistaken for a retry that was refused.
const RESTRICTION: u64 = 1;
const PUBLISH: u64 = 1 << 32;

impl Chain {
    /// The publishes and restrictions that follow an entry, but for what later ones have undone.
    ///
    /// The publishes come first, since a restriction of the same title would overtake them.
    pub(crate) fn orphans(&self, seen: Place) -> Vec<(Stamp, Edit)> {
        let (mut publishes, mut restrictions) = (Vec::new(), Vec::new());
        for (id, verdict) in self.verdicts(seen.slot + 1..=self.head().slot) {
            let stamped =
                |added: u64| move |edit| (Stamp { seen, id: id.wrapping_add(added) }, edit);
            let restriction =
                verdict.restriction().and_then(|it| self.state().still_restricted(it));
            restrictions.extend(restriction.map(stamped(RESTRICTION)));
            publishes.extend(self.state().still_published(verdict).map(stamped(PUBLISH)));
        }
        publishes.append(&mut restrictions);
        publishes
    }
}

impl State {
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
