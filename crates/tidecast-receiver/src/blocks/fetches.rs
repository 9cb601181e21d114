//! Blocks and the hash list, as they are ordered and come back in pieces. Blocks come from whichever
//! source [`Sources`] chooses, and the hash list from the edge.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::code::{Detail, Generation, HashList};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::{MAX_FETCHES, Request};
use tidecast_wire::proof::{Node, ProvenBlock};
use tidecast_wire::time::Time;

use super::assembly::Assembly;
use super::ledger::Ledger;
use super::sources::{Orders, Source, Sources};
use crate::edge_fault::EdgeFault;
use crate::outbox::Outbox;
use crate::tuning::{MARGIN, STEADY_SPAN};

const FEWEST_ON_ORDER: usize = 3;
/// Once an edge can't read a block, it is asked for no more for this long.
const UNAVAILABLE: Duration = Duration::from_millis(500);

pub(crate) struct Fetches {
    layout: Layout,
    pub sources: Sources,
    /// The source that has the orders.
    source: Option<Source>,
    on_order: BTreeSet<BlockIndex>,
    /// Their rows, by generation.
    ordered_rows: Vec<u32>,
    unsent: Vec<BlockIndex>,
    /// The last relay to lose the orders, and those that it had. It goes on with them if it had only paused.
    left_at_relay: Option<(Source, BTreeSet<BlockIndex>)>,
    /// Where the search for blocks to order goes on.
    cursor: BlockIndex,
    /// The same among spans that are taken from the generations in turn.
    turn: u32,
    resting_until: Time,
    from_edge: Assembly,
    spare: Vec<u8>,
    /// Bytes that came lately, as of a time.
    recent: (f64, Time),
    /// What that source has been told it may send.
    allowed_bps: Option<f64>,
    hashes: Hashes,
    /// How much of the list it wants, and the bytes of that.
    detail: Detail,
    hash_bytes: usize,
    /// What the application's cap leaves for unicast, and the present edge's cap on the hash list.
    cap_bps: f64,
    hash_cap_bps: Option<f64>,
    last_piece: Option<Time>,
    /// When the block that is arriving from the present source began to.
    arriving_since: Option<Time>,
}

enum Hashes {
    /// Its bytes so far, and whether the present edge has been asked for the rest.
    Partial(Vec<u8>, bool),
    Whole,
}

impl Fetches {
    pub fn new(layout: Layout, generations: Generation, slowest_line_bps: f64, seed: u64) -> Self {
        Self {
            layout,
            sources: Sources::new(layout, slowest_line_bps, seed),
            source: None,
            on_order: BTreeSet::new(),
            ordered_rows: vec![0; generations as usize],
            unsent: Vec::new(),
            left_at_relay: None,
            cursor: 0,
            turn: 0,
            resting_until: Time::default(),
            from_edge: Assembly::default(),
            spare: Vec::new(),
            recent: Default::default(),
            allowed_bps: None,
            hashes: Hashes::Partial(Vec::new(), false),
            detail: Detail::Spans,
            hash_bytes: HashList::len_of(&layout) * size_of::<Node>(),
            cap_bps: f64::MAX,
            hash_cap_bps: None,
            last_piece: None,
            arriving_since: None,
        }
    }

    pub fn on_order(&self) -> usize {
        self.on_order.len()
    }

    pub fn is_on_order(&self, block: BlockIndex) -> bool {
        self.on_order.contains(&block)
    }

    /// When the last piece came on a connection, if that left its block or the hash list unfinished.
    pub fn last_piece(&self) -> Option<Time> {
        self.last_piece
    }

    /// Must come before it asks for any.
    pub fn choose_hashes(&mut self, detail: Detail) {
        (self.detail, self.hash_bytes) = (detail, detail.len_of(&self.layout) * size_of::<Node>());
    }

    pub fn first_lacking_hash(&self) -> Option<(u32, Detail)> {
        let Hashes::Partial(bytes, _) = &self.hashes else { return None };
        Some(((bytes.len() / size_of::<Node>()) as u32, self.detail))
    }

    pub fn has_hashes(&self) -> bool {
        matches!(self.hashes, Hashes::Whole)
    }

