//! The hash list and the blocks that one console is waiting for by unicast.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use tidecast_wire::code::{Detail, HashList};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::message::{LEAST_ALLOWED_BPS, MAX_FETCHES, Notice, ToConsole};
use tidecast_wire::pacer::{Pacer, time_to_send};
use tidecast_wire::proof::{Node, ProvenBlock};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::relay::relayed_len;
use tidecast_wire::studio::CopyId;
use tidecast_wire::time::Time;

use super::connections::Tell;
use crate::base::blocks::{Blocks, Read};
use crate::base::tuning::{
    ENOUGH_COPIES, HASHES_BESIDE_CHANNEL, LEAST_UNICAST_BPS, MOST_COPIES, QUANTUM, READ_AHEAD,
    SMALL_FETCH_BLOCKS, SMALL_FETCH_BYTES,
};
use crate::links::Class;

/// A turn's bytes: what fills two packets, and what fills one batched send.
const TURN_BYTES: RangeInclusive<usize> = 2560..=57_344;

/// The unicast of a console whose join was refused for want of CPU. More would keep its shard short.
const RATIONED_BPS: u64 = 1_000_000;

pub(super) struct Fetches {
    copy: CopyId,
    hashes: Option<Hashes>,
    /// Each block, and its read if it was not in memory.
    blocks: VecDeque<(BlockIndex, Option<Read<Arc<ProvenBlock>>>)>,
    /// How many bytes of the first block have gone.
    offset: usize,
    /// Whether its last turn finished a block, after which it makes way for others.
    has_finished_one: bool,
    /// Whether it shortens proofs, as a relay does, and if so the last block that has gone whole.
    pub shortens_proofs: bool,
    last: Option<BlockIndex>,
    /// The rate that the console has asked for, and the least at which the hash list goes unless
    /// the console has capped that.
    allowed_bps: u64,
    slowest_line_bps: u64,
    hash_cap_bps: u64,
    /// Whether it is kept to [`RATIONED_BPS`].
    pub is_rationed: bool,
    /// The rate of the layers that it is on.
    pub channel_bps: u64,
    /// Bytes sent on this connection, and in about the last [`READ_AHEAD`], as of when.
    sent: u64,
    recent: (f64, Time),
    pacer: Pacer,
    /// How late its next turn may be. Turns grow to cover that, or its rate would fall.
    pub delay: Duration,
}

/// The hash list, or its outline, as it is being sent.
struct Hashes {
    detail: Detail,
    unsent: Range<u32>,
    /// The read of the list, once that has begun.
    read: Option<Read<Arc<HashList>>>,
}

/// What one turn sent.
#[derive(Default)]
pub(super) struct Served {
    pub hash_bytes: usize,
    pub block_bytes: usize,
    /// Whether it stopped at a read that has not finished.
    pub is_waiting: bool,
}

/// What so many bytes of a stream take as IP packets.
pub(super) fn wire_bits(bytes: usize) -> u64 {
    bytes as u64 * 8 * 21 / 20
}

/// How many of the bits that a connection sends have been booked.
#[derive(Default)]
pub(super) struct PaidBits(u64);

impl PaidBits {
    /// The bits to book for a turn of so many bytes. What the connection has sent beyond its bookings
    /// is mostly repeats, and is booked with them.
    pub fn book(&mut self, bytes: usize, sent_bits: u64) -> u64 {
        let (bits, unpaid_bits) = (wire_bits(bytes), sent_bits.saturating_sub(self.0));
        self.0 += bits + unpaid_bits;
        bits + unpaid_bits.min(bits)
    }
}

