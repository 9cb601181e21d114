//! Reading frames from edges, consoles and other nodes. Anything malformed is dropped and counted.

use std::net::{SocketAddr, UdpSocket};

use crate::frame::{Header, Join, Kind, Malformed, Packets, Party, nanos_now};
use bytes::Bytes;
use rustix::buffer::spare_capacity;
use rustix::net::{RecvFlags, recvfrom};
use tidecast_net::udp::MAX_DATAGRAM;

use super::{INTEREST_LIFE, Switch, start_up};
use crate::address::{Flow, edge_address_v4, edge_of};
use crate::model::Nanos;
use crate::node::batch::{Arrival, Origin};
use crate::node::message::{Downstream, Message, Upstream};

const FRAMES_PER_SOCKET: usize = 128;
/// Keeps a batch small enough to be pooled. Larger ones cost page faults, so a switch that had
/// fallen behind would slow down and never catch up.
const BYTES_PER_SOCKET: usize = 400_000;
const BYTES_FROM_HOSTS: usize = 2_000_000;

impl Switch {
    /// Reads a bounded number of frames, and returns whether more may be waiting.
    pub fn read(&mut self, socket: &UdpSocket) -> bool {
        let full = self.batch.bytes.len() + BYTES_PER_SOCKET;
        let earlier = self.batch.packets.len();
        for _ in 0..FRAMES_PER_SOCKET {
            let (start, listed) = (self.batch.bytes.len(), self.batch.packets.len());
            self.batch.bytes.reserve(MAX_DATAGRAM);
            let Ok((_, _, from)) =
                recvfrom(socket, spare_capacity(&mut self.batch.bytes), RecvFlags::empty())
            else {
                return false;
            };
            let from = from.and_then(|from| from.try_into().ok()).ok_or(Malformed::Foreign);
            self.health.malformed +=
                u64::from(from.and_then(|from| self.take_frame(start, from)).is_err());
            if self.batch.packets.len() == listed {
                self.batch.bytes.truncate(start);
            } else if self.batch.bytes.len() >= full {
                break;
            }
        }
        let mut read = self.batch.packets[earlier..].iter();
        let last = read.rfind(|it| it.origin == Origin::LocalEdge && it.to.ip().is_multicast());
        self.unread_from = last.map(|it| it.stamp).into_iter().chain(self.unread_from).min();
        true
    }

    /// Reads a bounded amount from other hosts, and returns whether more may be waiting.
    pub fn read_wires(&mut self) -> bool {
        let full = self.batch.bytes.len() + BYTES_FROM_HOSTS;
        for _ in 0..FRAMES_PER_SOCKET {
            let Some((host, frame)) = self.wires.receive() else { return false };
            let now = nanos_now();
            match self.peers.receive(host, &frame, now) {
                Ok(messages) => {
                    messages.into_iter().for_each(|it| self.take_message(host, it, now))
                }
                Err(_) => self.health.malformed += 1,
            }
            if self.batch.bytes.len() >= full {
                break;
            }
        }
        true
    }

    /// Takes the frame that the batch's bytes hold from `start` on.
    fn take_frame(&mut self, start: usize, from: SocketAddr) -> Result<(), Malformed> {
        let (frame, now) = (&self.batch.bytes[start..], nanos_now());
        let header = Header::decode(frame, self.fabric.id)?;
        match header.party {
            // Edges and consoles share this host, and so its clock.
            _ if !from.ip().is_loopback() || header.sent > now => Err(Malformed::Foreign),
            Party::Console(line) => self.take_from_console(start, line, from, &header, now),
            Party::Edge { address, .. } | Party::Sender(address)
                if self.fabric.find_edge(edge_of(address)) == Some(self.host) =>
            {
                self.take_from_edge(start, edge_of(address), from, &header, now)
            }
            _ => Err(Malformed::Invalid("sender")),
        }
    }

