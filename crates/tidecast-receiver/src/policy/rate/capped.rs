//! A home that passes less multicast than its line carries, where unicast brings the rest.
//!
//! Such a cap looks like the line's own limit. A little unicast tells them apart, since on a full
//! line it can come only at the channels' cost.

use std::time::Duration;

use super::beliefs::Beliefs;
use super::view::View;
use crate::policy::layers::LayerSet;
use crate::tuning::{CAP_TEST, DOUBLING, HEAVY_LOSS, LOSS, RETRY, STEADY_SPAN};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Capped {
    pub stage: Stage,
    /// The layers that pass the cap, and what they brought with no unicast beside them.
    pub within: LayerSet,
    pub within_bps: f64,
    /// The bytes that had come by unicast when this stage began.
    pub unicast_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Stage {
    /// It adds a little unicast, to see whether the line has room.
    Test,
    /// Unicast fills the line.
    Fill,
    /// It tries more layers too.
    Retry,
}

pub(super) enum Outcome {
    Next(Stage, LayerSet),
    /// It is the line that is full, or a link.
    NoCap,
    /// The cap has gone, or has risen.
    Lifted,
}

impl Capped {
    /// Whether a console that holds this `share` of all its layers should test for a cap. Near the
    /// top of them, a limit with no queue is more likely the sender's.
    pub fn is_suspected(beliefs: &Beliefs, share: f64, is_starved: bool) -> bool {
        let is_low = is_starved || (share < 0.5 && !beliefs.has_slowed());
        (beliefs.is_policed && is_low) || beliefs.own_loss > HEAVY_LOSS
    }

    /// How much unicast is to come beside the layers.
    pub fn unicast_bps(&self) -> f64 {
        if self.stage == Stage::Test { CAP_TEST * self.within_bps } else { f64::MAX }
    }

    pub fn review(&self, view: &View<'_>) -> Option<Outcome> {
        let (View { gauge, window, age, .. }, rate) = (view, view.rate_bps());
        let unicast_bits = 8.0 * (view.unicast_bytes - self.unicast_bytes) as f64;
        let fill = Outcome::Next(Stage::Fill, self.within);
        match self.stage {
            Stage::Test => {
                // Enough to empty the bucket, and then to cause loss that shows.
                let seconds = view.beliefs.bucket + 10.0 * gauge.threshold();
                let limit = Duration::from_secs_f64(2.0 * seconds / CAP_TEST) + STEADY_SPAN / 2;
                let is_full = window.last(gauge.span(3)).is_some_and(|it| !gauge.is_calm(&it));
                if is_full || *age > limit {
                    return Some(Outcome::NoCap);
                }
                (unicast_bits >= seconds * rate && window.covers(gauge.span(6))).then_some(fill)
            }
            Stage::Fill => {
                let latest = window.last(STEADY_SPAN).filter(|_| *age >= RETRY)?;
                let total_bps = gauge.read(&latest).carried_bps + unicast_bits / age.as_secs_f64();
                if total_bps < (1.0 + CAP_TEST / 2.0) * self.within_bps {
                    return Some(Outcome::NoCap);
                }
                // The cap's own buffer would hide a small step for long.
                let raise =
                    |gain| view.menu.raise(self.within, rate * gain, rate * (1.0 + DOUBLING));
                Some(match raise(1.8).or_else(|| raise(1.0 + CAP_TEST)) {
                    Some(more) => Outcome::Next(Stage::Retry, more),
                    None if gauge.is_lossy(&latest, LOSS) => fill,
                    None => Outcome::NoCap,
                })
            }
            Stage::Retry => {
                let latest = window.last(STEADY_SPAN / 2).filter(|_| window.covers(STEADY_SPAN))?;
                let gained = gauge.read(&latest).carried_bps - self.within_bps;
                let is_lifted = gained > CAP_TEST * (rate - view.menu.rate(self.within));
                Some(if is_lifted { Outcome::Lifted } else { fill })
            }
        }
    }
}
