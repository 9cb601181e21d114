//! What an edge knows of the relays, and which of them a console should use.
//!
//! Each relay reports to one edge, which tells the others every few seconds, and at once of a
//! change that bears on their choices. A relay reports for its caches too.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tidecast_wire::catalogue::{Catalogue, Title};
use tidecast_wire::ids::{ConsoleId, EdgeId, Name};
use tidecast_wire::network_map::{LinkIndex, NetworkMap, Relay};
use tidecast_wire::relay::{
    MAX_NAMED_RELAYS, MAX_RELAY_TITLES, RelayKey, RelayState, TICKET_RENEWAL,
};
use tidecast_wire::time::Time;
use twox_hash::XxHash3_64;

use super::attachment::Attachment;
use crate::base::count::Count;
use crate::base::lock::lock;

/// A relay that has not reported to its edge for this long is down, as is one whose edge has been
/// silent for as long. One that outlives its edge has found another by then.
const RELAY_SILENCE: Duration = Duration::from_millis(3500);
/// How often an edge tells the others of its relays, and how long they believe it.
const REPEAT: Duration = Duration::from_secs(5);
const MEMORY: Duration = Duration::from_secs(12);
/// A relay that sends this share of its port's rate is named after those that have room.
const BUSY_FILL: f64 = 0.8;
/// A console's own relay is named first, except in one of so many renewals. Consoles thus
/// return to a better relay a few at a time, and stop when it says that it is busy.
const RETURN: u64 = 8;
/// The same for a relay that is busy, as when it has taken over the consoles of one that has died.
const RETURN_FROM_BUSY: u64 = 2;

/// What one edge tells the others of a relay that reports to it.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct RelayItem {
    /// The relay.
    #[n(0)]
    key: RelayKey,
    /// `None` once it has fallen silent.
    #[n(1)]
    state: Option<RelayState>,
}

/// One relay, for an operator to see.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RelayStatus {
    /// Its name in the map.
    pub name: Name,
    /// The link at whose lower end it sits.
    pub link: Name,
    /// Where consoles reach it.
    pub address: SocketAddr,
    /// What its port carries.
    pub rate_bps: u64,
    /// For a cache, the relay that reports for it. That knows only its titles and consoles.
    #[serde(default)]
    pub origin: Option<Name>,
    /// The titles that it has whole.
    pub titles: Vec<Name>,
    /// How many more the map lets it hold.
    #[serde(default)]
    pub titles_missing: u32,
    /// One of those that the fleet is not ready without: the relay is still fetching it, or its
    /// release is to come.
    #[serde(default)]
    pub awaited_title: Option<Name>,
    /// What it last reported, unless it is down.
    pub state: Option<RelayState>,
}

/// A console's request for relays.
#[derive(Clone, Copy)]
pub(crate) struct Asking {
    pub now: Time,
    /// The relay that serves it, and whether it can use a cache.
    pub current: Option<RelayKey>,
    pub https: bool,
    /// Whether it could use channels instead, so that no busy or filling relay is for it.
    pub by_choice: bool,
}

/// A relay for a console.
pub(crate) struct Choice {
    pub key: RelayKey,
    pub address: SocketAddr,
    pub link: LinkIndex,
    pub origin: Option<RelayKey>,
    pub prefers_https: bool,
}

/// The relays that are up.
#[derive(Debug, Default)]
pub struct Relays {
    /// Rises whenever a console might gain its first relay or lose its last.
    version: Count,
    table: Mutex<Table>,
}

#[derive(Debug, Default)]
struct Table {
    map: Option<Arc<NetworkMap>>,
    up: BTreeMap<RelayKey, Known>,
    /// For each other edge, the time from its last start until it was last heard.
    edges: BTreeMap<EdgeId, RangeInclusive<Time>>,
}

#[derive(Debug)]
struct Known {
    state: RelayState,
    heard: Time,
    /// When its edge was last heard, before any restart made that edge forget it.
    vouched: Time,
    /// The edge that it reports to, unless that is this one.
    edge: Option<EdgeId>,
    /// When the other edges are next told.
    next_telling: Time,
}

