//! What the edges that don't answer had counted, from the copies that the others keep.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use tidecast_trust::FleetDir;
use tidecast_wire::ids::EdgeId;

use super::LinkStatus;
use super::link::ask_edge;
use super::protocol::{Copies, Request};
use super::report::TitleStatus;
use crate::totals::{TitleTotals, Totals};

impl Copies {
    /// Those of the fleet's edges that are not `answering`, and of those that it has `removed`.
    pub(super) async fn of_absent(
        fleet: FleetDir,
        answering: Vec<EdgeId>,
        removed: BTreeSet<EdgeId>,
    ) -> Self {
        let all = fleet.edges().iter().map(|edge| edge.id).chain(removed);
        let edges = Vec::from_iter(all.filter(|edge| !answering.contains(edge)));
        let mut latest = Self::default();
        if !edges.is_empty() {
            let request = Request::Copies { edges };
            // Any of them may have been the last to be given a copy.
            let ask = |edge: &EdgeId| ask_edge(&fleet, *edge, &request);
            let answers = join_all(answering.iter().map(ask)).await;
            answers.into_iter().flatten().for_each(|copies| latest.keep_later(copies));
        }
        latest
    }

    /// What an edge says of itself.
    pub(super) fn of_own(edge: EdgeId, titles: Vec<TitleStatus>) -> Self {
        let totals = |TitleStatus { name, completed, failed, crowd, .. }| {
            (name, TitleTotals { completed, failed, crowd: crowd.unwrap_or_default().past() })
        };
        let totals =
            Totals { titles: titles.into_iter().map(totals).collect(), ..Totals::default() };
        Self { edges: [(edge, totals)].into(), ..Self::default() }
    }

    pub(super) fn keep_later(&mut self, other: Self) {
        self.link_rates.extend(other.link_rates);
        for (edge, totals) in other.edges {
            self.edges.entry(edge).or_default().keep_later(totals);
        }
    }

    /// Adds their downloads to the links, and lists last any link that only they know of.
    pub(super) fn add_to_links(&self, links: &mut Vec<LinkStatus>) {
        let mut unlisted = self.link_rates.clone();
        links.iter().for_each(|link| _ = unlisted.remove(&link.name));
        links.extend(unlisted.into_iter().map(|(name, rate)| LinkStatus::idle(name, rate, 0, 0)));
        for link in links {
            for (completed, failed) in self.edges.values().filter_map(|it| it.links.get(&link.name))
            {
                (link.completed, link.failed) = (link.completed + completed, link.failed + failed);
            }
        }
    }

    pub(super) fn add_to(&self, titles: &mut [TitleStatus]) {
        for title in titles {
            let counted = self.edges.values().filter_map(|edge| edge.titles.get(&title.name));
            for past in counted.filter(|past| **past != TitleTotals::default()) {
                title.completed += past.completed;
                title.failed += past.failed;
                title.crowd.get_or_insert_default().add(&past.crowd);
            }
        }
    }
}
