//! This edge's connections to all the others.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, RwLock};
use std::time::Duration;

use bytes::Bytes;
use quinn::{ClientConfig, Endpoint, RecvStream, SendStream, ServerConfig};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidecast_trust::{Credentials, EdgeConfig};
use tidecast_wire::ids::EdgeId;
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::datagram::{Clocks, MAX_DATAGRAM};
use super::gatekeeper::Gatekeeper;
use super::peer::PeerConnections;
use super::quic::{Dialer, Kind, bind};
use super::service::{Service, open_stream};
use super::too_old::TooOld;
use crate::error::Error;
use crate::{codec, rpc};

/// How long closing waits for its goodbyes to go out.
const GOODBYE: Duration = Duration::from_millis(50);

pub struct Mesh {
    pub(super) own: EdgeId,
    pub(super) listening: Endpoint,
    pub(super) bulk_server: Arc<ServerConfig>,
    /// The runtime that drives bulk connections.
    pub(super) application: Handle,
    /// Fetched objects arrive on a socket of their own, where they can't crowd out control packets.
    fetching: Endpoint,
    control_client: ClientConfig,
    bulk_client: ClientConfig,
    /// Where this edge's config says that the others are. It overrides the history.
    configured: BTreeMap<EdgeId, SocketAddr>,
    peers: RwLock<BTreeMap<EdgeId, Arc<PeerConnections>>>,
    /// Removed edges, which get the messages that are sent to them and count for nothing else.
    former: Mutex<BTreeMap<EdgeId, PeerConnections>>,
    pub too_old: TooOld,
    pub clocks: Arc<Clocks>,
    pub gatekeeper: Arc<Gatekeeper>,
}

impl Mesh {
    /// Binds the peer address, for the current runtime to drive, and starts dialling the configured peers.
    pub fn bind(
        config: &EdgeConfig,
        application: Handle,
        clocks: Arc<Clocks>,
    ) -> Result<Self, Error> {
        let credentials = Credentials::open(config)?;
        let (server, client) = credentials.peer_tls();
        let listening = bind(config.peer_listen, Some(Kind::Control.server(server.clone())))?;
        let fetching = {
            let _driven_by = application.enter();
            bind(SocketAddr::new(config.peer_listen.ip(), 0), None)?
        };
        let mesh = Self {
            own: config.id,
            listening,
            bulk_server: Arc::new(Kind::Bulk.server(server)),
            application,
            fetching,
            control_client: Kind::Control.client(client.clone()),
            bulk_client: Kind::Bulk.client(client),
            configured: config.peers.iter().map(|peer| (peer.id, peer.peer_address)).collect(),
            peers: RwLock::default(),
            former: Mutex::default(),
            too_old: TooOld::default(),
            gatekeeper: Gatekeeper::new(credentials, clocks.clone()).into(),
            clocks,
        };
        mesh.include(mesh.configured.clone());
        Ok(mesh)
    }

    /// Starts connecting to these edges, or moves those whose address has changed.
    pub fn include(&self, edges: impl IntoIterator<Item = (EdgeId, SocketAddr)>) {
        let mut peers = self.peers.write().unwrap();
        for (edge, logged) in edges {
            let address = self.configured.get(&edge).copied().unwrap_or(logged);
            if edge == self.own || peers.get(&edge).is_some_and(|peer| peer.address() == address) {
                continue;
            }
            peers.insert(edge, Arc::new(self.connect(edge, address)));
        }
    }

    /// Keeps connections to just these removed edges.
    pub fn call_former(&self, edges: BTreeMap<EdgeId, SocketAddr>) {
        let mut former = self.former.lock().unwrap();
        former.retain(|edge, _| edges.contains_key(edge));
        for (edge, logged) in edges {
            let address = self.configured.get(&edge).copied().unwrap_or(logged);
            former.entry(edge).or_insert_with(|| self.connect(edge, address));
        }
    }

    fn connect(&self, edge: EdgeId, address: SocketAddr) -> PeerConnections {
        let dialer = |endpoint: &Endpoint, config: &ClientConfig| Dialer {
            endpoint: endpoint.clone(),
            config: config.clone(),
            edge,
            address,
            is_back: Arc::default(),
        };
        let control = dialer(&self.listening, &self.control_client);
        let bulk = dialer(&self.fetching, &self.bulk_client);
        PeerConnections::start(control, bulk, self.clocks.clone(), self.gatekeeper.clone())
    }

