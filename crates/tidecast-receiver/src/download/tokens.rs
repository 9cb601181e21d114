//! Has a download act on the tokens that its application gives it.

use std::time::Duration;

use tidecast_wire::catalogue::MAX_CHANNELS;
use tidecast_wire::message::Request;
use tidecast_wire::time::Time;

use super::DownloadState;
use crate::outbox::Failure;
use crate::token::{GuessLife, Tokens};

impl DownloadState {
    /// Replaces the token.
    pub fn renew_token(&mut self, now: Time, token: &str) {
        self.token.tokens.renew(token);
        self.follow_token(now);
    }

    pub(crate) fn share_tokens(&mut self, tokens: Tokens, guess_life: GuessLife) {
        (self.token.tokens, self.token.guess_life) = (tokens, Some(guess_life));
    }

    pub(super) fn hello(&mut self, now: Time) -> Request {
        let (token, grace) = (self.token.for_hello(now), self.token.tokens.grace());
        Request::Hello {
            token,
            name: self.settings.name.clone(),
            grace: grace.proof.filter(|_| grace.is_under_way != Some(false)),
            max_channels: Some(MAX_CHANNELS as u8),
            only_looks: self.wanted.is_none.then_some(true),
            wants_proof: grace.is_under_way.and(Some(true)),
            installed: self.installed.clone(),
            knows_runs: Some(true),
        }
    }

    pub(super) fn follow_token(&mut self, now: Time) {
        if self.token.run(now, self.connection.is_some(), &mut self.outbox) {
            self.stall.refused(now, Duration::ZERO);
        }
        if let Some(reason) = self.token.given_up(now) {
            self.fail(Failure::Refused(reason));
        }
    }

    pub(crate) fn warn_of_expiry(&mut self, now: Time) -> Option<Time> {
        self.token.warn(now, &mut self.outbox)
    }
}
