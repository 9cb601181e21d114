//! A fleet under test, with the faults that can be done to it and a record of what it has confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tempfile::TempDir;
use tidecast_net::Network;
use tidecast_trust::{EdgeConfig, EdgeSpec, FleetDir, FleetSpec};
use tidecast_wire::catalogue::{Catalogue, Plan, Provider, Title};
use tidecast_wire::ids::{EdgeId, Name, ObjectId};
use tidecast_wire::layout::Layout;
use tidecast_wire::secret::Secret;
use tokio::time::sleep;

use super::relay::{Cuts, relay};
use crate::{
    Archive, ArchiveId, COPY_FILE, Chain, Edit, Error, Fleet, Genesis, Inbox, Members, MemoryLimit,
    Position, Stamp, Standing,
};

/// How long anything that must happen may take.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Cluster {
    pub dir: FleetDir,
    pub configs: BTreeMap<u16, EdgeConfig>,
    /// The edges whose memory is limited from their next start.
    pub limited: BTreeMap<u16, MemoryLimit>,
    running: BTreeMap<u16, (Fleet, Inbox)>,
    cuts: Cuts,
    confirmed: Vec<Name>,
    _folder: TempDir,
}

impl Cluster {
    /// A running fleet whose edges reach each other through relays.
    pub async fn start(edges: u16) -> Self {
        let mut cluster = Self::prepare(edges);
        for (from, config) in &mut cluster.configs {
            for peer in config.peers.iter_mut().filter(|peer| peer.id.0 != *from) {
                peer.peer_address =
                    relay(*from, peer.id.0, peer.peer_address, cluster.cuts.clone()).await;
            }
        }
        cluster.run(0..edges).await;
        cluster.settle().await;
        cluster
    }

    /// Configs only, with no relays.
    pub fn prepare(edges: u16) -> Self {
        let folder = TempDir::new().unwrap();
        let provider = Provider {
            slowest_line_bps: 1 << 20,
            fastest_line_bps: 1 << 30,
            backbone_bps: 1 << 34,
            narrowest_link_bps: 1 << 34,
        };
        let network = Network::Kernel { interface: None, ttl: 1 };
        let spec =
            FleetSpec { edges: (0..edges).map(|_| edge_spec()).collect(), network, provider };
        let dir = FleetDir::create(folder.path().join("fleet"), &spec).unwrap();
        let configs = (0..edges)
            .map(|id| (id, EdgeConfig::load(dir.edge_config_path(EdgeId(id))).unwrap()))
            .collect();
        Self {
            dir,
            configs,
            limited: BTreeMap::new(),
            running: BTreeMap::new(),
            cuts: Cuts::default(),
            confirmed: Vec::new(),
            _folder: folder,
        }
    }

    pub async fn run(&mut self, edges: impl IntoIterator<Item = u16>) {
        if fs::create_dir(self.archive()).is_ok() {
            let (store, key) = (
                tidecast_archive::for_admin(self.dir.archive().unwrap(), &self.dir).unwrap(),
                self.dir.archive_key().unwrap(),
            );
            let members = Members::first(self.dir.edges().iter().map(|peer| (*peer).into()));
            let chain = Chain::begin(&key, Genesis { members, ..Genesis::default() }, [0; 12]);
            Archive::new(store, &key).seed(&chain, ArchiveId::default()).await.unwrap();
        }
        let starts = edges.into_iter().map(async |edge| {
            (
                edge,
                Fleet::start_within(&self.configs[&edge], self.limited.get(&edge).copied())
                    .await
                    .unwrap(),
            )
        });
        let started = join_all(starts).await;
        self.running.extend(started);
    }

    /// Stops edges with no word to the others, if there are relays.
    pub async fn kill(&mut self, edges: impl IntoIterator<Item = u16>) {
        let edges: Vec<_> = edges.into_iter().collect();
        let cuts = self.cuts.lock().unwrap().clone();
        self.cut(&edges, &self.all());
        self.cut(&self.all(), &edges);
        self.stop(edges).await;
        // The relays may still hold goodbyes.
        sleep(Duration::from_millis(20)).await;
        *self.cuts.lock().unwrap() = cuts;
    }

