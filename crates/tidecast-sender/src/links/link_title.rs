//! One title's consoles below one link: this edge's, and the other edges'.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::catalogue::{LayerIndex, MAX_CHANNELS, MAX_LAYERS};
use tidecast_wire::crowding::Sample;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::layer_set::LayerSet;
use tidecast_wire::time::Time;

use super::claims::{Claims, Member};
use super::division::Opening;
use super::histogram::Histogram;
use super::title_cost::{Demand, TitleCost};
use super::usage::TitleUsage;
use crate::base::tally::Tally;

/// A layer may stay on the link for this long after its last member has been told to leave it.
const LINGERING: Duration = Duration::from_millis(2200);

pub(super) struct LinkTitle {
    pub cost: Arc<TitleCost>,
    /// This edge's consoles, by the layers that they want and by the highest of each channel that they may be on.
    wanted: Tally,
    flowing: Histogram,
    crowd: u32,
    pub by_unicast: u32,
    lines_bps: u64,
    claims: Claims,
    /// How many hold each layer of each channel.
    holders: Histogram,
    /// What all the edges' consoles have lately had on the link, oldest first.
    recent: Vec<Spell>,
    /// Whether other edges were last told of any.
    pub is_told: bool,
    /// Each with when it ends.
    pub others: BTreeMap<EdgeId, (Time, (TitleUsage, Claims))>,
    /// What is open, and the gaps in that. It is set while this edge has consoles of the title.
    pub opening: Option<(Opening, LayerSet)>,
    /// The layers of its first channel that are open, or will be once there is room.
    pub chosen: LayerSet,
}

/// A time in which the same layers of each channel were held.
struct Spell {
    held: Vec<LayerSet>,
    ended: Time,
}

impl LinkTitle {
    pub fn new(cost: Arc<TitleCost>) -> Self {
        let (wanted, flowing, crowd, lines_bps, claims, is_told, others, opening) =
            Default::default();
        let (holders, recent, by_unicast, chosen) = Default::default();
        Self {
            cost,
            by_unicast,
            holders,
            recent,
            wanted,
            flowing,
            crowd,
            lines_bps,
            claims,
            is_told,
            others,
            opening,
            chosen,
        }
    }

    pub fn has_consoles(&self) -> bool {
        self.wanted.consoles() > 0
    }

    /// Counts a console if `by` is 1, and takes it back if it is -1.
    pub fn change(&mut self, part: &TitleUsage, member: &Member, by: i64) {
        let change = if by > 0 { Tally::add } else { Tally::remove };
        change(&mut self.wanted, part.wanted);
        for (channel, layers) in (0..).zip(part.flowing).filter(|it| it.1 > 0) {
            self.flowing.change(place(channel, layers - 1), by);
        }
        self.crowd = self.crowd.saturating_add_signed(by as i32 * part.crowd as i32);
        self.by_unicast = self.by_unicast.saturating_add_signed(by as i32 * part.by_unicast as i32);
        self.lines_bps = self.lines_bps.saturating_add_signed(by * part.lines_bps as i64);
        self.claims.change(member, by);
        for layer in member.held.iter() {
            self.holders.change(place(member.channel, layer), by);
        }
    }

    pub fn fastest_line(&self) -> Option<u8> {
        let others = self.others.values().map(|(_, (_, claims))| claims);
        others.chain([&self.claims]).filter_map(|claims| claims.fastest_line).max()
    }

    pub fn note_held(&mut self, now: Time, held: &[LayerSet]) {
        self.recent.last_mut().into_iter().for_each(|last| last.ended = now);
        self.recent.retain(|it| now - it.ended < 2 * LINGERING);
        if self.recent.last().is_none_or(|last| last.held != held) {
            self.recent.push(Spell { held: held.to_vec(), ended: now });
        }
    }

    /// Returns what a sample says of the layers that may be on the link. They count as held from now
    /// on, as word of that from the witness's edge may come after its sample.
    pub fn note_sample(&mut self, now: Time, sample: Sample) -> Sample {
        let channel = usize::from(sample.channel);
        let open = match channel {
            0 => self.others.values().fold(self.open(), |all, it| all | it.1.1.open_now),
            _ => LayerSet::first(self.cost.layers()),
        };
        let layers = sample.layers & (open | self.flowing(now, channel));
        let missed = sample.by_layer().filter(|it| layers.contains(it.0)).map(|it| it.1).collect();
        let mut held = self.recent.last().map(|it| it.held.clone()).unwrap_or_default();
        if let Some(own) = held.get_mut(channel) {
            *own = *own | layers;
            self.note_held(now, &held);
        }
        Sample { layers, missed, ..sample }
    }

    /// The layers of a channel that may be on the link, as leaves can be slow.
    pub fn flowing(&self, now: Time, channel: usize) -> LayerSet {
        let Some((latest, earlier)) = self.recent.split_last() else { return LayerSet::NONE };
        let held = |it: &Spell| it.held.get(channel).copied().unwrap_or_default();
        let lately = earlier.iter().filter(|it| now - it.ended < LINGERING).map(held);
        lately.fold(held(latest), |union, set| union | set)
    }

    /// The layers of its first channel that this edge has open.
    pub fn open(&self) -> LayerSet {
        self.opening
            .map_or(LayerSet::NONE, |(opening, gaps)| LayerSet::first(opening[0]).without(gaps))
    }

    /// The rate of the layers that its members held at that time, or last did.
    pub fn held_bps(&self, at: Time) -> f64 {
        let spell = self.recent.iter().find(|it| it.ended >= at).or(self.recent.last());
        spell.into_iter().flat_map(|it| &it.held).map(|layers| self.cost.rate(*layers)).sum()
    }

    /// The rate of the layers that may have been on the link at any time since then.
    pub fn most_bps_since(&self, since: Time) -> f64 {
        (0..MAX_CHANNELS).map(|channel| self.cost.rate(self.flowing(since, channel))).sum()
    }

    pub fn own(&self) -> (TitleUsage, Claims) {
        let mut flowing = Opening::default();
        for (channel, layer) in places(&self.flowing) {
            flowing[channel] = layer + 1;
        }
        let usage = TitleUsage {
            crowd: self.crowd,
            by_unicast: self.by_unicast,
            wanted: self.wanted.most(),
            flowing,
            lines_bps: self.lines_bps,
        };
        let mut claims = self.claims.clone();
        claims.open_now = self.open() & LayerSet::first(usage.wanted);
        claims.open = self.chosen & LayerSet::first(usage.wanted);
        for (channel, layer) in places(&self.holders) {
            claims.held.resize(channel + 1, LayerSet::NONE);
            claims.held[channel] = claims.held[channel].with(layer);
        }
        (usage, claims)
    }

    pub fn demand(&self) -> Demand {
        let (mut usage, mut claims) = self.own();
        for (_, other) in self.others.values() {
            usage.add(&other.0);
            claims.add(&other.1);
        }
        Demand { cost: self.cost.clone(), usage, claims }
    }
}

/// The bucket for a layer of a channel.
fn place(channel: u8, layer: LayerIndex) -> u8 {
    channel * MAX_LAYERS as u8 + layer
}

/// The channel and the layer of each such bucket that has something, in order.
fn places(counts: &Histogram) -> impl Iterator<Item = (usize, LayerIndex)> {
    counts.iter().map(|(place, _)| (usize::from(place) / MAX_LAYERS, place % MAX_LAYERS as u8))
}
