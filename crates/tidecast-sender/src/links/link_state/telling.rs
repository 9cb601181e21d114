//! What the other edges are told of a link, and when.

use std::time::Duration;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use super::LinkState;
use crate::links::word::{Telling, Word};

impl LinkState {
    pub fn owes_word(&self) -> bool {
        self.telling.is_owed
    }

    /// When to tell of it, where words that can wait are this far apart.
    pub fn word_due(&self, gap: Duration) -> Time {
        if self.telling.is_urgent { self.telling.told } else { self.telling.told + gap }
    }

    /// The other edges that have spoken of it.
    pub fn other_edges(&self) -> impl Iterator<Item = EdgeId> {
        self.others.keys().copied()
    }

    /// Whether some of this edge's consoles below it get most of their bytes from an edge or a relay.
    pub fn has_own_unicast_takers(&self) -> bool {
        self.titles.values().any(|it| it.by_unicast > 0)
    }

    /// How many items a word takes, but for its samples.
    pub fn items(&self) -> usize {
        1 + self.titles.values().filter(|it| it.has_consoles()).count()
    }

    pub fn word(&mut self, now: Time) -> Word {
        let is_news = |it: &&super::LinkTitle| it.is_told || it.has_consoles();
        let titles = self.titles.values().filter(is_news).map(|it| (it.cost.key.0, it.own()));
        let (titles, samples) = (titles.collect(), self.tell_samples(now));
        self.pass_over_word();
        self.telling.told = now;
        if !self.has_consoles() {
            self.introduced = None;
        }
        Word { usage: self.own, room: self.room.told(now), titles, samples }
    }

    /// Does as if the others had been told, when none needs to be.
    pub fn pass_over_word(&mut self) {
        self.told_bps = [self.own.demand_bps, self.told_bps[0]];
        self.titles.values_mut().for_each(|it| it.is_told = it.has_consoles());
        self.telling = Telling { told: self.telling.told, ..Telling::default() };
    }
}
