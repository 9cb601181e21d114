//! The symbols that one console is waiting for by unicast.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use super::{Blocks, Read};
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
/// Reads start this long before they are needed, at the pace that the console has been served.
/// So the memory that they hold is bounded by the edge's rate, whatever consoles ask for.
const READ_AHEAD: Duration = Duration::from_millis(30);
/// A read that is not ready is looked at again after a quarter of its age, within these bounds.
const READ_RECHECK: std::ops::RangeInclusive<Duration> =
    Duration::from_millis(1)..=Duration::from_millis(250);
/// A console that has had the object this many times over gets only a share of what it asks for.
const ENOUGH_COPIES: f64 = 1.1;
const SHARE_PAST_ENOUGH: f64 = 0.25;
/// None needs it this many times over, even if a forger spoils every block once.
const MOST_COPIES: f64 = 2.0;
/// One that has had that much gets a block in this long, so it is never quite stalled.
const TRICKLE_BLOCK_TIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Fetches {
    /// Repairs, then whole blocks.
    queue: VecDeque<Queued>,
    /// How many of the first fetch's symbols have gone.
    progress: usize,
    /// When to look again at the first fetch's read, if it was not ready.
    recheck_at: Time,
    /// Symbols sent in about the last [`READ_AHEAD`], and when that was counted.
    recent: (f64, Time),
    /// The rate that the console has asked for.
    pub allowed_bps: u64,
    /// Symbols sent on this connection.
    sent: u64,
    pacer: Pacer,
}

struct Queued {
    fetch: Fetch,
    /// Its read, and when that began.
    read: Option<(Source, Time)>,
}

enum Source {
    Whole(Read<Arc<ProvenBlock>>),
    /// Repair is copied, or a few bytes in flight could keep any number of blocks in memory.
    Repair(Read<Vec<u8>>),
}

/// What one turn sent.
#[derive(Default)]
pub(super) struct Served {
    pub symbols: u64,
    pub repair_symbols: u64,
}

impl Fetches {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn cancel(&mut self) {
        self.queue.clear();
        self.progress = 0;
    }

    pub fn due(&self) -> Time {
        self.pacer.free_at().max(self.recheck_at)
    }

    /// The rate at which it is served.
    pub fn rate_bps(&self, layout: &Layout) -> u64 {
        let per_block = layout.source_symbols(0) as u64;
        let copies = self.sent as f64 / (per_block * u64::from(layout.blocks() + 1)) as f64;
        let share = if copies < ENOUGH_COPIES { 1.0 } else { SHARE_PAST_ENOUGH };
        let trickle = per_block * layout.packet_bits() / TRICKLE_BLOCK_TIME.as_secs();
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
        let started = usize::from(self.progress > 0);
        let ahead =
            self.queue.iter().skip(started).take_while(|q| !q.fetch.symbols.is_empty()).count();
        let place = if fetch.symbols.is_empty() { self.queue.len() } else { started + ahead };
        self.queue.insert(place, Queued { fetch, read: None });
        if place == 0 {
            self.recheck_at = Time::default();
        }
        true
    }

    /// The symbols of its next turn, if its links give each console no more than `fair_bps`.
    pub fn quantum(&self, layout: &Layout, fair_bps: u64) -> u64 {
        let bits = (self.rate_bps(layout).min(fair_bps) as f64 * QUANTUM.as_secs_f64()) as u64;
        let most =
            (bits / layout.packet_bits()).clamp(*QUANTUM_SYMBOLS.start(), *QUANTUM_SYMBOLS.end());
        let sizes = self.queue.iter().take(most as usize).map(|queued| queued.symbols(layout));
        most.min((sizes.sum::<usize>() - self.progress) as u64)
    }

