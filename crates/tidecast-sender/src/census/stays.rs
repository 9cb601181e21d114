//! Counts each byte of a download once, though its console moves from an edge that dies or pauses.
//!
//! A *stay* is one download's time at one edge, and its *mark* is the console's own totals up to which that
//! edge has counted. A console can't know the mark: its edge may die after it has acknowledged a report and
//! before it has copied its counts, or the other way round. So the marks go with the copy.
//!
//! The next edge counts from what the console believes, but only provisionally. It asks the others for the
//! mark, and counts from the highest that it hears. Neither a repeated answer nor their order changes that.

use std::collections::HashMap;
use std::time::Duration;

use tidecast_wire::time::Time;

use super::crowd::ByRoute;
pub use super::mark::{Bytes, Mark, StayId};
use super::tally::Provisional;

/// How long an edge may be paused and still have its part taken into account.
pub const REMEMBERED: Duration = Duration::from_mins(10);
/// An edge is remembered for at least its latest so many stays, which is more than it can have at once.
const MOST_STAYS: usize = 200_000;
/// The wait before a question is first repeated. Each wait is then as long as all before it.
const FIRST_REPEAT: Duration = Duration::from_millis(500);

/// The marks of one edge's latest stays.
#[derive(Debug, Default)]
pub struct Marks {
    /// Those with news in the present period, and in the one before.
    periods: [HashMap<StayId, Mark>; 2],
    period_ends: Time,
}

/// The downloads that have lately come here from other edges, by their stays there.
#[derive(Debug, Default)]
pub(crate) struct Arrivals(HashMap<StayId, Arrival>);

#[derive(Debug)]
pub(crate) struct Arrival {
    /// The bytes between the earlier stay's mark and `first`.
    pub gap: Provisional,
    pub first: FirstReport,
    /// The highest mark that it has heard of.
    pub mark: Mark,
    pub came: Time,
    pub next_question: Time,
}

/// What a console first tells its new edge.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FirstReport {
    pub totals: Bytes,
    pub routes: Routes,
    /// The most of either kind that is believed.
    pub most_bytes: u64,
    /// Whether its earlier stay began its download.
    pub follows_first_stay: bool,
}

/// The ways by which a report's bytes came.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Routes {
    pub is_repeated: bool,
    pub is_relayed: bool,
}

impl Marks {
    /// Takes in the edge's news, in any order.
    pub fn note(&mut self, now: Time, marks: &[(StayId, Mark)]) {
        self.forget_old(now);
        for &(stay, mark) in marks {
            if self.periods[0].len() >= MOST_STAYS {
                self.begin_period(now);
            }
            let known = self.periods[0].entry(stay).or_default();
            *known = mark.max(*known);
        }
    }

    /// The marks that it has of these stays.
    pub fn of<'a>(&'a self, stays: &'a [StayId]) -> impl Iterator<Item = (StayId, Mark)> + 'a {
        let mark = |stay| self.periods.iter().filter_map(|period| period.get(stay)).max();
        stays.iter().filter_map(move |stay| Some((*stay, *mark(stay)?)))
    }

    /// Frees the marks that nobody asks about any more.
    pub fn forget_old(&mut self, now: Time) {
        if now >= self.period_ends {
            self.begin_period(now);
        }
    }

    fn begin_period(&mut self, now: Time) {
        self.periods = [HashMap::new(), std::mem::take(&mut self.periods[0])];
        self.period_ends = now + REMEMBERED;
    }
}

impl Arrivals {
    /// Returns its bytes if they are settled at once, as they are in a flood.
    pub fn add(&mut self, earlier: StayId, arrival: Arrival) -> Option<ByRoute> {
        let settled = match self.0.len() < MOST_STAYS {
            true => self.0.insert(earlier, arrival),
            false => Some(arrival),
        };
        settled.map(Arrival::settle)
    }

    /// The stays to ask the other edges about. With `all`, it includes those that are not due.
    pub fn questions(&mut self, now: Time, all: bool) -> Vec<StayId> {
        let due = self.0.iter_mut().filter(|(_, it)| all || now >= it.next_question);
        let ask = |(stay, arrival): (&StayId, &mut Arrival)| {
            arrival.next_question = now + FIRST_REPEAT.max(now - arrival.came);
            *stay
        };
        due.map(ask).collect()
    }

    /// Settles those that have waited long enough, and returns the bytes of each.
    pub fn settle_old(&mut self, now: Time) -> impl Iterator<Item = ByRoute> {
        self.0.extract_if(move |_, it| now - it.came >= REMEMBERED).map(|(_, it)| it.settle())
    }

    /// Takes in an answer. If it is news, returns the bytes that were counted and those that now are.
    pub fn hear(&mut self, stay: StayId, mark: Mark) -> Option<[ByRoute; 2]> {
        let arrival = self.0.get_mut(&stay)?;
        let FirstReport { totals, routes, most_bytes, follows_first_stay } = arrival.first;
        let mark =
            mark.or(follows_first_stay.then_some((0, 0))).filter(|it| Some(*it) > arrival.mark)?;
        let after = |total: u64, counted| total.saturating_sub(counted).min(most_bytes);
        let bytes =
            [arrival.gap.bytes(), routes.of((after(totals.0, mark.0), after(totals.1, mark.1)))];
        arrival.mark = Some(mark);
        arrival.gap.set_bytes(bytes[1]);
        Some(bytes)
    }
}

impl Arrival {
    fn settle(self) -> ByRoute {
        let bytes = self.gap.bytes();
        self.gap.settle();
        bytes
    }
}

impl Routes {
    pub fn of(self, (channels, unicast): Bytes) -> ByRoute {
        let repeater = if self.is_repeated { channels } else { 0 };
        let relay = if self.is_relayed { unicast } else { 0 };
        ByRoute { channel: channels - repeater, repeater, relay, edge: unicast - relay }
    }
}
