//! How much of a shard's time its own consoles leave for newcomers.
//!
//! How long datagrams wait does not show that. They also wait for a thread that is woken late, or
//! on a host that stutters, and such a shard may be idle for most of its time. So it counts the
//! time for which its consoles keep it, and lets newcomers in while that leaves a reserve.

use std::time::Duration;

use tidecast_sender::Strain;
use tidecast_wire::time::Time;

/// Its consoles may keep it for this share of the time. The rest is for the passes of a lost site.
const FULLEST: f64 = 0.85;
/// What it can save of that allowance, and owe, in seconds. A calm shard gets through a burst of a
/// second on its savings, and no debt takes longer than that to pay once the load has gone.
const MOST_CREDIT: f64 = 0.15;
/// Newcomers stop as the credit ends, so a debt of this much is its own consoles' doing.
const FULL_DEBT: f64 = 0.1;
/// A longer turn was a pause of the whole process, which says nothing of its load.
const LONGEST_TURN: Duration = Duration::from_millis(500);
/// A full shard is swamped while datagrams wait this long on average, over a window of the second.
const SWAMPED_WAIT: (Duration, Duration) = (Duration::from_millis(100), Duration::from_millis(250));
/// A full shard drops datagrams that have waited this long. Those that it reads are then answered
/// before their consoles repeat them or turn to their passes, so it does no work twice.
const STALE: Duration = Duration::from_millis(150);

/// One pass of a shard's loop.
#[derive(Clone, Copy, Default)]
pub(crate) struct Turn {
    pub elapsed: Duration,
    /// The part of that for which the thread ran.
    pub cpu_time: Duration,
    /// Whether datagrams were waiting to be read throughout.
    pub has_backlog: bool,
    /// Whether handshakes or unicast took all the time that it gave them.
    pub is_filled_up: bool,
    /// Its sends of full packets, which are blocks, and its other sends and reads.
    pub bulk_sends: u32,
    pub other_packets: u32,
}

pub(crate) struct Load {
    /// In seconds.
    credit: f64,
    window_began: Time,
    datagrams: u32,
    waited: Duration,
    /// The mean wait in the last window.
    last_wait: Duration,
}

impl Turn {
    /// The time that went to work which can't be put off. Handshakes and unicast can, and they give
    /// way while datagrams are unread. Only then does a wait for a core hold anything up.
    fn duty(&self) -> Duration {
        if self.has_backlog {
            self.elapsed
        } else if self.is_filled_up {
            Duration::ZERO
        } else {
            let packets = (self.bulk_sends + self.other_packets).max(1);
            self.cpu_time - self.cpu_time * self.bulk_sends / packets
        }
    }
}

impl Load {
    pub fn new(now: Time) -> Self {
        let (datagrams, waited, last_wait) = Default::default();
        Self { credit: MOST_CREDIT, window_began: now, datagrams, waited, last_wait }
    }

    /// Notes a datagram that was read this long after it arrived, and returns whether to handle it.
    pub fn note_wait(&mut self, wait: Duration) -> bool {
        self.datagrams += 1;
        self.waited += wait;
        wait < STALE || self.strain() < Strain::Full
    }

    /// Notes a turn that has just ended.
    pub fn note_turn(&mut self, now: Time, turn: Turn) {
        let [elapsed, duty] =
            [turn.elapsed, turn.duty()].map(|time| time.min(LONGEST_TURN).as_secs_f64());
        self.credit = (self.credit + FULLEST * elapsed - duty).clamp(-MOST_CREDIT, MOST_CREDIT);
        if now - self.window_began >= SWAMPED_WAIT.1 {
            self.last_wait = self.waited.checked_div(self.datagrams).unwrap_or_default();
            (self.window_began, self.datagrams, self.waited) = (now, 0, Duration::ZERO);
        }
    }

