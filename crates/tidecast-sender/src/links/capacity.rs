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

use tidecast_wire::time::Time;

use super::samples::{LASTING_LOSS, LOSS, Samples};

/// A round of samples lasts this long, and ends early once it has this many.
const ROUND: RangeInclusive<Duration> = Duration::from_millis(500)..=Duration::from_secs(5);
const ENOUGH_SAMPLES: u32 = 8;
/// A link that carries less than this share of its map's rate is blamed only for [`LASTING_LOSS`],
/// or for [`MOST_HOME_LOSS`] if its consoles have always had trouble.
/// Lighter trouble there is more likely in the homes, and consoles can relieve it themselves.
const LIGHT_LOAD: f64 = 0.25;
/// For this long after most of a link's consoles were clear, trouble below it is news.
const LATELY: Duration = Duration::from_secs(8);
/// The estimate is cut to this share of what got through, so that the queue drains.
const MARGIN: f64 = 0.95;
/// After a cut that cured nothing it is cut to this share, which a full link can't fail to show.
const DEEP_MARGIN: f64 = 0.75;
/// Until consoles have heard of a cut, left channels and reported once, samples predate it.
const SETTLE: Duration = Duration::from_secs(5);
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
/// A link that loses this share is flushed, since refusals could not get through it. Those who
/// lose most can't report, so it is then cut to only the second share of what seemed to get through.
const SWAMPED: (f32, f64) = (0.65, 0.5);
/// A link that still carries this much for each console can bear what their connections send again.
const BEARABLE_BPS: f64 = 100_000.0;
/// A flush leaves this share of the estimate. It outlasts a slow leave, and goes on while more than
/// the estimate is being sent, within these bounds.
const FLUSH_SHARE: f64 = 0.04;
const FLUSH: RangeInclusive<Duration> = Duration::from_millis(2500)..=Duration::from_secs(8);
/// The estimate grows by this share a second at first, so that an overshoot is small. The pace has
/// doubled after this long, as a crowd may never put the estimate to the test.
const GROWTH: (f64, Duration) = (0.015, Duration::from_secs(9));
/// A link that has carried more than got through at the cut has changed. The estimate then also
/// grows by this many times that gain a second.
const HASTE: f64 = 4.0;
/// An estimate that is far short of what got through grows by this many times its shortfall.
const CATCH_UP: f64 = 0.6;
const FASTEST_GROWTH: f64 = 0.5;
/// The least that is believed, as a share of the map's rate.
const LEAST: f64 = 0.01;
/// The load is averaged over about this long, which is as old as the samples of a round are.
const LOAD_MEMORY: Duration = Duration::from_millis(700);

/// What is being sent down a link, and to how many.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    /// Channels and fetches.
    pub bps: u64,
    /// Everything else.
    pub overhead_bps: u64,
    pub consoles: u32,
    /// The child links below which this edge has some of them.
    pub children: usize,
}

#[derive(Default)]
pub(super) struct CapacityEstimator {
    /// With none, the map is believed.
    cut: Option<Cut>,
    /// Since when consoles have been losing this much in their homes, which no cut would cure.
    acquitted: Option<(Time, f32)>,
    /// Until when the link counts as lately calm.
    calm_until: Time,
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
    phase: Phase,
    since: Time,
    /// The estimate that it began with, and the present one.
    bps: f64,
    estimate_bps: f64,
    /// The load that led to it, while channels that were left may still carry that.
    load_bps: f64,
    /// The most that may have got through then, overhead included.
    through_bps: f64,
    /// The most that the link has carried well since, or else `bps`.
    carried_bps: f64,
    /// The loss that led to it, and whether a round has since had far less.
    loss: f32,
    is_cure: bool,
    /// Whether, here or at an earlier cut, anything but moderate loss spoke against the link.
    is_suspect: bool,
    /// Cuts in a row before it that were obeyed in vain.
    in_vain: u8,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// Next to nothing new is sent, until what connections keep sending again has got through.
    Flush,
    /// The estimate is held, until a round after [`SETTLE`] does not accuse the link.
    Settle,
    Grow,
}

impl CapacityEstimator {
    pub fn hear(&mut self, samples: Samples) {
        self.round.add(samples);
    }

    /// Whether most of its consoles were clear a moment ago. Newcomers have no past of their own to
    /// show that their trouble is news, and can go by this.
    pub fn was_lately_calm(&self) -> bool {
        self.last_review < self.calm_until
    }

