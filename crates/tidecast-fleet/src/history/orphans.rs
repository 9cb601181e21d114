//! What a chain's last entries leave to be proposed again, when another history has taken their slots.
//!
//! The time of day in each `Start` tells which history is the later, and a ban wins if one lacks it. A grant undoes a
//! ban only if its command began after that, by the edges' clocks, or without those by the last entry that it had
//! seen. An edge that stops at a `Start` still sends its orphans to the archive's voters, as does one whose own
//! addition was lost.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidecast_wire::catalogue::Title;
use tidecast_wire::ids::Name;

use super::chain::Chain;
use super::edit::Edit;
use super::entry::{Appendix, Body, Place, Stamp, Verdict, next_id};
use super::guard::Subject;
use super::lost_moves::LostMoves;
use super::state::State;
use crate::format::Format;

/// What is added to an edit's ID. Under its own, an orphan could be mistaken for a retry that was refused.
const RESTRICTION: u64 = 1;
const PUBLISH: u64 = 1 << 32;

struct LostVerdict {
    slot: u64,
    id: u64,
    verdict: Verdict,
    origin: Origin,
}

/// Where a change was first made, and the time of day then. One that has returned is no newer for that.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    /// In its own entry, as far as that tells.
    Here(Option<u64>),
    /// In an entry that lost its slot.
    Elsewhere(u64),
    /// In an entry that the winner has, so the winner also knows what came after it.
    Winner,
}

impl Chain {
    /// The publishes and restrictions that follow the `fork` with the `winner`, but for what later ones have undone.
    ///
    /// The publishes come first, since a restriction of the same title would overtake them.
    pub(crate) fn orphans(&self, fork: Place, winner: &Self) -> Vec<(Stamp, Edit)> {
        let (mut publishes, mut restrictions) = (Vec::new(), Vec::<(Stamp, Edit)>::new());
        // An archive may be seeded from the older of two histories, which must then undo no change of the newer.
        // Where their order is in doubt, a ban counts as the later change, and a publish as the earlier.
        let (own, theirs) = (self.starts_after(fork), winner.starts_after(fork));
        let last_before = |start: Option<&(Place, Option<u64>)>, in_doubt: bool| {
            let Some((_, began)) = start else { return fork };
            let is_later =
                |at: Option<u64>| at.zip(*began).map_or(in_doubt, |(at, began)| at > began);
            theirs.iter().find(|it| is_later(it.1)).map_or(winner.head(), |it| it.0)
        };
        let before_bans = last_before(own.last(), false);
        let lost = self.lost_verdicts(fork, winner.state());
        let own_times = own_times(lost.iter().map(|it| &it.verdict));
        let mut moves = LostMoves::new(self, winner, fork);
        for LostVerdict { slot, id, verdict, origin } in lost {
            let (mut began, mut seen) = match origin {
                Origin::Here(time) => (time, before_bans),
                Origin::Elsewhere(time) => (Some(time), fork),
                Origin::Winner => (None, fork),
            };
            let mut restriction = verdict.restriction();
            match &mut restriction {
                Some(Edit::SetBranch { name, branch, now, .. }) => {
                    let is_made = matches!(verdict, Verdict::Made(_));
                    let overruled =
                        is_made.then(|| moves.note(name, branch, *now, began)).flatten();
                    seen = seen.max(overruled.unwrap_or_default());
                    let winner = (winner.state(), overruled.unwrap_or(fork).slot);
                    *branch = self.state().branch_for(winner, name, (branch.is_none(), *now));
                }
                Some(Edit::SetNetwork(_) | Edit::ChangeNetwork(_)) if origin != Origin::Winner => {
                    // A map grants too, so it yields to any that a later command has set since the fork.
                    seen = fork;
                    // A map may be large, and set again every night. So only the last returns, in place of them all.
                    let is_map = |(_, it): &mut (Stamp, Edit)| matches!(it, Edit::SetNetwork(_));
                    for (earlier, _) in restrictions.extract_if(.., is_map) {
                        if matches!(origin, Origin::Elsewhere(_)) {
                            began = began.max(earlier.began);
                        }
                    }
                }
                _ => {}
            }
            let stamped =
                |seen, added| move |edit| (Stamp { seen, id: id.wrapping_add(added), began }, edit);
            let restriction = restriction
                .filter(|_| origin != Origin::Winner)
                .and_then(|it| self.state().still_restricted(it, winner.state()));
            restrictions.extend(restriction.map(stamped(seen, RESTRICTION)));
            // One that was only reinstated is older than its group.
            let group =
                own.iter().rfind(|it| it.0.slot < slot && matches!(verdict, Verdict::Made(_)));
            let seen = last_before(group, true);
            publishes.extend(
                self.state().still_published(verdict, &own_times).map(stamped(seen, PUBLISH)),
            );
        }
        publishes.append(&mut restrictions);
        publishes
    }

