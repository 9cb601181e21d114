//! Finding the bans that lost their slots, and that nobody has brought back.

use std::collections::BTreeSet;

use tidecast_trust::Revocations;

use super::chain::Chain;
use super::edit::Edit;
use super::guard::{Subject, subjects};
use super::lost_moves::held_back;
use super::since::Since;
use super::state::State;

impl Chain {
    /// Whatever this history has taken access from since it parted from the `winner`, unless that has done
    /// the same or has undone it. A release that was put off is none once its time has come, which `today` tells in
    /// seconds since 1970.
    pub fn bans_lost_to(&self, winner: &Self, today: u64) -> BTreeSet<String> {
        let (fork, state, mut lost) = (self.fork_with(winner), winner.state(), BTreeSet::new());
        for (stamp, edit) in self.orphans(fork, winner) {
            if let Edit::RevokeCertificates(lists) = &edit {
                let mut serials = Revocations::serials_in(lists);
                let lacks = serials.any(|it| !state.catalogue.revoked_serials.contains(&it));
                lost.extend(lacks.then(|| "the certificates that were revoked".to_owned()));
            }
            let banned = Since { slot: fork.slot, time: stamp.began };
            let Ok(left) = state.reinstate(edit.clone(), banned) else { continue };
            // What is left of a branch's edit lacks its rollback.
            let edit = if matches!(edit, Edit::SetBranch { .. }) { edit } else { left };
            // What is done to a build is done to its index.
            let is_part = |it: &Subject| matches!(it, Subject::Title(name) if name.is_part());
            let open = subjects(&edit).into_iter().filter(|it| !is_part(it));
            lost.extend(
                open.filter(|it| state.gives_more(it, &edit, today)).map(|it| it.to_string()),
            );
        }
        lost
    }
}

impl State {
    /// Whether an orphan would take something from one of its subjects.
    fn gives_more(&self, subject: &Subject, orphan: &Edit, today: u64) -> bool {
        let catalogue = &self.catalogue;
        let listed = |name| catalogue.titles.get(name).filter(|it| !it.withdrawn);
        let is_sooner = |name, at: &u64| listed(name).is_some_and(|it| it.release_at < Some(*at));
        match (orphan, subject) {
            (Edit::Revoke(_), Subject::Console(console)) => !catalogue.revoked.contains(console),
            (Edit::Withdraw(name), _) => listed(name).is_some(),
            (Edit::Reschedule(name, at), _) => today < *at && is_sooner(name, at),
            (Edit::RemoveTokenKey(key), _) => {
                catalogue.token_keys.as_ref().is_some_and(|keys| keys.contains_key(key))
            }
            (Edit::SetNetwork(map), _) => self.limited_map(map, |_| false).is_some(),
            (Edit::SetBranch { branch, now, .. }, Subject::Branch(name)) => {
                catalogue.branches.get(name).is_some_and(|old| {
                    let (lost, today) = (branch.as_ref(), today.max(*now));
                    self.rollback(name, lost, *now).is_some()
                        || held_back(old, lost, *now).settled(today) != old.settled(today)
                })
            }
            _ => false,
        }
    }
}