    /// The link's rate if it is below `mapped_bps`. A link whose consoles are all below one child is
    /// not `answerable`: that child answers for them.
    pub fn review(
        &mut self,
        now: Time,
        load: Load,
        mapped_bps: u64,
        answerable: bool,
    ) -> Option<u64> {
        let elapsed = now - std::mem::replace(&mut self.last_review, now);
        let kept = (-elapsed.div_duration_f64(LOAD_MEMORY)).exp();
        self.load_bps = load.bps as f64 + (self.load_bps - load.bps as f64) * kept;
        let enough = self.round.count() >= ENOUGH_SAMPLES;
        if now >= self.round_from + *if enough { ROUND.start() } else { ROUND.end() } {
            let round = std::mem::take(&mut self.round);
            let lasted = now - std::mem::replace(&mut self.round_from, now);
            self.loss = round.loss();
            if enough && round.most_are_clear() {
                self.calm_until = now + LATELY;
            }
            let accused = enough
                && answerable
                && round.accuse_link(self.cut.is_some())
                && round.speak_for(load.children, lasted);
            match &mut self.cut {
                Some(cut) if cut.phase == Phase::Flush => {}
                _ if accused => self.blame(now, load, mapped_bps as f64, &round),
                Some(cut) if !cut.is_settling(now) => {
                    if cut.phase == Phase::Settle {
                        cut.enter(now, Phase::Grow);
                    }
                    cut.is_cure |= enough && self.loss < cut.loss * CURED;
                    // A deep buffer takes in an excess for seconds before it drops any.
                    if !round.nearly_all_see_it_grow() {
                        let load_bps = self.load_bps.min(self.earlier_load_bps);
                        cut.carried_bps = cut.carried_bps.max(load_bps);
                    }
                }
                _ => {}
            }
            self.earlier_load_bps = self.load_bps;
        }
        if let Some(cut) = &mut self.cut {
            cut.review_flush(now, load.sent_bps());
            cut.grow(now, elapsed);
        }
        self.cut = self.cut.filter(|cut| cut.estimate_bps < mapped_bps as f64);
        self.cut.map(|cut| cut.allowed_bps() as u64)
    }

    fn blame(&mut self, now: Time, load: Load, mapped_bps: f64, round: &Samples) {
        let is_known =
            |(since, loss): (Time, f32)| now - since < ACQUITTAL && self.loss < loss * WORSE + LOSS;
        // Consoles that back off lower the load, but their routers may take seconds to obey.
        let settling = self.cut.filter(|cut| cut.is_settling(now));
        let load_bps = settling.map_or(self.load_bps, |cut| cut.load_bps.max(self.load_bps));
        let is_light = self.cut.is_none() && load_bps < mapped_bps * LIGHT_LOAD;
        let least_loss = if round.most_were_calm() { LASTING_LOSS } else { MOST_HOME_LOSS };
        if self.acquitted.is_some_and(is_known) || (is_light && self.loss < least_loss) {
            return;
        }
        let is_suspect = round.most_see_a_queue()
            || self.loss > MOST_HOME_LOSS
            || self.cut.is_some_and(|cut| cut.is_suspect);
        let (mut bps, mut in_vain) = (load_bps * f64::from(1.0 - self.loss) * MARGIN, 0);
        if let Some(cut) = self.cut {
            let is_near = bps.max(mapped_bps * LEAST) > cut.bps * FAR_SHORT;
            let is_obeyed =
                load_bps * FAR_SHORT <= cut.estimate_bps || cut.bps <= mapped_bps * LEAST;
            if settling.is_some() {
                // After a flush, the load is not yet known.
                if is_near || !is_suspect || cut.load_bps == 0.0 {
                    return;
                }
                in_vain = cut.in_vain;
            } else if cut.is_cure && is_near {
                // The estimate has grown too far, and goes back to a rate that was carried well.
                bps = bps.clamp(cut.bps * MARGIN, cut.carried_bps);
            } else if !cut.is_cure && is_obeyed && self.loss >= cut.loss * CURED {
                (bps, in_vain) = (cut.bps * DEEP_MARGIN, cut.in_vain + 1);
            } else {
                // The load is an edge's belief, which is stale if consoles can't be heard.
                bps = bps.max(cut.bps * DEEP_MARGIN).min(cut.bps * f64::from(1.0 - self.loss));
            }
        }
        if in_vain >= if is_suspect { FUTILE_CUTS } else { 1 } {
            (self.cut, self.acquitted) = (None, Some((now, self.loss)));
            return;
        }
        let through_bps = self.load_bps.max(load.sent_bps()) * f64::from(1.0 - self.loss);
        let is_swamped =
            self.loss > SWAMPED.0 && in_vain == 0 && bps < BEARABLE_BPS * f64::from(load.consoles);
        let bps = (bps * if is_swamped { SWAMPED.1 } else { 1.0 }).max(mapped_bps * LEAST);
        self.cut = Some(Cut {
            phase: if is_swamped { Phase::Flush } else { Phase::Settle },
            since: now,
            bps,
            load_bps,
            through_bps: through_bps.max(bps / MARGIN),
            carried_bps: bps,
            estimate_bps: bps,
            loss: self.loss,
            is_cure: false,
            is_suspect,
            in_vain,
        });
    }
}

impl Load {
    fn sent_bps(self) -> f64 {
        self.bps as f64 + self.overhead_bps as f64
    }
}

impl Cut {
    fn enter(&mut self, now: Time, phase: Phase) {
        (self.since, self.phase) = (now, phase);
    }

