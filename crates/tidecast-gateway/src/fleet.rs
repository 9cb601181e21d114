//! The fleet that a gateway downloads from, and as whom.

use std::net::SocketAddr;
use std::sync::Mutex;

use tidecast_console::{ConsoleProfile, Download, EdgeAddress, Name, Options, Sockets};
use tidecast_net::now;

use crate::access::Access;
use crate::lock;
use crate::title_tokens::TitleTokens;

const KEPT_EDGES: usize = 8;

type ReadToken = dyn Fn(&Name) -> Option<String> + Send + Sync;

/// Makes the gateway's downloads.
pub struct Fleet {
    profile: ConsoleProfile,
    /// The edges that it last reached, latest last, so that no download waits for a slow name server.
    reached: Mutex<Vec<SocketAddr>>,
    pub(crate) tokens: Mutex<TitleTokens>,
    pub(crate) token_files: Option<Box<ReadToken>>,
    sockets: &'static dyn Sockets,
}

impl Fleet {
    /// The fleet in `profile`, reached through `sockets`. `token` is for titles that have none of their own.
    pub fn new(profile: ConsoleProfile, token: String, sockets: &'static dyn Sockets) -> Self {
        let tokens = TitleTokens::new(token).into();
        Self { profile, reached: Mutex::default(), tokens, token_files: None, sockets }
    }

    /// Has `read` give a title's own token, before each request and every second while the title is read.
    pub fn with_token_files(
        self,
        read: impl Fn(&Name) -> Option<String> + Send + Sync + 'static,
    ) -> Self {
        Self { token_files: Some(Box::new(read)), ..self }
    }

    pub(crate) fn note_edge(&self, edge: SocketAddr) {
        let mut reached = lock(&self.reached);
        reached.retain(|other| *other != edge);
        reached.push(edge);
        if reached.len() > KEPT_EDGES {
            reached.remove(0);
        }
    }

    /// Forgets the edges that it has reached, and returns whether there were any.
    pub(crate) fn forget_edges(&self) -> bool {
        lock(&self.reached).drain(..).count() > 0
    }

    pub(crate) fn download(&self, access: &Access, multicast: bool) -> Download {
        let mut profile = self.profile.clone();
        let reached = lock(&self.reached).clone().into_iter().map(EdgeAddress::Ip);
        profile.edges.extend(reached.filter(|edge| !self.profile.edges.contains(edge)));
        let options =
            Options { profile, token: String::new(), name: access.name.clone(), multicast };
        // Each response rations its own unicast, and wants only what its client can't wait for.
        let download = Download::new(options).hurrying_all_wanted();
        download
            .sharing_tokens(&lock(&self.tokens).of(now(), access).tokens)
            .with_sockets(self.sockets)
    }
}
