//! What a link's witnesses have in common in one slot.
//!
//! A packet that most of its holders missed was dropped above them, and a queue of one length at
//! several of them is above them too. A witness that sends no sample has had no trouble. So a minority
//! can neither make a reading nor block one, and nor can a few lost samples.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidecast_wire::catalogue::MAX_LAYERS;
use tidecast_wire::crowding::{LEAST_QUEUE_MS, SLOT, Sample};
use tidecast_wire::layer_set::LayerSet;

use super::branch::Branch;
use super::title_cost::TitleCost;
use super::witnesses::Testimony;

/// It takes this many witnesses to blame a link.
pub(super) const FEWEST_WITNESSES: usize = 3;
/// A share of loss is worked out on this many sampled packets at least.
const FEWEST_PACKETS: f64 = 12.0;
/// Two queues may be the same one if they differ by less than so many milliseconds and this share.
const ALIKE: (f64, f64) = (4.0, 0.15);

/// How many witnesses a link has, and of what kind.
#[derive(Clone, Copy)]
pub(super) struct Jury {
    pub witnesses: usize,
    pub are_homes: bool,
}

impl Jury {
    /// A layer counts only if so many hold it. Where there are enough witnesses, that is more than two liars.
    fn fewest_holders(self) -> usize {
        match self.witnesses {
            ..=1 => 1,
            2..6 => 2,
            6.. => FEWEST_WITNESSES,
        }
    }

    /// Of homes, two in three must agree. Lower links often fill up together, so of those it takes nine in ten.
    pub fn quorum(self) -> usize {
        if self.are_homes {
            (2 * self.witnesses).div_ceil(3)
        } else {
            (9 * self.witnesses).div_ceil(10)
        }
    }
}

/// The part of their trouble that witnesses share.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Reading {
    /// The share of the bits that was dropped.
    pub loss: f64,
    /// Whether they missed the same packets. Those of different titles can only lose like shares.
    pub is_of_same_packets: bool,
    /// It is 0 unless a queue shows.
    pub queue_ms: u16,
    /// The seconds that the queue gained in each second.
    pub growth: f64,
}

/// What one channel's witnesses have in common.
struct Common<'a> {
    title: &'a Arc<TitleCost>,
    sample: Sample,
    witnesses: usize,
}

