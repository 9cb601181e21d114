//! What a download asks for with its key pass, and what it does with the answer.

use tidecast_wire::key_pass::Ask;
use tidecast_wire::message::{MAX_NOTICE_LEN, ToConsole};
use tidecast_wire::time::Time;

use super::DownloadState;
use super::dispatch::dispatch;

impl DownloadState {
    /// When a member's keys end, and how it would ask for the next. A pass is no better than the
    /// token that it was made for, so one whose token was refused asks for none.
    pub(crate) fn keys(&self) -> Option<(Time, Ask)> {
        let transfer =
            self.transfer.as_ref().filter(|_| !self.finished && !self.token.is_awaited())?;
        let has = transfer.membership.granted()?.last_sequence()?;
        Some((transfer.membership.keys_end()?, Ask { has, layers: transfer.layers_in_reach }))
    }

    /// Whether its channel is silent, with no sign that a jammed link is to blame.
    pub(crate) fn may_have_lost_sender(&self, now: Time) -> bool {
        let is_silent = self.transfer.as_ref().is_some_and(|it| it.measurements(now).silent);
        is_silent && !self.is_path_full()
    }

    pub(crate) fn hear_answer_to_pass(&mut self, now: Time, mut messages: &[u8]) {
        let Some(transfer) = &mut self.transfer else { return };
        while let Ok(Some(message)) = ToConsole::decode(&mut messages, MAX_NOTICE_LEN) {
            if let Err(fault) = dispatch(now, message, transfer, &mut None, &mut self.outbox) {
                return tracing::debug!(%fault, "an edge answered a key pass wrongly");
            }
        }
    }
}
