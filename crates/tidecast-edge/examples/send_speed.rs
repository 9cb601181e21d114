//! How fast an edge sends channels: making rows from the store, tagging, sealing and handing
//! packets to a socket. The channel sender's clock jumps ahead, so it never waits.
//!
//!     cargo run --release -p tidecast-edge --example send_speed -- fabric
//!     unshare -rn sh -c 'ip link add out type veth peer name in && ip link set in up &&
//!         ip link set out up && ip address add 10.0.0.1/24 dev out &&
//!         target/release/examples/send_speed kernel out'
//!
//! A number after the interface spreads the channels over that many threads, and a second is how many
//! titles share the bytes.

use std::error::Error;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, thread};
use tidecast_wire::studio::CopyId;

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
    backbone_bps: 400_000_000_000,
    narrowest_link_bps: 400_000_000_000,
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
        [kind, interface, ..] if kind == "kernel" => {
            Network::Kernel { interface: Some(interface.clone()), ttl: 1 }
        }
        _ => return Err("usage: send_speed fabric | kernel INTERFACE [THREADS [TITLES]]".into()),
    };
    let threads: usize = arguments.get(2).map_or(Ok(1), |count| count.parse())?;
    let scratch = tempfile::tempdir()?;
    let count = arguments.get(3).map_or(Ok(1), |count| count.parse())?;
    let (store, titles) = stored_titles(scratch.path(), count)?;
    let (heartbeats, catalogue) = (members_on_every_channel(&titles), catalogue_of(titles)?);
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

fn stored_titles(scratch: &std::path::Path, count: u32) -> Outcome<(Store, Vec<Title>)> {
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
    let bytes = OBJECT_BYTES / u64::from(count);
    let import = |number: u32| {
        tidecast_store::import(objects, bytes, plan::block_log2(bytes, &PROVIDER), &|at, bytes| {
            let seed = [u64::from(number), at].map(u64::to_le_bytes);
            blake3::Hasher::new().update(seed.as_flattened()).finalize_xof().fill(bytes);
            Ok(())
        })
    };
    let layouts = (0..count).map(import).collect::<Result<Vec<_>, _>>()?;
    let (store, mut titles) = (Store::open(&config)?, Vec::new());
    for (number, layout) in (0..).zip(layouts) {
        let object = store.object(&CopyId::common(layout)).ok_or("the import left no object")?;
        let layout = layout.in_runs_of_a_file();
        let coding = Coding::new(&layout);
        // The disk's speed is not what is measured, so the rows start in the page cache.
        for generation in 0..coding.generations() {
            for id in 0..coding.rows(generation) {
                object.read_row(&layout, generation, id.into(), Wait::ForDisk)?;
            }
        }
        let plan = plan::derive(&layout, &PROVIDER, None);
        titles.push(Title {
            number: number.into(),
            ..Title::new(layout, plan, Secret::new(rand::random()))
        });
    }
    Ok((store, titles))
}

fn catalogue_of(titles: Vec<Title>) -> Outcome<Catalogue> {
    let named = |title: Title| Ok((format!("bench-{:?}", title.number).parse()?, Arc::new(title)));
    let epoch = |index: u32| {
        let (start, secret) = (FleetTime(EPOCH_LENGTH * index), Secret::new(rand::random()));
        Epoch { sequence: u64::from(index) + 1, start, end: start + EPOCH_LENGTH, secret }
    };
    Ok(Catalogue {
        edges: [SENDER, PEER].map(|edge| (edge, (SOURCE, 1).into())).into(),
        titles: titles.into_iter().map(named).collect::<Outcome<_>>()?,
        epochs: (0..3).map(epoch).collect(),
        ..Catalogue::default()
    })
}

/// Heartbeats of an edge with members on every channel.
fn members_on_every_channel(titles: &[Title]) -> Vec<Vec<u8>> {
    let mut items = Vec::new();
    for Title { number, plan, .. } in titles {
        // The fewer takers that a title has, the slower is the fastest of their lines.
        let most = match number.on_the_wire() {
            0..2 => u8::MAX,
            2..6 => 10,
            6..16 => 9,
            16..30 => 8,
            _ => 7,
        };
        let (title, layers) = (number.on_the_wire(), most.min(plan.layers.len() as u8));
        let channels = (0..).take(plan.channels.len());
        items.extend(channels.map(|channel| Item::Members { title, channel, layers }));
    }
    // It lacks the titles, so every channel falls to the sender.
    let (hears, lacks) =
        (vec![SENDER], titles.iter().map(|title| title.number.on_the_wire()).collect());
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
    });
    heartbeat::encode(&items)
}

fn thread_cpu() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}
