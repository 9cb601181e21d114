//! Starts a relay's parts.

use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tidecast_edge::{
    BlockCache, Fingerprints, HttpsLimits, HttpsServer, Stats, Surroundings, lock_data_dir,
    start_shards, start_unicast_disk,
};
use tidecast_net::{Network, Sockets, now};
use tidecast_sender::{
    CurrentLease, Holders, Host, Limits, Moment, Server, ServerConfig, SharedState, TicketTable,
};
use tidecast_store::Store;
use tidecast_trust::{RelayConfig, RelayIdentity};
use tidecast_wire::catalogue::{Catalogue, Provider};
use tidecast_wire::token::Claims;
use tokio::signal::unix::{SignalKind, signal};

use crate::blocks::RelayBlocks;
use crate::caches::Caches;
use crate::fill::Filler;
use crate::https::Chunks;
use crate::known_edges;
use crate::repeats::Repeats;
use crate::stock::Stock;
use crate::uplink::Uplink;

/// Consoles at once, however fast its port is.
const MAX_CONSOLES: u64 = 100_000;
/// A connection ID's first byte names its shard.
const MAX_SHARDS: usize = 64;
/// Proven blocks that are kept for each thread of HTTPS, which mostly reads the page cache.
const CACHE_BYTES: usize = 4 << 20;
/// Titles that are downloaded at once, each at up to the fastest line's rate by channel and as much
/// again by unicast. An edge allows a relay eight connections for them.
pub const DOWNLOADS: usize = 6;
const POLL: Duration = Duration::from_millis(100);

