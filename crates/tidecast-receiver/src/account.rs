//! Accounts for a download's time.

use super::TimeSpent;
use tidecast_wire::layout::Layout;
use tidecast_wire::time::Time;

/// A line this well used counts as full.
const FULL: f64 = 0.9;

/// Packets by what became of them, and time with the line part empty.
#[derive(Default)]
pub(super) struct Account {
    /// Bits of all packets that have come down the line.
    pub bits: u64,
    pub channel_packets: u64,
    pub unicast_symbols: u64,
    pub spare_parity: u64,
    pub companion_packets: u64,
    /// Source symbols that their parity rebuilt.
    pub rebuilt: u64,
    pub lost: u64,
    /// Bytes, and source symbols, of the blocks proven.
    pub bare_bytes: u64,
    pub source_symbols: u64,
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

    pub fn time_spent(&self, layout: &Layout, line_bps: f64) -> TimeSpent {
        let seconds = |packets: u64| (packets * layout.packet_bits()) as f64 / line_bps;
        let bare_bytes = 8.0 * self.bare_bytes as f64 / line_bps;
        let arrived = self.channel_packets + self.unicast_symbols + self.rebuilt;
        TimeSpent {
            waiting: self.waiting,
            bare_bytes,
            headers: seconds(self.source_symbols) - bare_bytes,
            parity: seconds(
                self.spare_parity + self.companion_packets.saturating_sub(self.rebuilt),
            ),
            duplicates: seconds(arrived.saturating_sub(self.source_symbols + self.spare_parity)),
            lost: seconds(self.lost),
            unused_at_start: self.unused[0],
            // A lost packet leaves a gap on the line, which was first counted as unused.
            unused_in_the_middle: self.unused[1] - seconds(self.lost),
            unused_at_the_end: self.unused[2],
        }
    }
}
