//! A sweep is a channel whose layers all stay on one generation for a *dwell*, and then go on to the next.
//!
//! A console that gets enough of a generation in one dwell decodes it from memory, so it never writes those rows.

use std::time::Duration;

use crate::catalogue::Plan;
use crate::code::{Coding, Generation};
use crate::ids::ChannelIndex;
use crate::layout::Layout;

/// A member takes enough to miss this much of a dwell, as in a failover, and this share of the other packets.
const SLACK: (Duration, f64) = (Duration::from_millis(400), 0.03);

/// Where one sweep is at each time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sweep {
    dwell_ms: u32,
    generations: Generation,
    /// A title's sweeps are evenly spaced.
    first: Generation,
}

impl Sweep {
    /// A channel of a plan that has passed [`Plan::check`], if it is a sweep.
    pub fn new(plan: &Plan, channel: ChannelIndex) -> Option<Self> {
        let (dwell_ms, sweeps) = (plan.dwell_ms?, plan.sweeps());
        let (generations, nth) =
            (plan.channels[0].end, sweeps.clone().position(|it| it == channel)?);
        Some(Self { dwell_ms, generations, first: generations * nth as u32 / sweeps.len() as u32 })
    }

    /// How long it stays on each generation.
    pub fn dwell(&self) -> Duration {
        Duration::from_millis(self.dwell_ms.into())
    }

    /// Its generation, so many milliseconds of epochs after the start of epoch 0.
    pub fn generation_at(&self, millis: u128) -> Generation {
        let dwells = millis / u128::from(self.dwell_ms) + u128::from(self.first);
        (dwells % u128::from(self.generations)) as Generation
    }

    /// The rate at which a member can count on a whole generation in each dwell. It has no use for more.
    pub fn full_bps(&self, layout: &Layout) -> f64 {
        let heard = self.dwell().saturating_sub(SLACK.0).max(self.dwell() * 4 / 5);
        generation_bits(layout) as f64 / heard.as_secs_f64() / (1.0 - SLACK.1)
    }
}

/// The bits of the packets that it takes to decode the largest generation.
pub(crate) fn generation_bits(layout: &Layout) -> u64 {
    let coding = Coding::new(layout);
    let packets = u64::from(coding.rows(0) + coding.surplus(0)) * layout.columns() as u64;
    packets * layout.packet_bits()
}
