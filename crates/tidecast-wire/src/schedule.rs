//! What each packet of a layer carries, and when it is due. Both follow from its number.
//!
//! A layer sends the same number of packets in every epoch, evenly spaced and numbered without
//! gaps. They carry one row after another, each from the next of the channel's generations, or
//! in a [sweep](crate::sweep) from the one whose dwell it is. A [short dwell](crate::catalogue::ShortDwell) is between the two.

use std::ops::Range;
use std::time::Duration;

use crate::catalogue::{EPOCH_LENGTH, MAX_LAYERS, Plan};
use crate::code::{FIRST_CODED_ROW, Generation, RowId};
use crate::ids::{ChannelIndex, LayerIndex};
use crate::layout::Layout;
use crate::sweep::Sweep;
use crate::tesla::INTERVALS;

/// Row IDs are dealt in turn among this many layers, so that no two of a title share a row.
const LANES: u64 = 64;
/// Each further set of so many layers has its IDs this much higher.
const BANK: u64 = 1 << 60;
/// Its fraction, in 32 bits. Its multiples spread more evenly than those of any other.
const GOLDEN_RATIO: u32 = 0x9e37_79b9;
const EPOCH_NANOS: u64 = EPOCH_LENGTH.as_nanos() as u64;

/// The schedule of one layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Schedule {
    packets: u64,
    columns: u64,
    first_generation: Generation,
    generations: u64,
    lane: u64,
    sweep: Option<Sweep>,
    short_dwell_ms: Option<u16>,
}

/// The symbol that a packet carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place {
    /// The generation of its row.
    pub generation: Generation,
    /// Its row.
    pub row: RowId,
    /// Its place in the row.
    pub column: u8,
}

impl Schedule {
    /// The schedule of a layer that is in `plan`, which has passed [`Plan::check`].
    pub fn new(layout: &Layout, plan: &Plan, channel: ChannelIndex, layer: LayerIndex) -> Self {
        let generations = &plan.channels[usize::from(channel)];
        Self {
            packets: plan.layers[usize::from(layer)].into(),
            columns: layout.columns() as u64,
            first_generation: generations.start,
            generations: generations.len() as u64,
            lane: u64::from(channel) * MAX_LAYERS as u64 + u64::from(layer),
            sweep: Sweep::new(plan, channel),
            short_dwell_ms: plan
                .short_dwell
                .filter(|it| channel == 0 && layer < it.layers)
                .map(|it| it.millis),
        }
    }

    /// The same with every row of the next generation, for a count that need not know which rows came.
    pub fn without_short_dwell(self) -> Self {
        Self { short_dwell_ms: None, ..self }
    }

    /// What packet `number` carries.
    pub fn place(&self, number: u64) -> Place {
        let slot = number / self.columns;
        let (generation, round) = match (self.sweep, self.short_dwell_ms) {
            (Some(sweep), _) => {
                let first = u128::from(slot * self.columns);
                let millis = first * EPOCH_LENGTH.as_millis() / u128::from(self.packets);
                (sweep.generation_in(sweep.dwells_at(millis)), slot)
            }
            (None, Some(millis)) => (self.generation_in_lap(slot, millis), slot),
            (None, None) => (
                self.first_generation + (slot % self.generations) as Generation,
                slot / self.generations,
            ),
        };
        let first_row = FIRST_CODED_ROW + self.lane / LANES * BANK + self.lane % LANES;
        Place {
            generation,
            row: round.saturating_mul(LANES).saturating_add(first_row),
            column: self.column(number),
        }
    }

    /// Which of its row's symbols packet `number` carries.
    pub fn column(&self, number: u64) -> u8 {
        (number % self.columns) as u8
    }

    /// The epoch that a packet is in.
    pub fn sequence(&self, number: u64) -> u64 {
        number / self.packets
    }

    /// How many packets each epoch has.
    pub fn packets(&self) -> u64 {
        self.packets
    }

    /// The packets of an epoch.
    pub fn numbers(&self, sequence: u64) -> Range<u64> {
        let first = sequence.saturating_mul(self.packets);
        first..first.saturating_add(self.packets)
    }

    /// How long after its epoch's start a packet is due.
    pub fn due(&self, number: u64) -> Duration {
        Duration::from_nanos(self.scale(number, EPOCH_NANOS))
    }

    /// The first packet of an epoch that is due at or after `elapsed`. If none is, it is the first
    /// of the next epoch.
    pub fn first_due(&self, sequence: u64, elapsed: Duration) -> u64 {
        let elapsed = elapsed.min(EPOCH_LENGTH).as_nanos() as u64;
        let half_gaps = (2 * self.packets * elapsed).div_ceil(EPOCH_NANOS);
        self.numbers(sequence).start.saturating_add(half_gaps / 2)
    }

    /// The [interval](crate::tesla) in which a packet is due, counted from epoch 0.
    pub fn interval(&self, number: u64) -> u64 {
        self.sequence(number)
            .saturating_mul(INTERVALS)
            .saturating_add(self.scale(number, INTERVALS))
    }

    /// A *lap* has one short dwell on each generation, and the layer's rows that start in it are spread evenly over them.
    /// They seldom divide exactly, so the generations that get one more move on by the golden ratio with each lap.
    fn generation_in_lap(&self, slot: u64, dwell_millis: u16) -> Generation {
        // Time is counted in units that make both a row and a lap whole numbers.
        let row = u128::from(self.columns) * EPOCH_LENGTH.as_millis();
        let lap = u128::from(self.generations * u64::from(dwell_millis)) * u128::from(self.packets);
        let laps = u128::from(slot) * row / lap;
        let [first, end] = [laps, laps + 1].map(|laps| (laps * lap).div_ceil(row));
        let (nth, rows) = ((u128::from(slot) - first) as u64, (end - first) as u64);
        let shift =
            (u64::from((laps as u32).wrapping_mul(GOLDEN_RATIO)) * self.generations) >> u32::BITS;
        ((nth * self.generations + shift) / rows) as Generation
    }

    /// When a packet is due, in an epoch of so many `units`: in the middle of its share.
    fn scale(&self, number: u64, units: u64) -> u64 {
        (2 * (number % self.packets) + 1) * units / (2 * self.packets)
    }
}

/// The channel that carries a coded row.
pub fn channel_of(row: RowId) -> ChannelIndex {
    ((row / BANK * LANES + row % LANES) / MAX_LAYERS as u64) as ChannelIndex
}
