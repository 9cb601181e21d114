//! The fleet that a gateway downloads from, and as whom.

use std::net::SocketAddr;
use std::sync::Mutex;

use tidecast_console::{ConsoleProfile, Download, EdgeAddress, Name, Options, Sockets, Tokens};

use crate::lock;

const KEPT_EDGES: usize = 8;

/// Makes the gateway's downloads.
pub struct Fleet {
    profile: ConsoleProfile,
    /// The edges that it last reached, latest last, so that no download waits for a slow name server.
    reached: Mutex<Vec<EdgeAddress>>,
    pub(crate) tokens: Tokens,
    sockets: &'static dyn Sockets,
}

impl Fleet {
    /// The fleet in `profile`, reached through `sockets`.
    pub fn new(profile: ConsoleProfile, token: String, sockets: &'static dyn Sockets) -> Self {
        Self { profile, reached: Mutex::default(), tokens: Tokens::new(&token), sockets }
    }

    pub(crate) fn note_edge(&self, address: SocketAddr) {
        let (edge, mut reached) = (EdgeAddress::Ip(address), lock(&self.reached));
        reached.retain(|other| *other != edge);
        reached.extend((!self.profile.edges.contains(&edge)).then_some(edge));
        if reached.len() > KEPT_EDGES {
            reached.remove(0);
        }
    }

    pub(crate) fn download(&self, name: &Name, multicast: bool) -> Download {
        let mut profile = self.profile.clone();
        profile.edges.extend(lock(&self.reached).iter().cloned());
        let options = Options { profile, token: String::new(), name: name.clone(), multicast };
        Download::new(options).sharing_tokens(&self.tokens).with_sockets(self.sockets)
    }
}
