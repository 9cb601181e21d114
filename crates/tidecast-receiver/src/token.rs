//! A download's token, which the application may replace at any time.
//!
//! The console never reads its token or its own wall clock. It learns of expiry from its edge.

use std::time::Duration;

use tidecast_wire::message::{MAX_TOKEN_LEN, Message, Request};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use crate::outbox::{Command, Outbox};

/// How long a download whose token was refused waits for another, without dialling any edge.
pub const RENEWAL_WAIT: Duration = Duration::from_secs(30);

pub(crate) struct Token {
    text: String,
    /// Whether it is newer than the last hello's. A refusal may then be of the older one.
    is_renewed: bool,
    /// Why another is needed, and when the download gives up waiting for it.
    awaited: Option<(Refusal, Time)>,
}

impl Token {
    pub fn new(text: String) -> Self {
        Self { text, is_renewed: false, awaited: None }
    }

    pub fn for_hello(&mut self) -> String {
        self.is_renewed = false;
        self.sendable()
    }

    /// Takes up another token, and returns whether the download was waiting for it.
    pub fn renew(&mut self, text: &str, outbox: &mut Outbox) -> bool {
        if self.text == text {
            return false;
        }
        (self.text, self.is_renewed) = (text.to_owned(), true);
        outbox
            .commands
            .push_back(Command::Send(Message::Own(Request::RenewToken(self.sendable()))));
        self.awaited.take().is_some()
    }

    /// How long a refusal of the token may hold the download up, unless it ends it. A token that is
    /// wrong from the start is a mistake that waiting will not mend.
    pub fn refused(&mut self, now: Time, reason: Refusal, has_begun: bool) -> Option<Duration> {
        if !reason.needs_another_token() {
            None
        } else if self.is_renewed {
            Some(Duration::ZERO)
        } else {
            let may_pass = has_begun || reason == Refusal::TokenExpired;
            self.awaited = may_pass.then_some((reason, now + RENEWAL_WAIT));
            may_pass.then_some(RENEWAL_WAIT)
        }
    }

    pub fn is_awaited(&self) -> bool {
        self.awaited.is_some()
    }

    /// The refusal that ends the download, once no other token has come in time.
    pub fn given_up(&self, now: Time) -> Option<Refusal> {
        self.awaited.filter(|(_, until)| now >= *until).map(|(reason, _)| reason)
    }

    /// One that is too long for a message goes empty, so that the edge refuses the token and not the console.
    fn sendable(&self) -> String {
        if self.text.len() <= MAX_TOKEN_LEN { self.text.clone() } else { String::new() }
    }
}
