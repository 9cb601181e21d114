//! Takes in channel packets by whichever route they come, and passes on what is for repeaters.

use std::net::SocketAddr;

use tidecast_wire::packet::SkipNotice;
use tidecast_wire::reception::Obstacle;
use tidecast_wire::time::Time;

use super::DownloadState;
use crate::path::LineMemory;
use crate::ways::Yield;

impl DownloadState {
    /// Takes in a multicast datagram, which it overwrites.
    pub fn hear_channel(&mut self, arrived: Time, packet: &mut [u8]) {
        if self
            .transfer
            .as_mut()
            .is_none_or(|transfer| transfer.routes.hear_native(arrived, packet))
        {
            self.open_packet(arrived, packet);
        }
    }

    fn open_packet(&mut self, arrived: Time, packet: &mut [u8]) {
        self.batch_began.get_or_insert(arrived);
        if let Some(notice) = SkipNotice::decode(packet) {
            return self.transfer.iter_mut().for_each(|it| it.hear_notice(arrived, notice));
        }
        let transfer = self.transfer.as_mut();
        if transfer.and_then(|t| t.hear_channel(arrived, packet, &mut self.outbox)).is_none() {
            self.dropped_packets += 1;
        }
    }

    /// Takes in a unicast datagram if it is from a repeater, and returns whether it was.
    pub(crate) fn hear_repeater(&mut self, at: Time, from: SocketAddr, datagram: &[u8]) -> bool {
        let Some(transfer) = self.transfer.as_mut().filter(|it| it.routes.is_repeater(from)) else {
            return false;
        };
        if let Some(packet) = transfer.routes.hear_repeater(at, from, datagram) {
            // A packet is decrypted in place.
            let mut copy = std::mem::take(&mut self.tunnelled_packet);
            packet.clone_into(&mut copy);
            self.open_packet(at, &mut copy);
            self.tunnelled_packet = copy;
        }
        true
    }

    /// Puts the next datagram for a repeater in `buffer`, and returns where it goes.
    pub(crate) fn poll_repeaters(&mut self, now: Time, buffer: &mut Vec<u8>) -> Option<SocketAddr> {
        self.transfer.as_mut()?.routes.poll_transmit(now, &mut self.outbox, buffer)
    }

    /// When it next has one.
    pub(crate) fn repeaters_deadline(&self) -> Option<Time> {
        self.transfer.as_ref()?.routes.deadline()
    }

    pub(crate) fn line_memory(&self) -> Option<LineMemory> {
        self.transfer.as_ref()?.line_memory()
    }

    /// How it fares, unless something other than its way to the edges may be holding it back.
    pub(crate) fn yield_of_way(&self) -> Option<Yield> {
        let is_free = !self.paused && self.cap_bps.is_none() && self.wanted.has_line();
        self.transfer.as_ref().filter(|_| is_free && self.has_place())?.yield_of_way()
    }

    pub(crate) fn note_obstacle(&mut self, obstacle: Obstacle) {
        self.transfer.iter_mut().for_each(|transfer| transfer.obstacle = Some(obstacle));
    }

    pub(crate) fn close_repeaters(&mut self, now: Time) {
        self.transfer.iter_mut().for_each(|it| it.routes.close(now, &mut self.outbox));
    }
}
