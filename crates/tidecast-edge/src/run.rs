//! Starts an edge's parts, and drains it when it is told to stop.

use std::io;
use std::net::IpAddr;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tidecast_fleet::Fleet;
use tidecast_net::{Network, Sockets};
use tidecast_sender::{ChannelSender, Limits, Server, ServerConfig, SharedState};
use tidecast_store::Store;
use tidecast_trust::EdgeConfig;
use tokio::net::TcpListener;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use crate::admin::{EdgeReport, Health};
use crate::context::Context;
use crate::disk::Disk;
use crate::https::{HttpsLimits, HttpsServer, tunnels};
use crate::key_log::KeyLog;
use crate::sender::{self, ChannelSocket};
use crate::shard::{self, InFleet, Surroundings};
use crate::vmclock::{self, Generation};
use crate::warmer::Warmer;
use crate::{BlockCache, Fingerprints, Stats, admin, data_dir, metrics, pass_keys, traffic};

/// Holders of passes that it counts, for each connection that its memory has room for. One takes under 2 kB.
const HOLDERS_A_CONNECTION: u64 = 2;
/// A connection ID's first byte names its shard.
const MAX_SHARDS: usize = 64;
/// A core sends over 5 Gbit/s of channels, so more threads than this only wake more often.
const MAX_TRANSMITTERS: usize = 8;
/// Proven blocks that are kept, for each shard and for channels. A channel holds those that it needs
/// and unicast reads the page cache, so this mostly keeps buffers in use.
const CACHE_BYTES: usize = 4 << 20;
/// Blocks that each shard reads at once.
const UNICAST_READS: usize = 4;
/// Rows that are read from the disk at once. Channels have threads of their own, so that they never
/// queue behind unicast. At a millisecond a read, these make 2 Gbit/s.
const CHANNEL_READS: usize = 16;
/// How long a stopping edge waits for its consoles to be told, and then for them to hear.
const DRAIN_LIMIT: Duration = Duration::from_secs(5);
const DRAIN_SETTLE: Duration = Duration::from_millis(400);
const POLL: Duration = Duration::from_millis(50);

