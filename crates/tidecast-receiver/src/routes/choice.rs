//! When a console looks at another route, and which it keeps. `journal/repeater-routes.md` says why.

use std::time::Duration;

use rand::Rng;
use tidecast_wire::time::Time;

use super::Routes;
use super::candidate::Candidate;
use super::meter::{Meter, SPANS};
use super::probe::Target;
use crate::event::Route;
use crate::outbox::Outbox;
use crate::tuning::*;

/// How the route in use is doing.
pub(crate) struct Reception {
    pub now: Time,
    /// When the last of `bits` came, by a clock that stands still while the sender
    /// pauses. Time after that may be a pause that has yet to end, or the console's own.
    pub clock: Time,
    pub target: Target,
    /// For how long a packet has been overdue.
    pub silence: Duration,
    /// Whether rate control has turned to unicast for that, or is still looking for more.
    pub is_given_up: bool,
    pub is_rising: bool,
    /// Whether it has come to rest.
    pub is_steady: bool,
    /// What it has measured that layers can bring, which is more than they do while it drains a queue.
    pub measured_bps: f64,
    /// What it believes that the route carries. Less comes while it shares the line, or while a layer
    /// that it has left still takes a part, since the system hides that layer's packets.
    pub capacity_bps: f64,
    /// The rate of the layers that have begun to come, and the queue that they meet.
    pub flowing_bps: f64,
    pub queue: Duration,
    /// Whether it waits for a slow gateway to bring the layers that it holds, and no others.
    pub awaits_gateway: bool,
    /// Whether many packets come twice.
    pub is_doubled: bool,
    /// The bits that have come by such a route, and those that are still needed.
    pub bits: u64,
    pub needed_bits: f64,
    /// A route that brings less than the first is poor, and none can bring more than the second.
    pub poor_bps: f64,
    pub most_bps: f64,
    /// The slowest and the fastest lines on sale.
    pub lines_bps: (f64, f64),
    /// How long the layers would go on loading the line after a change of route.
    pub clears_in: Duration,
    /// Whether the console's links have room for a copy of its own.
    pub spare_unicast: bool,
    /// Whether channels have a lower-effort class. Unicast can then beat them at the neighbours' cost.
    pub is_lower_effort: bool,
    /// Whether the edge says that one of its links has lately been full.
    pub is_crowded: bool,
    /// Whether blocks that the application wants first are taking a part of the line.
    pub has_wanted_blocks: bool,
}

/// A decision to change routes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Switch {
    /// The route in use brings nothing, or may no longer be used.
    Failover(Route),
    Trial(Route),
    /// The route on trial has lost to this one.
    Back(Route),
}

impl Routes {
    /// Stops measuring and probing, as the console holds no layers.
    pub fn rest(&mut self, now: Time, outbox: &mut Outbox) {
        self.meter = Meter::default();
        self.others.iter_mut().for_each(|other| other.stop_probe(now, outbox));
    }

    /// Probes the routes that are worth it, and says if the console should [`Self::switch`].
    pub fn review(&mut self, reception: &Reception, outbox: &mut Outbox) -> Option<Switch> {
        self.meter.note(reception);
        self.note_best(reception);
        let mut others = std::mem::take(&mut self.others);
        for other in others.iter_mut().filter(|it| it.route != Route::Unicast) {
            let is_wanted = self.is_usable(other)
                && (reception.silence >= self.patience(other).0
                    || self.deserves_trial(other, reception));
            match is_wanted {
                true => other.probe(reception.now, &reception.target, outbox),
                false => other.stop_probe(reception.now, outbox),
            }
        }
        self.others = others;
        self.fail_over(reception)
            .or_else(|| self.end_trial(reception))
            .or_else(|| self.start_trial(reception))
            .or_else(|| match self.takes_layers() {
                true => self.leave_layers(reception),
                false => self.return_to_layers(reception),
            })
    }

    /// After how much silence it probes another route, and after how much it takes it.
    fn patience(&self, other: &Candidate) -> (Duration, Duration) {
        match (self.current.route, self.current.heard, other.route) {
            // The native join went to the same router first, and asking it costs the provider nothing.
            (Route::Native, None, Route::HomeRouter(_)) => (Duration::ZERO, SILENCE / 6),
            // A probe that passes shows that the layers are being sent, and that the join has had its time.
            (Route::Native, None, _) => (SILENCE / 3, 2 * SILENCE / 3),
            // Most likely the sender has failed, and a whole crowd would probe at once.
            (Route::Native, Some(_), _) => (2 * SILENCE, 2 * SILENCE),
            _ => (SILENCE / 2, SILENCE),
        }
    }

