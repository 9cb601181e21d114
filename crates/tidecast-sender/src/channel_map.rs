//! A title's channels: their descriptors, groups and senders.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

use tidecast_wire::catalogue::{Catalogue, Title};
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::{ChannelIndex, EdgeId};

/// The UDP port of every channel.
pub const CHANNEL_PORT: u16 = 4434;
/// A sender and its standbys, so that a channel outlives any seven edges: every minority of up
/// to 16. Each is a source in a console's join, of which Linux allows ten.
const CANDIDATES: usize = 8;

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

    /// The edges that may send a channel, first choice first. A dead edge's channels fall to
    /// different standbys, because the stride varies with the channel.
    pub fn candidates(&self, channel: ChannelIndex) -> impl Iterator<Item = EdgeId> + '_ {
        let senders = &self.title.senders;
        let edges = senders.len().max(1);
        let place = self.title.number as usize + usize::from(channel);
        let others = (edges - 1).max(1);
        (0..senders.len().min(CANDIDATES)).map(move |rank| match rank {
            0 => senders[place % edges],
            _ => senders[(place + 1 + (place / edges + rank - 1) % others) % edges],
        })
    }

    /// The addresses of those candidates that are still in the fleet.
    pub fn sources(&self, channel: ChannelIndex, catalogue: &Catalogue) -> Vec<IpAddr> {
        let mut sources = Vec::new();
        for address in self.candidates(channel).filter_map(|edge| catalogue.edges.get(&edge)) {
            if !sources.contains(&address.ip()) {
                sources.push(address.ip());
            }
        }
        sources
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
