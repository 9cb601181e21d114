//! What consoles measure of their paths, and whether a round of that accuses a link.

use std::time::Duration;

use minicbor::{Decode, Encode};
use tidecast_wire::message::PROMPT_REPORTS;

/// A console is congested if it loses this share, and sees a queue or has backed off,
pub(super) const LOSS: f32 = 0.02;
/// or loses this share in two reports running, as it would behind a policer.
pub(super) const LASTING_LOSS: f32 = 0.1;
/// A home with another download has a queue and loss of its own. So unless a console's path has
/// lately been calm, light loss says nothing of its links, and it must lose this share.
const TELLING_LOSS: f32 = 0.3;
/// Calm reports are counted up to this many, and each of the others takes one off.
const MOST_CALM: u8 = 6;
/// A console is clear if it loses under this share, and sees no queue and has not backed off.
const CLEAR_LOSS: f32 = 0.005;
/// Even a shallow buffer shows a queue this long.
const QUEUE: Duration = Duration::from_millis(4);
/// The link is blamed if more than this share of a round's weight is congested,
const NEARLY_ALL: f32 = 0.75;
/// and at most this share is clear, since a full link spares no console below it.
const HARDLY_ANY: f32 = 0.1;

/// What one console says in a report.
#[derive(Clone, Copy, Default)]
pub(super) struct Sample {
    pub loss: f32,
    pub queue: Duration,
    pub backed_off: bool,
    /// The loss in its report before.
    pub earlier_loss: f32,
    /// Whether its path has lately been calm, so that trouble is news.
    pub is_witness: bool,
    /// Whether its queue is longer than at its report before.
    pub is_queue_growing: bool,
}

/// One console's samples so far.
#[derive(Default)]
pub(super) struct History {
    last: Option<Sample>,
    calm: u8,
}

/// A sum of samples. Those from below one child link share a weight of 1, so that a large child
/// in trouble can't outvote the healthy ones beside it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Encode, Decode)]
pub struct Samples {
    #[n(0)]
    count: u32,
    #[n(1)]
    weight: f32,
    #[n(2)]
    congested_weight: f32,
    /// Each sample's loss, times its weight.
    #[n(3)]
    weighted_loss: f32,
    #[n(4)]
    clear_weight: f32,
    /// Of those that see a queue.
    #[n(5)]
    queued_weight: f32,
    /// Of those that see it grow.
    #[n(6)]
    growing_weight: f32,
    /// Of those whose paths have lately been calm.
    #[n(7)]
    witness_weight: f32,
}

impl History {
    /// Trouble while one of its links `is_cut` is put down to that link, and not to its home.
    pub fn add(&mut self, loss: f32, queue: Duration, backed_off: bool, is_cut: bool) -> Sample {
        // A newcomer has no earlier report to bear its loss out.
        let first_loss = if loss >= TELLING_LOSS { loss } else { 0.0 };
        let sample = Sample {
            loss,
            queue,
            backed_off,
            earlier_loss: self.last.map_or(first_loss, |last| last.loss),
            is_witness: self.calm > 0,
            is_queue_growing: self.last.is_some_and(|last| queue >= last.queue + QUEUE),
        };
        if loss < LASTING_LOSS && !sample.is_strained() {
            self.calm = MOST_CALM.min(self.calm + 1);
        } else if !is_cut {
            self.calm = self.calm.saturating_sub(1);
        }
        *self.last.insert(sample)
    }

    /// Whether the last sample showed congestion, wherever that is.
    pub fn is_congested(&self) -> bool {
        self.last.is_some_and(|last| last.is_congested(LOSS))
    }
}

impl Sample {
    fn is_congested(self, least_loss: f32) -> bool {
        (self.loss >= least_loss && self.is_strained())
            || self.loss.min(self.earlier_loss) >= LASTING_LOSS
    }

    fn is_strained(self) -> bool {
        self.backed_off || self.queue >= QUEUE
    }
}

