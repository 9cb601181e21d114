//! What a download asks for with its key pass, and what it does with the answer.

use std::time::Duration;

use tidecast_wire::code::Detail;
use tidecast_wire::ids::ChannelIndex;
use tidecast_wire::key_pass::{Errand, KeyPass};
use tidecast_wire::message::{
    MAX_NOTICE_LEN, Measurements, Message, Notice, Reported, Request, ToConsole, ToEdge,
};
use tidecast_wire::time::{FleetTime, Time};

use super::dispatch::dispatch;
use super::{DownloadState, HashUse};
use crate::outbox::{Command, Outbox};
use crate::transfer::Transfer;

/// What a download would ask for, if its own edge does not give it.
#[derive(Default)]
pub(crate) struct Lacks {
    pub is_ipv6: bool,
    pub has_data: bool,
    pub is_jammed: bool,
    /// The channel that it is on, or would join.
    pub channel: Option<ChannelIndex>,
    /// If it is on that, the epoch of its last key, and when that ends.
    pub keys: Option<(u64, Time)>,
    /// When it asked for tickets, if it has had none since.
    pub tickets_since: Option<Time>,
    /// The first span whose hash it lacks, if it has a use for that and only its pass to get it with.
    pub hashes_from: Option<(u32, Detail)>,
    /// If it is complete, until when it tries to get itself counted.
    pub count_by: Option<Time>,
}

/// An edge's answer to a pass.
pub(crate) struct Answer {
    pub asked: Time,
    /// The mark of the token that its pass went by.
    pub token: u64,
    pub fleet_now: FleetTime,
    pub messages: Vec<u8>,
    pub is_join: bool,
}

/// What an answer has said about the pass and its token.
#[derive(Default)]
pub(crate) struct Heard {
    pub pass: Option<KeyPass>,
    pub token_bytes: Option<u16>,
    pub has_verdict: bool,
}

impl DownloadState {
    /// A pass is no better than the token that it was made for, so one whose token was refused asks for nothing.
    pub(crate) fn lacks(&self, now: Time) -> Option<Lacks> {
        let Transfer { membership, ledger, fetches, breaker, .. } =
            self.transfer.as_ref().filter(|_| !self.token.is_awaited())?;
        let lacks = Lacks { is_ipv6: self.is_ipv6, ..Lacks::default() };
        if self.finished {
            return Some(Lacks { count_by: Some(self.last_report.as_ref()?.until), ..lacks });
        }
        let channel = membership.granted();
        let has_use = ledger.has_rows() || self.hash_use == HashUse::Search;
        let needs_hashes = self.has_only_pass && has_use && self.cap_bps != Some(0);
        Some(Lacks {
            has_data: self.has_data(now),
            is_jammed: breaker.is_open(),
            channel: channel.map(|it| it.index).or(membership.chosen()),
            keys: channel.and_then(|it| it.last_sequence()).zip(membership.keys_end()),
            tickets_since: fetches.sources.question(now).map(|(since, _)| since),
            hashes_from: fetches.first_lacking_hash().filter(|_| needs_hashes),
            ..lacks
        })
    }

    /// Whether it has asked its edge for a channel whose keys it lacks.
    pub(crate) fn awaits_join(&self) -> bool {
        let membership = self.transfer.as_ref().map(|transfer| &transfer.membership);
        membership.is_some_and(|it| it.index().is_some() && it.granted().is_none())
    }

    /// Whether it has something to report that can't wait for its next keys or tickets.
    pub(crate) fn has_news(&mut self, now: Time) -> bool {
        let transfer = self.transfer.as_ref().filter(|_| !self.finished);
        transfer.is_some_and(|transfer| self.pass_reporter.has_news(now, transfer))
    }

    /// The encoded messages that go with an errand. They are what it would say on a connection.
    pub(crate) fn messages_for(&mut self, now: Time, errand: &Errand) -> Vec<u8> {
        let is_visit = !matches!(errand, Errand::Leave | Errand::Hashes(..) | Errand::Token(_));
        let Some(transfer) = self.transfer.as_ref().filter(|_| is_visit) else { return Vec::new() };
        let mut said = Outbox::default();
        said.connected = true;
        let completions = match &mut self.last_report {
            Some(last) => last.send_by_pass(&mut said),
            None => {
                self.pass_reporter.report(now, transfer, &mut said);
                0
            }
        };
        if let Some((_, question)) = transfer.fetches.sources.question(now)
            && *errand == Errand::Tickets
        {
            said.send(Request::Relay(question.clone()));
        }
        if self.allowance_timer.is_some() && !self.finished {
            said.send(Request::Allowance);
        }
        // While it has a connection, its bytes are left for that to count.
        let earlier = match self.outbox.connected && !self.finished {
            true => said.reported,
            false => std::mem::replace(&mut self.outbox.reported, said.reported),
        };
        let mut bytes = Vec::new();
        ToEdge::Own(Request::Moved(Reported { completions, is_latest: true, ..earlier }))
            .encode(&mut bytes);
        for command in said.commands {
            let Command::Send(message) = command else {
                unreachable!("it has only been sent messages")
            };
            message.encode(&mut bytes);
        }
        bytes
    }

    /// The epoch of its last key, if its channel is silent with no sign that a jammed link is to blame.
    pub(crate) fn may_have_lost_sender(&self, now: Time) -> Option<u64> {
        let transfer = self.transfer.as_ref().filter(|_| !self.is_path_full())?;
        let Measurements { silent, .. } = transfer.measurements(now);
        transfer.membership.granted().filter(|_| silent)?.last_sequence()
    }

    pub(crate) fn hear_answer(&mut self, now: Time, answer: &Answer) -> Heard {
        let (mut heard, mut messages, announced) =
            (Heard::default(), &answer.messages[..], &mut None);
        if let Some(Transfer { membership, .. }) = &mut self.transfer {
            membership.keyring.bound(now, answer.fleet_now, now - answer.asked);
            if answer.is_join {
                membership.await_keys_by_pass();
            }
        }
        while let Ok(Some(message)) = ToConsole::decode(&mut messages, MAX_NOTICE_LEN) {
            match (message, self.transfer.as_mut().filter(|_| !self.finished)) {
                (Message::Own(Notice::KeyPass(pass)), _) => heard.pass = Some(pass),
                (Message::Own(Notice::HasTokenBytes(bytes)), _) => heard.token_bytes = Some(bytes),
                (Message::Own(Notice::TokenAccepted { mark, left, platform }), _) => {
                    heard.has_verdict = true;
                    self.token.accepted_by_pass(now, (mark, left), platform);
                }
                (Message::Own(Notice::RenewalRefused { mark, reason }), _) => {
                    heard.has_verdict =
                        self.token.refused_by_pass(now, (mark, reason), &mut self.outbox)
                }
                (Message::Own(Notice::Grace(proof)), _) => {
                    self.token.tokens.grace().proof = Some(proof)
                }
                (Message::Own(Notice::Counted | Notice::Refused { .. }), None) => {
                    self.last_report = None
                }
                (Message::Own(Notice::Refused { reason, .. }), _) => {
                    self.token.answer_for(answer.token);
                    self.refused(now, reason, Duration::ZERO)
                }
                (message, Some(transfer)) => {
                    if let Err(fault) =
                        dispatch(now, message, transfer, announced, &mut self.outbox)
                    {
                        tracing::debug!(%fault, "an edge answered a key pass wrongly");
                    }
                }
                (_, None) => {}
            }
        }
        if let Some(transfer) = &mut self.transfer {
            transfer.membership.join_by_pass(&mut self.outbox);
            transfer.hurry();
        }
        heard
    }
}
