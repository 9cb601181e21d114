//! What a link really carries, which may be less than the map says.
//!
//! Consoles that back off alone don't relieve a shared link, since it carries every channel that
//! any of them is on. So when nearly all the consoles below a link are congested, the link is
//! blamed, and its estimate is cut to what got through. To find out whether the link has recovered,
//! the estimate then grows. It does so slowly until the link has carried more than it did before,
//! since every packet that overflows it is lost to the whole crowd. If cuts don't end the trouble,
//! it was never the link's.

use std::ops::RangeInclusive;
use std::time::Duration;

use minicbor::{Decode, Encode};
use tidecast_wire::time::Time;

/// A console is congested if it loses this share, and sees a queue or has backed off,
const LOSS: f32 = 0.02;
/// or loses this share in two reports running, as it would behind a policer.
const LASTING_LOSS: f32 = 0.1;
/// A console is clear if it loses under this share, and sees no queue and has not backed off.
const CLEAR_LOSS: f32 = 0.005;
/// Even a shallow buffer shows a queue this long.
const QUEUE: Duration = Duration::from_millis(4);
/// A round of samples lasts this long, and ends early once it has this many.
const ROUND: RangeInclusive<Duration> = Duration::from_millis(500)..=Duration::from_secs(5);
const ENOUGH_SAMPLES: u32 = 8;
/// The link is blamed if more than this share of a round's weight is congested,
const NEARLY_ALL: f32 = 0.75;
/// and at most this share is clear, since a full link spares no console below it.
const HARDLY_ANY: f32 = 0.1;
/// A link that carries less than this share of its map's rate is blamed only for [`LASTING_LOSS`].
/// Lighter trouble there is more likely in the homes, and consoles can relieve it themselves.
const LIGHT_LOAD: f64 = 0.25;
/// The estimate is cut to this share of what got through, so that the queue drains.
const MARGIN: f64 = 0.95;
/// After a cut that cured nothing it is cut to this share, which a full link can't fail to show.
const DEEP_MARGIN: f64 = 0.75;
/// Until consoles have heard of a cut, left channels and reported once, samples predate it.
const SETTLE: Duration = Duration::from_secs(4);
/// They then cut the estimate further only if less than this share of it got through.
const FAR_SHORT: f64 = 0.85;
/// A cut has cured the trouble if the loss falls to this share of what it was.
const CURED: f32 = 0.5;
/// The first cut may fall short, as its round began before the trouble did. If the link has
/// obeyed this many in a row and is no better, the trouble is in the homes. One is enough if there
/// was no queue, and no more than the second share was lost.
const FUTILE_CUTS: u8 = 2;
const MOST_HOME_LOSS: f32 = 0.4;
/// Trouble in the homes is not blamed on the link until the loss is this many times as heavy,
const WORSE: f32 = 1.5;
/// or this long has passed.
const ACQUITTAL: Duration = Duration::from_secs(300);
/// Once a cut has settled, the estimate grows by this share a second, so an overshoot is small.
const GROWTH: f64 = 0.03;
/// A link that has carried more than got through at the cut has changed. The estimate then also
/// grows by this many times that gain a second, up to the second figure.
const HASTE: (f64, f64) = (2.0, 0.5);
/// The least that is believed, as a share of the map's rate.
const LEAST: f64 = 0.01;
/// The load is averaged over about this long, which is as old as the samples of a round are.
const LOAD_MEMORY: Duration = Duration::from_millis(700);

/// What one console measured between two reports.
#[derive(Clone, Copy, Default)]
pub(super) struct Sample {
    pub loss: f32,
    pub queue: Duration,
    pub backed_off: bool,
    /// The loss in its report before.
    pub earlier_loss: f32,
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
}

#[derive(Default)]
pub(super) struct CapacityEstimator {
    /// With none, the map is believed.
    cut: Option<Cut>,
    /// Since when consoles have been losing this much in their homes, which no cut would cure.
    acquitted: Option<(Time, f32)>,
    round: Samples,
    round_from: Time,
    load_bps: f64,
    /// The same, when the round began.
    earlier_load_bps: f64,
    last_review: Time,
    /// The share of packets lost in the last round.
    pub loss: f32,
}

#[derive(Clone, Copy)]
struct Cut {
    at: Time,
    bps: f64,
    /// The load that led to it.
    load_bps: f64,
    /// The most that the link has carried well since, or else `bps`.
    carried_bps: f64,
    estimate_bps: f64,
    /// The loss that led to it, and whether a round has since had far less.
    loss: f32,
    is_cure: bool,
    /// Whether a round has passed, since it settled, that did not accuse the link.
    is_growing: bool,
    /// Whether, here or at an earlier cut, anything but moderate loss spoke against the link.
    is_suspect: bool,
    /// Cuts in a row before it that were obeyed in vain.
    in_vain: u8,
}

impl Sample {
    pub fn is_congested(self) -> bool {
        (self.loss >= LOSS && self.is_strained())
            || self.loss.min(self.earlier_loss) >= LASTING_LOSS
    }

    fn is_strained(self) -> bool {
        self.backed_off || self.queue >= QUEUE
    }
}

