//! What an edge does about consoles that it has stopped hearing.
//!
//! A few silent consoles have bad lines, or are gone. The edge calls them often, since each call
//! that arrives tells the console why it waits and draws a packet back, and then gives their places
//! up. When many are silent, the fault is the edge's own or the network's. It then tells every
//! console to hold off, and keeps their connections, which would cost a handshake each to rebuild.
//! It does the same, and takes back their data, for consoles that a jammed link keeps from hearing it.

use std::collections::VecDeque;
use std::time::Duration;

use tidecast_wire::catalogue::EPOCH_LENGTH;
use tidecast_wire::message::{CALM_REPORTS, Notice, PROMPT_REPORTS};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use super::connections::SessionId;
use crate::base::tuning::{
    CALL_INTERVAL, FEW, HOLD, OUTAGE_ONE_IN, OVERDUE, PATIENCE, PATIENCE_IN_OUTAGE, REMINDER,
    SHED_BEFORE_HOLD, SWEEP,
};

/// An edge that is awake looks at each console more often than this.
const SLEEP: Duration = Duration::from_millis(3500);

/// One console's part of it.
pub(super) struct Contact {
    pub heard: Time,
    /// Whether most of what it is sent seems not to arrive, and whether that is so of many below
    /// one of its links. Trying harder would then only jam that link further.
    pub is_deaf: bool,
    pub is_link_jammed: bool,
    /// Until when its data is taken to flood its path. One packet that gets through does not end that.
    flooded_until: Time,
    /// Until when it is called, as it has complained meanwhile.
    owed_until: Time,
    /// Until when it is sent no data for that reason.
    pub jammed_until: Time,
    /// Until when its circuit breaker's last trip is a sign of a jam.
    tripped_until: Time,
    /// When the sweep last looked at it, and when that was the first look after the edge had slept.
    looked: Time,
    woke: Time,
    /// How many of its packets the edge has shed since it last read a message or gave a hold.
    shed: u8,
    /// Whether it is to hold off at the next look, as the edge is swamped.
    pub is_owed_hold: bool,
    /// When it was asked to move, until it shows that it has stayed. Its silence meanwhile means that it has gone, and
    /// that the packet which said so was shed.
    pub sent_away: Option<Time>,
    /// Whether the edge's own overload would explain its silence. Many such are no sign of an outage.
    pub may_have_left: bool,
    /// The interval between reports that it says it keeps.
    expected: Duration,
    told: Time,
    /// Until when it has been told to hold off.
    held_until: Time,
    /// Whether that is for want of CPU.
    pub is_held_for_cpu: bool,
    is_called: bool,
}

impl Contact {
    pub fn new(now: Time) -> Self {
        let (told, held_until) = Default::default();
        let (is_deaf, is_link_jammed, jammed_until, is_owed_hold, is_called) = Default::default();
        Self {
            heard: now,
            is_deaf,
            is_link_jammed,
            flooded_until: Time::default(),
            owed_until: Time::default(),
            jammed_until,
            tripped_until: Time::default(),
            looked: now,
            woke: Time::default(),
            shed: 0,
            is_owed_hold,
            sent_away: None,
            may_have_left: false,
            expected: CALM_REPORTS,
            told,
            held_until,
            is_held_for_cpu: false,
            is_called,
        }
    }

    pub fn note_message(&mut self, now: Time) {
        (self.heard, self.shed) = (now, 0);
        self.sent_away.take_if(|at| now - *at > CALM_REPORTS);
    }

    /// Notes a packet that the edge had no time to read.
    pub fn note_shed(&mut self, arrived: Time) {
        (self.heard, self.shed) = (self.heard.max(arrived), (self.shed + 1) % SHED_BEFORE_HOLD);
        self.is_owed_hold |= self.shed == 0;
    }

    /// Takes in how far apart it says its reports will be.
    pub fn expect_reports(&mut self, interval: Duration) {
        self.expected = interval.clamp(PROMPT_REPORTS, EPOCH_LENGTH);
    }

