//! Ranks titles by how much a relay is needed for them.
//!
//! Those that consoles need now go first. The rest go by when they were last needed, and a title
//! counts as needed when it is published and until its release.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, VecDeque};

use tidecast_wire::relay::ListedTitle;
use tidecast_wire::studio::CopyId;
use tidecast_wire::title_id::TitleId;

/// A crowd counts for this many leases, which come every second while the fleet is in reach. An outage
/// or a new map empties the edges' count until the consoles have reported again.
const CROWD_LEASES: usize = 20;

/// How many consoles need each title.
type Consoles = BTreeMap<TitleId, u32>;

/// The counts of the latest leases.
#[derive(Default)]
pub(crate) struct Crowds(VecDeque<Consoles>);

impl Crowds {
    /// Takes in a lease's counts, and returns each title's highest of late.
    pub fn note(&mut self, consoles: &Consoles) -> Consoles {
        self.0.truncate(CROWD_LEASES - 1);
        self.0.push_front(consoles.clone());
        let mut highest = Consoles::new();
        for (title, count) in self.0.iter().flatten() {
            let most = highest.entry(*title).or_default();
            *most = *count.max(most);
        }
        highest
    }
}

#[derive(Default)]
pub(crate) struct Demand {
    /// The copies that it had no room for before a restart, which are so no news.
    pub left_out_before: Vec<String>,
    /// How many consoles below the relay's link need each copy by unicast.
    consoles: HashMap<CopyId, u64>,
    /// For each title, the last ranking in which it was needed, or 0.
    last_needed: BTreeMap<TitleId, u64>,
    rankings: u64,
}

impl Demand {
    /// Sorts titles, the most needed first, given how many `consoles` need each, how many `lately` did, and which are `stored`.
    pub fn rank(
        &mut self,
        titles: &mut [ListedTitle],
        (consoles, lately): (&Consoles, &Consoles),
        stored: &[CopyId],
    ) {
        self.consoles.clear();
        for title in &*titles {
            let count = lately.get(&title.id()).copied().unwrap_or(0);
            *self.consoles.entry(title.copy()).or_default() += u64::from(count);
        }
        // After a restart, the disk is the record of what was needed.
        let (is_first, is_stored) =
            (self.rankings == 0, |it: &ListedTitle| stored.contains(&it.copy()));
        let is_old = |it: &&ListedTitle| {
            is_first && is_stored(it) || self.last_needed.contains_key(&it.id())
        };
        let newest = titles.iter().filter(is_old).map(ListedTitle::id).max();
        let known = std::mem::take(&mut self.left_out_before);
        self.rankings += 1;
        let last_needed = |title: &ListedTitle| {
            let before = self.last_needed.get(&title.id()).copied().unwrap_or(0);
            let is_needed = title.is_unreleased
                || Some(title.id()) > newest && !known.contains(&title.copy().to_string())
                || is_first && is_stored(title)
                || consoles.get(&title.id()).is_some_and(|count| *count > 0)
                    && self.claim_to_room(&title.copy(), is_stored(title)) > 0;
            (title.id(), if is_needed { self.rankings } else { before })
        };
        self.last_needed = titles.iter().map(last_needed).collect();
        titles.sort_by_cached_key(|title| {
            let claim = self.claim_to_room(&title.copy(), is_stored(title));
            Reverse((claim, self.last_needed[&title.id()], title.id()))
        });
    }

    /// The weight of a copy's consoles. One that `has_place` counts double, so that two titles
    /// with like crowds don't keep displacing each other.
    pub fn claim(&self, id: &CopyId, has_place: bool) -> u64 {
        self.consoles.get(id).map_or(0, |consoles| consoles << u8::from(has_place))
    }

    /// Fetching a copy for one console saves the link nothing.
    fn claim_to_room(&self, id: &CopyId, is_stored: bool) -> u64 {
        self.claim(id, is_stored).saturating_sub((!is_stored).into())
    }
}

#[cfg(test)]
mod tests {
    use tidecast_console::{Layout, ObjectId};

    use super::*;

    fn layout(number: u32) -> Layout {
        Layout::new(ObjectId([number as u8; 32]), 1 << 30, 18).unwrap()
    }

    /// A relay with room for two titles. Title 9 is unreleased.
    struct Relay(Demand, Vec<u32>);

    impl Relay {
        fn keeps(&mut self, listed: &[u32], consoles: &[(u32, u32)]) -> &[u32] {
            let title = |number: u32| ListedTitle {
                number: number.into(),
                name: "title".parse().unwrap(),
                layout: layout(number),
                is_unreleased: number == 9,
                studio: None,
            };
            let mut titles = Vec::from_iter(listed.iter().copied().map(title));
            let stored = Vec::from_iter(self.1.iter().copied().map(layout).map(CopyId::common));
            let consoles =
                consoles.iter().map(|&(number, count)| (title(number).id(), count)).collect();
            self.0.rank(&mut titles, (&consoles, &consoles), &stored);
            self.1 = titles[..2].iter().map(|title| title.number.on_the_wire()).collect();
            &self.1
        }
    }

    #[test]
    fn an_old_title_in_demand_displaces_an_idle_one_and_stays() {
        let mut relay = Relay(Demand::default(), Vec::new());
        assert_eq!(relay.keeps(&[1, 2, 3], &[(1, 1)]), [3, 2]);
        assert_eq!(relay.keeps(&[1, 2, 3], &[(1, 2)]), [1, 3]);
        assert_eq!(relay.keeps(&[1, 2, 3], &[]), [1, 3]);
        relay.0 = Demand::default();
        assert_eq!(relay.keeps(&[1, 2, 3], &[]), [3, 1]);
        assert_eq!(relay.keeps(&[1, 2, 3], &[(1, 1)]), [1, 3]);
        assert_eq!(relay.keeps(&[1, 2, 3, 4], &[]), [4, 1]);
    }

    #[test]
    fn a_title_that_takes_the_number_of_a_lost_publish_is_new() {
        let mut relay = Relay(Demand::default(), Vec::new());
        assert_eq!(relay.keeps(&[1, 2, 3], &[]), [3, 2]);
        assert_eq!(relay.keeps(&[1, 2], &[(1, 2)]), [1, 2]);
        assert_eq!(relay.keeps(&[1, 2, 3], &[]), [3, 1]);
    }

    #[test]
    fn a_title_in_use_gives_way_only_to_twice_its_crowd() {
        let mut relay = Relay(Demand::default(), vec![1, 2]);
        assert_eq!(relay.keeps(&[1, 2, 3], &[(1, 90), (2, 10), (3, 19)]), [1, 2]);
        assert_eq!(relay.keeps(&[1, 2, 3], &[(1, 90), (2, 10), (3, 22)]), [1, 3]);
    }

    #[test]
    fn an_unreleased_title_goes_before_all_that_are_idle() {
        let mut relay = Relay(Demand::default(), vec![1, 2]);
        assert_eq!(relay.keeps(&[1, 2, 9], &[(1, 5), (2, 4)]), [1, 2]);
        assert_eq!(relay.keeps(&[1, 2, 9], &[(1, 5), (2, 4)]), [1, 2]);
        assert_eq!(relay.keeps(&[1, 2, 9], &[(1, 5)]), [1, 9]);
    }
}
