//! Finding the limit of a line that a shared link hides, by closing layers or by its own queue.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::RateController;
use super::climb::Climb;
use super::link::{LinkWord, Saved};
use super::state::State;
use super::view::Conditions;
use crate::policy::layers::LayerSet;
use crate::tuning::*;

/// Below a crowded link, a console that has yet to meet its line's limit probes this often.
const FIRST_LOOK: Duration = Duration::from_secs(4);
/// Below a crowded or short link, a limit that has been met only once is probed again this soon.
/// The wait doubles with each rise that gains little, up to so many times.
const SECOND_LOOK: (Duration, u32) = (Duration::from_secs(3), 4);
/// That probe takes at least and about so many times the limit. A full link takes the same share of
/// any rate, so only the line can keep such a leap from gaining.
const LEAP: (f64, f64) = (1.2, 1.6);

/// How well the console knows the limit of its own line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Line {
    /// Only the open layers have held it back.
    #[default]
    Unknown,
    /// A rise ended short of them, though that may have been a link's doing.
    Found,
    /// Two rises ended at the same rate.
    Confirmed,
}

#[derive(Clone, Default)]
pub(super) struct HiddenLine {
    pub known: Line,
    /// The line's best, as of the last rise that ended short of the open layers.
    pub found_bps: f64,
    open_bps: f64,
    is_held_back: bool,
    /// Whether more has opened since it last rose.
    has_more: bool,
    /// What was available before the present rise.
    rose_from_bps: Option<f64>,
    /// What its last step took, and when it may look again at a limit that it has not confirmed.
    rose_to_bps: f64,
    next_look: Time,
    vain_rises: u32,
    /// When the next probe was due, as of the last turn.
    next_probe: Time,
    /// On a full link: when it may next step up, and the share that got through before its last step.
    next_step: Time,
    share: f64,
}

impl HiddenLine {
    pub fn abandon_rise(&mut self) {
        (self.rose_from_bps, self.has_more) = (None, true);
    }
}

impl RateController {
    pub fn has_found_line(&self) -> bool {
        self.link.line.known != Line::Unknown
    }

    /// Whether its links hold it so far below its line that new layers fit beside those that it is leaving.
    pub(super) fn has_line_to_spare(&self) -> bool {
        let HiddenLine { open_bps, is_held_back, .. } = self.link.line;
        let spare_bps = FULL * FULL * self.beliefs.available_bps;
        let is_resuming =
            self.former_line_bps > 0.0 && self.menu.rate(self.on_line(self.now)) < spare_bps;
        is_resuming || is_held_back && (!self.has_found_line() || open_bps < spare_bps)
    }

    pub(super) fn follow_opening(&mut self, word: LinkWord) {
        let line = &mut self.link.line;
        let before_bps = std::mem::replace(&mut line.open_bps, word.open_bps);

        line.is_held_back = word.is_short && self.menu.limit_bps > word.open_bps;
        if word.open_bps > before_bps && before_bps > 0.0 {
            line.has_more = true;
            // A link that has more room is no reason to think that the line has.
            if line.known == Line::Confirmed {
                self.probing.next = line.next_probe;
            }
        }
        if word.is_crowded && line.known == Line::Unknown {
            self.probing.next = self.probing.next.min(self.now + FIRST_LOOK);
        }
        line.next_probe = self.probing.next;
        if self.state.is_rising() {
            line.rose_to_bps = self.menu.rate(self.layers);
            line.rose_from_bps.get_or_insert(self.beliefs.available_bps.min(self.beliefs.line_bps));
        } else if let Some(from_bps) = line.rose_from_bps.take() {
            self.end_rise(from_bps, word.is_crowded);
        }
    }

    fn end_rise(&mut self, from_bps: f64, is_crowded: bool) {
        let gain = self.beliefs.available_bps / from_bps.max(1.0) - 1.0;
        let HiddenLine { vain_rises, next_look, .. } = &mut self.link.line;
        *vain_rises = if gain < PROBE_STEP.1 { SECOND_LOOK.1.min(*vain_rises + 1) } else { 0 };
        *next_look = self.now + SECOND_LOOK.0 * (1 << *vain_rises);
        // A line seldom falls just as it is probed.
        if is_crowded && gain < -PROBE_STEP.0 && matches!(self.state, State::Drain(_)) {
            return self.beliefs.available_bps = from_bps;
        }
        let was_stopped = self.beliefs.available_bps < FULL * self.menu.most_bps();
        if was_stopped {
            self.link.line.found_bps = self.beliefs.line_bps;
        }
        // A link's queue would stop a small step just as the line does.
        let is_telling = !is_crowded || self.link.line.rose_to_bps > LEAP.0 * from_bps;
        self.link.line.known = match self.link.line.known {
            Line::Found if was_stopped && is_telling && gain.abs() < PROBE_STEP.0 => {
                Line::Confirmed
            }
            known @ (Line::Found | Line::Confirmed) if gain < PROBE_STEP.0 => known,
            _ if was_stopped => Line::Found,
            _ => Line::Unknown,
        };
    }

