//! The provider's network, as its operator describes it.
//!
//! A *link* is shared by many homes, and a *line* serves one. The links form a tree, whose root is
//! the link that everything from the edges crosses.

mod change;
mod encoding;
mod feed;
mod policy;
mod prefix_table;
mod relays;
mod repeaters;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::sync::Arc;

pub use ipnet::IpNet as Prefix;
use serde::{Deserialize, Serialize};

pub use self::change::MapChange;
pub use self::feed::{
    AddressLines, AddressTable, Addresses, Conflict, Feed, MAX_FED_PREFIXES, MAX_TABLE_BYTES,
};
pub use self::policy::{OUTAGE_WAITS, Policy};
use self::prefix_table::{PrefixTable, Unsorted, check_prefix};
use self::relays::Relays;
pub use self::relays::{MAX_RELAYS, Relay};
pub use self::repeaters::{MAX_REPEATERS, Repeater};
use crate::catalogue::Provider;
use crate::ids::Name;

/// The most links in a map.
pub const MAX_LINKS: usize = 200_000;
/// The most prefixes in a map.
pub const MAX_PREFIXES: usize = 1 << 19;
/// The most links between the edges and a console. Each join and fetch is checked against them all.
pub const MAX_DEPTH: usize = 16;
/// The longest name of a link, in bytes. It keeps the largest map within one entry of the log.
pub const MAX_LINK_NAME: usize = 64;
/// No map takes more bytes than this in an entry or a call.
pub const MAX_MAP_BYTES: usize = 32 << 20;
/// The code point of the lower-effort class (RFC 8622).
pub const LOWER_EFFORT_DSCP: u8 = 1;

/// A link's place in its map's list of links.
pub type LinkIndex = u32;

/// A checked tree of links, and the addresses below each.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "bytes::Bytes", into = "bytes::Bytes")]
pub struct NetworkMap {
    tree: Arc<Tree>,
    relays: Relays,
    /// In order.
    repeaters: Vec<Repeater>,
    policy: Policy,
    digest: u32,
    hash: MapHash,
}

/// The part of a map that can be large, which maps with other relays or repeaters share.
struct Tree {
    description: Description,
    /// It has taken in the description.
    hasher: blake3::Hasher,
    root: LinkIndex,
    has_lower_effort: bool,
    by_prefix: PrefixTable,
}

/// The hash of all that a map says, in the order in which it says it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapHash([u8; 32]);

/// A map before it is checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Description {
    /// The slowest line on sale.
    pub slowest_line_bps: u64,
    /// The fastest line on sale.
    pub fastest_line_bps: u64,
    /// The links, in any order.
    pub links: Vec<Link>,
}

/// One shared link.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Link {
    /// Unique in its map.
    pub name: Name,
    /// The next link towards the edges. Only the root has none.
    pub parent: Option<LinkIndex>,
    /// What Tidecast may send down it.
    pub rate_bps: u64,
    /// The addresses below it, other than those below its children.
    pub prefixes: Vec<Prefix>,
    /// Whether it forwards multicast. If not, no link below it gets any.
    pub multicast: bool,
    /// Whether channels get it only while nothing else waits, so that they can harm no other traffic.
    pub lower_effort: bool,
}

/// Why a description is not a map.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{cause}")]
pub struct MapError {
    /// What is at fault.
    pub part: Part,
    /// What is wrong with it.
    pub cause: String,
}

/// A part of a [`Description`]. Links and prefixes go by their places in their lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Part {
    /// The rates of the lines on sale.
    Lines,
    /// The list of links as a whole.
    Links,
    /// A link's name.
    Name(usize),
    /// A link's parent, or its lack of one.
    Parent(usize),
    /// A link's rate.
    Rate(usize),
    /// One of a link's prefixes.
    Prefix(usize, usize),
    /// A relay.
    Relay(usize),
    /// A repeater.
    Repeater(usize),
    /// That it refuses outsiders.
    Outsiders,
    /// The wait in an outage.
    OutageWait,
}

impl NetworkMap {
    /// The simplest map: the backbone, and below it the narrowest link with every address.
    pub fn simplest(provider: &Provider) -> Result<Self, MapError> {
        let link = |name: &str, parent, rate_bps, prefixes: &[&str]| Link {
            name: name.parse().expect("a valid name"),
            parent,
            rate_bps,
            prefixes: prefixes.iter().map(|text| text.parse().expect("a valid prefix")).collect(),
            multicast: true,
            lower_effort: false,
        };
        let mut links = vec![link("backbone", None, provider.backbone_bps, &[])];
        if provider.narrowest_link_bps < provider.backbone_bps {
            let everywhere = ["0.0.0.0/0", "::/0"];
            links.push(link("narrowest", Some(0), provider.narrowest_link_bps, &everywhere));
        }
        let Provider { slowest_line_bps, fastest_line_bps, .. } = *provider;
        Description { slowest_line_bps, fastest_line_bps, links }.try_into()
    }

