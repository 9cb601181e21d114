//! One session's turn of unicast.

use tidecast_wire::time::Time;

use super::fetches::PaidBits;

/// A session's next turn of unicast.
#[derive(Default)]
pub(super) struct Turn {
    /// The bytes that its links have been booked for.
    pub bytes: usize,
    pub paid: PaidBits,
    /// How many it had acknowledged at the last look, and how many of its turns' it still had not.
    pub acknowledged_bits: u64,
    pub owed_bits: u64,
    /// When it was last served, or began to wait.
    pub since: Time,
    /// Whether the present data stream has carried anything.
    pub has_sent: bool,
}

impl Turn {
    /// The bits of its turns that have been acknowledged since the last call.
    pub fn take_delivered(&mut self, acknowledged_bits: u64) -> u64 {
        let new =
            acknowledged_bits - std::mem::replace(&mut self.acknowledged_bits, acknowledged_bits);
        let delivered = new.min(self.owed_bits);
        self.owed_bits -= delivered;
        delivered
    }
}