    /// Whether it has sent no packet since well before its report was due. A sleeping edge hears none.
    pub fn is_overdue(&self, now: Time, last_packet: impl FnOnce() -> Time) -> bool {
        let is_old = |time: Time| now - time > self.expected + CALM_REPORTS;
        is_old(self.heard) && is_old(last_packet()) && !self.has_edge_just_slept(now)
    }

    /// Whether it reports only when a key comes.
    pub fn reports_with_keys(&self) -> bool {
        self.expected == EPOCH_LENGTH
    }

    /// Notes that it is deaf, with much data unacknowledged.
    pub fn note_flood_of_data(&mut self, now: Time) {
        self.flooded_until = now + PROMPT_REPORTS;
    }

    pub fn has_edge_just_slept(&self, now: Time) -> bool {
        now - self.looked > SLEEP || now - self.woke < CALM_REPORTS
    }

    pub fn note_trip(&mut self, now: Time) {
        self.tripped_until = now + HOLD;
    }

    /// Whether it is a sign that one of its links is jammed. One that holds off answers so seldom
    /// that a lossy line would make it seem deaf, and the jam would never end.
    pub fn shows_jam(&self, now: Time) -> bool {
        let has_tripped = now < self.tripped_until;
        (has_tripped || self.is_deaf || now < self.flooded_until) && now >= self.jammed_until
    }

    /// Stops its data, and returns what to tell it.
    pub fn hold_for_jam(&mut self, now: Time) -> Notice {
        (self.told, self.held_until, self.jammed_until) = (now, now + HOLD, now + HOLD);
        hold_off()
    }

    /// Whether its next report is due within this long.
    pub fn will_report_within(&self, now: Time, span: Duration) -> bool {
        (now..=now + span).contains(&(self.heard + self.expected))
    }

    /// When its next report is due, if it shows no sign of trouble.
    pub fn calm_until(&self, now: Time) -> Option<Time> {
        let is_troubled = self.is_link_jammed || self.shows_jam(now) || self.is_owed_hold;
        (!is_troubled).then_some(self.heard + self.expected)
    }

    pub fn is_held(&self, now: Time) -> bool {
        now < self.held_until
    }

    pub fn is_held_for_outage(&self, now: Time) -> bool {
        self.is_held(now) && self.held_until > self.jammed_until && !self.is_held_for_cpu
    }

    /// Whether it is being told to hold off just now.
    pub fn is_held_from(&self, now: Time) -> bool {
        self.held_until == now + HOLD
    }

    /// Whether it has been silent for so long that it says nothing about its links.
    pub fn may_be_gone(&self, now: Time) -> bool {
        now - self.heard > self.expected + PATIENCE
    }

    /// Whether it was holding off for some of the time that its next report covers.
    fn was_held_lately(&self, now: Time) -> bool {
        now < self.held_until + REMINDER
    }

    /// How long ago its report was due at the latest.
    fn lateness(&self, now: Time) -> Duration {
        let least = if self.was_held_lately(now) { CALM_REPORTS } else { PROMPT_REPORTS };
        let expected = self.expected.max(least);
        now - (self.heard + expected + expected.min(CALM_REPORTS) / OVERDUE.0)
    }

    fn is_silent(&self, now: Time) -> bool {
        self.lateness(now) >= OVERDUE.1
    }
}

/// What to do about a console.
#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    Nothing,
    Tell(Notice),
    /// Tell it to [`hold_off`].
    Hold,
    Close,
}

#[derive(Default)]
pub(super) struct Silence {
    /// Consoles looked at in this sweep, and how many of them were silent.
    counted: (usize, usize),
    /// How many of them were late, and whether many were in the last sweep.
    late: (usize, bool),
    /// Until when there is an outage, and one that is taken to include every console.
    outage_until: Time,
    total_until: Time,
    to_call: VecDeque<SessionId>,
    next_calls: Time,
}

impl Silence {
    /// Whether most consoles are silent.
    pub fn is_total_outage(&self, now: Time) -> bool {
        now < self.total_until
    }

