//! What consoles and edges tell each other of a shared link that may carry less than the map says.
//!
//! A link's members get the same packets, so one that most of them miss was dropped by the link. A few
//! of them, its *witnesses*, each say which packets of the same [`Sample`] they missed.

use std::ops::Range;
use std::time::Duration;

use minicbor::{Decode, Encode};

use crate::catalogue::EPOCH_LENGTH;
use crate::ids::{ChannelIndex, LayerIndex};
use crate::layer_set::LayerSet;
use crate::schedule::Schedule;

/// A link is clear this long after edges close layers. Word takes up to a second to reach the
/// consoles, and their leaves may take two more.
pub const SETTLING: Duration = Duration::from_millis(3200);

/// A sample is of the packets that are due in one *slot* of this length. Slots count from epoch 0.
pub const SLOT: Duration = Duration::from_millis(200);
const EPOCH_SLOTS: u64 = (EPOCH_LENGTH.as_millis() / SLOT.as_millis()) as u64;
/// A [late](Sample::is_late) sample has waited for so many slots at most, which is a little over an epoch.
pub const LATEST_SLOTS: u64 = 55;
/// The most slots between the samples of a link that is watched.
pub const CALM_BEAT: u8 = 32;
/// A wait of so many milliseconds is a queue, and not jitter.
pub const LEAST_QUEUE_MS: u16 = 6;

/// The slot of a packet that is due this long after the start of epoch 0.
pub fn slot_at(due: Duration) -> u64 {
    due.as_millis() as u64 / SLOT.as_millis() as u64
}

/// What a console has seen of its path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct PathReport {
    /// The layers that it makes its links carry.
    #[cbor(n(0), default, skip_if = "is_default")]
    pub held: LayerSet,
    /// Whether it has met the limit of its own line.
    #[cbor(n(1), default, skip_if = "is_default")]
    pub has_found_line: bool,
    // Version 0.6 sends fields 2 to 4.
    /// Whether it acts as a witness, so that its silence means that it has no trouble.
    #[cbor(n(5), default, skip_if = "is_default")]
    pub is_sampling: bool,
}

/// What a witness made of one slot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct Sample {
    /// Which slot.
    #[n(0)]
    pub slot: u64,
    /// The channel that it is on.
    #[cbor(n(1), default, skip_if = "is_default")]
    pub channel: ChannelIndex,
    /// The layers that it held throughout.
    #[n(2)]
    pub layers: LayerSet,
    /// For each of those, lowest first, the [bits](Sampling::bit) of the packets that it missed.
    #[n(3)]
    pub missed: Vec<u64>,
    /// The milliseconds of queue that the slot's last packets met.
    #[cbor(n(4), default, skip_if = "is_default")]
    pub queue_ms: u16,
    /// How many of those the slot added.
    #[cbor(n(5), default, skip_if = "is_default")]
    pub growth_ms: i16,
    /// Whether it has waited for a report. It then only shows that the link is worth watching.
    #[cbor(n(6), default, skip_if = "is_default")]
    pub is_late: bool,
}

impl Sample {
    /// Each of its layers, with the bits of the packets that it missed.
    pub fn by_layer(&self) -> impl Iterator<Item = (LayerIndex, u64)> {
        self.layers.iter().zip(self.missed.iter().copied())
    }
}

/// Which of a layer's packets are sampled. They are evenly spaced, and no slot has over 64.
#[derive(Clone, Copy, Debug)]
pub struct Sampling {
    schedule: Schedule,
    stride: u64,
}

impl Sampling {
    /// For the layer that has this schedule.
    pub fn new(schedule: Schedule) -> Self {
        let most = schedule.packets().div_ceil(EPOCH_SLOTS) + 1;
        // Bursts and rows often have an even length, and a queue drops their ends.
        Self { schedule, stride: most.div_ceil(u64::BITS.into()) | 1 }
    }

    /// How many packets each sampled one stands for.
    pub fn stride(&self) -> u64 {
        self.stride
    }

    /// The bit that stands for a packet in its slot, or 0 if it is not sampled.
    pub fn bit(&self, number: u64) -> u64 {
        u64::from(number.is_multiple_of(self.stride)) << (number / self.stride % 64)
    }

    /// The bits of all that are sampled in a slot.
    pub fn bits(&self, slot: u64) -> u64 {
        let Range { start, end } = self.numbers(slot);
        let [first, end] = [start, end].map(|number| number.div_ceil(self.stride));
        (((1_u128 << (end - first)) - 1) as u64).rotate_left((first % 64) as u32)
    }

    fn numbers(&self, slot: u64) -> Range<u64> {
        let (sequence, within) = (slot / EPOCH_SLOTS, (slot % EPOCH_SLOTS) as u32);
        let first = |within: u32| self.schedule.first_due(sequence, SLOT * within);
        first(within)..first(within + 1)
    }
}

/// What an edge knows of a console's links, and asks it to find out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct LinkAdvice {
    /// Layers of the first channel that are closed, though higher ones are open.
    #[cbor(n(0), default, skip_if = "is_default")]
    pub gaps: LayerSet,
    /// For so many milliseconds, congestion is a link's, and the edges are dealing with it.
    #[cbor(n(1), default, skip_if = "is_default")]
    pub full_ms: u16,
    /// Whether the console is to send a [`Sample`] of each new trouble.
    #[cbor(n(2), default, skip_if = "is_default")]
    pub is_witness: bool,
    /// Whether a link is too short for all its titles, so that the edge needs to know the console's line soon.
    #[cbor(n(3), default, skip_if = "is_default")]
    pub is_short: bool,
    // Version 0.6 sends fields 4 and 5.
    /// Whether a link has lately been full, so that new congestion is likely to be its too.
    #[cbor(n(6), default, skip_if = "is_default")]
    pub is_crowded: bool,
    /// Whether a link carries channels in a lower-effort class.
    #[cbor(n(7), default, skip_if = "is_default")]
    pub lower_effort: bool,
    /// While a link is full, the thousandths that it was last found to lose.
    #[cbor(n(8), default, skip_if = "is_default")]
    pub lost: u16,
    /// The queue that it was last found to have, in milliseconds.
    #[cbor(n(9), default, skip_if = "is_default")]
    pub queue_ms: u16,
    /// For how many milliseconds it has had that loss or queue already.
    #[cbor(n(10), default, skip_if = "is_default")]
    pub age_ms: u16,
    /// For a witness, the slots between its samples of trouble that lasts, while its link is watched.
    #[n(11)]
    pub beat: Option<u8>,
}

/// Whether a field need not be sent.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::catalogue::Plan;
    use crate::ids::ObjectId;
    use crate::layout::Layout;

    #[test]
    fn a_slots_bits_are_those_of_its_packets_and_no_two_share_one() {
        let layout = Layout::new(ObjectId([1; 32]), 1 << 26, 14).unwrap();
        for packets in [7, 50, 130, 3149, 3150, 3201, 6400, 213_337] {
            let plan = Plan { layers: vec![packets], channels: vec![0..1; 1], ..Plan::default() };
            let schedule = Schedule::new(&layout, &plan, 0, 0);
            let (sampling, mut bits) = (Sampling::new(schedule), [0; EPOCH_SLOTS as usize]);
            for number in schedule.numbers(3) {
                let slot = &mut bits[slot_at(schedule.due(number)) as usize];
                assert_eq!(*slot & sampling.bit(number), 0, "{number} of {packets}");
                *slot |= sampling.bit(number);
            }
            assert!(
                (0..).zip(bits).all(|(slot, bits)| sampling.bits(3 * EPOCH_SLOTS + slot) == bits)
            );
        }
    }
}
