//! Keeps an edge's links up to date, and the other edges told of them.
//!
//! An edge speaks of a link only while it has consoles below it. The link's first home edge stays
//! silent as long as no other edge speaks of it, since it then has all the link's consoles.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::catalogue::{Catalogue, Stack, Title};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::network_map::LinkIndex;
use tidecast_wire::time::Time;

use super::branch::Branch;
use super::feedback::{Pace, Workload};
use super::item::LinkItem;
use super::link_state::{LinkState, Reviewed};
use super::post::{Audience, BUSY_TELLINGS, Letters, Post};
use super::table::{ADDED_IPV6, LinkTable};
use super::title_cost::TitleCost;
use super::witnesses::Testimony;
use super::word::Word;
use crate::base::moment::Moment;
use crate::base::tuning::IDLE_REVIEW;

/// An edge tells all the others of a link about this often, in case one missed that it has consoles there.
const REINTRODUCTION: Duration = Duration::from_secs(30);

pub(crate) struct LinkReview {
    me: EdgeId,
    table: Arc<LinkTable>,
    /// The title that each number in a heartbeat stands for, as of the last run.
    titles: BTreeMap<u32, Arc<Title>>,
    /// What each link that has consoles here cost at its last review, and the sum of those.
    burdens: Vec<Option<Burden>>,
    workload: Workload,
    pace: Pace,
    /// When that was last worked out.
    paced: Time,
    post: Post,
    /// The link at which the next run starts, so that none is always the last to be told of.
    next: LinkIndex,
}

/// What it takes to follow one link, and to tell of it.
struct Burden {
    workload: Workload,
    audience: Option<Audience>,
    items: isize,
}

impl LinkReview {
    /// Starts on `table`, until the log has a map.
    pub fn new(me: EdgeId, table: Arc<LinkTable>) -> Self {
        let (titles, workload, pace, paced, post, next) = Default::default();
        let burdens = table.map.indices().map(|_| None).collect();
        Self { me, table, titles, burdens, workload, pace, paced, post, next }
    }

    pub fn table(&self) -> Arc<LinkTable> {
        self.table.clone()
    }

    /// Takes in another edge's item. One about another map is ignored: the log will soon agree.
    pub fn hear(&mut self, now: Time, from: EdgeId, item: LinkItem) {
        if item.map != self.table.map.digest() || !self.table.has(item.link) {
            return;
        }
        let next_due = now + item.gap_ms.map_or(IDLE_REVIEW, |it| Duration::from_millis(it.into()));
        let number = item.title.map(|it| it.0).or(item.sample.as_ref().map(|it| it.1));
        let cost = number.and_then(|number| self.cost_of(number));
        let mut state = self.table.wake(item.link);
        if let Some(usage) = item.usage {
            state.hear_link(now..next_due, from, usage, item.room);
        }
        if let Some(((_, usage), cost)) = item.title.zip(cost.as_ref()) {
            state.hear_title(now..next_due, from, cost, (usage, item.claims.unwrap_or_default()));
        }
        drop(state);
        if let Some(((branch, _, sample), title)) = item.sample.map(|it| *it).zip(cost) {
            self.table.hear_sample(
                now,
                item.link,
                Testimony { branch: Branch(branch), title, sample },
                false,
            );
        }
    }

    /// Reviews the links that are due, and returns what other edges need to know of them.
    /// An edge that is not `in_touch` can't tell what has become of the others, so it forgets none.
    pub fn run(&mut self, Moment { now, catalogue, .. }: Moment<'_>, in_touch: bool) -> Letters {
        self.follow(now, catalogue);
        let (table, mut put_off) = (self.table.clone(), None);
        let end = table.map.indices().end;
        self.post.begin(now, catalogue.edges.len());
        for link in table.due(now, (self.next..end).chain(0..end.min(self.next))) {
            let _span = tracing::debug_span!("review", edge = self.me.0, link).entered();
            let mut state = table.state(link);
            let has_samples = state.has_new_samples();
            if has_samples {
                drop(state);
                read_samples(&table, link, now);
                state = table.state(link);
            }
            state.pace = self.pace_of(link);
            if state.review(now, in_touch, has_samples) == Reviewed::Divided {
                tracing::debug!(?now, status = ?state.status(&table.map.link(link).name, &Default::default(), None), "reviewed a link");
                self.bear(link, self.burden(link, &state, catalogue));
                state.pace = self.pace_of(link);
            }
            if state.take_news() {
                table.note_news(link);
            }
            let gap = self.post.gap / tellings(&state);
            if state.owes_word() && !self.tell(now, (link, &mut state), gap, catalogue) {
                put_off.get_or_insert(link);
            }
            let next = (!state.is_dormant(now)).then(|| state.next_look(now, gap));
            table.plan_look(link, next, &state);
        }
        self.next = put_off.unwrap_or(0);
        if now - self.paced >= IDLE_REVIEW {
            (self.pace, self.paced) = (self.workload.pace(), now);
            self.post.end_round();
            table.drop_unused_costs();
        }
        std::mem::take(&mut self.post.letters)
    }

