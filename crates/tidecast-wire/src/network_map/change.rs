//! How one map differs from another, as the fleet's history stores it.
//!
//! Each of the new map's lists is a sequence of steps, which keep a stretch of the old list or put an item. What is
//! kept follows the link that it names to that link's new index. Entries hold these, so never change what one does.

use std::collections::{BTreeMap, HashMap};
use std::fmt;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::encoding::to_vec;
use super::{Description, Link, LinkIndex, MapHash, NetworkMap, Policy, Relay, Repeater};
use crate::relay::RelayKey;

/// What turns one map into another. It fits no other map than its base.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapChange {
    /// The map that it changes.
    pub base: MapHash,
    /// The map that it makes of that.
    pub result: MapHash,
    /// Whether it takes any title from a relay.
    pub bans_a_relay: bool,
    /// How many links the result has.
    pub link_count: u32,
    /// These stay encoded until they are applied, so that an entry is cheap to open.
    links: Bytes,
    relays: Bytes,
}

#[derive(Encode, Decode)]
struct LinkSteps {
    #[n(0)]
    slowest_line_bps: u64,
    #[n(1)]
    fastest_line_bps: u64,
    #[n(2)]
    links: Vec<Step<NewLink>>,
    #[n(3)]
    repeaters: Vec<Step<Repeater>>,
    /// It is left out if it is the default.
    #[n(4)]
    policy: Option<Policy>,
}

#[derive(Encode, Decode)]
struct RelaySteps {
    #[n(0)]
    relays: Vec<Step<Relay>>,
    /// These follow from the steps and the base. They are named so that a ban can act without its base.
    #[n(1)]
    dropped: Vec<RelayKey>,
}

#[derive(Encode, Decode)]
#[cbor(flat)]
enum Step<T> {
    /// So many items, from this index of the old list.
    #[n(0)]
    Keep(#[n(0)] u32, #[n(1)] u32),
    #[n(1)]
    Put(#[n(0)] T),
}

#[derive(Encode, Decode)]
struct NewLink {
    #[n(0)]
    link: Link,
    /// The index of the old link with its name.
    #[n(1)]
    was: Option<LinkIndex>,
    /// Whether it has that link's prefixes, which are then left out.
    #[n(2)]
    keeps_prefixes: bool,
}

/// A map between one change and the next, where checking it would take most of the time.
struct Draft {
    description: Description,
    relays: Vec<Relay>,
    repeaters: Vec<Repeater>,
    policy: Policy,
}

impl MapChange {
    /// The change from one map to another.
    pub fn between(old: &NetworkMap, new: &NetworkMap) -> Self {
        let by_name: HashMap<_, _> = old.indices().map(|it| (&old.link(it).name, it)).collect();
        let was = Vec::from_iter(new.indices().map(|it| by_name.get(&new.link(it).name).copied()));
        let was = |index: LinkIndex| was[index as usize];
        let link = |index: LinkIndex| {
            let (link, before) = (new.link(index), was(index).map(|it| old.link(it)));
            let keeps_prefixes = before.is_some_and(|it| it.prefixes == link.prefixes);
            let prefixes = if keeps_prefixes { Vec::new() } else { link.prefixes.clone() };
            let put = Link { name: link.name.clone(), prefixes, ..*link };
            let is_as = |before: &Link| {
                let same = Link { name: before.name.clone(), prefixes: Vec::new(), ..*before };
                link.parent.map(was) == before.parent.map(Some)
                    && put == Link { parent: link.parent, ..same }
            };
            match was(index) {
                Some(from) if keeps_prefixes && is_as(old.link(from)) => Step::Keep(from, 1),
                was => Step::Put(NewLink { link: put, was, keeps_prefixes }),
            }
        };
        let repeater = |&(link, address): &Repeater| {
            let from = was(link).and_then(|it| old.repeaters.binary_search(&(it, address)).ok());
            from.map_or(Step::Put((link, address)), |from| Step::Keep(from as u32, 1))
        };
        let places: BTreeMap<_, _> = old.relays().iter().map(|it| it.key).zip(0..).collect();
        let relay = |relay: &Relay| {
            let before = was(relay.link).map(|link| Relay { link, ..relay.clone() });
            match places.get(&relay.key) {
                Some(&from) if before.as_ref() == old.relays().get(from as usize) => {
                    Step::Keep(from, 1)
                }
                _ => Step::Put(relay.clone()),
            }
        };
        let links = LinkSteps {
            slowest_line_bps: new.description().slowest_line_bps,
            fastest_line_bps: new.description().fastest_line_bps,
            links: joined(new.indices().map(link)),
            repeaters: joined(new.repeaters.iter().map(repeater)),
            policy: Some(new.policy).filter(|it| *it != Policy::default()),
        };
        let relays = RelaySteps {
            relays: joined(new.relays().iter().map(relay)),
            dropped: places
                .keys()
                .copied()
                .filter(|it| new.relay_or_cache(*it).is_none())
                .collect(),
        };
        Self {
            base: old.hash(),
            result: new.hash(),
            bans_a_relay: old.with_relays_limited_by(new).is_some(),
            link_count: new.indices().end,
            links: encode(links),
            relays: encode(relays),
        }
    }

    /// The change that leaves its result as it is. That has no steps.
    #[must_use]
    pub fn repeated(&self) -> Self {
        let (links, relays) = Default::default();
        Self { base: self.result, bans_a_relay: false, links, relays, ..*self }
    }

    /// About how many bytes it takes.
    pub fn bytes(&self) -> usize {
        self.links.len() + self.relays.len()
    }

    /// Each relay that it adds or alters, and `None` for each that it drops.
    pub fn relays(&self) -> BTreeMap<RelayKey, Option<Relay>> {
        let Ok(RelaySteps { relays, dropped }) = minicbor::decode(&self.relays) else {
            return BTreeMap::new();
        };
        let put = relays.into_iter().filter_map(|step| match step {
            Step::Keep(..) => None,
            Step::Put(relay) => Some((relay.key, Some(relay))),
        });
        put.chain(dropped.into_iter().map(|key| (key, None))).collect()
    }
}

impl fmt::Debug for MapChange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "MapChange({:?} to {:?} in {} bytes)", self.base, self.result, self.bytes())
    }
}

