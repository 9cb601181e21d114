//! When a console leaves every layer and takes blocks by unicast, and when it goes back.
//!
//! Wi-Fi sends multicast at a fixed *basic rate*, in the air time that unicast would use far better.
//! That looks like a slow line, and only a trial tells them apart. A busy or changing line, or a
//! link in trouble, differs in one way: sooner or later its layers bring more. So unicast has to beat
//! the best that layers have lately brought, and layers get further trials for as long as it does.
//! `journal/leaving-multicast.md` has the measurements.

use std::time::Duration;

use rand::Rng;
use tidecast_wire::time::Time;

use super::candidate::Candidate;
use super::choice::put_off;
use super::meter::SPANS;
use super::{Reception, Routes, Switch};
use crate::event::Route;
use crate::tuning::*;

/// Unicast must bring this many times what layers did, if its edge has it to spare, and if not.
const GAIN: (f64, f64) = (1.15, 2.0);
/// A line that is sold at some rate carries at least this share of it. The highest basic rate that
/// every device must support, 24 Mbit/s, is under this share of a line of 25.
const AS_SOLD: f64 = 0.975;
/// Another download's slow start at most doubles a line's load, and so lets more than this share of the layers through.
const SEVERE: f64 = 0.53;
/// No line that works carries under this share of the slowest on sale.
const STARVED: f64 = 1.0 - CAP_TEST;
/// The low end of the lines on sale reaches so many times the slowest, or this share of the fastest.
/// With lines of 25 to 1,000 Mbit/s, either takes in every basic rate.
const LOW_END: (f64, f64) = (2.2, 0.055);
/// The layer that comes nearest under this is well over the lowest basic rate.
const FIRST_STEP_BPS: f64 = 3.2e6;
/// How long unicast has to show its rate, once the line is clear and its first bytes have come.
const TRIAL: Duration = Duration::from_millis(1000);
/// With more than this to come, 500 MB, a first verdict is checked however fast unicast is.
const UNCONFIRMED_BITS: f64 = 4e9;
/// Layers get their first new trial after this long, and each next after four times as long, up to the second.
const RETRIAL: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(600));

impl Routes {
    /// The most to join for now, in place of a start at `start_bps`. Each second of 16 Mbit/s would leave an access point that sends at
    /// 1 Mbit/s with 15 s of queue, so native multicast first shows that it can keep up with less.
    pub fn first_step_bps(&self, clock: Time, start_bps: f64) -> Option<f64> {
        let Self { meter, best, .. } = self;
        let has_lasted = meter.first_bits.is_some_and(|at| clock - at > STEADY_SPAN);
        let is_over = meter.has_kept_up || has_lasted || best.0 > FIRST_STEP_BPS;
        let is_needed = self.current.route == Route::Native && start_bps > 2.0 * FIRST_STEP_BPS;
        (is_needed && !is_over).then_some(FIRST_STEP_BPS)
    }

    /// Takes in whether the console has been without its channel since the last call, for want of a
    /// key or of any packet. Such a time shows nothing of its home, so what it knows does not age.
    pub fn note_outage(&mut self, now: Time, is_outage: bool) {
        let span = now - std::mem::replace(&mut self.looked, now);
        if is_outage {
            (self.best.1, self.worked) = (self.best.1 + span, self.worked + span);
        }
    }

    /// Keeps the best that layers have lately brought by any route.
    pub(super) fn note_best(&mut self, reception: &Reception) {
        let now = reception.now;
        if reception.awaits_gateway {
            return self.put_off_unicast(now);
        }
        let Some(bps) = self.meter.glance_bps.filter(|_| self.takes_layers()) else { return };
        let bps = bps.max(reception.measured_bps);
        if bps > LEAST_SHARE * reception.lines_bps.0 || !reception.spare_unicast {
            self.worked = now;
        }
        // No line stays at a trickle for so long, so multicast alone may have fallen to one.
        if bps >= self.best.0
            || reception.is_doubled
            || now - self.best.1 > MEMORY
            || now - self.worked.max(self.best.1) > DOUBT
        {
            self.best = (bps.max(self.meter.span_bps), now);
        } else if bps >= FULL * self.best.0 {
            self.best.1 = now;
        }
        // What a link or the application holds back says nothing of the home.
        if !reception.spare_unicast
            || reception.has_wanted_blocks
            || bps >= FULL * reception.most_bps
        {
            self.put_off_unicast(now);
        } else if self.is_choked(reception) {
            // Nothing else holds the layers back now, so there is no need to wait and see.
            self.unicast_put_off = now;
        }
    }

