//! Decides how long a stream of packets is left to gather in the socket.
//!
//! Each wake costs the console more than a dozen packets do, and costs its edge an acknowledgement.

use std::mem;
use std::ops::RangeInclusive;
use std::time::Duration;

use tidecast_wire::time::Time;

/// Well inside the 25 ms by which QUIC lets an acknowledgement be late.
const LONGEST: Duration = Duration::from_millis(10);
/// The bytes that may gather. The least suits Linux's default buffer, and the most stays in cache.
const BYTES: RangeInclusive<usize> = 64_000..=1_200_000;
/// The kernel charges a packet about twice its size, and a wake can be late.
const BUFFER_SHARE: usize = 8;

/// What has arrived since the console last went to wait.
pub(crate) struct Intake {
    most_bytes: usize,
    since: Time,
    bytes: usize,
    /// The download's count of bytes that come packet by packet, at that time.
    fetched: u64,
}

impl Intake {
    pub fn new(socket_buffer: Option<usize>) -> Self {
        let most_bytes =
            (socket_buffer.unwrap_or(0) / BUFFER_SHARE).clamp(*BYTES.start(), *BYTES.end());
        Self { most_bytes, since: Time::default(), bytes: 0, fetched: 0 }
    }

    pub fn note(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    /// When to read next, if the download has `fetched` more of those since the last call.
    pub fn gather_until(&mut self, now: Time, fetched: u64) -> Option<Time> {
        let last = mem::replace(self, Self { since: now, bytes: 0, fetched, ..*self });
        let to_fill =
            (now - last.since).as_secs_f64() * self.most_bytes as f64 / last.bytes.max(1) as f64;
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
        let mut intake = Intake::new(None);
        assert_eq!(intake.gather_until(at(100), 0), None);
        intake.note(3000);
        assert_eq!(intake.gather_until(at(104), 3000), Some(at(104) + LONGEST));
        intake.note(640_000);
        assert_eq!(intake.gather_until(at(114), 643_000), Some(at(115)));
        intake.note(100);
        assert_eq!(intake.gather_until(at(115), 643_000), None);
    }
}
