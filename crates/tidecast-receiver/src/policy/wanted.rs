//! The ranges that the application wants first, and the room that they get on the line.
//!
//! A channel brings no block before it has brought them all, so wanted ones come by unicast. Within a
//! budget they are *hurried*: channels give up part of the line for them, or start a little later if none is
//! joined yet. Past the budget they take only what channels leave, unless the application rations them itself.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::time::Time;

use crate::blocks::Ledger;
use crate::tuning::{FAIR_SHARE, STEADY_SPAN};

/// Whether a download has the line, which it may share with other titles.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// It measures the line and joins channels, and leaves room for what waiting titles want.
    Own {
        /// The sum of their [`LineUse::wanted_bps`].
        others_want_bps: u64,
        /// The last title's [`LineUse::carried_bps`], or 0.
        carried_bps: u64,
    },
    /// It fetches only its wanted ranges.
    Waiting {
        /// Its part of the other title's [`LineUse::lent_bps`].
        borrowed_bps: u64,
    },
}

impl Default for Turn {
    fn default() -> Self {
        Self::Own { others_want_bps: 0, carried_bps: 0 }
    }
}

/// What the titles on one line have to know of each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LineUse {
    /// Whether it lacks any of its wanted ranges.
    pub lacks_wanted: bool,
    /// The room that it asks for them.
    pub wanted_bps: u64,
    /// The room that it has made for waiting titles.
    pub lent_bps: u64,
    /// What the line is taken to carry, whatever its cap lets it use.
    pub line_bps: u64,
    /// How long its packets would go on loading the line if it stopped now.
    pub clears_in: Duration,
    /// The line's rate, if it has the line and knows that. It is 0 unless the line is calm and its
    /// leaves are fast.
    pub carried_bps: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Wanted {
    pub turn: Turn,
    /// Whether channels make room past the budget too. They still start only so much later.
    pub hurries_all: bool,
    /// Whether it only looks the title up.
    pub is_none: bool,
    /// Whether they come on top of the channels, as the line has room for both.
    pub is_on_top: bool,
    /// Most urgent first. Each loses its start as that is proven.
    ranges: Vec<Range<u64>>,
    /// Whether any of their blocks was still to be received, at the last turn.
    is_owed_any: bool,
    hurried_bytes: u64,
    is_hurrying: bool,
    /// The room that it asks for, and until when.
    room: (f64, Time),
}

impl Wanted {
    pub fn replace(&mut self, ranges: Vec<Range<u64>>) {
        self.ranges = ranges;
    }

    pub fn has_line(&self) -> bool {
        matches!(self.turn, Turn::Own { .. })
    }

    pub fn lacks_any(&self) -> bool {
        !self.ranges.is_empty()
    }

    pub fn is_owed_any(&self) -> bool {
        self.is_owed_any
    }

    /// Whether any block was to be hurried at the last turn.
    pub fn has_pending_hurry(&self) -> bool {
        self.is_hurrying
    }

    pub fn asked_bps(&self) -> f64 {
        self.room.0
    }

    /// The first `most` wanted blocks that no decode is about to bring.
    pub fn next_blocks(
        &mut self,
        layout: &Layout,
        ledger: &Ledger,
        most: usize,
    ) -> Vec<BlockIndex> {
        let have = ledger.have();
        self.ranges.retain_mut(|range| {
            let missing = have.next_absent_in(blocks_of(layout, range));
            missing.inspect(|block| range.start = layout.block_range(*block).start).is_some()
        });
        if ledger.needed_rows() == 0 && !ledger.races_decodes {
            return Vec::new();
        }
        let of_range = |range| {
            let Range { start, end } = blocks_of(layout, range);
            let first = have.next_absent_in(start..end);
            std::iter::successors(first, move |at| have.next_absent_in(at + 1..end))
        };
        let mut seen = BTreeSet::new();
        let blocks = self.ranges.iter().flat_map(of_range).filter(|at| ledger.needs(*at));
        let blocks = Vec::from_iter(blocks.filter(|at| seen.insert(*at)).take(most));
        self.is_owed_any = !blocks.is_empty();
        blocks
    }

    /// Whether wanted blocks may still be hurried.
    pub fn has_budget(&self, layout: &Layout, spare_unicast: bool) -> bool {
        let budget = match spare_unicast {
            true => (layout.length() / 8).max(16 << 20),
            false => (layout.length() / 1000).max(4 << 20),
        };
        self.hurried_bytes < budget
    }

    pub fn spend(&mut self, bytes: usize) {
        self.hurried_bytes += bytes as u64;
    }