/// What a slot shows of a link, if most of its witnesses share some trouble. With it comes the
/// sample that stands for them all at the link above.
pub(super) fn read(testimonies: &[&Testimony], jury: Jury) -> Option<(Reading, Testimony)> {
    if testimonies.len() < jury.quorum().max(1) {
        return None;
    }
    let mut channels = BTreeMap::<_, Vec<&Testimony>>::new();
    for it in testimonies {
        channels.entry((it.title.key, it.sample.channel)).or_default().push(it);
    }
    let mut commons = Vec::from_iter(channels.values().map(|it| common(it, jury)));
    let packets = |it: &Common<'_>| it.title.sampled_packets(it.sample.layers);
    let is_of_same_packets = commons.iter().map(packets).sum::<f64>() >= FEWEST_PACKETS;
    let (queue_ms, growth_ms) = shared_queue(testimonies, jury).unwrap_or_default();

    let (loss, title, sample) = if is_of_same_packets {
        let sum = |of: fn(&Common<'_>) -> f64| commons.iter().map(of).sum::<f64>();
        let lost_bps = sum(|it| it.title.missed_bps(&it.sample));
        let loss = lost_bps / sum(|it| it.title.rate(it.sample.layers));
        let shares_loss = |it: &Testimony| {
            let common = channels.keys().position(|key| *key == (it.title.key, it.sample.channel));
            shares_loss(&it.sample, &commons[common.expect("it has a channel")])
        };
        let has_queue = |it: &Testimony| queue_ms > 0 && it.sample.queue_ms >= queue_ms / 2;
        if testimonies.iter().filter(|it| has_queue(it) || shares_loss(it)).count() < jury.quorum()
        {
            return None;
        }
        commons.sort_by_key(|it| it.witnesses);
        let Common { title, sample, .. } = commons.pop()?;
        (loss, title, sample)
    } else {
        let loss = |it: &Testimony| {
            it.title.missed_bps(&it.sample) / it.title.rate(it.sample.layers).max(1.0)
        };
        let mut worst_first = testimonies.to_vec();
        worst_first.sort_by(|a, b| loss(b).total_cmp(&loss(a)));
        let usual = worst_first[jury.quorum().max(1) - 1];
        (loss(usual), &usual.title, usual.sample.clone())
    };
    let growth = f64::from(growth_ms) / SLOT.as_millis() as f64;
    let sample = Sample { queue_ms, growth_ms, ..sample };
    let testimony = Testimony { branch: Branch::default(), title: title.clone(), sample };
    (loss > 0.0 || queue_ms > 0)
        .then_some((Reading { loss, is_of_same_packets, queue_ms, growth }, testimony))
}

/// The layers that several hold, and the packets of those that most missed.
fn common<'a>(testimonies: &[&'a Testimony], jury: Jury) -> Common<'a> {
    let mut holders: [Vec<u64>; MAX_LAYERS] = Default::default();
    for (layer, missed) in testimonies.iter().flat_map(|it| it.sample.by_layer()) {
        holders[usize::from(layer)].push(missed);
    }
    let Testimony { title, sample: Sample { slot, channel, .. }, .. } = testimonies[0];
    let mut sample = Sample { slot: *slot, channel: *channel, ..Sample::default() };
    for (layer, missed) in (0..title.layers()).zip(&holders) {
        if missed.len() >= jury.fewest_holders() {
            // Two of three lossy lines miss the same packet too often.
            let most = (2 * missed.len()).div_ceil(3).max(missed.len().min(3));
            sample.layers = sample.layers.with(layer);
            sample.missed.push(set_in(most, missed));
        }
    }
    Common { title, sample, witnesses: testimonies.len() }
}

/// The bits that are set in so many of these words at least.
fn set_in(fewest: usize, words: &[u64]) -> u64 {
    let mut in_so_many = vec![0; fewest + 1];
    in_so_many[0] = u64::MAX;
    for word in words {
        (1..=fewest).rev().for_each(|count| in_so_many[count] |= in_so_many[count - 1] & word);
    }
    in_so_many[fewest]
}

/// Whether a witness missed a packet that most did. One that shares no layer need only have missed any.
fn shares_loss(own: &Sample, common: &Common<'_>) -> bool {
    let shared = common.sample.layers & own.layers;
    let dropped = |layer| common.sample.by_layer().find(|it| it.0 == layer).map_or(0, |it| it.1);
    own.by_layer().any(|(layer, missed)| {
        missed & if shared == LayerSet::NONE { u64::MAX } else { dropped(layer) } != 0
    })
}

