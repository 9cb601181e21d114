//! What a console believes of its line. The states read the beliefs and report what they have
//! seen, and only the estimator changes them.

mod fading;
mod rival;

use std::collections::VecDeque;
use std::ops::Deref;
use std::time::Duration;

use tidecast_wire::time::Time;

use self::fading::Fading;
pub(super) use self::rival::Rival;
use super::doubt::Doubt;
use super::gauge::{Congestion, Gauge, chance};
use crate::path::{LineMemory, Window};
use crate::tuning::*;

#[derive(Clone, Copy, Default)]
pub(super) struct Beliefs {
    /// What the console may take.
    pub available_bps: f64,
    /// The most that the line has carried lately, or 0, and when that last was.
    pub line_bps: f64,
    line_seen: Time,
    pub limit: Limit,
    /// Whether `line_bps` is an earlier download's, which this one has yet to put to the test.
    pub is_recalled: bool,
    /// What the last rise found, if that was less.
    short_bps: f64,
    /// What the line now carries with no other download on it, or 0.
    pub alone_bps: f64,
    /// Whether that is only what a search won from the other download, for want of trains.
    pub is_alone_rough: bool,
    /// What steady flows, which give way to nobody, take of the line.
    pub others_bps: f64,
    /// Seconds of the line that its token bucket holds.
    pub bucket: f64,
    /// What the line loses at any rate.
    pub own_loss: f64,
    own_loss_doubt: Doubt,
    /// When it last carried all that was available, and lost next to nothing.
    lossless_at: Option<Time>,
    /// Whether the last limit showed as loss alone.
    pub is_policed: bool,
    /// Cuts since the line was last calm for long, and when the last of them was.
    pub cuts: u32,
    pub cut_at: Time,
    /// What was available before the first of them.
    pub uncut_bps: f64,
    pub rival: Rival,
    pub fading: Fading,
}

/// How well the console knows where its own line ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Limit {
    /// The line has carried all that there was to take.
    #[default]
    Unmet,
    /// One rise has ended below a crowded link, which may have been that link's doing.
    Met,
    Confirmed,
}

impl Beliefs {
    pub fn has_slowed(&self) -> bool {
        self.available_bps < self.line_bps * (1.0 - PROBE_STEP.0)
    }

    /// Whether loss is so new to the line that something else is the likelier cause.
    pub fn was_lossless(&self, now: Time) -> bool {
        self.lossless_at.is_some_and(|at| now - at < 8 * DOUBT)
    }

    /// What an overload leaves the console, once the steady flows that it crowded out have theirs back.
    pub fn less_others(&self, reading: Congestion) -> Congestion {
        let crowded_bps =
            (self.others_bps * (1.0 - reading.carried)).min(reading.carried_bps / 2.0);
        Congestion { carried_bps: reading.carried_bps - crowded_bps, ..reading }
    }
}

pub(super) struct Estimator {
    beliefs: Beliefs,
    /// What it has believed since each of some late times, oldest first.
    past: VecDeque<(Time, Beliefs)>,
}

impl Deref for Estimator {
    type Target = Beliefs;

    fn deref(&self) -> &Beliefs {
        &self.beliefs
    }
}

impl Estimator {
    /// One that knows only that any line carries `least_bps`.
    pub fn new(now: Time, least_bps: f64) -> Self {
        let beliefs = Beliefs { available_bps: least_bps, cut_at: now, ..Beliefs::default() };
        Self { beliefs, past: VecDeque::from([(now, beliefs)]) }
    }

    pub fn recall(&mut self, now: Time, memory: &LineMemory) {
        let rate_bps = memory.rate_bps as f64;
        self.beliefs = Beliefs {
            available_bps: rate_bps / (1.0 - memory.loss()),
            line_bps: rate_bps,
            line_seen: now,
            limit: if memory.is_limit { Limit::Confirmed } else { Limit::Unmet },
            is_recalled: true,
            alone_bps: rate_bps / (1.0 - memory.loss()),
            bucket: memory.bucket(),
            lossless_at: (memory.loss() == 0.0).then_some(now),
            is_policed: memory.is_policed,
            cut_at: now,
            ..Beliefs::default()
        };
        self.accept_loss(now, memory.loss());
        self.past = VecDeque::from([(now, self.beliefs)]);
    }

