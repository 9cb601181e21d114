//! Watches the caches that have this relay as their origin, since nginx makes no reports.
//!
//! Each is asked for a chunk with no ticket. It passes that question to the relay, so a `403` shows
//! that it listens, has its key, and reaches its origin.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use tidecast_net::now;
use tidecast_receiver::relay_tls;
use tidecast_sender::CurrentLease;
use tidecast_wire::https::Chunk;
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::Layout;
use tidecast_wire::relay::{RELAY_SERVER_NAME, RelayKey, TICKET_RENEWAL, Ticket};
use tidecast_wire::time::Time;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use crate::lock;

/// The field in which a cache gives its key when it asks about a ticket.
pub(crate) const CACHE_FIELD: &str = "tidecast-cache";
const REFUSAL: &[u8; 12] = b"HTTP/1.1 403";

/// The caches that are up, each with the holders that it has asked about and when their tickets end.
#[derive(Default)]
pub(crate) struct Caches(Mutex<BTreeMap<RelayKey, HashMap<u64, Time>>>);

impl Caches {
    /// Notes a good ticket. Anyone can name a cache, but only for their own ticket.
    pub fn note_ticket(&self, cache: RelayKey, ticket: &Ticket, until: Time) {
        if let Some(holders) = lock(&self.0).get_mut(&cache) {
            holders.insert(ticket.holder, until);
        }
    }

    /// Those that are up, and their consoles.
    pub fn report(&self, now: Time) -> Vec<(RelayKey, u32)> {
        let consoles = |(key, holders): (&RelayKey, &mut HashMap<u64, Time>)| {
            holders.retain(|_, until| now < *until);
            (*key, holders.len() as u32)
        };
        lock(&self.0).iter_mut().map(consoles).collect()
    }

    /// Keeps asking each cache that the lease lists, as often as consoles are told of relays.
    pub async fn watch(self: Arc<Self>, lease: CurrentLease, tls: rustls::ClientConfig) {
        let mut complaints = BTreeMap::new();
        loop {
            let (listed, began) = (lease.get().caches.clone(), now());
            let probes = listed.iter().map(|&(key, address)| {
                let asked = timeout(TICKET_RENEWAL, probe(relay_tls(&tls, key), address));
                async move { (key, address, asked.await.unwrap_or_else(|late| Err(late.into()))) }
            });
            let mut probes = JoinSet::from_iter(probes);
            lock(&self.0).retain(|key, _| listed.iter().any(|(listed, _)| listed == key));
            while let Some(Ok((key, address, outcome))) = probes.join_next().await {
                let Err(cause) = outcome.map_err(|error| error.to_string()) else {
                    lock(&self.0).entry(key).or_default();
                    complaints.remove(&key);
                    continue;
                };
                lock(&self.0).remove(&key);
                if complaints.insert(key, cause.clone()).as_ref() != Some(&cause) {
                    tracing::warn!(%address, cause, "a cache can't serve");
                }
            }
            sleep(began + TICKET_RENEWAL - now()).await;
        }
    }
}

async fn probe(tls: rustls::ClientConfig, cache: SocketAddr) -> io::Result<()> {
    let name = RELAY_SERVER_NAME.try_into().expect("it is a host name");
    let stream = TcpStream::connect(cache).await?;
    let mut stream = TlsConnector::from(Arc::new(tls)).connect(name, stream).await?;
    let layout = Layout::new(ObjectId([0; 32]), 1, 14).expect("it is a layout");
    let path = Chunk::of(layout, 0).0.path();
    stream.write_all(format!("GET {path} HTTP/1.1\r\nHost: {cache}\r\n\r\n").as_bytes()).await?;
    let mut status = [0; REFUSAL.len()];
    stream.read_exact(&mut status).await?;
    if status == *REFUSAL {
        return Ok(());
    }
    let status = status.escape_ascii();
    Err(io::Error::other(format!(
        "it answers {status}, so it does not reach this relay or check tickets"
    )))
}
