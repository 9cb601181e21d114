//! A TCP download, packet by packet.
//!
//! The sender is Linux's: selective acknowledgements, a loss found when a later packet is acknowledged (RFC 8985),
//! delivery rate samples, and bursts of about a millisecond. The line tells it each packet's fate, so the
//! receiver needs next to no state of its own.

mod bbr;
mod loss_based;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::bbr::Bbr;
use self::loss_based::LossBased;
use super::{Sending, Wire};
use crate::Rival;
use crate::model::{Fate, MILLISECOND, Nanos, SECOND};

/// Packets that may be unacknowledged, which is what Linux's largest default send buffer of 4 MiB holds.
const SEND_BUFFER: u64 = 2896;
const INITIAL_WINDOW: u64 = 10;
/// The packets of the largest segmentation offload.
const MAX_BURST: u64 = 44;
const MIN_TIMEOUT: Nanos = 200 * MILLISECOND;
const MAX_TIMEOUT: Nanos = 120 * SECOND;
const DELAYED_ACK: Nanos = 40 * MILLISECOND;
/// Hosts answer a little unevenly. Without that, a drop-tail queue locks onto the phase of one flow.
const HOST_NOISE: Nanos = MILLISECOND / 2;
/// The IP and TCP headers, with timestamps.
const HEADERS: u64 = 52;

/// Where a home's downloads come from.
#[derive(Debug)]
pub(in crate::model) struct Server {
    pub control: Rival,
    /// One way.
    pub delay: Nanos,
    pub packet_bytes: u64,
    pub random: SmallRng,
}

impl Server {
    /// Begins a download of so many bytes, or an endless one.
    pub(super) fn serve(&mut self, now: Nanos, bytes: Option<u64>) -> Download {
        let packets = bytes.map_or(u64::MAX, |bytes| bytes.div_ceil(self.packet_bytes - HEADERS));
        Download::new(self, now, packets)
    }
}

#[derive(Debug)]
pub(super) struct Download {
    /// How many it has to deliver.
    packets: u64,
    packet_bytes: u64,
    controller: Box<dyn Controller>,
    random: SmallRng,
    /// From the receiver back to the sender.
    return_delay: Nanos,
    now: Nanos,
    /// Packets neither acknowledged nor known to be lost, in the order sent.
    in_flight: VecDeque<Packet>,
    /// When each acknowledgement reaches the sender, and the last packet that it covers, by order of sending.
    acks: VecDeque<(Nanos, u64)>,
    /// Whether the receiver holds the last of `acks` back for a second packet.
    ack_is_delayed: bool,
    /// The number of the last packet that arrived.
    received: u64,
    sent: u64,
    next_sequence: u64,
    highest_acked: u64,
    /// Sequence numbers known to be lost whose repair is not yet acknowledged, and those yet to be sent again.
    holes: BTreeSet<u64>,
    to_resend: BTreeSet<u64>,
    /// Recovery lasts until everything below this sequence number is acknowledged.
    recovery_ends: u64,
    delivery: Delivery,
    path: Path,
    rtt_variation: Nanos,
    next_burst: Nanos,
    timer_started: Nanos,
    timeouts: u32,
}

#[derive(Clone, Copy, Debug)]
struct Packet {
    sequence: u64,
    sent_at: Nanos,
    arrives: bool,
    /// As it stood when this packet was sent.
    delivery: Delivery,
}

/// How many packets have been delivered, when the last was acknowledged, and when it had been sent.
#[derive(Clone, Copy, Debug)]
struct Delivery {
    count: u64,
    acked_at: Nanos,
    sent_at: Nanos,
}

/// What the sender knows, as its controller sees it.
#[derive(Clone, Copy, Debug)]
struct Path {
    phase: Phase,
    in_flight: u64,
    delivered: u64,
    lost: u64,
    smoothed_rtt: Nanos,
    /// How many recoveries have begun.
    recoveries: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Open,
    Recovery,
    AfterTimeout,
}

/// What one acknowledgement showed.
#[derive(Clone, Copy, Debug)]
struct Ack {
    now: Nanos,
    acked: u64,
    lost: u64,
    rtt: Nanos,
    /// The packets delivered before the newest acknowledged one was sent.
    prior_delivered: u64,
    /// Packets a second since then.
    delivery_rate: f64,
    prior_phase: Phase,
}

trait Controller: std::fmt::Debug + Send {
    fn on_ack(&mut self, ack: &Ack, path: &Path, random: &mut SmallRng);
    fn on_timeout(&mut self, path: &Path);
    fn on_send(&mut self, _packets: u64) {}
    /// It has had nothing to send for longer than its timeout.
    fn on_rest(&mut self) {}
    /// In packets.
    fn window(&self) -> u64;
    /// In packets a second, if it paces.
    fn pacing_rate(&self) -> Option<f64>;
}