/// Why a relay could not start, or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its key or its profile is missing or wrong.
    #[error(transparent)]
    Trust(#[from] tidecast_trust::Error),
    /// It could not open its objects.
    #[error(transparent)]
    Store(#[from] tidecast_store::Error),
    /// The system would not let it do something.
    #[error("can't {0}: {1}")]
    System(String, io::Error),
}

/// What each of a relay's sockets is on. Only a simulated network has them differ.
#[derive(Clone, Debug)]
pub struct Networks {
    /// Where it serves consoles.
    pub serving: Network,
    /// Where each of its downloads is.
    pub filling: [Network; DOWNLOADS],
    /// Where it reports to its edge.
    pub reporting: Network,
}

/// Runs a relay until SIGTERM or SIGINT. Without `networks`, it uses its profile's. `ready` is
/// called once it listens, since it needs no edge to start.
pub fn run(
    config: &RelayConfig,
    (sockets, networks): (&'static dyn Sockets, Option<Networks>),
    ready: impl FnOnce(),
) -> Result<(), Error> {
    let _only_user = lock_data_dir(&config.data_dir, "relay")
        .map_err(cannot(format!("use {}", config.data_dir.display())))?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.map_err(cannot("start a runtime"))?;
    let outcome = runtime.block_on(serve(config, (sockets, networks), ready));
    runtime.shutdown_background();
    outcome
}

async fn serve(
    config: &RelayConfig,
    (sockets, networks): (&'static dyn Sockets, Option<Networks>),
    ready: impl FnOnce(),
) -> Result<(), Error> {
    let catch = |kind| signal(kind).map_err(cannot("catch signals"));
    let (mut terminate, mut interrupt) =
        (catch(SignalKind::terminate())?, catch(SignalKind::interrupt())?);
    // Tools send SIGHUP freely, and it would end the relay if it were not caught.
    let _hangup = catch(SignalKind::hangup())?;

    let (RelayIdentity { key, credential, tls, https }, profile) =
        (config.identity()?, config.profile()?);
    let Networks { serving, filling, reporting } = networks.unwrap_or_else(|| {
        let [serving, reporting, filling @ ..] =
            [(); 2 + DOWNLOADS].map(|()| profile.network.clone());
        Networks { serving, filling, reporting }
    });
    let store =
        Store::of_relay(&config.data_dir.join("objects"), config.scrub_every.map(|it| it.0))?;
    let stock = Arc::new(Stock::new(store.clone(), (config.size.0, &config.data_dir), DOWNLOADS));
    tokio::spawn(stock.fills.clone().steer());
    let (stats, lease) = (Arc::<Stats>::default(), CurrentLease::default());
    let (stop, fingerprints) = (Arc::<AtomicBool>::default(), Fingerprints::default());

    let cores = || thread::available_parallelism().map_or(1, NonZero::get);
    let shards = config.threads.map_or_else(cores, |it| it.get().into()).min(MAX_SHARDS);
    let listening = match config.listen_ipv6 {
        Some(ipv6) => sockets.dual_stack_edge(&serving, [config.listen, ipv6], shards as u8),
        None => sockets.edge(&serving, config.listen, shards as u8),
    };
    let listening = listening.map_err(cannot(format!("listen on {}", config.listen)))?;
    let shared =
        SharedState::new(stats.clone(), Limits { members: 0, connections: MAX_CONSOLES }, NO_LINKS);
    let make = |shard| {
        let settings = ServerConfig { tls: tls.clone(), shard, shards, seed: rand::random() };
        let table = |shared, _| TicketTable::new(shared, lease.clone());
        let server = Server::offering(shared.clone(), settings, table);
        let disk = start_unicast_disk(&store, &fingerprints)?;
        Ok((server, RelayBlocks { disk, fills: stock.fills.clone() }, OutsideFleet::default()))
    };
    let mut threads =
        start_shards(listening, (&stats, &stop), make).map_err(cannot("start a thread"))?;

    let caches = Arc::new(Caches::new());
    tokio::spawn(caches.clone().watch(lease.clone(), profile.tls()));
    let chunks = Arc::new(Chunks {
        holders: Holders::new(shared, lease.clone()),
        blocks: BlockCache::new(store, fingerprints, shards * CACHE_BYTES),
        fills: stock.fills.clone(),
        stats: stats.clone(),
        caches: caches.clone(),
    });
    let https_server = match serving {
        Network::Fabric(_) => None,
        Network::Kernel { .. } => {
            let limits = HttpsLimits {
                threads: shards,
                niceness: 0,
                connections: MAX_CONSOLES,
                refusals: 0,
            };
            let (addresses, chunks) =
                ([config.listen].into_iter().chain(config.listen_ipv6), chunks.clone());
            let answer = move |request, _| chunks.clone().answer(request);
            Some(
                HttpsServer::start(addresses, (https, limits), answer)
                    .map_err(cannot("serve HTTPS"))?,
            )
        }
    };

    let edges_file = config.data_dir.join("edges");
    let edges = known_edges::recall(&edges_file);
    tokio::spawn(known_edges::keep(edges_file, lease.clone()));
    let uplink = Uplink {
        profile: profile.clone(),
        network: reporting,
        key,
        credential: credential.clone(),
        stock: stock.clone(),
        stats,
        lease: lease.clone(),
        caches,
        prefers_https: https_server.as_ref().is_some_and(|server| server.has_bbr),
    };
    let networks = Arc::new(Vec::from(filling).into());
    let filler = Filler { profile, lease, credential, sockets, networks, stock };
    let (stops, runtime) = ([stop.clone(), stop.clone()], tokio::runtime::Handle::current());
    let [stop_uplink, stop_filler] = stops;
    threads.push(spawn("uplink", move || uplink.run(sockets, edges, &stop_uplink))?);
    threads.push(spawn("fill", move || {
        let _context = runtime.enter();
        filler.run(&stop_filler)
    })?);
    tracing::info!(%key, address = %config.listen, "the relay has started");
    ready();

    let mut repeats = https_server.as_ref().map(|_| Repeats::default());
    while !threads.iter().any(JoinHandle::is_finished) {
        chunks.holders.note_repeats(now(), repeats.as_mut().map_or(0, Repeats::take));
        chunks.holders.sweep(now());
        tokio::select! {
            _ = terminate.recv() => break,
            _ = interrupt.recv() => break,
            () = tokio::time::sleep(POLL) => {}
        }
    }
    // Its consoles go elsewhere by themselves, and its disk is safe at any moment.
    stop.store(true, Relaxed);
    let ended = threads.into_iter().filter(JoinHandle::is_finished);
    let mut outcomes = ended.map(|thread| thread.join().expect("a thread panicked"));
    outcomes.try_for_each(|outcome| outcome.map_err(cannot("use the network")))
}

/// A relay divides no link, so its shared state needs only rates that are valid.
const NO_LINKS: Provider =
    Provider { slowest_line_bps: 1, fastest_line_bps: 1, backbone_bps: 1, narrowest_link_bps: 1 };

/// A relay has no log, no fleet clock and no token key.
#[derive(Default)]
struct OutsideFleet(Catalogue, NoTokens);

#[derive(Default)]
struct NoTokens;

impl Surroundings for OutsideFleet {
    fn turn(&mut self) -> (Moment<'_>, &mut dyn Host) {
        (Moment { now: now(), fleet_now: None, catalogue: &self.0 }, &mut self.1)
    }

    fn host(&mut self) -> &mut dyn Host {
        &mut self.1
    }
}

impl Host for NoTokens {
    fn verify(&self, _: &str, _: &Catalogue) -> Option<Claims> {
        None
    }

    fn wall_clock(&self) -> u64 {
        0
    }
}

fn spawn(
    name: &str,
    body: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> Result<JoinHandle<io::Result<()>>, Error> {
    thread::Builder::new().name(name.into()).spawn(body).map_err(cannot("start a thread"))
}

fn cannot(what: impl Into<String>) -> impl FnOnce(io::Error) -> Error {
    |cause| Error::System(what.into(), cause)
}