impl NetworkMap {
    /// The map that these changes make of it, unless they are for another. Many take little longer than one.
    pub fn after<'a>(&self, changes: impl IntoIterator<Item = &'a MapChange>) -> Option<Self> {
        let (mut hash, description) = (self.hash(), self.description().clone());
        let mut draft = Draft {
            description,
            relays: self.relays().to_vec(),
            repeaters: self.repeaters.clone(),
            policy: self.policy,
        };
        for change in changes.into_iter().filter(|it| it.result != it.base) {
            draft = (change.base == hash).then(|| draft.after(change))??;
            hash = change.result;
        }
        let map = Self::try_from(draft.description).ok()?.with_repeaters(draft.repeaters).ok()?;
        map.with_relays(draft.relays)
            .ok()?
            .with_policy(draft.policy)
            .ok()
            .filter(|map| map.hash() == hash)
    }
}

impl Draft {
    fn after(self, change: &MapChange) -> Option<Self> {
        let LinkSteps { slowest_line_bps, fastest_line_bps, mut links, repeaters, policy } =
            minicbor::decode(&change.links).ok()?;
        let RelaySteps { relays, .. } = minicbor::decode(&change.relays).ok()?;
        let mut old = self.description.links;
        let (mut moved_to, mut next) = (vec![None; old.len()], 0..);
        for step in &mut links {
            match step {
                Step::Keep(from, count) => {
                    let kept = moved_to.get_mut(*from as usize..)?.get_mut(..*count as usize)?;
                    kept.iter_mut()
                        .try_for_each(|to| to.replace(next.next()?).is_none().then_some(()))?;
                }
                Step::Put(NewLink { link, was, keeps_prefixes }) => {
                    let index = next.next();
                    let Some(was) = was.map(|it| it as usize) else { continue };
                    *moved_to.get_mut(was)? = index;
                    if *keeps_prefixes {
                        link.prefixes = std::mem::take(&mut old[was].prefixes);
                    }
                }
            }
        }
        let follow = |index: &mut LinkIndex| {
            *index = (*moved_to.get(*index as usize)?)?;
            Some(())
        };
        let links = links.into_iter().map(|step| match step {
            Step::Keep(from, count) => Step::Keep(from, count),
            Step::Put(new) => Step::Put(new.link),
        });
        let links = follow_steps(old, links, |it| it.parent.iter_mut().try_for_each(follow))?;
        Some(Self {
            description: Description { slowest_line_bps, fastest_line_bps, links },
            relays: follow_steps(self.relays, relays, |relay| follow(&mut relay.link))?,
            repeaters: follow_steps(self.repeaters, repeaters, |(link, _)| follow(link))?,
            policy: policy.unwrap_or_default(),
        })
    }
}

/// The list that some steps make of another. `renumber` gets each item that is kept.
fn follow_steps<T>(
    old: Vec<T>,
    steps: impl IntoIterator<Item = Step<T>>,
    renumber: impl Fn(&mut T) -> Option<()>,
) -> Option<Vec<T>> {
    let mut new = Vec::with_capacity(old.len());
    let mut old = Vec::from_iter(old.into_iter().map(Some));
    for step in steps {
        match step {
            Step::Keep(from, count) => {
                for item in old.get_mut(from as usize..)?.get_mut(..count as usize)? {
                    let mut item = item.take()?;
                    renumber(&mut item)?;
                    new.push(item);
                }
            }
            Step::Put(item) => new.push(item),
        }
    }
    Some(new)
}

