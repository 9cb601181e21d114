//! The symbols that one console is waiting for by unicast.

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::task::Poll;
use std::time::Duration;

use super::grants::Tell;
use super::{Blocks, Read};
use tidecast_wire::layout::Layout;
use tidecast_wire::message::{Fetch, MAX_FETCHES, Notice, ToConsole};
use tidecast_wire::pacer::{Pacer, time_to_send};
use tidecast_wire::time::Time;

/// A console is sent about this much of its allowance at a time.
const QUANTUM: Duration = Duration::from_millis(10);
/// Two symbols make a pair of packets that the console can time, and 44 fill one batched send.
const QUANTUM_SYMBOLS: std::ops::RangeInclusive<u64> = 2..=44;
/// Repair goes in turns of this much of the console's line, if that is more. What one report asks
/// for then mostly leaves in one send, and draws one acknowledgement.
const REPAIR_BURST: Duration = Duration::from_millis(3);
/// A turn on a tight link takes in the rest of a block, up to this many symbols. In small turns,
/// every block in a long queue would come as late as the last.
const FINISHING_SYMBOLS: usize = 16;
/// Time lost to a late thread is made up to this much.
const CATCH_UP: Duration = Duration::from_millis(10);
/// Reads from disk start this long before they are needed, at the pace that the console has been served.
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
    /// What the console takes its line to carry.
    pub line_bps: u64,
    /// Symbols sent on this connection.
    sent: u64,
    pacer: Pacer,
    /// The rate at which the pacer was last charged.
    paced_bps: u64,
}

struct Queued {
    fetch: Fetch,
    /// If its symbols were not in memory: the read of them all, and when that began.
    read: Option<(Read<Vec<u8>>, Time)>,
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

