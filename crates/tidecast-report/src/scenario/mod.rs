//! A scenario, checked, with every name resolved to an index.

mod event;
mod file;
mod resolve;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use tidecast_trust::units::Rate;
use tidecast_wire::catalogue::Provider;
use tidecast_wire::ids::Name;

pub use event::{Action, Disk, EdgeChoice, Event, Target};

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
    /// One or more.
    pub objects: Vec<Object>,
    /// The backbone first, and every link after its parent.
    pub links: Vec<Link>,
    /// One or more.
    pub crowds: Vec<Crowd>,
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
    /// The slowest line on sale, if not the slowest of any crowd.
    pub slowest_line: Option<Rate>,
    /// The fastest line on sale, if not the fastest of any crowd.
    pub fastest_line: Option<Rate>,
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
    /// When it is published, if not before time 0.
    pub publish_at: Option<Duration>,
    /// The operator's limit on its channels.
    pub channels: Option<u32>,
}

/// A shared link, in one or more copies.
#[derive(Clone, Debug, PartialEq)]
pub struct Link {
    /// Its name.
    pub name: Name,
    /// What its copies hang from. Only the backbone has none.
    pub parent: Option<Copies>,
    /// How many copies there are in all.
    pub count: u32,
    /// Each way.
    pub rate_bps: u64,
    /// One way.
    pub delay: Duration,
    /// Each way.
    pub loss: f64,
    /// The length of its drop-tail queue.
    pub buffer: Duration,
}

/// One copy of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LinkCopy {
    /// An index into [`Scenario::links`].
    pub link: usize,
    /// From 0.
    pub copy: u32,
}

/// All copies of a link, or one.
#[derive(Clone, Debug, PartialEq)]
pub struct Copies {
    /// An index into [`Scenario::links`].
    pub link: usize,
    /// Never empty.
    pub copies: Range<u32>,
}

impl Copies {
    /// Where the `n`th of the things spread evenly over these copies goes.
    pub fn spread(&self, n: u32) -> LinkCopy {
        LinkCopy { link: self.link, copy: self.copies.start + n % self.copies.len() as u32 }
    }

    /// Whether `copy` is one of these.
    pub fn contains(&self, copy: LinkCopy) -> bool {
        copy.link == self.link && self.copies.contains(&copy.copy)
    }
}

/// Consoles of one kind.
#[derive(Clone, Debug, PartialEq)]
pub struct Crowd {
    /// Safe as part of a file name.
    pub name: Name,
    /// The links that its lines hang from.
    pub under: Copies,
    /// How many.
    pub consoles: u32,
    /// An index into [`Scenario::objects`], and how many consoles want that object.
    pub wants: Vec<(usize, u32)>,
    /// The first arrival.
    pub arrive_from: Duration,
    /// How long arrivals go on.
    pub arrive_over: Duration,
    /// How they are spread.
    pub arrive_shape: Shape,
    /// The slowest downlink. An uplink is a tenth of its downlink.
    pub line_min_bps: u64,
    /// The fastest downlink.
    pub line_max_bps: u64,
    /// The line's, one way.
    pub delay: Duration,
    /// On each line, each way.
    pub loss: f64,
    /// Mean packets lost in a row.
    pub burst: f64,
    /// The share of packets held back 10 ms.
    pub reorder: f64,
    /// If false, joins seem to succeed and nothing arrives.
    pub multicast: bool,
    /// Multicast past this is dropped.
    pub multicast_rate_bps: Option<u64>,
    /// Joins past it silently fail.
    pub max_groups: u32,
    /// Until a join takes effect.
    pub join_delay: Duration,
    /// Until a leave does.
    pub leave_delay: Duration,
    /// The depth of the downlink's token bucket, if it is not a plain wire.
    pub bucket: Option<Duration>,
    /// The downlink's drop-tail queue.
    pub buffer: Duration,
    /// The time between batches of packets. Zero means none.
    pub batch: Duration,
    /// The most random extra delay, each way.
    pub jitter: Duration,
    /// The mean length of the spells in which everything is lost, if loss comes that way.
    pub burst_time: Option<Duration>,
    /// Larger IP packets vanish.
    pub mtu: u16,
    /// Joins past this many entries silently fail.
    pub max_entries: Option<u32>,
    /// The share of join and leave messages that are lost.
    pub igmp_loss: f64,
    /// Another download on each line.
    pub rival: Option<Rival>,
}

/// The congestion control of a TCP download that shares a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Rival {
    /// Cubic.
    Cubic,
    /// BBR version 1.
    Bbr,
    /// Reno.
    Reno,
}

/// How a crowd's arrivals are spread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Shape {
    /// At a constant rate.
    #[default]
    Even,
    /// At a rate that decays exponentially, with half in the first 15% of the time.
    FrontLoaded,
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

/// Why a scenario can't be run.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    /// The scenario, or an object's file, can't be read.
    #[error("can't read {}: {cause}", path.display())]
    Read {
        /// The file.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// It is not TOML, or has an unknown key, a missing key or a value of the wrong type.
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    /// It is well formed, but makes no sense.
    #[error("{place}: {problem}")]
    Invalid {
        /// The table at fault.
        place: String,
        /// What is wrong with it.
        problem: String,
    },
}

impl Scenario {
    /// The length of a line's or a link's queue by default.
    pub const DEFAULT_BUFFER: Duration = Duration::from_millis(50);

    /// Reads and checks a scenario. An object's `file` is relative to the scenario's folder.
    pub fn load(path: &Path) -> Result<Self, ScenarioError> {
        let unreadable = |path: &Path, cause| ScenarioError::Read { path: path.to_owned(), cause };
        let text = fs::read_to_string(path).map_err(|cause| unreadable(path, cause))?;
        let folder = path.parent().unwrap_or(Path::new(""));
        resolve::scenario(&text, &|_, file| {
            let file = folder.join(file);
            match fs::metadata(&file) {
                Ok(metadata) if metadata.is_file() => Ok((metadata.len(), file)),
                Ok(_) => Err(unreadable(&file, io::Error::other("it is not a regular file"))),
                Err(cause) => Err(unreadable(&file, cause)),
            }
        })
    }

    /// Checks a scenario without reading any file. Objects with a `file` take their size from
    /// `object_sizes`, by their place in the scenario.
    pub fn parse(text: &str, object_sizes: &[u64]) -> Result<Self, ScenarioError> {
        resolve::scenario(text, &|object, file| {
            Ok((object_sizes.get(object).copied().unwrap_or(0), file.to_owned()))
        })
    }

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

    /// The copy that `copy` hangs from.
    pub fn parent_of(&self, copy: LinkCopy) -> Option<LinkCopy> {
        self.links[copy.link].parent.as_ref().map(|parent| parent.spread(copy.copy))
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
