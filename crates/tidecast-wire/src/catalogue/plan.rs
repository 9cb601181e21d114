//! A title's channels and their layers.

use std::ops::Range;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::EPOCH_LENGTH;
use super::layers::TRUNKS;
use crate::code::{Coding, Generation};
use crate::ids::{ChannelIndex, LayerIndex};
use crate::layout::Layout;

/// The most channels that a title can have.
pub const MAX_CHANNELS: usize = 16;
/// The most layers that a channel can have.
pub const MAX_LAYERS: usize = 16;
/// The most packets that a layer sends in an epoch, which is about 70 Gbit/s. Keys of one phase
/// then lie far less than 2^31 packets apart, so a four-byte number tells them apart.
pub(super) const MAX_PACKETS: u32 = 1 << 26;

/// What a title's channels carry, and how fast. An empty plan means unicast only.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Plan {
    /// The packets that each layer sends in an epoch. Every channel has these layers.
    #[n(0)]
    pub layers: Vec<u32>,
    /// The generations that each channel covers. The first covers them all, as do any sweeps,
    /// which come last. The others are the title's parts.
    #[n(1)]
    pub channels: Vec<Range<Generation>>,
    /// How long each of its [sweeps](crate::sweep) stays on a generation, if it has any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[n(2)]
    pub dwell_ms: Option<Vec<u32>>,
    /// How its first channel stays on each generation, unless every row is of the next.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[n(3)]
    pub short_dwell: Option<ShortDwell>,
}

/// The lower layers of a large title's first channel stay together on each generation for a moment.
/// A console then gets a generation's rows in bursts, which a slow disk can write in one piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct ShortDwell {
    /// How long that is.
    #[n(0)]
    pub millis: u16,
    /// How many layers do so.
    #[n(1)]
    pub layers: LayerIndex,
}

/// Why a plan can't be followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    /// It has too many channels, or layers and no channel.
    #[error("a title has 1 to {MAX_CHANNELS} channels, and this one has {0}")]
    Channels(usize),
    /// It has too many layers, or channels and no layer.
    #[error("a channel has 1 to {MAX_LAYERS} layers, and this one has {0}")]
    Layers(usize),
    /// A layer is silent, or too fast.
    #[error("a layer sends 1 to {MAX_PACKETS} packets in an epoch, and one sends {0}")]
    Rate(u32),
    /// The first channel does not cover the object, or the parts don't cover it exactly once.
    #[error("the channels don't cover the object's generations")]
    Coverage,
    /// It has a dwell of no length, or one and no sweep.
    #[error("a dwell needs a sweep, and lasts a millisecond at least")]
    Dwell,
    /// Its short dwell has no length, or version 0.6 could be offered it.
    #[error("a short dwell needs a title with long runs, and lasts a millisecond at least")]
    ShortDwell,
}

impl Plan {
    /// Checks all that a [`Schedule`](crate::schedule::Schedule) relies on.
    pub fn check(&self, layout: &Layout) -> Result<(), PlanError> {
        if *self == Self::default() {
            return Ok(());
        }
        if !(1..=MAX_CHANNELS).contains(&self.channels.len()) {
            return Err(PlanError::Channels(self.channels.len()));
        }
        if !(1..=MAX_LAYERS).contains(&self.layers.len()) {
            return Err(PlanError::Layers(self.layers.len()));
        }
        if let Some(&packets) = self.layers.iter().find(|n| !(1..=MAX_PACKETS).contains(n)) {
            return Err(PlanError::Rate(packets));
        }
        let generations = Coding::new(layout).generations();
        let covers = |ranges: &[Range<Generation>]| {
            let follow = |end, range: &Range<Generation>| {
                (range.start == end && !range.is_empty()).then_some(range.end)
            };
            ranges.iter().try_fold(0, follow) == Some(generations)
        };
        let is_whole = |it: ChannelIndex| self.channels[usize::from(it)] == self.channels[0];
        let fits = |dwells: &Vec<u32>| {
            (1..self.channels.len()).contains(&dwells.len()) && !dwells.contains(&0)
        };
        if !self.dwell_ms.as_ref().is_none_or(fits) || !self.sweeps().all(is_whole) {
            return Err(PlanError::Dwell);
        }
        if self.short_dwell.is_some_and(|it| it.millis == 0 || !layout.has_long_runs()) {
            return Err(PlanError::ShortDwell);
        }
        let (whole, parts) = self.channels[..self.parts().end.into()].split_at(1);
        if covers(whole) && (parts.is_empty() || covers(parts)) {
            Ok(())
        } else {
            Err(PlanError::Coverage)
        }
    }

    /// How many of its channels are for a console that can follow at most so many. Parts are no
    /// use unless it has them all.
    pub fn channels_within(&self, most: u8) -> usize {
        let most = usize::from(most);
        if self.channels.len() > most { most.min(1) } else { self.channels.len() }
    }

    /// The plan as such a console is told it.
    pub fn within(&self, most: u8) -> Self {
        let channels = self.channels[..self.channels_within(most)].to_vec();
        if channels.is_empty() {
            return Self::default();
        }
        let dwell_ms = self.dwell_ms.clone().filter(|_| channels.len() > 1);
        Self { layers: self.layers.clone(), channels, dwell_ms, short_dwell: self.short_dwell }
    }

    /// The channels that are parts.
    pub fn parts(&self) -> Range<ChannelIndex> {
        1..self.sweeps().start
    }

    /// The channels that are sweeps.
    pub fn sweeps(&self) -> Range<ChannelIndex> {
        let dwells = self.dwell_ms.as_ref().map_or(0, Vec::len);
        let count = dwells.min(self.channels.len().saturating_sub(1));
        (self.channels.len() - count) as ChannelIndex..self.channels.len() as ChannelIndex
    }

    /// How many multicast groups it takes: one for each layer of each channel.
    pub fn groups(&self) -> usize {
        self.channels.len() * self.layers.len()
    }

    /// How many layers are not the spare, which is a last one that follows the equal trunks.
    pub fn ordinary_layers(&self) -> LayerIndex {
        let has_spare = self.layers.split_last().is_some_and(|(last, others)| {
            let trunks = others.last_chunk::<TRUNKS>();
            trunks.is_some_and(|trunks| *trunks == [trunks[0]; TRUNKS] && trunks[0] < *last)
        });
        self.layers.len() as LayerIndex - LayerIndex::from(has_spare)
    }

    /// A layer's rate, in whole IPv4 packets.
    pub fn rate_bps(&self, layout: &Layout, layer: LayerIndex) -> u64 {
        u64::from(self.layers[usize::from(layer)]) * layout.packet_bits() / EPOCH_LENGTH.as_secs()
    }

    /// The rate of a channel's first `layers` together, or of all that it has.
    pub fn prefix_bps(&self, layout: &Layout, layers: u8) -> u64 {
        (0..layers).take(self.layers.len()).map(|layer| self.rate_bps(layout, layer)).sum()
    }
}
