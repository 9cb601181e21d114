//! Sends one channel: chooses packet numbers, and when each goes.
//!
//! The packet rate never changes. Parity and repair take their turn within it, so a console
//! that has filled its line with channels is never sent more than it planned for.

use std::collections::VecDeque;
use std::time::Duration;

use crate::channel_map::ChannelMap;
use crate::{Air, Blocks};
use tidecast_wire::catalogue::Epoch;
use tidecast_wire::ids::{BlockIndex, ChannelIndex};
use tidecast_wire::numbering::{Numbering, USABLE_SYMBOLS};
use tidecast_wire::pacer::{Pacer, time_to_send};
use tidecast_wire::packet::{ReadyBlock, Sealer};
use tidecast_wire::time::Time;

/// Time lost to a late thread is made up to this much, which is half of a usual line's buffer.
const CATCH_UP: Duration = Duration::from_millis(25);
/// Every so many packets, two go back to back, so that consoles can time their lines.
const PAIR_EVERY: u64 = 8;
/// At most one packet in this many is repair.
const REPAIR_EVERY: u64 = 3;
/// How long after a block has passed its members may still ask for parity.
const REPAIR_WINDOW: Duration = Duration::from_secs(4);
/// How long to wait for a bad block to be healed before passing over it.
const HEAL_WAIT: Duration = Duration::from_millis(250);

pub(super) struct Carousel {
    channel: ChannelIndex,
    numbering: Numbering,
    interval: Duration,
    pacer: Pacer,
    next: u64,
    /// Packets sent so far.
    count: u64,
    sealer: Option<(u64, Sealer)>,
    current: Option<ReadyBlock>,
    unreadable_since: Option<Time>,
    passed: VecDeque<Passed>,
    /// Slots with parity owed, oldest first.
    owed: VecDeque<u64>,
}

/// A block that went by lately.
struct Passed {
    slot: u64,
    at: Time,
    /// The first symbol not sent.
    sent: u8,
    /// The first symbol that too few members need.
    wanted: u8,
    /// How many members need symbols up to each number.
    needs: Vec<(u8, u32)>,
}

/// What one call to [`Carousel::transmit`] works with.
pub(super) struct Turn<'a> {
    pub now: Time,
    pub channel_map: &'a ChannelMap,
    pub epoch: &'a Epoch,
    pub parity: u8,
    pub blocks: &'a mut dyn Blocks,
    pub air: &'a mut dyn Air,
}

impl Carousel {
    pub fn new(now: Time, channel_map: &ChannelMap, channel: ChannelIndex, next: u64) -> Self {
        let rate_bps = channel_map.title.stripes[usize::from(channel)].rate_bps;
        let mut pacer = Pacer::default();
        pacer.spend(now, Duration::ZERO, Duration::ZERO);
        Self {
            channel,
            numbering: channel_map.descriptor(channel).numbering(),
            interval: time_to_send(channel_map.title.layout.packet_bits(), rate_bps),
            pacer,
            next,
            count: 0,
            sealer: None,
            current: None,
            unreadable_since: None,
            passed: VecDeque::new(),
            owed: VecDeque::new(),
        }
    }

    /// The number that a standby should resume from.
    pub fn next(&self) -> u64 {
        self.next
    }

    pub fn due(&self) -> Time {
        self.pacer.free_at()
    }

    /// Notes that `count` more members need parity up to `number`, and owes them as much of it
    /// as at least `threshold` members need.
    pub fn note_shortfall(&mut self, number: u64, count: u32, threshold: u32) {
        let (slot, symbol) = (Numbering::slot(number), Numbering::symbol(number));
        let Some(passed) = self.passed.iter_mut().rev().find(|passed| passed.slot == slot) else {
            return;
        };
        if symbol < passed.wanted || usize::from(symbol) >= USABLE_SYMBOLS {
            return;
        }
        match passed.needs.binary_search_by_key(&symbol, |need| need.0) {
            Ok(found) => passed.needs[found].1 = passed.needs[found].1.saturating_add(count),
            Err(place) => passed.needs.insert(place, (symbol, count)),
        }
        let mut members = 0u32;
        let enough = passed.needs.iter().rev().find(|(_, count)| {
            members = members.saturating_add(*count);
            members >= threshold
        });
        if let Some(&(last, _)) = enough.filter(|(last, _)| *last >= passed.wanted) {
            if passed.wanted == passed.sent {
                self.owed.push_back(slot);
            }
            passed.wanted = last + 1;
        }
    }

