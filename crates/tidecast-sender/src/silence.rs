//! What an edge does about consoles that it has stopped hearing.
//!
//! A few silent consoles have bad lines, or are gone. The edge calls them often, since each call
//! that arrives tells the console why it waits and draws a packet back, and then gives their places
//! up. When many are silent, the fault is the edge's own or the network's. It then tells every
//! console to hold off, and keeps their connections, which would cost a handshake each to rebuild.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use tidecast_wire::message::Notice;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use crate::SessionId;

/// A report is overdue by a second after this long.
const SILENT: Duration = Duration::from_millis(3500);
/// How long a silent console keeps its place, and how long while many are silent.
const PATIENCE: Duration = Duration::from_secs(12);
const PATIENCE_IN_OUTAGE: Duration = Duration::from_secs(80);
/// Many means this many, and a half of all. It goes on meaning that down to a quarter.
const FEWEST_FOR_OUTAGE: usize = 16;
/// An outage is over once it has not shown for this long, so that stragglers can come back.
const OUTAGE_LINGERS: Duration = Duration::from_secs(3);
/// How long consoles are told to hold off. They are told twice in that time, as one may be lost.
const HOLD: Duration = Duration::from_secs(6);
const REMINDER: Duration = Duration::from_millis(2500);
/// A line can lose a hundred packets in a row, so calls come this often. Their answers are load,
/// so each round goes to one console in 200, within these bounds, and the silent ones take turns.
const CALL_INTERVAL: Duration = Duration::from_millis(25);
const CALLS_AT_ONCE: RangeInclusive<usize> = 3..=64;

/// One console's part of it.
pub(super) struct Contact {
    pub heard: Time,
    told: Time,
    is_called: bool,
}

impl Contact {
    pub fn new(now: Time) -> Self {
        Self { heard: now, told: Time::default(), is_called: false }
    }

    fn is_silent(&self, now: Time) -> bool {
        now - self.heard >= SILENT
    }
}

/// What to do about a console.
#[derive(Debug, PartialEq)]
pub(super) enum Verdict {
    Nothing,
    Tell(Notice),
    Close,
}

#[derive(Default)]
pub(super) struct Silence {
    /// Consoles looked at in this sweep, and how many of them were silent.
    counted: (usize, usize),
    outage_until: Time,
    to_call: VecDeque<SessionId>,
    next_calls: Time,
}

impl Silence {
    pub fn is_outage(&self, now: Time) -> bool {
        now < self.outage_until
    }

    /// Looks at one console, in a sweep of all.
    pub fn review(&mut self, now: Time, session_id: SessionId, contact: &mut Contact) -> Verdict {
        let (silent, outage) = (contact.is_silent(now), self.is_outage(now));
        self.counted = (self.counted.0 + 1, self.counted.1 + usize::from(silent));
        // A console that an edge has slept through is first called, like any other.
        let was_called = contact.told > contact.heard;
        if was_called && now - contact.heard > if outage { PATIENCE_IN_OUTAGE } else { PATIENCE } {
            return Verdict::Close;
        }
        if silent && !outage && !std::mem::replace(&mut contact.is_called, true) {
            self.to_call.push_back(session_id);
        }
        if (silent || outage) && now - contact.told >= REMINDER {
            contact.told = now;
            return Verdict::Tell(if outage { refusal(Refusal::Congested, HOLD) } else { call() });
        }
        Verdict::Nothing
    }

    pub fn end_sweep(&mut self, now: Time) {
        let (all, silent) = std::mem::take(&mut self.counted);
        let one_in = if self.is_outage(now) { 4 } else { 2 };
        if silent >= FEWEST_FOR_OUTAGE && silent * one_in >= all {
            self.outage_until = now + OUTAGE_LINGERS;
        }
    }

    /// The consoles whose turn it is to be called. Pass each to [`Self::call`].
    pub fn take_turns(&mut self, now: Time, consoles: usize) -> Vec<SessionId> {
        if self.deadline().is_none_or(|due| now < due) {
            return Vec::new();
        }
        self.next_calls = now + CALL_INTERVAL;
        let most = (consoles / 200).clamp(*CALLS_AT_ONCE.start(), *CALLS_AT_ONCE.end());
        self.to_call.drain(..self.to_call.len().min(most)).collect()
    }

    /// What to send a console on its turn, unless it needs no more calls.
    pub fn call(
        &mut self,
        now: Time,
        session_id: SessionId,
        contact: &mut Contact,
    ) -> Option<Notice> {
        contact.is_called &= contact.is_silent(now) && !self.is_outage(now);
        contact.is_called.then(|| {
            self.to_call.push_back(session_id);
            call()
        })
    }

    pub fn deadline(&self) -> Option<Time> {
        (!self.to_call.is_empty()).then_some(self.next_calls)
    }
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
                    Verdict::Tell(notice) if notice == call() => fate.calls += 1,
                    Verdict::Tell(_) => fate.holds += 1,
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