    /// Sends `quantum` symbols, or as many of them as have been read.
    pub fn serve(
        &mut self,
        now: Time,
        quantum: u64,
        layout: &Layout,
        blocks: &mut dyn Blocks,
        send: &mut dyn FnMut(ToConsole<'_>, Option<&Arc<ProvenBlock>>),
    ) -> Served {
        let rate_bps = self.rate_bps(layout);
        self.recent =
            (self.recent.0 * (-(now - self.recent.1).div_duration_f64(READ_AHEAD)).exp(), now);
        self.start_reads(now, quantum as usize + self.recent.0 as usize, layout, blocks);
        let mut served = Served::default();
        // Word of an unreadable block is paced as a symbol is, but brings the console no nearer a copy.
        let mut unavailable = 0;
        while served.symbols + unavailable < quantum
            && let Some(Queued { fetch, read: Some((source, began)) }) = self.queue.front()
        {
            let (all, whole) = match source.poll() {
                Poll::Ready(Some(read)) => read,
                Poll::Ready(None) => {
                    send(ToConsole::Own(Notice::Unavailable(fetch.block)), None);
                    self.queue.pop_front();
                    unavailable += 1;
                    continue;
                }
                Poll::Pending => {
                    let wait = (now - *began) / 4;
                    self.recheck_at = now + wait.clamp(*READ_RECHECK.start(), *READ_RECHECK.end());
                    break;
                }
            };
            let sent = self.progress;
            let (total, first, run) = match &fetch.symbols[..] {
                [] => (layout.source_symbols(fetch.block), sent, usize::MAX),
                list => {
                    let run = list[sent..].chunk_by(|a, b| a + 1 == *b).next().unwrap_or_default();
                    (list.len(), list[sent].into(), run.len())
                }
            };
            let count = run.min(total - sent).min((quantum - served.symbols) as usize);
            let bytes = &all[sent * layout.symbol_size()..][..count * layout.symbol_size()];
            send(ToConsole::Symbols { block: fetch.block, first: first as u8, bytes }, whole);
            served.symbols += count as u64;
            served.repair_symbols += if fetch.symbols.is_empty() { 0 } else { count as u64 };
            self.progress = (sent + count) % total;
            if self.progress == 0 {
                self.queue.pop_front();
            }
        }
        let cost = time_to_send((served.symbols + unavailable) * layout.packet_bits(), rate_bps);
        self.sent += served.symbols;
        self.recent.0 += served.symbols as f64;
        self.pacer.spend(now, cost, CATCH_UP);
        if self.queue.is_empty() {
            self.queue.shrink_to_fit();
        }
        served
    }

    /// Starts to read the fetches that the next `symbols` belong to.
    fn start_reads(&mut self, now: Time, symbols: usize, layout: &Layout, blocks: &mut dyn Blocks) {
        let mut left = self.progress + symbols;
        for queued in &mut self.queue {
            left = left.saturating_sub(queued.symbols(layout));
            let Queued { fetch: Fetch { block, symbols }, read } = queued;
            let whole = symbols.is_empty();
            read.get_or_insert_with(|| match whole {
                true => (Source::Whole(blocks.read_block(layout, *block)), now),
                false => (Source::Repair(blocks.read_symbols(layout, *block, symbols)), now),
            });
            if left == 0 {
                break;
            }
        }
    }
}

impl Queued {
    fn symbols(&self, layout: &Layout) -> usize {
        match self.fetch.symbols.len() {
            0 => layout.source_symbols(self.fetch.block),
            listed => listed,
        }
    }
}

/// The symbols to send, and the block that they lie in if it is sent whole.
type Symbols<'a> = (&'a [u8], Option<&'a Arc<ProvenBlock>>);

impl Source {
    fn poll(&self) -> Poll<Option<Symbols<'_>>> {
        match self {
            Self::Whole(read) => read.poll().map(|block| block.map(|b| (b.coded(), Some(b)))),
            Self::Repair(read) => read.poll().map(|bytes| bytes.map(|bytes| (&bytes[..], None))),
        }
    }
}
