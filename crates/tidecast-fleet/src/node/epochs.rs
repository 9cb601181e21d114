//! The leader's duty to commit key epochs, and to keep the time by which they start.
//!
//! An epoch is proposed `EPOCH_LEAD` before it starts and never sooner, so no key outlasts a later revocation by more
//! than `EPOCH_LEAD + EPOCH_LENGTH`. A channel's rows and authentication keys follow from the epoch's number, so a
//! group uses only numbers that a confirmed entry has reserved for it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::Rng;
use tidecast_wire::catalogue::{EPOCH_LEAD, EPOCH_LENGTH, Epoch};
use tidecast_wire::secret::Secret;
use tidecast_wire::time::{FleetTime, Time};

use super::agreed::Agreed;
use super::archiver::CLONES_STOP_WITHIN;
use super::host::{Host, Rule};
use super::reads::STOPPED_AFTER;
use super::state::Node;
use super::state::leader::{Archiver, Search, Timekeeping};
use crate::clock::{Era, NOTICE_JUMP, TimedReading};
use crate::history::entry::Body;

/// The numbers that a `Start` reserves. They are few, so that a fleet which keeps starting does not use up all 2^32.
const FIRST_RESERVATION: u64 = 1024;
/// A group's first number counts these spans since the start of 2025. A group uses one number in twenty of them.
const NUMBER_EVERY: Duration = Duration::from_millis(500);
const NUMBERS_BEGAN: Duration = Duration::from_secs(1_735_689_600);
/// A later time of day, in 2076 or after, is taken to be wrong, as it would leave too few numbers.
const LAST_BY_CLOCK: u64 = 3 << 30;
/// An archive may be seeded from a copy that lacks reservations. With no clock to go by, its first group skips at
/// least so many numbers.
const LEAP: u64 = 1 << 22;
/// A group that has lasted for this many epochs reserves more.
const PROBATION: u64 = 3;
/// It then keeps between half of this and all of it in hand, which lasts a week.
const RESERVATION: u64 = 65_536;
/// The next two epochs, the one in use, and the one before it for late repair.
const EPOCHS_KEPT: usize = 4;
/// How long after a group has ended its edges may still have keys.
const LONGEST_LEASE: Duration = Duration::from_secs(25);
/// Bans that waited through an election get this long to reach the new leader before its first epoch.
const BANS_FIRST: Duration = Duration::from_millis(400);
/// Any epoch waits up to this long while an edge that is up has some.
const BANS_AT_MOST: Duration = Duration::from_secs(2);
/// How long a leader waits for an edge that has told it the time once, or for any if it has a time of its own.
const SEARCH_AT_MOST: Duration = Duration::from_secs(1);
/// How long a leader waits for an epoch's mark. Channels must go on with the archive down.
const MARK_WAIT: Duration = Duration::from_secs(1);

impl Node {
    /// The numbers for a group that starts now.
    ///
    /// A restored fleet has only the time of day to tell it which numbers it has used since its backup. So each group
    /// begins at the clock's number, which no earlier group has reached, even if one had reserved it. If the clock
    /// is in doubt, or the last group came to grief, it begins after every reservation as well.
    pub(super) fn first_reservation(&self, host: &dyn Host) -> RangeInclusive<u64> {
        let (state, archive) = (self.chain.state(), self.saver.notes().archive);
        let spans = host.time_of_day().and_then(|time| time.checked_sub(NUMBERS_BEGAN));
        let by_clock = spans.map(|it| (it.as_millis() / NUMBER_EVERY.as_millis()) as u64);
        let by_clock = by_clock.filter(|number| *number <= LAST_BY_CLOCK).unwrap_or(0);
        // A group that began ahead of the clock may have used any of its numbers.
        let used = match state.start.last_epoch >= state.start.first_epoch + FIRST_RESERVATION {
            true => (state.start.first_epoch + PROBATION).max(self.served.last_epoch()),
            false => state.reserved,
        };
        // It is random, as the same copy may seed another archive.
        let leap = LEAP + u64::from(archive.random) % (3 * LEAP);
        let first = match () {
            () if host.breaks(Rule::ReserveEpochs) => state.start.first_epoch + 1,
            () if by_clock > used && self.dissolved != Some(state.group) => by_clock,
            () if archive == state.start.archive => by_clock.max(state.reserved + 1),
            () => by_clock.max(state.reserved + 1 + leap),
        };
        // One more number shows the next founder that this group began by the clock.
        first..=state.reserved.max(first + FIRST_RESERVATION - 1 + u64::from(first == by_clock))
    }