    pub async fn stop(&mut self, edges: impl IntoIterator<Item = u16>) {
        let stopping: Vec<_> =
            edges.into_iter().map(|edge| self.running.remove(&edge).unwrap().0).collect();
        join_all(stopping.iter().map(Fleet::shutdown)).await;
    }

    /// Freezes an edge's log thread until the result is dropped.
    pub async fn pause(&self, edge: u16) -> mpsc::Sender<()> {
        let (resume, resumed) = mpsc::channel::<()>();
        let (frozen, freezing) = tokio::sync::oneshot::channel();
        let fleet = self.edge(edge).clone();
        let freeze = move |_: &_| {
            frozen.send(()).unwrap();
            resumed.recv().ok()
        };
        tokio::spawn(async move { fleet.node.inspect(freeze).await });
        freezing.await.unwrap();
        resume
    }

    /// Loses what `from` sends to `to`.
    pub fn cut(&self, from: &[u16], to: &[u16]) {
        self.cuts
            .lock()
            .unwrap()
            .extend(from.iter().flat_map(|from| to.iter().map(|to| (*from, *to))));
    }

    pub fn isolate(&self, edges: &[u16]) {
        self.cut(edges, &self.all_but(edges));
        self.cut(&self.all_but(edges), edges);
    }

    pub fn heal(&self) {
        self.cuts.lock().unwrap().clear();
    }

    pub fn archive(&self) -> PathBuf {
        self.dir.path().with_extension("archive")
    }

    pub fn log_file(&self, edge: u16) -> PathBuf {
        self.configs[&edge].data_dir.join(COPY_FILE)
    }

    /// Copies each running edge's disk as it is now, which is what a power cut would leave at best.
    pub fn back_up(&self) -> BTreeMap<u16, Vec<u8>> {
        let steady_copy = |path: PathBuf| loop {
            let copy = fs::read(&path).unwrap();
            if copy == fs::read(&path).unwrap() {
                return copy;
            }
        };
        self.running.keys().map(|edge| (*edge, steady_copy(self.log_file(*edge)))).collect()
    }

    /// Rolls disks back, which leaves the edges no sign of it.
    pub fn restore(&self, edges: &[u16], backup: &BTreeMap<u16, Vec<u8>>) {
        edges.iter().for_each(|edge| fs::write(self.log_file(*edge), &backup[edge]).unwrap());
    }

    /// Sets edges' wall clocks so many seconds ahead, if they are started after the first such call.
    pub fn set_clocks(&mut self, edges: &[u16], seconds: i64) {
        for edge in edges {
            let file = self.dir.path().join(format!("offset-{edge}"));
            fs::write(&file, seconds.to_string()).unwrap();
            self.configs.get_mut(edge).unwrap().wall_clock_offset_file = Some(file);
        }
    }

    /// Deletes a file of some stopped edges.
    pub fn forget(&self, edges: &[u16], file: &str) {
        edges.iter().for_each(|it| _ = fs::remove_file(self.configs[it].data_dir.join(file)));
    }

    pub fn has_saved(&self, edge: u16, file: &str) -> bool {
        crate::number_file::read(&self.configs[&edge].data_dir.join(file)).unwrap_or(0) > 0
    }

    pub fn wipe(&self, edges: &[u16]) {
        edges.iter().for_each(|edge| fs::remove_dir_all(&self.configs[edge].data_dir).unwrap());
    }

    pub fn edge(&self, edge: u16) -> &Fleet {
        &self.running[&edge].0
    }

    pub fn inbox(&mut self, edge: u16) -> &mut Inbox {
        &mut self.running.get_mut(&edge).unwrap().1
    }

    pub fn catalogue(&self, edge: u16) -> Arc<Catalogue> {
        self.edge(edge).catalogue().borrow().clone()
    }

    pub fn all(&self) -> Vec<u16> {
        self.configs.keys().copied().collect()
    }

    pub fn all_but(&self, edges: &[u16]) -> Vec<u16> {
        self.all().into_iter().filter(|edge| !edges.contains(edge)).collect()
    }

