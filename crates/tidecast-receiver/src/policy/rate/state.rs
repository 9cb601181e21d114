//! The rate controller's states.

use super::capped::Capped;
use super::climb::Climb;
use super::drain::Drain;
use super::overflow::Overflow;
use super::pause::Pause;
use super::search::Search;
use crate::policy::layers::LayerSet;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum State {
    Climb(Climb),
    Steady,
    Drain(Drain),
    Search(Search),
    Pause(Pause),
    Share,
    Overflow(Overflow),
    Capped(Capped),
    /// No multicast arrives. The console stays on a little, to notice when some does.
    Silent,
}

impl State {
    /// Whether it means to hold its layers for long, with the line not over full.
    pub fn is_at_rest(&self) -> bool {
        matches!(self, Self::Steady | Self::Share)
    }

    pub fn is_rising(&self) -> bool {
        matches!(self, Self::Climb(_) | Self::Search(_))
    }

    /// Replaces each set of layers that it may go back to.
    pub fn refit(&mut self, fit: impl Fn(LayerSet) -> LayerSet) {
        match self {
            Self::Climb(it) => (it.origin, it.previous) = (fit(it.origin), fit(it.previous)),
            Self::Drain(it) => (it.then, it.before) = (fit(it.then), fit(it.before)),
            Self::Capped(it) => it.within = fit(it.within),
            _ => {}
        }
    }
}
