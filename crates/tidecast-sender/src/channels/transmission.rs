//! An order to send a channel, in strands, so that a fast channel is not limited to one thread.

use std::sync::Arc;

use super::channel_map::ChannelMap;
use super::strand::{Strand, rate_bps};
use super::transmitter::Transmitters;
use tidecast_wire::ids::ChannelIndex;

/// A strand takes layers until it has this rate. With no segmentation offload, and a bridge to
/// cross, that is a quarter of a core.
const STRAND_BPS: u64 = 200_000_000;

/// The channel stops when its election drops this.
pub(super) struct Transmission {
    channel_map: Arc<ChannelMap>,
    channel: ChannelIndex,
    strands: Vec<Arc<Strand>>,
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
                strand.set_end(end);
            } else {
                let strand =
                    Arc::new(Strand::new(self.channel_map.clone(), self.channel, first..end));
                transmitters.assign(self.strands.push_mut(strand));
            }
            (first, count) = (end, count + 1);
        }
        self.strands.truncate(count);
    }
}
