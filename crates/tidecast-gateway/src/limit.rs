//! The limit that one client sets on its own rate, over all its responses for one object.
//!
//! A client that falls behind in a trial is *slow*, and is served in order until its rate has been
//! measured. Channels then go on at that rate. Later trials find a limit that is set, changed or lifted.

use std::time::Duration;

use tokio::time::Instant;

use crate::pace::{BEHIND, CATCHING_UP, Look};

/// The least time between trials.
const TRIAL_INTERVAL: Duration = Duration::from_secs(30);
/// Before the next trial, the download receives this many times what the client took in the last.
/// The second is for a client with a limit, whose user would miss a change sooner.
const TRIAL_GAP: (u64, u64) = (1000, 40);
/// A rate is measured over at least this time and these bytes. A client that keeps up for as long has no limit.
const MEASUREMENT: (Duration, u64) = (Duration::from_secs(4), 2 << 20);
/// What a byte of a title takes on the line, with its packet's headers.
const BITS_PER_BYTE: f64 = 8.0 * 1.06;

#[derive(Default)]
pub(crate) struct Limit {
    bytes_per_second: Option<f64>,
    /// When the last trial began, and what the download had received by then.
    tried: Option<(Instant, u64)>,
    /// What the client has taken in that trial, and while it was slow.
    cost: u64,
    slow: Option<Slow>,
}

struct Slow {
    last_behind: Instant,
    /// When the measurement began, and the cost by then.
    measured_from: Option<(Instant, u64)>,
}

impl Limit {
    pub fn is_slow(&self) -> bool {
        self.slow.is_some()
    }

    /// What the line may carry for it.
    pub fn cap_bps(&self) -> Option<u64> {
        self.bytes_per_second.map(|rate| (rate * BITS_PER_BYTE) as u64)
    }

    /// Whether it is no different from a client that was never seen.
    pub fn is_spent(&self, now: Instant) -> bool {
        let is_old = |(at, _)| now - at >= TRIAL_INTERVAL;
        !self.is_slow() && self.bytes_per_second.is_none() && self.tried.is_none_or(is_old)
    }

    /// Returns the length of a trial of at least `bytes`, if one is due. A response that `is_new` needs
    /// no gap, as a launcher may connect again to change its limit.
    pub fn begin_trial(
        &mut self,
        now: Instant,
        received: u64,
        (bytes, is_new): (u64, bool),
    ) -> Option<u64> {
        let gap = self.cost * self.bytes_per_second.map_or(TRIAL_GAP.0, |_| TRIAL_GAP.1);
        let is_due = |(at, then)| now - at >= TRIAL_INTERVAL && (is_new || received >= then + gap);
        if self.is_slow() || !self.tried.is_none_or(is_due) {
            return None;
        }
        (self.tried, self.cost) = (Some((now, received)), 0);
        let allowance = self.bytes_per_second.unwrap_or(0.0) * CATCHING_UP.as_secs_f64();
        Some(bytes.max(allowance as u64))
    }

