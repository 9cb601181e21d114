//! An edge's crowds, by name.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};

use tidecast_wire::ids::Name;
use tidecast_wire::network_map::NetworkMap;

use super::crowd::Crowd;
use super::histogram::{LINK_DIGITS, TITLE_DIGITS};
use crate::base::lock::lock;

/// The crowds of one edge, since it started.
#[derive(Debug, Default)]
pub struct Census {
    /// The [past](Crowd::past) of each title's crowd, from before then.
    earlier: Mutex<BTreeMap<Name, Crowd>>,
    pub(super) titles: Mutex<Crowds>,
    pub(super) links: Mutex<Crowds>,
}

#[derive(Debug, Default)]
pub(super) struct Crowds {
    by_name: HashMap<Name, Arc<Mutex<Crowd>>>,
    prune_at: usize,
}

impl Census {
    /// The consoles of a title, if it has had any.
    pub fn title(&self, name: &Name) -> Option<Crowd> {
        read(&self.titles, name)
    }

    /// The past of a title from before the edge started.
    pub fn earlier(&self, name: &Name) -> Option<Crowd> {
        lock(&self.earlier).get(name).cloned()
    }

    /// Sets that for some titles.
    pub fn set_earlier(&self, titles: BTreeMap<Name, Crowd>) {
        lock(&self.earlier).extend(titles);
    }

    /// The past of each title that has one, through restarts.
    pub fn past_of_titles(&self) -> BTreeMap<Name, Crowd> {
        let mut all = lock(&self.earlier).clone();
        let crowds = lock(&self.titles).by_name.clone();
        for (name, crowd) in crowds {
            let past = lock(&crowd).clone().past();
            if past != Crowd::default() {
                all.entry(name).or_default().add(&past);
            }
        }
        all
    }

    /// Counts the time that a download took at its own link.
    pub(crate) fn count_time(&self, link: &Name, seconds: u64) {
        let crowd = lock(&self.links).named(link);
        lock(&crowd).seconds_taken.insert(seconds, LINK_DIGITS);
    }

    /// The same for its title, if the fleet's set will not have it.
    pub(crate) fn count_time_of_title(&self, title: &Name, seconds: u64) {
        let crowd = lock(&self.titles).named(title);
        lock(&crowd).seconds_taken.insert(seconds, TITLE_DIGITS);
    }

    /// The consoles below each link of a map, in its order.
    pub(crate) fn links(&self, map: &NetworkMap) -> Vec<Option<Crowd>> {
        let mut below = vec![None::<Crowd>; map.indices().len()];
        for link in map.indices() {
            if let Some(own) = read(&self.links, &map.link(link).name) {
                for above in map.path(link) {
                    below[above as usize].get_or_insert_default().add(&own);
                }
            }
        }
        below
    }
}

impl Crowds {
    pub fn named(&mut self, name: &Name) -> Arc<Mutex<Crowd>> {
        // Consoles can wait for any name, so those that came to nothing are forgotten.
        if self.by_name.len() > self.prune_at {
            self.by_name.retain(|_, it| Arc::strong_count(it) > 1 || *lock(it) != Crowd::default());
            self.prune_at = 2 * self.by_name.len();
        }
        self.by_name.entry(name.clone()).or_default().clone()
    }
}

fn read(crowds: &Mutex<Crowds>, name: &Name) -> Option<Crowd> {
    let crowd = lock(crowds).by_name.get(name)?.clone();
    Some(lock(&crowd).clone()).filter(|crowd| *crowd != Crowd::default())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_that_nobody_waits_for_any_more_are_forgotten() {
        let (census, name) = (Census::default(), |n: u32| n.to_string().parse().unwrap());
        let stays = lock(&census.titles).named(&name(0));
        (1..1000).for_each(|n| drop(lock(&census.titles).named(&name(n))));
        assert!(lock(&census.titles).by_name.len() < 10);
        lock(&stays).waiting = 1;
        assert_eq!(census.title(&name(0)).unwrap().waiting, 1);
    }
}
