//! A sweep is a channel whose layers all stay on one generation for a *dwell*, and then go on to the next.
//!
//! A console that gets enough of a generation in one dwell decodes it from memory, so it never writes those rows.

use std::time::Duration;

use crate::catalogue::Plan;
use crate::code::{Coding, Generation};
use crate::ids::ChannelIndex;
use crate::layout::Layout;

/// A member takes at most this many times a sweep's pace. That covers bad Wi-Fi, and more would cost shared links a trunk.
const MOST_PACES: f64 = 1.18;

/// Where one sweep is at each time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sweep {
    dwell_ms: u32,
    generations: Generation,
    /// A title's sweeps of one pace are evenly spaced.
    first: Generation,
}

impl Sweep {
    /// A channel of a plan that has passed [`Plan::check`], if it is a sweep.
    pub fn new(plan: &Plan, channel: ChannelIndex) -> Option<Self> {
        let dwells = plan.dwell_ms.as_ref()?;
        let place = plan.sweeps().position(|it| it == channel)?;
        let (dwell_ms, generations) = (dwells[place], plan.channels[0].end);
        let alike = |dwells: &[u32]| dwells.iter().filter(|it| **it == dwell_ms).count() as u32;
        let first = generations * alike(&dwells[..place]) / alike(dwells);
        Some(Self { dwell_ms, generations, first })
    }

    /// How long it stays on each generation.
    pub fn dwell(&self) -> Duration {
        Duration::from_millis(self.dwell_ms.into())
    }

    /// How many dwells have passed, so many milliseconds of epochs after the start of epoch 0.
    pub fn dwells_at(&self, millis: u128) -> u128 {
        millis / u128::from(self.dwell_ms)
    }

    /// Its generation once so many dwells have passed.
    pub fn generation_in(&self, dwells: u128) -> Generation {
        ((dwells + u128::from(self.first)) % u128::from(self.generations)) as Generation
    }

    /// The rate at which a member can count on a whole generation in each dwell. It has no use for more.
    pub fn full_bps(&self, layout: &Layout) -> f64 {
        MOST_PACES * generation_bits(layout) as f64 / self.dwell().as_secs_f64()
    }
}

/// The bits of the packets that it takes to decode the largest generation.
pub(crate) fn generation_bits(layout: &Layout) -> u64 {
    let coding = Coding::new(layout);
    let packets = u64::from(coding.rows(0) + coding.surplus(0)) * layout.columns() as u64;
    packets * layout.packet_bits()
}
