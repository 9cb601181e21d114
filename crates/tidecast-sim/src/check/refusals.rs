//! A refusal ends a silence and excuses a wait, so a console may tell only of those that an edge made.

use std::time::Duration;

use tidecast_quic::Availability;
use tidecast_wire::message::{Message, Notice, ToConsole, WAITING_REPORTS};
use tidecast_wire::refusal::Refusal;

use super::Breach;

/// Each refusal that an edge has made and its console has not told of, and the wait that it named.
#[derive(Default)]
pub(crate) struct Refusals(Vec<(usize, Refusal, Duration)>);

impl Refusals {
    pub fn told(&mut self, console: usize, message: &ToConsole<'_>) {
        let (reason, wait) = match *message {
            Message::Own(Notice::Refused { reason, retry_after, .. }) => (reason, retry_after),
            Message::Own(Notice::RenewalRefused { reason, .. }) => (reason, Duration::ZERO),
            Message::Own(Notice::Wait(Some(release))) => (Refusal::NotReleased, release.left),
            Message::Own(Notice::Wait(None)) => (Refusal::UnknownTitle, WAITING_REPORTS),
            _ => return,
        };
        // What is left of a hold is told again if blocks stop during it.
        let times = if reason == Refusal::Congested { 2 } else { 1 };
        self.0.extend(std::iter::repeat_n((console, reason, wait), times));
    }

    /// An edge has sent a console a datagram, which may answer a probe.
    pub fn sent(&mut self, console: usize, datagram: &[u8]) {
        let Some(said) = Availability::from_answer(datagram) else { return };
        self.0.extend(said.queueing().map(|(reason, wait)| (console, reason, wait)));
        self.0.extend(said.outage().map(|reason| (console, reason, Availability::OUTAGE_WAIT)));
    }

    /// A console has told its application of a refusal.
    pub fn passed_on(
        &mut self,
        console: usize,
        reason: Refusal,
        wait: Duration,
    ) -> Result<(), Breach> {
        // The wait for a new token is the application's own.
        let is_named = |named| wait <= named || reason.needs_another_token();
        let made = self.0.iter().enumerate().filter(|(_, it)| (it.0, it.1) == (console, reason));
        let closest = made.filter(|(_, it)| is_named(it.2)).min_by_key(|(_, it)| it.2);
        let (place, _) = closest.ok_or(Breach::MadeUpRefusal { console, reason, wait })?;
        self.0.swap_remove(place);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_is_caught_if_it_is_repeated_lengthened_or_another_consoles() {
        let (mut refusals, named) = (Refusals::default(), Duration::from_secs(3));
        refusals.sent(0, &Availability::Full(named).to_answer());
        let told = [(1, named), (0, 2 * named), (0, named), (0, named)];
        let passed =
            told.map(|(who, wait)| refusals.passed_on(who, Refusal::Overloaded, wait).is_ok());
        assert_eq!(passed, [false, false, true, false]);
    }
}
