//! What lies between a line's own queue and the devices of the home: fair queuing, Wi-Fi and batching.

use rand::rngs::SmallRng;

use super::air::Air;
use super::fair_queue::FairQueue;
use super::pipe::Pipe;
use super::{Moment, Nanos, nanos};
use crate::{LineKind, Queuing};

/// A packet, as far as a home's equipment looks at it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Packet {
    pub bytes: u64,
    pub multicast: bool,
    pub flow: u64,
    pub device: u64,
}

#[derive(Debug)]
pub(super) struct WayHome {
    /// It takes the place of the pipe's own queue.
    fair: Option<Box<FairQueue>>,
    tells_flows_apart: bool,
    air: Option<Box<Air>>,
    skew: Nanos,
    /// Packets are handed to the home this far apart. Each line has its own phase.
    batch: Nanos,
    batch_phase: Nanos,
}

impl WayHome {
    pub fn new(kind: &LineKind, batch_phase: Nanos, random: SmallRng) -> Self {
        let has_codel = matches!(kind.queuing, Queuing::Codel | Queuing::FqCodel);
        Self {
            fair: (kind.queuing != Queuing::Fifo).then(|| FairQueue::new(has_codel).into()),
            tells_flows_apart: matches!(kind.queuing, Queuing::Fq | Queuing::FqCodel),
            air: kind.wifi.map(|wifi| Air::new(wifi, random).into()),
            skew: nanos(kind.skew),
            batch: nanos(kind.batch),
            batch_phase,
        }
    }

    pub fn resize(&mut self, rate_bps: f64, buffer: Nanos) {
        self.fair.iter_mut().for_each(|fair| fair.resize(rate_bps, buffer));
    }

    /// The time of the latest packet.
    pub fn clock(&self, pipe: &Pipe) -> Nanos {
        self.fair.as_ref().map_or(pipe.queue.clock(), |fair| fair.clock())
    }

    /// Returns when the packet reaches its device, if it does.
    #[inline]
    pub fn send(&mut self, pipe: &mut Pipe, moment: Moment, packet: Packet) -> Option<Nanos> {
        let Packet { bytes, multicast, flow, device } = packet;
        let sent = pipe.send_through(bytes, multicast, |queue| {
            let left = match &mut self.fair {
                None => queue.offer(moment, bytes)?.at,
                Some(fair) => {
                    let key = if self.tells_flows_apart { flow } else { 0 };
                    fair.offer(moment.at, key, bytes, queue.time_for(bytes))?
                }
            };
            let air = self.air.as_mut();
            air.map_or(Some(left), |air| air.send(left, bytes, multicast, device))
                .map(Moment::on_time)
        });
        let at = sent?.arrives?.at + if multicast && flow % 2 == 1 { self.skew } else { 0 };
        Some(match self.batch {
            0 => at,
            batch => (at + self.batch_phase).next_multiple_of(batch) - self.batch_phase,
        })
    }
}