    fn review_flush(&mut self, now: Time, sent_bps: f64) {
        let least = *if sent_bps < self.bps { FLUSH.start() } else { FLUSH.end() };
        if self.phase == Phase::Flush && now - self.since >= least {
            self.enter(now, Phase::Settle);
            self.load_bps = 0.0;
        }
    }

    fn is_settling(&self, now: Time) -> bool {
        self.phase == Phase::Settle && now - self.since < SETTLE
    }

    fn grow(&mut self, now: Time, elapsed: Duration) {
        if self.phase == Phase::Grow {
            let age = (now - self.since).div_duration_f64(GROWTH.1);
            let gain = (self.carried_bps / self.through_bps - 1.0).max(0.0);
            let shortfall = (1.0 - self.estimate_bps / (self.through_bps * FAR_SHORT)).max(0.0);
            let growth = (GROWTH.0 * (1.0 + age * age) + gain * HASTE + shortfall * CATCH_UP)
                .min(FASTEST_GROWTH);
            self.estimate_bps *= (growth * elapsed.as_secs_f64()).exp();
        }
    }

    fn allowed_bps(&self) -> f64 {
        self.estimate_bps * if self.phase == Phase::Flush { FLUSH_SHARE } else { 1.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::links::samples::Sample;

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
            estimate = estimator
                .review(now, Load { bps: estimate, consoles: 10, ..Load::default() }, MAPPED, true)
                .unwrap_or(MAPPED);
            100 * estimate / MAPPED
        });
        seconds.collect()
    }

    fn behind(real_bps: u64, load_bps: u64, buffer_ms: u64) -> Sample {
        let loss = 1.0 - (real_bps as f32 / load_bps as f32).min(1.0);
        let queue = Duration::from_millis(if loss > 0.0 { buffer_ms } else { 0 });
        Sample {
            loss,
            earlier_loss: loss,
            queue,
            backed_off: !queue.is_zero(),
            is_witness: true,
            ..Sample::default()
        }
    }

    #[test]
    fn it_follows_a_link_down_and_up_again_whatever_its_buffer() {
        for buffer_ms in [0, 8, 200] {
            let real = |second| if (10..50).contains(&second) { MAPPED * 2 / 5 } else { MAPPED };
            let estimates = estimates(|second, _, load| behind(real(second), load, buffer_ms));
            assert!(estimates[10..49].iter().all(|e| (34..=50).contains(e)), "{estimates:?}");
            assert_eq!(estimates[70], 100);
        }
    }

    #[test]
    fn a_swamped_link_is_flushed_and_then_approached_from_below() {
        let real = |second| if (10..50).contains(&second) { MAPPED / 5 } else { MAPPED };
        let estimates = estimates(|second, _, load| behind(real(second), load, 50));
        assert!(estimates[9] < 2 && estimates[9..49].iter().all(|e| *e <= 25), "{estimates:?}");
        assert!(estimates[28..49].iter().all(|e| *e >= 16), "{estimates:?}");
        assert_eq!(estimates[70], 100);
    }

    #[test]
    fn a_link_counts_as_lately_calm_only_for_a_while_after_its_consoles_were_clear() {
        let mut estimator = CapacityEstimator::default();
        let is_calm_in = |second: &u64| {
            let queue = Duration::from_millis(if *second == 5 { 0 } else { 50 });
            (0..10).for_each(|_| {
                estimator.hear(Samples::of(Sample { queue, ..Sample::default() }, 1.0))
            });
            estimator.review(Time(Duration::from_secs(*second)), Load::default(), MAPPED, true);
            estimator.was_lately_calm()
        };
        assert!((1..20).filter(is_calm_in).eq(5..13));
    }

    #[test]
    fn trouble_in_eight_homes_of_ten_moves_nothing() {
        let estimates = estimates(|_, console, _| behind(if console < 8 { 1 } else { 2 }, 2, 200));
        assert!(estimates.iter().all(|estimate| *estimate == 100));
    }

    #[test]
    fn trouble_that_cuts_do_not_end_is_not_held_against_the_link() {
        let lossy = Sample { loss: 0.2, earlier_loss: 0.2, ..Sample::default() };
        let unsteady =
            Sample { backed_off: true, loss: 0.03, is_witness: true, ..Sample::default() };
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
    fn a_cut_that_reaches_the_floor_and_cures_nothing_is_undone() {
        let (mut estimator, mut estimate) = (CapacityEstimator::default(), None);
        let lossy = Sample { loss: 0.45, earlier_loss: 0.45, ..Sample::default() };
        let estimates: Vec<_> = (1..30)
            .map(|second| {
                (0..10).for_each(|_| estimator.hear(Samples::of(lossy, 1.0)));
                let load = Load { bps: estimate.unwrap_or(MAPPED / 100) / 2, ..Load::default() };
                estimate = estimator.review(Time(Duration::from_secs(second)), load, MAPPED, true);
                estimate
            })
            .collect();
        assert!(
            estimates[0] == Some(MAPPED / 100) && estimates[15..] == [None; 14],
            "{estimates:?}"
        );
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
        let bloated = Sample { queue: Duration::from_millis(200), loss: 0.05, ..Sample::default() };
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