impl Samples {
    pub(super) fn of(sample: Sample, weight: f32) -> Self {
        let congested_weight = if sample.is_congested() { weight } else { 0.0 };
        let is_clear = sample.loss < CLEAR_LOSS && !sample.is_strained();
        let clear_weight = if is_clear { weight } else { 0.0 };
        Self {
            count: 1,
            weight,
            congested_weight,
            clear_weight,
            queued_weight: if sample.queue >= QUEUE { weight } else { 0.0 },
            weighted_loss: sample.loss * weight,
        }
    }

    pub(super) fn add(&mut self, other: Self) {
        self.count = self.count.saturating_add(other.count);
        self.weight += other.weight;
        self.congested_weight += other.congested_weight;
        self.clear_weight += other.clear_weight;
        self.queued_weight += other.queued_weight;
        self.weighted_loss += other.weighted_loss;
    }

    /// A link that is already cut is expected to overflow, so half of the evidence will do.
    fn accuse_link(&self, is_cut: bool) -> bool {
        let doubt = if is_cut { 0.5 } else { 1.0 };
        self.congested_weight > self.weight * NEARLY_ALL * doubt
            && self.clear_weight * doubt <= self.weight * HARDLY_ANY
    }
}

impl CapacityEstimator {
    pub fn hear(&mut self, samples: Samples) {
        self.round.add(samples);
    }

    /// The link's rate if it is below `mapped_bps`, now that it is being sent `load_bps`. A link
    /// whose consoles are all below one child is not `answerable`: that child answers for them.
    pub fn review(
        &mut self,
        now: Time,
        load_bps: u64,
        mapped_bps: u64,
        answerable: bool,
    ) -> Option<u64> {
        let elapsed = now - std::mem::replace(&mut self.last_review, now);
        let kept = (-elapsed.div_duration_f64(LOAD_MEMORY)).exp();
        self.load_bps = load_bps as f64 + (self.load_bps - load_bps as f64) * kept;
        let enough = self.round.count >= ENOUGH_SAMPLES;
        if now >= self.round_from + *if enough { ROUND.start() } else { ROUND.end() } {
            let round = std::mem::take(&mut self.round);
            self.round_from = now;
            self.loss = (round.weighted_loss / round.weight.max(f32::MIN_POSITIVE)).clamp(0.0, 1.0);
            if enough && answerable && round.accuse_link(self.cut.is_some()) {
                self.blame(now, mapped_bps as f64, round.queued_weight > round.weight / 2.0);
            } else if let Some(cut) = self.cut.as_mut().filter(|cut| now - cut.at >= SETTLE) {
                cut.is_growing = true;
                cut.is_cure |= enough && self.loss < cut.loss * CURED;
                // A deep buffer takes in an excess for seconds before it drops any.
                if round.queued_weight <= round.weight * NEARLY_ALL {
                    cut.carried_bps = cut.carried_bps.max(self.load_bps.min(self.earlier_load_bps));
                }
            }
            self.earlier_load_bps = self.load_bps;
        }
        if let Some(cut) = self.cut.as_mut().filter(|cut| cut.is_growing) {
            cut.grow(elapsed);
        }
        self.cut = self.cut.filter(|cut| cut.estimate_bps < mapped_bps as f64);
        self.cut.map(|cut| cut.estimate_bps as u64)
    }

    fn blame(&mut self, now: Time, mapped_bps: f64, has_queue: bool) {
        let is_known =
            |(since, loss): (Time, f32)| now - since < ACQUITTAL && self.loss < loss * WORSE + LOSS;
        // Consoles that back off lower the load, but their routers may take seconds to obey.
        let settling = self.cut.filter(|cut| now - cut.at < SETTLE);
        let load_bps = settling.map_or(self.load_bps, |cut| cut.load_bps.max(self.load_bps));
        let is_light = self.cut.is_none() && load_bps < mapped_bps * LIGHT_LOAD;
        if self.acquitted.is_some_and(is_known) || (is_light && self.loss < LASTING_LOSS) {
            return;
        }
        let is_suspect =
            has_queue || self.loss > MOST_HOME_LOSS || self.cut.is_some_and(|cut| cut.is_suspect);
        let (mut bps, mut in_vain) = (load_bps * f64::from(1.0 - self.loss) * MARGIN, 0);
        if let Some(cut) = self.cut {
            let is_near = bps > cut.bps * FAR_SHORT;
            let is_obeyed =
                load_bps * FAR_SHORT <= cut.estimate_bps || cut.bps <= mapped_bps * LEAST;
            if settling.is_some() {
                if is_near || !is_suspect {
                    return;
                }
                in_vain = cut.in_vain;
            } else if cut.is_cure && is_near {
                // The estimate has grown too far, and goes back to a rate that was carried well.
                bps = bps.clamp(cut.bps, cut.carried_bps);
            } else if !cut.is_cure && is_obeyed && self.loss >= cut.loss * CURED {
                (bps, in_vain) = (bps * DEEP_MARGIN / MARGIN, cut.in_vain + 1);
            } else {
                // The load is an edge's belief, which is stale if consoles can't be heard.
                bps = bps.min(cut.bps * f64::from(1.0 - self.loss));
            }
        }
        if in_vain >= if is_suspect { FUTILE_CUTS } else { 1 } {
            (self.cut, self.acquitted) = (None, Some((now, self.loss)));
        } else {
            let bps = bps.max(mapped_bps * LEAST);
            self.cut = Some(Cut {
                at: now,
                bps,
                load_bps,
                carried_bps: bps,
                estimate_bps: bps,
                loss: self.loss,
                is_suspect,
                is_cure: false,
                is_growing: false,
                in_vain,
            });
        }
    }
}

