//! Keeps the allowance of a console that has a mirror up to date.

use std::time::Duration;

use tidecast_wire::message::Request;
use tidecast_wire::time::Time;

use super::DownloadState;
use crate::event::Event;

/// The gaps between requests double from the first to the last. A crowd grows fastest at its start, and
/// an allowance from when it was half its size is twice too large.
const FIRST_GAP: Duration = Duration::from_secs(1);
const LONGEST_GAP: Duration = Duration::from_secs(20);
/// After a gap this long, the request can wait to share the packet of a report.
const UNHURRIED: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct AllowanceTimer {
    next: Time,
    gap: Duration,
}

impl DownloadState {
    /// Has it put out [`Event::Offered`] and [`Event::Allowance`].
    pub(crate) fn keep_allowance(&mut self) {
        self.allowance_timer = Some(AllowanceTimer::default());
    }

    /// An edge has checked the console, and found that it may have its title.
    pub(super) fn note_offer(&mut self) {
        if let Some(timer) = &mut self.allowance_timer {
            *timer = AllowanceTimer::default();
            self.outbox.event(Event::Offered);
        }
    }

    pub(super) fn ask_for_allowance(&mut self, now: Time) {
        let Some(timer) = &mut self.allowance_timer else { return };
        if now < timer.next || !self.outbox.may_ask() {
            return;
        }
        match timer.gap < UNHURRIED {
            true => self.outbox.send(Request::Allowance),
            false => self.outbox.ask_with_next(Request::Allowance),
        }
        timer.gap = (2 * timer.gap).clamp(FIRST_GAP, LONGEST_GAP);
        timer.next = now + timer.gap;
    }
}
