//! A download's token, which the application may replace at any time.
//!
//! The console never reads its token or its own wall clock. It learns of expiry from its edge. A
//! renewal may be damaged or early, so the tokens before it are kept, and the console shows the
//! newest that no edge has refused.

use std::time::Duration;

use tidecast_wire::message::{MAX_TOKEN_LEN, Message, Request};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use crate::outbox::{Command, Outbox};

/// How long a download whose token was refused waits for another, without dialling any edge.
pub const RENEWAL_WAIT: Duration = Duration::from_secs(30);
/// Tokens that are kept. An edge does not answer a good renewal, so any of them may be the good one.
const KEPT: usize = 4;

pub(crate) struct Token {
    /// Oldest first, and never empty.
    held: Vec<Held>,
    /// Whether one is newer than the last hello's. A refusal may then be of either.
    is_renewed: bool,
    /// Why another is needed, and when the download gives up waiting for it.
    awaited: Option<(Refusal, Time)>,
}

struct Held {
    text: String,
    refusal: Option<Refusal>,
}

impl Token {
    pub fn new(text: String) -> Self {
        let held = vec![Held { text: trimmed(&text).to_owned(), refusal: None }];
        Self { held, is_renewed: false, awaited: None }
    }

    pub fn for_hello(&mut self) -> String {
        self.is_renewed = false;
        self.sendable()
    }

    /// Takes up another token, and returns whether the download was waiting for it.
    pub fn renew(&mut self, text: &str, outbox: &mut Outbox) -> bool {
        let text = trimmed(text);
        if self.held.last().is_some_and(|newest| newest.text == text) {
            return false;
        }
        self.held.retain(|held| held.refusal.is_none() && held.text != text);
        self.held.drain(..self.held.len().saturating_sub(KEPT - 1));
        self.held.push(Held { text: text.to_owned(), refusal: None });
        self.is_renewed = true;
        outbox
            .commands
            .push_back(Command::Send(Message::Own(Request::RenewToken(self.sendable()))));
        self.awaited.take().is_some()
    }

    /// How long a refusal of the token may hold the download up, unless it ends it. Zero means that
    /// there is another token to try. One that is wrong from the start is a mistake that waiting
    /// will not mend.
    pub fn refused(&mut self, now: Time, reason: Refusal, has_begun: bool) -> Option<Duration> {
        if !reason.needs_another_token() && reason != Refusal::TokenNotYetValid {
            return None;
        }
        if self.is_renewed {
            return Some(Duration::ZERO);
        }
        let shown = self.current();
        self.held[shown].refusal = Some(reason);
        if self.held.iter().all(|held| held.refusal.is_some()) {
            // An early token's time may have come since it was refused.
            self.held.iter_mut().for_each(|held| {
                held.refusal.take_if(|refusal| *refusal == Refusal::TokenNotYetValid);
            });
            if reason == Refusal::TokenNotYetValid {
                return None;
            }
        }
        if self.held.iter().any(|held| held.refusal.is_none()) {
            return Some(Duration::ZERO);
        }
        let may_pass = has_begun || reason == Refusal::TokenExpired;
        self.awaited = may_pass.then_some((reason, now + RENEWAL_WAIT));
        may_pass.then_some(RENEWAL_WAIT)
    }

    pub fn is_awaited(&self) -> bool {
        self.awaited.is_some()
    }

    /// The refusal that ends the download, once no other token has come in time.
    pub fn given_up(&self, now: Time) -> Option<Refusal> {
        self.awaited.filter(|(_, until)| now >= *until).map(|(reason, _)| reason)
    }

    fn current(&self) -> usize {
        self.held.iter().rposition(|held| held.refusal.is_none()).unwrap_or(self.held.len() - 1)
    }

    /// One that is too long for a message goes empty, so that the edge refuses the token and not the console.
    fn sendable(&self) -> String {
        let text = &self.held[self.current()].text;
        if text.len() <= MAX_TOKEN_LEN { text.clone() } else { String::new() }
    }
}

/// A token that was read from a file may still have the file's line end and byte order mark.
fn trimmed(text: &str) -> &str {
    text.trim_start_matches('\u{feff}').trim()
}

#[cfg(test)]
mod tests {
    use Refusal::{BadToken, TokenExpired, TokenNotYetValid};

    use super::*;

    const AT_ONCE: Option<Duration> = Some(Duration::ZERO);

    fn renewed(texts: &[&str]) -> Token {
        let mut token = Token::new(texts[0].into());
        texts[1..].iter().for_each(|text| _ = token.renew(text, &mut Outbox::default()));
        token
    }

    /// The token that the next hello shows, and the wait after an edge refuses that.
    fn refuse(token: &mut Token, reason: Refusal) -> (String, Option<Duration>) {
        (token.for_hello(), token.refused(Time::default(), reason, true))
    }

    #[test]
    fn a_refused_renewal_gives_way_to_the_newest_token_before_it() {
        let mut token = renewed(&["first", "\u{feff}good\r\n", "cut", "damaged"]);
        assert_eq!(refuse(&mut token, BadToken), ("damaged".into(), AT_ONCE));
        assert_eq!(refuse(&mut token, BadToken), ("cut".into(), AT_ONCE));
        assert_eq!(token.for_hello(), "good");
        for text in ["a", "b", "c", "d", "e"] {
            token.renew(text, &mut Outbox::default());
            assert_eq!(refuse(&mut token, BadToken), (text.into(), AT_ONCE));
        }
        assert_eq!(refuse(&mut token, TokenExpired), ("good".into(), AT_ONCE));
        assert_eq!(refuse(&mut token, TokenExpired), ("first".into(), Some(RENEWAL_WAIT)));
        assert!(token.is_awaited());
    }

    #[test]
    fn an_early_renewal_is_kept_until_the_old_token_ends() {
        let mut token = renewed(&["old", "early"]);
        assert_eq!(refuse(&mut token, TokenNotYetValid), ("early".into(), AT_ONCE));
        assert_eq!(refuse(&mut token, TokenExpired), ("old".into(), AT_ONCE));
        // The edge's own time to retry applies, so the console does not spin.
        assert_eq!(refuse(&mut token, TokenNotYetValid), ("early".into(), None));
        assert_eq!((token.for_hello().as_str(), token.is_awaited()), ("early", false));
    }
}
