//! Holds a channel's packets until their keys are disclosed, and lets only an edge's through.
//!
//! Once a key is public, any member can make a true tag with it. Such a forgery travels behind the
//! packet that disclosed the key, so packets are judged in their order of arrival, and one that came
//! after a packet of a later interval than its key's disclosure is dropped. That needs no clock.

use std::collections::VecDeque;

use tidecast_wire::ids::{ChannelId, LayerIndex};
use tidecast_wire::tesla::{Anchor, ChainKey, DISCLOSURE_LAG, Tag, Verifier};
use tidecast_wire::time::Time;

/// A gigabit line brings 19 MB while a key is on its way. Past this the oldest packets are dropped.
const MOST_BYTES: usize = 48 << 20;

/// A packet that some holder of the channel's key has sealed.
pub(super) struct Packet {
    pub arrived: Time,
    pub layer: LayerIndex,
    pub number: u64,
    pub interval: u64,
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
    /// The latest interval of a true packet.
    newest: u64,
}

impl Authenticator {
    pub fn new(channel: ChannelId) -> Self {
        let verifier = Verifier::new(channel);
        Self { verifier, waiting: VecDeque::new(), spare: Vec::new(), newest: 0 }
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

    /// Takes the key that a packet of `interval` disclosed, and judges what it can.
    pub fn disclose(
        &mut self,
        interval: u64,
        key: ChainKey,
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
                Some(true) if its + DISCLOSURE_LAG <= self.newest => Verdict::TooLate,
                Some(true) => Verdict::True,
                None if its <= disclosed => Verdict::TooLate,
                // It came before packets that were sent long before it was due.
                None if its > interval + DISCLOSURE_LAG => Verdict::Forged,
                None => return,
            };
            if let Verdict::True = verdict {
                self.newest = self.newest.max(its);
            }
            each(packet, symbol, verdict);
            self.spare.extend(self.waiting.pop_front().map(|(_, buffer)| buffer));
        }
    }
}
