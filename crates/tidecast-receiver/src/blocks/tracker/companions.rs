//! Mends blocks from companions' parity, and orders what that falls short by.

use super::{BlockTracker, HEAVY_LOSS};
use crate::blocks::windows::State;
use crate::rate::LossCause;
use tidecast_wire::assembler::{Added, Origin};
use tidecast_wire::companion::{Companion, Parity, Protection, Rebuilt};
use tidecast_wire::ids::ChannelIndex;
use tidecast_wire::message::MAX_FETCHES;
use tidecast_wire::packet::Symbol;
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::time::Time;

/// A window that is short by more than one symbol in this many has had an outage.
const WORTH_TOPPING_UP: usize = 4;

impl BlockTracker {
    /// The companions that suit the console's loss.
    pub fn protection(&self) -> Option<Protection> {
        self.choice.chosen()
    }

    /// Notes a source packet, and how many of its channel were `lost` just before it.
    pub fn note_packet(&mut self, arrived: Time, lost: u64, parity: u8) {
        if matches!(self.loss_cause, LossCause::Overload | LossCause::Forgery) {
            return self.choice.discount_recent_loss();
        }
        self.choice.set_shared(self.loss_cause == LossCause::OtherDownload, self.loss > HEAVY_LOSS);
        self.choice.note_packet(arrived, lost, parity, self.needed.len());
    }

    /// Takes in the edge's word on whether one of the console's links is tight.
    pub fn set_link_tight(&mut self, tight: bool) {
        self.choice.link_tight = tight;
    }

    /// Says which companion of a joined channel the console is on.
    pub fn protect(&mut self, channel: ChannelIndex, companion: Option<Companion>) {
        self.windows.protect(channel, companion);
    }

    /// Whether the console is on one of a channel's companions.
    pub fn is_protected(&self, channel: ChannelIndex) -> bool {
        self.windows.is_protected(channel)
    }

    /// Adds a companion's symbol, and returns whether it could be of use.
    pub fn add_parity(&mut self, channel: ChannelIndex, parity: Parity<'_>) -> bool {
        self.windows.add_parity(channel, parity, &self.have)
    }

    /// The blocks that parity can now finish. It is called for every packet, and inlined because a
    /// result that comes back through memory would wait for the packet's copy to reach the cache.
    #[inline(always)]
    pub fn rebuild(&mut self) -> Vec<ProvenBlock> {
        if self.windows.has_news() { self.decode_windows() } else { Vec::new() }
    }

    fn decode_windows(&mut self) -> Vec<ProvenBlock> {
        let mut proven = Vec::new();
        while let Some(decoder) = self.windows.next_to_decode(&self.needed) {
            for Rebuilt { block, symbol, bytes } in decoder.rebuild(&self.assembler) {
                // A block's own parity may have finished it since.
                if !self.have.contains(block) {
                    self.rebuilt_symbols += 1;
                    let added =
                        self.assembler.add(block, symbol, Symbol::whole(&bytes), Origin::Rebuilt);
                    if let Added::Proven(block) = self.settle(block, added) {
                        proven.push(block);
                    }
                }
            }
        }
        proven
    }

    /// Stops waiting for parity, because the console needs a block now.
    pub fn abandon_windows(&mut self) {
        self.windows.abandon(|_| true);
    }

    /// Tops up each window that has gone by, and closes those that parity won't finish.
    pub(super) fn review_windows(&mut self) {
        let mut waiting = 0;
        // The newest have first claim on memory, as an old one may wait for a whole lap.
        for place in (0..self.windows.open.len()).rev() {
            let open = &self.windows.open[place];
            let (mut short, mut fetching, mut coming) = (0, false, false);
            for block in open.decoder.unproven() {
                match (self.short.contains_key(&block), self.fetching.contains_key(&block)) {
                    (true, _) => short += 1,
                    (_, true) => fetching = true,
                    _ => coming = true,
                }
            }
            let state = match open.state {
                _ if waiting + short > self.most_waiting => State::Abandoned,
                State::Collecting if coming && open.channel.is_none() => State::Abandoned,
                State::Collecting if !coming && !fetching => self.top_up(place),
                State::ToppingUp if !fetching => State::Abandoned,
                state => state,
            };
            waiting += if state == State::Collecting { short } else { 0 };
            self.windows.open[place].state = state;
        }
        for closed in self.windows.open.extract_if(.., |open| open.state == State::Abandoned) {
            // These have waited long enough, and won't wait for their channel as well.
            let shorts = self.short.range_mut(closed.decoder.window().blocks());
            shorts.for_each(|(_, short)| short.source = None);
        }
    }

    fn top_up(&mut self, place: usize) -> State {
        let decoder = &self.windows.open[place].decoder;
        let shortfall = decoder.shortfall(&self.assembler);
        let orders: Vec<_> = shortfall.chunk_by(|a, b| a.0 == b.0).collect();
        if shortfall.is_empty()
            || shortfall.len() > decoder.window().symbols() as usize / WORTH_TOPPING_UP
            || self.fetching.len() + orders.len() > MAX_FETCHES
        {
            return State::Abandoned;
        }
        self.repair_symbols += shortfall.len() as u64;
        for order in orders {
            self.short.remove(&order[0].0);
            self.order_symbols(order[0].0, order.iter().map(|(_, symbol)| *symbol).collect());
        }
        State::ToppingUp
    }
}
