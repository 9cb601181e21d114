//! What the chain's entries do. The leader has checked each edit, so applying one can't fail.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use immutable_chunkmap::map::MapS;
use immutable_chunkmap::set::SetS;
use serde::{Deserialize, Serialize};
use tidecast_trust::Revocations;
use tidecast_wire::catalogue::{Catalogue, Title};
use tidecast_wire::ids::{EdgeId, Name, ObjectId};
use tidecast_wire::network_map::MapChange;
use tidecast_wire::studio::{Studio, StudioId};
use tidecast_wire::time::FleetTime;

use super::edit::Edit;
use super::embargoes::Embargoes;
use super::entry::{Appendix, Body, Place, Stamp, Start, Verdict, next_id, object_of};
use super::guard::Guard;
use super::lists::Unfinished;
use super::memory::{SpareMemory, map_as_consoles};
use super::roster::Members;
use super::since::Since;
use crate::error::{Rejection, StrandedTitle};
use crate::format::Format;

/// The result of applying a chain. Clones share what they have in common.
///
/// A checkpoint stores every field, so all that entries add up to belongs here.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    /// The last entry applied.
    pub head: Place,
    /// What the next entry may hold.
    pub format: Format,
    /// How many edits have been made. Unlike the head, this does not rise with a cold start.
    pub changes: u64,
    /// It has no epochs, which exist only in a group's memory.
    #[serde(with = "super::whole_catalogue")]
    pub catalogue: Arc<Catalogue>,
    /// Changes that the catalogue's map has yet to get. There are none once it is [settled](Self::settle_map).
    pub(super) map_changes: Vec<Arc<MapChange>>,
    /// The edges.
    pub members: Arc<Members>,
    /// Those that have left.
    pub(crate) former: Arc<BTreeMap<EdgeId, Former>>,
    /// Those that have been issued or have called since the history could hold them.
    pub studios: Arc<BTreeMap<StudioId, Studio>>,
    /// How many titles there were by then. Any of those may be from a studio that it lacks.
    pub(super) titles_before_studios: u32,
    /// Lists of revoked certificates, in PEM.
    pub revoked_certificates: Arc<BTreeSet<String>>,
    /// How many there were with the last that may have shut an edge out.
    last_expelling_list: usize,
    /// The last slot that had a ban, or put a release off.
    pub(crate) last_ban: u64,
    /// The last `Start`, whose place names the present group.
    pub(crate) group: Place,
    pub(crate) start: Arc<Start>,
    /// The highest epoch number that any group has been given.
    pub(crate) reserved: u64,
    pub(super) guard: Guard,
    /// For each entry with grants, when the oldest of their commands began.
    granted: MapS<u64, Since>,
    /// The fleet's time when the last entry was made, if that says.
    pub(crate) fleet_time: Option<FleetTime>,
    /// The last that a leader knew of each edge whose memory can't hold a full list of revoked consoles.
    pub(crate) limits: MapS<EdgeId, SpareMemory>,
    /// What branches wait for, whose builds were put off after their moves were set.
    pub embargoes: Embargoes,
    /// The slot of each branch's last rollback, unless it has gone forward since.
    rollbacks: MapS<Name, u64>,
    /// For a branch and a build, the slot and the time of the last move there that has not been called off.
    pub(super) targets: MapS<(Name, Name), (u64, u64)>,
    /// The builds that have their release times from a branch's move.
    timed_by_moves: SetS<Name>,
    /// The slot of each title's last [missed](Self::miss) withdrawal, and that of its last such embargo, with the end of it.
    pub(super) missed_withdrawals: MapS<Name, u64>,
    pub(super) missed_embargoes: MapS<Name, (u64, u64)>,
    /// The titles that could not return, until a command settles each.
    pub(super) stranded: MapS<Name, StrandedTitle>,
    /// The ID that the next verdict has if it goes with one that was reinstated.
    sequel: Option<u64>,
    /// The slot in which each edit was decided, by its stamp's ID, with any refusal.
    pub(crate) decided: MapS<u64, (u64, Option<Arc<Rejection>>)>,
    /// The slot whose appendix was last seen to have each index.
    pub(super) indexes: MapS<ObjectId, u64>,
    pub(super) lists: Arc<Unfinished>,
}

/// An edge that was removed, and has no vote.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Former {
    pub address: SocketAddr,
    /// The entry with which it left.
    pub slot: u64,
}

impl State {
    /// Whether it has the edit with this stamp.
    pub fn has_made(&self, stamp: Stamp) -> bool {
        matches!(self.decided.get(&stamp.id), Some((_, None)))
    }

