//! Follows a joined channel round its stripe, and notices what went by unseen.
//!
//! Any member can forge a packet, so one packet moves the position no further than the time since
//! the last one allows, and a position that turns out wrong is simply taken anew.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use tidecast_wire::block_set::BlockSet;
use tidecast_wire::catalogue::Stripe;
use tidecast_wire::frame::Ack;
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::numbering::Numbering;
use tidecast_wire::time::Time;

/// A sender may be this far ahead of its pace, and a packet this far behind its place.
const SLACK: Duration = Duration::from_millis(40);
const SLACK_PACKETS: u64 = 4;
/// After this many packets in a row that fit nowhere, the position was wrong.
const STRAYS: u32 = 6;
/// A longer gap is an outage, which says nothing of congestion.
const OUTAGE: Duration = Duration::from_millis(250);

pub(crate) struct ChannelReceiver {
    pub joined: Time,
    /// How many groups the join made.
    pub groups: usize,
    pub last_heard: Option<Time>,
    /// The block in which the join took effect, and its first symbol seen, until a lap later.
    pub entry: Option<(BlockIndex, u8)>,
    pub numbering: Numbering,
    stripe: Stripe,
    /// Source symbols in a whole block, and in the stripe.
    per_block: u64,
    cycle: u64,
    packets_per_second: f64,
    packet_interval: Duration,
    head: Option<Head>,
    left_entry: bool,
    strays: u32,
    /// The parity that came right behind each of the last few blocks, the one now passing first.
    parity: [u8; 4],
    /// Slots proven since the last acknowledgement.
    proven: Vec<RangeInclusive<u64>>,
}

/// The furthest source symbol seen.
#[derive(Clone, Copy)]
struct Head {
    number: u64,
    place: u64,
    at: Time,
    /// Source symbols of its block that were seen, if the block was followed from its start.
    seen: Option<u64>,
}

/// What one packet showed.
#[derive(Default)]
pub(crate) struct Step {
    /// Whether the packet is of the block now passing, or of one just before.
    pub in_place: bool,
    /// Whether it is a source packet that fits nowhere, or whose number has just come.
    pub surplus: bool,
    /// Source packets that should have come by now, and that did, as signs of congestion.
    pub expected: u64,
    pub received: u64,
    /// Source packets that never came, outages included.
    pub missed: u64,
    /// Parity that other blocks had and these did not. Left out, it would seem to be delay.
    missed_parity: u64,
    /// The first slot that has now gone by, and how many have.
    pub passed: Option<(u64, u64)>,
    /// Source symbols that the first of them lost, if it was followed from its start.
    pub lost_in_first: Option<u64>,
}

impl Step {
    /// Packets that the sender has sent since the last one that came, this one included. It is zero
    /// for one that was overtaken, and `None` for one that the sender's pace has no place for.
    pub fn sent(&self) -> Option<u64> {
        let overtaken = self.received > self.expected;
        (!self.surplus).then_some(if overtaken { 0 } else { 1 + self.missed + self.missed_parity })
    }
}

impl ChannelReceiver {
    pub fn new(now: Time, layout: &Layout, stripe: &Stripe, groups: usize) -> Self {
        let per_block = layout.source_symbols(0) as u64;
        let in_last = layout.source_symbols(stripe.range().end - 1) as u64;
        let packets_per_second = stripe.rate_bps as f64 / layout.packet_bits() as f64;
        Self {
            joined: now,
            groups,
            last_heard: None,
            entry: None,
            numbering: Numbering::new(layout, stripe),
            stripe: *stripe,
            per_block,
            cycle: u64::from(stripe.blocks - 1) * per_block + in_last,
            packets_per_second,
            packet_interval: Duration::from_secs_f64(packets_per_second.recip().min(10.0)),
            head: None,
            left_entry: false,
            strays: 0,
            parity: [0; 4],
            proven: Vec::new(),
        }
    }

    pub fn packet_interval(&self) -> Duration {
        self.packet_interval
    }

    /// Blocks into the stripe at the last packet, and when that came.
    pub fn position(&self) -> Option<(f64, Time)> {
        self.head.map(|head| (head.place as f64 / self.per_block as f64, head.at))
    }

