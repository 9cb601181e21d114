//! A fleet whose edges have every part but the side that faces consoles.

use std::fs::{self, File};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::os::unix::fs::{FileExt, symlink};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};
use tidecast_wire::studio::CopyId;

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};
use tempfile::TempDir;
use tidecast_edge::admin::{self, Client, EdgeReport, PublishOptions, Published, Status};
use tidecast_edge::{Stats, metrics};
use tidecast_fleet::Fleet;
use tidecast_net::Network;
use tidecast_store::Store;
use tidecast_trust::{EdgeConfig, EdgeSpec, FleetDir, FleetSpec};
use tidecast_wire::catalogue::Provider;
use tidecast_wire::ids::{EdgeId, Name};
use tidecast_wire::layout::Layout;
use tokio::net::TcpListener;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

pub struct TestFleet {
    edges: Vec<Option<Edge>>,
    pub configs: Vec<EdgeConfig>,
    pub client: Client,
    pub folder: FleetDir,
    pub scratch: TempDir,
}

pub struct Edge {
    pub fleet: Fleet,
    pub store: Store,
    pub stats: Arc<Stats>,
    pub metrics: SocketAddr,
    pub runtime: Runtime,
}

impl TestFleet {
    pub fn start(edges: usize) -> Self {
        Self::start_with(edges, |_| {})
    }

    pub fn start_with(edges: usize, adjust: impl Fn(&mut EdgeConfig)) -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let host = Ipv4Addr::new(127, rand::random_range(1..=254), rand::random(), rand::random());
        let specs = (0..edges).map(|edge| edge_spec(host.into(), id(edge)));
        let provider = Provider {
            slowest_line_bps: 25_000_000,
            fastest_line_bps: 1_000_000_000,
            backbone_bps: 20_000_000_000,
            narrowest_link_bps: 20_000_000_000,
        };
        let spec = FleetSpec {
            edges: specs.collect(),
            network: Network::Kernel { interface: None, ttl: 1 },
            provider,
        };
        let folder = FleetDir::create(scratch.path().join("fleet"), &spec).unwrap();
        Client::new(&folder).unwrap().found().unwrap();
        let configs = folder.edges().iter().map(|edge| {
            let mut config = EdgeConfig::load(folder.edge_config_path(edge.id)).unwrap();
            adjust(&mut config);
            config
        });
        let configs: Vec<_> = configs.collect();
        let edges = configs.iter().map(|config| Some(Edge::start(config))).collect();
        let fleet = Self { edges, configs, client: Client::new(&folder).unwrap(), folder, scratch };
        eventually("every edge serves", || {
            let edges = fleet.client.status().edges;
            edges
                .iter()
                .all(|e| e.report.as_ref().is_some_and(|r| r.health == admin::Health::Serving))
        });
        fleet
    }

    /// A status with a leader, whom every running edge follows. Any one status may lack a slow edge's.
    pub fn full_status(&self) -> Status {
        let mut status = None;
        eventually("a leader and every running edge answer", || {
            let Status { leader, edges, .. } = status.insert(self.client.status());
            let mut edges = edges.iter().zip(&self.edges);
            // After a slow election, an edge has no quorum until its next read.
            let follows = |report: &EdgeReport| report.health != admin::Health::NoQuorum;
            leader.is_some()
                && edges.all(|(its, edge)| its.report.as_ref().map_or(edge.is_none(), follows))
        });
        status.unwrap()
    }

    pub fn report(&self, edge: usize) -> Option<EdgeReport> {
        self.client.status().edges.swap_remove(edge).report
    }

    pub fn edge(&self, edge: usize) -> &Edge {
        self.edges[edge].as_ref().expect("the edge is up")
    }

    pub fn stop(&mut self, edge: usize) {
        self.edges[edge] = None;
        eventually("its port is free", || UdpSocket::bind(self.configs[edge].peer_listen).is_ok());
    }

    pub fn restart(&mut self, edge: usize) {
        self.edges[edge] = Some(Edge::start(&self.configs[edge]));
    }

    pub fn add_edge(&mut self) {
        let new = self.folder.next_edge_id();
        let spec = edge_spec(self.configs[0].peer_listen.ip(), new);
        self.folder.put_edge(new, &spec).unwrap();
        self.client = Client::new(&self.folder).unwrap();
        self.client.add_edge(spec.peer(new).into()).unwrap();
        let config = EdgeConfig::load(self.folder.edge_config_path(new)).unwrap();
        self.edges.push(Some(Edge::start(&config)));
        self.configs.push(config);
    }

    pub fn file(&self, bytes: &[u8]) -> PathBuf {
        let path = self.scratch.path().join("upload");
        fs::write(&path, bytes).unwrap();
        path
    }

    pub fn publish(&self, title: &str, bytes: &[u8]) -> Result<Published, admin::Error> {
        self.client.publish(&self.file(bytes), name(title), PublishOptions::default(), &mut |_| {})
    }

    /// Publishes, and waits until every running edge has a copy.
    pub fn publish_to_all(&self, title: &str, bytes: &[u8]) -> Layout {
        self.publish(title, bytes).unwrap();
        let mut layout = None;
        eventually("every edge lists and holds it", || {
            self.edges.iter().flatten().all(|edge| {
                layout = edge.fleet.catalogue().borrow().titles.get(&name(title)).map(|t| t.layout);
                layout.is_some_and(|layout| edge.store.object(&CopyId::common(layout)).is_some())
            })
        });
        layout.unwrap()
    }

    /// The folders of an edge's copies.
    pub fn copies(&self, edge: usize) -> Vec<PathBuf> {
        let config = &self.configs[edge];
        let root = config.shared_objects.clone().unwrap_or(config.data_dir.join("objects"));
        fs::read_dir(root.join("v1")).unwrap().map(|entry| entry.unwrap().path()).collect()
    }

    /// The data file of an edge's only copy.
    pub fn stored_bytes(&self, edge: usize) -> Vec<u8> {
        let [copy] = &self.copies(edge)[..] else {
            panic!("not one copy: {:?}", self.copies(edge))
        };
        fs::read(copy.join("data")).unwrap()
    }

    /// Deletes a stopped edge's only copy, and puts a file where a new one would have to go.
    pub fn block_copy(&self, edge: usize) -> PathBuf {
        let copy = self.copies(edge).remove(0);
        fs::remove_dir_all(&copy).unwrap();
        let blocker = copy.with_extension("partial");
        fs::write(&blocker, "").unwrap();
        blocker
    }

    /// Makes every read of an edge's only copy fail once it is opened again, and returns where its data went.
    pub fn make_unreadable(&self, edge: usize) -> PathBuf {
        let data = self.copies(edge)[0].join("data");
        let (aside, circle) = (data.with_extension("aside"), data.with_extension("circle"));
        fs::hard_link(&data, &aside).unwrap();
        symlink("data", &circle).unwrap();
        fs::rename(circle, data).unwrap();
        aside
    }

    pub fn flip_bit(&self, edge: usize, file: &str, offset: u64) {
        let path = self.copies(edge)[0].join(file);
        let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
    }
}