impl Relays {
    /// Every relay and cache in the map.
    pub fn statuses(&self, catalogue: &Catalogue, now: SystemTime) -> Vec<RelayStatus> {
        let Some(map) = catalogue.network.as_ref().filter(|map| !map.relays().is_empty()) else {
            return Vec::new();
        };
        let now = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
        let titles: BTreeMap<_, _> = catalogue
            .titles
            .iter()
            .map(|(name, title)| (title.number.on_the_wire(), (name, title)))
            .collect();
        let release_of = catalogue.coming_releases(now);
        let state_of = |key| lock(&self.table).up.get(&key).map(|known| known.state.clone());
        let status = |relay: &Relay| {
            let (state, origin) =
                (state_of(relay.key), relay.origin.and_then(|key| map.relay(key)));
            let numbers = state.iter().flat_map(|state| &state.titles);
            let stored = BTreeSet::from_iter(numbers.clone());
            let allowed = titles.values().rev().filter(|(name, title)| {
                !title.withdrawn
                    && catalogue.may_relay(relay, name)
                    && origin.is_none_or(|it| it.may_hold(name))
            });
            let missing = allowed
                .take(MAX_RELAY_TITLES)
                .filter(|it| !stored.contains(&it.1.number.on_the_wire()));
            let missing = Vec::from_iter(missing);
            // A cache serves from its origin's disk. A disk that is full keeps the newest titles.
            let disk = state.as_ref().and_then(|_| state_of(origin.unwrap_or(relay).key));
            let is_filling = disk.is_some_and(|it| missing.len() > it.titles_left_out as usize);
            let awaited = missing.iter().find(|it| is_filling || release_of(it.0, it.1).is_some());
            RelayStatus {
                name: relay.name.clone(),
                link: map.link(relay.link).name.clone(),
                address: relay.address,
                rate_bps: relay.rate_bps,
                origin: origin.map(|it| it.name.clone()),
                titles: numbers.filter_map(|number| Some(titles.get(number)?.0.clone())).collect(),
                titles_missing: missing.len() as u32,
                awaited_title: awaited.map(|it| it.0.clone()),
                state,
            }
        };
        map.relays().iter().map(status).collect()
    }

    pub(crate) fn version(&self) -> u64 {
        self.version.get()
    }

    /// Takes in a relay's report, which came through another `edge` or straight to this one.
    pub(crate) fn note(&self, now: Time, edge: Option<EdgeId>, key: RelayKey, state: RelayState) {
        let Table { map, up, .. } = &mut *lock(&self.table);
        let Some(relay) = map.as_ref().and_then(|map| map.relay_or_cache(key)) else { return };
        let same = up.get(&key).filter(|known| {
            (&known.state.titles, &known.state.filling) == (&state.titles, &state.filling)
        });
        self.version.add(same.is_none().into());
        let told = same.filter(|known| {
            known.edge.is_none() && is_busy(relay, &known.state) == is_busy(relay, &state)
        });
        let next_telling = told.map_or(now, |known| known.next_telling);
        up.insert(key, Known { state, heard: now, vouched: now, edge, next_telling });
    }

    pub(crate) fn hear_edge(&self, now: Time, edge: EdgeId, uptime: Option<Duration>) {
        let started = uptime.map(|uptime| now - uptime).unwrap_or_default();
        lock(&self.table).edges.insert(edge, started..=now);
    }

    pub(crate) fn hear(&self, now: Time, from: EdgeId, RelayItem { key, state }: RelayItem) {
        if let Some(state) = state {
            return self.note(now, Some(from), key, state);
        }
        // It may have moved to another edge.
        let up = &mut lock(&self.table).up;
        if up.get(&key).is_some_and(|known| known.edge == Some(from)) {
            up.remove(&key);
            self.version.add(1);
        }
    }

    /// Follows the map, forgets the silent, and returns what the other edges should be told.
    pub(crate) fn review(&self, now: Time, map: Option<&Arc<NetworkMap>>) -> Vec<RelayItem> {
        let (table, mut items) = (&mut *lock(&self.table), Vec::new());
        let (before, is_same_map) =
            (table.up.len(), table.map.as_ref().map(Arc::as_ptr) == map.map(Arc::as_ptr));
        table.map = map.cloned();
        table.up.retain(|&key, known| {
            let its_edge = known.edge.and_then(|edge| table.edges.get(&edge));
            if let Some(run) = its_edge.filter(|run| run.contains(&known.heard)) {
                known.vouched = *run.end();
            }
            let is_up = now - known.vouched < RELAY_SILENCE && now - known.heard < MEMORY;
            if known.edge.is_none() && (!is_up || now >= known.next_telling) {
                known.next_telling = now + REPEAT;
                items.push(RelayItem { key, state: is_up.then(|| known.state.clone()) });
            }
            is_up
        });
        self.version.add((!is_same_map || table.up.len() < before).into());
        items
    }

