//! Timed quorum reads, which anchor an edge's clock and prove that its catalogue is current.
//!
//! An edge is current for [`CURRENT_FOR`] from when it asked for a quorum read that it has since applied. Nothing
//! else shows it: a heartbeat may come from a deposed leader, or have lain in a socket through a pause. That bounds
//! how long an edge which misses a change goes on as before, whatever keeps the change from it.

use std::time::Duration;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::{FleetTime, Time};

use super::host::{Host, Rule};
use super::message::{GroupMessage, ReadReply};
use super::state::Node;
use super::state::member::Reads;
use crate::clock::{Era, NOTICE_JUMP, TimedReading};

/// It outlasts an election, so that replacing a leader stops no download.
pub const CURRENT_FOR: Duration = Duration::from_secs(2);
/// The same, with time for an edge to act on its end, and for what it has sent to arrive.
pub const STOPPED_AFTER: Duration = CURRENT_FOR.saturating_add(Duration::from_millis(500));
/// For how long a quorum's datagrams bear a clock out. They may be 0.8 s old, which makes the 2 s that are promised.
const BORNE_OUT_FOR: Duration = Duration::from_millis(1150);
/// The time between reads. With an election added, it is still less than an edge stays current for.
const READ_EVERY: Duration = Duration::from_millis(250);
/// The same for an edge that does not know the time, or whose group has yet to serve.
const RETRY: Duration = Duration::from_millis(50);
/// A first read with a longer round trip is made again, for a tighter anchor.
const QUICK: Duration = Duration::from_millis(10);
/// Reads that may wait for the chain to catch up.
const MAX_UNAPPLIED: usize = 8;
/// A shorter jump is a clock being corrected, or a migration. No machine is saved and restored so fast.
const ROLLBACK: Duration = Duration::from_secs(10);

impl Node {
    pub(super) fn read_if_due(&mut self, host: &mut dyn Host) {
        let (leader, now) = (self.known_leader(), host.now());
        let (Some(member), Some(_)) = (&mut self.member, leader) else { return };
        if now < member.reads.due && member.reads.term == member.term {
            return;
        }
        // All edges read at the same moments, so that the leader asks its quorum once for many. Those include each
        // whole second of the day, since a release waits for the first read after its time.
        let into_period = |time: Duration| (time.as_nanos() % READ_EVERY.as_nanos()) as u64;
        let wait = |FleetTime(time)| {
            READ_EVERY - Duration::from_nanos(into_period(host.time_of_day().unwrap_or(time)))
        };
        member.reads.due =
            now + self.clock.at(now).filter(|_| member.applied.serves).map_or(RETRY, wait);
        member.reads.term = member.term;
        let read = GroupMessage::Read(member.incarnation, now);
        self.tell_leader(read, host);
    }

    pub(super) fn hear_read_reply(&mut self, reply: ReadReply, host: &dyn Host) {
        let now = host.now();
        let Some(member) = self.member.as_mut().filter(|it| it.incarnation == reply.asker) else {
            return;
        };
        if !(self.trusts_others_from..=now).contains(&reply.asked) {
            return;
        }
        let timed = TimedReading { asked: reply.asked, reading: reply.reading, answered: now };
        let reads = &mut member.reads;
        if self.leader.is_some() {
            self.clock.lead(now);
        } else if self.clock.at(now).is_none() && timed.round_trip() > QUICK + reads.tolerance {
            reads.tolerance += (QUICK + reads.tolerance) / 2;
        } else {
            reads.tolerance = Duration::ZERO;
            self.clock.adjust(&timed);
        }
        if host.breaks(Rule::ReadTwice) {
            self.clock.season();
        }
        // A leader that has just woken, with most voters, answers as if no time had passed until it notices.
        if let Some(due) = self.clock.second_reading_due() {
            reads.due = reads.due.min(due.max(now + RETRY));
        } else if self.clock.bears_out(&timed) && reads.unapplied.len() < MAX_UNAPPLIED {
            reads.unapplied.push_back(reply);
        }
    }

    pub(super) fn finish_reads(&mut self) {
        // Until its addition is confirmed, a cold start may not know to wait for this edge to stop.
        let is_added = self.confirmed().members.edges.contains_key(&self.id);
        let member = self.member.as_mut().filter(|it| is_added || it.reads.has_caught_up);
        let Some(member) = member else { return };
        let (reads, applied) = (&mut member.reads, &member.applied);
        while let Some(read) = reads.unapplied.pop_front_if(|it| it.index <= applied.version.index)
        {
            reads.current_at = reads.current_at.max(Some(read.asked));
            self.clock.trust_until(read.asked + (CURRENT_FOR - NOTICE_JUMP));
            if !std::mem::replace(&mut reads.has_caught_up, true) {
                tracing::info!("caught up with the fleet");
                self.served.show(applied);
            }
        }
    }

    pub(super) fn hear_clock(&mut self, from: EdgeId, time: Option<(Era, FleetTime)>, now: Time) {
        if self.clock.compare(from, time, now) {
            self.notice_pause(now);
        }
        // This needs no leader, so channels flow through an election however long it takes.
        let agrees = |edge| edge == self.id || self.clock.agrees_with(edge, now);
        let voters = &self.chain.state().members.voters;
        if voters.is_quorum(agrees)
            && self.clock.agrees_with(from, now)
            && !self.is_left_behind(now)
        {
            // Edges that stood still together agree, though another group may have gone on meanwhile.
            if self.archive.woke_at.is_none() {
                self.clock.trust_until(now + BORNE_OUT_FOR);
            }
            if voters.is_quorum(|edge| edge == self.id || self.clock.still_agrees_with(edge)) {
                self.clock.season();
            }
        }
    }

    /// Whether other edges follow a leader that this one can't hear, and so may have bans that it lacks.
    fn is_left_behind(&self, now: Time) -> bool {
        !self.timing().is_current(now) && self.cold_start.reports.values().any(|it| it.1.is_led)
    }

    /// On a machine with no hardware clock, a step of the wall clock is the only sign of a rollback. But no new group
    /// can start while the archive is down, so an edge that knew it to be down takes the step for what it seems.
    pub(super) fn notice_step(&mut self, gap: Duration, host: &mut dyn Host) {
        let is_down = self.archive.any_fault().is_some()
            || self.member.as_ref().is_some_and(|member| member.progress.archive_is_down);
        self.notice_jump(if is_down { Duration::ZERO } else { gap }, host);
    }

    pub(super) fn notice_pause(&mut self, now: Time) {
        tracing::warn!("this machine's clock has stood still; asking the fleet for the time");
        self.forget_time(now);
    }

    /// A machine that is rolled back with its memory wakes as from a pause, and may have forgotten a vote.
    pub(super) fn notice_jump(&mut self, gap: Duration, host: &mut dyn Host) {
        tracing::warn!("this machine may have been paused; asking the fleet for the time");
        self.forget_time(host.now() + NOTICE_JUMP);
        if gap >= ROLLBACK && !host.breaks(Rule::RetireAfterJump) {
            self.leave();
            self.cold_start.forget();
            self.cold_start.listening_since = None;
            self.archive.forget();
        }
    }

    fn forget_time(&mut self, trusts_others_from: Time) {
        self.clock.void();
        self.leader.iter_mut().for_each(|leader| leader.timekeeping = Default::default());
        self.trusts_others_from = trusts_others_from;
        if let Some(Reads { current_at, unapplied, .. }) =
            self.member.as_mut().map(|it| &mut it.reads)
        {
            *current_at = None;
            unapplied.clear();
        }
    }
}
