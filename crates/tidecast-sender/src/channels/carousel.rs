//! Sends one channel: chooses packet numbers, and when each goes.
//!
//! The packet rate never changes. Parity and repair take their turn within it, so a console
//! that has filled its line with channels is never sent more than it planned for.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use super::companion_sender::CompanionSender;
use super::fitness::Missed;
use super::read_ahead::ReadAhead;
use super::repair_queue::RepairQueue;
use super::transmitter::{ChannelOutput, Transmitter};
use crate::channel_map::ChannelMap;
use crate::{Blocks, Read};
use tidecast_wire::catalogue::Epoch;
use tidecast_wire::companion::Protection;
use tidecast_wire::ids::{BlockIndex, ChannelIndex};
use tidecast_wire::numbering::{Numbering, USABLE_SYMBOLS};
use tidecast_wire::pacer::time_to_send;
use tidecast_wire::packet::{ReadyBlock, Sealer};
use tidecast_wire::time::Time;

/// Time lost to a late thread is made up to this much, which is half of a usual line's buffer.
pub(super) const CATCH_UP: Duration = Duration::from_millis(25);
/// Every so many packets, two go back to back, so that consoles can time their lines.
const PAIR_EVERY: u64 = 8;
/// At most one packet in this many is repair.
const REPAIR_EVERY: u64 = 3;
/// How long to wait for a bad block to be healed before passing over it.
const HEAL_WAIT: Duration = Duration::from_millis(250);

pub(super) struct Carousel {
    channel_map: Arc<ChannelMap>,
    channel: ChannelIndex,
    numbering: Numbering,
    /// Parity symbols to send with every block.
    pub parity: u8,
    /// The time between packets.
    pub interval: Duration,
    /// When the next packet should leave, once the channel has begun.
    scheduled: Option<Time>,
    /// Whether the last burst ended for want of a block.
    starved: bool,
    next: u64,
    /// Packets sent so far.
    count: u64,
    sealer: Option<(u64, Sealer)>,
    current: Option<ReadyBlock>,
    read_ahead: ReadAhead,
    unreadable_since: Option<Time>,
    pub repairs: RepairQueue,
    /// The slot that is being repaired, and its block.
    repairing: Option<(u64, Read<ReadyBlock>)>,
    /// Those that are wanted, in the order of [`Protection::ALL`].
    companions: [Option<CompanionSender>; Protection::ALL.len()],
}

/// What one call to [`Carousel::seal_burst`] works with.
pub(super) struct Turn<'a> {
    pub now: Time,
    /// The most of a channel that may leave at once.
    pub longest_burst: Duration,
    pub epoch: &'a Epoch,
    pub blocks: &'a mut dyn Blocks,
    pub output: &'a mut dyn ChannelOutput,
}

/// Packets that are sealed and ready to leave together.
#[derive(Default)]
pub(super) struct Burst {
    pub packets: usize,
    /// How many of them are repair.
    pub repair: usize,
    /// The part of the channel's schedule that was given up before them.
    pub missed: Missed,
}

impl Carousel {
    pub fn new(channel_map: Arc<ChannelMap>, channel: ChannelIndex, next: u64, parity: u8) -> Self {
        let descriptor = channel_map.descriptor(channel);
        let interval =
            time_to_send(descriptor.layout().packet_bits(), descriptor.stripe().rate_bps);
        Self {
            numbering: descriptor.numbering(),
            interval,
            read_ahead: ReadAhead::new(channel_map.title.layout, *descriptor.stripe()),
            channel_map,
            channel,
            parity,
            scheduled: None,
            starved: false,
            next,
            count: 0,
            sealer: None,
            current: None,
            unreadable_since: None,
            repairs: RepairQueue::new(interval),
            repairing: None,
            companions: Default::default(),
        }
    }

    /// Keeps to the schedule of the channel's last sender, whose next packet was due then.
    pub fn continue_from(&mut self, due: Time) {
        self.scheduled = Some(due);
    }

    /// The number that a standby should resume from.
    pub fn next(&self) -> u64 {
        self.next
    }

    /// When it next has a burst, after one at `now`.
    pub fn due(&self, now: Time) -> Time {
        match self.scheduled {
            Some(scheduled) if self.starved => scheduled.max(now + Transmitter::BURST),
            Some(scheduled) => scheduled,
            None => now + CATCH_UP,
        }
    }

    pub fn rate_bps(&self) -> u64 {
        self.channel_map.descriptor(self.channel).stripe().rate_bps
    }

