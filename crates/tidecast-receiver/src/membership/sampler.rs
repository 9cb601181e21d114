//! Makes a witness's [samples](Sample) from its channel's packets.

use std::collections::VecDeque;
use std::time::Duration;

use tidecast_wire::catalogue::MAX_LAYERS;
use tidecast_wire::crowding::{LATEST_SLOTS, LEAST_QUEUE_MS, SLOT, Sample, Sampling, slot_at};
use tidecast_wire::ids::{ChannelIndex, LayerIndex};
use tidecast_wire::layer_set::LayerSet;

use super::packet::Packet;
use crate::tuning::CLOCK_DRIFT;

/// A slot is over once a packet has come that was due this long after it, since packets may change places.
const GRACE: Duration = Duration::from_millis(25);
/// Its queue is the least that was met from this long into it.
const LAST_PART: Duration = Duration::from_millis(130);
/// More seconds of delay than this are a jump of the fleet's clock.
const LONGEST_QUEUE: f64 = 4.0;
/// With no queue, trouble is the loss of so many sampled packets and this share of the rest.
const HEAVY: (f64, f64) = (2.0, 0.04);
/// A join that overfills its own line does so within this many slots.
const STEADY_SLOTS: u64 = 5;
/// One that is taken back overfills it for this many, if leaves are slow.
const PROBE_SLOTS: u64 = 15;
/// Homes that start together all overfill their own lines within so many slots, which would pass for a link's loss.
const START_SLOTS: u64 = 25;
/// Trouble is kept for so many slots, as a turn may come only after several.
const KEPT: u64 = 4;
/// A report has so many samples at most: each loss's first, and one in so many slots while that lasts.
const LOSSES: (usize, u64) = (3, 16);

/// A sample that shows trouble, and how many slots in a row have shown it.
#[derive(Clone)]
pub(crate) struct Trouble {
    pub sample: Sample,
    pub slots: u32,
    /// How many in a row have lost packets.
    pub lossy_slots: u32,
    /// Whether it had joined no layer for a while.
    pub is_steady: bool,
}

#[derive(Default)]
pub(crate) struct Sampler {
    channel: ChannelIndex,
    /// Whether the console is a witness. If not, it follows only the path's least delay.
    pub is_on: bool,
    /// Each layer that is joined, with the slot of its first packet.
    layers: [Option<(Sampling, u64)>; MAX_LAYERS],
    /// The slots that are not over, oldest first.
    open: VecDeque<OpenSlot>,
    /// The lateness of a packet that meets no queue, as of when one was due.
    base: Option<(f64, Duration)>,
    /// The slot that was over last, with its queue.
    last: (u64, f64),
    /// The latest slot in which a layer was joined that has been left since.
    probed: Option<u64>,
    /// The first slot that it sampled.
    first_slot: Option<u64>,
    /// Oldest first.
    pub troubles: VecDeque<Trouble>,
    /// Some that lost packets, for its next report. Oldest first.
    pub losses: VecDeque<Sample>,
}

struct OpenSlot {
    slot: u64,
    heard: [u64; MAX_LAYERS],
    /// The least lateness in its last part, or else that of its latest packet.
    lateness: (bool, f64),
    /// Whether the sender skipped some of it, which is no link's doing.
    is_spoilt: bool,
}

impl Sampler {
    pub(super) fn new(channel: ChannelIndex) -> Self {
        Self { channel, ..Self::default() }
    }

