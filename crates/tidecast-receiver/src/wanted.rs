//! Fetches the ranges that the application wants first, and makes room on the line for them.
//!
//! Channels bring blocks in their own order, so wanted ones come by unicast. Within a budget they are
//! *hurried*: channels give up part of the line for them, or start later if none is joined yet. Past
//! the budget they take only what channels leave.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::UnicastPrice;
use tidecast_wire::time::Time;

use crate::transfer::Transfer;

/// Channels give up enough to bring what is wanted in this long, and at most this share of the line.
const HURRY: Duration = Duration::from_secs(1);
const MOST_ROOM: f64 = 0.5;
/// Each change of room is a change of channels, so room is kept this long after it was last needed.
const LINGER: Duration = Duration::from_millis(1500);
/// An edge that had no unicast to fill the room is given none for this long.
const REST: Duration = Duration::from_secs(10);
/// Repair waits behind what is on order, so that is kept to this long and this many blocks.
const ORDER_AHEAD: Duration = Duration::from_millis(300);
const MOST_ON_ORDER: usize = 64;
/// A waiting title may always take this share of its rate, which is the margin that channels leave.
const TRICKLE: f64 = 0.004;
/// A download that would take less than this starts from the last title's rate. One that has had
/// the line this long knows the rate.
const SHORT: Duration = Duration::from_secs(3);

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
    /// How long its packets would go on loading the line if it stopped now.
    pub clears_in: Duration,
    /// The line's rate, if it has the line and knows that. It is 0 unless the line is calm and its
    /// leaves are fast.
    pub carried_bps: Option<u64>,
}

#[derive(Default)]
pub(crate) struct Wanted {
    pub turn: Turn,
    /// Whether its turn has begun, which takes a connection, as the line is measured through that.
    has_line: bool,
    /// From when it can vouch for the line's rate.
    knows_line_at: Time,
    carried_bps: Option<u64>,
    /// Most urgent first. Each loses its start as that is proven.
    ranges: Vec<Range<u64>>,
    on_order: Vec<BlockIndex>,
    hurried_blocks: usize,
    goes_first: bool,
    /// The room that it asks for, and until when.
    room: (f64, Time),
    resting_until: Time,
    lent_bps: f64,
    clears_in: Duration,
}

impl Wanted {
    pub fn replace(&mut self, ranges: Vec<Range<u64>>) {
        self.ranges = ranges;
    }

    pub fn has_line(&self) -> bool {
        self.has_line
    }

    /// Whether no channel is to be joined yet. A plan that is made for part of the line, and then
    /// changed, costs more time than the wanted blocks take.
    pub fn goes_first(&self) -> bool {
        self.goes_first
    }

    /// Whether the download waits for its turn, and so is owed no block.
    pub fn is_idle(&self) -> bool {
        matches!(self.turn, Turn::Waiting { .. }) && self.on_order.is_empty()
    }

    pub fn line_use(&self) -> LineUse {
        LineUse {
            lacks_wanted: !self.ranges.is_empty(),
            wanted_bps: self.room.0 as u64,
            lent_bps: self.lent_bps as u64,
            clears_in: self.clears_in,
            carried_bps: self.carried_bps,
        }
    }

    /// Orders the next wanted blocks if it may, and tells rate control how the line is divided.
    pub fn review(
        &mut self,
        now: Time,
        transfer: &mut Transfer,
        cap_bps: Option<u64>,
        (connected, paused): (bool, bool),
    ) {
        match self.turn {
            Turn::Own { carried_bps, .. } if connected && !self.has_line => {
                self.begin_turn(now, transfer, carried_bps, cap_bps);
            }
            Turn::Own { .. } => {}
            Turn::Waiting { .. } => self.has_line = false,
        }
        let knows_line = self.has_line && !paused && now >= self.knows_line_at;
        self.carried_bps = knows_line.then(|| transfer.rate.carried_bps() as u64);
        self.forget_proven(transfer);
        // Blocks would crowd the train that measures the line.
        let is_measuring = self.has_line() && !transfer.rate.is_ready();
        if self.ranges.is_empty() || !connected || paused {
            self.goes_first = false;
            self.ask_for_room(now, 0.0);
        } else {
            self.order(now, transfer, !is_measuring);
        }
        self.divide(transfer, cap_bps);
        self.clears_in = transfer.rate.clears_in();
    }