    fn put_off_unicast(&mut self, now: Time) {
        self.unicast_put_off = now + RETRY;
    }

    /// Whether layers have never lately brought what the slowest line would, behind a link that drops this share.
    pub fn is_starved(&self, slowest_line_bps: f64, link_loss: f64) -> bool {
        self.best.0 > 0.0 && self.best.0 < STARVED * (1.0 - link_loss) * slowest_line_bps
    }

    /// On layers: says if they are to be left, for a trial of unicast or after one of their own.
    pub(super) fn leave_layers(&mut self, reception: &Reception) -> Option<Switch> {
        let (now, best_bps) = (reception.now, self.best.0);
        let spans = match () {
            () if reception.is_rising => 3 * SPANS,
            () if reception.is_steady => 1,
            () => SPANS - 1,
        };
        if !self.is_choked(reception)
            && reception.clock - self.meter.first_bits? < STEADY_SPAN * spans as u32
        {
            return None;
        }
        let is_leaving = match self.is_retrial() {
            true => self.end_retrial(reception),
            false => self.unicast_deserves_trial(reception),
        };
        if !is_leaving {
            return None;
        }
        let wait = (RETRIAL.0 * (1 << (2 * self.current.defeats.min(8)))).min(RETRIAL.1);
        self.current.next_trial = now + wait.mul_f64(self.rng.random_range(1.0..2.0));
        (self.current.gave_bps, self.current.defeats) = (Some(best_bps), self.current.defeats + 1);
        // An access point's queue keeps what it could not send, and takes that much longer over it.
        let carried = self.meter.choked_to.map_or(1.0, |(share, _)| share.max(0.25));
        self.unicast_due = now + reception.clears_in.div_f64(carried);
        self.incumbent = Some(self.current.route);
        Some(Switch::Trial(Route::Unicast))
    }

    /// The more that points to Wi-Fi, the more of the rest of the title a trial may cost the edges.
    fn unicast_deserves_trial(&mut self, reception: &Reception) -> bool {
        let best_bps = self.best.0;
        let share = match best_bps / reception.lines_bps.0 {
            // The edge needs some seconds to say whether it is the class that is starved.
            _ if reception.is_lower_effort && STEADY_SPAN * (self.meter.spans as u32) < RETRY => {
                0.0
            }
            _ if reception.is_doubled => 0.5,
            ..STARVED => 0.5,
            _ if self.current.route != Route::Native || reception.is_lower_effort => 0.0,
            ..AS_SOLD => 2.0 * TRIAL_SHARE,
            _ => 0.0,
        };
        let Candidate { defeats, next_trial, .. } = *self.other(Route::Unicast);
        let share = share / f64::from(1 << (3 * defeats.min(8)));
        share * reception.needed_bits > TRIAL.as_secs_f64() * best_bps
            && self.may_lose_to_unicast(reception)
            && self.incumbent.is_none()
            && reception.now >= next_trial.max(self.unicast_put_off)
            && !self.awaits_named_repeater(reception)
    }

    /// A repeater that the edge names costs the provider less than blocks do, so it has time for its trial first.
    fn awaits_named_repeater(&self, reception: &Reception) -> bool {
        let is_untried = |it: &Candidate| matches!(it.route, Route::Provider(_)) && it.defeats == 0;
        self.current.route == Route::Native
            && reception.spare_unicast
            && self.meter.spans <= SPANS
            && self.others.iter().any(is_untried)
    }

