//! A whole scenario.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidecast_trust::units::Rate;
use tidecast_wire::catalogue::Provider;
use tidecast_wire::ids::Name;

use super::crowd::Crowd;
use super::event::Event;
use super::link::{Link, LinkCopy};
use super::relay::Relay;
use super::site::Site;

/// A network, a fleet, a crowd of consoles and what goes wrong.
#[derive(Clone, Debug, PartialEq)]
pub struct Scenario {
    /// What the report is called.
    pub name: String,
    /// Decides object bytes, arrivals, lines, losses and who is hit. `--seed` overwrites it.
    pub seed: u64,
    /// When the run stops, from time 0.
    pub time_limit: Duration,
    /// The edges.
    pub fleet: Fleet,
    /// None, or those that hold all the edges.
    pub sites: Vec<Site>,
    /// One or more.
    pub objects: Vec<Object>,
    /// The backbone first, every link after its parent, and the summarised ones last.
    pub links: Vec<Link>,
    /// One or more.
    pub crowds: Vec<Crowd>,
    /// Table by table, and copy by copy of their links. The repeaters come last.
    pub relays: Vec<Relay>,
    /// In order of time, and of the file where times are equal.
    pub events: Vec<Event>,
    /// Bounds on numbers in the report, by path.
    pub expect: BTreeMap<String, Bounds>,
    /// The file as it was written.
    pub text: String,
}

/// The `[fleet]` table.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fleet {
    /// How many edges.
    pub edges: u16,
    /// Past it, joins are refused and sent to unicast.
    pub max_members_per_edge: Option<u32>,
    /// Past it, consoles are refused.
    pub max_connections_per_edge: Option<u32>,
    /// Each edge's `threads`, if not its share of its host's cores.
    pub threads_per_edge: Option<NonZero<u8>>,
    /// The slowest line on sale, if not the slowest of any crowd.
    pub slowest_line: Option<Rate>,
    /// The fastest line on sale, if not the fastest of any crowd.
    pub fastest_line: Option<Rate>,
    /// Each edge's port, which its channels and its unicast share.
    pub port_rate: Option<Rate>,
}

/// Something to publish.
#[derive(Clone, Debug, PartialEq)]
pub struct Object {
    /// Safe as a file name.
    pub name: Name,
    /// In bytes.
    pub size: u64,
    /// Where its bytes come from, if not from the seed.
    pub file: Option<PathBuf>,
    /// The share of its generations that have seeded bytes. The rest are zeros.
    pub filled: f64,
    /// When it is published, if not before time 0.
    pub publish_at: Option<Duration>,
    /// When its embargo ends, if it has one. It is a whole number of seconds.
    pub release_at: Option<Duration>,
    /// The operator's limit on its channels.
    pub channels: Option<u32>,
}

/// What a number in the report is expected to lie within, ends included.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bounds {
    /// The least.
    pub min: Option<f64>,
    /// The most.
    pub max: Option<f64>,
}

impl Scenario {
    /// Whether one of its `relays` is a "relay" or a "repeater", and its number among those.
    pub fn kind_of_relay(&self, index: usize) -> (&'static str, usize) {
        let first_repeater = self.relays.partition_point(|relay| !relay.is_repeater);
        index.checked_sub(first_repeater).map_or(("relay", index), |number| ("repeater", number))
    }

    /// The length of a line's or a link's queue by default.
    pub const DEFAULT_BUFFER: Duration = Duration::from_millis(50);

    /// What the operator knows, and may tell the fleet.
    pub fn provider(&self) -> Provider {
        let slowest = self.crowds.iter().map(|crowd| crowd.line_min_bps).min();
        let fastest = self.crowds.iter().map(|crowd| crowd.line_max_bps).max();
        Provider {
            slowest_line_bps: self.fleet.slowest_line.map(|rate| rate.0).or(slowest).unwrap_or(0),
            fastest_line_bps: self.fleet.fastest_line.map(|rate| rate.0).or(fastest).unwrap_or(0),
            backbone_bps: self.links[0].rate_bps,
            narrowest_link_bps: self.links.iter().map(|link| link.rate_bps).min().unwrap_or(0),
        }
    }

    /// From an edge to the top of the backbone, one way.
    pub fn delay_of_edge(&self, edge: u16) -> Duration {
        self.site_of(edge).map_or(Duration::ZERO, |site| site.delay)
    }

    /// From one edge to another. Between sites, the way is by the top of the backbone.
    pub fn delay_between(&self, from: u16, to: u16) -> Duration {
        match self.site_of(from) == self.site_of(to) {
            true => Duration::ZERO,
            false => self.delay_of_edge(from) + self.delay_of_edge(to),
        }
    }

    /// The site that an edge is in, if the scenario has sites.
    pub fn site_of(&self, edge: u16) -> Option<&Site> {
        self.sites.iter().find(|site| site.edges.contains(&edge))
    }

    /// `metro.2`, or plain `metro` if that link has one copy.
    pub fn name_of(&self, copy: LinkCopy) -> String {
        match &self.links[copy.link] {
            Link { name, count: 1, .. } => name.to_string(),
            Link { name, .. } => format!("{name}.{}", copy.copy),
        }
    }

    /// The copy that `copy` hangs from.
    pub fn parent_of(&self, copy: LinkCopy) -> Option<LinkCopy> {
        self.links[copy.link].parent.as_ref().map(|parent| parent.spread(copy.copy))
    }

    /// Every copy of every link, in the fabric's order.
    pub fn copies(&self) -> impl Iterator<Item = LinkCopy> {
        let links = self.links.iter().enumerate();
        links.flat_map(|(link, copies)| (0..copies.count).map(move |copy| LinkCopy { link, copy }))
    }

    /// A copy's place among those.
    pub fn index_of(&self, copy: LinkCopy) -> usize {
        self.links[..copy.link].iter().map(|link| link.count as usize).sum::<usize>()
            + copy.copy as usize
    }

    /// A copy, in the fabric's terms.
    pub fn fabric_link(&self, copy: LinkCopy) -> tidecast_fabric::Link {
        let Link { rate_bps, delay, loss, buffer, lower_effort, ref neighbours, .. } =
            self.links[copy.link];
        let (parent, neighbours) =
            (self.parent_of(copy).map(|it| self.index_of(it)), neighbours.clone());
        tidecast_fabric::Link { parent, rate_bps, delay, loss, buffer, lower_effort, neighbours }
    }

    /// `copy`, then each copy above it, up to the backbone.
    pub fn path_up(&self, copy: LinkCopy) -> impl Iterator<Item = LinkCopy> {
        std::iter::successors(Some(copy), |&copy| self.parent_of(copy))
    }
}

/// How many of `total` things a share is: the nearest number, and one at least unless either is 0.
pub fn share_of(share: f64, total: usize) -> usize {
    ((share * total as f64).round() as usize).max(usize::from(share > 0.0)).min(total)
}
