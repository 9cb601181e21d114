//! Fleet time, as an offset from this machine's boot clock.
//!
//! Fleet time runs unbroken through an era. A new era starts when a leader can find no edge that
//! still keeps the time, and an anchor from one era is never used in another.
//!
//! An edge drops its time when other edges, the latest epoch, the time in a new entry, or its own hardware or wall
//! clock, have run ahead. A quorum bears its time out by a read or, while no other edge has a leader, by the clocks
//! in their datagrams. After a stall of 1.5 s, only a read counts.
//!
//! A reading may come from a leader that has yet to notice its own pause. So an edge neither serves by a new time nor
//! shows it to another, until a second reading or a quorum has confirmed it. A read whose time is far behind its own
//! does not keep it current.
//!
//! A leader answers reads only while a quorum has a time near its own. As an era begins, the edges that accepted it
//! before it was committed count from then. Otherwise the leader asks the others, and if a quorum has a time, the one
//! that is furthest ahead counts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::{FleetTime, Time};

/// Two machines' clocks drift apart by less than one part in this many.
const DRIFT: u32 = 5000;
/// Another edge's time must be this far ahead, beyond both anchors' errors, to show that this clock stood still.
const MISSED_PAUSE: Duration = Duration::from_millis(500);
/// How long readings must stay behind a clock before they set it back. If it is the leader's clock
/// that stood still, the other edges' datagrams have shown it that by then.
const BEHIND_FOR: Duration = Duration::from_secs(3);
/// Edges that were paused along with this one have noticed within this long, and dropped their time too.
pub const NOTICE_JUMP: Duration = Duration::from_millis(200);
/// The most that an anchor may be off by, which is what the lockout's 25 s leave to spare.
const LOOSEST: Duration = Duration::from_millis(400);
/// An edge that is up is heard more often than this.
const HEARD_WITHIN: Duration = Duration::from_millis(800);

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
#[derive(Clone, Copy)]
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

    /// Whether it came back soon enough to set a clock by.
    pub fn is_tight(&self) -> bool {
        self.round_trip() / 2 <= LOOSEST
    }
}

#[derive(Clone, Default)]
pub struct Clock {
    /// The era that the group has agreed on.
    era: Era,
    anchor: Option<Anchor>,
    /// The last era that this edge has heard of, and a time that it has certainly reached, unless that was dropped.
    witnessed: Era,
    floor: Option<Anchor>,
    trusted_until: Time,
    /// When it took this time from a single reading, until something bears that out.
    unseasoned_since: Option<Time>,
    /// When each edge's last datagram came.
    heard: BTreeMap<EdgeId, Time>,
    /// The same for those whose last datagram showed a time that was level with this one.
    agreed: BTreeMap<EdgeId, Time>,
    /// The edges whose last datagram came from this edge's future.
    ahead: BTreeSet<EdgeId>,
    /// How far ahead each edge was, if only slightly, that has been heard since [`Clock::lead`].
    gains: BTreeMap<EdgeId, Duration>,
    /// Since when every reading has been behind the anchor, beyond the errors of both.
    behind_since: Option<Time>,
}

#[derive(Clone, Copy)]
pub struct Anchor {
    era: Era,
    local: Time,
    fleet: FleetTime,
    /// How far off it can have been when it was set.
    error: Duration,
}

impl Anchor {
    pub fn at(&self, now: Time) -> FleetTime {
        // One of the two differences saturates at zero.
        self.fleet + (now - self.local) - (self.local - now)
    }

    /// A time that has certainly been reached.
    pub fn at_least(&self, now: Time) -> (Era, FleetTime) {
        (self.era, self.at(now) - self.error_at(now))
    }

    fn error_at(&self, now: Time) -> Duration {
        self.error + (now - self.local) / DRIFT
    }
}

impl Clock {
    pub fn anchor(&self) -> Option<Anchor> {
        self.anchor.filter(|anchor| anchor.era == self.era)
    }

