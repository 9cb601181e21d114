//! What nodes say to each other. Times are the sender's own.

use std::net::SocketAddrV4;

use crate::frame::{MAX_PAYLOAD, Malformed};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::subscribers::Form;
use crate::Fabric;
use crate::address::{Flow, edge_of};
use crate::model::link_tree::Demand;
use crate::model::{Moment, Nanos};
use crate::summary::TallyReport;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Message {
    /// Packets that have crossed the shared links.
    Down(Vec<Downstream>),
    /// The same in tallies.
    Tallies(TallyReport),
    /// Packets that have come up their lines, for an edge on the receiving host.
    Up(Vec<Upstream>),
    /// Lines on the sending host need these flows under these links, or no longer do.
    Interest { form: Form, wanted: bool, flows: Vec<(Flow, u32)> },
    /// What is needed to restore the [stubs](crate::Stubs) that follow.
    Keys(Bytes),
    /// The sending host is running, and this many of its consoles hear each edge.
    Alive { reach: Vec<u32> },
    /// What is offered to the sending host's shards of the links.
    Demand(Demand),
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
    pub is_stub: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Upstream {
    pub from: SocketAddrV4,
    pub edge: usize,
    /// The link that it goes up next, or `None` once it is at the edge.
    pub link: Option<u32>,
    pub moment: Moment,
    pub payload: Bytes,
}

impl Message {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("messages always encode").into()
    }

    /// Reads messages for `host`. Every index in what it returns is in range.
    pub fn decode_all(
        mut body: &[u8],
        fabric: &Fabric,
        host: usize,
    ) -> Result<Vec<Self>, Malformed> {
        let mut messages = Vec::new();
        while !body.is_empty() {
            let message: Self;
            (message, body) = postcard::take_from_bytes(body).map_err(|_| Malformed::Length)?;
            if !message.is_valid(fabric, host) {
                return Err(Malformed::Invalid("message"));
            }
            messages.push(message);
        }
        Ok(messages)
    }

    /// How many packets its loss would count as.
    pub fn packets(&self) -> u64 {
        match self {
            Self::Down(packets) => packets.len() as u64,
            Self::Up(packets) => packets.len() as u64,
            Self::Tallies(report) => report.flows.len() as u64,
            Self::Interest { .. } | Self::Keys(_) | Self::Alive { .. } | Self::Demand(_) => 0,
        }
    }

    fn is_valid(&self, fabric: &Fabric, host: usize) -> bool {
        let is_link = |link: u32| (link as usize) < fabric.topology.packet_links();
        let is_here = |edge: usize| fabric.find_edge(edge) == Some(host);
        match self {
            Self::Down(packets) => packets.iter().all(|packet| {
                packet.payload.len() <= MAX_PAYLOAD
                    && packet.arrivals.iter().all(|&(link, _)| is_link(link))
            }),
            Self::Tallies(report) => {
                report.flows.iter().all(|it| it.witness.len().max(it.payload.into()) <= MAX_PAYLOAD)
            }
            Self::Up(packets) => packets.iter().all(|packet| {
                packet.payload.len() <= MAX_PAYLOAD
                    && is_here(packet.edge)
                    && packet.link.is_some_and(is_link)
            }),
            Self::Interest { flows, .. } => {
                flows.iter().all(|&(flow, link)| is_link(link) && is_here(edge_of(flow.source)))
            }
            Self::Keys(_) => true,
            Self::Alive { reach, .. } => reach.len() == fabric.topology.edges,
            Self::Demand(demand) => demand.len() == fabric.topology.packet_links(),
        }
    }

    /// Passes every time in it through `convert`.
    pub fn rebase(&mut self, convert: impl Fn(Nanos) -> Nanos) {
        let rebase = |moment: &mut Moment| {
            *moment =
                Moment { at: convert(moment.at), held_up: moment.held_up.min(u32::MAX.into()) };
        };
        match self {
            Self::Down(packets) => {
                for packet in packets {
                    packet.stamp = packet.stamp.map(&convert);
                    packet.arrivals.iter_mut().for_each(|(_, moment)| rebase(moment));
                }
            }
            Self::Up(packets) => packets.iter_mut().for_each(|packet| rebase(&mut packet.moment)),
            Self::Tallies(report) => {
                report.flows.iter_mut().for_each(|flow| flow.stamp = convert(flow.stamp))
            }
            Self::Interest { .. } | Self::Keys(_) | Self::Alive { .. } | Self::Demand(_) => {}
        }
    }
}

/// Reads messages between nodes as `host` would, and returns them encoded again. It is public only to be fuzzed.
#[doc(hidden)]
pub fn recode_peer_message(body: &[u8], fabric: &Fabric, host: usize) -> Option<Vec<u8>> {
    Some(Message::decode_all(body, fabric, host).ok()?.iter().flat_map(Message::encode).collect())
}