    fn take_from_edge(
        &mut self,
        start: usize,
        edge: usize,
        from: SocketAddr,
        header: &Header,
        now: Nanos,
    ) -> Result<(), Malformed> {
        match (header.kind, header.party) {
            (Kind::Packets, _) => {
                let mut packets = Packets::check(&self.batch.bytes[start..])?;
                self.edges.heard(header, packets.remaining());
                self.health.note_lag(now - header.sent, packets.remaining());
                while let Some((entry, payload)) = packets.next(&self.batch.bytes[start..]) {
                    let payload = start + payload.start..start + payload.end;
                    self.batch.list(
                        [edge_address_v4(edge), entry.address],
                        header.sent,
                        Origin::LocalEdge,
                        payload,
                    );
                }
            }
            (Kind::Joins, Party::Edge { shard, shards, .. }) => {
                self.edges.heard(header, 0);
                self.edges.attach(edge, (shard, shards), from, header);
            }
            (Kind::Goodbye, _) => {
                self.edges.heard(header, 0);
                self.edges.goodbye(header.session);
            }
            _ => return Err(Malformed::Invalid("kind")),
        }
        Ok(())
    }

    fn take_from_console(
        &mut self,
        start: usize,
        line: u32,
        from: SocketAddr,
        header: &Header,
        now: Nanos,
    ) -> Result<(), Malformed> {
        let frame = &self.batch.bytes[start..];
        match header.kind {
            Kind::Joins => self.consoles.joins(line, from, header, Join::decode_all(frame)?)?,
            Kind::Goodbye => {
                self.consoles.heard(header, 0);
                self.consoles.detach(header.session, header.sent);
            }
            Kind::Packets => {
                let mut packets = Packets::check(frame)?;
                let home = self
                    .consoles
                    .heard(header, packets.remaining())
                    .ok_or(Malformed::Invalid("session"))?;
                self.health.note_lag(now - header.sent, packets.remaining());
                while let Some((entry, payload)) = packets.next(frame) {
                    let edge = edge_of(*entry.address.ip());
                    if self.fabric.find_edge(edge).is_none() {
                        self.health.unroutable += 1;
                    } else if let Some((from, link, moment)) =
                        self.consoles.send_up(home, header.sent, payload.len())
                    {
                        let payload = Bytes::copy_from_slice(&frame[payload]);
                        let packet = Upstream { from, edge, link: Some(link), moment, payload };
                        start_up(&mut self.upstream, &self.fabric, packet);
                    }
                }
            }
            Kind::Peer => return Err(Malformed::Invalid("kind")),
        }
        Ok(())
    }

    fn take_message(&mut self, from: usize, message: Message, now: Nanos) {
        match message {
            Message::Down(packets) => {
                for Downstream { from, to, stamp, arrivals, payload, .. } in packets {
                    if let Some(stamp) = stamp.filter(|_| to.ip().is_multicast()) {
                        self.consoles.group_stats.packet(Flow::of(from, to), stamp);
                    }
                    if let Some((_, first)) = arrivals.first() {
                        self.health.note_lag(now.saturating_sub(first.at), 1);
                    }
                    let packet = self.batch.add([from, to], now, Origin::Peer, &payload);
                    let line = self.fabric.directory().line_at(*to.ip());
                    for (link, moment) in arrivals {
                        let arrival = Arrival { link, packet, moment };
                        if !line.is_some_and(|line| self.summarised.take_unicast(line, arrival)) {
                            self.batch.arrivals.push(arrival);
                        }
                    }
                }
            }
            Message::Tallies(report) => {
                self.summarised.take_tallies(from, report, &mut self.consoles.group_stats)
            }
            Message::Up(packets) => {
                packets.into_iter().for_each(|packet| self.upstream.add(packet.moment.at, packet));
            }
            Message::Interest { form, wanted: true, flows } => {
                flows.into_iter().for_each(|(flow, link)| {
                    self.subscriptions.add(flow, (form, from, link), now + INTEREST_LIFE)
                });
            }
            Message::Interest { form, wanted: false, flows } => {
                flows
                    .into_iter()
                    .for_each(|(flow, link)| self.subscriptions.remove(flow, (form, from, link)));
            }
            Message::Keys(_) | Message::Alive { .. } | Message::Demand(_) => {}
        }
    }
}
