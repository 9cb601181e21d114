//! Leaving a shared link's congestion to the edges.
//!
//! A link carries a layer while any console below it holds that, so one console can't relieve it.
//! The edges close layers instead, and say that the link is *full*. The console then takes back what
//! it has concluded since its path was last calm, and keeps its line's rate within the open layers.
//! Below a *crowded* link, which has lately been full, it waits for that word before it concludes anything.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::RateController;
use super::beliefs::Beliefs;
use super::hidden_line::{HiddenLine, Line};
use super::state::State;
use super::view::Conditions;
use crate::path::Window;
use crate::tuning::*;

/// How long it waits for word of a crowded link, and how long if it loses most packets, as that word may be lost too.
const PATIENCE: (Duration, Duration) = (Duration::from_millis(4500), Duration::from_millis(2500));
/// A climb waits only this long.
const CLIMB_PATIENCE: Duration = Duration::from_millis(800);
/// A queue that lets less than this share through is overflowing.
const OVERFLOW: f64 = 0.93;
/// If it gets under this share of what a full link lets through for this long, its own line is to blame too.
const OWN_TROUBLE: (f64, Duration) = (0.85, Duration::from_secs(8));

/// What the edge says of the console's links.
#[derive(Clone, Copy, Default)]
pub(crate) struct LinkWord {
    pub open_bps: f64,
    /// Whether they have closed some of its layers.
    pub is_short: bool,
    pub is_full: bool,
    /// The share that a full one loses.
    pub loss: f64,
    pub is_crowded: bool,
    pub lower_effort: bool,
}

#[derive(Clone, Default)]
pub(super) struct LinkMemory {
    pub line: HiddenLine,
    /// What was believed when the path was last calm with nothing else on the line.
    pub saved: Option<Saved>,
    /// When it was last calm, when it also lost little, and when it last lost no more than a link explains.
    calm_at: Time,
    /// Whether it was at the last turn, which may be long ago.
    was_calm: bool,
    pub clean_at: Time,
    explained_at: Time,
    pub is_crowded: bool,
    is_sitting_out: bool,
    sat_out_at: Time,
    touched_at: Time,
    /// Whether the present congestion may yet prove to be a link's.
    pub is_suspected: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Saved {
    pub at: Time,
    pub beliefs: Beliefs,
    pub line: Line,
}

impl RateController {
    /// The share of what a queue is offered that it lets through. The rest is lost, or makes it grow.
    pub(super) fn share_carried(&self, window: &Window<'_>) -> f64 {
        let unlost = (1.0 - window.loss()) / (1.0 - self.beliefs.own_loss).max(FULL);
        (unlost * (1.0 - window.growth().max(0.0))).min(1.0)
    }

    /// Returns whether the links have decided this turn's layers.
    pub(super) fn follow_link(&mut self, conditions: &mut Conditions<'_>) -> bool {
        let (now, word) = (self.now, conditions.link);
        if !std::mem::replace(&mut self.link.is_crowded, word.is_crowded) && word.is_crowded {
            self.doubt_findings();
        }
        self.follow_opening(word);
        let recent = conditions.monitor.since(now - 2 * STEADY_SPAN);
        let latest = recent.last(self.gauge().span(6).min(8 * SAMPLE.0));
        let calm = latest.filter(|it| self.gauge().is_calm(it));
        let (is_calm, troubled) = (calm.is_some(), now - self.link.calm_at);
        let carried = latest
            .filter(|_| !is_calm && word.is_crowded)
            .map_or(1.0, |it| self.share_carried(&it));
        let was_calm = std::mem::replace(&mut self.link.was_calm, is_calm);
        self.note_path(calm, carried > OWN_TROUBLE.0 * (1.0 - word.loss));
        let patience = if carried > 0.5 || word.lower_effort { PATIENCE.0 } else { PATIENCE.1 };
        self.link.is_suspected = word.is_crowded && !is_calm && troubled < patience;
        if self.sit_out(conditions) {
            return true;
        }
        match self.state {
            State::Steady | State::Follow(_) if self.link.is_suspected => true,
            State::Climb(_) if self.link.is_suspected && troubled < CLIMB_PATIENCE => true,
            // What it has waited out is no longer evidence.
            State::Steady if word.is_crowded && is_calm && !was_calm && troubled > SILENCE => {
                self.enter(State::Steady, self.layers);
                true
            }
            _ => self.take_what_has_opened(is_calm),
        }
    }

