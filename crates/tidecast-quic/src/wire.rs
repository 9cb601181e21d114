//! Where a port's datagrams go.

use std::net::SocketAddr;

use tidecast_net::Socket;

/// Something that sends datagrams.
pub trait Wire {
    /// Sends `packets`, cut into datagrams of `segment_size`.
    fn send(&mut self, to: SocketAddr, packets: &[u8], segment_size: usize);
}

impl Wire for Socket {
    fn send(&mut self, to: SocketAddr, packets: &[u8], segment_size: usize) {
        Self::send(self, to, packets, segment_size);
    }
}
