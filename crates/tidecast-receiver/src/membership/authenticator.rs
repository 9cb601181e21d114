//! Holds a channel's packets until their keys are disclosed, and lets only an edge's through.
//!
//! Once a key is public, any member can make a true tag with it. Such a forgery is at least two
//! intervals later than the edge's packets around it. So each packet is compared with those just before
//! it and with the one that discloses its key. That needs no common clock, and a queue of any length may
//! build up.

use std::collections::VecDeque;
use std::time::Duration;

use tidecast_wire::catalogue::EPOCH_LENGTH;
use tidecast_wire::ids::{ChannelId, LayerIndex};
use tidecast_wire::tesla::{Anchor, ChainKey, DISCLOSURE_LAG, INTERVAL, Tag, Verifier};
use tidecast_wire::time::Time;

use super::symbol_queue::SymbolQueue;

/// A line of 2.5 Gbit/s brings up to 60 MB while a key is on its way. Past this the oldest packets are dropped.
const MOST_BYTES: usize = 72 << 20;
/// The most packets that are judged for each row that comes, which has up to 16. A gigabit line's whole
/// interval would take 4 ms, in which Linux's stock receive buffer overflows.
const JUDGED_AT_ONCE: usize = 32;
/// How far the path's delay may have dipped, unseen, as a packet passed.
const MARGIN: Duration = Duration::from_millis(25);
/// A run has at least this many packets, since an overfull line may let few of the edge's through.
const RUN_PACKETS: usize = 4;

/// A packet that some holder of the channel's key has sealed.
#[derive(Clone, Copy)]
pub(super) struct Packet {
    pub arrived: Time,
    pub layer: LayerIndex,
    pub number: u64,
    pub interval: u64,
    /// When it was due, from the start of epoch 0 if no epoch had a gap before it.
    pub due: Duration,
    pub tag: Tag,
}

pub(super) enum Verdict {
    True,
    Forged,
    /// Nothing can show any more whether it is true.
    TooLate,
}

pub(super) struct Authenticator {
    verifier: Verifier,
    waiting: VecDeque<Packet>,
    symbols: SymbolQueue,
    /// The packet that disclosed the latest key, while some are yet to be judged by that.
    discloser: Option<Packet>,
    delay: Delay,
}

/// The path's delay: the least lateness of the last two runs of packets with true tags. A forger can be
/// late, but can't be early, so one packet of the edge's among them is enough.
#[derive(Default)]
struct Delay {
    previous: Option<f64>,
    run: Option<Run>,
    /// Whether this run closely followed the last. In a gap, a queue may have emptied unseen.
    is_fresh: bool,
    last_arrival: Time,
}

struct Run {
    began: Time,
    packets: usize,
    least: f64,
}

impl Authenticator {
    pub fn new(channel: ChannelId) -> Self {
        let verifier = Verifier::new(channel);
        let (waiting, symbols, discloser, delay) = Default::default();
        Self { verifier, waiting, symbols, discloser, delay }
    }

    pub fn anchor(&mut self, sequence: u64, anchor: Anchor) {
        self.verifier.anchor(sequence, anchor);
    }

    pub fn hold(&mut self, packet: Packet, symbol: &[u8]) {
        if self.waiting.len() * symbol.len() >= MOST_BYTES {
            self.pop();
        }
        self.waiting.push_back(packet);
        self.symbols.push(symbol);
    }

    /// Takes the key that a packet disclosed, and judges what it can. The console's
    /// layers together bring a packet every `packet_time` seconds.
    pub fn disclose(
        &mut self,
        by: &Packet,
        key: ChainKey,
        packet_time: f64,
        mut each: impl FnMut(&Packet, &[u8], Verdict),
    ) {
        if self.discloser.is_some_and(|last| by.interval > last.interval) {
            self.judge(usize::MAX, packet_time, &mut each);
        }
        let disclosed = by.interval.checked_sub(DISCLOSURE_LAG);
        if disclosed.is_some_and(|it| self.verifier.disclose(it, key)) {
            self.discloser.get_or_insert(*by);
        }
        self.judge(JUDGED_AT_ONCE, packet_time, &mut each);
    }

    /// It stops at the discloser at the latest, so no packet that came after a key is judged by its delay.
    fn judge(
        &mut self,
        most: usize,
        packet_time: f64,
        each: &mut impl FnMut(&Packet, &[u8], Verdict),
    ) {
        let Some(by) = self.discloser.take() else { return };
        let disclosed = by.interval - DISCLOSURE_LAG;
        for _ in 0..most {
            let (Some(packet), symbol) = (self.waiting.front(), self.symbols.front()) else {
                return;
            };
            let Packet { interval: its, layer, number, tag, .. } = *packet;
            let verdict = match self.verifier.verify(its, layer, number, symbol, tag) {
                Some(false) => Verdict::Forged,
                Some(true) => {
                    let delay = self.delay.note(packet, packet_time).min(by.lateness());
                    // With little to look back on, it looks ahead. False packets there can cost only one run.
                    let ahead = if self.delay.is_fresh { 0 } else { RUN_PACKETS };
                    let next = self.waiting.iter().skip(1).take(ahead);
                    let delay = next.fold(delay, |least, it| least.min(it.lateness()));
                    if packet.beat_its_key(delay) { Verdict::True } else { Verdict::TooLate }
                }
                None if its <= disclosed => Verdict::TooLate,
                // It came before packets that were sent long before it was due.
                None if its > by.interval + DISCLOSURE_LAG => Verdict::Forged,
                None => return,
            };
            each(packet, symbol, verdict);
            self.pop();
        }
        self.discloser = Some(by);
    }

    fn pop(&mut self) {
        self.waiting.pop_front();
        self.symbols.pop();
    }
}

