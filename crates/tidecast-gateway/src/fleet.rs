//! The fleet that a gateway downloads from, and as whom.

use std::sync::Mutex;

use tidecast_console::{ConsoleProfile, Download, Name, Options, Sockets};

use crate::lock;

/// Makes the gateway's downloads.
pub struct Fleet {
    profile: ConsoleProfile,
    token: Mutex<String>,
    sockets: &'static dyn Sockets,
}

impl Fleet {
    /// The fleet in `profile`, reached through `sockets`.
    pub fn new(profile: ConsoleProfile, token: String, sockets: &'static dyn Sockets) -> Self {
        Self { profile, token: token.into(), sockets }
    }

    pub(crate) fn set_token(&self, token: String) {
        *lock(&self.token) = token;
    }

    pub(crate) fn download(&self, name: &Name) -> Download {
        let (profile, token) = (self.profile.clone(), lock(&self.token).clone());
        Download::new(Options { profile, token, name: name.clone(), multicast: true })
            .with_sockets(self.sockets)
    }
}