    fn fail_over(&mut self, reception: &Reception) -> Option<Switch> {
        let ready = self
            .others
            .iter()
            .filter(|it| it.has_passed() && reception.silence >= self.patience(it).1);
        let was_poor = |it: &Candidate| it.gave_bps.is_some_and(|bps| bps < reception.poor_bps);
        let best = ready.min_by_key(|it| (was_poor(it), self.rank(it.route))).map(|it| it.route);
        // With no route that works, it waits on the native one, and probes the rest from there.
        let is_over = reception.is_given_up || !self.is_usable(&self.current);
        let route =
            best.or((is_over && self.current.route != Route::Native).then_some(Route::Native))?;
        (self.current.gave_bps, self.incumbent) = (None, None);
        if self.current.heard.is_some() {
            put_off(&mut self.current, reception.now, &mut self.rng);
        }
        Some(Switch::Failover(route))
    }

    fn deserves_trial(&self, other: &Candidate, reception: &Reception) -> bool {
        let is_due = self.incumbent.is_none() && reception.now >= other.next_trial;
        let Some(bps) = self.meter.rate_bps().filter(|_| is_due) else { return false };
        if (self.current.route, other.route) == (Route::Unicast, Route::Native) {
            return self.deserves_retrial(reception, bps);
        }
        // One stall can cost a good route a cut, which rate control's next probe takes back.
        let may_recover = 2.0 * bps > reception.poor_bps
            && self.meter.last_good.is_some_and(|at| reception.now - at < 2 * RETRY);
        let is_poor = bps < reception.poor_bps && !may_recover;
        let cost = (STEADY_SPAN + reception.clears_in).as_secs_f64();
        let is_worth = match is_poor {
            true => reception.needed_bits > 2.0 * cost * bps,
            false if !self.takes_layers() => 2.0 * TRIAL_SHARE * reception.needed_bits > cost * bps,
            false => {
                TRIAL_SHARE * reception.needed_bits > cost * bps && self.is_measured(reception)
            }
        };
        let is_cheaper = self.rank(other.route) < self.rank(self.current.route);
        let is_providers = matches!(other.route, Route::Provider(_));
        let may_give_more = match other.gave_bps {
            _ if bps >= FULL * reception.most_bps || is_providers && !reception.spare_unicast => {
                false
            }
            _ if is_poor => true,
            Some(gave_bps) => FULL * gave_bps > bps,
            None if self.current.route != Route::Native => false,
            None => !is_providers || bps < WIFI_MULTICAST_BPS,
        };
        let may_give_as_much = other.gave_bps.is_none_or(|gave_bps| gave_bps >= FULL * bps);
        is_worth && (may_give_more || is_cheaper && may_give_as_much)
    }

    fn start_trial(&mut self, reception: &Reception) -> Option<Switch> {
        let ready =
            self.others.iter().filter(|it| it.has_passed() && self.deserves_trial(it, reception));
        let route = ready.map(|it| it.route).min_by_key(|route| self.rank(*route))?;
        (self.current.gave_bps, self.incumbent) = (self.meter.rate_bps(), Some(self.current.route));
        self.current.peak_bps = self.meter.peak_bps;
        Some(Switch::Trial(route))
    }

    /// The dearer of two routes has to bring clearly more.
    fn end_trial(&mut self, reception: &Reception) -> Option<Switch> {
        let bps = self.meter.rate_bps().filter(|_| self.is_measured(reception))?;
        if !self.takes_layers() || self.is_retrial() {
            return None;
        }
        let route = self.incumbent.take().filter(|route| self.offered.contains(route))?;
        let is_cheaper = self.rank(self.current.route) < self.rank(route);
        let incumbent = self.others.iter_mut().find(|it| it.route == route)?;
        let gave_bps = incumbent.gave_bps?;
        if if is_cheaper { bps >= FULL * gave_bps } else { FULL * bps > gave_bps } {
            // If it has done better, it may have lost only to a dip of the line, and deserves another trial.
            incumbent.gave_bps = Some(incumbent.peak_bps);
            put_off(incumbent, reception.now, &mut self.rng);
            return None;
        }
        self.current.gave_bps = Some(bps);
        put_off(&mut self.current, reception.now, &mut self.rng);
        Some(Switch::Back(route))
    }

    fn is_measured(&self, reception: &Reception) -> bool {
        self.meter.spans >= if reception.is_rising { 3 * SPANS } else { SPANS }
    }

    fn is_usable(&self, candidate: &Candidate) -> bool {
        self.offered.contains(&candidate.route) && !candidate.is_shunned()
    }

    fn rank(&self, route: Route) -> usize {
        self.offered.iter().position(|it| *it == route).unwrap_or(usize::MAX)
    }
}

/// Each defeat doubles a route's wait for its next trial. A crowd's waits are spread out.
pub(super) fn put_off(loser: &mut Candidate, now: Time, rng: &mut impl Rng) {
    loser.next_trial =
        now + (DOUBT * (1 << loser.defeats.min(5))).mul_f64(rng.random_range(1.0..2.0));
    loser.defeats += 1;
}
