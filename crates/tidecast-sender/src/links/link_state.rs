//! One link as one edge sees it: its own consoles, the other edges', and what they may all have.

mod crowding;
mod telling;
#[cfg(test)]
mod tests;
mod timing;

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::ids::{EdgeId, Name};
use tidecast_wire::layer_set::LayerSet;
use tidecast_wire::pacer::{Pacer, time_to_send};
use tidecast_wire::reception::Obstacle;
use tidecast_wire::time::Time;

use super::branch::{Branch, Branches};
use super::claims::{Claims, Member};
use super::congestion::Congestion;
use super::division::{Division, Opening, Supply, divide};
use super::feedback::Pace;
use super::handover::{Change, waiting};
use super::jam::Jam;
use super::link_title::LinkTitle;
use super::outcomes::Outcomes;
use super::outlook::Outlook;
use super::queue::{Class, UnicastQueue};
use super::room::{Estimate, Room};
use super::slow_start::SlowStart;
use super::status::LinkStatus;
use super::title_cost::{CostKey, Demand, TitleCost};
use super::usage::{LinkUsage, TitleUsage};
use super::witnesses::Samples;
use super::word::Telling;
use crate::base::tuning::{BURST, EVEN_SHARE, HOLD, IDLE_REVIEW, MINORITY_SHARE};
use crate::census::Crowd;

/// What an edge sends for a handshake, its test of the packet size, an offer and the first keys.
const HANDSHAKE_BITS: u64 = 8 * 4000;
/// What homes without multicast have asked is kept from sweeps and parts for this long.
const LATELY: Duration = Duration::from_secs(10);
/// The consoles of an edge that has died stay on their layers, and find another edge within this time.
const ORPHANED: Duration = Duration::from_secs(9);

#[derive(Default)]
pub(super) struct LinkState {
    supply: Supply,
    slowest_line_bps: u64,
    /// This edge's consoles, the other edges' with when each word ends, and their sum as of the last division.
    own: LinkUsage,
    others: BTreeMap<EdgeId, (Time, LinkUsage)>,
    total: LinkUsage,
    /// How many edges may have consoles below a link that is new, and when all will have said so.
    presumed_edges: Option<(f64, Time)>,
    /// By title number, for this edge's consoles or any other's.
    titles: BTreeMap<CostKey, LinkTitle>,
    multicast_bps: u64,
    /// The room for all the edges' unicast, and the queue for this edge's part of it.
    unicast_bps: u64,
    pub queue: UnicastQueue,
    /// This edge's demand as it told the others in its last two words.
    told_bps: [u64; 2],
    telling: Telling,
    /// When it last told all the edges of its consoles here.
    pub introduced: Option<Time>,
    choice: Choice,
    /// When [`Supply::lately_relying_bps`] was last asked.
    relied: Time,
    handshakes: Pacer,
    pub jam: Jam,
    room: Room,
    /// What that was at the last division, if it was cut.
    room_bps: Option<u64>,
    /// This edge's witnesses, and all the edges' samples.
    witnesses: Branches,
    samples: Samples,
    late_samples: Samples,
    congestion: Congestion,
    pub pace: Pace,
    pub outlook: Outlook,
    /// Set from a jam until the link carries this edge's unicast again.
    slow_start: Option<SlowStart>,
    /// When it was last reviewed, and how many consoles this edge had then.
    reviewed: (Time, u32),
    /// Whether it has been [stirred](timing) since, or that division left something to do.
    is_stirred: bool,
    /// Whether what it allows has changed since that was last asked.
    has_news: bool,
}

/// What one console adds to a link.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Part {
    pub link: LinkUsage,
    pub title: TitleUsage,
    pub member: Member,
    /// The witness that it is, or that it is below.
    pub witness: Option<Branch>,
    pub branch: Branch,
}

/// What came of a look at a link.
#[derive(PartialEq)]
pub(super) enum Reviewed {
    NotDue,
    Divided,
}

