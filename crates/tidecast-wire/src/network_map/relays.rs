//! The relays in a map.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use minicbor::{Decode, Encode};

use super::{
    LinkIndex, MAX_LINK_NAME, MapChange, MapError, NetworkMap, Part, fault, is_unreachable,
};
use crate::ids::{ConsoleId, Name};
use crate::relay::RelayKey;

/// The most relays in a map.
pub const MAX_RELAYS: usize = 8192;
/// The most caches that have one origin, so that they fit in its report.
pub(super) const MAX_CACHES: usize = 256;

/// A machine that serves the homes below one link by unicast.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Relay {
    /// Unique among the map's relays.
    #[n(0)]
    pub name: Name,
    /// It sits at the lower end of this link.
    #[n(1)]
    pub link: LinkIndex,
    /// Where consoles reach it.
    #[n(2)]
    pub address: SocketAddr,
    /// What its port carries.
    #[n(3)]
    pub rate_bps: u64,
    /// What edges and consoles know it by.
    #[n(4)]
    pub key: RelayKey,
    /// It gets only titles whose names start with this.
    #[n(5)]
    pub title_prefix: Option<Name>,
    /// Where consoles that are served over IPv6 reach it, if `address` is IPv4.
    #[n(6)]
    pub ipv6_address: Option<SocketAddr>,
    /// If it is an HTTP cache, the relay that gives it chunks and checks its tickets.
    #[n(7)]
    pub origin: Option<RelayKey>,
}

impl Relay {
    /// Whether it may hold a title.
    pub fn may_hold(&self, title: &Name) -> bool {
        self.title_prefix.as_ref().is_none_or(|prefix| title.as_str().starts_with(prefix.as_str()))
    }

    /// Its addresses.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> {
        [self.address].into_iter().chain(self.ipv6_address)
    }

    /// Its identity while it fills. No token's identity has a no-break space, so none can pose as it.
    pub fn identity(&self) -> ConsoleId {
        format!("relay\u{a0}{}", self.name).parse().expect("a relay's name is short")
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Relays {
    pub all: Vec<Relay>,
    by_key: BTreeMap<RelayKey, usize>,
    by_link: BTreeMap<LinkIndex, Vec<usize>>,
}

impl NetworkMap {
    /// The same links, with these relays.
    pub fn with_relays(self, all: Vec<Relay>) -> Result<Self, MapError> {
        let (mut relays, mut names, mut addresses) =
            (Relays::default(), BTreeSet::new(), BTreeSet::new());
        let mut caches = BTreeMap::from_iter(
            all.iter().filter(|it| it.origin.is_none()).map(|it| (it.key, 0..MAX_CACHES)),
        );
        for (place, relay) in all.iter().enumerate() {
            let Relay { name, link, address, .. } = relay;
            let is_long = |name: &Name| name.as_str().len() > MAX_LINK_NAME;
            let cause = if place == MAX_RELAYS {
                format!("a map has at most {MAX_RELAYS} relays")
            } else if is_long(name) || relay.title_prefix.as_ref().is_some_and(is_long) {
                format!("a relay's name and title prefix take at most {MAX_LINK_NAME} bytes each")
            } else if !names.insert(name) {
                format!("an earlier relay is named \"{name}\" too")
            } else if !self.indices().contains(link) {
                format!("the link of \"{name}\" is not in the map")
            } else if relay.rate_bps == 0 {
                format!("the rate of \"{name}\" must be above 0")
            } else if relay.ipv6_address.is_some_and(|it| it.is_ipv4() || address.is_ipv6()) {
                format!("\"{name}\" can have an IPv6 `ipv6_address` only beside an IPv4 `address`")
            } else if relay.origin.is_some_and(|origin| !caches.contains_key(&origin)) {
                format!("the origin of \"{name}\" is not the key of a relay in the map")
            } else if relay
                .origin
                .and_then(|it| caches.get_mut(&it))
                .is_some_and(|left| left.next().is_none())
            {
                format!("the origin of \"{name}\" has {MAX_CACHES} caches already")
            } else if let Some(address) = relay.addresses().find(is_unreachable) {
                format!("{address} is not an address at which a relay can be reached")
            } else if let Some(address) = relay.addresses().find(|it| !addresses.insert(*it)) {
                format!("an earlier relay is at {address} too")
            } else if relays.by_key.insert(relay.key, place).is_some() {
                format!("an earlier relay has the key of \"{name}\" too")
            } else {
                relays.by_link.entry(*link).or_default().push(place);
                continue;
            };
            return fault(Part::Relay(place), cause);
        }
        Ok(Self::of(self.tree, Relays { all, ..relays }, self.repeaters, self.policy))
    }

    /// Its relays.
    pub fn relays(&self) -> &[Relay] {
        &self.relays.all
    }

    /// This map, with no relay or cache that may hold a title which `other` keeps from it. It is `None` if
    /// that takes nothing away.
    pub fn with_relays_limited_by(&self, other: &Self) -> Option<Self> {
        self.with_relays_within(|key| other.relay_or_cache(key))
    }

    /// The same for the relays that a change drops or alters. It may be a change of another map.
    pub fn with_bans_of(&self, change: &MapChange) -> Option<Self> {
        let changed = change.relays();
        self.with_relays_within(|key| {
            changed.get(&key).map_or(self.relay_or_cache(key), Option::as_ref)
        })
    }

    /// The map in which each relay has no more than its `limit`, if that takes anything from one.
    pub fn with_relays_within<'a>(
        &self,
        limit: impl Fn(RelayKey) -> Option<&'a Relay>,
    ) -> Option<Self> {
        let limited = |relay: &Relay| {
            let theirs = limit(relay.key)?;
            let title_prefix = match (&relay.title_prefix, &theirs.title_prefix) {
                (own, None) => own,
                (Some(own), _) if theirs.may_hold(own) => &relay.title_prefix,
                (_, Some(narrower)) if relay.may_hold(narrower) => &theirs.title_prefix,
                _ => return None,
            };
            let keeps_its_part = relay.origin.is_some() || theirs.origin.is_none();
            keeps_its_part.then(|| Relay { title_prefix: title_prefix.clone(), ..relay.clone() })
        };
        let mut all = Vec::from_iter(self.relays().iter().filter_map(limited));
        let keys = BTreeSet::from_iter(all.iter().map(|it| it.key));
        all.retain(|it| it.origin.is_none_or(|origin| keys.contains(&origin)));
        (all != self.relays())
            .then(|| self.clone().with_relays(all).expect("they were valid with more"))
    }

    /// The relay that has a key. A cache's key gives it no standing with the fleet.
    pub fn relay(&self, key: RelayKey) -> Option<&Relay> {
        self.relay_or_cache(key).filter(|it| it.origin.is_none())
    }

    /// The relay or the cache that has a key.
    pub fn relay_or_cache(&self, key: RelayKey) -> Option<&Relay> {
        self.relays.by_key.get(&key).map(|place| &self.relays.all[*place])
    }

    /// The relays at the lower end of a link.
    pub fn relays_at(&self, link: LinkIndex) -> impl Iterator<Item = &Relay> {
        self.relays.by_link.get(&link).into_iter().flatten().map(|place| &self.relays.all[*place])
    }
}