    /// The indexes that it keeps of these orphans' builds, without which their folders could not be published again.
    pub(crate) fn indexes_of(&self, orphans: &[(Stamp, Edit)]) -> BTreeMap<u64, Bytes> {
        let index = |(stamp, edit): &(Stamp, Edit)| match edit {
            Edit::Publish(_, title) => Some((stamp.id, self.index(title.layout.object())?)),
            _ => None,
        };
        orphans.iter().filter_map(index).collect()
    }

    /// The titles that this history has published since it parted from the `winner`, and that can't return there.
    pub fn titles_lost_to(&self, winner: &Self) -> BTreeSet<Name> {
        let (fork, state) = (self.fork_with(winner), winner.state());
        let lost = self.orphans(fork, winner).into_iter().filter_map(|(stamp, edit)| {
            let Edit::Publish(name, title) = edit else { return None };
            let listed = state.catalogue.titles.get(&name).filter(|it| !it.withdrawn);
            let is_listed = listed.is_some_and(|it| it.layout.object() == title.layout.object());
            let was_withdrawn = title.withdrawn;
            let again = state.list_again(name.clone(), title, stamp.seen.slot, None);
            let returns = matches!(again, Ok(Edit::Publish(_, it)) if !it.withdrawn);
            let is_kept = is_listed || was_withdrawn || returns;
            (!is_kept).then(|| name.owner().unwrap_or(name))
        });
        lost.collect()
    }

    /// An entry stores a repeated ban as a bit. Its first list gets back the names of those that nothing has touched since.
    fn lost_verdicts(&self, fork: Place, winner: &State) -> Vec<LostVerdict> {
        let State { catalogue, guard, format, missed_embargoes, .. } = self.state();
        let revoked_by_slot = LazyCell::new(|| {
            let mut by_slot = BTreeMap::<_, Vec<_>>::new();
            for console in &catalogue.revoked {
                let slot = guard.last(&Subject::Console(console.clone())).any;
                by_slot.entry(slot).or_default().push(console);
            }
            by_slot
        });
        let was_made = |id: u64| {
            let first = |added| Stamp { id: id.wrapping_sub(added), ..Stamp::default() };
            winner.has_made(first(RESTRICTION)) || winner.has_made(first(PUBLISH))
        };
        let was_put_off = |name: &Name| {
            let missed = missed_embargoes.get(name.owner().as_ref().unwrap_or(name));
            missed.is_some_and(|(slot, _)| *slot > fork.slot)
        };
        // Orphans are stored, and 0.6 could read none that had a time.
        let storable = |time: Option<u64>| time.filter(|_| *format >= Format::V0_7);
        let mut all = Vec::new();
        for (place, (body, appendix)) in self.opened(fork.slot + 1..=self.head().slot) {
            let Body::Verdicts(verdicts) = body else { continue };
            let mut repeated = appendix.repeats.and_then(|_| revoked_by_slot.get(&place.slot));
            let here = Origin::Here(storable(appendix.made_at));
            let mut sequel = None;
            for (id, mut verdict) in verdicts {
                if let Verdict::Made(Edit::Revoke(named)) = &mut verdict
                    && let Some(repeated) = repeated.take()
                {
                    named.extend(repeated.iter().copied().cloned());
                    named.sort();
                    named.dedup();
                }
                let origin = match (&verdict, sequel) {
                    // Its release time may be from a command that was refused here.
                    (Verdict::Reinstated(Edit::Publish(name, _)), _) if was_put_off(name) => here,
                    (Verdict::Reinstated(_), _) if was_made(id) => Origin::Winner,
                    (Verdict::Reinstated(_), _) => storable(appendix.first_made.get(&id).copied())
                        .map_or(here, Origin::Elsewhere),
                    // A rollback that goes with a returning edit is as old as that.
                    (_, Some((next, origin))) if next == id => origin,
                    _ => here,
                };
                sequel = Some((next_id(id), origin));
                all.push(LostVerdict { slot: place.slot, id, verdict, origin });
            }
        }
        all
    }