/// Why an edge could not start, or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Its credentials are missing or wrong.
    #[error(transparent)]
    Trust(#[from] tidecast_trust::Error),
    /// It could not open its log or its peer address.
    #[error(transparent)]
    Fleet(#[from] tidecast_fleet::Error),
    /// It could not open its objects.
    #[error(transparent)]
    Store(#[from] tidecast_store::Error),
    /// Its memory is from a snapshot of the machine.
    #[error("this machine was loaded from a snapshot, so the edge must start again")]
    Restored,
    /// The system would not let it do something.
    #[error("can't {0}: {1}")]
    System(String, io::Error),
}

/// Runs an edge until SIGTERM, SIGINT or `drain`, and then sends its consoles and channels to
/// other edges. `ready` is called once, when the edge first serves, votes and has every title.
///
/// The process must exit when this fails, as the edge's threads may still be serving.
pub fn run(
    config: EdgeConfig,
    sockets: &dyn Sockets,
    ready: impl FnOnce() + Send + 'static,
) -> Result<(), Error> {
    let _only_user = data_dir::lock(&config.data_dir, "edge")
        .and_then(|lock| {
            data_dir::claim(&config.data_dir, &config.authority_fingerprint()).map(|()| lock)
        })
        .map_err(cannot(format!("use {}", config.data_dir.display())))?;
    let workers = shards(&config).min(8);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(workers)
        .thread_stack_size(crate::memory::STACK_BYTES)
        .enable_all()
        .build();
    let runtime = runtime.map_err(cannot("start a runtime"))?;
    let restored = restored();
    let outcome = runtime.block_on(async {
        tokio::select! {
            // It does not drain, since it would serve by its old keys and bans meanwhile.
            () = restored => Err(Error::Restored),
            outcome = serve(&config, sockets, ready) => outcome,
        }
    });
    runtime.shutdown_background();
    outcome
}

/// Resolves if the machine is loaded from a snapshot that is taken after this call.
fn restored() -> impl Future<Output = ()> {
    let generation = Generation::of(vmclock::DEVICE.as_ref()).unwrap_or_else(|error| {
        tracing::warn!(%error, "can't read {}, so a restored snapshot may go unnoticed", vmclock::DEVICE);
        None
    });
    async move {
        match generation {
            Some(generation) => generation.changed().await,
            None => std::future::pending().await,
        }
    }
}

async fn serve(
    config: &EdgeConfig,
    sockets: &dyn Sockets,
    ready: impl FnOnce() + Send + 'static,
) -> Result<(), Error> {
    let mut terminate = signal(SignalKind::terminate()).map_err(cannot("catch SIGTERM"))?;
    let mut interrupt = signal(SignalKind::interrupt()).map_err(cannot("catch SIGINT"))?;
    // Other daemons reload on SIGHUP, so tools send it freely. Uncaught, it would end the edge undrained.
    let mut hangup = signal(SignalKind::hangup()).map_err(cannot("catch SIGHUP"))?;
    tokio::spawn(async move {
        while hangup.recv().await.is_some() {
            tracing::warn!("ignoring SIGHUP: an edge reads its config only when it starts");
        }
    });
    let store = Store::open(config)?;
    let memory = crate::memory::of_edge(config.threads);
    let (fleet, inbox) = Fleet::start_within(config, memory).await?;
    let stats = Arc::new(Stats::default());
    traffic::load(&config.data_dir, config.id, &stats);
    tokio::spawn(traffic::keep_saved(config.data_dir.as_path().into(), stats.clone()));
    let connections = config.max_connections.map_or_else(
        || {
            let most = crate::memory::default_connections(memory);
            tracing::info!(consoles = most, "its memory leaves room for so many");
            most
        },
        u64::from,
    );
    let limits = Limits { connections, members: config.max_members.map_or(connections, u64::from) };
    let shared = SharedState::new(stats.clone(), limits, config.provider);
    shared.set_room_for_holders(HOLDERS_A_CONNECTION * crate::memory::default_connections(memory));
    shared.pass_keys.start(config.id, rand::random(), pass_keys::load(&config.data_dir));
    tokio::spawn(pass_keys::keep_saved(config.data_dir.clone(), shared.clone()));
    config.port_rate.inspect(|rate| shared.set_port_rate(rate.0));
    let (drain, draining) = watch::channel(false);
    let (fingerprints, stop) = Default::default();
    let context = Context { fleet, store, fingerprints, shared, stats, draining, stop };
    let Context { fleet, store, stats, draining, shared, .. } = context.clone();
    if let Some(memory) = memory {
        let is_set = config.max_connections.is_some();
        tokio::spawn(crate::memory::keep_shared(context.clone(), memory.spare, is_set));
    }

    let (_tunnels, mut threads) = start_shards(config, sockets, &context, connections)?;
    threads.extend(start_senders(config, sockets, &context, inbox.datagrams)?);
    if let Some(address) = config.metrics_listen {
        let listener = TcpListener::bind(address)
            .await
            .map_err(cannot(format!("serve metrics on {address}")))?;
        tokio::spawn(metrics::serve(
            listener,
            fleet.clone(),
            store.clone(),
            stats.clone(),
            draining,
        ));
    }
    // A simulated network's addresses mean nothing to the kernel.
    if let Network::Kernel { .. } = config.network {
        let sources = [config.console_address].into_iter().chain(config.ipv6_address);
        let prober = crate::repeaters::Prober::bind(sources.map(|it| it.ip())).await;
        tokio::spawn(prober.map_err(cannot("probe repeaters"))?.run(fleet.clone(), stats.clone()));
    }
    tokio::spawn(store.clone().keep_filled(fleet.clone()));
    tokio::spawn(admin::watch_disk(fleet.clone(), store.clone(), stats.clone()));
    tokio::spawn(admin::serve(
        inbox.streams,
        fleet.clone(),
        store.clone(),
        stats.clone(),
        config.clone(),
        drain.clone(),
    ));
    let (edge, address) = (config.id, config.console_address);
    let (own_fleet, own_stats) = (fleet.clone(), stats.clone());
    tokio::spawn(async move {
        let report = || EdgeReport::gather(&own_fleet, &store, &own_stats, false);
        until(|| shared.is_in_service() || report().health == Health::Voting).await;
        if shared.is_in_service() {
            tracing::info!(%edge, %address, "serving consoles");
        }
        until(|| report().is_ready()).await;
        tracing::info!(%edge, "ready, with every title");
        ready();
    });

    let mut failure = None;
    tokio::select! {
        Some(error) = fleet.outgrown(memory) => failure = Some(error),
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
        () = until(|| *drain.borrow()) => {}
        () = until(|| threads.iter().any(JoinHandle::is_finished)) => {}
    }
    tracing::info!(%edge, consoles = stats.connections.get(), "draining");
    drain.send_replace(true);
    // Consoles that are not told in time notice by themselves.
    let _ = tokio::time::timeout(DRAIN_LIMIT, until(|| stats.connections.get() == 0)).await;
    tokio::time::sleep(DRAIN_SETTLE).await;
    fleet.shutdown().await;
    traffic::save(&config.data_dir, &stats).await;
    context.stop.store(true, Relaxed);
    let mut outcomes = threads.into_iter().map(|thread| thread.join().expect("a thread panicked"));
    outcomes.try_for_each(|outcome| outcome.map_err(cannot("serve consoles")))?;
    failure.map_or(Ok(()), |error| Err(error.into()))
}

type Thread = JoinHandle<io::Result<()>>;

fn start_shards(
    config: &EdgeConfig,
    sockets: &dyn Sockets,
    context: &Context,
    consoles: u64,
) -> Result<(Option<HttpsServer>, Vec<Thread>), Error> {
    let (address, count) = (config.console_address, shards(config));
    let tls = context.fleet.credentials().console_tls();
    let sockets = match config.ipv6_address {
        Some(ipv6) => sockets.dual_stack_edge(&config.network, [address, ipv6], count as u8),
        None => sockets.edge(&config.network, address, count as u8),
    };
    let sockets = sockets.map_err(cannot("listen for consoles"))?;
    let (tunnels, sockets) = match config.network {
        Network::Fabric(_) => (None, sockets),
        Network::Kernel { .. } => {
            let addresses = [address].into_iter().chain(config.ipv6_address);
            let limits = HttpsLimits {
                threads: count.div_ceil(4),
                niceness: InFleet::NICENESS,
                connections: consoles + tunnels::MARGIN,
                refusals: tunnels::MARGIN,
            };
            let started = tunnels::start((addresses, sockets), (tls.clone(), limits));
            started
                .map(|(server, sockets)| (Some(server), sockets))
                .map_err(cannot("listen for consoles"))?
        }
    };
    let make = |shard| {
        let settings =
            ServerConfig { tls: tls.clone(), shard, shards: count, seed: rand::random() };
        let server = Server::new(context.shared.clone(), settings);
        let disk = start_unicast_disk(&context.store, &context.fingerprints)?;
        Ok((server, disk, InFleet::new(&context.fleet, config.token_keys())))
    };
    let threads = shard::start_shards(sockets, (&context.stats, &context.stop), make);
    Ok((tunnels, threads.map_err(cannot("start a thread"))?))
}

fn start_senders(
    config: &EdgeConfig,
    sockets: &dyn Sockets,
    context: &Context,
    heartbeats: tokio::sync::mpsc::Receiver<(tidecast_wire::ids::EdgeId, bytes::Bytes)>,
) -> Result<Vec<Thread>, Error> {
    let addresses = [config.console_address].into_iter().chain(config.ipv6_address);
    let sources = Vec::from_iter(addresses.map(|address| address.ip()));
    let cache = BlockCache::new(context.store.clone(), context.fingerprints.clone(), CACHE_BYTES);
    let disk =
        Disk::start("channel-disk", cache, CHANNEL_READS).map_err(cannot("start a thread"))?;
    let warmer = Warmer::start(context.store.clone(), crate::memory::page_cache_room);
    let disk = disk.warmed_by(warmer.map_err(cannot("start a thread"))?);
    let (mut channel_sender, first) =
        ChannelSender::new(config.id, &sources, context.shared.clone());
    let count = shards(config).div_ceil(2).min(MAX_TRANSMITTERS);
    let transmitters =
        [first].into_iter().chain((1..count).map(|_| channel_sender.add_transmitter()));
    let open = |path: &std::path::Path| {
        KeyLog::open(path).map_err(cannot(format!("open the key log {}", path.display())))
    };
    let start = |(index, transmitter)| {
        let from = |&source: &IpAddr| {
            (sockets.sender(&config.network, source))
                .and_then(|socket| socket.set_dscp(config.channels.dscp).map(|()| socket))
                .map_err(cannot(format!("send channels from {source}")))
        };
        let sockets = sources.iter().map(from).collect::<Result<_, _>>()?;
        let key_log = config.key_log.as_deref().map(open).transpose()?;
        let socket = ChannelSocket::new(sockets, config.channels.dscp, key_log);
        let (context, disk) = (context.clone(), disk.clone());
        spawn(format!("transmitter-{index}"), move || {
            sender::run_transmitter(&context, transmitter, disk, socket).map_err(|cause| {
                io::Error::other(format!("can't set up a sender's socket: {cause}"))
            })
        })
    };
    let mut threads = transmitters.enumerate().map(start).collect::<Result<Vec<_>, _>>()?;
    let (worker, own) = (channel_sender.take_link_worker().expect("it is new"), context.clone());
    threads.push(spawn("links".to_owned(), move || {
        sender::run_link_worker(&own, worker);
        Ok(())
    })?);
    let context = context.clone();
    threads.push(spawn("channels".to_owned(), move || {
        sender::run_channel_sender(&context, channel_sender, disk, heartbeats);
        Ok(())
    })?);
    Ok(threads)
}

/// Starts the threads that read for one shard.
pub fn start_unicast_disk(store: &Store, fingerprints: &Fingerprints) -> io::Result<Disk> {
    let cache = BlockCache::new(store.clone(), fingerprints.clone(), CACHE_BYTES);
    Disk::start("unicast-disk", cache, UNICAST_READS)
}

fn shards(config: &EdgeConfig) -> usize {
    let cores = || thread::available_parallelism().map_or(1, NonZero::get);
    config.threads.unwrap_or_else(cores).clamp(1, MAX_SHARDS)
}

fn spawn(
    name: String,
    body: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> Result<Thread, Error> {
    thread::Builder::new().name(name).spawn(body).map_err(cannot("start a thread"))
}

async fn until(condition: impl Fn() -> bool) {
    while !condition() {
        tokio::time::sleep(POLL).await;
    }
}

fn cannot(what: impl Into<String>) -> impl FnOnce(io::Error) -> Error {
    |cause| Error::System(what.into(), cause)
}
