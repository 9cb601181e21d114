//! Tells a slow relay from a slow line. Only another source can show which it is.
//!
//! A relay is slow only once that has cost a whole span of steps, which is longer than a dead one is
//! waited for. So a pause of the relay or the line never counts as slowness, which is shunned for longer.

use std::collections::VecDeque;
use std::time::Duration;

use tidecast_wire::time::Time;

/// A source is judged this often, by its rate over the last so many steps.
const STEP: Duration = Duration::from_millis(250);
const STEPS: usize = 5;
/// A source is slow below this share of the rate that is expected.
const SLOW: f64 = 0.5;
/// The next source shows that the last was at fault if it is this many times as fast.
const BETTER: f64 = 1.5;
/// With each step, what is expected falls by the first factor towards what comes, and rises by the
/// second towards the slowest line on sale.
const DRIFT: (f64, f64) = (0.98, 1.003);

/// A relay that sends under this share of what is allowed is held back by the line. Headers take 5%.
const UNHELD: f64 = 0.85;
/// Rates count toward the line from this step on, when the relay's slow start is out of the span.
const SETTLED_STEP: usize = STEPS + 2;

/// What relays have shown of the console's line.
#[derive(Clone, Copy, Default)]
pub(crate) struct RelayedLine {
    /// The most that they have brought in a span of steps.
    pub best_bps: f64,
    /// Whether one has ever sent less than it might have.
    pub is_found: bool,
}

#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    Fine,
    /// Another source should be tried.
    Slow,
    /// This source is no faster than the one that was left for it.
    LineIsSlow,
}

pub(super) struct Pace {
    slowest_line_bps: f64,
    expected_bps: f64,
    /// The rate of the relay that it has just left for being slow.
    left_bps: Option<f64>,
    /// The seconds that slow steps have cost, since both a step and its span were last fine.
    lost: f64,
    /// Each step's start, its bytes, and the least rate that was allowed in it. The last is under way.
    steps: VecDeque<(Time, usize, f64)>,
    /// How many have ended since the last restart.
    ended: usize,
    pub line: RelayedLine,
}

impl Pace {
    pub fn new(slowest_line_bps: f64) -> Self {
        Self {
            slowest_line_bps,
            expected_bps: slowest_line_bps,
            left_bps: None,
            lost: 0.0,
            steps: VecDeque::new(),
            ended: 0,
            line: RelayedLine::default(),
        }
    }

    pub fn restart(&mut self, now: Time) {
        (self.lost, self.ended) = (0.0, 0);
        self.steps.clear();
        self.steps.push_back((now, 0, f64::MAX));
    }

    pub fn count(&mut self, bytes: usize) {
        self.steps.back_mut().into_iter().for_each(|step| step.1 += bytes);
    }

    /// Whether a new source has so far been slow for any line, with so many bits still on their way.
    /// It takes a whole step to tell.
    pub fn has_begun_poorly(
        &mut self,
        now: Time,
        allowance_bps: f64,
        slack_bits: u64,
    ) -> Option<bool> {
        let elapsed = Some(now - self.steps.front()?.0).filter(|elapsed| *elapsed >= STEP)?;
        let bytes: usize = self.steps.iter().map(|step| step.1).sum();
        let allowed_bps = self.steps.iter().map(|step| step.2).fold(allowance_bps, f64::min);
        let poor_bps = self.expected_bps.min(self.slowest_line_bps).min(allowed_bps);
        let [rate_bps, most_bps] =
            [0, slack_bits].map(|more| (8 * bytes as u64 + more) as f64 / elapsed.as_secs_f64());
        let is_poor = most_bps < SLOW * poor_bps;
        self.left_bps = is_poor.then_some(rate_bps).or(self.left_bps);
        Some(is_poor)
    }

    /// Judges the source at the end of each step. An edge's unicast is scarce, so with no other
    /// relay to try, one is left only if it is slow for any line.
    pub fn judge(
        &mut self,
        now: Time,
        allowance_bps: f64,
        (is_relay, has_other): (bool, bool),
    ) -> Option<Verdict> {
        let step = self.steps.back_mut()?;
        step.2 = step.2.min(allowance_bps);
        if now - step.0 < STEP {
            return None;
        }
        let poor_bps = self.expected_bps.min(self.slowest_line_bps);
        let due_bps = step.2.min(if has_other { self.expected_bps } else { poor_bps });
        let seconds = (now - step.0).as_secs_f64();
        let share = 8.0 * step.1 as f64 / seconds / due_bps;
        if share < SLOW {
            self.lost += seconds * (1.0 - share);
        }
        self.steps.push_back((now, 0, f64::MAX));
        self.ended += 1;
        if self.steps.len() <= STEPS {
            return None;
        }
        let bytes: usize = self.steps.iter().map(|step| step.1).sum();
        let allowed_bps = self.steps.iter().map(|step| step.2).fold(f64::MAX, f64::min);
        let (since, ..) = self.steps.pop_front()?;
        let rate_bps = 8.0 * bytes as f64 / (now - since).as_secs_f64();
        if is_relay && self.ended >= SETTLED_STEP {
            self.line.best_bps = self.line.best_bps.max(rate_bps);
            let is_usual = rate_bps >= UNHELD * self.line.best_bps;
            self.line.is_found |= is_usual && rate_bps < UNHELD * allowed_bps;
        }
        let is_below = |bps: f64| is_relay && rate_bps < SLOW * bps.min(allowed_bps);
        let is_poor = is_below(poor_bps);
        let is_no_better =
            self.left_bps.take().is_some_and(|left_bps| rate_bps < BETTER * left_bps);
        Some(if is_no_better && !is_poor {
            (self.expected_bps, self.lost) = (rate_bps, 0.0);
            Verdict::LineIsSlow
        } else if is_poor || has_other && is_below(self.expected_bps) {
            if self.lost < STEP.as_secs_f64() * STEPS as f64 {
                return None;
            }
            self.left_bps = Some(rate_bps);
            Verdict::Slow
        } else {
            let least_bps = (self.expected_bps * DRIFT.1).min(self.slowest_line_bps);
            self.expected_bps = rate_bps.max(self.expected_bps * DRIFT.0).max(least_bps);
            if share >= SLOW {
                self.lost = 0.0;
            }
            Verdict::Fine
        })
    }
}
