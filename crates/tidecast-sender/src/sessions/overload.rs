//! What follows from a shard's having been full for a while.

use std::ops::RangeInclusive;

use tidecast_wire::catalogue::EPOCH_LENGTH;
use tidecast_wire::pacer::Pacer;
use tidecast_wire::time::Time;

use crate::base::tuning::{DEAFNESS_DOUBTED, LASTING_OVERLOAD, PATIENCE, SENDING_AWAY, SWEEP};

#[derive(Default)]
pub(super) struct Overload {
    since: Option<Time>,
    doubts_deafness_until: Time,
    /// From the start of its last spell of being swamped until it last was. Short breaks don't end a spell.
    spell: Option<RangeInclusive<Time>>,
    invitations: Pacer,
}

impl Overload {
    pub fn note(&mut self, now: Time, is_full: bool) {
        self.since = is_full.then(|| self.since.unwrap_or(now));
        if is_full {
            self.doubts_deafness_until = now + DEAFNESS_DOUBTED;
        }
    }

    pub fn note_swamped(&mut self, now: Time) {
        let going_on = self.spell.as_ref().filter(|spell| now < *spell.end() + PATIENCE);
        self.spell = Some(going_on.map_or(now, |spell| *spell.start())..=now);
    }

    /// Whether a missing acknowledgement may be one that the shard did not read, and so says nothing of a link.
    pub fn doubts_deafness(&self, now: Time) -> bool {
        now < self.doubts_deafness_until
    }

    /// Whether a console that was last `heard` then may have said that it left, in a packet that the shard never read.
    /// That holds only once the shard has had time for long enough to hear those that stayed.
    pub fn may_hide_leaving(&self, now: Time, heard: Time) -> bool {
        self.spell.as_ref().is_some_and(|spell| {
            now >= *spell.end() + PATIENCE
                && (*spell.start() - EPOCH_LENGTH..=*spell.end()).contains(&heard)
        })
    }

    pub fn has_lasted(&self, now: Time) -> bool {
        self.since.is_some_and(|since| now - since >= LASTING_OVERLOAD)
    }

    /// Whether one more of so many consoles may be invited to another edge. If so, that is counted.
    pub fn afford_invitation(&mut self, now: Time, consoles: usize) -> bool {
        self.invitations.try_spend(now, SENDING_AWAY / consoles as u32, SWEEP)
    }
}
