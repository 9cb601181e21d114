//! What an operator can see and do.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use tidecast_fleet::node::{Answer, Call, Input, Node};
use tidecast_fleet::{
    Archive, ArchiveId, Chain, Edit, Error, FleetStatus, Outcome, Place, Relocation, Stamp,
};
use tidecast_wire::ids::EdgeId;

use super::Cluster;
use crate::store::MemoryStore;

/// Every call to a node that keeps running has ended by then.
const LONGEST_CALL: Duration = Duration::from_secs(12);

impl Cluster {
    /// The node of a machine that is running.
    pub fn node(&self, index: usize) -> &Node {
        self.machines[index].running().expect("the machine is not running")
    }

    /// Its status.
    pub fn status(&self, index: usize) -> FleetStatus {
        self.node(index).status(self.machines[index].clock(self.now))
    }

    /// The machines that are running.
    pub fn running(&self) -> impl Iterator<Item = usize> {
        (0..self.machines.len()).filter(|index| self.machines[*index].running().is_some())
    }

    /// A machine whose edge leads a quorum.
    pub fn leader(&self) -> Option<usize> {
        self.running().find(|&index| self.status(index).leader == Some(self.machines[index].edge))
    }

    /// Whether a machine's edge would admit a console and give it a key.
    pub fn serves(&self, index: usize) -> bool {
        let machine = &self.machines[index];
        machine.is_current(self.now) && machine.lease(self.now).is_some()
    }

    /// Whether the fleet is ready, and no change of its voters is under way.
    pub fn is_settled(&self) -> bool {
        let is_joint = |leader| self.node(leader).chain().state().members.voters.old.is_some();
        self.is_ready() && !self.leader().is_some_and(is_joint)
    }

    /// Whether there is a leader, and each of its fleet's edges that is running serves and has any seat that it is due.
    pub fn is_ready(&self) -> bool {
        let Some(leader) = self.leader() else { return false };
        let members = &self.node(leader).chain().state().members;
        let mut present =
            self.running().filter(|it| members.edges.contains_key(&self.machines[*it].edge));
        present.all(|it| self.serves(it) && self.status(it).is_settled)
    }

    /// Makes the archive answer every machine, or none.
    pub fn set_archive_up(&mut self, is_up: bool) {
        self.machines.iter_mut().for_each(|machine| machine.reaches_archive = is_up);
    }

    /// The archive's entries, up to any that is missing.
    pub(crate) fn archived(&self) -> Chain {
        self.read(&self.store)
    }

    /// The same, of a backup's objects.
    pub(crate) fn archived_in(&self, objects: BTreeMap<String, Bytes>) -> Chain {
        let store = Arc::<MemoryStore>::default();
        store.contents().objects = objects;
        self.read(&store)
    }

    fn read(&self, store: &Arc<MemoryStore>) -> Chain {
        let (archive, mut chain) = (Archive::new(store.clone(), &self.key), Chain::new(&self.key));
        _ = store.finish(archive.catch_up(&mut chain));
        chain
    }

    /// Whether the manual asks for `seed-archive`: the copies differ, or the archive is lost, is from before a seeding
    /// or contradicts the newest copy. One that has only gone back needs no command.
    pub(crate) fn needs_seeding(&self) -> bool {
        let copies = Vec::from_iter(self.running().map(|it| self.node(it).chain().clone()));
        let Ok(mut chain) = Chain::newest(&copies).cloned() else { return true };
        let archive = Archive::new(self.store.clone(), &self.key);
        let found = self.store.finish(archive.catch_up(&mut chain)).0.ok();
        found < self.running().map(|index| self.status(index).archive).max()
    }

    /// The stamp of a command that begins now, and takes an edge's word for how far the history reaches.
    pub fn stamp(&mut self, index: usize) -> Stamp {
        Stamp {
            seen: self.node(index).chain().head(),
            id: self.rng.random(),
            began: self.time_of_day(),
        }
    }

    /// In milliseconds since 1970, if the wall clocks agree on it.
    pub(crate) fn time_of_day(&self) -> Option<u64> {
        self.wall_clock.map(|zero| (zero + self.now.0).as_millis() as u64)
    }

    /// Begins a call, and returns the number under which its answer will be.
    pub fn begin(&mut self, index: usize, call: Call) -> u64 {
        let number = self.number();
        self.deliver(index, Duration::from_micros(1), Input::Call(number, call));
        number
    }