/// What a link's layers were last chosen afresh for.
#[derive(Clone, Copy, Default)]
struct Choice {
    made: Time,
    rate_bps: u64,
    titles: usize,
}

impl LinkState {
    pub fn new(supply: Supply, lower_effort: bool, slowest_line_bps: u64) -> Self {
        Self {
            supply,
            slowest_line_bps,
            room: Room::new(supply.rate_bps, lower_effort),
            ..Self::default()
        }
    }

    /// Starts from what was known of the same link in the last map. Its own consoles are counted anew.
    pub fn take_over(&mut self, now: Time, old: &Self) {
        (self.others, self.told_bps) = (old.others.clone(), old.told_bps);
        self.presumed_edges = old.presumed_edges;
        for title in old.titles.values() {
            self.title(&title.cost).others = title.others.clone();
        }
        let estimate = old.room.told(now).filter(|_| old.supply.rate_bps == self.supply.rate_bps);
        estimate.into_iter().for_each(|estimate| self.room.hear(now, estimate));
    }

    pub fn presume_edges(&mut self, now: Time, edges: f64) {
        self.presumed_edges = Some((edges, now + 2 * IDLE_REVIEW));
    }

    pub fn hear_link(
        &mut self,
        until_next: Range<Time>,
        from: EdgeId,
        usage: LinkUsage,
        estimate: Option<(Estimate, Duration)>,
    ) {
        let now = until_next.start;
        // A word outlasts two that are lost.
        let ends = now + (until_next.end - now) * 7 / 2;
        let before = self.others.insert(from, (ends, usage));
        if before.is_none() {
            self.telling.note_stranger();
        }
        self.is_stirred |= before.is_none_or(|(_, it)| it.gist() != usage.gist());
        self.is_stirred |= estimate.is_some();
        estimate.into_iter().for_each(|estimate| self.room.hear(now, estimate));
    }

    pub fn hear_title(
        &mut self,
        until_next: Range<Time>,
        from: EdgeId,
        cost: &Arc<TitleCost>,
        word: (TitleUsage, Claims),
    ) {
        let Range { start: now, end } = until_next;
        let others = &mut self.title(cost).others;
        let is_same = others
            .get(&from)
            .is_some_and(|(_, it)| (it.0.gist(), it.1.gist()) == (word.0.gist(), word.1.gist()));
        others.insert(from, (now + ORPHANED.max((end - now) * 7 / 2), word));
        self.is_stirred |= !is_same;
    }

    /// Counts a console as `after` in place of `before`. Returns whether that stirs the link.
    pub fn recount(
        &mut self,
        cost: &Arc<TitleCost>,
        before: Option<&Part>,
        after: Option<&Part>,
    ) -> bool {
        before.inspect(|part| self.uncount(cost, part));
        after.inspect(|part| self.count(cost, part));
        let stirs = after.zip(before).is_none_or(|(after, before)| after.stirs(before));
        self.is_stirred |= stirs;
        stirs
    }

    fn count(&mut self, cost: &Arc<TitleCost>, part: &Part) {
        self.own.add(&part.link);
        (0..part.link.deaf).for_each(|_| self.jam.deaf.count(part.branch));
        part.witness.into_iter().for_each(|it| self.witnesses.count(it));
        self.title(cost).change(&part.title, &part.member, 1);
    }

    fn uncount(&mut self, cost: &Arc<TitleCost>, part: &Part) {
        self.own.remove(&part.link);
        (0..part.link.deaf).for_each(|_| self.jam.deaf.uncount(part.branch));
        part.witness.into_iter().for_each(|it| self.witnesses.uncount(it));
        self.title(cost).change(&part.title, &part.member, -1);
    }

    /// What is open of a title that has a console counted here, and the gaps in that.
    pub fn opening(&mut self, now: Time, cost: &Arc<TitleCost>) -> (Opening, LayerSet) {
        if self.title(cost).opening.is_none() {
            self.divide(now);
        }
        self.title(cost).opening.unwrap_or_default()
    }

