//! Measures how much of what channels bring no sender sent, so that the console can leave it room.
//!
//! A forgery that comes with its true packet costs little, as the assembler tries both. But on a
//! full line it pushes true packets out, and then one forgery spoils a whole block.

use std::ops::RangeInclusive;

/// The share is a mean over about this many packets, and over fewer at first.
const PACKETS: RangeInclusive<f64> = 30.0..=1000.0;
/// A new budget costs a switch, so smaller shares and smaller changes are passed over.
const STEP: f64 = 0.03;
/// Forgeries that are a little early pass for true packets, so there are more than are seen.
const UNSEEN: f64 = 1.4;
/// Channels keep some budget, so that the console sees a flood end.
const MOST: f64 = 0.75;

#[derive(Default)]
pub(super) struct ForgeryShare {
    lately: f64,
    packets: f64,
    share: f64,
}

impl ForgeryShare {
    /// Notes a packet of a joined channel, and whether its sender's pace leaves no place for it.
    pub fn note(&mut self, surplus: bool) {
        self.packets = (self.packets + 1.0).clamp(*PACKETS.start(), *PACKETS.end());
        self.lately += (f64::from(u8::from(surplus)) - self.lately) / self.packets;
        if self.lately < STEP / 3.0 {
            self.share = 0.0;
        } else if self.lately > self.share.max(STEP) || self.lately < self.share - 2.0 * STEP {
            self.share = self.lately + STEP / 2.0;
        }
    }

    /// The share of what channels bring to allow for.
    pub fn share(&self) -> f64 {
        (self.share * UNSEEN).min(MOST)
    }
}
