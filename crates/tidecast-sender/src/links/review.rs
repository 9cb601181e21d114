//! Keeps an edge's links up to date, and the other edges told of them.
//!
//! An edge speaks of a link only while it has consoles below it. The link's first home edge stays
//! silent as long as no other edge speaks of it, since it then has all the link's consoles.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidecast_wire::catalogue::{Catalogue, Stack, Title};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::network_map::LinkIndex;
use tidecast_wire::time::Time;

use super::link_state::Word;
use super::table::{ADDED_IPV6, LinkTable};
use crate::Moment;
use crate::grants::is_handout;
use crate::heartbeat::Item;
use crate::shared::SharedState;

/// The most links that an edge speaks of in one round of heartbeats, so that they can't crowd out
/// the fleet's own items. The rest wait for the next round.
const LINKS_AT_ONCE: usize = 500;

pub(crate) struct LinkReview {
    me: EdgeId,
    table: Arc<LinkTable>,
    /// The link at which the next round starts.
    next: LinkIndex,
    /// By title number.
    titles: BTreeMap<u32, Arc<Title>>,
}

impl LinkReview {
    /// Starts on the simplest map of this edge's config, until the log has a map.
    pub fn new(me: EdgeId, shared: &SharedState) -> Self {
        let table = shared.fleet_view().links.clone();
        shared.stats.links.set(&table);
        Self { me, table, next: 0, titles: BTreeMap::new() }
    }

    pub fn table(&self) -> Arc<LinkTable> {
        self.table.clone()
    }

    /// Takes in another edge's item. One about another map is ignored: the log will soon agree.
    pub fn hear(&mut self, now: Time, from: EdgeId, item: &Item) {
        let known = |map, link| map == self.table.map.digest() && self.table.has(link);
        match *item {
            Item::Link { map, link, usage } if known(map, link) => {
                self.table.state(link).hear_link(now, from, usage);
            }
            Item::LinkTitle { map, link, title, usage } if known(map, link) => {
                let stack = if title & ADDED_IPV6 == 0 { Stack::Main } else { Stack::AddedIpv6 };
                if let Some(title) = self.titles.get(&(title & !ADDED_IPV6)) {
                    let cost = self.table.cost_of(title, stack);
                    self.table.state(link).title(&cost).hear(now, from, usage);
                }
            }
            _ => {}
        }
    }

    /// Reviews the links that are due, and adds items for those that other edges need to know of.
    /// An edge that is not `in_touch` can't tell what has become of the others, so it forgets none.
    pub fn run(
        &mut self,
        moment: Moment<'_>,
        in_touch: bool,
        shared: &SharedState,
        items: &mut Vec<Item>,
    ) {
        let (Moment { now, catalogue, .. }, is_handout) = (moment, is_handout(moment));
        self.follow(catalogue, shared);
        let Self { table, me, next, .. } = self;
        let map = table.map.digest();
        let (end, mut told) = (table.map.indices().end, 0);
        for link in (*next..end).chain(0..end.min(*next)) {
            if told == LINKS_AT_ONCE {
                *next = link;
                break;
            }
            let mut state = table.state(link);
            state.is_handout = is_handout;
            let was_bps = state.own.estimate_bps;
            let word = state.review(now, in_touch);
            if state.take_news() {
                table.note_news(link);
            }
            let Some(Word { link: usage, titles }) = word else { continue };
            if let Some(bps) = usage.estimate_bps.filter(|bps| was_bps.is_none_or(|was| *bps < was))
            {
                let link = table.map.link(link).name.as_str();
                tracing::info!(link, estimate_bps = bps, "a link carries less than the map says");
            }
            tracing::debug!(?now, edge = me.0, status = ?state.status(&table.map.link(link).name), "reviewed a link");
            let edges = catalogue.edges.keys().copied();
            if state.is_shared() || table.homes.first(link, edges) != Some(*me) {
                told += 1;
                items.push(Item::Link { map, link, usage });
                let item = |(title, usage)| Item::LinkTitle { map, link, title, usage };
                items.extend(titles.into_iter().map(item));
            }
        }
        table.drop_unused_costs();
    }

    fn follow(&mut self, catalogue: &Catalogue, shared: &SharedState) {
        let current = self.table.map.digest();
        if let Some(map) = catalogue.network.as_ref().filter(|map| map.digest() != current) {
            self.table = Arc::new(LinkTable::new(map.clone()));
            shared.stats.links.set(&self.table);
        }
        if self.titles.len() != catalogue.titles.len() {
            let titles = catalogue.titles.values();
            self.titles = titles.map(|title| (title.number, title.clone())).collect();
        }
    }
}