    /// Sets the rate that the console asks for. A higher one also shortens the wait for its next turn.
    pub fn allow(&mut self, now: Time, bps: u64, layout: &Layout) {
        self.allowed_bps = bps;
        let rate_bps = self.rate_bps(layout);
        if rate_bps > self.paced_bps {
            let share = std::mem::replace(&mut self.paced_bps, rate_bps) as f64 / rate_bps as f64;
            let wait = std::mem::take(&mut self.pacer).free_at() - now;
            self.pacer.spend(now, wait.mul_f64(share), Duration::ZERO);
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

    /// The symbols that would finish its first block, within [`FINISHING_SYMBOLS`].
    pub fn finishing(&self, layout: &Layout) -> u64 {
        let first = self.queue.front().map_or(0, |first| symbols_of(&first.fetch, layout).len());
        (first - self.progress).min(FINISHING_SYMBOLS) as u64
    }

    /// The symbols that it is sent at once, if its links give each console no more than `fair_bps`.
    pub fn quantum(&self, layout: &Layout, fair_bps: u64) -> u64 {
        let symbols_in = |time: Duration, rate_bps: u64| {
            let bits = (rate_bps.min(fair_bps) as f64 * time.as_secs_f64()) as u64;
            (bits / layout.packet_bits()).clamp(*QUANTUM_SYMBOLS.start(), *QUANTUM_SYMBOLS.end())
        };
        let is_repair = self.queue.back().is_some_and(|last| !last.fetch.symbols.is_empty());
        let burst = if is_repair { symbols_in(REPAIR_BURST, self.line_bps) } else { 0 };
        let most = symbols_in(QUANTUM, self.rate_bps(layout)).max(burst);
        let sizes = self
            .queue
            .iter()
            .take(most as usize)
            .map(|queued| symbols_of(&queued.fetch, layout).len());
        most.min((sizes.sum::<usize>() - self.progress) as u64)
    }

    /// Sends `quantum` symbols, or as many of them as have been read.
    pub fn serve(
        &mut self,
        now: Time,
        quantum: u64,
        layout: &Layout,
        blocks: &mut dyn Blocks,
        send: Tell<'_>,
    ) -> Served {
        let rate_bps = self.rate_bps(layout);
        self.recent =
            (self.recent.0 * (-(now - self.recent.1).div_duration_f64(READ_AHEAD)).exp(), now);
        let (mut served, mut is_reading) = (Served::default(), false);
        // Word of an unreadable block is paced as a symbol is, but brings the console no nearer a copy.
        let mut unavailable = 0;
        while served.symbols + unavailable < quantum
            && let Some(Queued { fetch, read }) = self.queue.front()
        {
            let (symbols, sent) = (symbols_of(fetch, layout), self.progress);
            let run = symbols[sent..].chunk_by(|a, b| a + 1 == *b).next().unwrap_or_default();
            let run = &run[..run.len().min((quantum - served.symbols) as usize)];
            let bytes = match read {
                None => blocks.cached_symbols(layout, fetch.block, run),
                Some(_) if !is_reading => None,
                Some((read, began)) => match read.poll() {
                    Poll::Ready(Some(all)) => {
                        let size = layout.symbol_size();
                        Some(&all[sent * size..][..run.len() * size])
                    }
                    Poll::Ready(None) => {
                        send(ToConsole::Own(Notice::Unavailable(fetch.block)));
                        self.queue.pop_front();
                        (self.progress, unavailable) = (0, unavailable + 1);
                        continue;
                    }
                    Poll::Pending => {
                        let wait = (now - *began) / 4;
                        self.recheck_at =
                            now + wait.clamp(*READ_RECHECK.start(), *READ_RECHECK.end());
                        break;
                    }
                },
            };
            let Some(bytes) = bytes else {
                self.start_reads(now, quantum as usize + self.recent.0 as usize, layout, blocks);
                is_reading = true;
                continue;
            };
            send(ToConsole::Symbols { block: fetch.block, first: run[0], bytes });
            served.symbols += run.len() as u64;
            served.repair_symbols += if fetch.symbols.is_empty() { 0 } else { run.len() as u64 };
            self.progress = (sent + run.len()) % symbols.len();
            if self.progress == 0 {
                self.queue.pop_front();
            }
        }
        let cost = time_to_send((served.symbols + unavailable) * layout.packet_bits(), rate_bps);
        self.sent += served.symbols;
        self.recent.0 += served.symbols as f64;
        self.pacer.spend(now, cost, CATCH_UP);
        self.paced_bps = rate_bps;
        if self.queue.is_empty() {
            self.queue.shrink_to_fit();
        }
        served
    }

    /// Starts to read the first fetch, and those others of the next `symbols` that are not in memory.
    fn start_reads(&mut self, now: Time, symbols: usize, layout: &Layout, blocks: &mut dyn Blocks) {
        let mut left = self.progress + symbols;
        for (place, Queued { fetch, read }) in self.queue.iter_mut().enumerate() {
            let symbols = symbols_of(fetch, layout);
            if read.is_none()
                && (place == 0
                    || blocks.cached_symbols(layout, fetch.block, &symbols[..1]).is_none())
            {
                *read = Some((blocks.read_symbols(layout, fetch.block, symbols), now));
            }
            left = left.saturating_sub(symbols.len());
            if left == 0 {
                break;
            }
        }
    }
}

/// The numbers of the symbols that a fetch asks for.
fn symbols_of<'a>(fetch: &'a Fetch, layout: &Layout) -> &'a [u8] {
    static ALL: LazyLock<Vec<u8>> = LazyLock::new(|| (0..=u8::MAX).collect());
    if fetch.symbols.is_empty() {
        &ALL[..layout.source_symbols(fetch.block)]
    } else {
        &fetch.symbols
    }
}

#[cfg(test)]
mod tests {
    use tidecast_wire::ids::{BlockIndex, ObjectId};
    use tidecast_wire::packet::ReadyBlock;

    use super::*;

    fn layout() -> Layout {
        Layout::new(ObjectId([0; 32]), 1 << 20, 16).unwrap()
    }

