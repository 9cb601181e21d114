//! The keys with which an edge seals passes and opens them, and how the edges come to have the same.
//!
//! There is no vote. An edge that has no current key draws one, and each tells the others all that
//! it has. They all choose the oldest, and keep putting off its end. Any other runs out in an hour,
//! by when its passes have been renewed under the chosen one. A key that a removed edge has is
//! never chosen again, and a revocation ends every key at once.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::key_pass::{KEY_LIFE, SealingKey};
use tidecast_wire::time::{Time, TimeOfDay};

use super::lock::lock;

/// The chosen key's end is put off by this many seconds at a time, so that its file seldom changes.
const EXTENSION: u64 = 30;
/// How often an edge repeats its keys, for one that has missed them.
const REPEAT: Duration = Duration::from_secs(1);
/// The most keys that it keeps, which are the oldest, and the most that wait to be opened.
const MAX_KEYS: usize = 256;
const MAX_HEARD: usize = 4096;

/// An edge's keys. It has none, and gives no pass, until it is [started](Self::start).
#[derive(Default)]
pub struct PassKeys(Mutex<Option<Ring>>);

struct Ring {
    me: EdgeId,
    rng: StdRng,
    /// The oldest first.
    keys: Arc<[SealingKey]>,
    heard: Vec<Vec<u8>>,
    next_telling: Time,
}

impl PassKeys {
    /// Begins with the keys that were on the edge's disk. Outside tests, `seed` must be unpredictable.
    pub fn start(&self, me: EdgeId, seed: [u8; 32], stored: Vec<SealingKey>) {
        let (rng, keys) = (StdRng::from_seed(seed), stored.into());
        *lock(&self.0) =
            Some(Ring { me, rng, keys, heard: Vec::new(), next_telling: Time::default() });
    }

    /// What the edge should have on its disk.
    pub fn all(&self) -> Arc<[SealingKey]> {
        lock(&self.0).as_ref().map(|ring| ring.keys.clone()).unwrap_or_default()
    }

    /// Takes in a key that another edge has told of.
    pub(crate) fn hear(&self, shared: Vec<u8>) {
        if let Some(ring) = lock(&self.0).as_mut().filter(|it| it.heard.len() < MAX_HEARD) {
            ring.heard.push(shared);
        }
    }

    /// What to tell the other edges now.
    pub(crate) fn tell(&self, now: Time, catalogue: &Catalogue) -> Vec<Vec<u8>> {
        let mut ring = lock(&self.0);
        let Some(ring) = ring.as_mut().filter(|it| now >= it.next_telling) else {
            return Vec::new();
        };
        let told = Vec::from_iter(ring.keys.iter().filter_map(|key| key.to_share(catalogue)));
        if !told.is_empty() {
            ring.next_telling = now + REPEAT;
        }
        told
    }

    /// Brings the keys up to date. The catalogue must be current, or a key that an expelled edge has would live on.
    pub(crate) fn review(&self, catalogue: &Catalogue, time: TimeOfDay) {
        let Some(ring) = &mut *lock(&self.0) else { return };
        let mut keys = ring.keys.to_vec();
        for heard in ring.heard.drain(..).filter_map(|it| SealingKey::from_shared(&it, catalogue)) {
            match keys.iter_mut().find(|key| key.id() == heard.id()) {
                Some(key) => {
                    key.good_until = key.good_until.max(heard.good_until);
                    key.is_retired |= heard.is_retired;
                }
                None => keys.push(heard),
            }
        }
        keys.retain(|key| {
            key.expulsions.revoked == catalogue.expulsions.revoked && time.earliest < key.good_until
        });
        keys.sort_by_key(|key| key.drawn);
        keys.truncate(MAX_KEYS);
        for key in &mut keys {
            key.is_retired = !key.is_current(catalogue);
            key.good_until = key.good_until.min(time.latest + KEY_LIFE.as_secs());
        }
        let end = time.earliest + KEY_LIFE.as_secs();
        match keys.iter_mut().find(|key| !key.is_retired) {
            Some(chosen) if chosen.good_until + EXTENSION <= end => chosen.good_until = end,
            Some(_) => {}
            None => {
                let drawn = (time.earliest, ring.me.0);
                let key = SealingKey::new(ring.rng.random(), catalogue.expulsions, drawn);
                // One that could not be shared would seal passes that no other edge opens.
                if key.to_share(catalogue).is_some() {
                    keys.push(key);
                    ring.next_telling = Time::default();
                }
            }
        }
        if *ring.keys != *keys {
            ring.keys = keys.into();
        }
    }
}

/// The key for new passes. Just after a removal, that is still the last one.
pub(crate) fn chosen<'a>(
    keys: &'a [SealingKey],
    catalogue: &Catalogue,
    time: TimeOfDay,
) -> Option<&'a SealingKey> {
    let mut good = keys.iter().filter(|key| key.is_good(catalogue, time));
    let longest_lived = good.clone().max_by_key(|key| key.good_until);
    good.find(|key| key.is_current(catalogue)).or(longest_lived)
}

