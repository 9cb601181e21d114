//! What an edge does about consoles that it has stopped hearing.
//!
//! A few silent consoles have bad lines, or are gone. The edge calls them often, since each call
//! that arrives tells the console why it waits and draws a packet back, and then gives their places
//! up. When many are silent, the fault is the edge's own or the network's. It then tells every
//! console to hold off, and keeps their connections, which would cost a handshake each to rebuild.

use std::collections::VecDeque;
use std::time::Duration;

use tidecast_wire::message::{CALM_REPORTS, Notice, PROMPT_REPORTS};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use crate::SessionId;

/// A report may come this many times its interval after the last. A console is silent this much later.
const OVERDUE: (f32, Duration) = (1.2, Duration::from_millis(1100));
/// How long a console keeps its place after a report was due, and how long while many are silent.
const PATIENCE: Duration = Duration::from_secs(10);
const PATIENCE_IN_OUTAGE: Duration = Duration::from_secs(80);
/// An outage takes this many silent consoles, and one in so many of all. If they are a half,
/// the rest will soon be silent too.
const FEWEST_FOR_OUTAGE: usize = 16;
const OUTAGE_ONE_IN: usize = 8;
/// An outage is over once it has not shown for this long, so that stragglers can come back.
const OUTAGE_LINGERS: Duration = Duration::from_secs(10);
/// Those that are heard need not hold off for so long.
const TOTAL_LINGERS: Duration = Duration::from_secs(3);
/// How long consoles are told to hold off. They are told twice in that time, as one may be lost.
pub(super) const HOLD: Duration = Duration::from_secs(6);
const REMINDER: Duration = Duration::from_millis(2500);
/// A swamped edge lets a newcomer measure its line for this long before it holds it off. That takes
/// a few packets, and a console that has to guess overfills its line and needs hundreds of repairs.
const STARTING: Duration = Duration::from_secs(3);
/// A line can lose a hundred packets in a row, so calls come this often. Their answers are load,
/// so each round goes to one console in 200, and the silent ones take turns. While they are few, it
/// goes to this many.
const CALL_INTERVAL: Duration = Duration::from_millis(25);
const CALLS_AT_ONCE: usize = 3;
const FEW_TO_CALL: usize = 6;
/// When more than those few are late at once, and as large a share as in an outage, one is likely
/// to begin. Calls then wait this long for it to show.
const CALLS_WAIT: Duration = Duration::from_millis(1500);

/// One console's part of it.
pub(super) struct Contact {
    pub heard: Time,
    began: Time,
    /// Whether one of its links is overloaded, which is an outage for those below it.
    pub link_overloaded: bool,
    /// Whether it has sent something since the last look, at a time when the edge was swamped.
    pub sent_in_flood: bool,
    /// The interval between reports that it has been told, and the one that it says it keeps.
    named: Duration,
    expected: Duration,
    told: Time,
    /// Until when it has been told to hold off.
    held_until: Time,
    is_called: bool,
}

impl Contact {
    pub fn new(now: Time) -> Self {
        let (told, held_until) = Default::default();
        let (named, expected) = (PROMPT_REPORTS, PROMPT_REPORTS);
        Self {
            heard: now,
            began: now,
            link_overloaded: false,
            sent_in_flood: false,
            named,
            expected,
            told,
            held_until,
            is_called: false,
        }
    }

    /// What to tell it if its interval should change. A link's estimate needs prompt reports.
    pub fn name_interval(&mut self, link_congested: bool) -> Option<Notice> {
        let interval = if link_congested { PROMPT_REPORTS } else { CALM_REPORTS };
        let is_news = std::mem::replace(&mut self.named, interval) != interval;
        is_news.then_some(Notice::ReportInterval(interval))
    }

    /// Takes in how far apart it says its reports will be.
    pub fn expect_reports(&mut self, interval: Duration) {
        self.expected = interval.clamp(PROMPT_REPORTS, CALM_REPORTS);
    }

    pub fn is_held(&self, now: Time) -> bool {
        now < self.held_until
    }

