//! Sends one companion of a channel, in step with the channel.
//!
//! It reads ahead, so that a window's parity goes out while the window itself does. A console can
//! then decode as soon as the window ends, and needs no more than one lap of either.

use std::collections::VecDeque;
use std::task::Poll;
use std::time::Duration;

use super::carousel::Turn;
use crate::{Blocks, Read};
use tidecast_wire::companion::{Companion, CompanionSealer, ParitySums, Protection, Window};
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::packet::ReadyBlock;

/// Parity is worked out for the next window at least, and for this much of the channel.
const LOOKAHEAD: Duration = Duration::from_millis(100);
/// Blocks that may be on their way from the disk.
const MAX_READS: usize = 8;
/// A companion that has fallen behind sends one packet for this many of its channel's.
const CATCH_UP_EVERY: u64 = 4;

pub(super) struct CompanionSender {
    descriptor: Descriptor,
    companion: Companion,
    sealer: Option<CompanionSealer>,
    /// The window being sent, and those after it.
    windows: VecDeque<Encoding>,
    /// How many windows to keep.
    depth: usize,
    /// Where the channel is, in source symbols from the start of its stripe.
    place: u64,
    /// The same from the start of the first window.
    progress: u64,
    /// The first window's next parity symbol.
    next: u32,
}

/// A window whose parity is being worked out.
struct Encoding {
    sums: ParitySums,
    /// Reads under way, oldest first, and the block after the last of them.
    reads: VecDeque<Read<ReadyBlock>>,
    unread: BlockIndex,
}

impl CompanionSender {
    /// Starts with the channel about to send packet `number`.
    pub fn new(descriptor: &Descriptor, protection: Protection, number: u64) -> Self {
        let (layout, stripe) = (descriptor.layout(), descriptor.stripe());
        let companion = Companion::new(layout, stripe, protection);
        let (block, _) = descriptor.numbering().locate(number);
        let (window, place) = (companion.window_of(block), place_of(descriptor, number));
        let start =
            u64::from(window.blocks().start - stripe.first_block) * symbols_in_block(layout);
        let packets_ahead =
            stripe.rate_bps as f64 * LOOKAHEAD.as_secs_f64() / layout.packet_bits() as f64;
        let blocks_ahead = (packets_ahead / symbols_in_block(layout) as f64) as usize;
        Self {
            descriptor: descriptor.clone(),
            companion,
            sealer: None,
            windows: [Encoding::new(window)].into(),
            depth: 2 + blocks_ahead / window.blocks().len(),
            place,
            progress: place - start,
            next: due(&window, place - start) - 1,
        }
    }

    /// Seals what is due now that the channel is about to send packet `number`, and returns how
    /// many packets that is.
    pub fn seal_burst(&mut self, number: u64, turn: &mut Turn<'_>, buffer: &mut [u8]) -> usize {
        let layout = *self.descriptor.layout();
        let passed = self.follow(number);
        self.encode(1 + 2 * passed / symbols_in_block(&layout), &layout, turn.blocks);
        let most = 1 + passed / CATCH_UP_EVERY;
        let packets = buffer.chunks_exact_mut(layout.packet_len()).take(most as usize);
        packets.map_while(|packet| self.seal_next(turn, packet)).count()
    }

    /// Returns how many source symbols the channel has passed since the last call.
    fn follow(&mut self, number: u64) -> u64 {
        let (layout, stripe) = (self.descriptor.layout(), self.descriptor.stripe());
        let lap = u64::from(stripe.blocks - 1) * symbols_in_block(layout)
            + layout.source_symbols(stripe.range().end - 1) as u64;
        let place = place_of(&self.descriptor, number);
        let passed = (place + lap - std::mem::replace(&mut self.place, place)) % lap;
        self.progress += passed;
        // Parity that is late by a whole window is of no use, and must not hold up the rest.
        while self.progress >= 2 * u64::from(self.window().symbols()) {
            self.next_window();
        }
        passed
    }

