//! An edge's state for every link of one map.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::net::IpAddr;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use tidecast_wire::catalogue::{Stack, Title};
use tidecast_wire::ids::{EdgeId, Name};
use tidecast_wire::network_map::{Feed, LinkIndex, NetworkMap};
use tidecast_wire::relay::MAX_RELAY_TITLES;
use tidecast_wire::time::Time;

use super::branch::Branch;
use super::claims::Lines;
use super::division::Supply;
use super::home::{EdgeLoads, Homes};
use super::link_state::LinkState;
use super::outcomes::Outcomes;
use super::placement::Placement;
use super::status::LinkStatus;
use super::title_cost::{CostKey, TitleCost};
use super::witnesses::Testimony;
use crate::base::lock::lock;
use crate::census::Census;

/// A channel with members on both stacks crosses a link twice. So to a link, a title on the added
/// stack is another title, whose number has this bit set.
pub(super) const ADDED_IPV6: u32 = 1 << 31;

/// The next look at a link that has nothing to review. An edge has consoles below few of a large map's.
const NEVER: u64 = u64::MAX;

/// Session tables and the channel sender share it. A new map gets a new table.
pub(crate) struct LinkTable {
    pub map: Arc<NetworkMap>,
    pub homes: Homes,
    pub(super) placement: Placement,
    /// Each link's bit as a witness of its parent.
    pub(super) witness_branches: Vec<Option<Branch>>,
    /// No thread holds two of these at once.
    states: Vec<Mutex<LinkState>>,
    /// How often each link has had [news](LinkState::take_news). Every console is looked at twice a
    /// second, and this spares it the locks, which for the upper links all threads would contend for.
    /// Each has its link's parent beside it, since the map is too large to stay in cache.
    versions: Vec<(AtomicU32, Option<LinkIndex>)>,
    /// When each link next needs a look, in microseconds, so that the rest stay out of the worker's cache.
    looks: Vec<AtomicU64>,
    costs: Mutex<BTreeMap<CostKey, Arc<TitleCost>>>,
}

/// Leads to the links of the map that an edge is using.
#[derive(Debug, Default)]
pub struct LiveLinks(Mutex<Weak<LinkTable>>, Mutex<Feed>);

impl LiveLinks {
    pub(crate) fn statuses(&self, outcomes: &Outcomes, census: &Census) -> Vec<LinkStatus> {
        let table = lock(&self.0).upgrade();
        table.map(|table| table.statuses(outcomes, census)).unwrap_or_default()
    }

    pub(crate) fn rates(&self) -> Vec<(Name, u64)> {
        let Some(table) = lock(&self.0).upgrade() else { return Vec::new() };
        let links = table.map.indices().map(|index| table.map.link(index));
        links.map(|link| (link.name.clone(), link.rate_bps)).collect()
    }

    pub(crate) fn set(&self, table: &Arc<LinkTable>) {
        let earlier = std::mem::replace(&mut *lock(&self.0), Arc::downgrade(table));
        if earlier.as_ptr() != Arc::as_ptr(table) {
            // The feed may have changed while the table was being made.
            table.placement.follow(&lock(&self.1));
        }
    }

    /// The feed of addresses by which consoles are put on links.
    pub fn feed(&self) -> Feed {
        lock(&self.1).clone()
    }

    /// Replaces it. Consoles that it puts on other links move there.
    pub fn set_feed(&self, feed: Feed) {
        let mut own = lock(&self.1);
        *own = feed;
        let table = lock(&self.0).upgrade();
        table.iter().for_each(|table| table.placement.follow(&own));
    }
}

impl LinkTable {
    pub fn new(map: Arc<NetworkMap>) -> Self {
        let parents = BTreeSet::from_iter(map.indices().filter_map(|index| map.link(index).parent));
        let states = map.indices().map(|index| {
            let supply = Supply {
                rate_bps: map.link(index).rate_bps,
                has_multicast: map.gets_channels(index),
                is_access: !parents.contains(&index),
                ..Supply::default()
            };
            Mutex::new(LinkState::new(
                supply,
                map.link(index).lower_effort,
                map.description().slowest_line_bps,
            ))
        });
        let versions = map.indices().map(|it| (AtomicU32::new(0), map.link(it).parent)).collect();
        Self {
            homes: Homes::new(&map),
            placement: Placement::new(map.clone()),
            witness_branches: Branch::of_witnesses(&map),
            states: states.collect(),
            versions,
            looks: map.indices().map(|_| AtomicU64::new(NEVER)).collect(),
            costs: Mutex::default(),
            map,
        }
    }

    /// The table for a new map. Without what this one has heard, each edge would take every link for its own.
    pub fn succeeded_by(&self, now: Time, map: Arc<NetworkMap>) -> Self {
        let by_name =
            BTreeMap::from_iter(self.map.indices().map(|it| (&self.map.link(it).name, it)));
        let most_edges = self
            .map
            .indices()
            .filter(|it| self.is_awake(*it))
            .map(|it| self.state(it).edges())
            .fold(1.0, f64::max);
        let table = Self::new(map);
        table.placement.follow(&self.placement.feed());
        for index in table.map.indices() {
            match by_name.get(&table.map.link(index).name) {
                Some(old) if self.is_awake(*old) => {
                    table.wake(index).take_over(now, &self.state(*old))
                }
                Some(_) => {}
                None => table.wake(index).presume_edges(now, most_edges),
            }
        }
        table
    }

    /// Every link that has had consoles on this edge, worst first.
    pub fn statuses(&self, outcomes: &Outcomes, census: &Census) -> Vec<LinkStatus> {
        let crowds = self.map.indices().zip(census.links(&self.map));
        let mut statuses = Vec::from_iter(crowds.filter_map(|(index, crowd)| {
            self.state(index).status(&self.map.link(index).name, outcomes, crowd)
        }));
        LinkStatus::sort_worst_first(&mut statuses);
        statuses
    }