    /// Seals the packets that are due into `buffer`, and returns the bytes of all and of repair.
    pub fn transmit(&mut self, turn: &mut Turn<'_>, buffer: &mut [u8]) -> (usize, usize) {
        let packet_len = turn.channel_map.title.layout.packet_len();
        let (mut sealed, mut repair) = (0, 0);
        for packet in buffer.chunks_exact_mut(packet_len) {
            let paired = sealed > 0 && self.count % PAIR_EVERY == 1;
            if self.due() > turn.now && !paired {
                break;
            }
            self.use_epoch(turn);
            self.pacer.spend(turn.now, self.interval, CATCH_UP);
            if self.count.is_multiple_of(REPAIR_EVERY) && self.seal_repair(turn, packet).is_some() {
                repair += packet_len;
            } else if self.seal_in_turn(turn, packet).is_none() {
                break;
            }
            self.count += 1;
            sealed += packet_len;
        }
        (sealed, repair)
    }

    /// Switches to the epoch's key, and to its range of packet numbers.
    fn use_epoch(&mut self, turn: &mut Turn<'_>) {
        let sequence = turn.epoch.sequence;
        if self.sealer.as_ref().is_some_and(|(in_use, _)| *in_use == sequence) {
            return;
        }
        let descriptor = turn.channel_map.descriptor(self.channel);
        turn.air.key_in_use(descriptor.key(turn.epoch));
        self.sealer = Some((sequence, Sealer::new(descriptor, turn.epoch)));
        self.next = self.within_epoch(self.next, sequence);
    }

    /// The number itself if it is the epoch's, or else the epoch's first for the same symbol.
    fn within_epoch(&self, number: u64, sequence: u64) -> u64 {
        let laps = self.numbering.first_lap(sequence)..self.numbering.first_lap(sequence + 1);
        if laps.contains(&self.numbering.lap(number)) {
            return number;
        }
        let (block, symbol) = self.numbering.locate(number);
        self.numbering.number(laps.start, block, symbol)
    }

    fn sealer(&self) -> &Sealer {
        &self.sealer.as_ref().expect("use_epoch made one").1
    }

    fn seal_repair(&mut self, turn: &mut Turn<'_>, packet: &mut [u8]) -> Option<()> {
        let slot = self.owed.pop_front()?;
        let passed = self.passed.iter_mut().find(|passed| passed.slot == slot)?;
        let number = Numbering::in_slot(slot, passed.sent);
        passed.sent += 1;
        if passed.sent < passed.wanted {
            self.owed.push_front(slot);
        }
        let block = turn.blocks.block(&turn.channel_map.title.layout, self.block_of(number))?;
        self.sealer().seal(self.within_epoch(number, turn.epoch.sequence), &block, packet);
        Some(())
    }

    fn seal_in_turn(&mut self, turn: &mut Turn<'_>, packet: &mut [u8]) -> Option<()> {
        let layout = &turn.channel_map.title.layout;
        let index = self.block_of(self.next);
        let symbols = (layout.source_symbols(index) + usize::from(turn.parity)).min(USABLE_SYMBOLS);
        if self.current.is_none() {
            self.current =
                turn.blocks.block(layout, index).map(|block| ReadyBlock::new(block, turn.parity));
        }
        let Some(block) = &self.current else {
            if turn.now - *self.unreadable_since.get_or_insert(turn.now) > HEAL_WAIT {
                self.pass(turn, symbols);
            }
            return None;
        };
        self.sealer().seal_ready(self.next, block, packet);
        self.next += 1;
        let sent = usize::from(Numbering::symbol(self.next));
        if sent >= symbols {
            self.pass(turn, sent);
        }
        Some(())
    }

    /// Moves to the next block. `sent` is the first symbol of this one that repair may use.
    fn pass(&mut self, turn: &Turn<'_>, sent: usize) {
        while self.passed.front().is_some_and(|passed| turn.now - passed.at > REPAIR_WINDOW) {
            self.passed.pop_front();
        }
        let (slot, sent) = (Numbering::slot(self.next), sent as u8);
        self.passed.push_back(Passed { slot, at: turn.now, sent, wanted: sent, needs: Vec::new() });
        self.next = self.within_epoch(Numbering::in_slot(slot + 1, 0), turn.epoch.sequence);
        self.current = None;
        self.unreadable_since = None;
    }

    fn block_of(&self, number: u64) -> BlockIndex {
        self.numbering.locate(number).0
    }
}
