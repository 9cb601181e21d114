//! Where channel packets go.

use std::net::SocketAddr;

use tidecast_wire::catalogue::Epoch;
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::packet::SkipNotice;

/// What a [`Transmitter`](crate::Transmitter) sends through.
pub trait ChannelOutput {
    /// Sends channel packets of `packet_len` bytes each to a group.
    fn send(&mut self, group: SocketAddr, packets: &[u8], packet_len: usize) -> Result<(), Unsent>;
    /// Tells a group that packets were skipped. Nothing depends on its getting there.
    fn send_notice(&mut self, group: SocketAddr, notice: SkipNotice) {
        let datagram = notice.encode();
        _ = self.send(group, &datagram, datagram.len());
    }
    /// Called after the last packets of a run, so that none waits while rows are made.
    fn flush(&mut self) {}
    /// Called before a channel's first packet of an epoch is sealed.
    fn key_in_use(&mut self, descriptor: &Descriptor, epoch: &Epoch);
}

/// Packets that the system would not send.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unsent {
    /// How many.
    pub packets: usize,
    /// Why, in words for the operator.
    pub cause: String,
}