    /// Begins `continue-without` at one edge, which is first offered the folder's entries.
    pub fn continue_without(&mut self, index: usize, edges: BTreeSet<EdgeId>) -> u64 {
        let call = Call::ContinueWithout(edges);
        let Some(chain) = &self.folder else { return self.begin(index, call) };
        let offer = self.begin(index, Call::Offer(Place::default(), chain.after(0).collect()));
        let number = self.number();
        self.after_offers.insert(offer, (index, number, call));
        number
    }

    pub(super) fn follow_offers(&mut self) {
        let taken = self.after_offers.extract_if(.., |offer, _| self.answers.contains_key(offer));
        for (offer, (index, number, call)) in Vec::from_iter(taken) {
            match self.answers.remove(&offer) {
                Some(Err(refusal)) => _ = self.answers.insert(number, Err(refusal)),
                _ => self.deliver(index, Duration::from_micros(1), Input::Call(number, call)),
            }
        }
    }

    /// Has the folder keep an edge's chain, as a command does whose change waits for the archive.
    pub fn keep_in_folder(&mut self, index: usize) {
        let chain = self.machines[index].process.as_ref().map(|it| it.node.chain());
        let is_news = |it: &&Chain| self.folder.as_ref().is_none_or(|own| !own.contains(it.head()));
        self.folder = chain.filter(is_news).cloned().or(self.folder.take());
    }

    /// Waits for the answer to a call. An edge that has stopped gives none.
    pub fn wait(&mut self, call: u64) -> Result<Answer, Error> {
        self.run_until(LONGEST_CALL, |cluster| cluster.answers.contains_key(&call));
        self.answers.remove(&call).unwrap_or(Err(Error::NoQuorum))
    }

    /// Makes a call, and waits for its answer.
    pub fn call(&mut self, index: usize, call: Call) -> Result<Answer, Error> {
        let number = self.begin(index, call);
        self.wait(number)
    }

    /// Makes an edit as a command does that begins now.
    pub fn edit(&mut self, index: usize, edit: Edit) -> Result<Outcome, Error> {
        self.call(index, Call::CatchUp)?;
        let stamp = self.stamp(index);
        Ok(self.call(index, Call::Edit(stamp, edit.into()))?.expect("an edit has an outcome"))
    }

    /// Seeds a new store from the copies of these running machines, as `seed-archive` does, and returns whether they
    /// were enough. The operator may pick one of them. No machine's config names the store yet.
    pub fn seed_archive(&mut self, from: &[usize], pick: Option<usize>) -> bool {
        self.seed(from, pick, false)
    }

    /// Seeds a new store, and marks the old one as moved, as `seed-archive` does if that is in reach.
    pub fn move_archive(&mut self, from: &[usize]) -> bool {
        let old = self.store.clone();
        if !self.seed_archive(from, None) {
            return false;
        }
        let place = self.place_of(&self.store);
        let [left, new] = [&old, &self.store].map(|it| Archive::new(it.clone(), &self.key));
        _ = self.store.finish(new.id()).0.map(|id| old.finish(left.retire(&place, id)));
        true
    }

    /// Seeds with `--give-up-later-changes`, which takes the newest copy however few there are.
    pub(crate) fn seed_archive_from_any(&mut self, from: &[usize]) -> bool {
        self.seed(from, None, true)
    }

    fn seed(&mut self, from: &[usize], pick: Option<usize>, takes_any: bool) -> bool {
        let Some(last) = self.running().map(|index| self.status(index).archive).max() else {
            return false;
        };
        let id = ArchiveId { generation: last.generation + 1, random: self.rng.random() };
        let mut from = from.to_vec();
        let store = Arc::<MemoryStore>::default();
        from.retain(|index| {
            let [from, to] = [&self.machines[*index].store, &store].map(|it| self.place_of(it));
            self.call(*index, Call::LeaveArchive(id, Some(Relocation { from, to, archive: id })))
                .is_ok()
        });
        let copies = Vec::from_iter(from.iter().map(|index| self.node(*index).chain().clone()));
        let has_answered = |edge| {
            from.iter()
                .any(|index| self.machines[*index].edge == edge && self.status(*index).vouches)
        };
        let is_enough =
            |chain: &&Chain| takes_any || chain.state().members.voters.is_quorum(has_answered);
        let picked = from.iter().zip(&copies).find(|(it, _)| Some(**it) == pick).map(|it| it.1);
        let Some(chain) = picked.or(Chain::newest(&copies).ok()).filter(is_enough) else {
            return false;
        };
        self.store = store;
        self.store.finish(Archive::new(self.store.clone(), &self.key).seed(chain, id)).0.is_ok()
    }
}
