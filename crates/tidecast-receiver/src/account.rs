//! Accounts for a download's time.

use crate::event::TimeSpent;
use crate::tuning::FULL;
use tidecast_wire::code::ROW_BYTES;
use tidecast_wire::layout::Layout;
use tidecast_wire::time::Time;

/// Packets by what became of them, and time with the line part empty.
#[derive(Default)]
pub(super) struct Account {
    /// Bits of all packets that have come down the line.
    pub bits: u64,
    pub channel_packets: u64,
    pub lost: u64,
    pub unicast_bytes: u64,
    pub hash_bytes: u64,
    /// Bytes that were held when the download began.
    pub resumed_bytes: u64,
    pub decoding: f64,
    pub waiting: f64,
    /// Unused time before the line was first full, in between, and since it was last full.
    unused: [f64; 3],
    was_full: bool,
    last: Option<(Time, u64)>,
}

impl Account {
    /// Notes what has arrived by `now`, and whether the line is planned to be full.
    pub fn review(&mut self, now: Time, line_bps: f64, taken_bps: f64) {
        let bits = self.bits;
        let Some((then, bits_then)) = self.last.replace((now, bits)) else { return };
        let unused = (now - then).as_secs_f64() - (bits - bits_then) as f64 / line_bps;
        self.unused[if self.was_full { 2 } else { 0 }] += unused;
        if taken_bps >= FULL * line_bps {
            self.was_full = true;
            self.unused[1] += std::mem::take(&mut self.unused[2]);
        }
    }

    /// Leaves the time until the next review out.
    pub fn pause(&mut self) {
        self.last = None;
    }

    pub fn time_spent(&self, layout: &Layout, received_bytes: u64, line_bps: f64) -> TimeSpent {
        let seconds = |bytes: f64| 8.0 * bytes / line_bps;
        let bare_bytes = seconds(received_bytes.saturating_sub(self.resumed_bytes) as f64);
        let channel_bytes =
            self.channel_packets as f64 * ROW_BYTES as f64 / layout.columns() as f64;
        let carried = seconds(channel_bytes + self.unicast_bytes as f64);
        let lost = self.lost as f64 * layout.packet_bits() as f64 / line_bps;
        TimeSpent {
            waiting: self.waiting,
            bare_bytes,
            headers: self.bits as f64 / line_bps - carried,
            decoding: self.decoding,
            duplicates: carried - bare_bytes,
            lost,
            unused_at_start: self.unused[0],
            // A lost packet leaves a gap on the line, which was first counted as unused.
            unused_in_the_middle: self.unused[1] - lost,
            unused_at_the_end: self.unused[2],
        }
    }
}
