//! Ends a download, and sees to it that some edge counts a complete one, even if its own has died.
//!
//! The application has its copy by then, and hears nothing of this. Another edge is sought by the
//! rules of any move, so a crowd that has finished costs the fleet no more than one that has not.

use std::time::Duration;

use tidecast_wire::layout::Layout;
use tidecast_wire::message::{Measurements, Message, Notice, Request, ToConsole};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use super::DownloadState;
use crate::outbox::{Command, Failure, Outbox, Output};

/// The longest that a finished download tries to get itself counted. That is time to find its edge
/// silent, to go once round the fleet, and to shake hands.
pub const LAST_REPORT_PATIENCE: Duration = Duration::from_secs(8);
/// An edge answers once another has a copy of its counts. One that dies meanwhile is found out by a repeat.
const REPEAT_AFTER: Duration = Duration::from_millis(500);

/// A report of completion that no edge has confirmed.
pub(super) struct LastReport {
    measured: Measurements,
    /// The connections on which it has gone, and the requests by a pass.
    tries: u8,
    pub until: Time,
    /// Whether its edge has acknowledged it, so that no silence would be noticed.
    pub is_acknowledged: bool,
    repeat_at: Option<Time>,
}

impl LastReport {
    /// Puts it in a request by a pass, and returns how often it has gone before. An edge takes a second first try for another download.
    pub fn send_by_pass(&mut self, request: &mut Outbox) -> u8 {
        request.send(Request::Report(self.measured));
        let before = self.tries;
        self.tries = before.saturating_add(1);
        before
    }
}

impl DownloadState {
    /// Finishes if every block is proven.
    pub fn finish_if_complete(&mut self, now: Time) {
        let complete =
            self.transfer.as_ref().filter(|it| it.ledger.is_complete() && !self.finished);
        if let Some((layout, measured)) = complete.map(|it| (it.layout, it.measurements(now))) {
            self.leave_channels(now);
            self.await_count(now, measured);
            self.finish(Ok(layout));
        }
    }

    /// Leaves every channel and tells the edge at once, as an edge keeps up the channels of a
    /// console that only disconnects, in case it is moving.
    pub(crate) fn leave_channels(&mut self, now: Time) {
        if let Some(transfer) = self.transfer.as_mut().filter(|_| !self.finished) {
            transfer.membership.choose(now, None, &mut self.outbox);
            let is_idle = !self.wanted.has_line() && !self.wanted.lacks_any();
            self.outbox
                .send(Request::Report(Measurements { is_idle, ..transfer.measurements(now) }));
        }
    }

    pub(crate) fn fail(&mut self, failure: Failure) {
        self.disconnected();
        self.last_report = None;
        self.finish(Err(failure));
    }

    fn finish(&mut self, result: Result<Layout, Failure>) {
        if !std::mem::replace(&mut self.finished, true) {
            self.outbox.push(Output::Finished(result));
            self.outbox.has_ended = true;
        }
    }

    /// Whether it is complete, and still waits to hear that an edge has counted it.
    pub fn is_reporting(&self) -> bool {
        self.last_report.is_some()
    }

    /// Repeats the report or gives up if it is time to, and returns when it next will be.
    pub(crate) fn keep_reporting(&mut self, now: Time) -> Option<Time> {
        self.last_report.take_if(|report| now >= report.until);
        let report = self.last_report.as_mut()?;
        if std::mem::take(&mut report.is_acknowledged) {
            report.repeat_at.get_or_insert(now + REPEAT_AFTER);
        }
        if report.repeat_at.take_if(|at| now >= *at).is_some() && self.outbox.connected {
            self.outbox.send(Request::Report(report.measured));
        }
        Some(report.until.min(report.repeat_at.unwrap_or(report.until)))
    }

    /// Keeps the report that has just gone to its edge, if it has one.
    pub(super) fn await_count(&mut self, now: Time, measured: Measurements) {
        let tries = self.outbox.connected.into();
        let until = now + LAST_REPORT_PATIENCE;
        self.last_report =
            Some(LastReport { measured, tries, until, is_acknowledged: false, repeat_at: None });
    }

    pub(super) fn hear_when_finished(&mut self, message: ToConsole<'_>) {
        let (Some(report), Message::Own(notice)) = (&mut self.last_report, message) else { return };
        match notice {
            Notice::Offer(_) if !self.outbox.connected => {
                self.outbox.connected = true;
                self.reporter.tell_of_earlier_edges(report.tries, &mut self.outbox);
                self.outbox.send(Request::Report(report.measured));
                report.tries = report.tries.saturating_add(1);
            }
            Notice::Refused { reason, retry_after, .. } => {
                let retry_after = retry_after.min(LAST_REPORT_PATIENCE);
                match reason {
                    Refusal::Draining | Refusal::Filling | Refusal::NoQuorum => {
                        self.hang_up(retry_after)
                    }
                    Refusal::Congested => {
                        self.outbox.commands.push_back(Command::HoldOff(LAST_REPORT_PATIENCE))
                    }
                    _ if reason.keeps_connection() => {}
                    _ => self.last_report = None,
                }
            }
            Notice::Counted | Notice::Wait(_) => self.last_report = None,
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_one_request_by_a_pass_is_a_first_try() {
        let (measured, tries, until, is_acknowledged, repeat_at) = Default::default();
        let mut report = LastReport { measured, tries, until, is_acknowledged, repeat_at };
        assert_eq!([(); 3].map(|()| report.send_by_pass(&mut Outbox::default())), [0, 1, 2]);
    }
}
