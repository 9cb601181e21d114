//! Keeps an edge's links up to date, and the other edges told of them.
//!
//! An edge speaks of a link only while it has consoles below it. The link's first home edge stays
//! silent as long as no other edge speaks of it, since it then has all the link's consoles.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Encode};
use tidecast_wire::catalogue::{Catalogue, Stack, Title};
use tidecast_wire::crowding::Sample;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::network_map::LinkIndex;
use tidecast_wire::time::Time;

use super::branch::Branch;
use super::claims::Claims;
use super::feedback::{Pace, Watched};
use super::link_state::Word;
use super::room::Estimate;
use super::table::{ADDED_IPV6, LinkTable};
use super::title_cost::TitleCost;
use super::usage::{LinkUsage, TitleUsage};
use super::witnesses::Testimony;
use crate::base::moment::Moment;

/// The most links that an edge speaks of in one round of heartbeats, so that they can't crowd out
/// the fleet's own items. The rest wait for the next round.
const LINKS_AT_ONCE: usize = 500;

/// What an edge tells the others of its consoles below a link.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
#[cbor(map)]
pub struct LinkItem {
    /// The digest of the map that the link is in.
    #[n(0)]
    map: u32,
    #[n(1)]
    link: LinkIndex,
    /// What they all ask of it.
    #[n(2)]
    usage: Option<LinkUsage>,
    /// What those of one title ask. Bit 31 of its number is set for the added IPv6 stack.
    #[n(3)]
    title: Option<(u32, TitleUsage)>,
    // Version 0.6 sends a field 4.
    /// With `usage`, the estimate that it goes by, with its age.
    #[n(5)]
    room: Option<(Estimate, Duration)>,
    /// With `title`, how much those consoles need more.
    #[n(6)]
    claims: Option<Claims>,
    /// A witness's bit, its title's number, and its sample.
    #[n(7)]
    sample: Option<(u8, u32, Sample)>,
}

impl LinkItem {
    /// Whether it counts any console or demand.
    pub fn is_in_use(&self) -> bool {
        self.usage.is_some_and(|usage| usage != LinkUsage::default())
            || self.title.is_some_and(|(_, usage)| usage != TitleUsage::default())
    }
}

pub(crate) struct LinkReview {
    me: EdgeId,
    table: Arc<LinkTable>,
    /// The link at which the next round starts.
    next: LinkIndex,
    /// The title that each number in a heartbeat stands for, as of the last run.
    titles: BTreeMap<u32, Arc<Title>>,
    pace: Pace,
}

impl LinkReview {
    /// Starts on `table`, until the log has a map.
    pub fn new(me: EdgeId, table: Arc<LinkTable>) -> Self {
        Self { me, table, next: 0, titles: BTreeMap::new(), pace: Pace::default() }
    }

    pub fn table(&self) -> Arc<LinkTable> {
        self.table.clone()
    }

    /// Takes in another edge's item. One about another map is ignored: the log will soon agree.
    pub fn hear(&mut self, now: Time, from: EdgeId, item: &LinkItem) {
        if item.map != self.table.map.digest() || !self.table.has(item.link) {
            return;
        }
        if let Some(usage) = item.usage {
            self.table.state(item.link).hear_link(now, from, usage, item.room);
        }
        if let Some((number, usage)) = item.title
            && let Some(cost) = self.cost_of(number)
        {
            let claims = item.claims.clone().unwrap_or_default();
            self.table.state(item.link).hear_title(now, from, &cost, (usage, claims));
        }
        if let Some((branch, number, sample)) = &item.sample
            && let Some(title) = self.cost_of(*number)
        {
            let testimony = Testimony { branch: Branch(*branch), title, sample: sample.clone() };
            self.table.state(item.link).hear_sample(now, testimony, false);
        }
    }