/// The queue that the most witnesses see alike, and its growth. A home's own queue makes it look
/// longer, and one that came while it stood does not see all of it.
fn shared_queue(testimonies: &[&Testimony], jury: Jury) -> Option<(u16, i16)> {
    let samples = testimonies.iter().map(|it| &it.sample);
    let mut queued = Vec::from_iter(samples.filter(|it| it.queue_ms >= LEAST_QUEUE_MS));
    queued.sort_by_key(|it| it.queue_ms);
    let like = |first: usize| {
        let longest = ALIKE.0 + (1.0 + ALIKE.1) * f64::from(queued[first].queue_ms);
        first..queued.partition_point(|it| f64::from(it.queue_ms) <= longest)
    };
    let alike = (0..queued.len()).rev().map(like).max_by_key(ExactSizeIterator::len)?;
    let alike = &mut queued[alike];
    // More than a third, so that it takes as many to invent a queue as to hide one.
    if 3 * alike.len() <= jury.witnesses || alike.len() < jury.witnesses.min(2) {
        return None;
    }
    let queue_ms = alike[alike.len() / 2].queue_ms;
    alike.sort_by_key(|it| it.growth_ms);
    Some((queue_ms, alike[(alike.len() - 1) / 2].growth_ms))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::links::extras::Extras;

    /// A witness's layers, the packets that it missed of each of them, and its queue.
    type Says = (u8, u64, u16);

    const QUARTER: u64 = 0xffff;

    /// The reading of so many witnesses of each kind, beside so many that are silent.
    fn reading(are_homes: bool, silent: usize, kinds: &[(usize, Says)]) -> Option<Reading> {
        let rates = (0..8).map(|layer| 1_000_000 << layer);
        let title = Arc::new(TitleCost::of_rates(0, rates, 8, Extras { parts: 0, sweeps: 0 }));
        let testimony = |(branch, (layers, missed, queue_ms)): (u8, Says)| {
            let (layers, missed) = (LayerSet::first(layers), vec![missed; layers.into()]);
            let sample = Sample { layers, missed, queue_ms, ..Sample::default() };
            Testimony { branch: Branch(branch), title: title.clone(), sample }
        };
        let says = kinds.iter().flat_map(|(count, says)| vec![*says; *count]);
        let all = Vec::from_iter((0..).zip(says).map(testimony));
        let jury = Jury { witnesses: all.len() + silent, are_homes };
        read(&Vec::from_iter(&all), jury).map(|it| it.0)
    }

    #[test]
    fn a_minority_neither_makes_a_reading_nor_blocks_one() {
        assert_eq!(reading(true, 5, &[(5, (4, u64::MAX, 30))]), None);
        assert_eq!(reading(true, 0, &[(5, (4, u64::MAX, 30)), (5, (4, 0, 0))]), None);
        assert_eq!(reading(true, 3, &[(7, (4, QUARTER, 30))]).unwrap().loss, 0.25);
        assert_eq!(reading(true, 0, &[(7, (4, QUARTER, 30)), (3, (4, 0, 0))]).unwrap().loss, 0.25);
    }

    #[test]
    fn liars_cannot_hide_what_honest_witnesses_get() {
        let reading = reading(true, 0, &[(4, (4, u64::MAX, 30)), (6, (4, QUARTER, 30))]);
        assert_eq!(reading.unwrap().loss, 0.25);
    }

    #[test]
    fn liars_that_claim_higher_layers_cannot_hide_it_either() {
        for liars in [3, 4] {
            let reading = reading(true, 0, &[(liars, (8, u64::MAX, 30)), (6, (4, QUARTER, 30))]);
            // The layers that a sample names count as load.
            let carried_bps = (1.0 - reading.unwrap().loss) * 255e6;
            assert!(carried_bps > 0.999 * 0.75 * 15e6, "{carried_bps} with {liars} liars");
        }
    }

    #[test]
    fn one_or_two_liars_that_claim_every_layer_do_not_move_the_loss() {
        for (liars, missed) in [(1, 0), (1, u64::MAX), (2, 0), (2, u64::MAX)] {
            let reading = reading(true, 0, &[(liars, (8, missed, 30)), (7, (4, QUARTER, 30))]);
            assert_eq!(reading.unwrap().loss, 0.25, "{liars} that miss {missed:x}");
        }
    }

    #[test]
    fn those_that_hold_the_highest_layers_say_what_is_dropped_of_them() {
        let reading = reading(true, 0, &[(3, (8, u64::MAX >> 16, 30)), (7, (4, 0, 30))]);
        assert!((0.7..0.75).contains(&reading.unwrap().loss));
    }

    #[test]
    fn queues_of_different_lengths_are_not_the_links() {
        let queue_ms = |queues: [u16; 4]| {
            reading(true, 0, &queues.map(|it| (1, (4, QUARTER, it)))).unwrap().queue_ms
        };
        assert_eq!([[30, 33, 35, 0], [20, 50, 100, 250], [0; 4]].map(queue_ms), [33, 0, 0]);
    }

    #[test]
    fn one_calm_link_in_nine_clears_the_link_above() {
        assert_eq!(reading(false, 1, &[(8, (4, QUARTER, 30))]), None);
        assert!(reading(false, 0, &[(9, (4, QUARTER, 30))]).is_some());
    }
}