    pub(super) fn is_beside_a_rival(&self) -> bool {
        matches!(self.state, State::Share | State::Lull | State::Search(_) | State::Pause(_))
    }

    /// What it took for its line before a link was known to be crowded may have been that link.
    fn doubt_findings(&mut self) {
        let Self { link, beliefs, now, .. } = self;
        link.line.known = link.line.known.min(Line::Found);
        link.saved.iter_mut().for_each(|it| it.line = it.line.min(Line::Found));
        if *now - link.clean_at > RETRY {
            let available_bps =
                (beliefs.available_bps * (1.0 - beliefs.own_loss)).max(beliefs.line_bps);
            let beliefs = Beliefs { available_bps, ..Beliefs::default() };
            link.saved = Some(Saved { at: *now, beliefs, line: Line::Unknown });
        }
    }

    fn note_path(&mut self, calm: Option<Window<'_>>, is_explained: bool) {
        let (now, age) = (self.now, self.now - self.changed);
        if is_explained {
            self.link.explained_at = now;
        }
        let Some(calm) = calm else { return };
        self.link.calm_at = now;
        if self.is_beside_a_rival() {
            return;
        }
        if self.beliefs.own_loss < 1.0 - OVERFLOW {
            self.link.clean_at = now;
        }
        let (mut beliefs, saved_bps) =
            (self.beliefs, self.link.saved.map_or(0.0, |it| it.beliefs.available_bps));
        // Word of a link may come just after its congestion has ended, so a cut is saved only later.
        if beliefs.available_bps >= saved_bps || self.state == State::Steady && age > STEADY_SPAN {
            // A climb may be a step ahead of its samples.
            if self.state.is_rising() {
                let seen_bps = saved_bps.max(calm.throughput() * self.packet_bits);
                beliefs.available_bps = beliefs.available_bps.min(seen_bps);
            }
            self.link.saved = Some(Saved { at: now, beliefs, line: self.link.line.known });
        }
    }

    /// Returns whether it is sitting out a link's congestion.
    fn sit_out(&mut self, conditions: &Conditions<'_>) -> bool {
        let (now, saved_at) = (self.now, self.link.saved.map(|it| it.at));
        let is_untouched = self.link.clean_at == now && saved_at == Some(now);
        // A queue may show only at a higher rate, and a console must not go to and fro between the two.
        if !is_untouched {
            self.link.touched_at = now;
        }
        let is_untouched =
            is_untouched && (!self.link.is_sitting_out || now - self.link.touched_at > STEADY_SPAN);
        let sits_out = conditions.link.is_full
            && now - self.link.explained_at < OWN_TROUBLE.1
            && !is_untouched
            && !self.takes_unicast();
        let was_alone = saved_at.is_some_and(|at| now - at.max(self.link.sat_out_at) < DOUBT);
        match (std::mem::replace(&mut self.link.is_sitting_out, sits_out), sits_out) {
            (_, true) if self.state == State::Share && !was_alone => return true,
            (false, true) => self.go_back_to_saved(),
            (true, true) => self.feel_for_line(conditions),
            (true, false) => self.enter(self.state, self.layers),
            (false, false) => {}
        }
        if sits_out {
            self.link.sat_out_at = now;
        }
        sits_out
    }

    fn go_back_to_saved(&mut self) {
        if let Some(saved) = self.link.saved {
            (self.beliefs, self.link.line.known) = (saved.beliefs, saved.line);
        }
        if self.beliefs.ceiling.take().is_some() {
            self.beliefs.available_bps = self.beliefs.available_bps.max(self.beliefs.line_bps);
        }
        self.link.line.abandon_rise();
        self.beliefs.carried(self.now, self.beliefs.available_bps);
        self.hold(State::Steady, self.beliefs.available_bps);
    }
}
