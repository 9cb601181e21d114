//! Holds a channel's packets until their keys are disclosed, and lets only an edge's through.
//!
//! Once a key is public, any member can make a true tag with it. Such a forgery is at least two
//! intervals later than the edge's packets around it. So each packet is compared with those just before
//! it and with the one that discloses its key. That needs no common clock, and a queue of any length may
//! build up. A packet that is late by that test may still pass by its layer's [order](super::order),
//! unless there has lately been a sign of a forger.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;

use tidecast_wire::catalogue::EPOCH_LENGTH;
use tidecast_wire::ids::ChannelId;
use tidecast_wire::tesla::{Anchor, ChainKey, DISCLOSURE_LAG, INTERVAL, Verifier};
use tidecast_wire::time::Time;

use super::order::Order;
use super::packet::{Packet, RUN_PACKETS, Verdict};
use super::symbol_queue::SymbolQueue;
use crate::tuning::DOUBT;

/// A line of 2.5 Gbit/s brings up to 60 MB while a key is on its way. Past this the oldest packets are dropped.
const MOST_BYTES: usize = 72 << 20;
/// The most packets that are judged for each row that comes, which has up to 16. A gigabit line's whole
/// interval would take 4 ms, in which Linux's stock receive buffer overflows.
const JUDGED_AT_ONCE: usize = 32;
/// A layer that meets no queue may be so many intervals ahead of the last key, if its rows end seldom.
const MOST_LEAD: u64 = 40;

pub(super) struct Authenticator {
    verifier: Verifier,
    waiting: VecDeque<Packet>,
    symbols: SymbolQueue,
    /// The packet that disclosed the latest key, while some are yet to be judged by that.
    discloser: Option<Packet>,
    delay: Delay,
    /// For each layer.
    orders: Vec<Order>,
    suspicion: Suspicion,
}

/// After a sign of a forger, no late packet passes for a while. Each spell is twice as long as the
/// last, so a forger who lies low between its tries gets only a few in a download.
#[derive(Default)]
struct Suspicion {
    until: Time,
    spells: u32,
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
    pub fn new(channel: ChannelId, layers: usize) -> Self {
        let (waiting, symbols, discloser, delay, suspicion) = Default::default();
        let orders = (0..layers).map(|_| Order::default()).collect();
        Self {
            verifier: Verifier::new(channel),
            waiting,
            symbols,
            discloser,
            delay,
            orders,
            suspicion,
        }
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
            let Self { verifier, waiting, symbols, delay, orders, suspicion, .. } = self;
            let (Some(packet), symbol) = (waiting.front(), symbols.front()) else { return };
            let Packet { arrived, interval: its, layer, number, tag, .. } = *packet;
            let later = waiting.iter().skip(1);
            let is_suspicious = arrived < suspicion.until;
            let verdict = match verifier.verify(its, layer, number, symbol, tag) {
                Some(false) => Verdict::Forged,
                Some(true) => {
                    let least = delay.note(packet, packet_time).min(by.lateness());
                    // With little to look back on, it looks ahead. False packets there can cost only one run.
                    let ahead = if delay.is_fresh { 0 } else { RUN_PACKETS };
                    let least = later.take(ahead).fold(least, |least, it| least.min(it.lateness()));
                    if packet.beat_its_key(least) { Verdict::True } else { Verdict::TooLate }
                }
                None if its <= disclosed => {
                    each(packet, symbol, Verdict::TooLate);
                    self.pop();
                    continue;
                }
                None if is_early(packet, &by, later, is_suspicious) => Verdict::Forged,
                None => return,
            };
            let is_sign = matches!(verdict, Verdict::Forged)
                || orders[usize::from(layer)].is_broken_by(packet, symbol);
            if is_sign {
                suspicion.renew(arrived);
                orders.iter_mut().for_each(|order| order.give_up(each));
            }
            let is_late = matches!(verdict, Verdict::TooLate);
            if is_sign || is_suspicious && is_late {
                each(packet, symbol, verdict);
            } else {
                orders[usize::from(layer)].push(*packet, symbol, is_late, each);
            }
            self.pop();
        }
        self.discloser = Some(by);
    }

    fn pop(&mut self) {
        self.waiting.pop_front();
        self.symbols.pop();
    }
}

/// Whether a packet came before others that were sent long before it was due. With no sign of a
/// forger, those must be of its own layer, as another may just have a longer queue.
fn is_early<'a>(
    packet: &Packet,
    by: &Packet,
    mut later: impl Iterator<Item = &'a Packet>,
    is_suspicious: bool,
) -> bool {
    let overtook = |other: &Packet| packet.interval > other.interval + DISCLOSURE_LAG;
    overtook(by)
        && (is_suspicious
            || packet.interval > by.interval + MOST_LEAD
            || later.any(|it| it.layer == packet.layer && overtook(it)))
}

impl Suspicion {
    fn renew(&mut self, now: Time) {
        self.spells += u32::from(now >= self.until);
        self.until = now + DOUBT * (1 << self.spells.min(10)) / 2;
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
