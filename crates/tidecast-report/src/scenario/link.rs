//! Shared links, and their copies.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidecast_fabric::Neighbours;
use tidecast_wire::ids::Name;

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
    /// Whether it carries multicast in a lower-effort class.
    pub lower_effort: bool,
    /// The other homes on each copy.
    pub neighbours: Vec<Neighbours>,
    /// Whether it is modelled as a fluid. It then has only summary and light consoles below it.
    pub summarised: bool,
}

/// One copy of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LinkCopy {
    /// An index into the scenario's links.
    pub link: usize,
    /// From 0.
    pub copy: u32,
}

/// All copies of a link, or one.
#[derive(Clone, Debug, PartialEq)]
pub struct Copies {
    /// An index into the scenario's links.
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
