//! What lies between the edges and the homes: one shared link, or a tree of them.

use std::collections::BTreeMap;

use tidecast_fabric::{Change, Household, LineCounters, LinkCounters, Route, SharedLinks};
use tidecast_wire::time::Time;

use super::homes::Flow;

pub(crate) enum Links {
    /// One link, and the way up it if that is as fast. Every home is under link 0.
    One(Box<Household>, Option<Box<Household>>),
    /// A tree, and the routes through it that have been worked out.
    Tree(SharedLinks, BTreeMap<Destination, Route>),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Destination {
    Flow(Flow),
    Link(usize),
}

impl Links {
    /// Sends a packet to the homes under `links`, and tells `reached` when it gets to those of each.
    pub(super) fn down(
        &mut self,
        (to, links): (Destination, impl Iterator<Item = usize>),
        (sent, payload): (Time, usize),
        mut reached: impl FnMut(usize, Time),
    ) {
        let multicast = matches!(to, Destination::Flow(_));
        match self {
            Self::One(link, _) => {
                link.down(sent, payload, multicast).into_iter().for_each(|at| reached(0, at))
            }
            Self::Tree(tree, routes) => {
                let route = routes.entry(to).or_insert_with(|| tree.route(links));
                tree.down(route, sent, payload, multicast, reached);
            }
        }
    }

    pub(super) fn up(&mut self, link: usize, sent: Time, payload: usize) -> Option<Time> {
        match self {
            Self::One(_, Some(up)) => up.down(sent, payload, false),
            Self::One(link, None) => link.up(sent, payload),
            Self::Tree(tree, _) => tree.up(link, sent, payload),
        }
    }

    pub(super) fn forget_route(&mut self, flow: Flow) {
        if let Self::Tree(_, routes) = self {
            routes.remove(&Destination::Flow(flow));
        }
    }

    /// Applies a change to a link under `id`, or with `None` undoes it.
    pub fn change(&mut self, link: usize, id: u64, change: Option<Change>) {
        match self {
            Self::One(down, up) => {
                up.iter_mut().chain([down]).for_each(|way| way.change(id, change))
            }
            Self::Tree(tree, _) => tree.change(link, id, change),
        }
    }

    pub fn neighbour_bytes(&self, link: usize) -> u64 {
        match self {
            Self::One(..) => 0,
            Self::Tree(tree, _) => tree.neighbour_bytes(link),
        }
    }

    /// What the one link has carried, or else each of the tree.
    pub fn counters(&self) -> (LineCounters, Vec<LinkCounters>) {
        match self {
            Self::One(link, _) => (link.counters(), Vec::new()),
            Self::Tree(tree, _) => (LineCounters::default(), tree.counters()),
        }
    }
}
