//! Watches the caches that have this relay as their origin, since nginx makes no reports.
//!
//! Each is asked for a chunk with no ticket. It passes that question to the relay, so a `403` shows
//! that it listens, has its key, and reaches its origin. It is then asked for a test chunk, which it
//! stores as already expired. nginx fails any answer that it can't store, so that tests its disk.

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
use tokio::time::{Instant, sleep, timeout_at};
use tokio_rustls::TlsConnector;

use crate::lock;

/// The field in which a cache gives its key when it asks about a ticket.
pub(crate) const CACHE_FIELD: &str = "tidecast-cache";
/// The field in which the relay's own request for the test chunk has its pass.
pub(crate) const TEST_FIELD: &str = "tidecast-test";
const REFUSAL: &[u8; 12] = b"HTTP/1.1 403";
const SUCCESS: &[u8; 12] = b"HTTP/1.1 200";
/// The test chunk is small for a cache that is up. For any other, and in one of so many rounds, it is
/// larger than a real one.
const TEST_BYTES: [usize; 2] = [16 << 10, 1100 << 10];
const LARGE_EVERY: u64 = 60;

pub(crate) struct Caches {
    /// Those that are up, each with the holders that it has asked about and when their tickets end.
    up: Mutex<BTreeMap<RelayKey, HashMap<u64, Time>>>,
    /// What it shows in place of a ticket, for each size of the test chunk.
    passes: [String; 2],
}

impl Caches {
    pub fn new() -> Self {
        Self { up: Mutex::default(), passes: rand::random::<[u128; 2]>().map(|it| it.to_string()) }
    }

    /// The test chunk's size, if a request for `layout` that has `shown` this is one of its own.
    pub fn test_bytes(&self, layout: Layout, shown: &[u8]) -> Option<usize> {
        let size = self
            .passes
            .iter()
            .position(|pass| layout == test_layout() && pass.as_bytes() == shown)?;
        Some(TEST_BYTES[size])
    }

    /// Notes a good ticket. Anyone can name a cache, but only for their own ticket.
    pub fn note_ticket(&self, cache: RelayKey, ticket: &Ticket, until: Time) {
        if let Some(holders) = lock(&self.up).get_mut(&cache) {
            holders.insert(ticket.holder, until);
        }
    }

    /// Those that are up, and their consoles.
    pub fn report(&self, now: Time) -> Vec<(RelayKey, u32)> {
        let consoles = |(key, holders): (&RelayKey, &mut HashMap<u64, Time>)| {
            holders.retain(|_, until| now < *until);
            (*key, holders.len() as u32)
        };
        lock(&self.up).iter_mut().map(consoles).collect()
    }

    /// Keeps asking each cache that the lease lists, as often as consoles are told of relays.
    pub async fn watch(self: Arc<Self>, lease: CurrentLease, tls: rustls::ClientConfig) {
        let mut complaints = BTreeMap::new();
        for round in 0.. {
            let (listed, began) = (lease.get().caches.clone(), now());
            let probes = listed.iter().map(|&(key, address)| {
                let is_large = round % LARGE_EVERY == 0 || !lock(&self.up).contains_key(&key);
                let (caches, tls) = (self.clone(), Arc::new(relay_tls(&tls, key)).into());
                async move { (key, address, caches.probe((tls, address), is_large).await) }
            });
            let mut probes = JoinSet::from_iter(probes);
            lock(&self.up).retain(|key, _| listed.iter().any(|(listed, _)| listed == key));
            while let Some(Ok((key, address, outcome))) = probes.join_next().await {
                let Err(cause) = outcome.map_err(|error| error.to_string()) else {
                    lock(&self.up).entry(key).or_default();
                    complaints.remove(&key);
                    continue;
                };
                lock(&self.up).remove(&key);
                if complaints.insert(key, cause.clone()).as_ref() != Some(&cause) {
                    tracing::warn!(%address, cause, "a cache can't serve");
                }
            }
            sleep(began + TICKET_RENEWAL - now()).await;
        }
    }

    async fn probe(&self, cache: (TlsConnector, SocketAddr), is_large: bool) -> io::Result<()> {
        let (deadline, size) = (Instant::now() + TICKET_RENEWAL, usize::from(is_large));
        let (status, _) = timeout_at(deadline, ask(&cache, "")).await??;
        if status != *REFUSAL {
            let status = status.escape_ascii();
            return Err(io::Error::other(format!(
                "it answers {status}, so it does not reach this relay or check tickets"
            )));
        }
        let pass = format!("{TEST_FIELD}: {}\r\n", self.passes[size]);
        match timeout_at(deadline, ask(&cache, &pass)).await {
            Ok(Ok((status, bytes))) if status == *SUCCESS && bytes >= TEST_BYTES[size] => Ok(()),
            Ok(_) => {
                Err(io::Error::other("it can't store a chunk: its disk may be full or failing"))
            }
            // A slow path says nothing of the disk.
            Err(_late) => Ok(()),
        }
    }
}

/// The status that a cache gives for the test chunk, and how many bytes follow that.
async fn ask(
    (tls, cache): &(TlsConnector, SocketAddr),
    fields: &str,
) -> io::Result<([u8; REFUSAL.len()], usize)> {
    let name = RELAY_SERVER_NAME.try_into().expect("it is a host name");
    let mut stream = tls.connect(name, TcpStream::connect(cache).await?).await?;
    let path = Chunk::of(test_layout(), 0).0.path();
    let head = format!("GET {path} HTTP/1.1\r\nHost: {cache}\r\nConnection: close\r\n{fields}\r\n");
    stream.write_all(head.as_bytes()).await?;
    let (mut status, mut piece, mut bytes) = ([0; REFUSAL.len()], [0; 4096], 0);
    stream.read_exact(&mut status).await?;
    while bytes < TEST_BYTES[1]
        && let Ok(more @ 1..) = stream.read(&mut piece).await
    {
        bytes += more;
    }
    Ok((status, bytes))
}

/// No title has this hash.
fn test_layout() -> Layout {
    Layout::new(ObjectId([0; 32]), 1, 14).expect("it is a layout")
}