    /// Ends the connections to all other edges, whose datagrams and streams are then turned away.
    pub fn retain(&self, keep: impl Fn(EdgeId) -> bool) {
        self.peers.write().unwrap().retain(|edge, _| keep(*edge));
        self.clocks.wall.retain(keep);
    }

    pub fn includes(&self, edge: EdgeId) -> bool {
        self.peers.read().unwrap().contains_key(&edge)
    }

    /// The other edges that answer now.
    pub fn reachable(&self) -> Vec<EdgeId> {
        self.peers
            .read()
            .unwrap()
            .iter()
            .filter(|(_, peer)| peer.control().is_some())
            .map(|(edge, _)| *edge)
            .collect()
    }

    /// The same, each with a number that changes whenever it is connected to again.
    pub fn sessions(&self) -> Vec<(EdgeId, u64)> {
        let peers = self.peers.read().unwrap();
        peers.iter().filter_map(|(edge, peer)| Some((*edge, peer.session()?))).collect()
    }

    /// Sends a message on a stream of its own. It is dropped if the edge is down, or has too much on its way.
    pub fn send(&self, edge: EdgeId, message: &impl Serialize) {
        if let Ok(peer) = self.peer(edge) {
            peer.send(codec::encode(message));
        } else if let Some(former) = self.former.lock().unwrap().get(&edge) {
            former.send(codec::encode(message));
        }
    }

    pub fn send_datagram(&self, to: Option<EdgeId>, payload: Bytes) {
        if payload.len() > MAX_DATAGRAM {
            return tracing::error!(
                length = payload.len(),
                limit = MAX_DATAGRAM,
                "dropped a broadcast that is too long"
            );
        }
        let datagram = self.clocks.stamp(payload);
        let peers = self.peers.read().unwrap();
        let chosen = peers.iter().filter(|(edge, _)| to.is_none_or(|to| to == **edge));
        chosen.for_each(|(_, peer)| peer.send_datagram(datagram.clone()));
    }

    /// One request and its reply, on the control connection. It fails as soon as the edge is found to be down.
    pub async fn call<T: DeserializeOwned>(
        &self,
        edge: EdgeId,
        request: &impl Serialize,
    ) -> Result<T, Error> {
        let peer = self.peer(edge)?;
        let connection = peer.control().ok_or(Error::Unreachable(edge))?;
        let exchange = async {
            let (mut send, mut receive) = connection.open_bi().await?;
            rpc::send(&mut send, request).await?;
            drop(send);
            let reply = rpc::receive(&mut receive).await?;
            // A stream that is dropped before its end costs a packet to stop it.
            receive.read_to_end(0).await.ok();
            Ok(reply)
        };
        tokio::select! {
            biased;
            reply = exchange => reply,
            () = peer.down() => Err(Error::Unreachable(edge)),
        }
    }

    pub async fn open(
        &self,
        edge: EdgeId,
        service: Service,
    ) -> Result<(SendStream, RecvStream), Error> {
        open_stream(&self.peer(edge)?.bulk().await?, service).await
    }

    /// Takes note that an edge has connected to this one, and so is worth dialling now.
    pub fn note_caller(&self, edge: EdgeId) {
        self.peer(edge).iter().for_each(|peer| peer.note_caller());
        self.former.lock().unwrap().get(&edge).inspect(|former| former.note_caller());
    }

    /// See [`PeerConnections::redial`].
    pub async fn redial(&self, edge: EdgeId) {
        if let Ok(peer) = self.peer(edge) {
            peer.redial().await;
        }
    }

    #[cfg(test)]
    pub fn control_connections(&self) -> Vec<quinn::Connection> {
        self.peers.read().unwrap().values().filter_map(|peer| peer.control()).collect()
    }

    pub async fn close(&self) {
        self.peers.write().unwrap().clear();
        for endpoint in [&self.fetching, &self.listening] {
            endpoint.close(0u8.into(), b"shutting down");
        }
        timeout(GOODBYE, self.listening.wait_idle()).await.ok();
    }

    fn peer(&self, edge: EdgeId) -> Result<Arc<PeerConnections>, Error> {
        self.peers.read().unwrap().get(&edge).cloned().ok_or(Error::Unreachable(edge))
    }
}
