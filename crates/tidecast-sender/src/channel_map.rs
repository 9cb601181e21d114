//! A title's channels: their descriptors and groups.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

use tidecast_wire::catalogue::Title;
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::ChannelIndex;

/// The UDP port of every channel.
pub const CHANNEL_PORT: u16 = 4434;

/// What every edge derives from a title.
pub(super) struct ChannelMap {
    pub title: Arc<Title>,
    descriptors: Vec<Descriptor>,
}

impl ChannelMap {
    pub fn new(title: &Arc<Title>) -> Self {
        let channels = 0..title.stripes.len() as ChannelIndex;
        let descriptors = channels.map(|channel| Descriptor::new(title, channel)).collect();
        Self { title: title.clone(), descriptors }
    }

    pub fn descriptor(&self, channel: ChannelIndex) -> &Descriptor {
        &self.descriptors[usize::from(channel)]
    }

    /// The channel's group in the SSM range of `source`'s family (RFC 4607, section 1).
    pub fn group(&self, channel: ChannelIndex, source: IpAddr) -> SocketAddr {
        // 232.0.0.x is reserved. Titles that share groups are told apart by channel ID.
        let low = ((1 + self.title.number % 0xffff) << 8) | u32::from(channel);
        let group: IpAddr = match source {
            IpAddr::V4(_) => Ipv4Addr::from_bits((232 << 24) | low).into(),
            IpAddr::V6(_) => {
                Ipv6Addr::from_bits((0xff3e << 112) | 0x8000_0000 | u128::from(low)).into()
            }
        };
        SocketAddr::new(group, CHANNEL_PORT)
    }
}