    /// The titles that consoles below a link of `map` take by unicast, each with how many do.
    pub fn demand_for_relays(&self, map: &NetworkMap, link: LinkIndex) -> Vec<(u32, u32)> {
        if map.digest() != self.map.digest() {
            return Vec::new();
        }
        let mut demand = BTreeMap::<u32, u32>::new();
        for (number, consoles) in self.state(link).titles_by_unicast().filter(|it| it.1 > 0) {
            *demand.entry(number & !ADDED_IPV6).or_default() += consoles;
        }
        demand.into_iter().rev().take(MAX_RELAY_TITLES).collect()
    }

    /// The link that the map and the feed put an address on.
    pub fn link_of(&self, address: IpAddr) -> LinkIndex {
        self.placement.link_of(address)
    }

    /// The edge that a console at this address belongs on, if that is another with room.
    pub fn better_edge(&self, address: IpAddr, loads: &EdgeLoads) -> Option<EdgeId> {
        self.homes.better_edge(self.link_of(address), loads)
    }

    pub fn lines(&self) -> Lines {
        let on_sale = self.map.description();
        Lines {
            slowest_bps: on_sale.slowest_line_bps as f64,
            fastest_bps: on_sale.fastest_line_bps as f64,
        }
    }

    /// The fastest line that a console below a link has found.
    pub fn fastest_line_bps(&self, link: LinkIndex) -> Option<f64> {
        self.state(link).fastest_line_bps()
    }

    /// Whether the links to an address have room for a handshake.
    pub fn has_room_for_handshake(&self, now: Time, address: IpAddr) -> bool {
        let mut path = self.map.path(self.link_of(address));
        path.all(|link| self.state(link).has_room_for_handshake(now))
    }

    /// How many consoles are fetching from this edge. All are below the backbone.
    pub fn fetching(&self) -> u32 {
        let root = self.map.path(0).last().expect("a path has its own link");
        self.state(root).fetching()
    }

    pub fn charge_handshake(&self, now: Time, address: IpAddr) {
        let path = self.map.path(self.link_of(address));
        path.for_each(|link| self.state(link).charge_handshake(now));
    }

    pub(super) fn hear_sample(
        &self,
        now: Time,
        link: LinkIndex,
        testimony: Testimony,
        is_own: bool,
    ) {
        let common = self.wake(link).hear_sample(now, testimony, is_own);
        common.into_iter().for_each(|common| self.pass_up(now, link, common));
    }

    /// Gives a link's parent what its witnesses have in common, if it is a witness of that.
    pub(super) fn pass_up(&self, now: Time, link: LinkIndex, common: Testimony) {
        let branch = self.witness_branches[link as usize];
        if let Some((parent, branch)) = self.map.link(link).parent.zip(branch) {
            self.hear_sample(now, parent, Testimony { branch, ..common }, true);
        }
    }

    pub(super) fn state(&self, index: LinkIndex) -> MutexGuard<'_, LinkState> {
        lock(&self.states[index as usize])
    }

    /// The same, for a change that a review must see.
    pub(super) fn wake(&self, index: LinkIndex) -> MutexGuard<'_, LinkState> {
        let state = self.state(index);
        self.plan_look(index, Some(Time::default()), &state);
        state
    }

    /// Sets when a link next needs a look, if ever. It takes the link's lock, so that no change can come between.
    pub(super) fn plan_look(
        &self,
        index: LinkIndex,
        at: Option<Time>,
        _state: &MutexGuard<'_, LinkState>,
    ) {
        let (look, at) = (&self.looks[index as usize], at.map_or(NEVER, micros));
        // A store would take the cache line from every other thread.
        if look.load(Relaxed) != at {
            look.store(at, Relaxed);
        }
    }

    /// Those of these links that need a look now.
    pub(super) fn due(
        &self,
        now: Time,
        links: impl Iterator<Item = LinkIndex>,
    ) -> impl Iterator<Item = LinkIndex> {
        let now = micros(now);
        links.filter(move |link| self.looks[*link as usize].load(Relaxed) <= now)
    }

    fn is_awake(&self, index: LinkIndex) -> bool {
        self.looks[index as usize].load(Relaxed) != NEVER
    }

    /// Changes whenever a link, or one above it, has news.
    pub fn path_version(&self, index: LinkIndex) -> Option<u32> {
        let own = self.versions.get(index as usize)?;
        let path = successors(Some(own), |(_, parent)| Some(&self.versions[(*parent)? as usize]));
        Some(path.map(|(version, _)| version.load(Relaxed)).fold(0, u32::wrapping_add))
    }

    pub(super) fn note_news(&self, index: LinkIndex) {
        self.versions[index as usize].0.fetch_add(1, Relaxed);
    }

    pub(super) fn has(&self, index: LinkIndex) -> bool {
        (index as usize) < self.states.len()
    }

    pub(super) fn cost_of(&self, title: &Title, stack: Stack) -> Arc<TitleCost> {
        let number =
            title.number.on_the_wire() | if stack == Stack::AddedIpv6 { ADDED_IPV6 } else { 0 };
        let key = (number, Some(title.id()));
        let make = || {
            let mut cost = TitleCost::new(number, &title.plan, &title.layout);
            cost.key = key;
            cost.into()
        };
        lock(&self.costs).entry(key).or_insert_with(make).clone()
    }

    /// Forgets the titles that no link has any more.
    pub(super) fn drop_unused_costs(&self) {
        lock(&self.costs).retain(|_, cost| Arc::strong_count(cost) > 1);
    }
}

fn micros(time: Time) -> u64 {
    time.0.as_micros() as u64
}
