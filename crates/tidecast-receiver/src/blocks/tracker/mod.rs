//! Where each block stands.
//!
//! A block that is not proven is in one place: `needed`, for the planner to find a channel for;
//! `short`, having gone by with symbols missing; set aside in `gaps`; or `fetching`, on order from
//! the edge. The last three always lead back to `needed`, so nothing that a channel or an edge does can strand a block.

mod companions;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::gaps::Gaps;
use super::protection_choice::ProtectionChoice;
use super::windows::Windows;
use crate::lag::Lag;
use crate::rate::LossCause;
use tidecast_wire::assembler::{Added, Assembler, Origin};
use tidecast_wire::block_set::BlockSet;
use tidecast_wire::ids::{BlockIndex, ChannelIndex};
use tidecast_wire::layout::Layout;
use tidecast_wire::message::{Fetch, MAX_FETCHES, MAX_SHORTFALLS};
use tidecast_wire::numbering::{Numbering, USABLE_SYMBOLS};
use tidecast_wire::packet::Symbol;
use tidecast_wire::time::Time;

/// The most memory in partly held blocks.
const PARTIAL_BYTES: usize = 40 << 20;
/// The most blocks that are short at once. It leaves half of the fetches for whole blocks.
const MAX_SHORT: usize = MAX_FETCHES / 2;
/// How long parity has to come on the channel, once a shortfall is reported.
const CHANNEL_REPAIR_WAIT: Duration = Duration::from_millis(350);
/// A block that lacks more than one symbol in this many waits to come round again.
const REPAIRABLE: usize = 3;
/// On a line that loses over this share, the next lap would be no better, so it may lack half.
const HEAVY_LOSS: f64 = 0.1;
/// So does one that lacks one in this many, if an overload has made the console leave its channel.
const TORN: usize = 50;
/// A block that the console left part way is worth finishing if it lacks one in this many.
const NEARLY_WHOLE: usize = 8;

pub(crate) struct BlockTracker {
    layout: Layout,
    pub have: BlockSet,
    pub needed: BlockSet,
    pub assembler: Assembler,
    short: BTreeMap<BlockIndex, Short>,
    /// Blocks that a channel has once brought too little of.
    failed: BlockSet,
    /// Symbols still to come for each block on order.
    fetching: BTreeMap<BlockIndex, usize>,
    /// Orders not yet sent.
    orders: Vec<Fetch>,
    gaps: Gaps,
    windows: Windows,
    /// The most short blocks that may wait for their windows.
    most_waiting: usize,
    choice: ProtectionChoice,
    /// The share that channels have lately lost, and why.
    pub loss: f64,
    pub loss_cause: LossCause,
    pub lag: Lag,
    /// Symbols ordered as repair, ever.
    pub repair_symbols: u64,
    /// Symbols rebuilt from companions, ever.
    pub rebuilt_symbols: u64,
}

#[derive(Default)]
struct Short {
    /// The channel and slot in which parity could come.
    source: Option<(ChannelIndex, u64)>,
    /// The highest symbol number seen.
    highest: u8,
    reported: Option<Time>,
}

impl BlockTracker {
    pub fn new(layout: Layout, have: BlockSet) -> Self {
        let most_open = PARTIAL_BYTES / layout.block_size();
        let most_waiting = most_open.min(MAX_SHORT) * 3 / 5;
        Self {
            layout,
            windows: Windows::default(),
            most_waiting,
            choice: ProtectionChoice::new(layout, most_waiting),
            needed: have.complement(),
            gaps: Gaps::new(&have),
            have,
            assembler: Assembler::new(layout, most_open),
            short: BTreeMap::new(),
            failed: BlockSet::empty(layout.blocks()),
            fetching: BTreeMap::new(),
            orders: Vec::new(),
            loss: 0.0,
            loss_cause: LossCause::default(),
            lag: Lag::default(),
            repair_symbols: 0,
            rebuilt_symbols: 0,
        }
    }

    pub fn proven_bytes(&self) -> u64 {
        let Some(last) = self.layout.blocks().checked_sub(1) else { return 0 };
        let unfilled = self.layout.block_size() - self.layout.block_len(last);
        let whole = u64::from(self.have.len()) * self.layout.block_size() as u64;
        whole - if self.have.contains(last) { unfilled as u64 } else { 0 }
    }

    pub fn on_order(&self) -> usize {
        self.fetching.len()
    }

    /// The blocks on order that no channel has brought meanwhile.
    pub fn orders(&self) -> impl Iterator<Item = BlockIndex> {
        self.fetching.keys().copied().filter(|block| !self.have.contains(*block))
    }

    /// Those of them that lack too much to count as repairs.
    pub fn whole_orders(&self) -> impl Iterator<Item = BlockIndex> {
        self.orders().filter(|block| !self.lacks_at_most(*block, self.repairable()))
    }

