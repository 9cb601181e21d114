//! What nodes say to each other. Times are the sender's own.

use std::net::SocketAddrV4;

use crate::frame::{MAX_PAYLOAD, Malformed};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Fabric;
use crate::address::{Flow, edge_of};
use crate::model::link_tree::Demand;
use crate::model::{Moment, Nanos};

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Message {
    /// Packets that have crossed the shared links on host `origin`, for the first of `hosts`, who relays to the rest.
    Down { origin: u16, hosts: Vec<Destination>, packets: Vec<Downstream> },
    /// Packets that have come up their lines, for an edge on the receiving host.
    Up { sequence: u64, packets: Vec<Upstream> },
    /// Lines on the sending host need these flows under these links, or no longer do.
    Interest { wanted: bool, flows: Vec<(Flow, u32)> },
    /// The sending host is running, and this many of its consoles hear each edge. A slow one has lately been short of CPU.
    Alive { reach: Vec<u32>, slowness: u8 },
    /// What is offered to the sending host's shards of the links.
    Demand(Demand),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Destination {
    pub host: u16,
    pub fitness: Fitness,
    /// How many packets the origin sent it before, so that losses are counted end to end.
    pub sequence: u64,
}

/// How well a host would forward multicast to others, as far as the origin knows. The best is first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Fitness {
    Quick,
    Slow(u8),
    Silent,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Downstream {
    pub from: SocketAddrV4,
    pub to: SocketAddrV4,
    /// When its edge handed it over. An injected packet has no such time.
    pub stamp: Option<Nanos>,
    /// When it reaches the lines under each link that did not lose it.
    pub arrivals: Vec<(u32, Moment)>,
    pub payload: Bytes,
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Upstream {
    pub from: SocketAddrV4,
    pub edge: usize,
    /// The link that it goes up next, or `None` once it is at the edge.
    pub link: Option<u32>,
    pub moment: Moment,
    pub payload: Bytes,
}

impl Downstream {
    /// At least its encoded length.
    pub fn size(&self) -> usize {
        self.payload.len() + 32 + 16 * self.arrivals.len()
    }
}

impl Upstream {
    /// At least its encoded length.
    pub fn size(&self) -> usize {
        self.payload.len() + 32
    }
}

impl Message {
    /// Reads a message for `host`. Every index in what it returns is in range.
    pub fn decode(body: &[u8], fabric: &Fabric, host: usize) -> Result<Self, Malformed> {
        let message = postcard::from_bytes(body).map_err(|_| Malformed::Length)?;
        let is_host = |host: u16| usize::from(host) < fabric.placement.hosts.len();
        let is_link = |link: u32| (link as usize) < fabric.topology.links.len();
        let is_here = |edge: usize| fabric.find_edge(edge) == Some(host);
        let valid = match &message {
            Self::Down { origin, hosts, packets } => {
                is_host(*origin)
                    && hosts.first().is_some_and(|first| usize::from(first.host) == host)
                    && hosts.iter().all(|destination| is_host(destination.host))
                    && packets.iter().all(|packet| {
                        packet.payload.len() <= MAX_PAYLOAD
                            && packet.arrivals.iter().all(|&(link, _)| is_link(link))
                    })
            }
            Self::Up { packets, .. } => packets.iter().all(|packet| {
                packet.payload.len() <= MAX_PAYLOAD
                    && is_here(packet.edge)
                    && packet.link.is_some_and(is_link)
            }),
            Self::Interest { flows, .. } => {
                flows.iter().all(|&(flow, link)| is_link(link) && is_here(edge_of(flow.source)))
            }
            Self::Alive { reach, .. } => reach.len() == fabric.topology.edges,
            Self::Demand(demand) => demand.len() == fabric.topology.links.len(),
        };
        if valid { Ok(message) } else { Err(Malformed::Invalid("message")) }
    }

    /// Passes every time in it through `convert`.
    pub fn rebase(&mut self, convert: impl Fn(Nanos) -> Nanos) {
        let rebase = |moment: &mut Moment| {
            *moment =
                Moment { at: convert(moment.at), held_up: moment.held_up.min(u32::MAX.into()) };
        };
        match self {
            Self::Down { packets, .. } => {
                for packet in packets {
                    packet.stamp = packet.stamp.map(&convert);
                    packet.arrivals.iter_mut().for_each(|(_, moment)| rebase(moment));
                }
            }
            Self::Up { packets, .. } => {
                packets.iter_mut().for_each(|packet| rebase(&mut packet.moment))
            }
            Self::Interest { .. } | Self::Alive { .. } | Self::Demand(_) => {}
        }
    }
}

/// Reads a message between nodes as `host` would, and returns it encoded again. It is public only to be fuzzed.
#[doc(hidden)]
pub fn recode_peer_message(body: &[u8], fabric: &Fabric, host: usize) -> Option<Vec<u8>> {
    postcard::to_stdvec(&Message::decode(body, fabric, host).ok()?).ok()
}