    /// Takes in a new packet of a layer that is joined.
    pub(super) fn note(&mut self, packet: &Packet, sampling: Sampling) {
        let lateness = packet.lateness();
        self.note_lateness(packet.due, lateness);
        if !self.is_on {
            return;
        }
        let (slot, index) = (slot_at(packet.due), usize::from(packet.layer));
        self.layers[index].get_or_insert((sampling, slot));
        let into = Duration::from_nanos((packet.due.as_nanos() % SLOT.as_nanos()) as u64);
        let is_over = |it: &mut OpenSlot| it.slot + 1 < slot || it.slot < slot && into > GRACE;
        while let Some(over) = self.open.pop_front_if(is_over) {
            self.close(&over);
        }
        if slot > self.open.back().map_or(self.last.0, |it| it.slot) {
            let (heard, is_spoilt) = Default::default();
            self.open.push_back(OpenSlot { slot, heard, lateness: (false, lateness), is_spoilt });
        }
        let Some(open) = self.open.iter_mut().find(|it| it.slot == slot) else { return };
        open.heard[index] |= sampling.bit(packet.number);
        open.lateness = match open.lateness {
            (true, least) => (true, least.min(lateness)),
            (false, _) => (into >= LAST_PART, lateness),
        };
    }

    /// Takes in the share of each layer that was lost in the slot of `due`, where single packets are not known.
    /// Like shares then pass for the same packets.
    #[cfg(feature = "summaries")]
    pub(super) fn note_shares(
        &mut self,
        (due, lateness): (Duration, f64),
        layers: impl Iterator<Item = (LayerIndex, Sampling, f64)>,
    ) {
        self.note_lateness(due, lateness);
        let slot = slot_at(due);
        if !self.is_on || slot <= self.last.0 {
            return;
        }
        let mut heard = [0; MAX_LAYERS];
        for (index, sampling, lost) in layers {
            let (index, bits) = (usize::from(index), sampling.bits(slot));
            self.layers[index].get_or_insert((sampling, slot));
            let lost = (lost * f64::from(bits.count_ones())).round() as u32;
            heard[index] = (0..lost).fold(bits, |bits, _| bits & bits.wrapping_sub(1));
        }
        self.close(&OpenSlot { slot, heard, lateness: (true, lateness), is_spoilt: false });
    }

    /// The sender has skipped packets. It says so just before its next.
    pub(super) fn note_skip(&mut self) {
        self.open.iter_mut().for_each(|it| it.is_spoilt = true);
        self.layers = Default::default();
    }

    pub(super) fn leave(&mut self, layer: LayerIndex) {
        if let Some((_, first)) = self.layers[usize::from(layer)].take() {
            self.probed = self.probed.max(Some(first));
        }
    }

    /// Starts afresh, as the packets now come from another sender or by another path.
    pub fn forget(&mut self) {
        *self = Self { is_on: self.is_on, ..Self::new(self.channel) };
    }

    pub fn switch(&mut self, is_on: bool) {
        if std::mem::replace(&mut self.is_on, is_on) != is_on {
            (self.layers, self.open, self.troubles, self.losses) = Default::default();
        }
    }

    fn note_lateness(&mut self, due: Duration, lateness: f64) {
        let (base, then) = self.base.unwrap_or((lateness, due));
        if (lateness - base).abs() > LONGEST_QUEUE {
            return self.forget();
        }
        let drifted = base + CLOCK_DRIFT * due.saturating_sub(then).as_secs_f64();
        self.base = Some((drifted.min(lateness), due.max(then)));
    }