impl Fetches {
    pub fn new(copy: CopyId, slowest_line_bps: u64) -> Self {
        let (hashes, blocks, offset, channel_bps, sent, recent, pacer) = Default::default();
        let allowed_bps = slowest_line_bps;
        Self {
            copy,
            shortens_proofs: false,
            has_finished_one: false,
            last: None,
            hashes,
            blocks,
            offset,
            allowed_bps,
            slowest_line_bps,
            hash_cap_bps: u64::MAX,
            is_rationed: false,
            channel_bps,
            sent,
            recent,
            pacer,
            delay: Duration::ZERO,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.hashes.is_none() && self.blocks.is_empty()
    }

    /// The blocks that are on order, in the order in which they are sent.
    pub fn blocks(&self) -> impl Iterator<Item = BlockIndex> {
        self.blocks.iter().map(|(block, _)| *block)
    }

    /// When the console's own rate allows its next turn.
    pub fn due(&self) -> Time {
        self.pacer.free_at()
    }

    /// Whether it has begun to read or send a block, and finished none in its last turn.
    pub fn is_mid_block(&self) -> bool {
        let has_begun = |(_, read): &(_, Option<_>)| self.offset > 0 || read.is_some();
        !self.has_finished_one && self.blocks.front().is_some_and(has_begun)
    }

    pub fn class(&self) -> Class {
        let (bytes, share) = SMALL_FETCH_BYTES;
        let is_small = (self.hashes.is_some() || self.blocks.len() <= SMALL_FETCH_BLOCKS)
            && self.sent < bytes + (share * self.copy.layout.length() as f64) as u64;
        if is_small { Class::Prompt } else { Class::Bulk }
    }

    /// The rate at which it is served, if its links have room.
    pub fn rate_bps(&self) -> u64 {
        let rate_bps = match self.hashes {
            None => self.allowed_bps,
            Some(_) if self.channel_bps > 0 && self.blocks.is_empty() => {
                let beside_bps = (self.channel_bps as f64 * HASHES_BESIDE_CHANNEL) as u64;
                beside_bps.max(LEAST_UNICAST_BPS).min(self.hash_cap_bps)
            }
            Some(_) => self.allowed_bps.max(self.slowest_line_bps).min(self.hash_cap_bps),
        };
        let rate_bps = if self.is_rationed { rate_bps.min(RATIONED_BPS) } else { rate_bps };
        let block = self.copy.layout.proven_len(0);
        let trickle_bps = rate_bps.min(wire_bits(block) / MOST_COPIES.1.as_secs());
        match self.sent as f64 / (block as f64 * f64::from(self.copy.layout.blocks() + 1)) {
            copies if copies < ENOUGH_COPIES.0 => rate_bps,
            copies if copies < MOST_COPIES.0 => {
                trickle_bps.max((rate_bps as f64 * ENOUGH_COPIES.1) as u64)
            }
            _ => trickle_bps,
        }
    }

    /// Sets the rate that the console asks for.
    pub fn allow(&mut self, now: Time, bps: u64) {
        self.change_rate(now, |it| it.allowed_bps = bps.max(LEAST_ALLOWED_BPS));
    }

    pub fn cap_hashes(&mut self, now: Time, bps: u64) {
        self.change_rate(now, |it| it.hash_cap_bps = bps.max(LEAST_ALLOWED_BPS));
    }

    /// A higher rate also shortens the wait for its next turn.
    fn change_rate(&mut self, now: Time, change: impl FnOnce(&mut Self)) {
        let before_bps = self.rate_bps();
        change(self);
        if self.pacer.free_at() > now {
            let wait = std::mem::take(&mut self.pacer).free_at() - now;
            let share = before_bps as f64 / self.rate_bps().max(before_bps).max(1) as f64;
            self.pacer.spend(now, wait.mul_f64(share), Duration::ZERO);
        }
    }

    /// Queues the hash list or its outline from a node on, in place of any earlier request for either.
    pub fn push_hashes(&mut self, from: u32, detail: Detail) {
        let unsent = from..detail.len_of(&self.copy.layout) as u32;
        self.hashes = (!unsent.is_empty()).then_some(Hashes { detail, unsent, read: None });
    }

    pub fn cancel_hashes(&mut self) {
        self.hashes = None;
    }

    /// Queues the blocks of a fetch, and says which are too many.
    pub fn push_all(&mut self, blocks: Vec<BlockIndex>, tell: Tell<'_>) -> Result<(), Refusal> {
        for block in blocks {
            if block >= self.copy.layout.blocks() {
                return Err(Refusal::Misbehaved);
            } else if self.blocks.len() < MAX_FETCHES {
                self.blocks.push_back((block, None));
            } else {
                tell(ToConsole::Own(Notice::Unavailable(block)));
            }
        }
        Ok(())
    }

    pub fn cancel(&mut self) {
        (self.blocks, self.offset) = Default::default();
    }

    /// The bytes that it is sent at once, if its links give each console no more than `fair_bps`.
    pub fn quantum(&self, fair_bps: u64) -> usize {
        let bytes =
            self.rate_bps().min(fair_bps) as f64 * (QUANTUM + self.delay).as_secs_f64() / 8.0;
        let blocks = self.blocks.iter().take(TURN_BYTES.end() / self.copy.layout.block_size() + 2);
        let waiting = self.hashes.as_ref().map_or(0, |it| it.unsent.len()) * size_of::<Node>()
            + blocks.map(|(block, _)| self.copy.layout.proven_len(*block)).sum::<usize>();
        (bytes as usize).clamp(*TURN_BYTES.start(), *TURN_BYTES.end()).min(waiting - self.offset)
    }

    /// Sends up to so many bytes, as far as they have been read.
    pub fn serve(
        &mut self,
        now: Time,
        bytes: usize,
        store: &mut dyn Blocks,
        send: Tell<'_>,
    ) -> Served {
        let (rate_bps, mut served) = (self.rate_bps(), Served::default());
        let age = (now - self.recent.1).div_duration_f64(READ_AHEAD);
        self.recent = (self.recent.0 * (-age).exp(), now);
        self.serve_hashes(bytes, store, &mut served, send);
        let left = bytes.saturating_sub(served.hash_bytes);
        let blocks = self.blocks.len();
        let unavailable = match self.hashes {
            None => self.serve_blocks(left, store, &mut served, send),
            Some(_) => false,
        };
        self.has_finished_one = self.blocks.len() < blocks;
        let sent = served.hash_bytes + served.block_bytes;
        self.sent += sent as u64;
        self.recent.0 += sent as f64;
        // Word of an unreadable block is paced as a turn is, but brings the console no nearer a copy.
        let paced = if unavailable { bytes } else { sent };
        // Both a turn and its booking can be late.
        let burst = QUANTUM + 2 * self.delay;
        self.pacer.spend(now, time_to_send(wire_bits(paced), rate_bps), burst);
        if self.blocks.is_empty() {
            self.blocks.shrink_to_fit();
        }
        served
    }

    fn serve_hashes(
        &mut self,
        bytes: usize,
        store: &mut dyn Blocks,
        served: &mut Served,
        send: Tell<'_>,
    ) {
        let Some(Hashes { detail, unsent, read }) = &mut self.hashes else { return };
        match read.get_or_insert_with(|| store.read_hashes(&self.copy)).poll() {
            Poll::Ready(Some(list)) => {
                let rest = &list.nodes_in(*detail)[unsent.start as usize..];
                let piece = &rest[..rest.len().min(bytes.div_ceil(size_of::<Node>()))];
                send(ToConsole::Hashes { first: unsent.start, bytes: piece.as_flattened() });
                served.hash_bytes = size_of_val(piece);
                unsent.start += piece.len() as u32;
                if piece.len() == rest.len() {
                    self.hashes = None;
                }
            }
            // The store is mending it, and a later read will work.
            Poll::Ready(None) => (*read, served.is_waiting) = (None, true),
            Poll::Pending => served.is_waiting = true,
        }
    }

    /// Returns whether it stopped at a block that can't be read.
    fn serve_blocks(
        &mut self,
        bytes: usize,
        store: &mut dyn Blocks,
        served: &mut Served,
        send: Tell<'_>,
    ) -> bool {
        let mut has_read_ahead = false;
        while served.block_bytes < bytes
            && let Some(&(block, ref read)) = self.blocks.front()
        {
            let length = relayed_len(&self.copy.layout, block, self.last);
            let range = self.offset..length.min(self.offset + bytes - served.block_bytes);
            let piece = match read.as_ref().map(Read::poll) {
                None => store.cached_piece(&self.copy, block, range.clone()),
                Some(_) if !has_read_ahead => None,
                Some(Poll::Ready(Some(proven))) => Some(&proven.bytes()[range.clone()]),
                Some(Poll::Ready(None)) => {
                    send(ToConsole::Own(Notice::Unavailable(block)));
                    self.blocks.pop_front();
                    self.offset = 0;
                    return true;
                }
                Some(Poll::Pending) => {
                    served.is_waiting = true;
                    break;
                }
            };
            let Some(piece) = piece else {
                self.start_reads(bytes + self.recent.0 as usize, store);
                has_read_ahead = true;
                continue;
            };
            send(ToConsole::Block { block, offset: range.start as u32, bytes: piece });
            served.block_bytes += range.len();
            self.offset = range.end % length;
            if self.offset == 0 {
                self.blocks.pop_front();
                self.last = self.shortens_proofs.then_some(block);
            }
        }
        false
    }

    /// Starts to read the first block, and those others of the next `bytes` that are not in memory.
    fn start_reads(&mut self, bytes: usize, store: &mut dyn Blocks) {
        let count = (self.offset + bytes).div_ceil(self.copy.layout.block_size());
        for (place, (block, read)) in self.blocks.iter_mut().enumerate().take(count) {
            if read.is_none()
                && (place == 0 || store.cached_piece(&self.copy, *block, 0..1).is_none())
            {
                *read = Some(store.read_block(&self.copy, *block));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidecast_wire::ids::ObjectId;
    use tidecast_wire::layout::Layout;

    use super::*;

    #[test]
    fn neither_blocks_nor_the_hash_list_go_faster_than_a_console_asks() {
        for channel_bps in [0, 50_000_000] {
            let layout = Layout::new(ObjectId([0; 32]), 1 << 30, 18).unwrap();
            let mut fetches =
                Fetches { channel_bps, ..Fetches::new(CopyId::common(layout), 25_000_000) };
            fetches.allow(Time::default(), 5000);
            fetches.cap_hashes(Time::default(), 8000);
            assert_eq!(fetches.rate_bps(), 5000);
            fetches.push_hashes(0, Detail::Spans);
            assert_eq!(fetches.rate_bps(), 8000);
        }
    }

    #[test]
    fn repeats_are_booked_with_the_next_turn() {
        let (mut paid, turn) = (PaidBits::default(), wire_bits(10_000));
        let booked = [0, turn + 500, 2 * turn + 500].map(|sent_bits| paid.book(10_000, sent_bits));
        assert_eq!(booked, [turn, turn + 500, turn]);
    }
}