    pub fn at(&self, now: Time) -> Option<FleetTime> {
        self.anchor().map(|anchor| anchor.at(now))
    }

    /// Until when keys may be used by this clock. A machine that wakes cut off, with every clock stopped, can't
    /// tell that it was paused. It can only tell that no quorum bears its time out.
    pub fn trusted_until(&self) -> Time {
        self.trusted_until
    }

    pub fn trust_until(&mut self, time: Time) {
        self.trusted_until = self.trusted_until.max(time);
    }

    /// Whether its time may be used or passed on. One reading may have come from a leader that had yet to notice a pause.
    pub fn is_seasoned(&self) -> bool {
        self.unseasoned_since.is_none()
    }

    /// From when another reading would season it, if it needs one.
    pub fn second_reading_due(&self) -> Option<Time> {
        self.unseasoned_since.map(|first| first + NOTICE_JUMP)
    }

    /// Whether a reading is of this era, and comes from a clock that has not stood still while this one ran.
    pub fn bears_out(&self, timed: &TimedReading) -> bool {
        let own = self.at(timed.asked).filter(|_| timed.reading.era == self.era);
        own.is_some_and(|own| own <= timed.reading.time + MISSED_PAUSE)
    }

    /// Whether a leader may go by it without asking. Once its trust has lapsed, it may have missed any pause.
    pub fn is_proven(&self, now: Time) -> bool {
        self.is_seasoned() && now < self.trusted_until
    }

    /// Whether an edge agreed with this clock so long after its first reading that it had noticed any pause.
    pub fn still_agrees_with(&self, edge: EdgeId) -> bool {
        let both = self.agreed.get(&edge).zip(self.unseasoned_since);
        both.is_some_and(|(at, first)| *at - first > MISSED_PAUSE)
    }

    /// Takes note that a quorum has borne its time out.
    pub fn season(&mut self) {
        self.unseasoned_since = None;
    }

    /// Answers a question that arrived at `asked`.
    pub fn reading(&self, asked: Time, now: Time) -> Option<Reading> {
        let anchor = self.anchor()?;
        Some(Reading { era: anchor.era, time: anchor.at(now), held: now - asked })
    }

    /// Takes note of a time that another edge had reached, and returns whether enough edges are ahead to show
    /// that this clock stood still. They may not show all of the pause, so the anchor must be voided and not moved.
    pub fn compare(&mut self, edge: EdgeId, theirs: Option<(Era, FleetTime)>, now: Time) -> bool {
        let both = self.anchor().zip(theirs).filter(|(anchor, (era, _))| *era == anchor.era);
        let gain = both
            .map_or(Duration::ZERO, |(own, (_, time))| time - (own.at(now) + own.error_at(now)));
        self.heard.insert(edge, now);
        self.agreed.remove(&edge);
        self.gains.insert(edge, gain.min(MISSED_PAUSE));
        if gain > MISSED_PAUSE {
            self.ahead.insert(edge);
            return self.ahead.len() >= self.witnesses(now);
        }
        self.ahead.remove(&edge);
        if theirs.is_some_and(|theirs| self.is_near(theirs, now)) {
            self.agreed.insert(edge, now);
        }
        false
    }

    /// Whether another edge's time can bear this clock out. One that is far behind has stood still itself.
    pub fn is_near(&self, (era, time): (Era, FleetTime), now: Time) -> bool {
        era == self.era && self.at(now).is_some_and(|own| own - time < HEARD_WITHIN + MISSED_PAUSE)
    }

    /// Whether an edge has just borne this clock out.
    pub fn agrees_with(&self, edge: EdgeId, now: Time) -> bool {
        self.agreed.get(&edge).is_some_and(|at| now - *at < HEARD_WITHIN)
    }

    /// Whether another edge's time is in this edge's future.
    pub fn is_behind(&self, (era, time): (Era, FleetTime), now: Time) -> bool {
        era == self.era && self.has_yet_to_reach(time, now)
    }