    /// The group's value with its next epoch, if that is due.
    pub(super) fn next_epoch(&mut self, host: &mut dyn Host) -> Option<Agreed> {
        let (now, time) = (host.now(), self.leaders_time(host.now())?);
        let (member, leader) = (self.member.as_ref()?, self.leader.as_mut()?);
        let (last, start) = (member.applied.epochs.last(), &self.chain.state().start);
        if last.zip(time).is_some_and(|(last, time)| time < last.end - EPOCH_LEAD) {
            return None;
        }
        let follows = last.zip(time).is_some_and(|(last, time)| time <= last.end);
        // A number is skipped after a gap, so that epochs with adjacent numbers are adjacent in time.
        let sequence = last.map_or(start.first_epoch, |it| it.sequence + 2 - u64::from(follows));
        if sequence > self.served.confirmed().reserved
            || member.applied.confirmed < member.group.slot
        {
            return None;
        }
        let has_stragglers = start.has_stragglers && !host.breaks(Rule::WaitForStragglers);
        let has_bans =
            |edge: &_| leader.recent(*edge, BANS_FIRST, now).is_some_and(|it| it.holds.has_bans);
        let has_bans = leader.followers.keys().any(has_bans)
            || leader.queue.iter().any(|request| request.edit.is_ban());
        let waited = now - *leader.timekeeping.due_since.get_or_insert(now);
        let must_wait = match last {
            None => has_stragglers && now - member.entered < STOPPED_AFTER,
            Some(_) => member.term > 1 && now - leader.elected < BANS_FIRST,
        };
        if must_wait || has_bans && waited < BANS_AT_MOST {
            return None;
        }
        leader.timekeeping = Timekeeping::default();

        let mut next = Agreed::clone(&member.applied);
        // Fleet time follows the numbers from one group to the next, so no edge sees it go back.
        let first =
            FleetTime(EPOCH_LENGTH * (sequence - 1) as u32).max(self.served.last_epoch_end());
        let end = last.map_or(first, |last| last.end);
        if time.is_none() {
            // Nothing bounds how long the clocks stood still, so time resumes after every committed epoch.
            next.era = Era(host.random().random());
            self.clock.propose(next.era, end, now);
            next.era_began = end;
            next.stragglers_until = match last {
                Some(_) => end + LONGEST_LEASE,
                None if has_stragglers => end + (LONGEST_LEASE - STOPPED_AFTER),
                None => end + CLONES_STOP_WITHIN,
            };
        }
        let (start, secret) = (end.max(time.unwrap_or(end)), Secret::new(host.random().random()));
        next.epochs.push(Epoch { sequence, start, end: start + EPOCH_LENGTH, secret });
        // A clone may be making the same number, and nothing says how late this will be committed.
        next.withheld.get_or_insert(sequence);
        let expulsions = self.chain.state().expulsions();
        if next.expulsions.0 != expulsions {
            next.expulsions = (expulsions, sequence);
        }
        next.epochs.drain(..next.epochs.len().saturating_sub(EPOCHS_KEPT));
        Some(next)
    }

    /// The last withheld epoch that may now begin, since it has its mark or has waited long enough for the archive.
    pub(super) fn last_epoch_to_open(&mut self, committed: &Agreed, now: Time) -> Option<u64> {
        let Archiver { marked, awaited, .. } = &mut self.leader.as_mut()?.archiver;
        let withheld = committed.withheld_epochs().iter().map(|epoch| epoch.sequence);
        let since = |sequence| (sequence, awaited.get(&sequence).copied().unwrap_or(now));
        *awaited = withheld.map(since).collect();
        let may_open =
            |(sequence, since): &(&u64, &Time)| **sequence <= *marked || now - **since >= MARK_WAIT;
        awaited.iter().take_while(may_open).last().map(|(sequence, _)| *sequence)
    }

    pub(super) fn next_reservation(&self, agreed: &Agreed) -> Option<Body> {
        let (state, last) = (self.chain.state(), agreed.epochs.last()?.sequence);
        let is_due = last + 1 >= state.start.first_epoch + PROBATION
            && state.reserved < last + RESERVATION / 2;
        is_due.then_some(Body::Reserve(last + RESERVATION))
    }

    /// The fleet's time, or `Some(None)` once a quorum has answered and too few had it.
    fn leaders_time(&mut self, now: Time) -> Option<Option<FleetTime>> {
        let (member, leader) = (self.member.as_ref()?, self.leader.as_mut()?);
        let own = self.clock.at(now);
        leader.timekeeping.is_unproven &= own.is_some() && !self.clock.is_proven(now);
        let is_borne_out = !leader.timekeeping.is_unproven && leader.borne_out == leader.answered;
        if own.is_some() && is_borne_out || member.applied.epochs.is_empty() {
            leader.timekeeping.search = None;
            return Some(own);
        }
        let new = Search { began: now, first_round: leader.round + 1, readings: BTreeMap::new() };
        let Search { began, first_round, readings } = leader.timekeeping.search.get_or_insert(new);
        // An edge that was paused along with this one tells the wrong time until it has noticed.
        let is_sure = |(since, timed): &&(Time, TimedReading)| timed.asked - *since >= NOTICE_JUMP;
        let is_awaited = |it: &(Time, _)| !is_sure(&it) && now - it.0 < SEARCH_AT_MOST;
        if now - *began < NOTICE_JUMP
            || leader.answered < *first_round
            || readings.values().any(is_awaited)
        {
            return None;
        }
        // A clock that is wrong has stood still, so the one that is furthest ahead counts.
        let sure = readings.values().filter(is_sure).map(|(_, timed)| timed);
        let by_now = |timed: &&TimedReading| timed.reading.time + (now - timed.answered);
        let best = sure.max_by_key(by_now);
        // Any minority of the clocks may have stood still unnoticed, so only edges that have a time count.
        let has_time = |edge, _| match edge == self.id {
            true => own.is_some() && (best.is_some() || self.clock.is_seasoned()),
            false => readings.get(&edge).filter(is_sure).is_some(),
        };
        if !member.applied.is_quorum(has_time) {
            if own.is_some() && now - *began < SEARCH_AT_MOST {
                return None;
            }
            self.clock.void();
        } else if let Some(best) = best.filter(|best| Some(by_now(best)) > own) {
            self.clock.adjust(best);
        }
        self.clock.season();
        (leader.timekeeping.is_unproven, leader.borne_out) = (false, leader.answered);
        Some(self.clock.at(now))
    }
}
