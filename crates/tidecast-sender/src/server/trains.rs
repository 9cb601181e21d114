//! Sends the trains of packets that consoles measure their lines with.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::net::SocketAddr;
use std::time::Duration;

use tidecast_quic::Transmit;
use tidecast_wire::layout::Layout;
use tidecast_wire::pacer::time_to_send;
use tidecast_wire::probe::{MOST_LINES, Probe, ProbePacket};
use tidecast_wire::time::Time;

use crate::SessionId;

/// One connection's trains may take one part in this many of its object, and this many packets more.
const OBJECT_PARTS: u64 = 20;
const SPARE_PACKETS: u64 = 512;
/// A train lasts no longer than this.
const LONGEST: Duration = Duration::from_secs(2);
/// Packets that are due within this long go together, up to what one batched send takes.
const BATCH: Duration = Duration::from_micros(500);
const BATCH_BYTES: usize = 60_000;

/// What one connection may still be sent.
pub(super) struct TrainAllowance {
    layout: Layout,
    fastest_line_bps: u64,
    packets: u64,
    has_had_train: bool,
}

#[derive(Default)]
pub(super) struct Trains {
    running: BTreeMap<SessionId, Train>,
    /// Entries that are not their train's `due` are stale.
    timers: BinaryHeap<Reverse<(Time, SessionId)>>,
}

pub(super) struct Train {
    to: SocketAddr,
    token: u64,
    packets: u32,
    packet_len: usize,
    /// How far apart its first `head` packets go, and the rest.
    head: u32,
    head_spacing: Duration,
    spacing: Duration,
    sent: u32,
    began: Option<Time>,
    due: Time,
}

impl TrainAllowance {
    pub fn new(layout: Layout, fastest_line_bps: u64) -> Self {
        let packets = layout.length() / layout.symbol_size() as u64 / OBJECT_PARTS + SPARE_PACKETS;
        Self { layout, fastest_line_bps, packets, has_had_train: false }
    }

    /// The train for a probe from a validated address. It has one short packet if the probe is past a
    /// limit, or if the links can't `afford` its bits, knowing whether it is the connection's first.
    pub fn admit(
        &mut self,
        probe: Probe,
        to: SocketAddr,
        afford: impl FnOnce(u64, bool) -> bool,
    ) -> Option<Train> {
        let Self { layout, fastest_line_bps, .. } = *self;
        if self.packets == 0 {
            return None;
        }
        let most_bps = fastest_line_bps.saturating_mul(MOST_LINES).max(1);
        let spacing = time_to_send(layout.packet_bits(), probe.rate_bps.clamp(1, most_bps));
        let fits = (2..=self.packets).contains(&probe.packets.into())
            && spacing.saturating_mul(probe.packets) <= LONGEST
            && afford(u64::from(probe.packets) * layout.packet_bits(), !self.has_had_train);
        let packets = if fits { probe.packets } else { 1 };
        self.packets -= u64::from(packets);
        let packet_len = if fits { layout.packet_len() } else { ProbePacket::LEAST_LEN };
        self.has_had_train |= fits;
        let token = probe.token;
        Some(Train {
            to,
            token,
            packets,
            packet_len,
            head: probe.head,
            head_spacing: time_to_send(layout.packet_bits(), most_bps),
            spacing,
            sent: 0,
            began: None,
            due: Time::default(),
        })
    }
}

impl Trains {
    /// Starts a session's train, in place of any that it has running.
    pub fn start(&mut self, session_id: SessionId, train: Train) {
        self.timers.push(Reverse((train.due, session_id)));
        self.running.insert(session_id, train);
    }

    pub fn stop(&mut self, session_id: SessionId) {
        self.running.remove(&session_id);
    }

    pub fn due(&self) -> Option<Time> {
        self.timers.peek().map(|next| next.0.0)
    }