    /// Whether each console that is fetching can have the slowest line's rate.
    pub fn has_spare_unicast(&self) -> bool {
        self.unicast_bps / u64::from(self.total.fetching.max(1)) >= self.slowest_line_bps
    }

    /// Whether so many of its consoles have lately been deaf that the fault is not in their own lines.
    pub fn is_jammed(&self) -> bool {
        self.jam.holds_for(false)
    }

    pub fn is_recovering(&self) -> bool {
        self.slow_start.is_some()
    }

    pub fn note_delivered(&mut self, bits: u64) {
        self.slow_start.iter_mut().for_each(|slow_start| slow_start.note_delivered(bits));
    }

    /// The share of the demand for unicast that there is room for.
    pub fn met(&self) -> f64 {
        (self.unicast_bps as f64 / self.total.demand_bps.max(1) as f64).min(1.0)
    }

    /// How many of this edge's consoles are fetching over it.
    pub fn fetching(&self) -> u32 {
        self.own.fetching
    }

    /// What an even turn gives each of this edge's consoles that is fetching.
    pub fn fair_rate_bps(&self) -> u64 {
        self.queue.rate_bps() / u64::from(self.own.fetching.max(1))
    }

    /// What a relay may send down it to a console that could take `demand_bps`, and that counts in place of
    /// the `part` that it has. Past the slowest line's rate, shares go with lines, so that all are slowed alike.
    pub fn relay_share_bps(&self, part: &LinkUsage, demand_bps: u64) -> u64 {
        // A ticket lasts for seconds, so it goes by the counts of now and not of the last division.
        let mut rest = self.own;
        rest.remove(part);
        self.others.values().for_each(|(_, usage)| rest.add(usage));
        let fetching = u64::from(rest.fetching);
        let least_bps = (self.unicast_bps / (fetching + 1)).min(self.slowest_line_bps);
        let own = demand_bps.saturating_sub(least_bps) as f64;
        let all = own + rest.demand_bps.saturating_sub(fetching * least_bps) as f64;
        let left = (self.unicast_bps - (fetching + 1) * least_bps) as f64;
        least_bps + (left * (own + 1.0) / (all + fetching as f64 + 1.0)) as u64
    }

    /// How many times its room its rate in the map is, if it is short of room or that has been cut.
    pub fn shortfall(&self) -> Option<f64> {
        let cut =
            self.room_bps.map(|room_bps| self.supply.rate_bps as f64 / room_bps.max(1) as f64);
        cut.or(self.outlook.is_short.then_some(1.0))
    }

    /// An even share of its room for each console below it, on any edge.
    pub fn even_share_bps(&self) -> u64 {
        let others: u32 = self.others.values().map(|(_, usage)| usage.consoles).sum();
        self.room_bps.unwrap_or(self.supply.rate_bps) / u64::from(self.own.consoles + others).max(1)
    }

    pub fn has_room_for_handshake(&self, now: Time) -> bool {
        self.handshakes.free_at() <= if self.is_jammed() { now } else { now + BURST }
    }

    /// Charges for a handshake, which does not wait, to the unicast that does. A jammed link takes
    /// few, since its consoles would all try other edges, and find them no better.
    pub fn charge_handshake(&mut self, now: Time) {
        let rate_bps = self.supply.rate_bps as f64 * MINORITY_SHARE / self.edges();
        let cost = time_to_send(HANDSHAKE_BITS, rate_bps as u64);
        match self.is_jammed() {
            true => self.handshakes.spend(now, HOLD.mul_f64(self.edges()), Duration::ZERO),
            false => self.handshakes.spend(now, cost, BURST),
        }
        if self.own.fetching > 0 {
            self.queue.book(now, Class::Bulk, HANDSHAKE_BITS);
        }
    }

    pub fn take_news(&mut self) -> bool {
        mem::take(&mut self.has_news)
    }

    /// By title number, how many of all the edges' consoles take that title by unicast.
    pub fn titles_by_unicast(&self) -> impl Iterator<Item = (u32, u32)> {
        self.titles.iter().map(|((number, _), title)| (*number, title.demand().usage.by_unicast))
    }