    /// A console that only its links have held back climbs as it would at the start. Returns whether it has acted.
    pub(super) fn take_what_has_opened(&mut self, is_calm: bool) -> bool {
        let HiddenLine { open_bps, is_held_back, .. } = self.link.line;
        let is_at_top = is_held_back && self.rate() > (1.0 - PROBE_STEP.0) * open_bps;
        match self.state {
            State::Climb(_) if is_at_top && is_calm && self.now - self.changed > SILENCE => {
                self.beliefs.carried(self.now, self.rate().max(self.beliefs.available_bps));
                self.settle(self.layers);
            }
            State::Steady => {
                let Some(layers) = self.look_for_line(is_calm) else { return false };
                let (origin, origin_bps) = (self.fit(), self.beliefs.available_bps);
                let climb = Climb { origin, origin_bps, previous: origin, ..Climb::start() };
                self.enter(State::Climb(climb), layers);
            }
            _ => return false,
        }
        true
    }

    /// The layers for a leap past what its line is known to carry, if one is due.
    fn look_for_line(&mut self, is_calm: bool) -> Option<LayerSet> {
        let (from_bps, line) = (self.beliefs.available_bps, &mut self.link.line);
        // After a jam it may be back at the rate that it had before.
        let is_doubtful = (self.link.is_crowded || line.is_held_back)
            && (self.former_line_bps == 0.0 || from_bps < FULL * self.former_line_bps);
        let is_due = is_doubtful && is_calm && self.now >= line.next_look;
        if is_due {
            line.next_look = self.now + STEADY_SPAN;
        }
        match (std::mem::take(&mut line.has_more), line.known) {
            (true, Line::Unknown) => {
                let least_bps = (1.0 + LEAST_STEP) * from_bps;
                let layers = Some(self.leap(2.0)).filter(|it| self.menu.rate(*it) >= least_bps);
                layers.or_else(|| self.menu.raise(self.fit(), LEAP.0 * from_bps, 0.0))
            }
            (_, Line::Found) if is_due => {
                self.menu.raise(self.fit(), LEAP.0 * from_bps, LEAP.1 * from_bps)
            }
            _ => None,
        }
    }

    /// Climbs by what arrives, since a full link's queue hides the line's own. A link takes the same
    /// share at any rate, so a step that loses more has met the line.
    pub(super) fn feel_for_line(&mut self, conditions: &Conditions<'_>) {
        // Only a lower-effort class stays full for so long that a console can't wait to find its line.
        let enough = if conditions.link.lower_effort { Line::Confirmed } else { Line::Found };
        let window =
            conditions.monitor.since(conditions.settled.unwrap_or(self.now).max(self.changed));
        let is_due = self.link.line.known < enough && window.covers(STEADY_SPAN / 2);
        let Some(latest) = window.last(SILENCE / 2).filter(|_| is_due) else { return };
        let (now, carried, before_bps) =
            (self.now, self.share_carried(&latest), self.beliefs.available_bps);
        let (has_stepped, carried_bps) =
            (self.rate() > before_bps, (1.0 - LEAST_STEP) * carried * self.rate());
        self.beliefs.carried(now, carried_bps.max(before_bps));
        let line = &mut self.link.line;
        let is_worse = has_stepped && carried < FULL * line.share;
        if is_worse {
            line.next_step = now + ROUND;
        } else if has_stepped && now - self.changed > STEADY_SPAN {
            line.next_step = now + STEADY_SPAN;
        }
        if !is_worse {
            line.share = carried;
        } else if carried_bps > FULL * before_bps && conditions.link.lower_effort {
            let is_again =
                line.known == Line::Found && carried_bps < (1.0 + PROBE_STEP.0) * before_bps;
            line.known = if is_again { Line::Confirmed } else { Line::Found };
        }
        let step = if line.known == Line::Unknown { 1.0 } else { 2.0 * PROBE_STEP.1 };
        let gain = (now >= line.next_step).then(|| (1.0 + step) / line.share.max(0.5));
        self.link.saved = Some(Saved { at: now, beliefs: self.beliefs, line: line.known });
        let layers = gain.map_or_else(|| self.fit(), |gain| self.leap(gain));
        if (self.menu.rate(layers) / self.rate() - 1.0).abs() > PROBE_STEP.0 {
            self.enter(State::Steady, layers);
        }
    }

    /// So many times what is available, in as many layers as that takes.
    fn leap(&self, gain: f64) -> LayerSet {
        self.menu.fit(gain * self.beliefs.available_bps, self.layers, LEAST_STEP)
    }
}
