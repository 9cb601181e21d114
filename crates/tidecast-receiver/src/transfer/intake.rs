//! Takes in channel packets, fetched blocks and the hash list.

use tidecast_wire::code::ReceivedRow;
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::IP_UDP_OVERHEAD;
use tidecast_wire::packet::SkipNotice;
use tidecast_wire::time::Time;

use super::Transfer;
use crate::blocks::Source;
use crate::edge_fault::EdgeFault;
use crate::event::Event;
use crate::membership::{Channel, Heard, Listener};
use crate::outbox::{Outbox, Output};

/// Rows whose buffers are kept for later ones. A fast line's come some hundreds at a time.
const SPARE_ROWS: usize = 512;

impl Transfer {
    /// Counts a datagram against the line.
    pub fn count(&mut self, datagram: &[u8]) {
        self.account.bits += 8 * (datagram.len() + IP_UDP_OVERHEAD) as u64;
    }

    /// Takes in a channel packet, and returns whether it could be read.
    pub fn hear_channel(&mut self, at: Time, packet: &mut [u8], outbox: &mut Outbox) -> Option<()> {
        self.count(packet);
        self.membership.read_delay.latest = at;
        let is_copy = self.listen(at, outbox, |channel, mut listener| {
            channel.hear(at, packet, &mut listener)
        })??;
        *if is_copy { &mut self.account.copies } else { &mut self.account.channel_packets } += 1;
        let joined_bps = || self.membership.granted().map_or(0.0, Channel::joined_bps);
        let packets_a_second = || joined_bps() / self.layout.packet_bits() as f64;
        self.pauses.note_packet(at, self.monitor.last_queue, packets_a_second);
        Some(())
    }

    /// Takes in that a sender or a repeater has skipped packets.
    pub fn hear_notice(&mut self, at: Time, notice: SkipNotice) {
        let Some(channel) = self.membership.granted_mut() else { return };
        if let Some(flowing_since) = channel.hear_notice(at, notice) {
            let packets_a_second = channel.joined_bps() / self.layout.packet_bits() as f64;
            let pause = self.pauses.note_notice(at, flowing_since, packets_a_second);
            if !pause.is_empty() {
                self.breaker
                    .note_skipped(packets_a_second * (pause.end - pause.start).as_secs_f64());
                self.monitor.note_pause(pause);
            }
            self.membership.read_delay.latest = at;
        }
    }

    pub fn hear_block(
        &mut self,
        now: Time,
        place: (Source, BlockIndex, u32),
        piece: &[u8],
        outbox: &mut Outbox,
    ) -> Result<(), EdgeFault> {
        self.account.unicast_bytes += piece.len() as u64;
        let block = self.fetches.hear_block(now, place, piece, &self.ledger)?;
        if let Some(block) = block.filter(|block| self.ledger.needs(block.index())) {
            self.ledger.add_block(block.index());
            outbox.push(Output::Block(block));
            self.note_progress(now, outbox);
            self.hurry();
        }
        Ok(())
    }

    pub fn hear_hashes(
        &mut self,
        first: u32,
        piece: &[u8],
        outbox: &mut Outbox,
    ) -> Result<(), EdgeFault> {
        self.account.hash_bytes += piece.len() as u64;
        if let Some(list) = self.fetches.hear_hashes(first, piece)? {
            outbox.push(Output::Hashes(list));
            self.hurry();
        }
        Ok(())
    }

    pub fn recycle_row(&mut self, row: ReceivedRow) {
        if self.spare_rows.len() < SPARE_ROWS {
            self.spare_rows.push(row.bytes);
        }
    }

    pub fn note_progress(&mut self, now: Time, outbox: &mut Outbox) {
        self.last_progress = self.last_progress.max(now);
        outbox.event(Event::Progress(self.progress()));
    }

    /// Lets `read` have the channel, and takes in what it hears.
    pub(super) fn listen<T>(
        &mut self,
        now: Time,
        outbox: &mut Outbox,
        read: impl FnOnce(&mut Channel, &mut dyn Listener) -> T,
    ) -> Option<T> {
        let (channel, mut has_gained) = (self.membership.granted_mut()?, false);
        let result = read(channel, &mut |heard: Heard<'_>| match heard {
            Heard::Arrival(arrival) => {
                self.account.lost = (self.account.lost + arrival.advance).saturating_sub(1);
                self.breaker.note_packet(arrival.lateness);
                self.monitor.note(arrival);
            }
            Heard::Row(row) if self.ledger.add_row(row) => {
                has_gained = true;
                self.ledger.trim(row);
                let spare = self.spare_rows.pop().unwrap_or_default();
                let bytes = std::mem::replace(&mut row.bytes, spare);
                outbox.push(Output::Row(ReceivedRow { bytes, ..*row }));
            }
            Heard::Row(_) => {}
            Heard::Forgery => self.monitor.forget(),
        });
        if has_gained {
            self.note_progress(now, outbox);
        }
        Some(result)
    }
}
