//! The rate controller's states.

use super::capped::Capped;
use super::climb::Climb;
use super::drain::Drain;
use super::follow::Follow;
use super::overflow::Overflow;
use super::pause::Pause;
use super::retreat::Retreat;
use super::search::Search;
use crate::policy::layers::LayerSet;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum State {
    Climb(Climb),
    Steady,
    Retreat(Retreat),
    Drain(Drain),
    Follow(Follow),
    Search(Search),
    Pause(Pause),
    Share,
    Lull,
    Overflow(Overflow),
    Capped(Capped),
    /// No multicast arrives. The console stays on a little, to notice when some does.
    Silent,
}

impl State {
    /// Whether it means to hold its layers for long, with the line not over full.
    pub fn is_at_rest(&self) -> bool {
        matches!(self, Self::Steady | Self::Share | Self::Lull)
    }

    pub fn is_rising(&self) -> bool {
        matches!(self, Self::Climb(_) | Self::Search(_))
    }

    /// Replaces each set of layers that it may go back to.
    pub fn refit(&mut self, fit: impl Fn(LayerSet) -> LayerSet) {
        match self {
            Self::Climb(it) => (it.origin, it.previous) = (fit(it.origin), fit(it.previous)),
            Self::Drain(it) | Self::Retreat(Retreat { drain: it, .. }) => (it.then, it.before) = (fit(it.then), fit(it.before)),
            Self::Capped(it) => it.within = fit(it.within),
            _ => {}
        }
    }
}
