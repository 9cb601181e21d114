//! What the narrowest link can carry now, which may be less than the operator said.
//!
//! Consoles that back off alone don't relieve a shared link, since it carries every channel that
//! any of them is on. So when two in three say that it is crowded, the fleet plans for what got through.

use std::time::Duration;

use super::heartbeat::Poll;
use tidecast_wire::time::Time;

/// A poll lasts this long, or until it has enough reports to go by.
const POLL: std::ops::RangeInclusive<Duration> =
    Duration::from_millis(800)..=Duration::from_millis(2400);
const ENOUGH_REPORTS: u32 = 24;
/// Fewer consoles than this relieve a link by backing off themselves.
const FEWEST_VOTES: u32 = 4;
/// Fewer votes than this may be trouble in a few homes at once, so the next poll has to agree.
const CONVINCING_VOTES: u32 = 8;
/// Past this share lost, half of the consoles are a quorum, as no trouble in homes looks like it.
const SEVERE: f64 = 0.35;
/// The fleet plans for this share of what got through, so that the queue drains.
const MARGIN: f64 = 0.95;
/// The first poll began before the trouble did, so its loss counts this many times, up to this.
const ONSET: (f64, f64) = (1.75, 0.75);
/// Until consoles have heard of a cut and left its channels, their loss says nothing of it.
const SETTLE: Duration = Duration::from_secs(2);
/// The estimate grows e-fold in this long after a cut: slowly at first, and then ever faster.
const REGROWTH: Duration = Duration::from_secs(10);
/// The least that is believed, as a share of the configured rate.
const LEAST: f64 = 0.01;
/// The load is smoothed over about two seconds of heartbeats, as the polls lag it.
const SMOOTHING: f64 = 0.06;

#[derive(Default)]
pub(super) struct Capacity {
    /// When the estimate was last cut, and to what rate.
    cut: Option<(Time, f64)>,
    load_bps: f64,
    poll: Poll,
    poll_from: Time,
    /// Whether the last poll was carried.
    carried: bool,
}

impl Capacity {
    /// Counts one edge's consoles.
    pub fn hear(&mut self, now: Time, poll: Poll) {
        if now >= self.poll_from {
            self.poll.add(poll);
        }
    }

    /// The link's rate, at a heartbeat when the fleet is sending `load_bps`.
    pub fn review(&mut self, now: Time, load_bps: u64, configured_bps: u64) -> u64 {
        self.load_bps += (load_bps as f64 - self.load_bps) * SMOOTHING;
        let configured = configured_bps as f64;
        let mut estimate = self.cut.map_or(configured, |(at, bps)| {
            (bps * (now - at).div_duration_f64(REGROWTH).powi(3).exp()).min(configured)
        });
        let lasts = if self.poll.reports >= ENOUGH_REPORTS { POLL.start() } else { POLL.end() };
        if now >= self.poll_from + *lasts {
            let Poll { reports, crowded, lost_percent } = std::mem::take(&mut self.poll);
            self.poll_from = now;
            let lost = f64::from(lost_percent) / f64::from(crowded.max(1)) / 100.0;
            let expected = self.cut.is_some_and(|(at, _)| now - at < REGROWTH * 2);
            let quorum = match expected {
                true => reports / 3,
                false if lost > SEVERE => reports / 2,
                false => reports / 3 * 2,
            };
            let carried = crowded >= FEWEST_VOTES && crowded > quorum;
            let again = std::mem::replace(&mut self.carried, carried);
            if carried && (again || crowded >= CONVINCING_VOTES) {
                let surprise = if expected { 0.0 } else { ONSET.1.min(lost * ONSET.0) };
                let through = self.load_bps * (1.0 - lost.max(surprise));
                estimate = (through.min(estimate) * MARGIN).max(configured * LEAST);
                (self.cut, self.poll_from) = (Some((now, estimate)), now + SETTLE);
            }
        }
        estimate as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The estimate at each heartbeat, when the fleet fills a link of 100 that carries `real`, and
    /// `voters` of every ten consoles say what it loses.
    fn estimates(voters: u32, real: impl Fn(u64) -> u64) -> Vec<u64> {
        let (mut capacity, mut estimate) = (Capacity::default(), 100_000);
        let beats = (0..600).map(|beat| {
            let now = Time(Duration::from_millis(100 * beat));
            let lost = 100 - (100_000 * real(beat) / estimate).min(100) as u32;
            let crowded = if lost > 3 { voters } else { 0 };
            capacity.hear(now, Poll { reports: 10, crowded, lost_percent: crowded * lost });
            estimate = capacity.review(now, estimate, 100_000);
            estimate / 1000
        });
        beats.collect()
    }

    #[test]
    fn it_follows_a_link_down_and_up_again() {
        let estimates = estimates(8, |beat| if (100..400).contains(&beat) { 20 } else { 100 });
        assert!(estimates[130..400].iter().all(|estimate| (15..27).contains(estimate)));
        assert_eq!(estimates[530], 100);
    }

    #[test]
    fn a_handful_of_votes_counts_only_when_it_is_repeated() {
        let mut capacity = Capacity::default();
        let mut second = 0;
        let cuts = [4, 0, 4, 4].map(|crowded| {
            second += 3;
            let now = Time(Duration::from_secs(second));
            capacity.hear(now, Poll { reports: 5, crowded, lost_percent: 20 * crowded });
            capacity.review(now, 1000, 1000) < 1000
        });
        assert_eq!(cuts, [false, false, false, true]);
    }

    #[test]
    fn a_minority_moves_nothing() {
        assert!(estimates(4, |_| 1).iter().all(|estimate| *estimate == 100));
    }
}