    /// Puts the next packets that are due in `buffer`.
    pub fn poll_transmit(&mut self, now: Time, buffer: &mut Vec<u8>) -> Option<Transmit> {
        while self.due()? <= now {
            let Reverse((due, session_id)) = self.timers.pop()?;
            let Some(train) = self.running.get_mut(&session_id).filter(|train| train.due == due)
            else {
                continue;
            };
            let transmit = train.transmit(now, buffer);
            if train.sent == train.packets {
                self.running.remove(&session_id);
            } else {
                self.timers.push(Reverse((train.due, session_id)));
            }
            return Some(transmit);
        }
        None
    }
}

impl Train {
    /// The longest that it takes, unless it is the one packet that declines a probe.
    pub fn length(&self) -> Option<Duration> {
        (self.packets > 1).then(|| self.spacing * self.packets)
    }

    fn transmit(&mut self, now: Time, buffer: &mut Vec<u8>) -> Transmit {
        let began = *self.began.get_or_insert(now);
        let sent_micros = (now - began).as_micros() as u32;
        buffer.clear();
        while self.sent < self.packets
            && self.due <= now + BATCH
            && buffer.len() + self.packet_len <= BATCH_BYTES
        {
            let is_last = self.sent + 1 == self.packets;
            ProbePacket { token: self.token, index: self.sent, is_last, sent_micros }
                .encode(self.packet_len, buffer);
            self.sent += 1;
            let head = self.head.min(self.sent);
            self.due = began + self.head_spacing * head + self.spacing * (self.sent - head);
        }
        Transmit { to: self.to, segment_size: self.packet_len }
    }
}

#[cfg(test)]
mod tests {
    use tidecast_wire::ids::ObjectId;

    use super::*;

    const HOME: SocketAddr =
        SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 9);
    const FASTEST: u64 = 10_000_000;

    fn layout() -> Layout {
        Layout::new(ObjectId([0; 32]), 1 << 20, 14).unwrap()
    }

    fn probe(packets: u32) -> Probe {
        Probe { token: 7, packets, rate_bps: u64::MAX, head: 0 }
    }

    fn packets_of(probe: Probe) -> Vec<ProbePacket> {
        let (mut trains, mut buffer, mut packets) = (Trains::default(), Vec::new(), Vec::new());
        let train = TrainAllowance::new(layout(), FASTEST).admit(probe, HOME, |_, _| true);
        trains.start(3, train.unwrap());
        while let Some(now) = trains.due() {
            let transmit = trains.poll_transmit(now, &mut buffer).unwrap();
            packets.extend(buffer.chunks(transmit.segment_size).filter_map(ProbePacket::decode));
        }
        packets
    }

    #[test]
    fn a_head_goes_at_the_limit_and_the_rest_at_the_rate() {
        let packets = packets_of(Probe { rate_bps: FASTEST / 10, head: 40, ..probe(50) });
        let sent = |index: usize| Duration::from_micros(packets[index].sent_micros.into());
        let time = |packets, bps| time_to_send(packets * layout().packet_bits(), bps);
        assert!(sent(40).abs_diff(time(40, MOST_LINES * FASTEST)) <= BATCH);
        assert!((sent(49) - sent(40)).abs_diff(time(9, FASTEST / 10)) <= BATCH);
    }

    #[test]
    fn a_train_is_paced_at_no_more_than_the_limit() {
        let packets = packets_of(probe(100));
        assert!(
            packets
                .iter()
                .map(|packet| (packet.index, packet.is_last))
                .eq((0..100).map(|index| (index, index == 99)))
        );
        let least = time_to_send(99 * layout().packet_bits(), MOST_LINES * FASTEST) - BATCH;
        assert!(u128::from(packets[99].sent_micros) + 1 >= least.as_micros());
    }

    #[test]
    fn trains_are_limited_to_a_share_of_the_object_and_spare_links() {
        let mut allowance = TrainAllowance::new(layout(), FASTEST);
        let mut sent = |packets, spare| {
            allowance.admit(probe(packets), HOME, |_, _| spare).map(|train| train.packets)
        };
        assert_eq!(sent(10, false), Some(1));
        assert_eq!(sent(500, true), Some(500));
        assert_eq!(sent(500, true), Some(1));
        assert!((0..100).filter_map(|_| sent(1, true)).count() < 100);
    }
}
