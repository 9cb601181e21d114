//! Which link each home's address is on, as the provider's routers or its RADIUS servers tell it.
//!
//! A feed only places addresses on the map's links. It is no part of the fleet's history, and gives no right.

use std::collections::HashMap;
use std::iter::Peekable;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use super::encoding::to_vec;
use super::prefix_table::{MAX_VALUE, PrefixTable, Unsorted, check_prefix};
use super::{LinkIndex, NetworkMap, Prefix};
use crate::ids::Name;

/// The most prefixes in a feed.
pub const MAX_FED_PREFIXES: usize = 10_000_000;
/// No [`AddressTable`] takes more bytes than this.
pub const MAX_TABLE_BYTES: usize = 256 << 20;
/// Changes are kept apart until there are so many, since folding them in copies the whole feed.
const FOLD_AT: usize = 1 << 16;
/// About what a link's name takes in memory.
const NAME_BYTES: usize = 64;
/// In place of a link's number, for a prefix that is to leave the feed.
const GONE: u32 = MAX_VALUE;

/// Prefixes, each with the name of a link. In a table of changes, one may have none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AddressTable {
    links: Vec<Name>,
    prefixes: PrefixTable,
}

/// The lines of an [`AddressTable`], as they are read.
#[derive(Default)]
pub struct AddressLines {
    links: Vec<Name>,
    numbers: HashMap<Box<str>, u32>,
    prefixes: Unsorted<u32>,
}

/// Two lines that put one prefix on different links.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Conflict {
    /// The prefix.
    pub prefix: Prefix,
    /// The numbers of the lines, in order.
    pub lines: [u32; 2],
}

/// A table, and the changes that have yet to be folded into it. Clones share both.
#[derive(Clone, Debug, Default)]
pub struct Feed {
    /// It names a link for each prefix.
    pub base: Arc<AddressTable>,
    /// They override it.
    pub changes: Arc<AddressTable>,
}

/// A feed, with the index that each of its links has in one map.
#[derive(Clone, Debug)]
pub struct Addresses {
    map: Arc<NetworkMap>,
    /// It is made when a feed first names a link.
    by_name: Arc<OnceLock<HashMap<Name, LinkIndex>>>,
    feed: Feed,
    /// For the feed's base, and for its changes.
    indices: [Arc<[Option<LinkIndex>]>; 2],
}

impl AddressTable {
    /// How many prefixes it has.
    pub fn prefixes(&self) -> usize {
        self.prefixes.len()
    }

    /// Its bytes, in pieces: the links' names as a CBOR array, and then the prefixes.
    pub fn pieces(&self) -> Vec<Bytes> {
        let links = to_vec(&self.links);
        std::iter::once(links.into()).chain(self.prefixes.pieces()).collect()
    }

    /// Reads those bytes, and keeps them without a copy.
    pub fn read(bytes: Bytes) -> Option<Self> {
        let mut decoder = minicbor::Decoder::new(&bytes);
        let links: Vec<Name> = decoder.decode().ok()?;
        let prefixes = PrefixTable::read(bytes.slice(decoder.position()..))?;
        let is_sound = prefixes.values().all(|it| it == GONE || (it as usize) < links.len());
        (is_sound && links.len() < GONE as usize).then_some(Self { links, prefixes })
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> u64 {
        let prefixes: usize = self.prefixes.pieces().map(|it| it.len()).sum();
        (prefixes + NAME_BYTES * self.links.len()) as u64
    }

    /// The changes of this table and then those of a later one, as one table.
    #[must_use]
    pub fn followed_by(&self, later: &Self) -> Self {
        self.with(later, true)
    }

    /// This table with a later one's changes. It names only the links that it still has.
    fn with(&self, later: &Self, keeps_gone: bool) -> Self {
        let (mut links, mut numbers) = (Vec::new(), HashMap::new());
        let mut renumbered = [self, later].map(|it| vec![None; it.links.len()]);
        let prefixes = self.prefixes.merged(&later.prefixes, |own, theirs| {
            let (side, value) = theirs.map(|it| (1, it)).or(own.map(|it| (0, it)))?;
            if value == GONE {
                return keeps_gone.then_some(GONE);
            }
            Some(*renumbered[side][value as usize].get_or_insert_with(|| {
                let name = &[self, later][side].links[value as usize];
                *numbers.entry(name).or_insert_with(|| {
                    links.push(name.clone());
                    links.len() as u32 - 1
                })
            }))
        });
        Self { links, prefixes }
    }
}

impl AddressLines {
    /// Puts a prefix on a link, or with none, takes it out of the feed. A line that fails adds nothing.
    ///
    /// `name` is asked for each link the first time, and may refuse it.
    pub fn add(
        &mut self,
        (line, prefix, link): (u32, Prefix, Option<&str>),
        name: impl FnOnce(&str) -> Result<Name, String>,
    ) -> Result<(), String> {
        check_prefix(prefix)?;
        let number = match link.map(|link| (link, self.numbers.get(link))) {
            None => GONE,
            Some((_, Some(number))) => *number,
            Some((link, None)) => {
                self.links.push(name(link)?);
                *self.numbers.entry(link.into()).or_insert(self.links.len() as u32 - 1)
            }
        };
        self.prefixes.add(prefix, number, line);
        Ok(())
    }

