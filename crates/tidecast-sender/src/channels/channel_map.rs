//! A title's channels: their descriptors and groups.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use tidecast_wire::catalogue::Title;
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::ChannelIndex;

/// The UDP port of every channel.
pub const CHANNEL_PORT: u16 = 4434;

/// What every edge derives from a title.
pub(crate) struct ChannelMap {
    pub title: Arc<Title>,
    descriptors: Vec<Descriptor>,
}

impl ChannelMap {
    pub fn new(title: &Arc<Title>) -> Self {
        let channels = 0..title.plan.channels.len() as ChannelIndex;
        let descriptors = channels.map(|channel| Descriptor::new(title, channel)).collect();
        Self { title: title.clone(), descriptors }
    }

    pub fn descriptor(&self, channel: ChannelIndex) -> &Descriptor {
        &self.descriptors[usize::from(channel)]
    }

    /// Where the channel's first layer goes, when it comes from an address like `source`.
    pub fn group(&self, channel: ChannelIndex, source: IpAddr) -> SocketAddr {
        SocketAddr::new(self.title.group(channel, source), CHANNEL_PORT)
    }
}
