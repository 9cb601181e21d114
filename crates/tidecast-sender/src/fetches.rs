//! The symbols that one console is waiting for by unicast.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::Blocks;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::{Fetch, MAX_FETCHES, Notice, ToConsole};
use tidecast_wire::pacer::{Pacer, time_to_send};
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::time::Time;

/// A console is sent about this much of its allowance at a time.
const QUANTUM: Duration = Duration::from_millis(10);
/// Two symbols make a pair of packets that the console can time, and 44 fill one batched send.
const QUANTUM_SYMBOLS: std::ops::RangeInclusive<u64> = 2..=44;
/// Time lost to a late thread is made up to this much.
const CATCH_UP: Duration = Duration::from_millis(10);
/// A console that has had the object this many times over gets this share of what it asks for.
const SATED: (f64, f64) = (1.1, 0.25);
/// None needs it this many times over, even if a forger spoils every block once.
const MOST_COPIES: f64 = 2.0;
/// One that has had that much gets a block in this long, so it is never quite stalled.
const SURFEITED_BLOCK_TIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Fetches {
    /// Repairs, then whole blocks.
    queue: VecDeque<Fetch>,
    /// The first fetch's symbols, and how many of them have gone.
    started: Option<(Goods, usize)>,
    /// The rate that the console has asked for.
    pub allowed_bps: u64,
    /// Symbols sent on this connection.
    sent: u64,
    pacer: Pacer,
}

enum Goods {
    Whole(Arc<ProvenBlock>),
    /// Repair is copied, or a few bytes in flight could keep any number of blocks in memory.
    Repair(Vec<u8>),
}

/// What one turn sent.
#[derive(Default)]
pub(super) struct Served {
    pub symbols: u64,
    pub repair_symbols: u64,
    /// Whether it finished a fetch.
    pub finished: bool,
}

impl Fetches {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn due(&self) -> Time {
        self.pacer.free_at()
    }

    /// The rate at which it is served.
    pub fn rate_bps(&self, layout: &Layout) -> u64 {
        let per_block = layout.source_symbols(0) as u64;
        let copies = self.sent as f64 / (per_block * u64::from(layout.blocks() + 1)) as f64;
        let share = if copies < SATED.0 { 1.0 } else { SATED.1 };
        let trickle = per_block * layout.packet_bits() / SURFEITED_BLOCK_TIME.as_secs();
        let least = self.allowed_bps.min(trickle);
        if copies < MOST_COPIES {
            least.max((self.allowed_bps as f64 * share) as u64)
        } else {
            least
        }
    }

    /// Queues a fetch, unless it is malformed or one too many.
    pub fn push(&mut self, fetch: Fetch, layout: &Layout) -> bool {
        let valid = fetch.block < layout.blocks()
            && fetch.symbols.is_sorted_by(|a, b| a < b)
            && fetch.symbols.iter().all(|s| usize::from(*s) < layout.source_symbols(fetch.block));
        if !valid || self.queue.len() >= MAX_FETCHES {
            return false;
        }
        // A block that is nearly whole holds the console's memory, so it goes first.
        let started = usize::from(self.started.is_some());
        let ahead = self.queue.iter().skip(started).take_while(|f| !f.symbols.is_empty()).count();
        let place = if fetch.symbols.is_empty() { self.queue.len() } else { started + ahead };
        self.queue.insert(place, fetch);
        true
    }

    /// Sends one quantum.
    pub fn serve(
        &mut self,
        now: Time,
        layout: &Layout,
        blocks: &mut dyn Blocks,
        send: &mut dyn FnMut(ToConsole<'_>, Option<&Arc<ProvenBlock>>),
    ) -> Served {
        let rate_bps = self.rate_bps(layout);
        let bits = (rate_bps as f64 * QUANTUM.as_secs_f64()) as u64;
        let quantum =
            (bits / layout.packet_bits()).clamp(*QUANTUM_SYMBOLS.start(), *QUANTUM_SYMBOLS.end());
        let mut served = Served::default();
        while served.symbols < quantum
            && let Some(fetch) = self.queue.front()
        {
            let mut read = || match &fetch.symbols[..] {
                [] => blocks.block(layout, fetch.block).map(Goods::Whole),
                list => blocks.symbols(layout, fetch.block, list).map(Goods::Repair),
            };
            let started = self.started.take();
            let Some((goods, sent)) = started.or_else(|| Some((read()?, 0))) else {
                send(ToConsole::Own(Notice::Unavailable(fetch.block)), None);
                self.queue.pop_front();
                served.symbols += 1;
                continue;
            };
            let (total, first, run) = match &fetch.symbols[..] {
                [] => (layout.source_symbols(fetch.block), sent, usize::MAX),
                list => {
                    let run = list[sent..].chunk_by(|a, b| a + 1 == *b).next().unwrap_or_default();
                    (list.len(), list[sent].into(), run.len())
                }
            };
            let count = run.min(total - sent).min((quantum - served.symbols) as usize);
            let (all, whole) = match &goods {
                Goods::Whole(block) => (block.coded(), Some(block)),
                Goods::Repair(symbols) => (&symbols[..], None),
            };
            let bytes = &all[sent * layout.symbol_size()..][..count * layout.symbol_size()];
            send(ToConsole::Symbols { block: fetch.block, first: first as u8, bytes }, whole);
            served.symbols += count as u64;
            served.repair_symbols += if fetch.symbols.is_empty() { 0 } else { count as u64 };
            if sent + count < total {
                self.started = Some((goods, sent + count));
            } else {
                self.queue.pop_front();
                served.finished = true;
            }
        }
        let cost = time_to_send(served.symbols * layout.packet_bits(), rate_bps);
        self.sent += served.symbols;
        self.pacer.spend(now, cost, CATCH_UP);
        if self.queue.is_empty() {
            self.queue.shrink_to_fit();
        }
        served
    }
}