    /// Whether a time is further ahead than any anchor's error explains.
    pub fn has_yet_to_reach(&self, time: FleetTime, now: Time) -> bool {
        self.at(now).is_some_and(|own| time > own + MISSED_PAUSE)
    }

    /// Makes a leader's anchor exact, since the others go by it. Otherwise its error would grow until it hid a pause.
    ///
    /// It also keeps up with edges that have gained on it, as they do while its clock is slewed back.
    pub fn lead(&mut self, now: Time) {
        let mut gains = Vec::from_iter(std::mem::take(&mut self.gains).into_values());
        gains.sort_unstable();
        let gain = gains.into_iter().nth_back(self.witnesses(now).saturating_sub(1));
        if let Some(old) = self.anchor() {
            let fleet = old.at(now) + gain.unwrap_or_default();
            self.anchor = Some(Anchor { local: now, fleet, error: Duration::ZERO, ..old });
        }
    }

    /// Drops the anchor, and with it the lease, until another edge has told the time.
    pub fn void(&mut self) {
        let (era, witnessed, heard) = (self.era, self.witnessed, std::mem::take(&mut self.heard));
        *self = Self { era, witnessed, heard, ..Self::default() };
    }

    /// Counts from when it first hears of an era, so that it can check the era's maker before it has the time.
    pub fn witness(&mut self, era: Era, began: FleetTime, now: Time) {
        if std::mem::replace(&mut self.witnessed, era) != era {
            self.floor = Some(Anchor { era, local: now, fleet: began, error: Duration::ZERO });
        }
    }

    /// That count, which may be far behind.
    pub fn floor(&self, now: Time) -> Option<(Era, FleetTime)> {
        self.floor.map(|floor| floor.at_least(now))
    }

    /// Follows the group into an era.
    pub fn enter(&mut self, era: Era) {
        self.era = era;
    }

    /// Sets the time of an era that this edge is about to propose. It counts once the group enters that era.
    pub fn propose(&mut self, era: Era, fleet: FleetTime, now: Time) {
        self.anchor = Some(Anchor { era, local: now, fleet, error: Duration::ZERO });
        self.season();
    }

    /// Takes a timed reading if it is tighter than the anchor, or shows that the anchor is wrong. If it is too loose
    /// to take, a wrong anchor is only dropped.
    pub fn adjust(&mut self, timed: &TimedReading) {
        let (reading, answered, error) = (timed.reading, timed.answered, timed.round_trip() / 2);
        let new = Anchor { era: reading.era, local: answered, fleet: reading.time + error, error };
        if new.era != self.era {
            return;
        }
        if self.bears_out(timed) {
            self.unseasoned_since.take_if(|first| timed.asked - *first >= NOTICE_JUMP);
        }
        let is_behind = |old: Anchor| new.fleet + error + old.error_at(answered) < old.at(answered);
        let since = self.behind_since.unwrap_or(answered);
        self.behind_since = self.anchor().is_some_and(is_behind).then_some(since);
        if self.behind_since.is_some_and(|since| answered - since < BEHIND_FOR) {
            return;
        }
        let improves = |old: Anchor| {
            let old_error = old.error_at(answered);
            error <= old_error || old.at(answered).0.abs_diff(new.fleet.0) > error + old_error
        };
        if self.anchor().is_none_or(improves) {
            if self.at(answered).is_none_or(|old| new.fleet > old + MISSED_PAUSE) {
                self.unseasoned_since = Some(answered);
            }
            self.anchor = timed.is_tight().then_some(new);
        }
    }

    /// How many edges must be ahead to count: two, so that one fast clock shows nothing, unless only one is heard.
    fn witnesses(&self, now: Time) -> usize {
        self.heard.values().filter(|at| now - **at < HEARD_WITHIN).take(2).count()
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
        let mut clock = Clock::default();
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
        let mut clock = anchored();
        clock.adjust(&timed(2100, (1, 51_003, 0), 32_100));
        assert_eq!(clock.at(Time(ms(32_100))), Some(FleetTime(ms(81_002))));
    }