    /// Whether it was holding off for some of the time that its next report covers.
    pub fn was_held_lately(&self, now: Time) -> bool {
        now < self.held_until + REMINDER
    }

    /// How long ago its report was due at the latest.
    fn lateness(&self, now: Time) -> Duration {
        let expected = if self.was_held_lately(now) { CALM_REPORTS } else { self.expected };
        now - (self.heard + expected.mul_f32(OVERDUE.0))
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
        let silent = contact.is_silent(now);
        let held = now < contact.held_until;
        let is_starting = now - contact.began < STARTING;
        let outage = (!is_starting && std::mem::take(&mut contact.sent_in_flood))
            || (silent && now < self.outage_until)
            || self.is_total_outage(now)
            || contact.link_overloaded;
        self.counted = (self.counted.0 + 1, self.counted.1 + usize::from(silent));
        self.late.0 += usize::from(!contact.lateness(now).is_zero());
        // A console that an edge has slept through is first called, like any other.
        let was_called = contact.told > contact.heard;
        let patience =
            if outage || held { PATIENCE_IN_OUTAGE } else { contact.expected + PATIENCE };
        if was_called && now - contact.heard > patience {
            return Verdict::Close;
        }
        if outage && now + HOLD >= contact.held_until + REMINDER {
            (contact.told, contact.held_until) = (now, now + HOLD);
            return Verdict::Hold;
        }
        if silent && !outage && !held {
            if !std::mem::replace(&mut contact.is_called, true) {
                self.to_call.push_back(session_id);
            }
            if now - contact.told >= REMINDER {
                contact.told = now;
                return Verdict::Tell(call());
            }
        }
        Verdict::Nothing
    }

    pub fn end_sweep(&mut self, now: Time) {
        let (all, silent) = std::mem::take(&mut self.counted);
        let many_are_late = self.late.0 > FEW_TO_CALL && self.late.0 * OUTAGE_ONE_IN >= all;
        if many_are_late && !self.late.1 {
            self.next_calls = now + CALLS_WAIT;
        }
        self.late = (0, many_are_late);
        let fewest =
            if now < self.outage_until { FEWEST_FOR_OUTAGE / 4 } else { FEWEST_FOR_OUTAGE };
        if silent >= fewest && silent * OUTAGE_ONE_IN >= all {
            self.outage_until = now + OUTAGE_LINGERS;
            if 2 * silent >= all {
                self.total_until = now + TOTAL_LINGERS;
            }
        }
    }

    /// The consoles whose turn it is to be called. Pass each to [`Self::call`].
    pub fn take_turns(&mut self, now: Time, consoles: usize) -> Vec<SessionId> {
        if self.deadline().is_none_or(|due| now < due) {
            return Vec::new();
        }
        self.next_calls = now + CALL_INTERVAL;
        let least = if self.to_call.len() <= FEW_TO_CALL { CALLS_AT_ONCE } else { 1 };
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
        contact.is_called &=
            contact.is_silent(now) && now >= self.outage_until.max(contact.held_until);
        contact.is_called.then(|| {
            self.to_call.push_back(session_id);
            call()
        })
    }

    pub fn deadline(&self) -> Option<Time> {
        (!self.to_call.is_empty()).then_some(self.next_calls)
    }
}

pub(super) fn hold_off() -> Notice {
    refusal(Refusal::Congested, HOLD)
}

fn call() -> Notice {
    refusal(Refusal::Unheard, Duration::ZERO)
}

fn refusal(reason: Refusal, retry_after: Duration) -> Notice {
    Notice::Refused { reason, retry_after, edges: Vec::new() }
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
    fn a_swamped_edge_holds_a_newcomer_off_only_once_it_has_started() {
        let at = |second: u64| Time(Duration::from_secs(100 + second));
        let (mut silence, mut contact) = (Silence::default(), Contact::new(at(0)));
        contact.sent_in_flood = true;
        let verdicts = [1, 2, 3].map(|second| silence.review(at(second), 0, &mut contact));
        assert_eq!(verdicts, [Verdict::Nothing, Verdict::Nothing, Verdict::Hold]);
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
