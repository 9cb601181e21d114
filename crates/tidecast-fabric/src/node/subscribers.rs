//! Who wants the flows of this host's edges: under which links, and on which hosts.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use crate::address::Flow;
use crate::model::Nanos;
use crate::model::link_tree::{LinkTree, Route};

/// Joins to further flows are ignored.
const MAX_FLOWS: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Subscriptions(FxHashMap<Flow, Subscribers>);

#[derive(Default)]
struct Subscribers {
    /// For each host and link, when its interest lapses unless it is repeated.
    interests: BTreeMap<(usize, u32), Nanos>,
    /// Worked out again after any change.
    tree: Option<Tree>,
}

/// Where a flow goes.
pub(super) struct Tree {
    pub route: Route,
    /// In order.
    pub hosts: Vec<usize>,
}

impl Subscriptions {
    pub fn add(&mut self, flow: Flow, host: usize, link: u32, lapses: Nanos) {
        if self.0.len() < MAX_FLOWS || self.0.contains_key(&flow) {
            let subscribers = self.0.entry(flow).or_default();
            if subscribers.interests.insert((host, link), lapses).is_none() {
                subscribers.tree = None;
            }
        }
    }

    pub fn remove(&mut self, flow: Flow, host: usize, link: u32) {
        if let Some(subscribers) = self.0.get_mut(&flow) {
            subscribers.interests.remove(&(host, link));
            subscribers.tree = None;
        }
    }

    pub fn drop_lapsed(&mut self, now: Nanos) {
        self.0.retain(|_, subscribers| {
            if subscribers.interests.extract_if(.., |_, lapses| *lapses <= now).count() > 0 {
                subscribers.tree = None;
            }
            !subscribers.interests.is_empty()
        });
    }

    pub fn tree(&mut self, flow: Flow, link_tree: &LinkTree) -> Option<&Tree> {
        let Subscribers { interests, tree } = self.0.get_mut(&flow)?;
        Some(tree.get_or_insert_with(|| {
            let mut hosts: Vec<_> = interests.keys().map(|&(host, _)| host).collect();
            hosts.dedup();
            Tree { route: link_tree.route(interests.keys().map(|&(_, link)| link)), hosts }
        }))
    }
}