    /// The bytes of the hash list that it has asked for, and that are still to come.
    pub fn awaited_hash_bytes(&self) -> usize {
        let Hashes::Partial(bytes, true) = &self.hashes else { return 0 };
        self.hash_bytes - bytes.len()
    }

    /// Keeps the hash list within what the application's cap leaves for unicast. An edge sends no
    /// block before the list, but a relay does, and then each gets half.
    pub fn set_cap(&mut self, unicast_cap_bps: Option<f64>, outbox: &mut Outbox) {
        self.cap_bps = unicast_cap_bps.unwrap_or(f64::MAX);
        let share = if self.is_relayed() && self.on_order() > 0 { 0.5 } else { 1.0 };
        let cap_bps = unicast_cap_bps.map(|bps| share * bps);
        let [told, new] = [self.hash_cap_bps, cap_bps].map(|bps| bps.unwrap_or(f64::MAX));
        if self.awaited_hash_bytes() > 0 && has_moved(told, new, new) {
            self.hash_cap_bps = cap_bps;
            outbox.send(Request::CapHashes(new as u64));
        }
    }

    /// How many more blocks to order now, on a line of at least `least_bps`. They go in batches.
    pub fn room(&self, now: Time, least_bps: f64) -> usize {
        // As much is on order as came in about a second, so the window grows as fast as the edge's,
        // and outlasts a burst of loss.
        let bytes = self.recent_bytes(now).max(least_bps / 8.0 * STEADY_SPAN.as_secs_f64() / 2.0);
        let blocks = bytes as usize / self.layout.block_size();
        let window = blocks.clamp(FEWEST_ON_ORDER, MAX_FETCHES / 2);
        let is_due = self.on_order() <= window * 2 / 3 && now >= self.resting_until;
        if is_due { window - self.on_order() } else { 0 }
    }

    pub fn order(&mut self, block: BlockIndex, ledger: &Ledger) {
        if self.on_order.insert(block) {
            *self.rows_of(block, ledger) += ledger.coding.rows_in(block);
            self.unsent.push(block);
        }
    }

    /// Orders up to `most` of the blocks that are needed, in the object's order.
    pub fn order_any(&mut self, most: usize, ledger: &Ledger) {
        let (start, goal) = (self.cursor, self.on_order() + most);
        if (0..ledger.coding.generations()).all(|generation| !self.lacks(generation, ledger)) {
            return;
        }
        (0..ledger.coding.generations()).for_each(|it| self.order_changed(it, goal, ledger));
        for mut range in [start..self.layout.blocks(), 0..start] {
            while self.on_order() < goal
                && let Some(block) = ledger.have().next_absent_in(range.clone())
            {
                if self.lacks(ledger.coding.generation_of(block), ledger) {
                    self.order(block, ledger);
                }
                (range.start, self.cursor) = (block + 1, block + 1);
            }
        }
    }

    /// The same with a span of each generation in turn. A channel gives every generation an equal
    /// share, so blocks save it time only as far as they go to all alike.
    pub fn order_evenly(&mut self, most: usize, ledger: &Ledger) {
        let (coding, start, goal) = (&ledger.coding, self.turn, self.on_order() + most);
        if (0..coding.generations()).all(|generation| !self.lacks(generation, ledger)) {
            return;
        }
        (0..coding.generations()).for_each(|it| self.order_changed(it, goal, ledger));
        for turn in (start..coding.spans()).chain(0..start) {
            self.turn = turn;
            for block in coding.blocks_in(coding.span_in_turn(turn)) {
                if self.on_order() >= goal {
                    return;
                }
                if !ledger.have().contains(block) && self.lacks(coding.generation_of(block), ledger)
                {
                    self.order(block, ledger);
                }
            }
        }
    }

    /// Orders up to `most` blocks of the generations that channels are not to finish.
    pub fn order_leftovers(&mut self, most: usize, ledger: &Ledger) {
        let goal = self.on_order() + most;
        for generation in ledger.left_to_unicast() {
            self.order_changed(generation, goal, ledger);
            let mut blocks = ledger.coding.blocks(generation).filter(|it| ledger.needs(*it));
            while self.on_order() < goal
                && self.lacks(generation, ledger)
                && let Some(block) = blocks.next()
            {
                self.order(block, ledger);
            }
        }
    }