    pub fn strain(&self) -> Strain {
        if self.credit > 0.0 {
            Strain::None
        } else if self.credit > -FULL_DEBT {
            Strain::Busy
        } else if self.last_wait <= SWAMPED_WAIT.0 {
            Strain::Full
        } else {
            Strain::Swamped
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn millis(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    /// A turn of 10 ms that empties the socket, and runs for so many of them.
    fn running(ran: u64) -> Turn {
        Turn { elapsed: millis(10), cpu_time: millis(ran), other_packets: 50, ..Turn::default() }
    }

    fn behind(ran: u64) -> Turn {
        Turn { has_backlog: true, ..running(ran) }
    }

    struct Shard(Load, Time);

    impl Shard {
        fn new() -> Self {
            Self(Load::new(Time::default()), Time::default())
        }

        /// Takes a turn so many times, with datagrams that have waited so many ms. Returns its worst strain.
        fn take(&mut self, times: u32, turn: Turn, wait: u64) -> Strain {
            let take = |_| {
                self.0.note_wait(millis(wait));
                self.1 += turn.elapsed;
                self.0.note_turn(self.1, turn);
                self.0.strain()
            };
            (0..times).map(take).max().unwrap()
        }
    }

    #[test]
    fn a_thread_that_fills_its_core_or_is_starved_of_one_is_full_and_not_for_long_after() {
        for strain in [running(10), behind(3)] {
            let mut shard = Shard::new();
            assert_eq!(shard.take(95, strain, 10), Strain::None, "a burst");
            assert_eq!(shard.take(60, strain, 10), Strain::Busy);
            assert_eq!(shard.take(6000, strain, 10), Strain::Full);
            shard.take(50, running(5), 10);
            assert_eq!(shard.take(1000, running(5), 10), Strain::None);
        }
    }

    #[test]
    fn a_host_that_stutters_or_wakes_it_late_leaves_it_the_time_that_it_does_not_need() {
        let mut shard = Shard::new();
        for _ in 0..100 {
            let stop = shard.take(1, Turn { elapsed: millis(400), ..running(1) }, 400);
            assert_eq!([stop, shard.take(40, behind(5), 300)], [Strain::None; 2]);
        }
    }

    #[test]
    fn a_pause_in_the_middle_of_a_backlog_is_no_strain() {
        assert_eq!(
            Shard::new().take(1, Turn { elapsed: millis(9000), ..behind(5) }, 9000),
            Strain::None
        );
    }

    #[test]
    fn newcomers_get_the_time_that_is_spare_until_only_the_reserve_is_left() {
        for (members, share) in [(0.2, 0.8), (0.6, 0.4), (0.8, 0.2), (0.9, 0.0)] {
            let (mut shard, mut unread, mut spare_turns) = (Shard::new(), 0.0, 0);
            for nth in 0..20_000 {
                unread += members;
                let turn = if unread >= 1.0 {
                    unread -= 1.0;
                    behind(10)
                } else if shard.0.strain() == Strain::None {
                    spare_turns += u32::from(nth >= 10_000);
                    Turn { is_filled_up: true, ..running(10) }
                } else {
                    running(0)
                };
                shard.take(1, turn, 10);
            }
            assert!((f64::from(spare_turns) / 10_000.0 - share).abs() < 0.01, "{members}");
        }
    }

    #[test]
    fn a_core_that_unicast_fills_still_takes_newcomers() {
        for turn in
            [Turn { is_filled_up: true, ..running(10) }, Turn { bulk_sends: 50, ..running(10) }]
        {
            assert_eq!(Shard::new().take(6000, turn, 10), Strain::None);
        }
    }

    #[test]
    fn a_shard_is_swamped_only_while_datagrams_wait_long_and_not_by_a_burst() {
        let mut shard = Shard::new();
        assert!(shard.take(150, behind(10), 400) < Strain::Full);
        assert_eq!(shard.take(50, behind(10), 400), Strain::Swamped);
        shard.take(50, behind(10), 80);
        assert_eq!(shard.take(50, behind(10), 80), Strain::Full);
    }

    #[test]
    fn only_a_full_shard_drops_stale_datagrams() {
        let mut shard = Shard::new();
        assert!(shard.0.note_wait(2 * STALE));
        shard.take(200, behind(10), 10);
        assert!(!shard.0.note_wait(2 * STALE) && shard.0.note_wait(STALE / 2));
    }
}
