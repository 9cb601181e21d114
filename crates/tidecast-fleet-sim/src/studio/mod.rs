//! A studio whose commands overlap, and the check that the confirmed history is what they give in one order.

mod model;
#[cfg(test)]
mod tests;
pub mod titles;

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use tidecast_fleet::node::Call;
use tidecast_fleet::{Stamp, Standing};

use self::model::{BRANCHES, BUILDS, Model, Wish};
use crate::checks::{Breach, Checks};
use crate::cluster::Cluster;

pub struct Studio {
    rng: SmallRng,
    /// The commands that the confirmed history lacks so far, by their stamps' IDs.
    open: BTreeMap<u64, Sent>,
    /// The confirmed history up to this slot gives `model`.
    slot: u64,
    model: Model,
    /// A slot at or after the last that changed each build.
    changed_in: [u64; BUILDS],
    /// Whether an edit has returned from a lost history. Those come one title at a time.
    has_merged: bool,
    /// How many commands have been checked against the model.
    pub checked: u64,
}

struct Sent {
    wish: Wish,
    now: u64,
    call: u64,
    index: usize,
    /// The last slot that was confirmed when it began, as far as its leader can know.
    after: u64,
}

impl Studio {
    pub fn new(seed: u64) -> Self {
        let (open, slot, model, changed_in, has_merged, checked) = Default::default();
        Self {
            rng: SmallRng::seed_from_u64(!seed),
            open,
            slot,
            model,
            changed_in,
            has_merged,
            checked,
        }
    }

    /// Sends a command through any edge, with this chance.
    pub fn maybe_begin_command(&mut self, chance: f64, cluster: &mut Cluster) {
        let (rng, now) = (&mut self.rng, cluster.now.0.as_secs());
        let has_history = |index: &usize| cluster.node(*index).chain().head().slot > 0;
        let Some(index) =
            cluster.running().filter(has_history).choose(rng).filter(|_| rng.random_bool(chance))
        else {
            return;
        };
        let (build, at) =
            (rng.random_range(0..BUILDS), now + rng.random_range(0..20u64).saturating_sub(8));
        let is_up = !titles::model_of(cluster.node(index).chain().state()).builds[build].withdrawn;
        let wish = match rng.random_range(0..10) {
            0..=1 => Wish::Publish { build, hold: rng.random() },
            2 if is_up => Wish::AddPatch { build, patch: rng.random_range(1..4) },
            3 => Wish::Withdraw { build },
            4 => Wish::Reschedule { build, at },
            5 if rng.random_bool(0.5) => Wish::Remove { branch: rng.random_range(0..BRANCHES) },
            _ => Wish::Move { branch: rng.random_range(0..BRANCHES), build, at },
        };
        let stamp = Stamp {
            seen: cluster.node(index).chain().head(),
            id: rng.random(),
            began: cluster.time_of_day(),
        };
        tracing::info!(at = ?cluster.now.0, index, ?wish, ?stamp, "the studio begins a command");
        let call = cluster.begin(index, Call::Edit(stamp, titles::command(wish, now).into()));
        self.open.insert(stamp.id, Sent { wish, now, call, index, after: self.slot });
    }

    /// If a fleet is copied while a release waits for the archive, one copy can't know that the other has let it out.
    /// All that it sees is an archive that has yet to answer, so it must still let a command put that release off.
    pub fn allow_for_clones(&mut self, cluster: &Cluster) {
        for node in cluster.running().map(|index| cluster.node(index)) {
            let confirmed = node.confirmed().head.slot;
            // One more entry may have been proposed.
            let waiting = confirmed + 1..=node.chain().head().slot + 1;
            let unsure = self.open.values_mut().filter(|sent| waiting.contains(&sent.after));
            unsure.for_each(|sent| sent.after = confirmed);
        }
    }

    /// Follows the confirmed history, which `checks` has shown to be the same on every edge.
    pub fn look(&mut self, cluster: &Cluster, checks: &mut Checks) -> Result<(), Breach> {
        let nodes = cluster.running().map(|index| cluster.node(index));
        if let Some(node) = nodes.max_by_key(|node| node.confirmed().head.slot)
            && let (slot, catalogue) = (node.confirmed().head.slot, &node.confirmed().catalogue)
            && slot > self.slot
        {
            let (made, found) =
                (node.chain().edits_made(self.slot + 1..=slot), titles::model_of(node.confirmed()));
            let possible = self.replay(made.iter().flatten(), slot);
            if made.contains(&None) {
                // The replay lacks the edits that returned, so it can't tell which builds have changed.
                (self.has_merged, self.changed_in) = (true, [slot; BUILDS]);
            } else if !possible.contains(&found) {
                return Err(Breach::NoOrder(format!(
                    "slot {slot} has {found:?}, and not {possible:?}"
                )));
            }
            if let Some(part) = titles::stray_part(catalogue).filter(|_| !self.has_merged) {
                return Err(Breach::NoOrder(format!(
                    "in slot {slot}, {part} does not follow its build"
                )));
            }
            (self.slot, self.model) = (slot, found);
        }
        for sent in self.open.values() {
            if let Some(Ok(Some(outcome))) = cluster.answers.get(&sent.call)
                && outcome.standing == Standing::Confirmed
            {
                checks.promise_entry(outcome.position.slot, sent.index, cluster);
                if outcome.position.slot <= self.slot {
                    return Err(Breach::NoOrder(format!("it lacks the confirmed {:?}", sent.wish)));
                }
            }
        }
        Ok(())
    }

    /// What the model can be after those of these edits that are the studio's. A release that was not confirmed
    /// when a command began may or may not have reached players before it.
    fn replay<'a>(&mut self, ids: impl Iterator<Item = &'a u64>, slot: u64) -> BTreeSet<Model> {
        let mut possible = BTreeSet::from([self.model.clone()]);
        for Sent { wish, now, after, .. } in ids.filter_map(|id| self.open.remove(id)) {
            let is_in_doubt = self.changed_in.map(|changed| changed > after);
            for before in std::mem::take(&mut possible) {
                for pending in 0..1 << BUILDS {
                    let next = before
                        .clone()
                        .after(wish, now, |it| is_in_doubt[it] && pending >> it & 1 == 1);
                    let changed = (0..BUILDS).filter(|it| next.builds[*it] != before.builds[*it]);
                    changed.for_each(|build| self.changed_in[build] = slot);
                    possible.insert(next);
                }
            }
            self.checked += 1;
        }
        possible
    }
}