    /// The symbols held of blocks that repair is about to finish.
    pub fn symbols_awaiting_repair(&self) -> usize {
        let blocks = self.short.keys().chain(self.fetching.keys());
        let held = |&block: &BlockIndex| {
            let shortfall = self.assembler.shortfall(block)?;
            self.lacks_at_most(block, NEARLY_WHOLE)
                .then(|| self.layout.source_symbols(block) - shortfall)
        };
        blocks.filter_map(held).sum()
    }

    /// Adds a channel's symbol. One that is out of place can add to a block, but not begin one.
    pub fn add_from_channel(
        &mut self,
        at: (BlockIndex, u8),
        symbol: Symbol<'_>,
        in_place: bool,
    ) -> Added {
        let (block, number) = at;
        if self.have.contains(block) {
            return Added::Duplicate;
        }
        if !self.needed.contains(block)
            && let Some(short) = self.short.get_mut(&block)
        {
            short.highest = short.highest.max(number);
        } else if !in_place && self.assembler.shortfall(block).is_none() {
            return Added::NoRoom;
        }
        let added = self.assembler.add(block, number, symbol, Origin::Channel);
        self.settle(block, added)
    }

    pub fn add_from_edge(&mut self, block: BlockIndex, number: u8, bytes: &[u8]) -> Added {
        let Some(awaited) = self.fetching.get_mut(&block) else { return Added::Duplicate };
        *awaited -= 1;
        let last = *awaited == 0;
        let added = match self.have.contains(block) {
            true => Added::Duplicate,
            false => self.assembler.add(block, number, Symbol::whole(bytes), Origin::Edge),
        };
        let added = self.settle(block, added);
        // After a failed proof the forgery is among the rest, so the block is not to be trusted.
        let failed = added == Added::Spoiled || self.assembler.is_spoiled(block);
        if last && !self.have.contains(block) && (failed || self.windows.cover(block)) {
            self.fetching.remove(&block);
            self.short.insert(block, Short::default());
            self.windows.note_news(block);
        } else if last {
            self.cancel(block);
        }
        added
    }

    /// Notes that a block went by on a channel, in `slot`.
    pub fn passed(&mut self, block: BlockIndex, channel: ChannelIndex, slot: u64) {
        self.windows.passed(block, channel, &self.have);
        if self.needed.contains(block) {
            self.choice.note_damaged_block();
        }
        if self.short.len() < MAX_SHORT && self.needed.remove(block) {
            self.short
                .insert(block, Short { source: Some((channel, slot)), highest: 0, reported: None });
        } else if self.needed.contains(block) {
            self.gaps.note_missed(1);
        }
    }

    /// Notes that no more parity will come on a channel, and keeps what is nearly whole of it.
    pub fn left(&mut self, channel: ChannelIndex, stripe: Range<BlockIndex>) {
        self.windows.protect(channel, None);
        let is_torn_off =
            self.loss_cause == LossCause::Overload && self.needed.next_in(stripe.clone()).is_some();
        let of_channel =
            |_: &_, short: &mut Short| short.source.is_some_and(|(at, _)| at == channel);
        for (block, short) in self.short.extract_if(.., of_channel).collect::<Vec<_>>() {
            if is_torn_off && !self.lacks_at_most(block, TORN) {
                self.needed.insert(block);
            } else {
                self.short.insert(block, Short { source: None, ..short });
            }
        }
        for block in self.assembler.blocks().filter(|block| stripe.contains(block)) {
            if !is_torn_off && self.lacks_at_most(block, NEARLY_WHOLE) && self.needed.remove(block)
            {
                self.short.insert(block, Short::default());
            }
        }
    }

    /// The shortfalls not yet reported, in the order of their packet numbers.
    pub fn take_shortfalls(&mut self, now: Time, parity: u8) -> Vec<(ChannelIndex, u64)> {
        let mut shortfalls = Vec::new();
        for (&block, short) in &mut self.short {
            if let (Some((channel, slot)), None) = (short.source, short.reported)
                && !self.windows.cover(block)
            {
                let sources = self.layout.source_symbols(block);
                let sent = (sources + usize::from(parity)).max(usize::from(short.highest) + 1);
                let last = sent + self.assembler.shortfall(block).unwrap_or(sources).max(1) - 1;
                if last < USABLE_SYMBOLS && !self.assembler.is_spoiled(block) {
                    shortfalls.push((channel, Numbering::in_slot(slot, last as u8)));
                    short.reported = Some(now);
                } else {
                    short.source = None;
                }
            }
        }
        shortfalls.sort_unstable();
        shortfalls.truncate(MAX_SHORTFALLS);
        shortfalls
    }