    /// Returns whether the layers have lost again.
    fn end_retrial(&mut self, reception: &Reception) -> bool {
        self.incumbent = None;
        // The first verdict may have come before the edge had found its link short of room.
        let is_allowed = reception.spare_unicast || self.current.defeats > 1;
        let (is_suspect, bar_bps) = (self.may_lose_to_unicast(reception), self.bar_bps(reception));
        let unicast = self.others.iter_mut().find(|it| it.route == Route::Unicast);
        let unicast = unicast.expect("it is always offered");
        let has_lost = is_suspect && is_allowed && unicast.gave_bps >= Some(bar_bps);
        if !has_lost {
            put_off(unicast, reception.now, &mut self.rng);
        }
        has_lost
    }

    /// Whether copies or a basic rate could explain what layers bring. A rate well inside the range of
    /// the lines on sale is far more likely to be a line's.
    fn may_lose_to_unicast(&self, reception: &Reception) -> bool {
        if reception.is_doubled && !reception.is_lower_effort {
            return true;
        }
        let (slowest_bps, fastest_bps) = reception.lines_bps;
        let low_bps = (LOW_END.0 * slowest_bps).max(LOW_END.1 * fastest_bps);
        let most_bps = WIFI_MULTICAST_BPS.min(low_bps).min(FULL * reception.most_bps);
        (self.meter.met_queue.is_some() || self.meter.choked_to.is_some())
            && self.best.0 < most_bps
            && !(reception.is_lower_effort && reception.is_crowded)
    }

    /// On unicast: says if that has failed its trial, or has stopped paying since.
    pub(super) fn return_to_layers(&mut self, reception: &Reception) -> Option<Switch> {
        let now = reception.now;
        if self.meter.glance_bps > Some(self.bar_bps(reception)) {
            self.unicast_due = self.unicast_due.max(now);
            // A token bucket lets one glance pass.
            if self.meter.spans >= SPANS && self.meter.rate_bps() > Some(self.bar_bps(reception)) {
                self.incumbent = None;
            }
        }
        // A relay takes a moment to dial, and Wi-Fi or an edge may pause for a few seconds.
        let has_begun = self.meter.first_bits.filter(|_| self.incumbent.is_some());
        let ends =
            has_begun.map_or(self.unicast_due + RETRY, |at| at.max(self.unicast_due) + TRIAL);
        if now < ends {
            return None;
        }
        if self.incumbent.is_some() {
            put_off(&mut self.current, now, &mut self.rng);
        }
        let route = self.incumbent.take().filter(|route| self.offered.contains(route));
        Some(Switch::Back(route.unwrap_or(Route::Native)))
    }

    /// Whether native multicast, which has lost to unicast, is to show if it still brings so little.
    pub(super) fn deserves_retrial(&self, reception: &Reception, unicast_bps: f64) -> bool {
        let cost = (STEADY_SPAN + SLOW_LEAVE / 2).as_secs_f64();
        let is_unconfirmed =
            self.others.iter().any(|it| it.route == Route::Native && it.defeats < 2);
        is_unconfirmed && reception.needed_bits > UNCONFIRMED_BITS
            || 2.0 * TRIAL_SHARE * reception.needed_bits > cost * (unicast_bps - self.best.0)
    }

    pub(super) fn is_retrial(&self) -> bool {
        self.current.route == Route::Native && self.incumbent == Some(Route::Unicast)
    }

    /// Whether the layers overfill a queue, and yet bring less than any line carries. They then
    /// take all the air, so there is no time to measure them better.
    fn is_choked(&self, reception: &Reception) -> bool {
        let of_line = self.best.0 / reception.lines_bps.0;
        // With a share under `of_line`, they add up to more than the slowest line. Beside another
        // download they would then soon bring more.
        let is_severe = |(share, glances)| {
            share < SEVERE || share < of_line && glances > 2 || of_line < LEAST_SHARE
        };
        of_line < AS_SOLD && self.meter.choked_to.is_some_and(is_severe)
    }

    fn bar_bps(&self, reception: &Reception) -> f64 {
        self.best.0 * if reception.spare_unicast { GAIN.0 } else { GAIN.1 }
    }
}