impl Samples {
    pub(super) fn of(sample: Sample, weight: f32) -> Self {
        let least_loss = if sample.is_witness { LOSS } else { TELLING_LOSS };
        let congested_weight = if sample.is_congested(least_loss) { weight } else { 0.0 };
        let is_clear = sample.loss < CLEAR_LOSS && !sample.is_strained();
        let clear_weight = if is_clear { weight } else { 0.0 };
        Self {
            count: 1,
            weight,
            congested_weight,
            clear_weight,
            queued_weight: if sample.queue >= QUEUE { weight } else { 0.0 },
            growing_weight: if sample.is_queue_growing { weight } else { 0.0 },
            witness_weight: if sample.is_witness { weight } else { 0.0 },
            weighted_loss: sample.loss * weight,
        }
    }

    pub(super) fn add(&mut self, other: Self) {
        self.count = self.count.saturating_add(other.count);
        self.weight += other.weight;
        self.congested_weight += other.congested_weight;
        self.clear_weight += other.clear_weight;
        self.queued_weight += other.queued_weight;
        self.growing_weight += other.growing_weight;
        self.witness_weight += other.witness_weight;
        self.weighted_loss += other.weighted_loss;
    }

    pub(super) fn count(&self) -> u32 {
        self.count
    }

    pub(super) fn loss(&self) -> f32 {
        (self.weighted_loss / self.weight.max(f32::MIN_POSITIVE)).clamp(0.0, 1.0)
    }

    pub(super) fn most_were_calm(&self) -> bool {
        self.witness_weight > self.weight / 2.0
    }

    pub(super) fn most_are_clear(&self) -> bool {
        self.clear_weight > self.weight / 2.0
    }

    pub(super) fn most_see_a_queue(&self) -> bool {
        self.queued_weight > self.weight / 2.0
    }

    pub(super) fn nearly_all_see_it_grow(&self) -> bool {
        self.growing_weight > self.weight * NEARLY_ALL
    }

    /// Whether a round that `lasted` this long heard of congestion below half of a link's children,
    /// and more than one. Calm consoles report less often, so a round may have none of theirs.
    pub(super) fn speak_for(&self, children: usize, lasted: Duration) -> bool {
        let reports = lasted.div_duration_f32(PROMPT_REPORTS);
        children == 0 || self.congested_weight >= reports * (children as f32 / 2.0).max(1.5)
    }

    /// A link that is already cut is expected to overflow, so half of the evidence will do.
    pub(super) fn accuse_link(&self, is_cut: bool) -> bool {
        let doubt = if is_cut { 0.5 } else { 1.0 };
        self.congested_weight > self.weight * NEARLY_ALL * doubt
            && self.clear_weight * doubt <= self.weight * HARDLY_ANY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a console accuses its link with 5% loss and a queue, after these queues with no loss.
    fn accuses_after(queues_ms: &[u64]) -> bool {
        let mut history = History::default();
        for queue in queues_ms {
            history.add(0.0, Duration::from_millis(*queue), false, false);
        }
        Samples::of(history.add(0.05, Duration::from_millis(50), false, false), 1.0)
            .accuse_link(false)
    }

    #[test]
    fn one_childs_reports_do_not_speak_for_its_parent_while_the_others_are_quiet() {
        let round_of = |children: u32| {
            let (mut round, lost) =
                (Samples::default(), Sample { loss: 0.5, earlier_loss: 0.5, ..Sample::default() });
            (0..40 * children).for_each(|_| round.add(Samples::of(lost, 1.0 / 40.0)));
            round
        };
        assert!(
            !round_of(1).speak_for(2, PROMPT_REPORTS) && round_of(2).speak_for(2, PROMPT_REPORTS)
        );
        assert!(!round_of(3).speak_for(10, PROMPT_REPORTS));
    }

    #[test]
    fn light_loss_accuses_a_link_only_on_a_path_that_has_lately_been_calm() {
        assert!(accuses_after(&[0]) && accuses_after(&[0, 0, 0, 50, 50]));
        assert!(!accuses_after(&[]) && !accuses_after(&[50, 50, 0, 50]));
    }
}