/// The packets that are sent together at this rate: a millisecond's worth, and two at least.
fn burst_at(packets_per_second: f64) -> u64 {
    ((packets_per_second / 1024.0) as u64).clamp(2, MAX_BURST)
}

fn seconds(span: Nanos) -> f64 {
    span as f64 / SECOND as f64
}

impl Download {
    fn new(server: &mut Server, now: Nanos, packets: u64) -> Self {
        let Server { control, delay, packet_bytes, .. } = *server;
        let rtt = 2 * delay + HOST_NOISE;
        Self {
            packets,
            packet_bytes,
            controller: match control {
                Rival::Bbr => Box::new(Bbr::new(now, rtt)),
                Rival::Cubic => Box::new(LossBased::cubic()),
                Rival::Reno => Box::new(LossBased::reno()),
            },
            random: SmallRng::from_rng(&mut server.random),
            return_delay: delay,
            now,
            in_flight: VecDeque::new(),
            acks: VecDeque::new(),
            ack_is_delayed: false,
            received: 0,
            sent: 0,
            next_sequence: 0,
            highest_acked: 0,
            holes: BTreeSet::new(),
            to_resend: BTreeSet::new(),
            recovery_ends: 0,
            delivery: Delivery { count: 0, acked_at: now, sent_at: now },
            path: Path {
                phase: Phase::Open,
                in_flight: 0,
                delivered: 0,
                lost: 0,
                smoothed_rtt: rtt,
                recoveries: 0,
            },
            rtt_variation: rtt / 2,
            next_burst: now,
            timer_started: now,
            timeouts: 0,
        }
    }

    /// Fetches so many bytes more on the same connection, once it is done.
    pub fn fetch_more(&mut self, now: Nanos, bytes: u64) {
        if now > self.now + self.timeout() {
            self.controller.on_rest();
        }
        self.packets += bytes.div_ceil(self.packet_bytes - HEADERS);
        (self.now, self.timer_started) = (now, now);
    }

    pub fn is_done(&self) -> bool {
        self.next_sequence == self.packets && self.in_flight.is_empty() && self.holes.is_empty()
    }

    pub fn next_event(&self) -> Nanos {
        let (_, [send, ack, timeout]) = self.events();
        send.min(ack).min(timeout)
    }

    /// The size of the next burst, and when it sends that, hears an acknowledgement and times out.
    fn events(&self) -> (u64, [Nanos; 3]) {
        let burst = self.next_burst_size();
        let send = if burst > 0 { self.next_burst.max(self.now) } else { Nanos::MAX };
        let ack = self.acks.front().map_or(Nanos::MAX, |&(at, _)| at);
        let timeout = if self.is_done() { Nanos::MAX } else { self.timer_started + self.timeout() };
        (burst, [send, ack, timeout])
    }

    /// Runs up to `until`.
    pub fn run(&mut self, until: Nanos, mut line: impl Wire) {
        loop {
            let (burst, [send, ack, timeout]) = self.events();
            let next = send.min(ack).min(timeout);
            if next > until {
                return;
            }
            self.now = self.now.max(next);
            if next == ack {
                self.take_ack();
            } else if next == send {
                self.send(burst, &mut line);
            } else {
                self.time_out();
            }
        }
    }

    fn timeout(&self) -> Nanos {
        let first = self.path.smoothed_rtt + MIN_TIMEOUT.max(4 * self.rtt_variation);
        (first << self.timeouts.min(10)).min(MAX_TIMEOUT)
    }

    /// While acknowledgements keep coming, Linux waits until the window has room for a whole burst.
    fn next_burst_size(&self) -> u64 {
        let window = self.controller.window();
        let buffered =
            self.holes.first().map_or(self.path.in_flight, |hole| self.next_sequence - hole);
        let ready = self.to_resend.len() as u64
            + SEND_BUFFER.saturating_sub(buffered).min(self.packets - self.next_sequence);
        let room = window.saturating_sub(self.path.in_flight).min(ready);
        if room == 0 {
            return 0;
        }
        let rate = self.controller.pacing_rate();
        let burst = burst_at(rate.unwrap_or(1.2 * window as f64 / seconds(self.path.smoothed_rtt)));
        let waits = self.path.phase == Phase::Open && room < burst.min(window / 3);
        if waits && self.path.in_flight > 0 { 0 } else { room.min(burst) }
    }