    /// What a later download should start from.
    pub fn memory(&self) -> LineMemory {
        let whole_bps = if self.rival.is_sharing { self.alone_bps } else { 0.0 };
        LineMemory {
            rate_bps: self.line_bps.max(whole_bps * (1.0 - self.own_loss)) as u64,
            is_limit: self.limit == Limit::Confirmed,
            bucket_ms: (1e3 * self.bucket) as u16,
            loss_thousandths: (1e3 * self.own_loss) as u16,
            is_policed: self.is_policed,
            ..LineMemory::default()
        }
    }

    /// Notes the present beliefs, which the console is about to act on.
    pub fn record(&mut self, now: Time) {
        let Beliefs { available_bps, line_bps, alone_bps, others_bps, own_loss, bucket, .. } =
            self.beliefs;
        let rates = [available_bps, line_bps, alone_bps, others_bps];
        debug_assert!(rates.iter().all(|bps| bps.is_finite() && *bps >= 0.0), "{rates:?}");
        debug_assert!((0.0..=FULL).contains(&own_loss), "{own_loss}");
        debug_assert!((0.0..=DEEPEST_BUCKET).contains(&bucket), "{bucket}");
        while self.past.get(1).is_some_and(|(since, _)| now - *since > RETRY) {
            self.past.pop_front();
        }
        self.past.push_back((now, self.beliefs));
    }

    /// Takes back what it has concluded since a shared link's trouble `began`. Returns whether there was any.
    pub fn take_back(&mut self, began: Time) -> bool {
        let kept = self.past.iter().rposition(|(since, _)| *since <= began).unwrap_or(0);
        let (then, now) = (self.past[kept].1, self.beliefs);
        let since = self.past.range(kept..).filter(|(_, it)| !it.rival.is_sharing);
        let most_bps = since.map(|(_, it)| it.available_bps).fold(then.available_bps, f64::max);
        // A step may seem carried, and yet prove to be past the line.
        let is_bounded = then.limit != Limit::Unmet;
        let most_bps =
            if is_bounded { most_bps.min(then.available_bps.max(now.line_bps)) } else { most_bps };
        let was_misled = match then.rival.is_sharing {
            true => now.alone_bps < then.alone_bps || now.available_bps < then.available_bps,
            false => now.available_bps < most_bps || now.rival.is_sharing || now.limit > then.limit,
        };
        if !was_misled && now.own_loss <= then.own_loss {
            return false;
        }
        self.past.truncate(kept + 1);
        self.beliefs = then;
        if !then.rival.is_sharing {
            self.beliefs.available_bps = most_bps;
        }
        true
    }

    /// A link has turned out to be crowded, so what seemed the line's limit or another download may have been that.
    pub fn doubt_findings(&mut self) {
        let past = self.past.iter_mut().map(|(_, beliefs)| beliefs);
        for beliefs in past.chain([&mut self.beliefs]) {
            beliefs.rival.has_left_trace = false;
            if !beliefs.is_recalled {
                beliefs.limit = beliefs.limit.min(Limit::Met);
            }
        }
    }

    /// Keeps only what the line is at its best, as all else came from a time of trouble.
    pub fn forget_trouble(&mut self, now: Time, available_bps: f64) {
        let Beliefs { line_bps, line_seen, limit, is_recalled, bucket, .. } = self.beliefs;
        let (fresh, alone_bps) = (Self::new(now, available_bps).beliefs, line_bps);
        self.beliefs =
            Beliefs { line_bps, line_seen, limit, is_recalled, bucket, alone_bps, ..fresh };
        self.past = VecDeque::from([(now, self.beliefs)]);
    }

    /// The console is to take this much, which says nothing of the line's best.
    pub fn allow(&mut self, available_bps: f64) {
        self.beliefs.available_bps = available_bps;
    }

    /// Takes this rate for what is available, as it has just been carried.
    pub fn carried(&mut self, now: Time, rate_bps: f64) {
        let beliefs = &mut self.beliefs;
        beliefs.available_bps = rate_bps;
        let is_recent = now - beliefs.line_seen <= MEMORY;
        if !beliefs.has_slowed() || !is_recent {
            // What is lost upstream never loads the line.
            let line_bps = rate_bps * (1.0 - beliefs.own_loss);
            beliefs.line_bps = if is_recent { beliefs.line_bps.max(line_bps) } else { line_bps };
            beliefs.line_seen = now;
        }
    }