    /// Looks at one console, in a sweep of all.
    pub fn review(&mut self, now: Time, session_id: SessionId, contact: &mut Contact) -> Verdict {
        if now - std::mem::replace(&mut contact.looked, now) > SLEEP {
            contact.woke = now;
        }
        let silent = contact.is_silent(now);
        if silent && contact.sent_away.is_some() {
            return Verdict::Close;
        }
        let held = now < contact.held_until;
        if silent && held && contact.may_have_left {
            return Verdict::Close;
        }
        let is_jammed =
            contact.is_link_jammed && (contact.is_deaf || silent || contact.shows_jam(now));
        let outage = std::mem::take(&mut contact.is_owed_hold)
            || is_jammed
            || (silent && now < self.outage_until)
            || self.is_total_outage(now);
        self.counted = (self.counted.0 + 1, self.counted.1 + usize::from(silent));
        self.late.0 += usize::from(!contact.lateness(now).is_zero());
        // A console that an edge has slept through is first called, like any other.
        let was_called = contact.told > contact.heard;
        // While many are late, an outage may be about to show.
        let is_kept = (outage || held || self.late.1) && now - contact.heard <= PATIENCE_IN_OUTAGE;
        if was_called && contact.may_be_gone(now) && !is_kept {
            return Verdict::Close;
        }
        if outage && now + HOLD >= contact.held_until + REMINDER {
            (contact.told, contact.held_until) = (now, now + HOLD);
            if is_jammed {
                contact.jammed_until = contact.held_until;
            }
            return Verdict::Hold;
        }
        if silent && !outage && !held {
            self.begin_calls(session_id, contact);
            if now - contact.told >= REMINDER {
                contact.told = now;
                return Verdict::Tell(call());
            }
        }
        Verdict::Nothing
    }

    /// Counts a calm console without a look at it, unless all are to hold off. Returns whether it did.
    pub fn pass_over(&mut self, now: Time) -> bool {
        let may_pass = !self.is_total_outage(now);
        self.counted.0 += usize::from(may_pass);
        may_pass
    }

    /// A console has complained. One answer would be lost in a flood of its data, so it gets many.
    pub fn hear_complaint(&mut self, now: Time, session_id: SessionId, contact: &mut Contact) {
        if now < contact.flooded_until {
            contact.owed_until = now + PROMPT_REPORTS / 2;
            self.begin_calls(session_id, contact);
        }
    }

    fn begin_calls(&mut self, session_id: SessionId, contact: &mut Contact) {
        if !std::mem::replace(&mut contact.is_called, true) {
            self.to_call.push_back(session_id);
        }
    }

    /// An outage lingers so that stragglers can come back. Those that are heard hold off less long.
    pub fn note_outage(&mut self, now: Time) {
        self.outage_until = now + PATIENCE;
    }

    pub fn end_sweep(&mut self, now: Time) {
        let (all, silent) = std::mem::take(&mut self.counted);
        let many_are_late = self.late.0 > FEW && self.late.0 * OUTAGE_ONE_IN >= all;
        if many_are_late && !self.late.1 {
            // An outage is likely to begin, so calls wait until the late would be found silent.
            self.next_calls = now + OVERDUE.1 + SWEEP;
        }
        self.late = (0, many_are_late);
        if silent >= 2 * FEW && silent * OUTAGE_ONE_IN >= all {
            self.note_outage(now);
            if 2 * silent >= all {
                self.total_until = now + HOLD / 2;
            }
        }
    }

    /// The consoles whose turn it is to be called. Pass each to [`Self::call`].
    pub fn take_turns(&mut self, now: Time, consoles: usize) -> Vec<SessionId> {
        if self.deadline().is_none_or(|due| now < due) {
            return Vec::new();
        }
        self.next_calls = now + CALL_INTERVAL;
        let least = if self.to_call.len() <= FEW { FEW / 2 } else { 1 };
        let most = (consoles / 200).max(least);
        self.to_call.drain(..self.to_call.len().min(most)).collect()
    }

    /// What to send a console on its turn, unless it needs no more calls.
    pub fn call(
        &mut self,
        now: Time,
        session_id: SessionId,
        contact: &mut Contact,
    ) -> Option<Notice> {
        let is_silent = contact.is_silent(now);
        contact.is_called &= (is_silent || now < contact.owed_until)
            && now >= self.outage_until.max(contact.held_until);
        contact.is_called.then(|| {
            self.to_call.push_back(session_id);
            if is_silent { call() } else { refusal(Refusal::Busy, PROMPT_REPORTS) }
        })
    }

