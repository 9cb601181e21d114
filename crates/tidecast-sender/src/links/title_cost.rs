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
use crate::plan;
use crate::shared::lock;

/// Crowds and lines are rounded to this many steps for each doubling, so that costs can be reused.
const STEPS_PER_DOUBLING: f64 = 8.0;

/// For each tier, in bits a second.
pub(super) type Loads = Arc<[f64]>;

pub(super) struct TitleCost {
    /// The title's number.
    pub number: u32,
    stripes: Vec<Stripe>,
    /// The channels of each tier.
    tiers: Vec<ChannelSet>,
    /// The channels of each segment.
    segments: Vec<ChannelSet>,
    /// The channels in the order that a full link keeps them: each segment's slowest, and so on up.
    ranked: Vec<ChannelIndex>,
    /// For each tier, the speed in bits a second that it is good for.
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
    pub fn new(number: u32, stripes: &[Stripe], slowest_line_bps: u64) -> Self {
        let (tiers, by_segment) = (plan::tiers(stripes, slowest_line_bps), plan::segments(stripes));
        let mut ranked: Vec<_> = by_segment.iter().flat_map(|s| s.iter().enumerate()).collect();
        ranked.sort_by_key(|(rung, _)| *rung);
        let (mut pace_per_bit, mut fastest) = (0.0_f64, 0.0_f64);
        let pace = |open: &ChannelSet| {
            let segments = segments(stripes, *open);
            // No console can finish before the slowest segment has come round once. A tier that
            // leaves that segment as it was still helps consoles to fill their lines, by its rate.
            let of_segment = |segment: &Segment| {
                segment.rates.iter().copied().fold(0.0, f64::max) / segment.share
            };
            let slowest = segments.iter().map(of_segment).fold(f64::INFINITY, f64::min);
            let rate: f64 = segments.iter().flat_map(|segment| &segment.rates).sum();
            pace_per_bit = pace_per_bit.max(slowest / rate);
            fastest = fastest.max(pace_per_bit * rate);
            fastest
        };
        let channels =
            |segment: &plan::Segment| segment.iter().map(|(channel, _)| *channel).collect();
        Self {
            number,
            stripes: stripes.to_vec(),
            paces: tiers.iter().map(pace).collect(),
            tiers,
            segments: by_segment.iter().map(channels).collect(),
            ranked: ranked.into_iter().map(|(_, (channel, _))| *channel).collect(),
            loads: Mutex::default(),
        }
    }

    /// The channels of a tier, or all of them if there is none so high.
    pub fn tier(&self, tier: usize) -> ChannelSet {
        self.tiers[tier.min(self.tiers.len() - 1)]
    }

    /// The channels of each segment.
    pub fn segments(&self) -> &[ChannelSet] {
        &self.segments
    }

    /// The lowest tier that is good for this speed, or else the highest.
    pub fn tier_for(&self, speed_bps: f64) -> usize {
        self.paces.partition_point(|pace| *pace < speed_bps).min(self.paces.len() - 1)
    }

    /// Each channel and its rate, in the order that a full link keeps them: this tier's first.
    pub fn ranked(&self, tier: usize) -> impl Iterator<Item = (ChannelIndex, f64)> {
        let open = self.tier(tier);
        let those =
            move |are_open| self.ranked.iter().filter(move |c| open.contains(**c) == are_open);
        let ranked = those(true).chain(those(false));
        ranked.map(|channel| (*channel, self.stripes[usize::from(*channel)].rate_bps as f64))
    }

    /// The sum of these channels' rates.
    pub fn rate_bps(&self, channels: ChannelSet) -> f64 {
        let stripes = channels.iter().filter_map(|channel| self.stripes.get(usize::from(channel)));
        stripes.map(|stripe| stripe.rate_bps as f64).sum()
    }

    /// For each tier, what channels are expected to carry to a crowd while it is open.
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
                let segments = segments(&self.stripes, self.tiers[tier]);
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

fn segments(stripes: &[Stripe], open: ChannelSet) -> Vec<Segment> {
    let object = stripes.iter().map(|stripe| stripe.range().end).max().unwrap_or(1);
    let mut segments = BTreeMap::new();
    for stripe in open.iter().map(|channel| stripes[usize::from(channel)]) {
        let share = f64::from(stripe.blocks) / f64::from(object);
        let segment = segments.entry((stripe.first_block, stripe.blocks));
        segment.or_insert(Segment { share, rates: Vec::new() }).rates.push(stripe.rate_bps as f64);
    }
    segments.into_values().collect()
}