    fn close(&mut self, over: &OpenSlot) {
        let (slot, lateness) = (over.slot, over.lateness.1);
        let base = self.base.map_or(lateness, |(base, _)| base);
        self.troubles.retain(|it| it.sample.slot + KEPT > slot);
        let first_slot = *self.first_slot.get_or_insert(slot);
        self.losses.retain(|it| it.slot + LATEST_SLOTS > slot);
        let queue = (lateness - base).max(0.0);
        let before = std::mem::replace(&mut self.last, (slot, queue));
        let growth = if before.0 + 1 == slot { queue - before.1 } else { 0.0 };
        let mut sample = Sample {
            slot,
            channel: self.channel,
            layers: LayerSet::NONE,
            missed: Vec::new(),
            queue_ms: (1e3 * queue) as u16,
            growth_ms: (1e3 * growth) as i16,
            is_late: false,
        };
        let (mut sampled, mut lost) = (0, 0);
        for (index, layer) in (0..).zip(self.layers) {
            let Some((sampling, _)) = layer.filter(|(_, first)| *first < slot) else { continue };
            let bits = sampling.bits(slot);
            let missed = bits & !over.heard[usize::from(index)];
            (sampled, lost) = (sampled + bits.count_ones(), lost + missed.count_ones());
            sample.layers = sample.layers.with(index);
            sample.missed.push(missed);
        }
        let is_heavy = f64::from(lost) > HEAVY.0 + HEAVY.1 * f64::from(sampled);
        if over.is_spoilt || sampled == 0 || !(is_heavy || sample.queue_ms >= LEAST_QUEUE_MS) {
            return;
        }
        let earlier = self.troubles.back().filter(|it| it.sample.slot + 1 == slot);
        let slots = earlier.map_or(1, |it| it.slots.saturating_add(1));
        let lossy_slots = earlier.map_or(0, |it| it.lossy_slots).saturating_add(1);
        let lossy_slots = if lost > 0 { lossy_slots } else { 0 };
        let is_steady = self.layers.iter().flatten().all(|(_, first)| first + STEADY_SLOTS < slot)
            && self.probed.is_none_or(|first| first + PROBE_SLOTS < slot);
        let is_common_slot = lossy_slots == 1 || lossy_slots > 0 && slot.is_multiple_of(LOSSES.1);
        let is_starting = slot < first_slot + START_SLOTS;
        if is_common_slot && !is_starting {
            self.losses.drain(..(self.losses.len() + 1).saturating_sub(LOSSES.0));
            self.losses.push_back(sample.clone());
        }
        self.troubles.push_back(Trouble { sample, slots, lossy_slots, is_steady });
    }
}

#[cfg(test)]
mod tests {
    use tidecast_wire::catalogue::{EPOCH_LENGTH, Plan};
    use tidecast_wire::ids::ObjectId;
    use tidecast_wire::layout::Layout;
    use tidecast_wire::schedule::Schedule;
    use tidecast_wire::time::Time;

    use super::*;

    /// The troubles of a witness whose link is calm for 20 s, and then for 60 s has a queue of 45 ms
    /// and drops one packet in so many.
    fn troubles(one_in: u64) -> Vec<Sample> {
        let layout = Layout::new(ObjectId([0; 32]), 1 << 26, 14).unwrap();
        let plan = Plan { layers: vec![3000], channels: vec![0..1; 1], ..Plan::default() };
        let schedule = Schedule::new(&layout, &plan, 0, 0);
        let (mut sampler, mut told) = (Sampler::new(0), Vec::<Sample>::new());
        sampler.switch(true);
        for number in (0..8 * 3000).filter(|it| *it < 2 * 3000 || it % one_in > 0) {
            let due = EPOCH_LENGTH * schedule.sequence(number) as u32 + schedule.due(number);
            let queue = Duration::from_millis(if number < 2 * 3000 { 0 } else { 45 });
            let (arrived, interval, tag) = (Time(due + queue), 0, Default::default());
            sampler.note(
                &Packet { arrived, layer: 0, number, interval, due, tag },
                Sampling::new(schedule),
            );
            let latest = sampler.troubles.back().map(|it| &it.sample);
            told.extend(latest.filter(|it| Some(*it) != told.last()).cloned());
        }
        told
    }

    #[test]
    fn a_witness_keeps_telling_of_a_link_that_is_a_little_over_full() {
        for one_in in [33, 500] {
            let told = troubles(one_in);
            assert!(told.len() >= 299 && told[0].slot == 100, "{} slots", told.len());
            assert!(told.iter().all(|it| (30..=45).contains(&it.queue_ms)));
            let missed: u32 = told.iter().map(|it| it.missed[0].count_ones()).sum();
            assert!(u64::from(missed).abs_diff(6 * 3000 / one_in) <= 2, "{missed} missed");
        }
    }
}