    pub fn has_consoles(&self) -> bool {
        self.own.consoles > 0
    }

    /// Whether reviews would find nothing to do until a console comes, or another edge speaks of it.
    pub fn is_dormant(&self, now: Time) -> bool {
        let is_unused = self.titles.is_empty() && self.others.is_empty() && self.reviewed.1 == 0;
        is_unused
            && !self.owes_word()
            && self.presumed_edges.is_none()
            && !self.room.is_crowded(now)
    }

    /// Divides the link afresh, if that is due and this edge has or had consoles here.
    pub fn review(&mut self, now: Time, may_forget: bool, is_urgent: bool) -> Reviewed {
        let (then, consoles_then) = self.reviewed;
        if now - then < self.review_interval() && !is_urgent || now <= then {
            return Reviewed::NotDue;
        }
        (self.reviewed, self.is_stirred) = ((now, self.own.consoles), false);
        self.presumed_edges.take_if(|(_, until)| now >= *until);
        if may_forget {
            self.forget(now);
        }
        if self.own.consoles == 0 && consoles_then == 0 {
            return Reviewed::NotDue;
        }
        self.own.unicast_bps = self.queue.take_rate_bps(now, now - then);
        self.follow_jam(now - then);
        self.divide(now);
        self.telling.note_review(is_urgent || self.own.consoles == 0);
        Reviewed::Divided
    }

    /// How the link fares, unless this edge has never had a console below it.
    pub fn status(
        &self,
        name: &Name,
        outcomes: &Outcomes,
        crowd: Option<Crowd>,
    ) -> Option<LinkStatus> {
        let Self { supply: Supply { rate_bps, .. }, total, .. } = *self;
        let [completed, failed] = [&outcomes.completed, &outcomes.failed]
            .map(|counts| counts.get(name).copied().unwrap_or(0));
        let idle = LinkStatus::idle(name.clone(), rate_bps, completed, failed);
        let has_had_any = completed > 0 || failed > 0 || crowd.is_some();
        let idle = LinkStatus { crowd: crowd.unwrap_or_default(), ..idle };
        if self.own.consoles == 0 {
            return has_had_any.then_some(idle);
        }
        Some(LinkStatus {
            room_bps: self.room_bps,
            consoles: total.consoles,
            receiving_multicast: total.receiving,
            missing_multicast: total.unreached,
            missing_because: Obstacle::ALL
                .into_iter()
                .zip(total.obstacles)
                .filter(|it| it.1 > 0)
                .collect(),
            repeated: total.repeated,
            slowed: total.slowed,
            multicast_bps: self
                .titles
                .values()
                .map(|it| it.held_bps(self.reviewed.0 + IDLE_REVIEW))
                .sum::<f64>() as u64,
            unicast_bps: total.unicast_bps,
            relay_bps: total.relay_bps.saturating_add(total.repeated_below_bps),
            copies_bps: total.copies_bps,
            ..idle
        })
    }

    fn look_for_jam(&mut self, now: Time) {
        let was_jammed = self.is_jammed();
        self.jam.review(now, &self.total);
        if self.is_jammed() {
            self.room.note_jam(now);
        }
        match (was_jammed, self.is_jammed()) {
            (false, true) => self.charge_handshake(now),
            (true, false) => self.handshakes = Pacer::default(),
            _ => {}
        }
    }

    fn follow_jam(&mut self, elapsed: Duration) {
        if self.is_jammed() {
            self.slow_start.get_or_insert_default();
        }
        // Consoles that are held off ask for nothing, so their demand is no guide.
        let is_jammed = self.is_jammed();
        self.slow_start
            .take_if(|it| it.review(elapsed, is_jammed) >= self.unicast_bps && !is_jammed);
    }