impl Cut {
    fn grow(&mut self, elapsed: Duration) {
        let gain = (self.carried_bps * MARGIN / self.bps - 1.0).max(0.0);
        let haste = (gain * HASTE.0).min(HASTE.1);
        self.estimate_bps *= ((GROWTH + haste) * elapsed.as_secs_f64()).exp();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAPPED: u64 = 100_000;

    /// The estimate in each second, as a percentage of the map's rate, when the fleet fills the
    /// link. `sample` gives one of ten consoles' samples, from the second and the load.
    fn estimates(sample: impl Fn(u64, u32, u64) -> Sample) -> Vec<u64> {
        let (mut estimator, mut estimate) = (CapacityEstimator::default(), MAPPED);
        let seconds = (1..80).map(|second| {
            let now = Time(Duration::from_secs(second));
            for console in 0..10 {
                estimator.hear(Samples::of(sample(second, console, estimate), 1.0));
            }
            estimate = estimator.review(now, estimate, MAPPED, true).unwrap_or(MAPPED);
            100 * estimate / MAPPED
        });
        seconds.collect()
    }

    fn behind(real_bps: u64, load_bps: u64, buffer_ms: u64) -> Sample {
        let loss = 1.0 - (real_bps as f32 / load_bps as f32).min(1.0);
        let queue = Duration::from_millis(if loss > 0.0 { buffer_ms } else { 0 });
        Sample { loss, earlier_loss: loss, queue, backed_off: !queue.is_zero() }
    }

    #[test]
    fn it_follows_a_link_down_and_up_again_whatever_its_buffer() {
        for buffer_ms in [0, 8, 200] {
            let real = |second| if (10..50).contains(&second) { MAPPED / 5 } else { MAPPED };
            let estimates = estimates(|second, _, load| behind(real(second), load, buffer_ms));
            assert!(estimates[10..49].iter().all(|e| (17..=25).contains(e)), "{estimates:?}");
            assert_eq!(estimates[70], 100);
        }
    }

    #[test]
    fn trouble_in_eight_homes_of_ten_moves_nothing() {
        let estimates = estimates(|_, console, _| behind(if console < 8 { 1 } else { 2 }, 2, 200));
        assert!(estimates.iter().all(|estimate| *estimate == 100));
    }

    #[test]
    fn trouble_that_cuts_do_not_end_is_not_held_against_the_link() {
        let lossy = Sample { loss: 0.2, earlier_loss: 0.2, ..Sample::default() };
        let unsteady = Sample { backed_off: true, loss: 0.03, ..Sample::default() };
        for sample in [lossy, unsteady] {
            let estimates = estimates(|_, _, _| sample);
            assert!(estimates[20..].iter().all(|estimate| *estimate == 100), "{estimates:?}");
        }
    }

    #[test]
    fn loss_that_comes_and_goes_in_every_home_is_not_held_against_the_link() {
        let lossy = |second: u64, console: u32| {
            let loss = if second.is_multiple_of(3) && console < 4 { 0.0 } else { 0.33 };
            Sample { loss, earlier_loss: 0.33, ..Sample::default() }
        };
        let estimates = estimates(|second, console, _| lossy(second, console));
        assert!(estimates[20..].iter().all(|estimate| *estimate == 100), "{estimates:?}");
    }

    #[test]
    fn a_link_under_lossy_homes_is_still_found_when_it_slows() {
        let estimates = estimates(|second, _, load| {
            let real = if second < 30 { MAPPED } else { MAPPED / 5 };
            behind(real.min(load) * 8 / 10, load, 0)
        });
        assert!(estimates[31] < 25, "{estimates:?}");
    }

    #[test]
    fn other_downloads_in_every_home_are_not_congestion() {
        let bloated = Sample { queue: Duration::from_millis(200), loss: 0.01, ..Sample::default() };
        assert!(estimates(|_, _, _| bloated).iter().all(|estimate| *estimate == 100));
    }

    #[test]
    fn a_stall_that_makes_every_console_back_off_once_is_not_congestion() {
        let stall = |second| Sample { backed_off: second == 9, ..Sample::default() };
        assert!(estimates(|second, _, _| stall(second)).iter().all(|estimate| *estimate == 100));
    }

    #[test]
    fn an_outage_is_not_congestion() {
        let outage = |second| Sample { loss: f32::from(second == 9) / 2.0, ..Sample::default() };
        assert!(estimates(|second, _, _| outage(second)).iter().all(|estimate| *estimate == 100));
    }
}