    /// What the map was made from.
    pub fn description(&self) -> &Description {
        &self.tree.description
    }

    /// A short hash, by which edges check that they speak of the same links.
    pub fn digest(&self) -> u32 {
        self.digest
    }

    /// Two maps are equal exactly when these are.
    pub fn hash(&self) -> MapHash {
        self.hash
    }

    /// Whether any link carries channels in a lower-effort class.
    pub fn has_lower_effort(&self) -> bool {
        self.tree.has_lower_effort
    }

    /// How many prefixes its links have.
    pub fn prefixes(&self) -> usize {
        self.tree.by_prefix.len()
    }

    /// The index of every link.
    pub fn indices(&self) -> Range<LinkIndex> {
        0..self.tree.description.links.len() as LinkIndex
    }

    /// One of its links.
    pub fn link(&self, index: LinkIndex) -> &Link {
        &self.tree.description.links[index as usize]
    }

    /// The link with the longest prefix that holds `address`, or the root if there is none.
    pub fn link_of(&self, address: IpAddr) -> LinkIndex {
        self.longest_match(address).1
    }

    /// A link and every link above it, the root last.
    pub fn path(&self, from: LinkIndex) -> impl Iterator<Item = LinkIndex> + '_ {
        std::iter::successors(Some(from), |index| self.link(*index).parent)
    }

    /// The links that consoles can be on: those with prefixes, and those with no link below, which a feed fills.
    pub fn access_links(&self) -> impl Iterator<Item = LinkIndex> + '_ {
        let mut is_leaf = vec![true; self.indices().len()];
        let parents = self.description().links.iter().filter_map(|link| link.parent);
        parents.for_each(|parent| is_leaf[parent as usize] = false);
        self.indices()
            .filter(move |it| is_leaf[*it as usize] || !self.link(*it).prefixes.is_empty())
    }

    /// What a title's channels are planned for: `base`, with this map's lines, and for its links
    /// the widest path to an access link. Narrower paths then open only some of the channels.
    pub fn provider(&self, base: Provider) -> Provider {
        let paths = self.access_links().map(|index| self.path_rate_bps(index));
        let mut provider = base;
        provider.slowest_line_bps = self.tree.description.slowest_line_bps;
        provider.fastest_line_bps = self.tree.description.fastest_line_bps;
        provider.backbone_bps = self.link(self.tree.root).rate_bps;
        provider.narrowest_link_bps = paths.fold(0, u64::max);
        provider
    }

    /// The rate of the slowest link between the edges and the far end of this one.
    pub fn path_rate_bps(&self, from: LinkIndex) -> u64 {
        self.path(from).map(|index| self.link(index).rate_bps).fold(u64::MAX, u64::min)
    }

    /// This map, with no link faster than the one of its name in `other`. It is `None` if that lowers no rate.
    pub fn with_rates_limited_by(&self, other: &Self) -> Option<Self> {
        let mut by_name = None;
        let mut lower_rate = |index: LinkIndex| {
            let (own, theirs) = (self.link(index), &other.description().links);
            let in_place = theirs.get(index as usize).filter(|it| it.name == own.name);
            let same = in_place.or_else(|| {
                let all = || HashMap::<_, _>::from_iter(theirs.iter().map(|it| (&it.name, it)));
                by_name.get_or_insert_with(all).get(&own.name).copied()
            })?;
            (same.rate_bps < own.rate_bps).then_some((index, same.rate_bps))
        };
        let lowered = Vec::from_iter(self.indices().filter_map(&mut lower_rate));
        lowered.first()?;
        let mut description = self.description().clone();
        for (index, rate_bps) in lowered {
            description.links[index as usize].rate_bps = rate_bps;
        }
        let (hasher, by_prefix) = (encoding::hasher(&description), self.tree.by_prefix.clone());
        let tree = Tree { description, hasher, by_prefix, ..*self.tree };
        Some(Self::of(tree.into(), self.relays.clone(), self.repeaters.clone(), self.policy))
    }

    fn of(tree: Arc<Tree>, relays: Relays, repeaters: Vec<Repeater>, policy: Policy) -> Self {
        let (digest, hash) = encoding::hashes(tree.hasher.clone(), &relays.all, &repeaters, policy);
        Self { tree, relays, repeaters, policy, digest, hash }
    }

    /// The length of the longest prefix that holds an address, and its link. The root has every address.
    fn longest_match(&self, address: IpAddr) -> (u8, LinkIndex) {
        self.tree.by_prefix.matches(address).next().unwrap_or((0, self.tree.root))
    }
}