    fn begin_turn(
        &mut self,
        now: Time,
        transfer: &mut Transfer,
        carried_bps: u64,
        cap: Option<u64>,
    ) {
        (self.has_line, self.knows_line_at) = (true, now + SHORT);
        if carried_bps == 0 {
            return;
        }
        transfer.rate.trust_leaves();
        let left_bits = 8 * (transfer.layout.length() - transfer.blocks.proven_bytes());
        let is_short = left_bits / carried_bps < SHORT.as_secs();
        // Well below the line's rate, a better figure for that would change nothing.
        let is_capped = cap.is_some_and(|cap_bps| cap_bps < carried_bps / 4 * 3);
        if !transfer.rate.is_ready() && (is_short || is_capped) {
            transfer.rate.start_from(now, carried_bps as f64);
            self.knows_line_at = now;
        }
    }

    fn order(&mut self, now: Time, transfer: &mut Transfer, may_order: bool) {
        let block_bits = 8.0 * transfer.layout.block_size() as f64;
        if transfer.blocks.lag.is_late() {
            self.resting_until = now + REST;
        }
        let price = transfer.subscriptions.channel_status.unicast_price;
        let is_free = transfer.falling_back && self.has_line();
        let budget = match () {
            () if is_free => transfer.layout.blocks() as usize,
            () if now < self.resting_until => 0,
            () => budget_blocks(&transfer.layout, price).saturating_sub(self.hurried_blocks),
        };
        let most_room_bps = transfer.rate.line_bps() * MOST_ROOM;
        let most_blocks = (most_room_bps * HURRY.as_secs_f64() / block_bits) as usize;
        let next = self.next_blocks(transfer, most_blocks.max(MOST_ON_ORDER));
        let hurried = if budget > 0 { next.len().min(budget) + self.on_order.len() } else { 0 };
        self.goes_first = hurried > 0 && self.has_line && !is_free && transfer.taken_bps() == 0.0;
        let room_bits = if self.goes_first { 0.0 } else { hurried as f64 * block_bits };
        self.ask_for_room(now, room_bits / HURRY.as_secs_f64());

        let ahead = transfer.allowed_bps.unwrap_or(0.0) * ORDER_AHEAD.as_secs_f64() / block_bits;
        let window = (ahead as usize + 2).min(MOST_ON_ORDER).min(budget + self.on_order.len());
        let count = if may_order { window.max(1).saturating_sub(self.on_order.len()) } else { 0 };
        for block in next.into_iter().take(count) {
            transfer.blocks.order(block);
            if !transfer.blocks.needed.contains(block) {
                self.on_order.push(block);
                self.hurried_blocks += usize::from(budget > 0 && !is_free);
            }
        }
    }

    fn divide(&mut self, transfer: &mut Transfer, cap_bps: Option<u64>) {
        let taken_bps = transfer.taken_bps();
        let rate = &mut transfer.rate;
        (rate.room_bps, self.lent_bps) = match self.turn {
            Turn::Own { others_want_bps, .. } => {
                let asked_bps = self.room.0 + others_want_bps as f64;
                let room_bps = asked_bps.min(rate.total_bps() * MOST_ROOM);
                // A channel that was left may still be in the way, and a train needs an empty line.
                let made_bps = if rate.is_ready() { rate.total_bps() - taken_bps } else { 0.0 };
                let share = others_want_bps as f64 / asked_bps.max(1.0);
                (room_bps, made_bps.clamp(0.0, room_bps) * share)
            }
            Turn::Waiting { borrowed_bps } => {
                let least_bps = (rate.line_bps() * TRICKLE) as u64;
                rate.cap_bps = Some(borrowed_bps.max(least_bps).min(cap_bps.unwrap_or(u64::MAX)));
                (0.0, 0.0)
            }
        };
        rate.lent_bps = self.lent_bps;
    }

    fn forget_proven(&mut self, transfer: &Transfer) {
        let layout = &transfer.layout;
        self.ranges.retain_mut(|range| {
            let missing = transfer.blocks.have.next_absent_in(blocks_of(layout, range));
            missing.inspect(|block| range.start = layout.block_range(*block).start).is_some()
        });
        if !self.on_order.is_empty() {
            let orders: BTreeSet<_> = transfer.blocks.orders().collect();
            self.on_order.retain(|block| orders.contains(block));
        }
    }

    /// The first wanted blocks that neither repair nor an order is about to bring.
    fn next_blocks(&self, transfer: &Transfer, most: usize) -> Vec<BlockIndex> {
        let needed = &transfer.blocks.needed;
        let of_range = |range| {
            let Range { start, end } = blocks_of(&transfer.layout, range);
            std::iter::successors(needed.next_in(start..end), move |at| needed.next_in(at + 1..end))
        };
        let mut seen = BTreeSet::new();
        self.ranges.iter().flat_map(of_range).filter(|at| seen.insert(*at)).take(most).collect()
    }