#[cfg(test)]
mod tests {
    use tidecast_wire::catalogue::Epoch;
    use tidecast_wire::key_pass::Expulsions;
    use tidecast_wire::secret::Secret;

    use super::*;

    struct Fleet {
        edges: Vec<PassKeys>,
        catalogue: Catalogue,
        second: u64,
    }

    fn edge(id: u16, stored: Vec<SealingKey>) -> PassKeys {
        let keys = PassKeys::default();
        keys.start(EdgeId(id), [id as u8; 32], stored);
        keys
    }

    impl Fleet {
        fn new() -> Self {
            let ((start, end), secret) = (Default::default(), Secret::new([1; 32]));
            let epochs = vec![Epoch { sequence: 1, start, end, secret }];
            let edges = (0..3).map(|id| edge(id, Vec::new())).collect();
            let mut it =
                Self { edges, catalogue: Catalogue { epochs, ..Default::default() }, second: 0 };
            it.run(2);
            it
        }

        fn time(&self) -> TimeOfDay {
            TimeOfDay { earliest: self.second, latest: self.second }
        }

        fn run(&mut self, seconds: u64) {
            for _ in 0..seconds {
                self.second += 1;
                self.edges.iter().for_each(|it| it.review(&self.catalogue, self.time()));
                let now = Time(Duration::from_secs(self.second));
                for told in self.edges.iter().flat_map(|it| it.tell(now, &self.catalogue)) {
                    self.edges.iter().for_each(|it| it.hear(told.clone()));
                }
            }
        }

        /// The key that every edge has chosen.
        fn choice(&self) -> Option<[u8; 4]> {
            let of = |it: &PassKeys| Some(chosen(&it.all(), &self.catalogue, self.time())?.id());
            assert!(self.edges.iter().all(|it| of(it) == of(&self.edges[0])));
            of(&self.edges[0])
        }

        fn any_accepts(&self, id: Option<[u8; 4]>) -> bool {
            let is_it = |key: &SealingKey| {
                Some(key.id()) == id && key.is_good(&self.catalogue, self.time())
            };
            self.edges.iter().any(|it| it.all().iter().any(is_it))
        }
    }

    #[test]
    fn edges_settle_on_one_key_which_outlasts_restarts_and_empty_disks() {
        let mut fleet = Fleet::new();
        let first = fleet.choice();
        fleet.run(4000);
        assert_eq!(fleet.edges[0].all().len(), 1, "the others' keys have run out");
        fleet.edges = vec![edge(7, Vec::new()), edge(8, fleet.edges[0].all().to_vec())];
        fleet.second += 300;
        fleet.run(2);
        assert!(first.is_some() && fleet.choice() == first);
    }

    #[test]
    fn a_removal_changes_the_key_and_the_old_one_lasts_an_hour_even_at_an_edge_that_was_off() {
        let mut fleet = Fleet::new();
        fleet.run(1000);
        let (old, disk) = (fleet.choice(), fleet.edges[0].all().to_vec());
        fleet.catalogue.expulsions.removed = 1;
        fleet.run(3560);
        assert!(fleet.any_accepts(old) && fleet.choice() != old);
        fleet.edges.push(edge(9, disk));
        fleet.run(40);
        assert!(!fleet.any_accepts(old));
    }

    #[test]
    fn a_revocation_ends_every_key_and_none_is_drawn_until_it_can_be_shared() {
        let mut fleet = Fleet::new();
        let (old, disk) = (fleet.choice(), fleet.edges[0].all().to_vec());
        (fleet.catalogue.expulsions.revoked, fleet.catalogue.exposed_epoch) = (1, 1);
        assert!(!fleet.any_accepts(old));
        fleet.edges.push(edge(9, disk));
        fleet.run(2);
        assert_eq!(fleet.choice(), None);
        fleet.catalogue.epochs[0].sequence = 2;
        fleet.run(2);
        assert!(fleet.choice().is_some() && !fleet.any_accepts(old));
    }

    #[test]
    fn a_key_stays_retired_though_a_restore_loses_the_removal() {
        let mut fleet = Fleet::new();
        let old = fleet.choice();
        for removed in [1, 0] {
            fleet.catalogue.expulsions = Expulsions { revoked: 0, removed };
            fleet.run(2);
        }
        assert_ne!(fleet.choice(), old);
    }

    #[test]
    fn an_edge_that_is_about_to_be_removed_cannot_give_a_key_a_longer_life() {
        let mut fleet = Fleet::new();
        let mut key = fleet.edges[0].all()[0].clone();
        key.good_until = u64::MAX;
        fleet.edges.iter().for_each(|it| it.hear(key.to_share(&fleet.catalogue).unwrap()));
        fleet.run(1);
        fleet.catalogue.expulsions.removed = 1;
        fleet.run(3600);
        assert!(!fleet.any_accepts(Some(key.id())));
    }
}
