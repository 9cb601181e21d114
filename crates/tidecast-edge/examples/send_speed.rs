//! How fast an edge sends channels: making rows from the store, tagging, sealing and handing
//! packets to a socket. The channel sender's clock jumps ahead, so it never waits.
//!
//!     cargo run --release -p tidecast-edge --example send_speed -- fabric
//!     unshare -rn sh -c 'ip link add out type veth peer name in && ip link set in up &&
//!         ip link set out up && ip address add 10.0.0.1/24 dev out &&
//!         target/release/examples/send_speed kernel out'
//!
//! A number after the interface spreads the channels over that many threads.

use std::error::Error;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, thread};

use rustix::time::{ClockId, clock_gettime};
use tidecast_edge::{BlockCache, Disk, Fingerprints, Stats};
use tidecast_fabric::FabricSockets;
use tidecast_net::{Attachment, Network, Socket, Sockets, udp};
use tidecast_sender::heartbeat::{self, Item};
use tidecast_sender::plan;
use tidecast_sender::{
    ChannelOutput, ChannelSender, Limits, Moment, SharedState, Transmitter, Unsent,
};
use tidecast_store::{Store, Wait};
use tidecast_trust::{EdgeConfig, EdgeSpec, FleetDir, FleetSpec};
use tidecast_wire::catalogue::{Catalogue, EPOCH_LENGTH, Epoch, Provider, Title};
use tidecast_wire::code::Coding;
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::layout::IP_UDP_OVERHEAD;
use tidecast_wire::secret::Secret;
use tidecast_wire::time::{FleetTime, Time};

type Outcome<T> = Result<T, Box<dyn Error>>;

/// Far more than a processor's caches hold.
const OBJECT_BYTES: u64 = 1 << 30;
const PROVIDER: Provider = Provider {
    slowest_line_bps: 25_000_000,
    fastest_line_bps: 1_000_000_000,
    backbone_bps: 14_000_000_000,
    narrowest_link_bps: 14_000_000_000,
};
const SOURCE: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 0, 0, 1));
const SENDER: EdgeId = EdgeId(0);
/// The edge that claims to have the members.
const PEER: EdgeId = EdgeId(1);
const CACHE_BYTES: usize = 4 << 20;
const BEAT: Duration = Duration::from_millis(100);
const RUNS: usize = 3;
const BEATS_IN_A_RUN: usize = 30;

fn main() -> Outcome<()> {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let network = match &arguments[..] {
        [kind] if kind == "fabric" => fabric_that_discards()?,
        [kind, interface] | [kind, interface, _] if kind == "kernel" => {
            Network::Kernel { interface: Some(interface.clone()), ttl: 1 }
        }
        _ => return Err("usage: send_speed fabric | kernel INTERFACE [THREADS]".into()),
    };
    let threads: usize = arguments.get(2).map_or(Ok(1), |count| count.parse())?;
    let scratch = tempfile::tempdir()?;
    let (store, title) = stored_title(scratch.path())?;
    let (heartbeats, catalogue) = (members_on_every_channel(&title), catalogue_of(title)?);
    let stats = Arc::new(Stats::default());
    let shared = SharedState::new(stats.clone(), Limits { members: 0, connections: 0 }, PROVIDER);
    let (mut channel_sender, first) = ChannelSender::new(SENDER, &[SOURCE], shared);
    let cache = BlockCache::new(store, Fingerprints::default(), CACHE_BYTES);
    let mut disk = Disk::start("disk", cache, 1)?;
    let mut workers = Vec::new();
    for transmitter in
        [first].into_iter().chain((1..threads).map(|_| channel_sender.add_transmitter()))
    {
        let output = CountingOutput { socket: FabricSockets.sender(&network, SOURCE)?, bits: 0 };
        workers.push(Worker { transmitter, blocks: disk.clone(), output });
    }

    let moment =
        |now: Time| Moment { now, fleet_now: Some(FleetTime(now.0)), catalogue: &catalogue };
    let mut now = Time(Duration::from_secs(1));
    // The first run fills the read-ahead.
    for run in 0..=RUNS {
        let (mut cpu, began) = (Duration::ZERO, Instant::now());
        for _ in 0..BEATS_IN_A_RUN {
            heartbeats.iter().for_each(|heartbeat| channel_sender.hear(now, PEER, heartbeat));
            channel_sender.run(moment(now), &mut disk, &mut drop);
            cpu += thread::scope(|scope| {
                let running: Vec<_> = workers
                    .iter_mut()
                    .map(|worker| scope.spawn(|| worker.send_for_a_beat(moment(now))))
                    .collect();
                running
                    .into_iter()
                    .map(|thread| thread.join().expect("a worker panicked"))
                    .sum::<Duration>()
            });
            now += BEAT;
        }
        let bits: usize =
            workers.iter_mut().map(|worker| std::mem::take(&mut worker.output.bits)).sum();
        if run == 0 {
            continue;
        }
        println!(
            "{:.1} Gbit/s a core, {:.1} Gbit/s on {threads} threads ({} channels; {} sends failed)",
            bits as f64 / 1e9 / cpu.as_secs_f64(),
            bits as f64 / 1e9 / began.elapsed().as_secs_f64(),
            stats.channels_sending.get(),
            workers.iter().map(|worker| worker.output.socket.counters().send_failures).sum::<u64>(),
        );
    }
    Ok(())
}

