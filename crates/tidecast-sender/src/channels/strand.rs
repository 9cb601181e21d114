//! Consecutive layers of a channel, which one transmitter sends.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use super::channel_map::ChannelMap;
use tidecast_wire::ids::{ChannelIndex, LayerIndex};

pub(super) struct Strand {
    pub channel_map: Arc<ChannelMap>,
    pub channel: ChannelIndex,
    first: LayerIndex,
    end: AtomicU8,
}

impl Strand {
    pub fn new(
        channel_map: Arc<ChannelMap>,
        channel: ChannelIndex,
        layers: Range<LayerIndex>,
    ) -> Self {
        Self { channel_map, channel, first: layers.start, end: layers.end.into() }
    }

    pub fn layers(&self) -> Range<LayerIndex> {
        self.first..self.end.load(Relaxed)
    }

    pub fn set_end(&self, end: LayerIndex) {
        self.end.store(end, Relaxed);
    }

    pub fn rate_bps(&self) -> u64 {
        rate_bps(&self.channel_map, self.layers())
    }
}

pub(super) fn rate_bps(channel_map: &ChannelMap, layers: Range<LayerIndex>) -> u64 {
    let title = &channel_map.title;
    layers.map(|layer| title.plan.rate_bps(&title.layout, layer)).sum()
}