    /// Adds up to `most` blocks to the sums, so that a long window holds up no other channel.
    fn encode(&mut self, most: u64, layout: &Layout, blocks: &mut dyn Blocks) {
        while self.windows.len() < self.depth && !self.holds_whole_stripe() {
            self.windows.push_back(Encoding::new(self.following()));
        }
        let (mut to_add, mut to_read) = (most, MAX_READS);
        for encoding in self.windows.iter_mut().filter(|encoding| !encoding.sums.is_complete()) {
            to_add -= encoding.add_arrived(to_add);
            to_read = to_read.saturating_sub(encoding.read(to_read, layout, blocks));
        }
    }

    fn seal_next(&mut self, turn: &mut Turn<'_>, packet: &mut [u8]) -> Option<()> {
        let is_ready = |sender: &Self| sender.windows[0].sums.is_complete();
        let is_owed = is_ready(self) && self.next < self.window().parity_symbols();
        if self.progress >= self.window().symbols().into() && !is_owed {
            self.next_window();
        }
        if !is_ready(self) || self.next >= due(self.window(), self.progress) {
            return None;
        }
        self.sealer.take_if(|sealer| sealer.key().sequence != turn.epoch.sequence);
        let sealer = self.sealer.get_or_insert_with(|| {
            let protection = self.companion.protection();
            let sealer = CompanionSealer::new(&self.descriptor, protection, turn.epoch);
            turn.output.key_in_use(sealer.key().clone());
            sealer
        });
        sealer.seal(&self.windows[0].sums, self.next, packet);
        self.next += 1;
        Some(())
    }

    fn next_window(&mut self) {
        (self.progress, self.next) = (self.progress - u64::from(self.window().symbols()), 0);
        // A short stripe's parity is the same on every lap.
        if self.holds_whole_stripe() && !self.windows[0].has_failed() {
            return self.windows.rotate_left(1);
        }
        self.windows.push_back(Encoding::new(self.following()));
        self.windows.pop_front();
    }

    fn window(&self) -> &Window {
        self.windows[0].sums.window()
    }

    fn following(&self) -> Window {
        self.companion.window_after(self.windows.back().expect("there is always one").sums.window())
    }

    fn holds_whole_stripe(&self) -> bool {
        self.following() == *self.window()
    }
}

impl Encoding {
    fn new(window: Window) -> Self {
        Self {
            sums: ParitySums::new(window),
            reads: VecDeque::new(),
            unread: window.blocks().start,
        }
    }

    /// Whether a block could not be read. The window then goes without parity on this lap.
    fn has_failed(&self) -> bool {
        self.reads.is_empty()
            && self.unread == self.sums.window().blocks().end
            && !self.sums.is_complete()
    }

    /// Adds up to `most` of the blocks that have been read, and returns how many.
    fn add_arrived(&mut self, most: u64) -> u64 {
        let mut added = 0;
        while added < most
            && let Some(Poll::Ready(block)) = self.reads.front().map(Read::poll)
        {
            block.inspect(|ready| self.sums.add(ready.block()));
            self.reads.pop_front();
            added += 1;
        }
        added
    }

    /// Keeps up to `most` reads under way, and returns how many are.
    fn read(&mut self, most: usize, layout: &Layout, blocks: &mut dyn Blocks) -> usize {
        while self.reads.len() < most && self.unread < self.sums.window().blocks().end {
            self.reads.push_back(blocks.read_block(layout, self.unread, 0));
            self.unread += 1;
        }
        self.reads.len()
    }
}

/// How many of a window's parity symbols should have gone when the channel is this far into it.
fn due(window: &Window, progress: u64) -> u32 {
    let parity = u64::from(window.parity_symbols());
    (1 + progress * parity / u64::from(window.symbols())).min(parity) as u32
}

/// A block's own parity counts as its last source symbol.
fn place_of(descriptor: &Descriptor, number: u64) -> u64 {
    let (layout, (block, symbol)) = (descriptor.layout(), descriptor.numbering().locate(number));
    u64::from(block - descriptor.stripe().first_block) * symbols_in_block(layout)
        + u64::from(symbol).min(layout.source_symbols(block) as u64 - 1)
}

fn symbols_in_block(layout: &Layout) -> u64 {
    layout.source_symbols(0) as u64
}
