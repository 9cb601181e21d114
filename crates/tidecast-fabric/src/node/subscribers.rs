//! Who wants the flows of this host's edges: under which links, and on which hosts.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::address::Flow;
use crate::model::Nanos;
use crate::model::link_tree::{LinkTree, Route};

/// Joins to further flows are ignored.
const MAX_FLOWS: usize = 1 << 16;

/// How lines want to be told of a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Form {
    Packets,
    Tallies,
}

#[derive(Default)]
pub(super) struct Subscriptions(FxHashMap<Flow, Subscribers>);

#[derive(Default)]
struct Subscribers {
    /// For each form, host and link, when its interest lapses unless it is repeated.
    interests: BTreeMap<(Form, usize, u32), Nanos>,
    /// Worked out again after any change.
    tree: Option<Tree>,
}

/// Where a flow goes.
pub(super) struct Tree {
    pub route: Route,
    /// Those that want its packets, in order.
    pub hosts: Vec<usize>,
    /// The hosts that want its tallies, in order, each with a link.
    pub tallied: Vec<(usize, u32)>,
    /// By link, whether its lines want each form.
    pub forms: Vec<[bool; 2]>,
}

impl Subscriptions {
    pub fn add(&mut self, flow: Flow, interest: (Form, usize, u32), lapses: Nanos) {
        if self.0.len() < MAX_FLOWS || self.0.contains_key(&flow) {
            let subscribers = self.0.entry(flow).or_default();
            if subscribers.interests.insert(interest, lapses).is_none() {
                subscribers.tree = None;
            }
        }
    }

    pub fn remove(&mut self, flow: Flow, interest: (Form, usize, u32)) {
        if let Some(subscribers) = self.0.get_mut(&flow) {
            subscribers.interests.remove(&interest);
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

    pub fn tree(&mut self, flow: Flow, link_tree: &LinkTree, links: usize) -> Option<&Tree> {
        let Subscribers { interests, tree } = self.0.get_mut(&flow)?;
        Some(tree.get_or_insert_with(|| {
            let (mut hosts, mut tallied, mut forms) =
                (Vec::new(), Vec::new(), vec![[false; 2]; links]);
            for &(form, host, link) in interests.keys() {
                forms[link as usize][form as usize] = true;
                match form {
                    Form::Packets => hosts.push(host),
                    Form::Tallies => tallied.push((host, link)),
                }
            }
            hosts.dedup();
            let route = link_tree.route(interests.keys().map(|&(.., link)| link));
            Tree { route, hosts, tallied, forms }
        }))
    }
}