    /// Orders repair for, or gives up on, each short block that its channel has not mended in
    /// time. In a `hurry` it waits for no channel, but still for a window that is going by.
    pub fn resolve_shorts(&mut self, now: Time, hurry: bool) {
        self.review_windows();
        let overdue = |short: &Short| {
            hurry
                || short.source.is_none()
                || short.reported.is_some_and(|at| now - at >= CHANNEL_REPAIR_WAIT)
        };
        let is_due = |block: &_, short: &mut _| overdue(short) && !self.windows.cover(*block);
        let due: Vec<_> = self.short.extract_if(.., is_due).collect();
        for (block, _) in due {
            if self.lacks_at_most(block, self.repairable()) && self.fetching.len() < MAX_FETCHES {
                let count = self.assembler.shortfall(block).unwrap_or_default().max(1);
                let symbols: Vec<u8> = self.assembler.missing(block).take(count).collect();
                self.repair_symbols += symbols.len() as u64;
                self.order_symbols(block, symbols);
            } else {
                self.needed.insert(block);
                self.gaps.note_missed(1);
                // A forger can spoil a block on every lap, and a bad line can thin it on every lap.
                let is_hopeless = self.assembler.is_spoiled(block)
                    || (self.assembler.shortfall(block).is_some() && !self.failed.insert(block));
                if is_hopeless {
                    self.order(block);
                }
            }
        }
    }

    /// Sets small gaps aside for unicast. `coming` gives the runs that channels are about to bring.
    pub fn take_gaps(&mut self, coming: impl FnOnce(&BlockSet) -> Vec<Range<BlockIndex>>) {
        self.gaps.take(&mut self.needed, coming);
    }

    /// Orders blocks of those gaps, and leaves room for repairs.
    pub fn order_gaps(&mut self) {
        if self.fetching.len() < MAX_FETCHES / 8 {
            let count = self.gaps.taken.len().min(MAX_FETCHES / 8);
            for block in self.gaps.taken.drain(..count).collect::<Vec<_>>() {
                if !self.have.contains(block) {
                    self.needed.insert(block);
                    self.order(block);
                }
            }
        }
    }

    /// Orders all that is missing of a needed block.
    pub fn order(&mut self, block: BlockIndex) {
        if self.fetching.len() < MAX_FETCHES && self.needed.remove(block) {
            let begun = self.assembler.shortfall(block).is_some();
            let symbols = if begun { self.assembler.missing(block).collect() } else { Vec::new() };
            self.order_symbols(block, symbols);
        }
    }

    /// Orders a needed block afresh, trusting nothing that channels brought of it.
    pub fn order_afresh(&mut self, block: BlockIndex) {
        self.assembler.discard(block);
        self.order(block);
    }

    pub fn take_orders(&mut self) -> Vec<Fetch> {
        std::mem::take(&mut self.orders)
    }

    /// Ends a block's order. If that did not prove it, it is needed again.
    pub fn cancel(&mut self, block: BlockIndex) {
        if self.fetching.remove(&block).is_some() && !self.have.contains(block) {
            self.assembler.discard(block);
            self.needed.insert(block);
        }
    }

    /// Takes back every order, because the edge that had them is gone.
    pub fn recall_orders(&mut self) {
        self.orders.clear();
        for block in std::mem::take(&mut self.fetching).into_keys() {
            if !self.have.contains(block) {
                self.short.insert(block, Short::default());
            }
        }
    }

    /// Frees the partly held blocks that nothing is working on.
    pub fn tidy(&mut self, in_use: impl Fn(BlockIndex) -> bool) {
        let idle = |block: &BlockIndex| {
            self.needed.contains(*block) && (!in_use(*block) || self.assembler.is_spoiled(*block))
        };
        for block in self.assembler.blocks().filter(idle).collect::<Vec<_>>() {
            self.assembler.discard(block);
        }
    }

    fn repairable(&self) -> usize {
        if self.loss > HEAVY_LOSS { 2 } else { REPAIRABLE }
    }

    fn lacks_at_most(&self, block: BlockIndex, one_in: usize) -> bool {
        let most = self.layout.source_symbols(block).div_ceil(one_in);
        self.assembler.shortfall(block).is_some_and(|shortfall| shortfall <= most)
    }

    fn order_symbols(&mut self, block: BlockIndex, symbols: Vec<u8>) {
        let count =
            if symbols.is_empty() { self.layout.source_symbols(block) } else { symbols.len() };
        self.fetching.insert(block, count);
        self.orders.push(Fetch { block, symbols });
    }

    fn settle(&mut self, block: BlockIndex, added: Added) -> Added {
        match &added {
            Added::Proven(proven) => {
                self.windows.add_block(proven, &self.have);
                self.have.insert(block);
                self.needed.remove(block);
                self.short.remove(&block);
            }
            // The forgery would spread to whatever was rebuilt from it.
            Added::Spoiled => self.windows.abandon(|window| window.has(block)),
            _ => {}
        }
        added
    }
}