    #[test]
    fn a_looser_reading_wins_when_the_two_cant_both_be_right() {
        let mut clock = anchored();
        clock.adjust(&timed(2100, (1, 52_000, 0), 2120));
        assert_eq!(clock.at(Time(ms(2120))), Some(FleetTime(ms(52_010))));
    }

    #[test]
    fn readings_from_a_clock_that_stood_still_count_only_if_they_go_on() {
        let mut clock = anchored();
        clock.adjust(&timed(2100, (1, 39_002, 0), 2100));
        assert_eq!(clock.at(Time(ms(2100))), Some(FleetTime(ms(51_002))));
        clock.adjust(&timed(5100, (1, 42_002, 0), 5100));
        assert_eq!(clock.at(Time(ms(5100))), Some(FleetTime(ms(42_002))));
    }

    #[test]
    fn enough_edges_from_the_future_void_the_anchor() {
        let (mut clock, now) = (anchored(), Time(ms(1100)));
        clock.compare(EdgeId(2), None, now);
        let mut shows_pause = |edge, era, time| {
            clock.compare(EdgeId(edge), Some((Era(era), FleetTime(ms(time)))), now)
        };
        // One fast clock, a small error and another era show nothing.
        for (edge, era, time) in [(1, 1, 62_000), (1, 1, 62_100), (2, 1, 50_400), (3, 2, 62_000)] {
            assert!(!shows_pause(edge, era, time));
        }
        assert!(shows_pause(2, 1, 62_000));
    }

    #[test]
    fn an_edge_that_has_led_for_a_day_notices_a_short_pause() {
        let (mut clock, now) = (anchored(), Time(Duration::from_hours(24)));
        clock.lead(now);
        let theirs = Some((Era(1), clock.at(now).unwrap() + ms(2000)));
        assert!((1..3).all(|edge| clock.compare(EdgeId(edge), theirs, now)));
    }

    #[test]
    fn a_leader_keeps_up_with_two_edges_that_gain_on_it_and_not_with_one() {
        let (mut clock, now) = (anchored(), Time(ms(1100)));
        clock.lead(now);
        for (gains, moved) in [([30, 0], 0), ([30, 20], 20)] {
            let before = clock.at(now).unwrap();
            for (edge, gain) in (1..).zip(gains) {
                clock.compare(EdgeId(edge), Some((Era(1), before + ms(gain))), now);
            }
            (0..2).for_each(|_| clock.lead(now));
            assert_eq!(clock.at(now), Some(before + ms(moved)));
        }
    }

    #[test]
    fn a_time_is_seasoned_only_by_a_reading_of_its_era_that_was_asked_for_well_after_it() {
        let mut clock = anchored();
        clock.adjust(&timed(1110, (1, 50_013, 0), 1900));
        assert!(!clock.is_seasoned());
        clock.adjust(&timed(2000, (1, 50_902, 0), 2000));
        assert!(clock.is_seasoned());
        clock.enter(Era(2));
        clock.adjust(&timed(3000, (2, 70_000, 0), 3000));
        clock.adjust(&timed(4000, (3, 90_000, 0), 4000));
        assert!(!clock.is_seasoned());
    }

    #[test]
    fn a_loose_reading_drops_a_wrong_anchor_and_sets_none() {
        let mut clock = anchored();
        clock.adjust(&timed(2000, (1, 60_000, 0), 3000));
        assert_eq!(clock.at(Time(ms(3000))), None);
    }

    #[test]
    fn an_anchor_is_void_in_another_era() {
        let mut clock = anchored();
        clock.enter(Era(2));
        clock.adjust(&timed(2000, (1, 50_902, 0), 2000));
        assert_eq!(clock.at(Time(ms(2000))), None);
    }
}
