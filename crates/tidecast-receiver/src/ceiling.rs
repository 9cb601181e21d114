//! What channels may take while something other than the line holds them back.

use std::time::Duration;

use super::path::Tally;
use tidecast_wire::time::Time;

/// Channels are held to this share of what got through.
const MARGIN: f64 = 0.95;
/// After backing off, the console waits this long before it takes more. Where unicast fills the
/// line meanwhile, it waits four times as long each time.
const HOLD: Duration = Duration::from_secs(4);
const LONGEST_HOLD: Duration = Duration::from_secs(64);
/// It then takes this share more in the first second, and in each one after this much more again.
const GROWTH: f64 = 0.06;
const REMEMBERED: Duration = Duration::from_secs(15);
/// A back-off is judged by this many packets, and has failed if this share of the loss remains.
const TRIAL: (f64, f64) = (300.0, 0.6);
/// No line is taken to lose more than this share by itself.
const MOST_OWN_LOSS: f64 = 0.25;

/// What a back-off is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Cause {
    /// Other traffic, which may end at any time.
    Traffic,
    /// A limit on multicast alone, so that unicast fills the line meanwhile.
    Cap,
    /// The same, but likely to be over soon.
    Passing,
}

#[derive(Default)]
pub(super) struct Ceiling {
    pub bps: Option<f64>,
    hold: Duration,
    grows_from: Time,
    steps: f64,
    passing: bool,
    trial: Option<Trial>,
}

/// The first back-off, until it is known to have helped.
struct Trial {
    loss_before: f64,
    since: Tally,
}

impl Ceiling {
    /// Holds channels to a little less than what got through of `flowing_bps`.
    pub fn lower(&mut self, now: Time, loss: f64, flowing_bps: f64, cause: Cause) {
        if !self.is_recent(now) || cause == Cause::Traffic {
            (self.hold, self.passing) = (HOLD, cause == Cause::Passing);
        } else if self.steps > 0.0 {
            // Taking more has failed, so the limit is there to stay.
            (self.hold, self.passing) = (LONGEST_HOLD.min(self.hold * 4), false);
        }
        self.trial =
            (loss < MOST_OWN_LOSS).then(|| Trial { loss_before: loss, since: Tally::default() });
        self.bps = Some(flowing_bps * (1.0 - loss) * MARGIN);
        (self.grows_from, self.steps) = (now + self.hold, 0.0);
    }

    /// Loss has stopped. If it was taken for a passing fault, the whole line is tried at once.
    pub fn lift_if_passing(&mut self, now: Time) {
        if std::mem::take(&mut self.passing) {
            (self.bps, self.trial, self.grows_from, self.steps) = (None, None, now, 1.0);
        }
    }

    /// Whether there is a ceiling, or was one so lately that its cause may remain.
    pub fn is_recent(&self, now: Time) -> bool {
        !self.hold.is_zero() && now < self.grows_from + REMEMBERED
    }

    /// Lifts the ceiling if taking less has not lowered the loss, and then returns that loss.
    pub fn lift_if_useless(&mut self, tally: Tally) -> Option<f64> {
        self.trial.as_mut()?.since.add(tally);
        let trial = self.trial.take_if(|trial| trial.since.expected >= TRIAL.0)?;
        let loss = trial.since.loss();
        (TRIAL.1 * trial.loss_before..MOST_OWN_LOSS).contains(&loss).then(|| {
            *self = Self::default();
            loss
        })
    }

    /// Raises the ceiling a step a second, until it is the line's rate again.
    pub fn raise(&mut self, now: Time, line_bps: f64) {
        if let Some(bps) = self.bps.filter(|_| now >= self.grows_from) {
            self.steps += 1.0;
            let raised = bps + (bps + line_bps * 0.2) * GROWTH * self.steps;
            self.bps = (raised < line_bps).then_some(raised);
            self.grows_from = now + Duration::from_secs(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The mean rate taken of a 10 Mbit/s line in a minute, and the back-offs, if 6 get through.
    fn under_a_limit(cause: Cause) -> (f64, u32) {
        let (mut ceiling, mut sum, mut back_offs) = (Ceiling::default(), 0.0, 0);
        for tick in 0..120 {
            let now = Time(Duration::from_millis(500 * tick));
            let rate = ceiling.bps.unwrap_or(10e6);
            sum += rate;
            if rate > 6.3e6 {
                ceiling.lower(now, 1.0 - 6e6 / rate, rate, cause);
                back_offs += 1;
            }
            ceiling.raise(now, 10e6);
        }
        (sum / 120.0, back_offs)
    }

    #[test]
    fn it_stays_close_to_what_other_traffic_leaves() {
        let (taken, _) = under_a_limit(Cause::Traffic);
        assert!((5.2e6..6.3e6).contains(&taken), "{taken}");
    }

    #[test]
    fn a_limit_is_seldom_tried_again_while_unicast_fills_the_line() {
        assert_eq!(under_a_limit(Cause::Cap).1, 3);
    }

    #[test]
    fn it_is_lifted_only_if_the_loss_goes_on() {
        for (received, lifted) in [(320.0, true), (396.0, false)] {
            let mut ceiling = Ceiling::default();
            ceiling.lower(Time::default(), 0.2, 10e6, Cause::Cap);
            ceiling.lift_if_useless(Tally { expected: 400.0, received });
            assert_eq!(ceiling.bps.is_none(), lifted);
        }
    }

    #[test]
    fn a_passing_fault_is_given_the_benefit_of_the_doubt_once() {
        let mut ceiling = Ceiling::default();
        let lifted = [1, 3].map(|second| {
            let now = Time(Duration::from_secs(second));
            ceiling.lower(now, 0.5, 10e6, Cause::Passing);
            ceiling.lift_if_passing(now);
            ceiling.bps.is_none()
        });
        assert_eq!(lifted, [true, false]);
    }
}