    /// Sends the orders that have built up, and the pace at which to answer them.
    pub fn send(&mut self, now: Time, allowance_bps: f64, outbox: &mut Outbox) {
        let is_halved = self.is_relayed() && self.awaited_hash_bytes() > 0;
        let half_bps = self.hash_cap_bps.filter(|_| is_halved);
        let allowance_bps = allowance_bps.min(half_bps.unwrap_or(f64::MAX));
        let is_coming = self.last_piece.is_some_and(|at| now - at < STEADY_SPAN);
        let arriving_since = self.arriving_since.filter(|_| is_coming);
        let orders = Orders { any: self.on_order() > 0, arriving_since, allowance_bps };
        let source = self.sources.choose(now, orders, outbox);
        if source != self.source {
            self.move_orders(source, outbox);
        }
        let Some(source) = source else { return };
        if self.on_order() > 0
            && self.allowed_bps.is_none_or(|told| has_moved(told, allowance_bps, self.cap_bps))
        {
            self.allowed_bps = Some(allowance_bps);
            self.sources.send(source, Request::Allow(allowance_bps as u64), outbox);
        }
        if !self.unsent.is_empty() {
            self.sources.send(source, Request::Fetch(std::mem::take(&mut self.unsent)), outbox);
        }
    }

    /// Asks for what it lacks of the hash list, and returns the list if it has no entries.
    pub fn ask_for_hashes(&mut self, outbox: &mut Outbox) -> Option<Arc<HashList>> {
        let Hashes::Partial(bytes, is_asked @ false) = &mut self.hashes else { return None };
        *is_asked = true;
        if self.hash_bytes == 0 {
            return self.hear_hashes(0, &[]).ok().flatten();
        }
        let from = (bytes.len() / size_of::<Node>()) as u32;
        outbox.send(match self.detail {
            Detail::Spans => Request::Hashes { from },
            Detail::Outline => Request::Outline { from },
        });
        None
    }

    /// Takes its orders back.
    pub fn cancel(&mut self, outbox: &mut Outbox) {
        self.recall(outbox);
        self.forget_orders();
    }

    /// Forgets what the last edge was asked.
    pub fn disconnected(&mut self) {
        if self.source == Some(Source::Edge) {
            self.forget_orders();
            self.allowed_bps = None;
        }
        (self.from_edge, self.last_piece) = (Assembly::default(), None);
        // The last edge may have left a question unanswered.
        self.sources.ask_again();
        if let Hashes::Partial(bytes, is_asked) = &mut self.hashes {
            bytes.truncate(bytes.len() - bytes.len() % size_of::<Node>());
            (*is_asked, self.hash_cap_bps) = (false, None);
        }
    }

    /// The edge has dropped an order.
    pub fn unavailable(&mut self, now: Time, block: BlockIndex, ledger: &Ledger) {
        if self.source == Some(Source::Edge) {
            self.close(block, ledger);
            self.resting_until = now + UNAVAILABLE;
        }
    }

    /// Takes in a piece of a block, and returns the block if that ends it.
    pub fn hear_block(
        &mut self,
        now: Time,
        (source, block, offset): (Source, BlockIndex, u32),
        piece: &[u8],
        ledger: &Ledger,
    ) -> Result<Option<ProvenBlock>, EdgeFault> {
        let assembly = self.sources.assembly(source).unwrap_or(&mut self.from_edge);
        let proven = assembly.add(&self.layout, (block, offset), piece, &mut self.spare)?;
        // The end of a proof that was left out counts as sent.
        let bytes = proven.as_ref().map_or(piece.len(), |it| it.bytes().len() - offset as usize);
        if !self.sources.hear(now, source, bytes) {
            return Err(EdgeFault("sent more than it was asked for"));
        }
        self.recent = (self.recent_bytes(now) + piece.len() as f64, now);
        self.last_piece = proven.is_none().then_some(now);
        if self.source == Some(source) {
            self.arriving_since = self.last_piece.map(|now| self.arriving_since.unwrap_or(now));
        }
        if proven.is_some() {
            if let Some((_, standing)) = self.left_at_relay.as_mut().filter(|it| it.0 == source) {
                standing.remove(&block);
            }
            self.close(block, ledger);
        }
        Ok(proven)
    }