    /// Asks for the room to hurry so many bytes.
    pub fn ask_for_room(&mut self, now: Time, bytes: usize) {
        let ((asked_bps, until), needed_bps) =
            (self.room, 8.0 * bytes as f64 / STEADY_SPAN.as_secs_f64());
        self.is_hurrying = bytes > 0;
        // Each change of room is a change of layers, so room outlasts the hurry that it was made for.
        let linger = STEADY_SPAN + STEADY_SPAN / 2;
        if needed_bps > asked_bps || now >= until {
            self.room = (needed_bps, now + linger);
        } else if needed_bps > asked_bps / 4.0 {
            self.room.1 = now + linger;
        }
    }

    /// How the room is made: what layers give up of their `available_bps`, and what comes on top.
    ///
    /// With no budget, blocks may have been flowing whenever the layers were measured. What those then
    /// lack of the `line_bps` is room already, and to take it again would leave the line half idle.
    pub fn split_room(&self, available_bps: f64, line_bps: f64) -> (f64, f64) {
        let lacked_bps = (line_bps - available_bps).clamp(0.0, available_bps);
        let spare_bps = if self.hurries_all { lacked_bps } else { 0.0 };
        let (room_bps, _) = self.room(available_bps + spare_bps);
        ((room_bps - spare_bps).max(0.0), room_bps.min(spare_bps))
    }

    /// What channels are to leave of `available_bps`, which is no more than beside another download, and
    /// the share of that which is other titles'.
    pub fn room(&self, available_bps: f64) -> (f64, f64) {
        let Turn::Own { others_want_bps, .. } = self.turn else { return (0.0, 0.0) };
        // Asking for more than there is wins neither side a larger share.
        let most_bps = available_bps * FAIR_SHARE;
        let [own_bps, others_bps] =
            [self.room.0, others_want_bps as f64].map(|it| it.min(most_bps));
        ((own_bps + others_bps).min(most_bps), others_bps / (own_bps + others_bps).max(1.0))
    }
}

/// The blocks that hold any of these bytes.
fn blocks_of(layout: &Layout, bytes: &Range<u64>) -> Range<BlockIndex> {
    let end = bytes.end.min(layout.length());
    if bytes.start >= end {
        return 0..0;
    }
    let block = |offset: u64| (offset >> layout.block_log2()) as BlockIndex;
    block(bytes.start)..block(end - 1) + 1
}

#[cfg(test)]
mod tests {
    use tidecast_wire::block_set::BlockSet;
    use tidecast_wire::ids::ObjectId;

    use super::*;

    const BLOCK: u64 = 1 << 18;
    const BLOCKS: u32 = 1024;

    fn layout() -> Layout {
        Layout::new(ObjectId([0; 32]), u64::from(BLOCKS) * BLOCK, 18).unwrap()
    }

    #[test]
    fn ranges_come_once_and_most_urgent_first_until_they_are_proven() {
        let mut ledger = Ledger::new(layout(), BlockSet::empty(BLOCKS).into());
        let (last, mut wanted) = (layout().length() - 1, Wanted::default());
        wanted.replace(vec![
            last..u64::MAX,
            5..5,
            BLOCK - 1..BLOCK + 1,
            0..3 * BLOCK,
            last + 1..last + 9,
        ]);
        let blocks = wanted.next_blocks(&layout(), &ledger, 9);
        assert_eq!(blocks, [BLOCKS - 1, 0, 1, 2]);
        blocks.into_iter().for_each(|block| ledger.add_block(block));
        assert!(wanted.next_blocks(&layout(), &ledger, 9).is_empty() && !wanted.lacks_any());
    }

    fn wanting_much(others_want_bps: u64) -> Wanted {
        let turn = Turn::Own { others_want_bps, carried_bps: 0 };
        let mut wanted = Wanted { turn, hurries_all: true, ..Wanted::default() };
        wanted.ask_for_room(Time::default(), 100 << 20);
        wanted
    }

    #[test]
    fn layers_that_were_measured_beside_wanted_blocks_do_not_make_room_twice() {
        let split = |available_bps| {
            let (given_bps, extra_bps) = wanting_much(0).split_room(available_bps, 10e6);
            [given_bps, extra_bps].map(|bps| (bps / 1e6).round())
        };
        assert_eq!(
            [10e6, 7e6, 5e6, 1e6].map(split),
            [[5.0, 0.0], [2.0, 3.0], [0.0, 5.0], [0.0, 1.0]]
        );
    }

    #[test]
    fn waiting_titles_can_have_half_of_the_room_however_much_the_holder_wants() {
        assert_eq!(wanting_much(16_000_000).room(10e6).1, 0.5);
    }

    #[test]
    fn fewer_blocks_are_hurried_while_unicast_is_scarce() {
        for (spare_unicast, budget) in [(true, 128), (false, 16)] {
            let mut wanted = Wanted::default();
            let hurried = (0..BLOCKS).take_while(|_| {
                let has_budget = wanted.has_budget(&layout(), spare_unicast);
                wanted.spend(BLOCK as usize);
                has_budget
            });
            assert_eq!(hurried.count(), budget);
        }
    }
}