    /// The line is just what this rate fills, whatever it was believed to be.
    pub fn set_line(&mut self, now: Time, rate_bps: f64) {
        let beliefs = &mut self.beliefs;
        (beliefs.available_bps, beliefs.line_bps, beliefs.line_seen) = (rate_bps, rate_bps, now);
        beliefs.is_recalled = false;
    }

    /// A step of a climb has been carried.
    pub fn step_carried(&mut self, rate_bps: f64) {
        let beliefs = &mut self.beliefs;
        let known_bps = if beliefs.line_bps > 0.0 { beliefs.available_bps } else { 0.0 };
        beliefs.available_bps = rate_bps.max(known_bps);
        beliefs.is_policed &= rate_bps < (1.0 + PROBE_STEP.0) * beliefs.line_bps;
    }

    /// The line has carried `rate_bps` with no queue for seconds, in which it had this `loss`.
    pub fn stayed_calm(&mut self, now: Time, rate_bps: f64, loss: f64) {
        if loss < LOSS / 4.0 {
            self.beliefs.lossless_at = Some(now);
        }
        // With links or a cap holding it back, the console has seen nothing of the rest of the line.
        if rate_bps > FULL * FULL * self.available_bps {
            self.carried(now, self.available_bps);
            self.beliefs.is_recalled &= rate_bps < FULL * self.line_bps;
        }
        (self.beliefs.cuts, self.beliefs.is_alone_rough) = (0, false);
        self.beliefs.alone_bps = self.available_bps.min(self.line_bps / (1.0 - self.own_loss));
        self.beliefs.rival.stayed_away(now);
    }

    /// Takes just under what was carried. Returns whether that is the first measurement of the line.
    pub fn cut_to(&mut self, now: Time, congestion: Congestion) -> bool {
        self.allow(congestion.carried_bps * (1.0 - MARGIN));
        let is_first = self.line_bps == 0.0;
        if is_first {
            self.beliefs.rival.may_hide_until = now + BASE_MEMORY;
            self.carried(now, self.available_bps);
        }
        is_first
    }

    pub fn count_cuts(&mut self, now: Time, cuts: u32) {
        if self.cuts == 0 || cuts == 1 {
            self.beliefs.uncut_bps = self.available_bps;
        }
        (self.beliefs.cuts, self.beliefs.cut_at) = (cuts, now);
    }

    pub fn forget_cuts(&mut self) {
        self.beliefs.cuts = 0;
    }

    /// A cut has ended the congestion, so it was the line that carried what is now available.
    pub fn cured(&mut self, now: Time, is_policed: bool) {
        self.beliefs.is_policed = is_policed;
        self.carried(now, self.available_bps);
    }

    /// It was the console's own rise that filled the line. Below a crowded link that has to happen twice.
    pub fn met_limit(&mut self, now: Time, is_crowded: bool) {
        let has_gained = self.available_bps > (1.0 + PROBE_STEP.0) * self.line_bps;
        let is_refuted = self.is_recalled && self.has_slowed();
        // One rise may have met a video's segment, so it takes two that agree to refute a memory.
        let last_bps = std::mem::replace(&mut self.beliefs.short_bps, self.beliefs.available_bps);
        if is_refuted && (last_bps / self.available_bps - 1.0).abs() > DRAIN_SHARE.0 {
            return;
        }
        let is_news = self.limit == Limit::Unmet || has_gained || is_refuted;
        if is_crowded && is_news && (has_gained || self.limit != Limit::Met) {
            return self.beliefs.limit = Limit::Met;
        }
        self.beliefs.limit = Limit::Confirmed;
        if is_refuted {
            self.beliefs.alone_bps = self.available_bps;
            self.set_line(now, self.available_bps);
        }
        self.beliefs.is_recalled = false;
    }

    pub fn set_policed(&mut self, is_policed: bool) {
        self.beliefs.is_policed = is_policed;
    }

    /// The line carries this much with no other download on it. A search that saw no trains `is_rough`.
    pub fn found_whole_line(&mut self, whole_bps: f64, is_rough: bool) {
        (self.beliefs.alone_bps, self.beliefs.is_alone_rough) = (whole_bps, is_rough);
        self.beliefs.limit = self.limit.max(Limit::Met);
    }

