//! An edge's word to the others about one link, and whether one is owed.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::claims::Claims;
use super::room::Estimate;
use super::usage::{LinkUsage, TitleUsage};
use super::witnesses::Testimony;

/// What an edge tells the others of a link.
pub(crate) struct Word {
    pub usage: LinkUsage,
    /// The estimate that it goes by, with its age.
    pub room: Option<(Estimate, Duration)>,
    /// Each title's consoles, by its number.
    pub titles: Vec<(u32, (TitleUsage, Claims))>,
    pub samples: Vec<Testimony>,
}

#[derive(Default)]
pub(super) struct Telling {
    pub told: Time,
    /// Whether the link has been divided since, and whether the next word should not wait.
    pub is_owed: bool,
    pub is_urgent: bool,
}

impl Telling {
    pub fn note_review(&mut self, is_urgent: bool) {
        (self.is_owed, self.is_urgent) = (true, self.is_urgent || is_urgent);
    }

    /// An edge has spoken of the link that may know nothing of this one's consoles.
    pub fn note_stranger(&mut self) {
        self.is_urgent = true;
    }
}