    /// Every byte of a symbol is its number. Those below `cached` are in memory.
    struct Numbered {
        cached: u8,
        readable: bool,
        reads: usize,
        buffer: Vec<u8>,
    }

    fn bytes_of(symbols: &[u8]) -> Vec<u8> {
        symbols.iter().flat_map(|&symbol| vec![symbol; layout().symbol_size()]).collect()
    }

    impl Blocks for Numbered {
        fn holds(&mut self, _: &Layout) -> bool {
            true
        }

        fn read_block(&mut self, _: &Layout, _: BlockIndex, _: u8) -> Read<ReadyBlock> {
            unreachable!("unicast needs no proven block")
        }

        fn read_symbols(&mut self, _: &Layout, block: BlockIndex, list: &[u8]) -> Read<Vec<u8>> {
            self.reads += 1;
            Read::ready((self.readable || block > 0).then(|| bytes_of(list)))
        }

        fn cached_symbols(&mut self, _: &Layout, _: BlockIndex, run: &[u8]) -> Option<&[u8]> {
            self.buffer = bytes_of(run);
            run.iter().all(|symbol| *symbol < self.cached).then_some(&self.buffer)
        }
    }

    /// Fetches blocks 0 and 1 whole. Returns the symbols that are sent of each, and the reads.
    fn fetch_two(cached: u8, readable: bool) -> ([Vec<u8>; 2], usize) {
        let mut blocks = Numbered { cached, readable, reads: 0, buffer: Vec::new() };
        let (mut fetches, mut sent) = (Fetches::default(), [Vec::new(), Vec::new()]);
        for block in 0..2 {
            assert!(fetches.push(Fetch { block, symbols: Vec::new() }, &layout()));
        }
        while !fetches.is_empty() {
            fetches.serve(Time::default(), 5, &layout(), &mut blocks, &mut |message| {
                if let ToConsole::Symbols { block, first, bytes } = message {
                    let run: Vec<_> =
                        (first..).take(bytes.len() / layout().symbol_size()).collect();
                    assert_eq!(bytes, bytes_of(&run));
                    sent[block as usize].extend(run);
                }
            });
        }
        (sent, blocks.reads)
    }

    #[test]
    fn a_block_is_sent_once_and_in_order_however_much_of_it_is_in_memory() {
        let all: Vec<_> = (0..layout().source_symbols(0) as u8).collect();
        for (cached, reads) in [(0, 2), (12, 2), (u8::MAX, 0)] {
            assert_eq!(fetch_two(cached, true), ([all.clone(), all.clone()], reads));
        }
        // The first block can't be read after its first two turns.
        assert_eq!(fetch_two(12, false).0, [all[..10].to_vec(), all]);
    }

    #[test]
    fn a_turn_on_a_tight_link_brings_a_small_block_whole_but_at_the_pace_of_the_line() {
        let mut fetches = Fetches { allowed_bps: 500_000, ..Default::default() };
        assert!(fetches.push(Fetch { block: 0, symbols: (0..13).collect() }, &layout()));
        assert!(fetches.push(Fetch { block: 1, symbols: Vec::new() }, &layout()));
        assert_eq!([fetches.finishing(&layout()), fetches.quantum(&layout(), u64::MAX)], [13, 2]);
        fetches.queue.pop_front();
        assert_eq!(fetches.finishing(&layout()), 16);
    }

    #[test]
    fn repair_goes_in_one_turn_unless_a_link_is_short_or_whole_blocks_follow() {
        let mut fetches =
            Fetches { allowed_bps: 800_000, line_bps: 100_000_000, ..Default::default() };
        for block in 0..5 {
            assert!(fetches.push(Fetch { block, symbols: vec![3, 4] }, &layout()));
        }
        assert_eq!(fetches.quantum(&layout(), u64::MAX), 10);
        assert_eq!(fetches.quantum(&layout(), 800_000), 2);
        assert!(fetches.push(Fetch { block: 9, symbols: Vec::new() }, &layout()));
        assert_eq!(fetches.quantum(&layout(), u64::MAX), 2);
    }
}