    fn send(&mut self, packets: u64, line: &mut impl Wire) {
        if self.in_flight.is_empty() {
            (self.delivery.acked_at, self.delivery.sent_at) = (self.now, self.now);
            self.timer_started = self.now;
        }
        for _ in 0..packets {
            let sequence = self.to_resend.pop_first().unwrap_or(self.next_sequence);
            self.next_sequence = self.next_sequence.max(sequence + 1);
            let (sent_at, delivery) = (self.now, self.delivery);
            self.in_flight.push_back(Packet { sequence, sent_at, arrives: false, delivery });
            self.sent += 1;
            let sending = Sending { at: sent_at, bytes: self.packet_bytes, number: self.sent };
            line(sending).into_iter().for_each(|fate| self.settle(sending, fate));
        }
        self.path.in_flight += packets;
        self.controller.on_send(packets);
        if let Some(rate) = self.controller.pacing_rate() {
            self.next_burst = self.now + (packets as f64 / rate * SECOND as f64) as Nanos;
        }
    }

    /// It ignores a packet that a timeout has given up, or that an earlier download sent.
    pub fn settle(&mut self, sending: Sending, fate: Fate) {
        let later = self.sent.wrapping_sub(sending.number) as usize;
        if let (Some(packet), Fate::Arrives(at)) = (self.in_flight.iter_mut().nth_back(later), fate)
            && packet.sent_at == sending.at
        {
            packet.arrives = true;
            self.receive(sending.number, at);
        }
    }

    /// The receiver acknowledges every second packet, and every packet while some are missing.
    fn receive(&mut self, number: u64, arrives: Nanos) {
        let at = arrives + self.return_delay + self.random.random_range(1..=HOST_NOISE);
        let is_second = self.ack_is_delayed && self.acks.back().is_some_and(|&(due, _)| at <= due);
        if is_second {
            self.acks.pop_back();
        }
        let in_order = std::mem::replace(&mut self.received, number) + 1 == number
            && self.path.phase == Phase::Open;
        self.ack_is_delayed = in_order && !is_second;
        let at = at + if self.ack_is_delayed { DELAYED_ACK } else { 0 };
        let previous = self.acks.back().map_or(0, |&(due, _)| due);
        self.acks.push_back((at.max(previous), number));
    }

    fn take_ack(&mut self) {
        let Some((_, covers)) = self.acks.pop_front() else { return };
        let resolved = self.in_flight.len().saturating_sub((self.sent - covers) as usize);
        let (mut acked, mut lost, mut newest) = (0, 0, None);
        for packet in self.in_flight.drain(..resolved) {
            if packet.arrives {
                self.holes.remove(&packet.sequence);
                self.highest_acked = self.highest_acked.max(packet.sequence);
                (acked, newest) = (acked + 1, Some(packet));
            } else {
                self.holes.insert(packet.sequence);
                self.to_resend.insert(packet.sequence);
                lost += 1;
            }
        }
        let Some(newest) = newest else { return };
        let (now, prior_phase, prior) = (self.now, self.path.phase, newest.delivery);
        let rtt = now - newest.sent_at;
        self.rtt_variation = (3 * self.rtt_variation + rtt.abs_diff(self.path.smoothed_rtt)) / 4;
        self.delivery =
            Delivery { count: self.delivery.count + acked, acked_at: now, sent_at: newest.sent_at };
        (self.timer_started, self.timeouts) = (now, 0);
        self.path = Path {
            phase: self.next_phase(),
            recoveries: self.path.recoveries,
            in_flight: self.in_flight.len() as u64,
            delivered: self.delivery.count,
            lost: self.path.lost + lost,
            smoothed_rtt: (7 * self.path.smoothed_rtt + rtt) / 8,
        };
        let interval = (now - prior.acked_at).max(newest.sent_at - prior.sent_at);
        let delivery_rate = (self.delivery.count - prior.count) as f64 / seconds(interval);
        let ack =
            Ack { now, acked, lost, rtt, prior_delivered: prior.count, delivery_rate, prior_phase };
        self.controller.on_ack(&ack, &self.path, &mut self.random);
    }

    /// One recovery can end and the next begin on the same acknowledgement, with no open phase between them.
    fn next_phase(&mut self) -> Phase {
        let first_missing = self.holes.first().copied().unwrap_or(self.highest_acked + 1);
        if self.path.phase != Phase::Open && first_missing < self.recovery_ends {
            self.path.phase
        } else if self.holes.is_empty() {
            Phase::Open
        } else {
            self.recovery_ends = self.next_sequence;
            self.path.recoveries += 1;
            Phase::Recovery
        }
    }

    fn time_out(&mut self) {
        // Linux undoes a timeout that proves spurious, so one with an answer on its way is skipped.
        self.timer_started = self.now;
        if !self.acks.is_empty() {
            return;
        }
        for packet in self.in_flight.drain(..) {
            self.holes.insert(packet.sequence);
            self.to_resend.insert(packet.sequence);
            self.path.lost += 1;
        }
        self.controller.on_timeout(&self.path);
        (self.path.phase, self.path.in_flight) = (Phase::AfterTimeout, 0);
        self.recovery_ends = self.next_sequence;
        self.timeouts += 1;
    }
}
