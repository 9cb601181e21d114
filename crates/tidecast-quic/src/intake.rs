//! The way from a console's endpoint into its connection, on which packets are put in order.

use std::time::Duration;

use tidecast_wire::time::Time;

use crate::client_tls::PeersHeaderKey;
use crate::packet_number::Head;
use crate::resequencer::Resequencer;

/// A caller reads before it transmits, so it is woken again this soon for packets that a timer let through.
const READ_AFTER: Duration = Duration::from_millis(1);

/// A console that holds packets says so this often, and is believed for three times as long.
pub(crate) const TELLING: Duration = Duration::from_millis(500);

/// A datagram on its way to its connection.
pub struct Delivery {
    pub(crate) event: quinn_proto::ConnectionEvent,
    pub(crate) arrived: Time,
    pub(crate) bytes: usize,
    pub(crate) head: Option<Head>,
}

pub(crate) struct Intake {
    pub key: PeersHeaderKey,
    packets: Resequencer<Delivery>,
    read_at: Option<Time>,
    next_telling: Time,
}

impl Intake {
    pub fn new() -> Self {
        let (key, read_at, next_telling) = Default::default();
        Self { key, packets: Resequencer::new(), read_at, next_telling }
    }

    /// As [`Resequencer::push`]. The handshake's packets never wait.
    pub fn push(&mut self, delivery: Delivery) -> Option<Delivery> {
        let Some((head, key)) = delivery.head.zip(self.key.get()) else { return Some(delivery) };
        let number = head.number(key, self.packets.expected());
        self.packets.push(delivery.arrived, number, delivery)
    }

    pub fn pop(&mut self, now: Time) -> Option<Delivery> {
        self.packets.pop(now)
    }

    /// How long packets may be held, if the peer is due to be told.
    pub fn take_telling(&mut self, now: Time) -> Option<Duration> {
        let patience = self.packets.patience();
        (!patience.is_zero() && now >= self.next_telling).then(|| {
            self.next_telling = now + TELLING;
            patience
        })
    }

    /// Returns whether a packet's wait is over.
    pub fn run_timer(&mut self, now: Time) -> bool {
        self.read_at.take_if(|at| *at <= now);
        let is_over = self.packets.deadline().is_some_and(|at| at <= now);
        if is_over {
            self.read_at = Some(now + READ_AFTER);
        }
        is_over
    }

    pub fn deadline(&self) -> Option<Time> {
        self.packets.deadline().into_iter().chain(self.read_at).min()
    }
}
