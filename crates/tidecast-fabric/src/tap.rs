//! A view of every channel packet as an edge handed it over, off the fabric's own threads.

use std::net::SocketAddrV4;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

use tidecast_wire::time::Time;

use crate::address::edge_of;
use crate::node::batch::{Batch, Origin, Packet};

/// How far a tap may fall behind before it misses packets.
const MAX_BACKLOG_BYTES: usize = 2 << 30;

/// One packet that an edge on this host sent to a group, whether or not anyone had joined it.
#[derive(Clone, Copy, Debug)]
pub struct ChannelPacket<'a> {
    /// The edge's index.
    pub edge: usize,
    /// Its address.
    pub source: SocketAddrV4,
    /// The group.
    pub group: SocketAddrV4,
    /// When the edge handed it over.
    pub at: Time,
    /// The UDP payload.
    pub bytes: &'a [u8],
}

/// Sees the packets of some of the groups. A group is always on the same tap.
pub struct Tap {
    batches: Receiver<Arc<Batch>>,
    share: Share,
}

impl Tap {
    /// Shows `each` every packet, until the node stops. A tap that falls 2 GiB behind misses packets, which are counted.
    pub fn run(self, mut each: impl FnMut(ChannelPacket<'_>)) {
        for batch in &self.batches {
            for packet in self.share.packets(&batch) {
                each(ChannelPacket {
                    edge: edge_of(*packet.from.ip()),
                    source: packet.from,
                    group: packet.to,
                    at: Time(Duration::from_nanos(packet.stamp)),
                    bytes: batch.payload(packet),
                });
            }
            self.share.backlog.fetch_sub(batch.bytes.capacity(), Ordering::Relaxed);
        }
    }
}

/// The node's end of a tap.
pub(crate) struct TapFeed {
    batches: Sender<Arc<Batch>>,
    share: Share,
}

impl TapFeed {
    pub fn new(index: usize, taps: usize) -> (Self, Tap) {
        let (sender, batches) = channel();
        let share = Share { index: index as u32, taps: taps as u32, backlog: Arc::default() };
        (Self { batches: sender, share: share.clone() }, Tap { batches, share })
    }

    /// Returns how many packets the tap will miss.
    pub fn offer(&self, batch: &Arc<Batch>) -> u64 {
        if self.share.packets(batch).next().is_none() {
            return 0;
        }
        if self.share.backlog.load(Ordering::Relaxed) < MAX_BACKLOG_BYTES {
            self.share.backlog.fetch_add(batch.bytes.capacity(), Ordering::Relaxed);
            if self.batches.send(Arc::clone(batch)).is_ok() {
                return 0;
            }
        }
        self.share.packets(batch).count() as u64
    }
}

#[derive(Clone)]
struct Share {
    index: u32,
    taps: u32,
    backlog: Arc<AtomicUsize>,
}

impl Share {
    fn packets<'a>(&self, batch: &'a Batch) -> impl Iterator<Item = &'a Packet> {
        batch.packets.iter().filter(|packet| {
            let group = packet.to.ip();
            packet.origin == Origin::LocalEdge
                && group.is_multicast()
                && group.to_bits() % self.taps == self.index
        })
    }
}