    /// The relays that a console should try for a title, in order: the nearest that have room, with
    /// consoles spread over equals by their ports' rates. Each console has an order of its own, so
    /// those that lose one relay don't all go to the same next.
    ///
    /// A relay that is still filling takes its consoles' blocks from the edges. So such relays come
    /// after their equals, and in one order for all of a title's consoles, who then share those blocks.
    pub(crate) fn choose(
        &self,
        (console, address, attachment): (&ConsoleId, IpAddr, &Attachment),
        (name, title): (&Name, &Title),
        Asking { current, https, by_choice, now }: Asking,
    ) -> Vec<Choice> {
        let Table { map, up, .. } = &*lock(&self.table);
        let Some(map) = map.as_ref().filter(|map| !map.relays().is_empty()) else {
            return Vec::new();
        };
        let number = title.number.on_the_wire();
        let seed = XxHash3_64::oneshot(console.as_str().as_bytes());
        let round = (now.0.as_secs() / TICKET_RENEWAL.as_secs()).wrapping_add(seed);
        let rank = |(distance, relay): (usize, &Relay)| {
            let &Relay { key, link, origin, .. } = relay;
            let address = relay.addresses().find(|it| it.is_ipv6() == address.is_ipv6())?;
            let state = up.get(&key).map(|known| &known.state);
            let is_filling = state.is_some_and(|state| state.filling.contains(&number));
            let state = state.filter(|state| is_filling || state.titles.contains(&number));
            let prefers_https = state.is_some_and(|state| state.prefers_https);
            let is_current = current == Some(key);
            // A console is part of its own relay's load, so it stays, unless it was sent there with a crowd.
            let is_busy = state.is_some_and(|it| is_busy(relay, it));
            let is_full = is_busy && (!is_current || is_filling);
            let is_ready = |other: &Relay| {
                let state = up.get(&other.key).map(|known| &known.state);
                state.is_some_and(|it| it.titles.contains(&number) && !self::is_busy(other, it))
            };
            let stays = is_current
                && !round.is_multiple_of(if is_busy { RETURN_FROM_BUSY } else { RETURN })
                && !(is_filling && map.relays_at(link).any(is_ready));
            // Weighted rendezvous hashing.
            let seed = if is_filling { number.into() } else { seed };
            let draw = (XxHash3_64::oneshot_with_seed(seed, &key.0) as f64 + 1.0) / u64::MAX as f64;
            let order =
                ((!stays, is_full, distance, is_filling), -draw.ln() / relay.rate_bps as f64);
            let may_hold = relay.may_hold(name)
                && origin.is_none_or(|origin| {
                    https && map.relay(origin).is_some_and(|it| it.may_hold(name))
                });
            ((state.is_some() || is_current) && may_hold && !(by_choice && (is_full || is_filling)))
                .then_some((order, Choice { key, address, link, origin, prefers_https }))
        };
        // For a moment after a new map, the console is still on a link of the last.
        let is_same_map = attachment.table().map.digest() == map.digest();
        let own = if is_same_map { attachment.link() } else { map.link_of(address) };
        let links = map.path(own).enumerate();
        let near =
            links.flat_map(|(distance, link)| map.relays_at(link).map(move |it| (distance, it)));
        let mut ranked: Vec<_> = near.filter_map(rank).collect();
        ranked.sort_by(|(a, _), (b, _)| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
        let mut others = 0..MAX_NAMED_RELAYS - usize::from(current.is_some());
        ranked.retain(|(_, relay)| current == Some(relay.key) || others.next().is_some());
        ranked.into_iter().map(|(_, relay)| relay).collect()
    }
}

fn is_busy(relay: &Relay, state: &RelayState) -> bool {
    state.sent_bps as f64 > BUSY_FILL * relay.rate_bps as f64
}
