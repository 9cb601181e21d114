//! The fleet that a gateway downloads from, and as whom.

use std::mem;
use std::net::SocketAddr;
use std::sync::Mutex;

use tidecast_console::{ConsoleProfile, Download, EdgeAddress, Name, Options, Refusal, Sockets};

use crate::lock;

const KEPT_EDGES: usize = 8;

/// Makes the gateway's downloads.
pub struct Fleet {
    profile: ConsoleProfile,
    /// The edges that it last reached, latest last, so that no download waits for a slow name server.
    reached: Mutex<Vec<EdgeAddress>>,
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
        Self { profile, reached: Mutex::default(), tokens: tokens.into(), sockets }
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

    pub(crate) fn note_edge(&self, address: SocketAddr) {
        let (edge, mut reached) = (EdgeAddress::Ip(address), lock(&self.reached));
        reached.retain(|other| *other != edge);
        reached.extend((!self.profile.edges.contains(&edge)).then_some(edge));
        if reached.len() > KEPT_EDGES {
            reached.remove(0);
        }
    }

    pub(crate) fn download(&self, name: &Name) -> Download {
        let (mut profile, tokens) = (self.profile.clone(), lock(&self.tokens));
        profile.edges.extend(lock(&self.reached).iter().cloned());
        let token = tokens.earlier.clone();
        let download =
            Download::new(Options { profile, token, name: name.clone(), multicast: true });
        download.control().renew_token(&*tokens.newest);
        download.with_sockets(self.sockets)
    }
}