    pub(super) fn apply(&mut self, place: Place, (body, appendix): (Body, &Appendix)) {
        (self.head, self.fleet_time) = (place, appendix.fleet_time);
        if let Some(began) = appendix.granted {
            self.note_grant(place.slot, began);
        }
        self.note_indexes(&appendix.indexes);
        for index in &appendix.indexes {
            self.indexes.insert_cow(object_of(index), place.slot);
        }
        for edit in appendix.repeats.as_ref().map(|it| it.edits(self)).iter().flatten() {
            self.guard.note(edit, place.slot, Some(&self.catalogue));
        }
        match body {
            Body::Genesis(first) => {
                let catalogue = self.catalogue();
                (catalogue.titles, catalogue.revoked) = (first.titles, first.revoked);
                (catalogue.network, catalogue.token_keys) = (first.network, first.token_keys);
                self.revoked_certificates = first.revoked_certificates.into();
                (self.format, self.reserved) = (first.format, first.highest_epoch);
                self.edit_members(|members| *members = first.members);
            }
            Body::Start(start) => {
                self.edit_members(|members| members.voters = start.voters.clone());
                (self.group, self.reserved, self.start) = (place, start.last_epoch, start.into());
            }
            Body::Verdicts(verdicts) => {
                for (id, verdict) in &verdicts {
                    self.decide(*id, verdict, place.slot);
                    // A leader of 0.5 did not say what was asked, and a withdrawal is the safe guess.
                    self.miss(verdict, appendix.missed.get(id).copied(), place.slot);
                }
            }
            Body::Format(format) => {
                (self.titles_before_studios, self.format) = (self.titles_before_studios(), format);
            }
            Body::Reserve(last_epoch) => self.reserved = last_epoch,
            Body::Voters(voters) => self.edit_members(|members| members.voters = voters),
            Body::Joined(edge) => self.edit_members(|members| _ = members.joining.remove(&edge)),
        }
        for &(edge, limit) in &appendix.limits {
            match limit {
                Some(limit) => self.limits.insert_cow(edge, limit),
                None => self.limits.remove_cow(&edge),
            };
        }
        for (id, why) in &appendix.shortages {
            self.decide(*id, &Verdict::Refused(Rejection::InWords(why.clone())), place.slot);
        }
        self.note_lists(&appendix.lists);
    }

    /// Notes when the command of a grant in this slot began. Returns the earliest so far.
    pub(crate) fn note_grant(&mut self, slot: u64, began: Since) -> Since {
        let earliest = self.granted.get(&slot).map_or(began, |other| other.earliest(began));
        self.granted.insert_cow(slot, earliest);
        earliest
    }

    /// Whether the grant in a slot is from a command that began after a ban. One that only landed later, as from a
    /// paused edge, was not meant to undo that.
    pub(super) fn began_after(&self, slot: u64, ban: Since) -> bool {
        slot > ban.slot && self.granted.get(&slot).is_none_or(|began| began.is_after(ban))
    }

    pub(crate) fn decide(&mut self, id: u64, verdict: &Verdict, slot: u64) {
        let mut refusal = None;
        if let Verdict::Made(Edit::SetNetwork(_)) | Verdict::Reinstated(Edit::SetNetwork(_)) =
            verdict
        {
            self.settle_map(None);
        }
        if matches!(verdict, Verdict::Made(edit) | Verdict::Reinstated(edit) if self.loses_by(edit))
        {
            self.last_ban = slot;
        }
        self.note_stranded(verdict);
        let is_sequel = self.sequel == Some(id);
        self.sequel = (is_sequel || matches!(verdict, Verdict::Reinstated(_))).then(|| next_id(id));
        match verdict {
            // It is as old as the edit that returned, and so overtakes no other that is on its way.
            Verdict::Made(edit) if is_sequel => {
                self.changes += 1;
                self.guard.note(edit, slot, None);
                self.make(edit);
            }
            Verdict::Made(edit) => {
                self.changes += 1;
                self.guard.note(edit, slot, Some(&self.catalogue));
                self.note_move(edit, slot);
                self.note_time(edit);
                self.embargoes.note(edit, &self.catalogue);
                self.make(edit);
            }
            Verdict::Reinstated(edit) => {
                self.guard.note(edit, slot, None);
                self.restrict(edit);
            }
            Verdict::Refused(rejection) => refusal = Some(rejection.clone().into()),
        }
        self.decided.insert_cow(id, (slot, refusal));
    }

    /// Notes an edit that was refused for want of its title, and returns whether it was. The fleet may have lost
    /// that title, and an edge may bring it back.
    pub(crate) fn miss(&mut self, verdict: &Verdict, embargo: Option<u64>, slot: u64) -> bool {
        let Verdict::Refused(Rejection::UnknownTitle(title)) = verdict else { return false };
        match embargo {
            Some(0) => {}
            Some(at) => _ = self.missed_embargoes.insert_cow(title.clone(), (slot, at)),
            None => _ = self.missed_withdrawals.insert_cow(title.clone(), slot),
        }
        true
    }

