//! Decides how long a stream of packets is left to gather in the socket.
//!
//! Each wake costs the console more than a dozen packets do, and costs its edge an acknowledgement.

use std::mem;
use std::time::Duration;

use tidecast_wire::time::Time;

/// Well inside the 25 ms by which QUIC lets an acknowledgement be late.
const LONGEST: Duration = Duration::from_millis(10);
/// What may gather. Linux's default socket buffer holds twice this.
const BYTES: f64 = 64_000.0;

/// What has arrived since the console last went to wait.
#[derive(Default)]
pub(crate) struct Intake {
    since: Time,
    bytes: usize,
    /// The download's count of bytes that come packet by packet, at that time.
    fetched: u64,
}

impl Intake {
    pub fn note(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    /// When to read next, if the download has `fetched` more of those since the last call.
    pub fn gather_until(&mut self, now: Time, fetched: u64) -> Option<Time> {
        let last = mem::replace(self, Self { since: now, bytes: 0, fetched });
        let to_fill = (now - last.since).as_secs_f64() * BYTES / last.bytes.max(1) as f64;
        let wait = Duration::from_secs_f64(to_fill.min(LONGEST.as_secs_f64()));
        (fetched > last.fetched).then_some(now + wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_faster_stream_gathers_for_less_time_and_an_idle_link_for_none() {
        let at = |millis| Time(Duration::from_millis(millis));
        let mut intake = Intake::default();
        assert_eq!(intake.gather_until(at(100), 0), None);
        intake.note(3000);
        assert_eq!(intake.gather_until(at(104), 3000), Some(at(104) + LONGEST));
        intake.note(640_000);
        assert_eq!(intake.gather_until(at(114), 643_000), Some(at(115)));
        intake.note(100);
        assert_eq!(intake.gather_until(at(115), 643_000), None);
    }
}
