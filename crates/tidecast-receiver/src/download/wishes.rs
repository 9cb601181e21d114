//! What the application wants of the title.

use std::ops::Range;

use super::DownloadState;
use crate::policy::Turn;

impl DownloadState {
    /// Replaces the ranges of bytes to fetch before the rest.
    pub fn want(&mut self, ranges: Vec<Range<u64>>) {
        self.wanted.replace(ranges);
    }

    pub(crate) fn take_wanted_on_top(&mut self) {
        self.wanted.is_on_top = true;
    }

    pub(crate) fn hurry_all_wanted(&mut self) {
        self.wanted.hurries_all = true;
    }

    pub(crate) fn only_look(&mut self) {
        self.wanted.is_none = true;
    }

    /// Says whether it has the line.
    pub fn set_turn(&mut self, turn: Turn) {
        self.wanted.turn = turn;
    }
}