    /// Takes in a look at a response that is on trial or slow. While little is left to fetch, a slow
    /// client is best left so, and no measurement `may_end`.
    pub fn note(&mut self, now: Instant, look: &Look, may_end: bool) {
        self.cost += look.taken;
        if look.is_behind {
            let measured_from = self.slow.take().and_then(|slow| slow.measured_from);
            self.slow = Some(Slow { last_behind: now, measured_from });
        }
        let Some(slow) = &mut self.slow else {
            self.bytes_per_second.take_if(|_| look.has_passed);
            return;
        };
        if now - slow.last_behind >= MEASUREMENT.0 {
            (self.slow, self.bytes_per_second) = (None, None);
        } else if look.taken > 0 && now - slow.last_behind < BEHIND / 2 {
            // Some clients read in bursts, so a measurement runs from the start of one to another's.
            let (since, then) = *slow.measured_from.get_or_insert((now, self.cost - look.taken));
            let (time, bytes) = (now - since, self.cost - look.taken - then);
            if may_end && time >= MEASUREMENT.0 && bytes >= MEASUREMENT.1 {
                (self.slow, self.bytes_per_second) =
                    (None, Some(bytes as f64 / time.as_secs_f64()));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pace::Pace;

    const TICK: Duration = Duration::from_millis(100);
    /// What the line carries in a tick, which is 60 MB/s.
    const LINE: u64 = 6_000_000;
    const TRIAL: u64 = 2 << 20;

    /// Plays 20 minutes with a client that reads at most so many bytes in each tick. Returns the cap
    /// in MB/s at the end of each minute, and the share of bytes that came by unicast.
    fn play(reads: impl Fn(u64) -> u64) -> (Vec<Option<f64>>, f64) {
        let start = Instant::now();
        let (mut pace, mut limit, mut caps) = (Pace::new(start), Limit::default(), Vec::new());
        let (mut unread, mut unicast, mut received) = (0, 0, 0);
        for tick in 0..12_000 {
            let now = start + TICK * tick as u32;
            if !pace.is_on_trial()
                && let Some(bytes) = limit.begin_trial(now, received, (TRIAL, tick == 0))
            {
                pace.begin_trial(now, bytes);
            }
            let room = TRIAL.saturating_sub(pace.backlog());
            let room = if limit.is_slow() { room } else { room.min(pace.trial_left()) };
            let cap = limit.cap_bps().map(|bps| bps as f64 / BITS_PER_BYTE);
            let is_on_channels = !limit.is_slow() && !pace.is_on_trial();
            received += if is_on_channels {
                cap.map_or(LINE, |cap| cap as u64 / 10)
            } else {
                room.min(LINE)
            };
            unicast += room.min(LINE);
            pace.note_sent(room.min(LINE));
            unread = (unread + room.min(LINE)).saturating_sub(reads(tick));
            let look = pace.look(now, unread, limit.is_slow());
            if !is_on_channels {
                limit.note(now, &look, true);
            }
            caps.extend((tick % 600 == 599).then_some(cap.map(|cap| (cap / 2e5).round() / 5.0)));
        }
        (caps, unicast as f64 / received as f64)
    }

    #[test]
    fn a_limit_is_measured_whether_it_is_kept_smoothly_or_in_bursts() {
        let bursts = |tick: u64| if tick.is_multiple_of(15) { 1_500_000 } else { 0 };
        for (caps, unicast) in [play(|_| 100_000), play(bursts)] {
            assert!(caps == [Some(1.0); 20] && unicast < 0.05, "{caps:?} {unicast}");
        }
    }

    #[test]
    fn a_limit_that_is_set_or_lifted_later_is_followed() {
        let (caps, _) = play(|tick| if (1200..6000).contains(&tick) { 100_000 } else { u64::MAX });
        assert_eq!(
            (&caps[..2], &caps[2..10], &caps[16..]),
            (&[None; 2][..], &[Some(1.0); 8][..], &[None; 4][..])
        );
    }

    #[test]
    fn a_fast_client_that_stops_for_a_while_has_no_limit_and_costs_a_thousandth() {
        for stop in [0..0, 0..10, 0..200] {
            let (caps, unicast) = play(|tick| if stop.contains(&tick) { 0 } else { u64::MAX });
            assert!(caps == [None; 20] && unicast < 0.0012, "{stop:?}: {caps:?} {unicast}");
        }
    }

    #[test]
    fn a_client_has_paused_once_it_has_left_bytes_unread_for_3_s() {
        let start = Instant::now();
        let mut pace = Pace::new(start);
        pace.note_sent(640);
        let is_paused = |(second, unread)| {
            pace.look(start + Duration::from_secs(second), unread, false);
            pace.is_paused()
        };
        let looks = [(0, 640), (2, 640), (3, 640), (4, 0)];
        assert_eq!(looks.map(is_paused), [false, false, true, false]);
    }
}
