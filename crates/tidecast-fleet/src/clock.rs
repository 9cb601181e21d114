//! Fleet time, as an offset from this machine's boot clock.
//!
//! Fleet time runs unbroken through an era. A new era starts when a leader can find no edge that
//! still keeps the time, and an anchor from one era is never used in another.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::RwLock;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::{FleetTime, Time};
use tokio::sync::Notify;

/// Two machines' clocks drift apart by less than one part in this many.
const DRIFT: u32 = 5000;
/// Another edge's time must be this far ahead, beyond both anchors' errors, to show that this clock stood still.
const MISSED_PAUSE: Duration = Duration::from_millis(500);
/// How long readings must stay behind a clock before they set it back. If it is the leader's clock
/// that stood still, the other edges' datagrams have shown it that by then.
const BEHIND_FOR: Duration = Duration::from_secs(3);

/// A random name for an unbroken run of fleet time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Era(pub u64);

/// Another edge's answer to the question of what time it is.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub era: Era,
    /// When it answered.
    pub time: FleetTime,
    /// How long it had the question before it answered.
    pub held: Duration,
}

/// A reading, with when this edge asked for it and got it.
pub struct TimedReading {
    pub asked: Time,
    pub reading: Reading,
    pub answered: Time,
}

impl TimedReading {
    /// The time spent on the way there and back.
    pub fn round_trip(&self) -> Duration {
        (self.answered - self.asked).saturating_sub(self.reading.held)
    }
}

#[derive(Default)]
pub struct Clock {
    setting: RwLock<Setting>,
    voided: Notify,
}

#[derive(Default)]
struct Setting {
    /// The era of the applied log.
    era: Era,
    anchor: Option<Anchor>,
    /// The edges whose last datagram came from this edge's future.
    ahead: BTreeSet<EdgeId>,
    /// How far ahead each edge was, if only slightly, that has been heard since [`Clock::lead`].
    gains: BTreeMap<EdgeId, Duration>,
    /// Since when every reading has been behind the anchor, beyond the errors of both.
    behind_since: Option<Time>,
}

#[derive(Clone, Copy)]
struct Anchor {
    era: Era,
    local: Time,
    fleet: FleetTime,
    /// How far off it can have been when it was set.
    error: Duration,
}

impl Anchor {
    fn at(&self, now: Time) -> FleetTime {
        // One of the two differences saturates at zero.
        self.fleet + (now - self.local) - (self.local - now)
    }

    fn error_at(&self, now: Time) -> Duration {
        self.error + (now - self.local) / DRIFT
    }
}

impl Setting {
    fn anchor(&self) -> Option<Anchor> {
        self.anchor.filter(|anchor| anchor.era == self.era)
    }
}

impl Clock {
    pub fn at(&self, now: Time) -> Option<FleetTime> {
        self.setting.read().unwrap().anchor().map(|anchor| anchor.at(now))
    }

    /// Answers a question that arrived at `asked`.
    pub fn reading(&self, asked: Time, now: Time) -> Option<Reading> {
        let anchor = self.setting.read().unwrap().anchor()?;
        Some(Reading { era: anchor.era, time: anchor.at(now), held: now - asked })
    }

    /// A time that has certainly been reached.
    pub fn at_least(&self, now: Time) -> Option<(Era, FleetTime)> {
        let anchor = self.setting.read().unwrap().anchor()?;
        Some((anchor.era, anchor.at(now) - anchor.error_at(now)))
    }

    /// Takes note of a time that another edge had reached, and voids the anchor once `witnesses` edges are ahead.
    ///
    /// When a hypervisor pauses a machine, it can stop all of its clocks, and then only other edges can show
    /// it. They may not show all of the pause, which is why the anchor is voided and not moved.
    pub fn compare(
        &self,
        edge: EdgeId,
        theirs: Option<(Era, FleetTime)>,
        now: Time,
        witnesses: usize,
    ) {
        let mut setting = self.setting.write().unwrap();
        let both = setting.anchor().zip(theirs).filter(|(anchor, (era, _))| *era == anchor.era);
        let gain = both
            .map_or(Duration::ZERO, |(own, (_, time))| time - (own.at(now) + own.error_at(now)));
        setting.gains.insert(edge, gain.min(MISSED_PAUSE));
        if gain <= MISSED_PAUSE {
            setting.ahead.remove(&edge);
            return;
        }
        setting.ahead.insert(edge);
        if setting.ahead.len() >= witnesses {
            tracing::warn!("this machine's clock has stood still; asking the fleet for the time");
            drop(setting);
            self.void();
        }
    }

    /// Makes a leader's anchor exact, since the others go by it. Otherwise its error would grow until it hid a pause.
    ///
    /// It also keeps up with any `witnesses` edges that have gained on it, as they do while its clock is slewed back.
    pub fn lead(&self, now: Time, witnesses: usize) {
        let mut setting = self.setting.write().unwrap();
        let mut gains = Vec::from_iter(std::mem::take(&mut setting.gains).into_values());
        gains.sort_unstable();
        let gain = gains.into_iter().nth_back(witnesses.saturating_sub(1)).unwrap_or_default();
        if let Some(old) = setting.anchor() {
            let fleet = old.at(now) + gain;
            setting.anchor = Some(Anchor { local: now, fleet, error: Duration::ZERO, ..old });
        }
    }

    /// Drops the anchor, and with it the lease, until another edge has told the time.
    pub fn void(&self) {
        let mut setting = self.setting.write().unwrap();
        (setting.anchor, setting.ahead, setting.gains) = Default::default();
        self.voided.notify_waiters();
    }

    /// Resolves once there is no anchor.
    pub async fn unanchored(&self) {
        loop {
            let voided = self.voided.notified();
            if self.setting.read().unwrap().anchor().is_none() {
                return;
            }
            voided.await;
        }
    }