impl Edge {
    fn start(config: &EdgeConfig) -> Self {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let (fleet, inbox) = runtime.block_on(Fleet::start(config)).unwrap();
        let (store, stats) = (Store::open(config).unwrap(), Arc::<Stats>::default());
        let (drain, draining) = watch::channel(false);
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let metrics = listener.local_addr().unwrap();
        runtime.spawn(store.clone().keep_filled(fleet.clone()));
        runtime.spawn(admin::watch_disk(fleet.clone(), store.clone(), stats.clone()));
        runtime.spawn(metrics::serve(
            listener,
            fleet.clone(),
            store.clone(),
            stats.clone(),
            draining,
        ));
        runtime.spawn(admin::serve(
            inbox.streams,
            fleet.clone(),
            store.clone(),
            stats.clone(),
            config.clone(),
            drain,
        ));
        Self { fleet, store, stats, metrics, runtime }
    }
}

impl Drop for Edge {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{:?}\n{:?}", self.fleet.status(), self.store.status());
        }
        self.runtime.block_on(self.fleet.shutdown());
    }
}

/// Each fleet has a loopback address of its own, and ports that the kernel never hands out, so
/// nothing else takes the port of an edge that is down.
fn edge_spec(host: IpAddr, edge: EdgeId) -> EdgeSpec {
    EdgeSpec {
        console_address: (host, 21_000 + edge.0).into(),
        peer_address: (host, 22_000 + edge.0).into(),
        metrics_listen: None,
        ipv6_address: None,
    }
}

pub fn name(text: &str) -> Name {
    text.parse().unwrap()
}

pub fn id(edge: usize) -> EdgeId {
    EdgeId(edge as u16)
}

pub fn random(length: usize, seed: u64) -> Vec<u8> {
    let mut bytes = vec![0; length];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

#[track_caller]
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "never happened: {what}");
        sleep(Duration::from_millis(10));
    }
}