    /// Takes in a piece of the hash list, and returns the list if that ends it.
    pub fn hear_hashes(
        &mut self,
        first: u32,
        piece: &[u8],
    ) -> Result<Option<Arc<HashList>>, EdgeFault> {
        let Hashes::Partial(bytes, _) = &mut self.hashes else { return Ok(None) };
        // A request that crossed the reset of a data stream is answered twice.
        let known = bytes.len().checked_sub(first as usize * size_of::<Node>());
        let known = known.ok_or(EdgeFault("sent the hash list out of order"))?;
        bytes.extend_from_slice(piece.get(known..).unwrap_or_default());
        if bytes.len() < self.hash_bytes {
            return Ok(None);
        }
        let nodes = std::mem::take(bytes).as_chunks().0.to_vec();
        let list = HashList::prove_in(self.detail, &self.layout, nodes)
            .map_err(|_| EdgeFault("sent a hash list that is not the object's"))?;
        self.hashes = Hashes::Whole;
        Ok(Some(Arc::new(list)))
    }

    /// That piece came on its connection. One that a pass brings says nothing of the console's own edge.
    pub fn note_hashes_from_own_edge(&mut self, now: Time) {
        self.last_piece = (!self.has_hashes()).then_some(now);
    }

    pub fn recycle(&mut self, block: ProvenBlock) {
        self.spare = block.into_buffer();
    }

    fn is_relayed(&self) -> bool {
        matches!(self.source, Some(Source::Relay(_)))
    }

    fn move_orders(&mut self, to: Option<Source>, outbox: &mut Outbox) {
        self.recall(outbox);
        let sent = &self.on_order - &BTreeSet::from_iter(self.unsent.iter().copied());
        self.unsent.splice(..0, sent.iter().copied());
        if let Some((_, standing)) = self.left_at_relay.take_if(|(relay, _)| Some(*relay) == to) {
            self.unsent.retain(|block| !standing.contains(block));
        }
        if let Some(relay @ Source::Relay(_)) = self.source {
            self.left_at_relay = Some((relay, sent));
        }
        (self.source, self.allowed_bps, self.arriving_since) = (to, None, None);
    }

    fn recall(&mut self, outbox: &mut Outbox) {
        if let Some(source) = self.source.filter(|_| self.on_order() > self.unsent.len()) {
            self.sources.send(source, Request::CancelFetches, outbox);
        }
    }

    /// Orders the blocks that a hotfix has changed, until `goal` blocks are on order.
    fn order_changed(&mut self, generation: Generation, goal: usize, ledger: &Ledger) {
        for block in ledger.changed(generation) {
            if self.on_order() < goal {
                self.order(block, ledger);
            }
        }
    }

    fn lacks(&self, generation: Generation, ledger: &Ledger) -> bool {
        ledger.needed(generation) > self.ordered_rows[generation as usize]
    }

    fn recent_bytes(&self, now: Time) -> f64 {
        self.recent.0 * (-(now - self.recent.1).div_duration_f64(STEADY_SPAN)).exp()
    }

    fn close(&mut self, block: BlockIndex, ledger: &Ledger) {
        if self.on_order.remove(&block) {
            *self.rows_of(block, ledger) -= ledger.coding.rows_in(block);
            self.unsent.retain(|unsent| *unsent != block);
        }
    }

    fn rows_of(&mut self, block: BlockIndex, ledger: &Ledger) -> &mut u32 {
        &mut self.ordered_rows[ledger.coding.generation_of(block) as usize]
    }

    fn forget_orders(&mut self) {
        self.arriving_since = None;
        self.on_order.clear();
        self.unsent.clear();
        self.ordered_rows.fill(0);
    }
}

/// Whether a rate has changed enough to be worth a message, or must be told to keep a cap.
fn has_moved(told_bps: f64, bps: f64, cap_bps: f64) -> bool {
    (bps - told_bps).abs() > 0.05 * told_bps || (1.0 - MARGIN) * told_bps > cap_bps.max(bps)
}