/// The same steps, with stretches that follow each other as one.
fn joined<T>(steps: impl Iterator<Item = Step<T>>) -> Vec<Step<T>> {
    let mut all = Vec::new();
    for step in steps {
        match (all.last_mut(), step) {
            (Some(Step::Keep(from, count)), Step::Keep(next, more)) if *from + *count == next => {
                *count += more;
            }
            (_, step) => all.push(step),
        }
    }
    all
}

fn encode(steps: impl Encode<()>) -> Bytes {
    to_vec(steps).into()
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Some of a few links, relays and repeaters, so that any two maps have much in common.
    fn random_map(rng: &mut SmallRng) -> NetworkMap {
        let mut numbers = Vec::from_iter((0..12u8).filter(|it| *it < 2 || rng.random_bool(0.8)));
        if rng.random_bool(0.3) {
            numbers.shuffle(rng);
        }
        let index = |number| numbers.iter().position(|it| *it == number).map(|it| it as LinkIndex);
        let mut seldom = || u8::from(rng.random_bool(0.1));
        let links = Vec::from_iter(numbers.iter().map(|&number| Link {
            name: number.to_string().parse().unwrap(),
            parent: index(seldom().min(number.saturating_sub(1))).filter(|_| number > 0),
            rate_bps: 1 + u64::from(seldom()),
            prefixes: vec![format!("10.{number}.{}.0/24", seldom()).parse().unwrap()],
            multicast: true,
            lower_effort: seldom() > 0,
        }));
        let address = |number| ([192, 0, 2, 1 + number], 443).into();
        let relay = |number: u8| {
            Some(Relay {
                name: number.to_string().parse().unwrap(),
                link: index(number + seldom())?,
                address: address(number),
                rate_bps: 1 + u64::from(seldom()),
                key: RelayKey([number; 32]),
                title_prefix: None,
                ipv6_address: None,
                origin: None,
            })
        };
        let relays = (0..12).filter_map(relay).collect();
        let repeaters =
            (0..12).filter_map(|it| Some((index(it + seldom())?, address(it)))).collect();
        let fastest_line_bps = 1 + u64::from(seldom());
        let map =
            NetworkMap::try_from(Description { slowest_line_bps: 1, fastest_line_bps, links });
        let outage_wait = (seldom() > 0).then_some(std::time::Duration::from_secs(60));
        let policy = Policy { refuses_outsiders: seldom() > 0, outage_wait };
        let map = map.unwrap().with_relays(relays).unwrap().with_repeaters(repeaters).unwrap();
        map.with_policy(policy).unwrap()
    }

    #[test]
    fn changes_lead_to_the_very_map_one_at_a_time_and_all_at_once() {
        let mut rng = SmallRng::seed_from_u64(1);
        let maps = Vec::from_iter((0..500).map(|_| random_map(&mut rng)));
        let changes = Vec::from_iter(maps.windows(2).map(|it| MapChange::between(&it[0], &it[1])));
        for (pair, change) in maps.windows(2).zip(&changes) {
            let made = pair[0].after([change, &change.repeated()]).unwrap();
            assert_eq!(NetworkMap::try_from(Bytes::from(made.clone())).as_ref(), Ok(&pair[1]));
            assert_eq!(Bytes::from(made), Bytes::from(pair[1].clone()));
            assert_eq!(pair[0].with_relays_limited_by(&pair[1]), pair[0].with_bans_of(change));
            assert_eq!(pair[1].after([change]), None, "it fits only its base");
        }
        assert_eq!(maps[0].after(&changes).as_ref(), maps.last());
    }

    #[test]
    fn a_change_takes_room_only_for_what_it_changes_though_every_index_moves() {
        let map = |first: u32, rate_bps| {
            let link = |number: u32| Link {
                name: number.to_string().parse().unwrap(),
                parent: (number < 10_000).then_some(10_000 - first),
                rate_bps: if number == 5000 { rate_bps } else { 1 },
                prefixes: (0..if number == 5000 { 1000 } else { 1 })
                    .map(|nth| format!("2001:db8:{number:x}:{nth:x}::/64").parse().unwrap())
                    .collect(),
                multicast: true,
                lower_effort: false,
            };
            let links = (first..=10_000).map(link).collect();
            NetworkMap::try_from(Description { slowest_line_bps: 1, fastest_line_bps: 1, links })
        };
        let change = MapChange::between(&map(1, 1).unwrap(), &map(0, 2).unwrap());
        assert!(change.bytes() < 100, "{change:?}");
    }
}
