//! Tells a layer that is delayed as a whole from late forgeries, by the order of its packets.
//!
//! A fair queue can hold one layer back for a second while the others pass at once, and Wi-Fi keeps
//! multicast for its next beacon. Such packets come after their keys are public, but they come in
//! order. Forgeries can't, because the edge's own packets come too: each forgery either follows
//! packets that were due long after it, or overtakes the true packet that has its number.
//!
//! So a late packet is held until its layer has gone on in order for a while.

use std::collections::VecDeque;
use std::time::Duration;

use tidecast_wire::tesla::INTERVAL;
use tidecast_wire::time::Time;

use super::packet::{MARGIN, Packet, RUN_PACKETS, Verdict};
use crate::tuning::SILENCE;

/// About a second of the largest layer.
const MOST_HELD: usize = 24_000;

/// One layer's packets with true tags.
#[derive(Default)]
pub(super) struct Order {
    latest_due: Duration,
    /// When the first packet since a silence came, and the latest.
    heard: Option<(Time, Time)>,
    /// By number. Those that came in time wait behind late ones, so that rows stay whole.
    held: VecDeque<Held>,
}

struct Held {
    packet: Packet,
    symbol: Vec<u8>,
    is_late: bool,
}

impl Order {
    /// Whether no queue can have brought this packet after the earlier ones.
    pub fn is_broken_by(&self, packet: &Packet, symbol: &[u8]) -> bool {
        packet.due + MARGIN < self.latest_due
            || self.place(packet).is_ok_and(|twin| self.held[twin].symbol != symbol)
    }

    /// Takes in the layer's next packet, and hands `each` those that can now be judged.
    pub fn push(
        &mut self,
        packet: Packet,
        symbol: &[u8],
        is_late: bool,
        each: &mut impl FnMut(&Packet, &[u8], Verdict),
    ) {
        self.latest_due = self.latest_due.max(packet.due);
        // Forgeries are in order too if they fill a gap in the true packets, as just after a join.
        let ends_gap =
            self.held.back().is_some_and(|it| !it.packet.beat_its_key(packet.lateness()));
        if ends_gap || self.held.len() >= MOST_HELD {
            self.give_up(each);
        }
        match self.place(&packet) {
            _ if self.held.is_empty() && !is_late => each(&packet, symbol, Verdict::True),
            Ok(_copy) => each(&packet, symbol, Verdict::TooLate),
            Err(place) => {
                self.held.insert(place, Held { packet, symbol: symbol.to_vec(), is_late })
            }
        }
        // Until a join has reached the edge, a forger nearby has the layer to itself.
        let lately = self.heard.filter(|(_, last)| packet.arrived - *last < SILENCE);
        let first = lately.map_or(packet.arrived, |(first, _)| first);
        self.heard = Some((first, packet.arrived));
        let has_edge = packet.arrived - first >= SILENCE;
        while let Some(held) = self.held.pop_front_if(|it| has_edge && vouches(&packet, &it.packet))
        {
            each(&held.packet, &held.symbol, Verdict::True);
        }
    }

    /// Drops the late packets that it holds, and lets the rest through.
    pub fn give_up(&mut self, each: &mut impl FnMut(&Packet, &[u8], Verdict)) {
        for held in self.held.drain(..) {
            let verdict = if held.is_late { Verdict::TooLate } else { Verdict::True };
            each(&held.packet, &held.symbol, verdict);
        }
    }

    fn place(&self, packet: &Packet) -> Result<usize, usize> {
        self.held.binary_search_by_key(&packet.number, |it| it.packet.number)
    }
}

/// Whether `later` is so far on that several of the edge's packets must have come since `earlier`.
fn vouches(later: &Packet, earlier: &Packet) -> bool {
    let ahead = later.due.saturating_sub(earlier.due);
    ahead > MARGIN && {
        let run = ahead.mul_f64(RUN_PACKETS as f64 / (later.number - earlier.number) as f64);
        later.arrived - earlier.arrived >= INTERVAL + run
    }
}