struct Worker {
    transmitter: Transmitter,
    blocks: Disk,
    output: CountingOutput,
}

impl Worker {
    /// Returns the CPU time that it took.
    fn send_for_a_beat(&mut self, from: Moment<'_>) -> Duration {
        let (cpu_before, mut now) = (thread_cpu(), from.now);
        while now < from.now + BEAT {
            let moment = Moment { now, fleet_now: Some(FleetTime(now.0)), ..from };
            let due = self.transmitter.run(moment, &mut self.blocks, &mut self.output);
            now = Transmitter::wake_time(now, due);
        }
        thread_cpu() - cpu_before
    }
}

struct CountingOutput {
    socket: Socket,
    bits: usize,
}

impl ChannelOutput for CountingOutput {
    fn send(&mut self, group: SocketAddr, packets: &[u8], packet_len: usize) -> Result<(), Unsent> {
        self.bits += 8 * (packets.len() / packet_len) * (packet_len + IP_UDP_OVERHEAD);
        self.socket.send(group, packets, packet_len);
        Ok(())
    }

    fn flush(&mut self) {
        self.socket.flush();
    }

    fn key_in_use(&mut self, _: &Descriptor, _: &Epoch) {}
}

/// A fabric node's port, from which another thread reads frames and drops them.
fn fabric_that_discards() -> Outcome<Network> {
    let port = udp::bind((Ipv4Addr::LOCALHOST, 0).into(), 8 << 20)?;
    let node = port.local_addr()?;
    thread::spawn(move || {
        let mut frame = vec![0; udp::MAX_DATAGRAM];
        loop {
            while port.recv(&mut frame).is_ok() {}
            thread::sleep(Duration::from_millis(1));
        }
    });
    Ok(Network::Fabric(Attachment { node, fabric: 0, line: None }))
}

fn stored_title(scratch: &std::path::Path) -> Outcome<(Store, Title)> {
    let address = (Ipv4Addr::LOCALHOST, 1).into();
    let peer_address = (Ipv4Addr::LOCALHOST, 2).into();
    let edges = vec![EdgeSpec {
        console_address: address,
        peer_address,
        metrics_listen: None,
        ipv6_address: None,
    }];
    let spec = FleetSpec { edges, network: Network::default(), provider: PROVIDER };
    let fleet = FleetDir::create(scratch.join("fleet"), &spec)?;
    let mut config = EdgeConfig::load(fleet.edge_config_path(SENDER))?;
    let objects = config.shared_objects.insert(scratch.join("objects"));
    let block_log2 = plan::block_log2(OBJECT_BYTES, &PROVIDER);
    let layout = tidecast_store::import(objects, OBJECT_BYTES, block_log2, &|at, bytes| {
        blake3::Hasher::new().update(&at.to_le_bytes()).finalize_xof().fill(bytes);
        Ok(())
    })?;
    let store = Store::open(&config)?;
    let object = store.object(&layout).ok_or("the import left no object")?;
    let coding = Coding::new(&layout);
    // The disk's speed is not what is measured, so the rows start in the page cache.
    for generation in 0..coding.generations() {
        for id in 0..coding.rows(generation) {
            object.read_row(generation, id.into(), Wait::ForDisk)?;
        }
    }
    let title =
        Title::new(layout, plan::derive(&layout, &PROVIDER, None), Secret::new(rand::random()));
    Ok((store, title))
}

fn catalogue_of(title: Title) -> Outcome<Catalogue> {
    let epoch = |index: u32| {
        let (start, secret) = (FleetTime(EPOCH_LENGTH * index), Secret::new(rand::random()));
        Epoch { sequence: u64::from(index) + 1, start, end: start + EPOCH_LENGTH, secret }
    };
    Ok(Catalogue {
        edges: [SENDER, PEER].map(|edge| (edge, (SOURCE, 1).into())).into(),
        titles: [("bench".parse()?, Arc::new(title))].into(),
        epochs: (0..3).map(epoch).collect(),
        ..Catalogue::default()
    })
}

/// Heartbeats of an edge whose members may use every layer.
fn members_on_every_channel(title: &Title) -> Vec<Vec<u8>> {
    let channels = (0..).take(title.plan.channels.len());
    let layers = title.plan.layers.len() as u8;
    let mut items: Vec<_> =
        channels.map(|channel| Item::Members { title: 0, channel, layers }).collect();
    // It lacks the title, so every channel falls to the sender.
    let (hears, lacks) = (vec![SENDER], vec![0]);
    items.push(Item::Edge {
        ready: true,
        hears,
        lacks,
        connections: 0,
        vouches: Vec::new(),
        impaired: false,
        missed_percent: 0,
        unheard: false,
        uptime: None,
        max_revoked: None,
    });
    heartbeat::encode(&items)
}

fn thread_cpu() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}