impl Packet {
    /// How many seconds after it was due it arrived, by clocks that differ.
    fn lateness(&self) -> f64 {
        self.arrived.0.as_secs_f64() - self.due.as_secs_f64()
    }

    /// Whether it was sent before its key was public, on a path with this delay.
    fn beat_its_key(&self, delay: f64) -> bool {
        let public = INTERVAL.as_secs_f64() * (self.interval + DISCLOSURE_LAG) as f64;
        self.arrived.0.as_secs_f64() - delay + MARGIN.as_secs_f64() < public
    }
}

impl Delay {
    /// Takes in a packet with a true tag, and returns the delay.
    fn note(&mut self, packet: &Packet, packet_time: f64) -> f64 {
        // After an outage the epochs' numbers jump ahead, and earlier packets tell nothing.
        let has_jumped = |run: &Run| run.least - packet.lateness() > EPOCH_LENGTH.as_secs_f64();
        if self.run.as_ref().is_some_and(has_jumped) {
            *self = Self::default();
        }
        let lasts = INTERVAL.as_secs_f64() + packet_time;
        let is_over = |run: &mut Run| {
            run.packets >= RUN_PACKETS && (packet.arrived - run.began).as_secs_f64() >= lasts
        };
        if let Some(run) = self.run.take_if(is_over) {
            (self.previous, self.is_fresh) = (Some(run.least), true);
        }
        let gap = packet.arrived - std::mem::replace(&mut self.last_arrival, packet.arrived);
        self.is_fresh &= gap.as_secs_f64() < RUN_PACKETS as f64 * lasts;
        let run =
            self.run.get_or_insert(Run { began: packet.arrived, packets: 0, least: f64::MAX });
        (run.packets, run.least) = (run.packets + 1, run.least.min(packet.lateness()));
        run.least.min(self.previous.unwrap_or(f64::MAX))
    }
}

#[cfg(test)]
mod tests {
    use tidecast_wire::catalogue::{Plan, Title};
    use tidecast_wire::descriptor::Descriptor;
    use tidecast_wire::ids::ObjectId;
    use tidecast_wire::layout::Layout;
    use tidecast_wire::secret::Secret;
    use tidecast_wire::tesla::Tagger;

    use super::*;

    fn packet(due: u64, delay: u64) -> Packet {
        let (arrived, interval) = (Time(Duration::from_millis(due + delay)), due / 50);
        let due = Duration::from_millis(due);
        Packet { arrived, layer: 0, number: 0, interval, due, tag: Tag::default() }
    }

    #[test]
    fn the_delay_is_not_fresh_for_the_first_run_after_a_gap() {
        let mut path = Delay::default();
        let mut looks_ahead = |dues: std::ops::Range<u64>| {
            dues.step_by(10).for_each(|due| _ = path.note(&packet(due, 120), 0.01));
            !path.is_fresh
        };
        assert_eq!([0..500, 3000..3020, 3020..3200].map(&mut looks_ahead), [false, true, false]);
    }

    #[test]
    fn a_late_forgery_does_not_pass_for_a_packet_of_the_queue_that_emptied_in_a_gap() {
        let layout = Layout::new(ObjectId([0; 32]), 1 << 20, 14).unwrap();
        let plan = Plan { layers: vec![800], channels: std::iter::once(0..1).collect() };
        let channel = Descriptor::new(&Title::new(layout, plan, Secret::new([1; 32])), 0);
        let (keys, mut tagger) = (channel.chain_keys(0), Tagger::new(channel.channel_id()));
        let mut authenticator = Authenticator::new(channel.channel_id());
        authenticator.anchor(0, channel.anchor(0));

        let queued = (0..500).step_by(10).map(|due| packet(due, 400));
        // Both are sent once their keys are public, and the second discloses the key of the first.
        let forged = [3000, 3150].map(|due| packet(due, 220));
        let prompt = (3400..4000).step_by(10).map(|due| packet(due, 20));
        let mut packets = Vec::from_iter(queued.chain(forged).chain(prompt));
        packets.push(packet(3300, 20));
        packets.sort_by_key(|it| it.arrived);
        let mut passed = Vec::new();
        for mut packet in packets {
            let [disclosed, own] =
                [0, DISCLOSURE_LAG].map(|it| keys[(packet.interval + it) as usize]);
            packet.tag = tagger.tag(packet.interval, own, 0, 0, b"symbol");
            authenticator.hold(packet, b"symbol");
            // The one true packet between the forgeries is not the last of its row.
            if packet.due.as_millis() != 3300 {
                authenticator.disclose(&packet, disclosed, 0.01, |it, _, verdict| {
                    passed.extend(matches!(verdict, Verdict::True).then_some(it.due.as_millis()));
                });
            }
        }
        assert_eq!(
            [3000, 3150, 3300, 3400].map(|due| passed.contains(&due)),
            [false, false, true, true]
        );
    }

    #[test]
    fn a_packet_that_is_two_intervals_late_is_dropped_until_the_path_proves_that_slow() {
        let mut path = Delay::default();
        let mut admits = |due, delay| {
            let packet = packet(due, delay);
            packet.beat_its_key(path.note(&packet, 0.0))
        };
        assert!(admits(1000, 20) && !admits(949, 121) && admits(1060, 20));
        // Packets may overtake each other a little.
        assert!(admits(1070, 20) && admits(1065, 30));
        // All are lost for a while, and forgeries are the first to come.
        assert!(!admits(1249, 121) && !admits(1349, 121) && !admits(1449, 121) && admits(1560, 20));
        let slower = Vec::from_iter((1600..1800).step_by(10).map(|due| admits(due, 400)));
        assert!(!slower[..5].contains(&true) && !slower[10..].contains(&false), "{slower:?}");
    }
}