    /// The table, in which the last line for each prefix counts. `conflict` is told of those that it overrides.
    pub fn finish(self, mut conflict: impl FnMut(Conflict)) -> AddressTable {
        let prefixes = self.prefixes.sorted(|prefix, earlier, later| {
            if earlier.value != later.value {
                conflict(Conflict { prefix, lines: [earlier.place, later.place] });
            }
        });
        AddressTable { links: self.links, prefixes }
    }
}

impl Feed {
    /// A feed of just this table.
    pub fn of(table: AddressTable) -> Self {
        Self { base: table.into(), changes: Arc::default() }
    }

    /// The feed after some changes, unless it would then have over [`MAX_FED_PREFIXES`].
    pub fn with(&self, changes: &AddressTable) -> Option<Self> {
        let feed =
            Self { base: self.base.clone(), changes: self.changes.followed_by(changes).into() };
        if feed.prefixes() > MAX_FED_PREFIXES {
            None
        } else if feed.changes.prefixes() < FOLD_AT {
            Some(feed)
        } else {
            Some(Self::of(feed.base.with(&feed.changes, false)))
        }
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> u64 {
        self.base.bytes() + self.changes.bytes()
    }

    /// Whether changes to so many prefixes can cause a fold, which copies the base.
    pub fn folds_at(&self, prefixes: u64) -> bool {
        prefixes.saturating_add(self.changes.prefixes() as u64) >= FOLD_AT as u64
    }

    /// The link that it names for just this address, whatever it says of shorter prefixes.
    pub fn name_of(&self, address: IpAddr) -> Option<&Name> {
        let length = Prefix::from(address).prefix_len();
        let (table, (_, value)) = [&self.changes, &self.base].into_iter().find_map(|table| {
            Some((table, table.prefixes.matches(address).find(|it| it.0 == length)?))
        })?;
        table.links.get(value as usize)
    }

    /// Whether it is a clone of the other.
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.base, &other.base) && Arc::ptr_eq(&self.changes, &other.changes)
    }

    /// How many prefixes it has.
    pub fn prefixes(&self) -> usize {
        let (base, changes) = (&self.base.prefixes, &self.changes.prefixes);
        let added = changes.values().filter(|value| *value != GONE).count();
        base.len() + added - base.shared_with(changes)
    }
}

impl Addresses {
    /// The links that the map lacks stay in the feed, and count again if they return.
    pub fn new(map: Arc<NetworkMap>, feed: Feed) -> Self {
        let (by_name, indices) = Default::default();
        Self { map, by_name, feed: Feed::default(), indices }.with_feed(feed)
    }

    /// The same map with another feed. That is quick if the two have the same base.
    #[must_use]
    pub fn with_feed(&self, feed: Feed) -> Self {
        let Self { map, by_name, .. } = self;
        let all = || map.indices().map(|index| (map.link(index).name.clone(), index)).collect();
        let index = |name| by_name.get_or_init(all).get(name).copied();
        let base = match Arc::ptr_eq(&feed.base, &self.feed.base) {
            true => self.indices[0].clone(),
            false => feed.base.links.iter().map(index).collect(),
        };
        let indices = [base, feed.changes.links.iter().map(index).collect()];
        Self { map: map.clone(), by_name: by_name.clone(), feed, indices }
    }

    /// Whether the feed's changes bear on an address. They are far quicker to search than its base.
    pub fn has_changed(&self, address: IpAddr) -> bool {
        self.feed.changes.prefixes.matches(address).next().is_some()
    }

    /// The feed that it goes by.
    pub fn feed(&self) -> &Feed {
        &self.feed
    }