    /// Imitates a pause of the machine that its clock did not count.
    #[cfg(test)]
    pub fn lose(&self, span: Duration) {
        self.setting.write().unwrap().anchor.as_mut().unwrap().local += span;
    }

    /// Follows the log into an era.
    pub fn enter(&self, era: Era) {
        if std::mem::replace(&mut self.setting.write().unwrap().era, era) != era {
            self.voided.notify_waiters();
        }
    }

    /// Sets the time of an era that this edge is about to propose. It counts once the log enters that era.
    pub fn propose(&self, era: Era, fleet: FleetTime, now: Time) {
        self.setting.write().unwrap().anchor =
            Some(Anchor { era, local: now, fleet, error: Duration::ZERO });
    }

    /// Takes a timed reading if it is tighter than the anchor, or shows that the anchor is wrong.
    pub fn adjust(&self, timed: &TimedReading) {
        let (reading, answered, error) = (timed.reading, timed.answered, timed.round_trip() / 2);
        let new = Anchor { era: reading.era, local: answered, fleet: reading.time + error, error };
        let mut setting = self.setting.write().unwrap();
        let is_behind = |old: Anchor| new.fleet + error + old.error_at(answered) < old.at(answered);
        let since = setting.behind_since.unwrap_or(answered);
        setting.behind_since = setting.anchor().is_some_and(is_behind).then_some(since);
        if setting.behind_since.is_some_and(|since| answered - since < BEHIND_FOR) {
            return;
        }
        let improves = |old: Anchor| {
            let old_error = old.error_at(answered);
            error <= old_error || old.at(answered).0.abs_diff(new.fleet.0) > error + old_error
        };
        if new.era == setting.era && setting.anchor().is_none_or(improves) {
            setting.anchor = Some(new);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    fn timed(asked: u64, (era, time, held): (u64, u64, u64), answered: u64) -> TimedReading {
        let reading = Reading { era: Era(era), time: FleetTime(ms(time)), held: ms(held) };
        TimedReading { asked: Time(ms(asked)), reading, answered: Time(ms(answered)) }
    }

    fn anchored() -> Clock {
        let clock = Clock::default();
        clock.enter(Era(1));
        clock.adjust(&timed(1000, (1, 50_000, 96), 1100));
        clock
    }

    #[test]
    fn time_spent_on_the_quorum_adds_no_error() {
        assert_eq!(anchored().at(Time(ms(1100))), Some(FleetTime(ms(50_002))));
        assert_eq!(anchored().at(Time(ms(100))), Some(FleetTime(ms(49_002))));
    }

    #[test]
    fn a_reading_that_was_held_up_moves_nothing() {
        let clock = anchored();
        clock.adjust(&timed(2100, (1, 51_003, 0), 32_100));
        assert_eq!(clock.at(Time(ms(32_100))), Some(FleetTime(ms(81_002))));
    }

    #[test]
    fn a_looser_reading_wins_when_the_two_cant_both_be_right() {
        let clock = anchored();
        clock.adjust(&timed(2100, (1, 52_000, 0), 2120));
        assert_eq!(clock.at(Time(ms(2120))), Some(FleetTime(ms(52_010))));
    }

    #[test]
    fn readings_from_a_clock_that_stood_still_count_only_if_they_go_on() {
        let clock = anchored();
        clock.adjust(&timed(2100, (1, 39_002, 0), 2100));
        assert_eq!(clock.at(Time(ms(2100))), Some(FleetTime(ms(51_002))));
        clock.adjust(&timed(5100, (1, 42_002, 0), 5100));
        assert_eq!(clock.at(Time(ms(5100))), Some(FleetTime(ms(42_002))));
    }

    #[test]
    fn enough_edges_from_the_future_void_the_anchor() {
        let (clock, now) = (anchored(), Time(ms(1100)));
        let hear = |edge, era, time| {
            clock.compare(EdgeId(edge), Some((Era(era), FleetTime(ms(time)))), now, 2)
        };
        hear(1, 1, 62_000);
        hear(1, 1, 62_100);
        hear(2, 1, 50_400);
        hear(3, 2, 62_000);
        assert!(
            clock.at(now).is_some(),
            "one fast clock, a small error and another era show no pause"
        );
        hear(2, 1, 62_000);
        assert_eq!(clock.at(now), None);
    }

    #[test]
    fn an_edge_that_has_led_for_a_day_notices_a_short_pause() {
        let (clock, now) = (anchored(), Time(Duration::from_hours(24)));
        clock.lead(now, 2);
        let theirs = Some((Era(1), clock.at(now).unwrap() + ms(2000)));
        (1..3).for_each(|edge| clock.compare(EdgeId(edge), theirs, now, 2));
        assert_eq!(clock.at(now), None);
    }

    #[test]
    fn a_leader_keeps_up_with_two_edges_that_gain_on_it_and_not_with_one() {
        let (clock, now) = (anchored(), Time(ms(1100)));
        clock.lead(now, 2);
        for (gains, moved) in [([30, 0], 0), ([30, 20], 20)] {
            let before = clock.at(now).unwrap();
            for (edge, gain) in (1..).zip(gains) {
                clock.compare(EdgeId(edge), Some((Era(1), before + ms(gain))), now, 2);
            }
            (0..2).for_each(|_| clock.lead(now, 2));
            assert_eq!(clock.at(now), Some(before + ms(moved)));
        }
    }

    #[test]
    fn an_anchor_is_void_in_another_era() {
        let clock = anchored();
        clock.enter(Era(2));
        clock.adjust(&timed(2000, (1, 50_902, 0), 2000));
        assert_eq!(clock.at(Time(ms(2000))), None);
    }
}