impl PartialEq for NetworkMap {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl Eq for NetworkMap {}

impl fmt::Debug for NetworkMap {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = f.debug_tuple("NetworkMap");
        fields.field(self.description()).field(&self.relays()).field(&self.repeaters);
        fields.field(&self.policy).finish()
    }
}

impl fmt::Debug for MapHash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(&self.0[..4]))
    }
}

impl TryFrom<Description> for NetworkMap {
    type Error = MapError;

    fn try_from(description: Description) -> Result<Self, MapError> {
        if !(1..=description.fastest_line_bps).contains(&description.slowest_line_bps) {
            let cause = "the slowest line must be above 0, and no faster than the fastest line";
            return fault(Part::Lines, cause);
        }
        check_links(&description.links)?;
        let root = find_root(&description.links)?;
        let by_prefix = index_prefixes(&description.links)?;
        let tree = Tree {
            hasher: encoding::hasher(&description),
            has_lower_effort: description.links.iter().any(|link| link.lower_effort),
            description,
            root,
            by_prefix,
        };
        Ok(Self::of(tree.into(), Relays::default(), Vec::new(), Policy::default()))
    }
}

fn fault<T>(part: Part, cause: impl Into<String>) -> Result<T, MapError> {
    Err(MapError { part, cause: cause.into() })
}

fn is_unreachable(address: &SocketAddr) -> bool {
    address.ip().is_unspecified() || address.ip().is_multicast() || address.port() == 0
}

fn check_links(links: &[Link]) -> Result<(), MapError> {
    if links.len() > MAX_LINKS {
        return fault(Part::Name(MAX_LINKS), format!("a map has at most {MAX_LINKS} links"));
    }
    let mut names = HashSet::with_capacity(links.len());
    for (place, link @ Link { name, parent, rate_bps, .. }) in links.iter().enumerate() {
        if name.as_str().len() > MAX_LINK_NAME {
            let cause = format!("a link's name takes at most {MAX_LINK_NAME} bytes");
            return fault(Part::Name(place), cause);
        }
        if !names.insert(name) {
            return fault(Part::Name(place), format!("an earlier link is named \"{name}\" too"));
        }
        if *rate_bps == 0 {
            return fault(Part::Rate(place), format!("the rate of \"{name}\" must be above 0"));
        }
        if link.lower_effort && !link.multicast {
            let cause = format!("\"{name}\" has no multicast to carry in a lower-effort class");
            return fault(Part::Name(place), cause);
        }
        if parent.is_some_and(|parent| parent as usize >= links.len()) {
            return fault(Part::Parent(place), format!("the parent of \"{name}\" is not a link"));
        }
    }
    Ok(())
}

/// Checks that the links form one tree.
fn find_root(links: &[Link]) -> Result<LinkIndex, MapError> {
    let mut root = None;
    for (place, Link { name, parent, .. }) in links.iter().enumerate() {
        let above = std::iter::successors(*parent, |index| links[*index as usize].parent);
        let above = above.take(MAX_DEPTH);
        if above.clone().count() == MAX_DEPTH {
            let cause = if BTreeSet::from_iter(above).len() < MAX_DEPTH {
                format!("the parents of \"{name}\" go round in a circle")
            } else {
                format!("\"{name}\" is more than {MAX_DEPTH} links from the edges")
            };
            return fault(Part::Parent(place), cause);
        }
        if let Some(first) = parent.is_none().then(|| root.replace(place)).flatten() {
            let first = &links[first].name;
            let cause = format!("\"{name}\" needs a parent, as \"{first}\" is already the root");
            return fault(Part::Parent(place), cause);
        }
    }
    root.map_or(fault(Part::Links, "a map needs one link at least"), |root| Ok(root as LinkIndex))
}

fn index_prefixes(links: &[Link]) -> Result<PrefixTable, MapError> {
    let (mut all, mut room) = (Unsorted::default(), 0..MAX_PREFIXES);
    for (index, link) in (0..).zip(links) {
        for (place, prefix) in (0..).zip(&link.prefixes) {
            let part = Part::Prefix(index as usize, place as usize);
            check_prefix(*prefix).or_else(|cause| fault(part, cause))?;
            if room.next().is_none() {
                return fault(part, format!("a map has at most {MAX_PREFIXES} prefixes"));
            }
            all.add(*prefix, index, (index, place));
        }
    }
    let mut repeats = Vec::<((u32, u32), _, _)>::new();
    let table = all.sorted(|prefix, first, again| repeats.push((again.place, prefix, first.value)));
    let Some(((index, place), prefix, other)) = repeats.into_iter().min() else { return Ok(table) };
    let other = &links[other as usize].name;
    let part = Part::Prefix(index as usize, place as usize);
    fault(part, format!("{prefix} is already below \"{other}\""))
}