    /// The blocks that the channel has brought all that is wanted of, once it is at `position`,
    /// which counts on from [`Self::position`] without wrapping.
    pub fn finished_by(&self, position: f64) -> impl Iterator<Item = BlockIndex> + '_ {
        let from = self.position().map_or(0, |(from, _)| from as u32);
        (from..=position as u32).take(self.stripe.blocks as usize + 1).filter_map(move |place| {
            let block = self.stripe.first_block + place % self.stripe.blocks;
            let wanted = match self.entry.filter(|(entry, _)| *entry == block) {
                Some(_) if place == from && !self.left_entry => return None,
                Some((_, first_seen)) => f64::from(first_seen) / self.per_block as f64,
                None => 1.0,
            };
            (position >= f64::from(place) + wanted).then_some(block)
        })
    }

    /// The needed blocks that the channel will bring without a break, in up to two runs as it wraps.
    pub fn coming(&self, needed: &BlockSet) -> impl Iterator<Item = Range<BlockIndex>> + use<> {
        let Range { start, end } = self.stripe.range();
        let run = |from: BlockIndex, after| from..needed.next_absent_in(after..end).unwrap_or(end);
        let first = self.current().map_or(start..end, |block| run(block, block + 1));
        let wrapped = (first.end == end).then(|| run(start, start));
        [Some(first), wrapped].into_iter().flatten()
    }

    /// The block now passing.
    pub fn current(&self) -> Option<BlockIndex> {
        self.head.map(|head| self.numbering.locate(head.number).0)
    }

    /// The entry block and its slot, once the part that the join missed has come round.
    pub fn take_finished_entry(&mut self) -> Option<(BlockIndex, u64)> {
        let (head, (block, first_seen)) = (self.head?, self.entry?);
        let (now_in, symbol) = self.numbering.locate(head.number);
        let finished = self.left_entry && now_in == block && symbol >= first_seen;
        self.entry.take_if(|_| finished).map(|_| (block, Numbering::slot(head.number)))
    }

    pub fn note(&mut self, arrived: Time, number: u64, layout: &Layout) -> Step {
        self.last_heard = Some(arrived);
        let (block, symbol) = self.numbering.locate(number);
        if usize::from(symbol) >= layout.source_symbols(block) {
            let in_place = self.current() == Some(block);
            self.parity[0] = self.parity[0].saturating_add(in_place.into());
            return Step { in_place, ..Step::default() };
        }
        let place = u64::from(block - self.stripe.first_block) * self.per_block + u64::from(symbol);
        let fresh = Head { number, place, at: arrived, seen: None };
        let Some(head) = self.head.filter(|_| self.strays < STRAYS) else {
            (self.head, self.strays, self.left_entry) = (Some(fresh), 0, false);
            self.entry = (symbol > 0).then_some((block, symbol));
            return Step { in_place: true, ..Step::default() };
        };
        let packets_in = |span: Duration| (span.as_secs_f64() * self.packets_per_second) as u64;
        let gap = arrived - head.at;
        let ahead = (place + self.cycle - head.place - 1) % self.cycle + 1;
        let behind = self.cycle - ahead;
        let is_too_far = ahead > SLACK_PACKETS && ahead - SLACK_PACKETS > packets_in(gap + SLACK);
        if is_too_far || (behind < ahead && gap < SLACK) {
            let late = behind <= packets_in(SLACK) + SLACK_PACKETS;
            self.strays = if late { 0 } else { self.strays + 1 };
            let surplus = !late || behind == 0;
            let received = (!surplus).into();
            return Step { in_place: late, surplus, received, ..Step::default() };
        }

        let (head_block, head_symbol) = self.numbering.locate(head.number);
        let within = block == head_block && symbol > head_symbol;
        let seen = if within { head.seen.map(|seen| seen + 1) } else { Some(1) };
        (self.head, self.strays) = (Some(Head { seen, ..fresh }), 0);
        let outage = gap > OUTAGE && gap > self.packet_interval * 8;
        let expected = if outage { 1 } else { ahead };
        let mut step =
            Step { in_place: true, expected, received: 1, missed: ahead - 1, ..Step::default() };
        if !within {
            let blocks = self.stripe.blocks;
            let count = (block + blocks - head_block - 1) % blocks + 1;
            // The block that the join cut into is not short: the rest of it comes a lap later.
            let cut = self.entry.is_some() && !std::mem::replace(&mut self.left_entry, true);
            step.passed = Some((
                Numbering::slot(head.number) + u64::from(cut),
                u64::from(count) - u64::from(cut),
            ));
            let usual = self.parity.into_iter().max().unwrap_or_default();
            step.missed_parity = u64::from(count) * u64::from(usual) - u64::from(self.parity[0]);
            self.parity = [0, self.parity[0], self.parity[1], self.parity[2]];
            let sources = layout.source_symbols(head_block) as u64;
            step.lost_in_first = head.seen.map(|seen| sources.saturating_sub(seen));
        }
        step
    }

    /// A proven block acknowledges its whole slot.
    pub fn acknowledge(&mut self, number: u64) {
        let slot = Numbering::slot_numbers(Numbering::slot(number));
        let room = self.proven.len() < Ack::MAX_RANGES / 8;
        match self.proven.last_mut() {
            Some(last) if last.end() + 1 == *slot.start() => *last = *last.start()..=*slot.end(),
            _ if room => self.proven.push(slot),
            _ => {}
        }
    }

    pub fn take_acknowledgements(&mut self) -> Vec<RangeInclusive<u64>> {
        std::mem::take(&mut self.proven)
    }
}
