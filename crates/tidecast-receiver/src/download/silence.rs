//! Tells the application that no edge's word is getting through, and why. That is the half of
//! promise 3 which holds on any connection.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::{DownloadState, WORTH_TELLING};
use crate::event::{Event, Wait};
use crate::stall::{PATIENCE, STALL};

/// After this long with no block and no refusal, the application is told even if no search has found
/// a cause. An edge has mostly answered by then, and a busy console still has time to spare.
const OVERDUE: Duration = Duration::from_secs(8);
/// How often it is told again.
const REPEAT: Duration = Duration::from_secs(4);

impl DownloadState {
    /// Tells the application why it waits, if it does. `finding` is what the search for an edge has shown.
    pub(crate) fn note_wait(&mut self, now: Time, finding: Option<Wait>) {
        let news = self.last_news();
        let is_heard =
            self.connection.is_some_and(|(since, _)| now - since.max(self.edge_heard) < STALL);
        // On a slow line, acknowledgements are late though the edge's data still comes.
        let is_arriving = self.last_piece().is_some_and(|at| now - at < PATIENCE);
        let finding = finding.filter(|it| !(is_arriving && matches!(it, Wait::NoAnswer { .. })));
        let wait = match finding {
            Some(wait) if now - news >= WORTH_TELLING => wait,
            _ if now - news < OVERDUE || !self.is_owed_data() => return,
            _ if self.token.is_awaited() => Wait::Token,
            _ if is_heard => Wait::SlowLink,
            _ => Wait::NoReply,
        };
        // What a search found is the better cause, and stands while that search rests.
        let stands = |(told, at): (Wait, Time)| {
            at > news && now - at < REPEAT && (told == wait || finding.is_none())
        };
        if !self.told.is_some_and(stands) {
            self.told = Some((wait, now));
            self.outbox.event(Event::Waiting(wait));
        }
    }
}
