//! Keeps what full links cost an edge within a budget, however many they are.

use std::time::Duration;

use tidecast_wire::crowding::{CALM_BEAT, SLOT};

use crate::base::tuning::{BUSY_REVIEW, IDLE_REVIEW};

/// The packets a second, sent and received, that samples may take, and that word of cuts may. Together
/// they take about a core.
const BUDGET: (f64, f64) = (20_000.0, 30_000.0);
/// A sample and its acknowledgement.
const SAMPLE_PACKETS: f64 = 2.0;
/// Each time that a link's room grows until it overflows, a console is sent about two statuses, and acknowledges them.
const CUT_PACKETS: f64 = 4.0;
/// The fewest slots between a witness's samples of trouble that lasts.
const QUICKEST_BEAT: u8 = 2;

/// The busy links that an edge reviews in a second, and those of them whose layers it chooses afresh.
const REVIEWS: (f64, f64) = (8000.0, 1500.0);

/// The links at rest that it reviews in a second, unless they would then rest for longer than the second.
const RESTING: (f64, Duration) = (1000.0, Duration::from_secs(15));

/// What an edge has to follow.
#[derive(Clone, Copy, Default)]
pub(super) struct Workload {
    /// The links that it has consoles below.
    pub links: u32,
    pub busy_links: u32,
    /// Its own consoles on the links that it watches, and how many of those are witnesses.
    pub consoles: u32,
    pub witnesses: u32,
}

/// How fast an edge can afford to follow those links.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Pace {
    /// The slots between samples. It is a power of two, so that edges with different paces have slots in common.
    pub beat: u8,
    /// The least time for which an estimate holds.
    pub hold: Duration,
    /// The time between a busy link's reviews, and for which it keeps its choice of layers unless that no longer fits.
    pub review: Duration,
    pub keep: Duration,
    /// The time between reviews of a link that is only stirred, and of one at rest.
    pub stirred: Duration,
    pub rest: Duration,
}

impl Default for Pace {
    fn default() -> Self {
        Workload::default().pace()
    }
}

impl Workload {
    pub fn add(&mut self, other: Self) {
        self.links += other.links;
        self.busy_links += other.busy_links;
        self.consoles += other.consoles;
        self.witnesses += other.witnesses;
    }

    pub fn remove(&mut self, part: Self) {
        self.links -= part.links;
        self.busy_links -= part.busy_links;
        self.consoles -= part.consoles;
        self.witnesses -= part.witnesses;
    }

    pub fn pace(self) -> Pace {
        let seconds = f64::from(self.witnesses) * SAMPLE_PACKETS / BUDGET.0;
        let slots = (seconds / SLOT.as_secs_f64()).ceil().min(CALM_BEAT.into()) as u8;
        Pace {
            beat: slots.max(QUICKEST_BEAT).next_power_of_two(),
            hold: Duration::from_secs_f64(f64::from(self.consoles) * CUT_PACKETS / BUDGET.1),
            review: Duration::from_secs_f64(f64::from(self.busy_links) / REVIEWS.0)
                .clamp(BUSY_REVIEW, IDLE_REVIEW),
            keep: Duration::from_secs_f64(f64::from(self.busy_links) / REVIEWS.1),
            stirred: Duration::from_secs_f64(f64::from(self.links) / REVIEWS.0),
            rest: Duration::from_secs_f64(f64::from(self.links) / RESTING.0).min(RESTING.1),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edge_of_sixteen_keeps_to_its_budget_with_a_hundred_thousand_links_all_full() {
        for links in [1, 100, 1000, 100_000 / 16] {
            let (consoles, witnesses) = (50 * links, 10 * links);
            let Pace { beat, hold, .. } =
                Workload { links, busy_links: links, consoles, witnesses }.pace();
            let samples = f64::from(witnesses) / (SLOT * beat.into()).as_secs_f64();
            let cuts = f64::from(consoles) / hold.as_secs_f64();
            let packets = SAMPLE_PACKETS * samples + CUT_PACKETS * cuts;
            assert!(packets <= BUDGET.0 + BUDGET.1, "{packets} a second for {links} links");
            assert_eq!(beat == QUICKEST_BEAT, links <= 100);
        }
    }
}