    fn ask_for_room(&mut self, now: Time, needed_bps: f64) {
        let (asked_bps, until) = self.room;
        if needed_bps > asked_bps || now >= until {
            self.room = (needed_bps, now + LINGER);
        } else if needed_bps > asked_bps / 4.0 {
            self.room.1 = now + LINGER;
        }
    }
}

/// How many of a title's blocks one download may hurry.
fn budget_blocks(layout: &Layout, price: UnicastPrice) -> usize {
    let bytes = match price {
        UnicastPrice::Usual => (layout.length() / 8).max(16 << 20),
        UnicastPrice::Dear => (layout.length() / 1000).max(4 << 20),
    };
    (bytes >> layout.block_log2()) as usize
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
    use tidecast_wire::catalogue::Stripe;
    use tidecast_wire::ids::ObjectId;
    use tidecast_wire::message::{ChannelStatus, Offer};

    use super::*;

    const BLOCK: u64 = 1 << 18;
    const BLOCKS: u32 = 1024;

    fn transfer(unicast_price: UnicastPrice) -> Transfer {
        let offer = Offer {
            layout: Layout::new(ObjectId([0; 32]), u64::from(BLOCKS) * BLOCK, 18).unwrap(),
            stripes: vec![Stripe { first_block: 0, blocks: BLOCKS, rate_bps: 900_000, tier: 0 }],
            slowest_line_bps: 25_000_000,
            fastest_line_bps: 25_000_000,
            edges: Vec::new(),
            now: Default::default(),
            channel_status: ChannelStatus {
                positions: vec![0],
                unicast_price,
                ..Default::default()
            },
        };
        Transfer::new(Time::default(), &offer, BlockSet::empty(BLOCKS), 1)
    }

    /// A waiting title's orders, each with the room that it then asked for. Each is answered in 1 s.
    fn orders(price: UnicastPrice, ranges: Vec<Range<u64>>) -> Vec<(BlockIndex, u64)> {
        let (mut transfer, mut orders) = (transfer(price), Vec::new());
        let turn = Turn::Waiting { borrowed_bps: 0 };
        let mut wanted = Wanted { turn, ranges, ..Wanted::default() };
        for second in 0..2 * u64::from(BLOCKS) {
            wanted.review(Time(Duration::from_secs(second)), &mut transfer, None, (true, false));
            for fetch in transfer.blocks.take_orders() {
                orders.push((fetch.block, wanted.line_use().wanted_bps));
                transfer.blocks.have.insert(fetch.block);
                transfer.blocks.cancel(fetch.block);
            }
        }
        assert_eq!(wanted.line_use(), LineUse::default());
        orders
    }

    #[test]
    fn ranges_are_ordered_once_and_most_urgent_first() {
        let last = u64::from(BLOCKS) * BLOCK - 1;
        let ranges =
            vec![last..u64::MAX, 5..5, BLOCK - 1..BLOCK + 1, 0..3 * BLOCK, last + 1..last + 9];
        let blocks: Vec<_> = orders(UnicastPrice::Usual, ranges).iter().map(|it| it.0).collect();
        assert_eq!(blocks, [BLOCKS - 1, 0, 1, 2]);
    }

    #[test]
    fn only_a_short_or_capped_download_starts_from_the_last_titles_rate() {
        // The title has 2.1 Gbit.
        for (carried_bps, cap_bps, starts) in [
            (0, Some(1), false),
            (500_000_000, None, false),
            (500_000_000, Some(450_000_000), false),
            (500_000_000, Some(300_000_000), true),
            (900_000_000, None, true),
        ] {
            let mut transfer = transfer(UnicastPrice::Usual);
            let turn = Turn::Own { others_want_bps: 0, carried_bps };
            let mut wanted = Wanted { turn, ..Wanted::default() };
            wanted.review(Time::default(), &mut transfer, cap_bps, (true, false));
            assert_eq!(transfer.rate.is_ready(), starts);
            assert_eq!(wanted.line_use().carried_bps, starts.then_some(carried_bps));
        }
    }

    #[test]
    fn only_the_budget_is_given_room_and_the_rest_still_comes() {
        for (price, budget) in [(UnicastPrice::Usual, 128), (UnicastPrice::Dear, 16)] {
            let orders = orders(price, Vec::from_iter(Some(0..u64::MAX)));
            let given_room = orders.iter().filter(|(_, room_bps)| *room_bps > 0).count();
            // The room lingers for one more order.
            assert!((budget..=budget + 1).contains(&given_room), "{given_room}");
            assert_eq!(orders.len(), BLOCKS as usize);
        }
    }
}