    /// Leaves half of the line to another download. The console holds `rate_bps`.
    pub fn share(&mut self, now: Time, rate_bps: f64) {
        let beliefs = &mut self.beliefs;
        let is_untested = beliefs.is_recalled && beliefs.rival.search.is_untested();
        let is_sure = !beliefs.is_alone_rough && beliefs.alone_bps > FULL * beliefs.line_bps;
        let search = &mut beliefs.rival.search.at;
        if beliefs.alone_bps > 0.0 {
            *search = (*search).max(now + if is_sure && !is_untested { 8 * DOUBT } else { DOUBT });
        } else {
            *search = now;
            (beliefs.alone_bps, beliefs.is_alone_rough) = (beliefs.line_bps.max(rate_bps), true);
        }
        beliefs.rival.has_left_trace &= beliefs.rival.is_sharing;
        beliefs.available_bps = FAIR_SHARE * beliefs.alone_bps;
    }

    pub fn fading_mut(&mut self) -> &mut Fading {
        &mut self.beliefs.fading
    }

    pub fn rival_mut(&mut self) -> &mut Rival {
        &mut self.beliefs.rival
    }

    /// The other download has kept a queue up, though the console had given way.
    pub fn see_rival(&mut self) {
        if let Some(unshared_bps) = self.beliefs.rival.confirm() {
            self.beliefs.alone_bps = unshared_bps;
        }
    }

    /// What a `rise` brought beyond the rate that was carried in the end had come from a token bucket.
    /// That may not have been full, so an earlier and deeper reading fades slowly.
    pub fn measure_bucket(&mut self, end: Congestion, rise: &Window<'_>, packet_bits: f64) {
        let burst = rise.burst(end.carried_bps * (1.0 - self.own_loss) / packet_bits);
        self.beliefs.bucket = burst.max(FULL * FULL * self.bucket).min(DEEPEST_BUCKET);
    }

    /// A full queue passes the same share of every flow, so two overloads show what steady flows take.
    pub fn measure_others(&mut self, high: Congestion, low: Congestion) {
        let eased = low.carried - high.carried;
        if eased > 1.0 - FULL {
            let more_bps = (high.carried_bps - self.less_others(low).carried_bps) / eased;
            self.beliefs.others_bps = (self.others_bps + more_bps).clamp(0.0, low.carried_bps);
        }
    }

    /// What a probe leaves the console. If that is not `origin_bps` again, the steady flows or the line have changed.
    pub fn allow_for_others(&mut self, reading: Congestion, origin_bps: f64) -> Congestion {
        let change = self.less_others(reading).carried_bps / origin_bps - 1.0;
        if self.others_bps > 0.0 && change.abs() < PROBE_STEP.0 {
            return self.less_others(reading);
        }
        self.beliefs.others_bps = 0.0;
        reading
    }

    /// The line loses this much more at any rate. That is doubted some time after `since`.
    pub fn accept_loss(&mut self, since: Time, loss: f64) {
        self.beliefs.own_loss = (self.own_loss + loss).clamp(0.0, FULL);
        self.beliefs.own_loss_doubt.put_off(since, DOUBT);
    }

    /// Forgets the line's own loss, and returns what that was.
    pub fn disown_loss(&mut self) -> f64 {
        std::mem::take(&mut self.beliefs.own_loss)
    }

    /// Forgets a loss that is large enough to hide congestion, when its time has come.
    pub fn doubt_loss(&mut self, now: Time) {
        if self.own_loss > 2.0 * LOSS && now >= self.own_loss_doubt.at {
            self.disown_loss();
        }
    }

    /// The line's own loss is no more than all that it has just lost.
    pub fn limit_own_loss(&mut self, samples: &Window<'_>, gauge: Gauge) {
        let span: Duration = gauge.time_to_lose(self.own_loss).max(STEADY_SPAN / 2);
        let Some(latest) = samples.last(span).filter(|_| self.own_loss > 0.0) else { return };
        let own_loss = self.own_loss.min(latest.loss() + 2.0 * chance(latest.loss(), &latest));
        // What is no longer lost upstream now loads the line.
        self.beliefs.alone_bps *= (1.0 - self.own_loss) / (1.0 - own_loss);
        if own_loss < self.own_loss && self.line_bps > 0.0 {
            self.beliefs.available_bps = self.available_bps.min(self.line_bps / (1.0 - own_loss));
        }
        self.beliefs.own_loss = own_loss;
    }
}