    pub fn up(&self) -> Vec<u16> {
        self.running.keys().copied().collect()
    }

    /// Publishes a new title through an edge. If that is confirmed, it must never be lost.
    pub async fn publish(&mut self, through: u16) -> Result<Name, Error> {
        let title = name(&format!("title {:x}", rand::random::<u64>()));
        self.edit(through, Edit::Publish(title.clone(), title_of(1))).await?;
        self.confirmed.push(title.clone());
        Ok(title)
    }

    /// Makes an edit through an edge, as a command that begins now.
    pub async fn edit(&self, through: u16, edit: Edit) -> Result<(), Error> {
        let stamp = Stamp::new(self.edge(through).seen().await?);
        let standing = self.edge(through).edit(stamp, edit).await?.standing;
        (standing == Standing::Confirmed).then_some(()).ok_or(Error::NoQuorum)
    }

    /// The same for a revocation. It does not wait for the lockout.
    pub async fn revoke(&self, through: u16, consoles: &[&str]) -> Result<Position, Error> {
        let (edge, consoles) = (self.edge(through), consoles.iter().copied().map(name).collect());
        Ok(edge.edit(Stamp::new(edge.seen_at_once().await), Edit::Revoke(consoles)).await?.position)
    }

    /// Waits until every running edge serves, and returns the leader.
    pub async fn settle(&self) -> u16 {
        self.settle_among(&self.up()).await
    }

    /// Waits until these edges vote, hear each other, follow one of their number and have a lease.
    /// Then checks that each has all that was confirmed.
    pub async fn settle_among(&self, edges: &[u16]) -> u16 {
        let statuses = || edges.iter().map(|edge| self.edge(*edge).status()).collect::<Vec<_>>();
        let start = Instant::now();
        loop {
            let views: BTreeSet<_> = statuses()
                .iter()
                .map(|status| (status.leader, status.term, status.applied))
                .collect();
            let serving = statuses().iter().all(|status| {
                let hears = edges.iter().all(|edge| {
                    *edge == status.edge.0 || status.reachable.contains(&EdgeId(*edge))
                });
                status.epoch.is_some() && status.is_settled && status.current && hears
            });
            if let [(Some(leader), ..)] = Vec::from_iter(views)[..]
                && serving
                && edges.contains(&leader.0)
            {
                edges.iter().for_each(|edge| self.assert_has_confirmed(*edge));
                return leader.0;
            }
            assert!(start.elapsed() < PATIENCE, "the fleet did not settle: {:#?}", statuses());
            sleep(Duration::from_millis(5)).await;
        }
    }

    pub fn assert_has_confirmed(&self, edge: u16) {
        let catalogue = self.catalogue(edge);
        let lost: Vec<_> =
            self.confirmed.iter().filter(|name| !catalogue.titles.contains_key(name)).collect();
        assert!(lost.is_empty(), "edge {edge} has lost {lost:?}");
    }
}

pub async fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        sleep(Duration::from_millis(5)).await;
    }
}

/// A loopback IP of the edge's own and a port that is not ephemeral, so no one takes it while it is down.
pub fn edge_spec() -> EdgeSpec {
    static NEXT: AtomicU8 = AtomicU8::new(0);
    // The drawn bytes keep apart the tests of other processes.
    let draw = || rand::random_range(1..255);
    let ip = Ipv4Addr::new(127, draw(), NEXT.fetch_add(1, Ordering::Relaxed), draw());
    let peer_address = SocketAddr::new(ip.into(), rand::random_range(20_000..30_000));
    EdgeSpec {
        console_address: SocketAddr::new(ip.into(), 443),
        peer_address,
        metrics_listen: None,
        ipv6_address: None,
    }
}

pub fn name(text: &str) -> Name {
    text.parse().unwrap()
}

pub fn title_of(object: u8) -> Title {
    let layout = Layout::new(ObjectId([object; 32]), 1 << 20, 16).unwrap();
    Title {
        number: u32::MAX.into(),
        ..Title::new(layout, Plan::default(), Secret::new(rand::random()))
    }
}