    pub fn deadline(&self) -> Option<Time> {
        (!self.to_call.is_empty()).then_some(self.next_calls)
    }
}

pub(super) fn hold_off() -> Notice {
    refusal(Refusal::Congested, HOLD)
}

/// The same from a shard that has no time, which is no reason for a console to doubt its links.
pub(super) fn hold_for_cpu() -> Notice {
    let (reason, edges) = (Refusal::Congested, Vec::new());
    Notice::Refused { reason, retry_after: HOLD, edges, lacks_cpu: Some(true) }
}

fn call() -> Notice {
    refusal(Refusal::Unheard, Duration::ZERO)
}

fn refusal(reason: Refusal, retry_after: Duration) -> Notice {
    Notice::Refused { reason, retry_after, edges: Vec::new(), lacks_cpu: None }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Debug, Default)]
    struct Fate {
        calls: u32,
        holds: u32,
        closed: Option<u64>,
    }

    /// What becomes of 100 consoles in 100 s, if the first `silent` say nothing until `until_ms`.
    fn fates(silent: usize, until_ms: u64) -> Vec<Fate> {
        let at = |millis| Time(Duration::from_millis(100_000 + millis));
        let (mut silence, mut fates) = (Silence::default(), vec![Fate::default(); 100]);
        let mut contacts: Vec<_> = (0..100).map(|_| Contact::new(at(0))).collect();
        contacts.iter_mut().for_each(|contact| contact.expect_reports(PROMPT_REPORTS));
        for millis in (0..100_000).step_by(25) {
            for id in silence.take_turns(at(millis), 100) {
                if fates[id].closed.is_none()
                    && silence.call(at(millis), id, &mut contacts[id]).is_some()
                {
                    fates[id].calls += 1;
                }
            }
            if millis % 500 > 0 {
                continue;
            }
            for (id, fate) in fates.iter_mut().enumerate().filter(|(_, fate)| fate.closed.is_none())
            {
                if id >= silent || millis >= until_ms {
                    contacts[id].heard = at(millis);
                }
                match silence.review(at(millis), id, &mut contacts[id]) {
                    Verdict::Tell(_) => fate.calls += 1,
                    Verdict::Hold => fate.holds += 1,
                    Verdict::Close => fate.closed = Some(millis / 1000),
                    Verdict::Nothing => {}
                }
            }
            silence.end_sweep(at(millis));
        }
        fates
    }

    #[test]
    fn a_few_silent_consoles_are_called_often_and_then_closed() {
        let fates = fates(2, u64::MAX);
        assert!(
            fates[..2].iter().all(|fate| fate.calls > 300 && fate.closed == Some(12)),
            "{fates:?}"
        );
        assert!(
            fates[2..].iter().all(|fate| fate.calls + fate.holds == 0 && fate.closed.is_none())
        );
    }

    #[test]
    fn one_that_was_sent_away_is_forgotten_once_it_is_silent_unless_it_has_reported_since() {
        let at = |seconds| Time(Duration::from_secs(seconds));
        let is_closed = [1, 6].map(|reports_at| {
            let (mut silence, mut contact) = (Silence::default(), Contact::new(at(0)));
            contact.sent_away = Some(at(0));
            contact.note_message(at(reports_at));
            silence.note_outage(at(14));
            silence.review(at(15), 0, &mut contact) == Verdict::Close
        });
        assert_eq!(is_closed, [true, false]);
    }

    #[test]
    fn in_an_outage_all_are_told_to_hold_off_and_keep_their_connections_for_a_minute() {
        for fate in fates(80, 60_000) {
            assert!(
                fate.calls <= 1 && (22..26).contains(&fate.holds) && fate.closed.is_none(),
                "{fate:?}"
            );
        }
        assert!(fates(80, u64::MAX)[..80].iter().all(|fate| fate.closed == Some(80)));
    }
}