    /// For each `Start` after a place, the place before it, and its time of day.
    fn starts_after(&self, fork: Place) -> Vec<(Place, Option<u64>)> {
        let start = |(place, (body, appendix)): (Place, (Body, Appendix))| match body {
            Body::Start(_) => Some((self.place(place.slot - 1)?, appendix.made_at)),
            _ => None,
        };
        self.opened(fork.slot + 1..=self.head().slot).filter_map(start).collect()
    }
}

/// The last release time that each title was given, other than by a branch's move.
fn own_times<'a>(verdicts: impl Iterator<Item = &'a Verdict>) -> BTreeMap<Name, Option<u64>> {
    let (mut own, mut by_move) = (BTreeMap::new(), BTreeMap::new());
    for verdict in verdicts {
        let (Verdict::Made(edit) | Verdict::Reinstated(edit)) = verdict else { continue };
        let (name, time) = match edit {
            // A publish that is run again keeps the time that it finds.
            Edit::Publish(name, it) if by_move.get(name) != Some(&it.release_at) => {
                (name, it.release_at)
            }
            Edit::Reschedule(name, at) => (name, Some(*at)),
            Edit::SetBranch { releases, .. } => {
                by_move.extend(releases.iter().map(|(name, at)| (name, Some(*at))));
                continue;
            }
            _ => continue,
        };
        by_move.remove(name);
        own.insert(name.clone(), time);
    }
    own
}

impl State {
    /// A move does not return, so no title does with a time that only a move had given it.
    fn still_published(
        &self,
        verdict: Verdict,
        own_times: &BTreeMap<Name, Option<u64>>,
    ) -> Option<Edit> {
        let (Verdict::Made(Edit::Publish(name, _)) | Verdict::Reinstated(Edit::Publish(name, _))) =
            verdict
        else {
            return None;
        };
        let title = self.catalogue.titles.get(&name)?;
        // Parts follow their index, but for a preload's open ones, which have no time.
        let own = own_times.get(name.owner().as_ref().unwrap_or(&name)).copied().flatten();
        let release_at = title.release_at.map(|at| at.max(own.unwrap_or(0)));
        Some(Edit::Publish(name, Title { release_at, ..Title::clone(title) }))
    }

    fn still_restricted(&self, mut restriction: Edit, winner: &Self) -> Option<Edit> {
        let catalogue = &self.catalogue;
        let cap = |name: &_, at: &mut u64| {
            *at = catalogue.titles.get(name).and_then(|it| it.release_at).unwrap_or(*at).min(*at);
        };
        let mut is_undone = false;
        match &mut restriction {
            Edit::Withdraw(name) => {
                is_undone = catalogue.titles.get(name).is_some_and(|title| !title.withdrawn);
            }
            // A key is narrowed by removing it and adding it again, and the addition does not return.
            Edit::RemoveTokenKey(key) => {
                let [own, theirs] =
                    [self, winner].map(|it| it.catalogue.token_keys.as_ref()?.get(key));
                is_undone = own.is_some() && (theirs.is_none() || theirs == own);
            }
            Edit::Revoke(consoles) => consoles.retain(|it| catalogue.revoked.contains(it)),
            Edit::Reschedule(name, at) => cap(name, at),
            // The winner may lack a change's base, so the whole map returns.
            Edit::SetNetwork(_) | Edit::ChangeNetwork(_) => {
                return catalogue.network.clone().map(Edit::SetNetwork);
            }
            Edit::SetBranch { releases, .. } => {
                releases.iter_mut().for_each(|(title, at)| cap(title, at));
            }
            _ => {}
        }
        (!is_undone).then_some(restriction)
    }
}
