//! Holds a download to the pace of its sink.
//!
//! When too much waits for the sink, the download pauses until most of that is written. How fast it
//! drained is the sink's rate, and the download goes on a little below that for a while, so that it
//! need not keep leaving its channels. Then the cap goes. Finding the sink still slow costs one more
//! pause, in which the sink stays busy, whereas a cap that outlasts a hiccup wastes the line.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidecast_wire::time::Time;

/// A quarter of a second at 1 Gbit/s. Blocks already asked of the edge come on top.
const PAUSE_BYTES: usize = 32 << 20;
/// A slow disk is given at most half as much in that time, and its rows have more memory of their own.
const SLOW_PAUSE_BYTES: usize = 12 << 20;
/// How long a cap lasts. That doubles with each pause, less a quarter of the time without a cap.
const HOLD: RangeInclusive<Duration> = Duration::from_millis(500)..=Duration::from_secs(8);

#[doc(hidden)]
#[derive(Default)]
pub struct Backlog {
    bytes: usize,
    is_disk_slow: bool,
    state: State,
    hold: Duration,
    /// When the last cap ended, or would have.
    capped_until: Time,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    KeepingUp,
    /// Paused, and nothing has been written since.
    Stuck,
    /// Paused, and `bytes` have been written `since` the first write ended.
    Draining {
        since: Time,
        bytes: usize,
    },
    Capped {
        bps: u64,
    },
}

impl Backlog {
    pub fn set_slow_disk(&mut self, is_slow: bool) {
        self.is_disk_slow = is_slow;
    }

    pub fn queued(&mut self, bytes: usize) {
        self.bytes += bytes;
        if self.bytes > self.pause_bytes() && !self.is_paused() {
            self.state = State::Stuck;
        }
    }

    pub fn written(&mut self, now: Time, written: usize) {
        self.bytes -= written;
        self.state = match self.state {
            State::Stuck => State::Draining { since: now, bytes: 0 },
            State::Draining { since, bytes } if self.bytes <= self.pause_bytes() / 4 => {
                let hold = (2 * self.hold).saturating_sub((since - self.capped_until) / 4);
                self.hold = hold.clamp(*HOLD.start(), *HOLD.end());
                self.capped_until = now + self.hold;
                // A cap counts packet headers and this rate doesn't, which leaves the sink a little room.
                let bps = 8.0 * (bytes + written) as f64 / (now - since).as_secs_f64();
                State::Capped { bps: bps as u64 }
            }
            State::Draining { since, bytes } => State::Draining { since, bytes: bytes + written },
            State::Capped { .. } if now >= self.capped_until => State::KeepingUp,
            state => state,
        };
    }

    pub fn is_keeping_up(&self) -> bool {
        matches!(self.state, State::KeepingUp)
    }

    pub fn is_paused(&self) -> bool {
        matches!(self.state, State::Stuck | State::Draining { .. })
    }

    pub fn cap_bps(&self) -> Option<u64> {
        if let State::Capped { bps } = self.state { Some(bps) } else { None }
    }

    fn pause_bytes(&self) -> usize {
        if self.is_disk_slow { SLOW_PAUSE_BYTES } else { PAUSE_BYTES }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: usize = 12_500;

    /// Ten minutes of a 1 Gbit/s line, in milliseconds, into a disk that takes so many Mbit/s at each
    /// second. Returns the pauses, and the share written of what the disk or the line could do.
    fn download(disk_mbps: impl Fn(u64) -> usize) -> (u32, f64) {
        let (mut backlog, mut pauses, mut written, mut possible) = (Backlog::default(), 0, 0, 0);
        for millis in 0..600_000 {
            let was_paused = backlog.is_paused();
            if !was_paused {
                backlog.queued(
                    backlog.cap_bps().map_or(usize::MAX, |bps| bps as usize / 8500).min(10 * STEP),
                );
            }
            pauses += u32::from(backlog.is_paused() && !was_paused);
            assert!(backlog.bytes <= PAUSE_BYTES + 10 * STEP);
            let room = disk_mbps(millis / 1000) * STEP / 100;
            let taken = room.min(backlog.bytes);
            if taken > 0 {
                backlog.written(Time(Duration::from_millis(millis)), taken);
            }
            (written, possible) = (written + taken, possible + room.min(10 * STEP));
        }
        (pauses, written as f64 / possible as f64)
    }

    #[test]
    fn a_slow_disk_is_kept_busy_with_few_pauses() {
        let (pauses, share) = download(|_| 300);
        assert!(pauses < 100 && share > 0.95, "{pauses} pauses, share {share}");
    }

    #[test]
    fn a_disk_that_hangs_or_is_slow_for_a_while_leaves_no_cap_behind() {
        for mbps_meanwhile in [0, 100] {
            let (_, share) =
                download(|second| if (10..40).contains(&second) { mbps_meanwhile } else { 4000 });
            assert!(share > if mbps_meanwhile == 0 { 0.999 } else { 0.9 }, "share {share}");
        }
    }

    #[test]
    fn a_disk_that_is_slow_for_a_second_now_and_then_costs_little_more_than_those_seconds() {
        let (_, share) = download(|second| if second % 15 == 0 { 300 } else { 4000 });
        assert!(share > 0.97, "share {share}");
    }
}
