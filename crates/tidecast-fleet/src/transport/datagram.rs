//! Datagrams between edges: the sender's clocks, then the payload. An empty payload is a ping.

use std::sync::RwLock;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use tidecast_trust::EdgeConfig;
use tidecast_wire::time::{FleetTime, Time};

use crate::clock::Era;
use crate::node::Timing;
use crate::wall_clock::{WallClock, WallReading};

/// The largest payload of a broadcast.
pub const MAX_DATAGRAM: usize = 1100;
/// A datagram that took this much longer than the quickest one is dropped.
const STALE_AFTER: Duration = Duration::from_millis(300);
/// Linux slews a clock by a tenth at most, which over two of these stays under `STALE_AFTER`.
const SPAN: Duration = Duration::from_secs(1);

#[derive(Debug, PartialEq)]
pub struct Datagram {
    /// By the sender's own boot clock.
    pub sent: Time,
    /// Zero stands for a time that is not settled.
    pub wall: WallReading,
    /// A fleet time that the sender had reached, if it knew the time. Zero stands for none.
    pub fleet: Option<(Era, FleetTime)>,
    pub payload: Bytes,
}

impl Datagram {
    pub fn encode(&self) -> Bytes {
        let mut bytes = Vec::with_capacity(40 + self.payload.len());
        bytes.put_u64(self.sent.0.as_micros() as u64);
        bytes.put_u64(self.wall.own.as_micros() as u64);
        bytes.put_u64(self.wall.settled.unwrap_or_default().as_micros() as u64);
        let (Era(era), FleetTime(time)) = self.fleet.unwrap_or_default();
        bytes.put_u64(era);
        bytes.put_u64(time.as_micros() as u64);
        bytes.put_slice(&self.payload);
        bytes.into()
    }

    pub fn decode(mut bytes: Bytes) -> Option<Self> {
        let sent = Time(Duration::from_micros(bytes.try_get_u64().ok()?));
        let own = Duration::from_micros(bytes.try_get_u64().ok()?);
        let settled = Duration::from_micros(bytes.try_get_u64().ok()?);
        let wall = WallReading { own, settled: Some(settled).filter(|time| !time.is_zero()) };
        let era = Era(bytes.try_get_u64().ok()?);
        let time = FleetTime(Duration::from_micros(bytes.try_get_u64().ok()?));
        let fleet = Some((era, time)).filter(|fleet| *fleet != Default::default());
        Some(Self { sent, wall, fleet, payload: bytes })
    }
}

/// The clocks that edges show each other in every datagram.
pub struct Clocks {
    pub wall: WallClock,
    timing: RwLock<Timing>,
}

impl Clocks {
    pub fn new(config: &EdgeConfig) -> Self {
        Self { wall: WallClock::new(config.clone()), timing: RwLock::default() }
    }

    pub fn timing(&self) -> Timing {
        *self.timing.read().unwrap()
    }

    pub fn set_timing(&self, timing: Timing) {
        *self.timing.write().unwrap() = timing;
    }

    pub fn stamp(&self, payload: Bytes) -> Bytes {
        let sent = tidecast_net::now();
        Datagram {
            sent,
            wall: self.wall.reading(sent),
            fleet: self.timing().for_others(sent),
            payload,
        }
        .encode()
    }
}

/// Tells which of one connection's datagrams sat in a queue, as they do while an edge is paused.
///
/// Each is compared with the quickest of the last one or two `SPAN`s. Older ones say nothing, since
/// either machine's clock may have been slewed or have stood still since then.
#[derive(Default)]
pub struct StalenessFilter {
    /// The least that arrival was ahead of sending, in microseconds between the two clocks, in the
    /// span before and in this one.
    quickest: [Option<i128>; 2],
    /// How much of this span has passed.
    listened: Duration,
    last_arrival: Option<Time>,
}

impl StalenessFilter {
    pub fn admits(&mut self, sent: Time, arrived: Time) -> bool {
        let gap = self.last_arrival.replace(arrived).map_or(Duration::ZERO, |last| arrived - last);
        // A pause of this edge must not end a span, or its backlog would be compared with itself.
        self.listened += gap.min(STALE_AFTER);
        if self.listened >= SPAN {
            (self.quickest, self.listened) = ([self.quickest[1], None], Duration::ZERO);
        }
        let transit = arrived.0.as_micros() as i128 - sent.0.as_micros() as i128;
        self.quickest[1] = Some(self.quickest[1].map_or(transit, |least| least.min(transit)));
        let is_near = |quickest: &i128| transit - quickest <= STALE_AFTER.as_micros() as i128;
        self.quickest.iter().flatten().all(is_near)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn at(millis: u64) -> Time {
        Time(Duration::from_millis(millis))
    }

    #[test]
    fn a_backlog_is_dropped_and_what_follows_it_is_not() {
        let mut staleness = StalenessFilter::default();
        assert!(staleness.admits(at(90_000), at(1_000)));
        assert!(!staleness.admits(at(90_100), at(4_000)));
        assert!(!staleness.admits(at(92_600), at(4_000)));
        assert!(staleness.admits(at(92_900), at(4_000)));
    }

    #[test]
    fn a_slow_clock_is_not_taken_for_a_backlog() {
        let mut staleness = StalenessFilter::default();
        assert!(
            (0..100_000)
                .all(|second| staleness.admits(at(second * 1000 - second / 5), at(second * 1000)))
        );
    }

    /// When the last of 600 datagrams, sent 100 ms apart by a true clock, was dropped.
    fn last_dropped(senders_clock: impl Fn(u64) -> u64) -> Option<u64> {
        let mut staleness = StalenessFilter::default();
        let times = (0..60_000).step_by(100);
        times.filter(|&time| !staleness.admits(at(senders_clock(time)), at(time))).max()
    }

    #[test]
    fn a_clock_that_stood_still_or_is_slewed_is_soon_heard_again() {
        let stood_still = last_dropped(|time| if time < 9_000 { time } else { time - 4_000 });
        assert!(matches!(stood_still, Some(9_000..=11_000)), "{stood_still:?}");
        assert_eq!(last_dropped(|time| time - time / 10), None);
    }

    #[test]
    fn a_pause_in_the_middle_of_a_backlog_does_not_make_it_fresh() {
        let mut staleness = StalenessFilter::default();
        assert!(staleness.admits(at(90_000), at(1_000)));
        assert!(!staleness.admits(at(90_100), at(3_000)));
        assert!(!staleness.admits(at(90_200), at(5_000)));
        assert!(!staleness.admits(at(92_000), at(5_000)));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn any_bytes_are_dropped_or_round_trip(bytes in prop::collection::vec(any::<u8>(), 0..48)) {
            match Datagram::decode(bytes.clone().into()) {
                Some(datagram) => prop_assert_eq!(datagram.encode(), bytes),
                None => prop_assert!(bytes.len() < 40),
            }
        }
    }
}
