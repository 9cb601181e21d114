//! Holds a channel's packets until their keys are disclosed, and lets only an edge's through.
//!
//! Once a key is public, any member can make a true tag with it. Such a forgery is at least two
//! intervals late, so packets are judged in their order of arrival, and one that is much later than
//! those before it is dropped. That needs no common clock, and a queue of any length may build up.

use std::collections::VecDeque;
use std::time::Duration;

use tidecast_wire::ids::{ChannelId, LayerIndex};
use tidecast_wire::tesla::{Anchor, ChainKey, DISCLOSURE_LAG, INTERVAL, Tag, Verifier};
use tidecast_wire::time::Time;

/// A gigabit line brings 19 MB while a key is on its way. Past this the oldest packets are dropped.
const MOST_BYTES: usize = 48 << 20;

/// A packet that some holder of the channel's key has sealed.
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
    waiting: VecDeque<(Packet, Vec<u8>)>,
    spare: Vec<Vec<u8>>,
    timing: Timing,
}

/// Tells packets that are in time from those that may have been made with a public key.
#[derive(Default)]
struct Timing {
    /// When the newest packet that was in time was due.
    newest: Duration,
    /// How many seconds after that it arrived, by clocks that differ.
    lateness: Option<f64>,
    /// Since when every packet has been far from that, and the least that one of those was late.
    doubt: Option<(Time, f64)>,
}

impl Authenticator {
    pub fn new(channel: ChannelId) -> Self {
        let verifier = Verifier::new(channel);
        Self { verifier, waiting: VecDeque::new(), spare: Vec::new(), timing: Timing::default() }
    }

    pub fn anchor(&mut self, sequence: u64, anchor: Anchor) {
        self.verifier.anchor(sequence, anchor);
    }

    pub fn hold(&mut self, packet: Packet, symbol: &[u8]) {
        let is_full = self.waiting.len() * symbol.len() >= MOST_BYTES;
        let oldest = self.waiting.pop_front_if(|_| is_full).map(|(_, buffer)| buffer);
        let mut buffer = oldest.or_else(|| self.spare.pop()).unwrap_or_default();
        buffer.clear();
        buffer.extend_from_slice(symbol);
        self.waiting.push_back((packet, buffer));
    }

    /// Takes the key that a packet of `interval` disclosed, and judges what it can. The console's
    /// layers together bring a packet every `packet_time` seconds.
    pub fn disclose(
        &mut self,
        interval: u64,
        key: ChainKey,
        packet_time: f64,
        mut each: impl FnMut(&Packet, &[u8], Verdict),
    ) {
        let disclosed = interval.checked_sub(DISCLOSURE_LAG);
        let Some(disclosed) = disclosed.filter(|it| self.verifier.disclose(*it, key)) else {
            return;
        };
        while let Some((packet, symbol)) = self.waiting.front() {
            let Packet { interval: its, layer, number, tag, .. } = *packet;
            let verdict = match self.verifier.verify(its, layer, number, symbol, tag) {
                Some(false) => Verdict::Forged,
                Some(true) if self.timing.admits(packet.due, packet.arrived, packet_time) => {
                    Verdict::True
                }
                Some(true) => Verdict::TooLate,
                None if its <= disclosed => Verdict::TooLate,
                // It came before packets that were sent long before it was due.
                None if its > interval + DISCLOSURE_LAG => Verdict::Forged,
                None => return,
            };
            each(packet, symbol, verdict);
            self.spare.extend(self.waiting.pop_front().map(|(_, buffer)| buffer));
        }
    }
}

impl Timing {
    /// When the delay jumps, or there is nothing to compare with, one interval's packets are dropped.
    /// The edge's own packets then show the delay, as a forger can't hold them back.
    fn admits(&mut self, due: Duration, arrived: Time, packet_time: f64) -> bool {
        if due + INTERVAL < self.newest {
            return false;
        }
        let lateness = arrived.0.as_secs_f64() - due.as_secs_f64();
        // The three trunks' packets are due together, and a slow line spreads them out.
        let slack = INTERVAL.as_secs_f64() + 2.0 * packet_time;
        let is_near = |usual: f64| (lateness - usual).abs() <= slack;
        if !self.lateness.is_some_and(is_near) {
            let (since, least) = self.doubt.get_or_insert((arrived, lateness));
            *least = least.min(lateness);
            if arrived - *since < INTERVAL {
                return false;
            }
            self.lateness = self.doubt.take().map(|(_, least)| least);
        }
        let is_in_time = self.lateness.is_some_and(is_near);
        if is_in_time && due >= self.newest {
            (self.newest, self.lateness, self.doubt) = (due, Some(lateness), None);
        }
        is_in_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packet_that_is_two_intervals_late_is_dropped_until_the_path_proves_that_slow() {
        let (mut timing, millis) = (Timing::default(), Duration::from_millis);
        let mut admits = |due, delay| timing.admits(millis(due), Time(millis(due + delay)), 0.0);
        assert!(!admits(1000, 20) && !admits(950, 120) && admits(1060, 20));
        // Packets may overtake each other a little.
        assert!(admits(1070, 20) && admits(1065, 30));
        // All are lost for a while, and a forgery is the first to come.
        assert!(!admits(1200, 120) && admits(1310, 20) && !admits(1215, 120));
        assert!(!admits(1320, 400) && !admits(1360, 400) && admits(1370, 400) && admits(1371, 400));
    }
}