    /// Makes an edit's [restriction](Edit::restriction), which brings no release or move forward.
    pub(crate) fn restrict(&mut self, restriction: &Edit) {
        match restriction {
            Edit::Reschedule(name, at) => {
                if self.catalogue.titles.get(name).is_some_and(|it| it.release_at < Some(*at)) {
                    self.embargoes.note(restriction, &self.catalogue);
                }
                self.put_off(name, *at)
            }
            Edit::SetBranch { name, branch, now, releases } => {
                self.catalogue().remember_builds(name, *now);
                if let Some(old) = self.catalogue().branches.get_mut(name) {
                    old.move_no_sooner_than(branch.as_ref(), *now);
                }
                releases.iter().for_each(|(title, at)| self.put_off(title, *at));
            }
            ban => self.make(ban),
        }
    }

    pub(super) fn make(&mut self, edit: &Edit) {
        match edit {
            Edit::Publish(name, title) => {
                self.catalogue().titles.insert(name.clone(), title.clone().into());
                title.studio.iter().for_each(|studio| self.add_studio_of_title(studio));
            }
            Edit::AddStudio { studio, .. } => self.add_studio(studio),
            Edit::Withdraw(name) => self.edit_title(name, |title| title.withdrawn = true),
            Edit::Reschedule(name, at) => self.edit_title(name, |it| it.release_at = Some(*at)),
            Edit::GiveProduct(builds, product) => {
                let products = &mut self.catalogue().products;
                builds.iter().for_each(|build| products.give(build.clone(), product.clone()));
            }
            Edit::SetBranch { name, branch, now, releases } => {
                self.catalogue().set_branch(name, branch.clone(), *now);
                for (title, at) in releases {
                    self.edit_title(title, |it| it.release_at = Some(*at));
                }
            }
            Edit::Revoke(consoles) => {
                let revoked = &mut self.catalogue().revoked;
                consoles.iter().for_each(|console| _ = revoked.insert_cow(console.clone()));
            }
            Edit::Unrevoke(consoles) => {
                let revoked = &mut self.catalogue().revoked;
                consoles.iter().for_each(|console| _ = revoked.remove_cow(console));
            }
            Edit::SetNetwork(map) => self.set_map(map.clone()),
            Edit::ChangeNetwork(change) => self.change_map(change),
            Edit::SeedNetwork(map) => _ = self.catalogue().network.get_or_insert(map.clone()),
            Edit::AddTokenKeys(added) => {
                let keys = Arc::make_mut(self.catalogue().token_keys.get_or_insert_default());
                keys.extend(added.iter().map(|key| (key.id(), key.clone())));
            }
            Edit::RemoveTokenKey(key) => {
                Arc::make_mut(self.catalogue().token_keys.get_or_insert_default()).remove(key);
            }
            Edit::SeedTokenKeys(keys) => {
                self.catalogue().token_keys.get_or_insert(keys.clone().into());
            }
            Edit::RevokeCertificates(lists) => {
                let known = &self.catalogue.revoked_serials;
                if Revocations::edges_serials_in(lists).iter().any(|it| !known.contains(it)) {
                    self.last_expelling_list = self.revoked_certificates.len() + 1;
                }
                self.catalogue().revoked_serials.extend(Revocations::serials_in(lists));
                Arc::make_mut(&mut self.revoked_certificates).insert(lists.clone());
            }
            Edit::AddEdge(edge) => self.edit_members(|members| {
                if members.edges.insert(edge.peer.id, edge.clone()).is_none() {
                    members.joining.insert(edge.peer.id);
                }
            }),
            Edit::MoveEdge(peer) => self.edit_members(|members| {
                members.edges.entry(peer.id).and_modify(|edge| edge.peer = *peer);
            }),
            Edit::RemoveEdge(edge) => self.edit_members(|members| {
                members.joining.remove(edge);
                members.removed.extend(members.edges.get(edge).map(|edge| edge.peer.id));
            }),
        }
    }

    /// How many consoles count toward its footprint, with those that a large map counts as.
    pub(crate) fn consoles(&self) -> usize {
        self.catalogue.revoked.len() + self.guard.len() + map_as_consoles(self.map_links())
    }

    /// A count that rises whenever an edge may have lost its right to epochs' secrets. A removed voter
    /// counts twice, as it gets them until it has given up its vote.
    pub(crate) fn expulsions(&self) -> usize {
        let Members { edges, removed, .. } = &*self.members;
        let gone = removed.iter().filter(|id| !edges.contains_key(id)).count();
        removed.len() + gone + self.last_expelling_list
    }