    /// The link with the longest prefix that holds an address, or else the root. The feed wins a tie with the map.
    pub fn link_of(&self, address: IpAddr) -> LinkIndex {
        let (shortest, pool) = self.map.longest_match(address);
        let [mut base, mut changes] =
            [&self.feed.base, &self.feed.changes].map(|it| it.prefixes.matches(address).peekable());
        let length_of = |it: &mut Peekable<_>| it.peek().map(|(length, _): &(u8, u32)| *length);
        while let Some(length) = length_of(&mut base).max(length_of(&mut changes))
            && length >= shortest
        {
            let [base, change] =
                [&mut base, &mut changes].map(|it| it.next_if(|found| found.0 == length));
            let (side, value) =
                change.map(|it| (1, it.1)).or(base.map(|it| (0, it.1))).expect("one has it");
            if let Some(Some(link)) = self.indices[side].get(value as usize) {
                return *link;
            }
        }
        pool
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::net::{Ipv4Addr, Ipv6Addr};

    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::network_map::{Description, Link};

    /// Few enough that prefixes often hold each other.
    fn address(rng: &mut SmallRng) -> IpAddr {
        match rng.random() {
            true => Ipv4Addr::from_bits(rng.random::<u32>() & 0x8101_0181).into(),
            false => {
                Ipv6Addr::from_bits(rng.random::<u128>() & (1 << 127 | 3 << 63 | 0x181)).into()
            }
        }
    }

    fn prefix(rng: &mut SmallRng) -> Prefix {
        let address = address(rng);
        let length = rng.random_range(0..=if address.is_ipv4() { 32 } else { 128 });
        Prefix::new_assert(address, length).trunc()
    }

    /// Its links are named by their indices. Link 1 is a pool.
    fn map(pool: Prefix) -> Arc<NetworkMap> {
        let link = |index: u32| Link {
            name: index.to_string().parse().unwrap(),
            parent: (index > 0).then_some(0),
            rate_bps: 1,
            prefixes: Vec::from_iter((index == 1).then_some(pool)),
            multicast: true,
            lower_effort: false,
        };
        let links = (0..8).map(link).collect();
        Arc::new(
            Description { slowest_line_bps: 1, fastest_line_bps: 1, links }.try_into().unwrap(),
        )
    }

    fn table(lines: impl IntoIterator<Item = (Prefix, Option<u32>)>) -> AddressTable {
        let mut all = AddressLines::default();
        for (line, (prefix, link)) in (1..).zip(lines) {
            let link = link.map(|it| it.to_string());
            all.add((line, prefix, link.as_deref()), |name| Ok(name.parse().unwrap())).unwrap();
        }
        AddressTable::read(all.finish(drop).pieces().concat().into()).unwrap()
    }

    #[test]
    fn a_feed_that_keeps_changing_places_addresses_as_a_plain_search_does() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut feed, mut plain) = (Feed::default(), BTreeMap::new());
        for round in 0..300 {
            // The map lacks the links 8 and 9.
            let line = |_| (prefix(&mut rng), Some(rng.random_range(0..14)).filter(|it| *it < 10));
            let lines = Vec::from_iter((0..20).map(line));
            plain.extend(lines.iter().copied());
            feed = feed.with(&table(lines)).unwrap();
            if round % 7 == 0 {
                feed = Feed::of(feed.base.with(&feed.changes, false));
            }
            assert_eq!(feed.prefixes(), plain.values().flatten().count());
            let pool = prefix(&mut rng);
            let addresses = Addresses::new(map(pool), feed.clone());
            for address in (0..20).map(|_| address(&mut rng)) {
                let fed =
                    plain.iter().filter_map(|(it, link)| Some((*it, link.filter(|it| *it < 8)?)));
                let holding =
                    [(pool, 1)].into_iter().chain(fed).filter(|it| it.0.contains(&address));
                let expected = holding.max_by_key(|it| it.0.prefix_len()).map_or(0, |it| it.1);
                assert_eq!(addresses.link_of(address), expected, "{address}");
            }
        }
    }

    #[test]
    fn many_changes_are_folded_in_and_a_feed_never_passes_its_limit() {
        let homes = |range: std::ops::Range<u32>, link| {
            table(range.map(|it| (IpAddr::from(Ipv4Addr::from_bits(it)).into(), link)))
        };
        let folded = Feed::default().with(&homes(0..FOLD_AT as u32, Some(1))).unwrap();
        assert_eq!((folded.base.prefixes(), folded.changes.prefixes()), (FOLD_AT, 0));

        let most = MAX_FED_PREFIXES as u32;
        let mut bytes = [&[0x81, 0x61, b'1', 0, 32][..], &most.to_be_bytes()].concat();
        bytes.extend((0..most).flat_map(|it| it.to_be_bytes().into_iter().chain([0; 3])));
        let full = Feed::of(AddressTable::read(bytes.into()).unwrap());
        assert!(full.with(&homes(most..most + 1, Some(2))).is_none());
        let roomier = full.with(&homes(0..5, Some(2))).unwrap().with(&homes(0..1, None)).unwrap();
        assert!(roomier.with(&homes(most..most + 1, Some(2))).is_some());
    }
}