    /// Reviews the links that are due, and returns items for those that other edges need to know of.
    /// An edge that is not `in_touch` can't tell what has become of the others, so it forgets none.
    pub fn run(
        &mut self,
        Moment { now, catalogue, .. }: Moment<'_>,
        in_touch: bool,
    ) -> Vec<LinkItem> {
        self.follow(now, catalogue);
        let Self { table, me, next, pace, .. } = self;
        let (map, end) = (table.map.digest(), table.map.indices().end);
        let (mut items, mut told, mut watched) = (Vec::new(), 0, Watched::default());
        for link in (*next..end).chain(0..end.min(*next)) {
            if told == LINKS_AT_ONCE {
                *next = link;
                break;
            }
            let _span = tracing::debug_span!("review", edge = me.0, link).entered();
            let has_read = read_samples(table, link, now);
            let mut state = table.state(link);
            state.pace = *pace;
            let word = state.review(now, in_touch, has_read);
            watched.consoles += state.watched().consoles;
            watched.witnesses += state.watched().witnesses;
            if state.take_news() {
                table.note_news(link);
            }
            let Some(Word { usage, room, titles, samples }) = word else { continue };
            tracing::debug!(?now, status = ?state.status(&table.map.link(link).name, &Default::default(), None), "reviewed a link");
            let edges = catalogue.edges.keys().copied();
            // A relay may report to any edge, and is told by that which titles are in demand.
            let has_demand =
                catalogue.network.iter().any(|map| map.relays_at(link).next().is_some())
                    && titles.iter().any(|(_, (title, _))| title.by_unicast > 0);
            if has_demand || state.is_shared() || table.homes.first(link, edges) != Some(*me) {
                told += 1;
                let about = || LinkItem { map, link, ..LinkItem::default() };
                items.push(LinkItem { usage: Some(usage), room, ..about() });
                let item = |(number, (usage, claims))| LinkItem {
                    title: Some((number, usage)),
                    claims: Some(claims),
                    ..about()
                };
                items.extend(titles.into_iter().map(item));
                items.extend(samples.into_iter().map(|it| LinkItem {
                    sample: Some((it.branch.0, it.title.key.0, it.sample)),
                    ..about()
                }));
            }
        }
        *pace = watched.pace();
        table.drop_unused_costs();
        items
    }

    fn cost_of(&self, number: u32) -> Option<Arc<TitleCost>> {
        let title = self.titles.get(&(number & !ADDED_IPV6))?;
        let stack = if number & ADDED_IPV6 == 0 { Stack::Main } else { Stack::AddedIpv6 };
        Some(self.table.cost_of(title, stack))
    }

    fn follow(&mut self, now: Time, catalogue: &Catalogue) {
        let current = self.table.map.digest();
        if let Some(map) = catalogue.network.as_ref().filter(|map| map.digest() != current) {
            self.table = Arc::new(self.table.succeeded_by(now, map.clone()));
        }
        let titles = catalogue.titles.values();
        let is_known = |it: &Arc<Title>| {
            self.titles.get(&it.number.on_the_wire()).map(|it| it.id()) == Some(it.id())
        };
        if self.titles.len() != titles.len() || !titles.clone().all(is_known) {
            self.titles = titles.map(|title| (title.number.on_the_wire(), title.clone())).collect();
        }
    }
}

/// Reads a link's new samples, and passes what they have in common to its parent. Returns whether it had any.
fn read_samples(table: &LinkTable, link: LinkIndex, now: Time) -> bool {
    if !table.state(link).has_new_samples() {
        return false;
    }
    let above = table.map.path(link).skip(1).filter_map(|it| table.state(it).part(now));
    let lost_above = above.map(|it| it.loss).fold(0.0, f64::max);
    let common = table.state(link).read_samples(now, lost_above);
    if let Some((parent, branch)) =
        table.map.link(link).parent.zip(table.witness_branches[link as usize])
    {
        for testimony in common {
            table.state(parent).hear_sample(now, Testimony { branch, ..testimony }, true);
        }
    }
    true
}
