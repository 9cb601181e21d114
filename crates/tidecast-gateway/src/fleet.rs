//! The fleet that a gateway downloads from, and as whom.

use std::mem;
use std::sync::Mutex;

use tidecast_console::{ConsoleProfile, Download, Name, Options, Refusal, Sockets};

use crate::lock;

/// Makes the gateway's downloads.
pub struct Fleet {
    profile: ConsoleProfile,
    tokens: Mutex<Tokens>,
    sockets: &'static dyn Sockets,
}

/// A renewal may be damaged or early, so each download also gets the token before it.
struct Tokens {
    earlier: String,
    newest: String,
    is_newest_refused: bool,
}

impl Fleet {
    /// The fleet in `profile`, reached through `sockets`.
    pub fn new(profile: ConsoleProfile, token: String, sockets: &'static dyn Sockets) -> Self {
        let tokens = Tokens { earlier: token.clone(), newest: token, is_newest_refused: false };
        Self { profile, tokens: tokens.into(), sockets }
    }

    pub(crate) fn set_token(&self, token: String) {
        let mut tokens = lock(&self.tokens);
        let last = mem::replace(&mut tokens.newest, token);
        if !mem::take(&mut tokens.is_newest_refused) {
            tokens.earlier = last;
        }
    }

    pub(crate) fn note_refused_renewal(&self, reason: Refusal) {
        // An early token is the one to keep, as it lasts longer.
        let is_bad = matches!(reason, Refusal::BadToken | Refusal::TokenExpired);
        if is_bad && !mem::replace(&mut lock(&self.tokens).is_newest_refused, true) {
            tracing::warn!(%reason, "the new token is refused, so the one before it is used");
        }
    }

    pub(crate) fn download(&self, name: &Name) -> Download {
        let (profile, tokens) = (self.profile.clone(), lock(&self.tokens));
        let token = tokens.earlier.clone();
        let download =
            Download::new(Options { profile, token, name: name.clone(), multicast: true });
        download.control().renew_token(&*tokens.newest);
        download.with_sockets(self.sockets)
    }
}