    fn divide(&mut self, now: Time) {
        let signs = self.signs();
        (self.own.deaf_branches, self.own.witness_branches) =
            (self.jam.deaf.bits(), self.witnesses.bits());
        self.total = self.own;
        self.others.values().for_each(|(_, usage)| self.total.add(usage));
        self.look_for_jam(now);
        let titles = self.demands();
        self.titles
            .values_mut()
            .zip(&titles)
            .for_each(|(it, all)| it.note_held(now, &all.claims.held));
        let rate_bps = self.room.bps(now);
        self.room_bps = self.room.is_cut(now).then_some(rate_bps);
        if self.total.relying_bps() >= self.supply.lately_relying_bps || now - self.relied > LATELY
        {
            (self.supply.lately_relying_bps, self.relied) = (self.total.relying_bps(), now);
        }
        let Choice { made, rate_bps: chosen_for, titles: count } = self.choice;
        let keeps_layers =
            now - made < self.pace.keep && (chosen_for, count) == (rate_bps, titles.len());
        if !keeps_layers {
            self.choice = Choice { made: now, rate_bps, titles: titles.len() };
        }
        let division =
            divide(Supply { rate_bps, keeps_layers, ..self.supply }, &self.total, &titles);
        (self.multicast_bps, self.unicast_bps) = (division.multicast_bps, division.unicast_bps);
        self.follow_division(now, &division);
        self.has_news |= signs != self.signs();
        self.open_chosen(now, &titles, &division, rate_bps);

        // A rise in its own demand counts only once the others have heard of it, as theirs may have
        // risen too.
        let own = self.told_bps[0].min(self.told_bps[1]) as f64;
        let all = own + (self.total.demand_bps - self.own.demand_bps) as f64;
        let even = EVEN_SHARE * all.max(self.unicast_bps as f64);
        let share = (own + even / self.edges()) / (all + even);
        let limit_bps = self.slow_start.as_ref().map_or(u64::MAX, SlowStart::limit_bps);
        self.queue.set_rate(now, limit_bps.min((share * self.unicast_bps as f64) as u64));
    }

    fn open_chosen(&mut self, now: Time, titles: &[Demand], division: &Division, rate_bps: u64) {
        let changes = self.titles.values().zip(titles).enumerate().map(|(place, (it, title))| {
            let chosen = division.open(place);
            Change { title, chosen, flowing: it.flowing(now, 0) | (title.claims.open_now & chosen) }
        });
        // Waiting leaves the room idle for as long as the slowest leave, so a link must first show that it needs that.
        let room_bps = if self.outlook.is_crowded { rate_bps as f64 } else { f64::INFINITY };
        let waiting = waiting(&Vec::from_iter(changes), room_bps);
        for (place, (title, waiting)) in self.titles.values_mut().zip(waiting).enumerate() {
            let (mut opening, open) =
                (division.openings[place], division.open(place).without(waiting));
            opening[0] = open.height();
            let opening = (opening, LayerSet::first(open.height()).without(open));
            let opening = title.has_consoles().then_some(opening);
            title.chosen = if title.has_consoles() { division.open(place) } else { LayerSet::NONE };
            let is_news = mem::replace(&mut title.opening, opening) != opening;
            self.has_news |= is_news;
            self.is_stirred |= is_news || !waiting.is_empty();
        }
    }

    /// What its consoles act on, besides their titles' openings.
    fn signs(&self) -> [bool; 3] {
        [self.has_spare_unicast(), self.jam.holds_for(false), self.jam.holds_for(true)]
    }

    /// The edges that have consoles below it, and this one.
    pub fn edges(&self) -> f64 {
        let heard = 1 + self.others.values().filter(|(_, usage)| usage.consoles > 0).count();
        self.presumed_edges.map_or(0.0, |(edges, _)| edges).max(heard as f64)
    }

    fn title(&mut self, cost: &Arc<TitleCost>) -> &mut LinkTitle {
        self.titles.entry(cost.key).or_insert_with(|| LinkTitle::new(cost.clone()))
    }

    fn forget(&mut self, now: Time) {
        self.others.retain(|_, (ends, _)| now < *ends);
        self.titles.retain(|_, title| {
            title.others.retain(|_, (ends, _)| now < *ends);
            title.has_consoles() || title.is_told || !title.others.is_empty()
        });
    }
}
