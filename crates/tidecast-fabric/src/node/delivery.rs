//! The packets that are on their way down one line, and when to hand them to its console.
//!
//! Waking a console costs far more than a packet does, so multicast is held and handed over in batches. Each packet
//! goes with the time at which it arrived, and never before that time.

use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

use crate::frame::{Entry, Table};

use super::batch::{Batch, Packet};
use super::port::{Outlet, Port};
use crate::address::Flow;
use crate::model::{MILLISECOND, Nanos, SECOND};

/// Multicast is held this long, or longer on a line that would bring under `SMALL_BATCH` bytes meanwhile.
const USUAL_HOLD: Nanos = 20 * MILLISECOND;
const LONGEST_HOLD: Nanos = 360 * MILLISECOND;
const SMALL_BATCH: u64 = 32_000;
/// A fast line's batch is cut off here, well within what its console's socket holds.
const LARGE_BATCH: u64 = 1_500_000;
/// After a host was late, a console is given its packets only this many times as fast as its line
/// brought them. All at once they would overflow its socket.
const CATCHING_UP: Nanos = 3;

/// One worker's handle on a batch. Counting its lines' references atomically would cost more than the model does.
#[allow(clippy::redundant_allocation)]
pub(super) type Held = Rc<Arc<Batch>>;

pub(super) struct DeliveryQueue {
    /// In order of arrival.
    packets: VecDeque<HeldPacket>,
    unicast_packets: usize,
    hold: Nanos,
    pub outlet: Option<Outlet>,
    /// When to hand over next.
    pub due: Nanos,
    pub last_sent: Nanos,
    /// While it catches up, when the console has had time for the last batch.
    paused_until: Nanos,
}

struct HeldPacket {
    arrives: Nanos,
    batch: Held,
    packet: u32,
    multicast: bool,
}

impl DeliveryQueue {
    pub fn new(rate_bps: u64) -> Self {
        let time_for = |bytes: u64| bytes * 8 * SECOND / rate_bps;
        let hold = time_for(SMALL_BATCH).clamp(USUAL_HOLD, LONGEST_HOLD).min(time_for(LARGE_BATCH));
        Self {
            packets: VecDeque::new(),
            unicast_packets: 0,
            hold,
            outlet: None,
            due: Nanos::MAX,
            last_sent: 0,
            paused_until: 0,
        }
    }

    /// Gives the line to another socket, or to none. What was on its way to the last one is lost with it.
    pub fn attach(&mut self, outlet: Option<Outlet>) {
        self.packets = VecDeque::new();
        self.unicast_packets = 0;
        self.outlet = outlet;
    }

    /// Returns the time by which the packet should be handed over.
    #[inline]
    pub fn post(&mut self, arrives: Nanos, batch: &Held, packet: u32, multicast: bool) -> Nanos {
        let held = HeldPacket { arrives, batch: Rc::clone(batch), packet, multicast };
        if self.packets.back().is_none_or(|last| last.arrives <= arrives) {
            self.packets.push_back(held);
        } else {
            self.packets
                .insert(self.packets.partition_point(|earlier| earlier.arrives <= arrives), held);
        }
        self.unicast_packets += usize::from(!multicast);
        self.deadline(arrives, multicast)
    }

    pub fn deadline(&self, arrives: Nanos, multicast: bool) -> Nanos {
        self.paused_until.max(if multicast { arrives + self.hold } else { arrives })
    }

    /// The console left a flow at `left`, and would not have been given what arrived later.
    pub fn forget(&mut self, flow: Flow, left: Nanos) {
        self.packets.retain(|held| {
            held.arrives <= left || Flow::of(held.packet().from, held.packet().to) != flow
        });
    }

    /// Sends what has arrived by `now`, in one frame at least. Returns when the rest is due.
    pub fn hand_over(&mut self, now: Nanos, port: &mut Port, table: &mut Table) -> Nanos {
        let Some(outlet) = &mut self.outlet else { return Nanos::MAX };
        let pause = self.hold.max(USUAL_HOLD);
        let until =
            self.packets.front().map_or(now, |it| now.min(it.arrives + CATCHING_UP * pause));
        loop {
            table.clear();
            let arrived = self.packets.iter().take_while(|held| held.arrives <= until);
            let count = arrived.take_while(|held| table.push(held.entry())).count();
            port.send(
                outlet,
                table,
                self.packets.range(..count).map(|held| held.batch.payload(held.packet())),
            );
            port.health.note_lag(now.saturating_sub(self.due), count);
            self.unicast_packets -=
                self.packets.drain(..count).filter(|held| !held.multicast).count();
            if self.packets.front().is_none_or(|next| next.arrives > until) {
                break;
            }
        }
        self.last_sent = now;
        self.paused_until = if until < now { now + pause } else { 0 };
        let unicast =
            (self.unicast_packets > 0).then(|| self.packets.iter().find(|held| !held.multicast));
        let urgent = self.packets.front().into_iter().chain(unicast.flatten());
        urgent.map(|held| self.deadline(held.arrives, held.multicast)).min().unwrap_or(Nanos::MAX)
    }
}

impl HeldPacket {
    fn packet(&self) -> &Packet {
        &self.batch.packets[self.packet as usize]
    }

    fn entry(&self) -> Entry {
        Entry {
            address: self.packet().from,
            group: self.multicast.then(|| *self.packet().to.ip()),
            arrived: self.arrives,
            len: self.packet().len,
        }
    }
}