    /// Only a review leads to a word, so a link that others hear of rests no longer than they expect to wait.
    fn pace_of(&self, link: LinkIndex) -> Pace {
        match &self.burdens[link as usize] {
            Some(Burden { audience: Some(_), .. }) => {
                Pace { rest: self.pace.rest.min(self.post.gap), ..self.pace }
            }
            _ => self.pace,
        }
    }

    fn burden(&self, link: LinkIndex, state: &LinkState, catalogue: &Catalogue) -> Option<Burden> {
        state.has_consoles().then(|| Burden {
            workload: state.workload(),
            audience: self.audience(link, state, catalogue),
            items: tellings(state) as isize * state.items() as isize,
        })
    }

    fn bear(&mut self, link: LinkIndex, burden: Option<Burden>) {
        if let Some(Burden { workload, audience, items }) = &burden {
            self.workload.add(*workload);
            audience.iter().for_each(|it| self.post.plan(it, *items));
        }
        if let Some(last) = std::mem::replace(&mut self.burdens[link as usize], burden) {
            self.workload.remove(last.workload);
            last.audience.iter().for_each(|it| self.post.plan(it, -last.items));
        }
    }

    /// Tells of a link if that is due. Returns false if it had no room to.
    fn tell(
        &mut self,
        now: Time,
        (link, state): (LinkIndex, &mut LinkState),
        gap: Duration,
        catalogue: &Catalogue,
    ) -> bool {
        let Some(mut audience) = self.audience(link, state, catalogue) else {
            state.pass_over_word();
            return true;
        };
        if now < state.word_due(gap) {
            return true;
        }
        let is_forgotten = state.introduced.is_none_or(|at| now - at > REINTRODUCTION);
        if state.introduced.is_none()
            || (is_forgotten || gap < IDLE_REVIEW / 10) && self.post.spare(state.items())
        {
            audience = Audience::All;
        }
        if !self.post.has_room(&audience) {
            return false;
        }
        if matches!(audience, Audience::All) {
            state.introduced = Some(now);
        }
        let Word { usage, room, titles, samples } = state.word(now);
        let gap_ms = (self.post.gap > IDLE_REVIEW / 2)
            .then(|| (self.post.gap + IDLE_REVIEW).as_millis().try_into().unwrap_or(u16::MAX));
        let about = LinkItem { map: self.table.map.digest(), link, ..LinkItem::default() };
        let mut items = vec![LinkItem { usage: Some(usage), room, gap_ms, ..about.clone() }];
        items.extend(titles.into_iter().map(|(number, (usage, claims))| LinkItem {
            title: Some((number, usage)),
            claims: Some(claims),
            gap_ms,
            ..about.clone()
        }));
        items.extend(samples.into_iter().map(|Testimony { branch, title, sample }| LinkItem {
            sample: Some((branch.0, title.key.0, sample).into()),
            ..about.clone()
        }));
        self.post.send(&audience, &items);
        true
    }

    /// The edges that need to hear of a link, if any do.
    fn audience(
        &self,
        link: LinkIndex,
        state: &LinkState,
        catalogue: &Catalogue,
    ) -> Option<Audience> {
        // A relay may report to any edge, and is told by that which titles are in demand.
        let has_relays = catalogue.network.iter().any(|map| map.relays_at(link).next().is_some());
        if has_relays && state.has_own_unicast_takers() {
            return Some(Audience::All);
        }
        let home = self.table.homes.first(link, catalogue.edges.keys().copied());
        let mut edges = Vec::from_iter(state.other_edges());
        edges.extend(home.filter(|home| *home != self.me && !edges.contains(home)));
        (!edges.is_empty()).then_some(Audience::Only(edges))
    }

    fn cost_of(&self, number: u32) -> Option<Arc<TitleCost>> {
        let title = self.titles.get(&(number & !ADDED_IPV6))?;
        let stack = if number & ADDED_IPV6 == 0 { Stack::Main } else { Stack::AddedIpv6 };
        Some(self.table.cost_of(title, stack))
    }

    fn follow(&mut self, now: Time, catalogue: &Catalogue) {
        let current = self.table.map.digest();
        if let Some(map) = catalogue.network.as_ref().filter(|map| map.digest() != current) {
            self.table.map.indices().for_each(|link| self.bear(link, None));
            self.burdens.resize_with(map.indices().len(), || None);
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

/// How many words a link has for each of an idle one's.
fn tellings(state: &LinkState) -> u32 {
    if state.is_busy() { BUSY_TELLINGS } else { 1 }
}

/// Reads a link's new samples, and passes what they have in common to its parent.
fn read_samples(table: &LinkTable, link: LinkIndex, now: Time) {
    let above = table.map.path(link).skip(1).filter_map(|it| table.state(it).part(now));
    let lost_above = above.map(|it| it.loss).fold(0.0, f64::max);
    let common = table.state(link).read_samples(now, lost_above);
    common.into_iter().for_each(|testimony| table.pass_up(now, link, testimony));
}
