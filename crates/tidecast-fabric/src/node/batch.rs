//! What the switch received in one round. Workers and taps share it, and no payload is copied until it is sent on.

use std::collections::VecDeque;
use std::net::SocketAddrV4;
use std::ops::Range;
use std::sync::Arc;

use crate::model::{Moment, Nanos};

/// Covers the time that a fast line holds its packets, after which a batch's memory is already mapped and warm.
const POOLED_BATCHES: usize = 512;
const MAX_POOLED_BYTES: usize = 8 << 20;

#[derive(Debug, Default)]
pub(crate) struct Batch {
    /// Frames, as they were read.
    pub bytes: Vec<u8>,
    /// The downstream packets in them.
    pub packets: Vec<Packet>,
    /// Sorted by link and then time, once the round is over.
    pub arrivals: Vec<Arrival>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Packet {
    pub from: SocketAddrV4,
    pub to: SocketAddrV4,
    /// When its edge handed it over.
    pub stamp: Nanos,
    pub origin: Origin,
    offset: u32,
    pub len: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    LocalEdge,
    /// Another host has already sent it through the shared links.
    Peer,
    /// Put in at the top of this link.
    Injected(u16),
}

/// A packet reaching the lines under one link.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    pub link: u32,
    pub packet: u32,
    pub moment: Moment,
}

impl Batch {
    pub fn payload(&self, packet: &Packet) -> &[u8] {
        &self.bytes[packet.offset as usize..][..packet.len.into()]
    }

    /// Lists a packet whose payload is already in `bytes`, and returns its index.
    pub fn list(
        &mut self,
        ends: [SocketAddrV4; 2],
        stamp: Nanos,
        origin: Origin,
        payload: Range<usize>,
    ) -> u32 {
        let ([from, to], offset, len) = (ends, payload.start as u32, payload.len() as u16);
        self.packets.push(Packet { from, to, stamp, origin, offset, len });
        self.packets.len() as u32 - 1
    }

    /// Copies a packet in, and returns its index.
    pub fn add(
        &mut self,
        ends: [SocketAddrV4; 2],
        stamp: Nanos,
        origin: Origin,
        payload: &[u8],
    ) -> u32 {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(payload);
        self.list(ends, stamp, origin, start..self.bytes.len())
    }
}

/// Hands out batches again once their last reader has let go.
#[derive(Debug, Default)]
pub(crate) struct Pool(VecDeque<Arc<Batch>>);

impl Pool {
    pub fn take(&mut self) -> Batch {
        // The latest free batch is the likeliest to be in cache, and the oldest ones then age out.
        let free = self.0.iter().rposition(|batch| Arc::strong_count(batch) == 1);
        let mut batch = free
            .and_then(|index| self.0.remove(index))
            .and_then(Arc::into_inner)
            .unwrap_or_default();
        batch.bytes.clear();
        batch.packets.clear();
        batch.arrivals.clear();
        batch
    }

    pub fn share(&mut self, batch: Batch) -> Arc<Batch> {
        let batch = Arc::new(batch);
        if batch.bytes.capacity() <= MAX_POOLED_BYTES {
            if self.0.len() == POOLED_BATCHES {
                self.0.pop_front();
            }
            self.0.push_back(Arc::clone(&batch));
        }
        batch
    }
}
