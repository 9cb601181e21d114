//! An order to send a channel, in strands, so that a fast channel is not limited to one thread.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use super::channel_map::ChannelMap;
use super::transmitter::Transmitters;
use tidecast_wire::ids::{ChannelIndex, LayerIndex};

/// A strand takes layers until it has this rate. With no segmentation offload, and a bridge to
/// cross, that is a quarter of a core.
const STRAND_BPS: u64 = 200_000_000;

/// The channel stops when its election drops this.
pub(super) struct Transmission {
    channel_map: Arc<ChannelMap>,
    channel: ChannelIndex,
    strands: Vec<Arc<Strand>>,
}

/// Consecutive layers of a channel, which one transmitter sends.
pub(super) struct Strand {
    pub channel_map: Arc<ChannelMap>,
    pub channel: ChannelIndex,
    first: LayerIndex,
    end: AtomicU8,
}

impl Transmission {
    /// It has no layers yet.
    pub fn new(channel_map: Arc<ChannelMap>, channel: ChannelIndex) -> Self {
        Self { channel_map, channel, strands: Vec::new() }
    }

    /// Sends so many of the channel's first layers. One that goes on stays with its transmitter.
    pub fn set_layers(&mut self, layers: u8, transmitters: &Transmitters) {
        let layers = layers.min(self.channel_map.title.plan.layers.len() as u8);
        let (mut first, mut count) = (0, 0);
        while first < layers {
            let is_full = |end: &u8| rate_bps(&self.channel_map, first..*end) >= STRAND_BPS;
            let end = (first + 1..layers).find(is_full).unwrap_or(layers);
            if let Some(strand) = self.strands.get(count) {
                strand.end.store(end, Relaxed);
            } else {
                let (channel_map, channel) = (self.channel_map.clone(), self.channel);
                let strand = Arc::new(Strand { channel_map, channel, first, end: end.into() });
                transmitters.assign(self.strands.push_mut(strand));
            }
            (first, count) = (end, count + 1);
        }
        self.strands.truncate(count);
    }
}

impl Strand {
    pub fn layers(&self) -> Range<LayerIndex> {
        self.first..self.end.load(Relaxed)
    }

    pub fn rate_bps(&self) -> u64 {
        rate_bps(&self.channel_map, self.layers())
    }
}

fn rate_bps(channel_map: &ChannelMap, layers: Range<LayerIndex>) -> u64 {
    let title = &channel_map.title;
    layers.map(|layer| title.plan.rate_bps(&title.layout, layer)).sum()
}