    pub fn group(&self, source: IpAddr) -> SocketAddr {
        self.channel_map.group(self.channel, source)
    }

    pub fn packet_len(&self) -> usize {
        self.channel_map.title.layout.packet_len()
    }

    /// Starts and stops companions.
    pub fn protect(&mut self, is_wanted: impl Fn(Protection) -> bool) {
        let descriptor = self.channel_map.descriptor(self.channel);
        for (companion, protection) in self.companions.iter_mut().zip(Protection::ALL) {
            if is_wanted(protection) != companion.is_some() {
                *companion = is_wanted(protection)
                    .then(|| CompanionSender::new(descriptor, protection, self.next));
            }
        }
    }

    /// The companions that it is sending.
    pub fn protections(&self) -> impl Iterator<Item = Protection> + use<> {
        let sending = self.companions.each_ref().map(Option::is_some);
        Protection::ALL.into_iter().filter(move |protection| sending[protection.index()])
    }

    /// Seals what a companion owes for the channel's packets so far, and returns how many that is.
    pub fn seal_companion(
        &mut self,
        protection: Protection,
        turn: &mut Turn<'_>,
        buffer: &mut [u8],
    ) -> usize {
        let companion = self.companions[protection.index()].as_mut();
        companion.map_or(0, |companion| companion.seal_burst(self.next, turn, buffer))
    }

    /// Seals the packets that are due into `buffer`, up to the longest burst.
    pub fn seal_burst(&mut self, turn: &mut Turn<'_>, buffer: &mut [u8]) -> Burst {
        let mut burst = Burst::default();
        let planned = self.scheduled.unwrap_or(turn.now);
        let first = planned.max(turn.now - CATCH_UP);
        let missed = &mut burst.missed;
        *(if self.starved { &mut missed.starved } else { &mut missed.stalled }) = first - planned;
        let (mut scheduled, last) = (first, turn.now.min(first + turn.longest_burst));
        self.starved = false;
        for packet in buffer.chunks_exact_mut(self.packet_len()) {
            let paired = burst.packets > 0 && self.count % PAIR_EVERY == 1;
            if scheduled > last && !paired {
                break;
            }
            self.use_epoch(turn);
            if self.count.is_multiple_of(REPAIR_EVERY) && self.seal_repair(turn, packet).is_some() {
                burst.repair += 1;
            } else if self.seal_in_turn(turn, packet).is_none() {
                self.starved = true;
                break;
            }
            scheduled += self.interval;
            self.count += 1;
            burst.packets += 1;
        }
        self.scheduled = Some(scheduled);
        burst
    }

    /// Switches to the epoch's key, and to its range of packet numbers.
    fn use_epoch(&mut self, turn: &mut Turn<'_>) {
        let sequence = turn.epoch.sequence;
        if self.sealer.as_ref().is_some_and(|(in_use, _)| *in_use == sequence) {
            return;
        }
        let descriptor = self.channel_map.descriptor(self.channel);
        turn.output.key_in_use(descriptor.key(turn.epoch));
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
        let slot = self.repairs.first_slot();
        if self.repairing.as_ref().map(|(repairing, _)| *repairing) != slot {
            let layout = &self.channel_map.title.layout;
            self.repairing = slot.map(|slot| {
                (slot, turn.blocks.read_block(layout, self.numbering.block_in(slot), 0))
            });
        }
        let Poll::Ready(block) = self.repairing.as_ref()?.1.poll() else { return None };
        let number = self.repairs.pop()?;
        self.sealer().seal_ready(self.within_epoch(number, turn.epoch.sequence), block?, packet);
        Some(())
    }

    fn seal_in_turn(&mut self, turn: &mut Turn<'_>, packet: &mut [u8]) -> Option<()> {
        let layout = &self.channel_map.title.layout;
        let index = self.block_of(self.next);
        let symbols = (layout.source_symbols(index) + usize::from(self.parity)).min(USABLE_SYMBOLS);
        if self.current.is_none() {
            let read = self.read_ahead.take(index, self.parity, turn.blocks);
            let Poll::Ready(block) = read else { return None };
            self.current = block;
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
        let slot = Numbering::slot(self.next);
        self.repairs.note_passed(turn.now, slot, sent as u8);
        self.next = self.within_epoch(Numbering::in_slot(slot + 1, 0), turn.epoch.sequence);
        self.current = None;
        self.unreadable_since = None;
    }

    fn block_of(&self, number: u64) -> BlockIndex {
        self.numbering.locate(number).0
    }
}
