//! What each tier of a title gives its consoles, and what it costs a link.
//!
//! Only channels with members below a link cross it. So a tier costs a link its whole rate only
//! under a large crowd, and under one console no more than that console's line.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use tidecast_wire::catalogue::Stripe;
use tidecast_wire::ids::ChannelIndex;

use super::channel_set::ChannelSet;
use super::usage::Crowd;
use crate::shared::lock;

/// Crowds and lines are rounded to this many steps for each doubling, so that costs can be reused.
const STEPS_PER_DOUBLING: f64 = 8.0;

/// For each tier, in bits a second.
pub(super) type Loads = Arc<[f64]>;

pub(super) struct TitleCost {
    /// The title's number.
    pub number: u32,
    stripes: Vec<Stripe>,
    /// The channels, lowest tier first.
    ranked: Vec<ChannelIndex>,
    /// For each tier, the speed in bits a second that it and those below it are good for.
    paces: Vec<f64>,
    /// Each tier's load, by the rounded size of a crowd and rate of its lines.
    loads: Mutex<BTreeMap<(i32, i32), Loads>>,
}

/// The open channels that loop over one run of blocks.
struct Segment {
    /// The run's share of the object.
    share: f64,
    rates: Vec<f64>,
}

impl TitleCost {
    pub fn new(number: u32, stripes: &[Stripe]) -> Self {
        let mut ranked: Vec<_> = (0..stripes.len() as ChannelIndex).collect();
        ranked.sort_by_key(|channel| stripes[usize::from(*channel)].tier);
        let top = stripes.iter().map(|stripe| stripe.tier).max().unwrap_or(0);
        let mut pace_per_bit = 0.0_f64;
        let pace = |tier| {
            let segments = segments(stripes, tier);
            // No console can finish before the slowest segment has come round once. A tier that
            // leaves that segment as it was still helps consoles to fill their lines, by its rate.
            let of_segment = |segment: &Segment| {
                segment.rates.iter().copied().fold(0.0, f64::max) / segment.share
            };
            let slowest = segments.iter().map(of_segment).fold(f64::INFINITY, f64::min);
            let rate: f64 = segments.iter().flat_map(|segment| &segment.rates).sum();
            pace_per_bit = pace_per_bit.max(slowest / rate);
            pace_per_bit * rate
        };
        let paces = (0..=top).map(pace).collect();
        Self { number, stripes: stripes.to_vec(), ranked, paces, loads: Mutex::default() }
    }

    /// The lowest tier that is good for this speed, or else the highest.
    pub fn tier_for(&self, speed_bps: f64) -> usize {
        self.paces.partition_point(|pace| *pace < speed_bps).min(self.paces.len() - 1)
    }

    /// Each channel and its stripe, lowest tier first.
    pub fn ranked(&self) -> impl Iterator<Item = (ChannelIndex, &Stripe)> {
        self.ranked.iter().map(|channel| (*channel, &self.stripes[usize::from(*channel)]))
    }

    /// What its channels are held to, on a link of this rate that opens this tier. It is `None` if
    /// they are all open and leave most of the link, since the link is then not why they are few.
    pub fn room_bps(&self, tier: u8, link_bps: u64) -> Option<u64> {
        let open = self.stripes.iter().filter(|stripe| stripe.tier <= tier);
        let open_bps: u64 = open.map(|stripe| stripe.rate_bps).sum();
        let is_held = usize::from(tier) + 1 < self.paces.len() || open_bps > link_bps / 2;
        is_held.then_some(open_bps.min(link_bps))
    }

    /// The sum of these channels' rates.
    pub fn rate_bps(&self, channels: ChannelSet) -> f64 {
        let stripes = channels.iter().filter_map(|channel| self.stripes.get(usize::from(channel)));
        stripes.map(|stripe| stripe.rate_bps as f64).sum()
    }

    /// For each tier, what channels are expected to carry to a crowd while it is the highest open.
    pub fn loads_bps(&self, crowd: Crowd) -> Loads {
        if crowd.consoles == 0 {
            return vec![0.0; self.paces.len()].into();
        }
        let consoles = f64::from(crowd.consoles);
        let step = |value: f64| (value.max(1.0).log2() * STEPS_PER_DOUBLING).round() as i32;
        let value = |step: i32| (f64::from(step) / STEPS_PER_DOUBLING).exp2();
        let steps = (step(consoles), step(crowd.lines_bps as f64 / consoles));
        let work_out = || {
            let mut most = 0.0_f64;
            let load = |tier: usize| {
                let segments = segments(&self.stripes, tier as u8);
                let loads =
                    segments.iter().map(|segment| segment.load_bps(value(steps.0), value(steps.1)));
                most = most.max(loads.sum());
                most
            };
            (0..self.paces.len()).map(load).collect()
        };
        lock(&self.loads).entry(steps).or_insert_with(work_out).clone()
    }
}

impl Segment {
    /// A console takes the segment's share of its bytes from these channels. Taking them to be
    /// used evenly gives the chance that it is on each, and so the chance that some console is.
    fn load_bps(&self, consoles: f64, line_bps: f64) -> f64 {
        let from_each_bps = line_bps * self.share / self.rates.len() as f64;
        let load = |rate: &f64| rate * (1.0 - (1.0 - from_each_bps / rate).max(0.0).powf(consoles));
        self.rates.iter().map(load).sum()
    }
}

fn segments(stripes: &[Stripe], open_tier: u8) -> Vec<Segment> {
    let object = stripes.iter().map(|stripe| stripe.range().end).max().unwrap_or(1);
    let mut segments = BTreeMap::new();
    for stripe in stripes.iter().filter(|stripe| stripe.tier <= open_tier) {
        let share = f64::from(stripe.blocks) / f64::from(object);
        let segment = segments.entry((stripe.first_block, stripe.blocks));
        segment.or_insert(Segment { share, rates: Vec::new() }).rates.push(stripe.rate_bps as f64);
    }
    segments.into_values().collect()
}