    /// Whether a branch's last move was a rollback that came after this slot.
    pub fn has_rolled_back_since(&self, branch: &Name, slot: u64, now: u64) -> bool {
        self.rollbacks.get(branch).is_some_and(|it| *it > slot)
            && !self.catalogue.branches.get(branch).is_some_and(|it| it.has_moved_on(now))
    }

    fn loses_by(&self, edit: &Edit) -> bool {
        let puts_off = |name, at: &u64| {
            self.catalogue.titles.get(name).is_some_and(|it| it.release_at < Some(*at))
        };
        match edit {
            Edit::Publish(name, Title { release_at: Some(at), .. })
            | Edit::Reschedule(name, at) => puts_off(name, at),
            Edit::SetBranch { releases, .. } => releases.iter().any(|(it, at)| puts_off(it, at)),
            // A repeat has only what is left of the first one's wait for clones.
            Edit::Withdraw(name) => self.catalogue.titles.get(name).is_some_and(|it| !it.withdrawn),
            Edit::ChangeNetwork(change) => change.bans_a_relay,
            Edit::SetNetwork(new) => {
                self.catalogue.network.iter().any(|old| old.with_relays_limited_by(new).is_some())
            }
            _ => edit.is_ban(),
        }
    }

    fn note_move(&mut self, edit: &Edit, slot: u64) {
        let Edit::SetBranch { name, branch, now, .. } = edit else { return };
        let old = self.catalogue.branches.get(name).cloned().unwrap_or_default();
        if let Some(replaced) = old.coming(*now) {
            self.targets.remove_cow(&(name.clone(), replaced.build.clone()));
        }
        if let Some(to) = branch.as_ref().and_then(|it| it.last_move()) {
            self.targets.insert_cow((name.clone(), to.build), (slot, to.at));
        }
        if old.has_moved_on(*now) {
            self.rollbacks.remove_cow(name);
        }
        match branch.as_ref().and_then(|new| new.current(*now)) {
            Some(build) if old.current(*now) == Some(build) => {}
            Some(build) if old.has(build, *now) => {
                _ = self.rollbacks.insert_cow(name.clone(), slot)
            }
            _ => _ = self.rollbacks.remove_cow(name),
        }
    }

    /// Whether a branch's move gave a build its release time, so that taking the move back can take that back too.
    pub fn is_timed_by_a_move(&self, build: &Name) -> bool {
        self.timed_by_moves.contains(build)
    }

    fn note_time(&mut self, edit: &Edit) {
        match edit {
            Edit::SetBranch { releases, .. } => {
                let builds = releases.iter().map(|it| &it.0).filter(|it| !it.is_part());
                builds.for_each(|build| _ = self.timed_by_moves.insert_cow(build.clone()));
            }
            Edit::Reschedule(build, _) => _ = self.timed_by_moves.remove_cow(build),
            Edit::Publish(build, Title { release_at, .. })
                if self
                    .catalogue
                    .titles
                    .get(build)
                    .is_some_and(|it| it.release_at != *release_at) =>
            {
                // A hold gives it the time of the move that is coming.
                let mut moves = self.catalogue.branches.values().filter_map(|it| it.next.as_ref());
                match moves.any(|it| it.build == *build && Some(it.at) == *release_at) {
                    true => self.timed_by_moves.insert_cow(build.clone()),
                    false => self.timed_by_moves.remove_cow(build),
                };
            }
            _ => {}
        }
    }

    fn put_off(&mut self, name: &Name, at: u64) {
        self.edit_title(name, |title| title.release_at = title.release_at.max(Some(at)));
    }

    pub(super) fn catalogue(&mut self) -> &mut Catalogue {
        Arc::make_mut(&mut self.catalogue)
    }

    fn edit_title(&mut self, name: &Name, edit: impl FnOnce(&mut Title)) {
        if let Some(title) = self.catalogue().titles.get_mut(name) {
            edit(Arc::make_mut(title));
        }
    }

    fn edit_members(&mut self, edit: impl FnOnce(&mut Members)) {
        let members = Arc::make_mut(&mut self.members);
        edit(members);
        let has_left = |id: &EdgeId| members.removed.contains(id) && !members.voters.contains(*id);
        for (id, edge) in members.edges.extract_if(.., |id, _| has_left(id)) {
            let former = Former { address: edge.peer.peer_address, slot: self.head.slot };
            Arc::make_mut(&mut self.former).insert(id, former);
        }
        let catalogue = Arc::make_mut(&mut self.catalogue);
        let serving = || members.settled().filter(|edge| edge.serves).map(|edge| edge.peer);
        catalogue.edges = serving().map(|peer| (peer.id, peer.console_address)).collect();
        catalogue.ipv6_edges = serving().filter_map(|it| Some((it.id, it.ipv6_address?))).collect();
        // A removed edge counts until its vote has gone, as the fleet's majority may rest on it.
        catalogue.voters = members.voters.new.clone();
    }
}
