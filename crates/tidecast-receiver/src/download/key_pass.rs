//! What a download asks for with its key pass, and what it does with the answer.

use tidecast_wire::key_pass::Ask;
use tidecast_wire::message::{MAX_NOTICE_LEN, Message, Notice, ToConsole};
use tidecast_wire::time::Time;

use super::DownloadState;
use super::dispatch::dispatch;
use crate::transfer::Transfer;

impl DownloadState {
    /// What a member would ask for with its pass, and when its keys end if it is on a channel. A pass
    /// is no better than the token that it was made for, so one whose token was refused asks for nothing.
    pub(crate) fn pass_request(&self) -> Option<(Ask, Option<Time>)> {
        let Transfer { membership, layers_in_reach, .. } =
            self.transfer.as_ref().filter(|_| !self.finished && !self.token.is_awaited())?;
        let (channel, has) = match membership.granted() {
            Some(channel) => (channel.index, Some(channel.last_sequence()?)),
            None => (membership.next_channel()?, None),
        };
        Some((
            Ask { has, layers: *layers_in_reach, channel, hashes_from: None },
            membership.keys_end(),
        ))
    }

    /// The first span whose hash it lacks, if it has rows to prove and only its pass to get that with.
    pub(crate) fn hashes_to_ask_for(&self) -> Option<u32> {
        let may_ask = self.has_only_pass && !self.finished && !self.token.is_awaited();
        let Transfer { ledger, fetches, .. } =
            self.transfer.as_ref().filter(|_| may_ask && self.cap_bps != Some(0))?;
        fetches.first_lacking_hash().filter(|_| ledger.received_bytes() > ledger.proven_bytes())
    }

    /// Whether its channel is silent, with no sign that a jammed link is to blame.
    pub(crate) fn may_have_lost_sender(&self, now: Time) -> bool {
        let is_silent = self.transfer.as_ref().is_some_and(|it| it.measurements(now).silent);
        is_silent && !self.is_path_full()
    }

    pub(crate) fn hear_answer_to_pass(&mut self, now: Time, mut messages: &[u8]) {
        let Some(transfer) = &mut self.transfer else { return };
        let announced = &mut None;
        while let Ok(Some(message)) = ToConsole::decode(&mut messages, MAX_NOTICE_LEN) {
            if let Message::Own(Notice::Refused { reason, retry_after, .. }) = message {
                return self.refused(now, reason, retry_after);
            }
            if let Err(fault) = dispatch(now, message, transfer, announced, &mut self.outbox) {
                return tracing::debug!(%fault, "an edge answered a key pass wrongly");
            }
        }
        transfer.membership.join_by_pass();
        transfer.hurry();
    }
}
