//! The rate controller's states.

use super::climb::Climb;
use super::drain::{Cause, Drain};
use super::fallback::Fallback;
use super::follow::Follow;
use super::search::Search;
use super::share::Share;
use crate::policy::layers::LayerSet;
use crate::tuning::PROBE_STEP;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum State {
    Climb(Climb),
    Search(Search),
    Drain(Drain),
    Steady,
    Ride,
    Follow(Follow),
    Share(Share),
    Fallback(Fallback),
}

impl State {
    /// Whether it means to hold its layers for long, with the line not over full.
    #[cfg(feature = "summaries")]
    pub fn is_at_rest(&self) -> bool {
        matches!(self, Self::Steady | Self::Ride | Self::Share(_))
    }

    /// Whether it has overfilled the line so far, or is about to, that a slow leave makes no difference.
    pub fn is_overfilling(&self) -> bool {
        match self {
            Self::Steady | Self::Ride | Self::Share(_) => false,
            Self::Climb(climb) => !climb.is_gentle(),
            Self::Drain(Drain { cause: Cause::Rise, congestion, .. }) => {
                congestion.carried < 1.0 - PROBE_STEP.0
            }
            _ => true,
        }
    }

    pub fn is_rising(&self) -> bool {
        matches!(self, Self::Climb(_) | Self::Search(Search { pause: None, .. }))
    }

    /// Whether it has just left layers, and is watching what comes of that.
    pub fn is_yielding(&self) -> bool {
        matches!(self, Self::Drain(_) | Self::Search(Search { pause: Some(_), .. }))
    }

    /// Replaces each set of layers that it may go back to.
    pub fn refit(&mut self, fit: impl Fn(LayerSet) -> LayerSet) {
        match self {
            Self::Climb(it) => (it.origin, it.previous) = (fit(it.origin), fit(it.previous)),
            Self::Drain(it) => (it.then, it.before) = (fit(it.then), fit(it.before)),
            Self::Fallback(Fallback::Capped(it)) => it.within = fit(it.within),
            _ => {}
        }
    }
}
