//! Measures a fleet of real processes on loopback: `fleet_bench EDGES [ROUNDS]`.
//!
//! Each edge broadcasts 200 bytes ten times a second, as a real one does, except while idle CPU is measured.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::process::{Child, Command};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures_util::future::try_join_all;
use quinn::{RecvStream, SendStream};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use tidecast_fleet::{
    AdminConnection, Archive, ArchiveId, Chain, Fleet, FleetStatus, Genesis, Members, Service,
    admin_connect, rpc,
};
use tidecast_net::{Network, now};
use tidecast_trust::{EdgeConfig, EdgeSpec, FleetDir, FleetSpec};
use tidecast_wire::catalogue::Provider;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;
use tokio::time::sleep;

const BULK_CHUNKS: usize = 2048;
static CHUNK: [u8; 1 << 20] = [0; 1 << 20];

#[derive(Serialize, Deserialize)]
enum Ask {
    View,
    TakeDelays,
    Quiet(bool),
    Fetch(EdgeId),
    Upload,
}

#[derive(Serialize, Deserialize)]
struct View {
    status: FleetStatus,
    /// Fleet time less the boot clock, which all the processes share.
    offset_s: Option<f64>,
    last_heard: BTreeMap<EdgeId, Time>,
    delays_ms: Vec<f64>,
}

#[derive(Default)]
struct Heard {
    quiet: bool,
    last: BTreeMap<EdgeId, Time>,
    delays_ms: Vec<f64>,
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<()> {
    let args: Vec<_> = std::env::args().skip(1).collect();
    match &args[..] {
        [role, config] if role == "edge" => edge(EdgeConfig::load(config)?).await,
        [edges] => measure(edges.parse()?, 5).await,
        [edges, rounds] => measure(edges.parse()?, rounds.parse()?).await,
        _ => anyhow::bail!("usage: fleet_bench EDGES [ROUNDS], with 3 edges or more"),
    }
}

async fn edge(config: EdgeConfig) -> Result<()> {
    let (fleet, mut inbox) = Fleet::start(&config).await?;
    let heard = Arc::new(Mutex::new(Heard::default()));
    let mut beat = tokio::time::interval(Duration::from_millis(100));
    loop {
        tokio::select! {
            _ = beat.tick() => if !heard.lock().unwrap().quiet {
                fleet.broadcast(postcard::to_stdvec(&(now(), &CHUNK[..190]))?.into());
            },
            Some((from, datagram)) = inbox.datagrams.recv() => {
                let sent: Time = postcard::from_bytes(&datagram)?;
                let mut heard = heard.lock().unwrap();
                heard.last.insert(from, now());
                heard.delays_ms.push((now() - sent).as_secs_f64() * 1e3);
            }
            Some((_, service, send, receive)) = inbox.streams.recv() => match service {
                Service::Objects => drop(tokio::spawn(pour(send))),
                Service::Totals | Service::Feed => {}
                Service::Admin => drop(tokio::spawn(answer(fleet.clone(), heard.clone(), send, receive))),
            },
        }
    }
}

async fn answer(
    fleet: Fleet,
    heard: Arc<Mutex<Heard>>,
    mut send: SendStream,
    mut receive: RecvStream,
) -> Result<()> {
    let mut delays_ms = Vec::new();
    match rpc::receive(&mut receive).await? {
        Ask::View => {}
        Ask::TakeDelays => delays_ms = std::mem::take(&mut heard.lock().unwrap().delays_ms),
        Ask::Quiet(quiet) => heard.lock().unwrap().quiet = quiet,
        Ask::Fetch(from) => drain(fleet.open(from, Service::Objects).await?.1).await?,
        Ask::Upload => drain(receive).await?,
    }
    let at = now();
    let offset_s = fleet.fleet_time(at).map(|time| time.0.as_secs_f64() - at.0.as_secs_f64());
    let last_heard = heard.lock().unwrap().last.clone();
    Ok(rpc::send(&mut send, &View { status: fleet.status(), offset_s, last_heard, delays_ms })
        .await?)
}

async fn pour(mut send: SendStream) -> Result<()> {
    for _ in 0..BULK_CHUNKS {
        send.write_chunk(Bytes::from_static(&CHUNK)).await?;
    }
    Ok(())
}

async fn drain(mut receive: RecvStream) -> Result<()> {
    while receive.read_chunk(usize::MAX, true).await?.is_some() {}
    Ok(())
}

struct Process(Child, AdminConnection);

impl Process {
    async fn start(dir: &FleetDir, edge: EdgeId) -> Result<Self> {
        let child = Command::new(std::env::current_exe()?)
            .arg("edge")
            .arg(dir.edge_config_path(edge))
            .spawn()?;
        loop {
            if let Ok(connection) = admin_connect(dir, edge).await {
                return Ok(Self(child, connection));
            }
        }
    }

    async fn ask(&self, ask: Ask) -> Result<View> {
        let (mut send, mut receive) = self.1.open(Service::Admin).await?;
        rpc::send(&mut send, &ask).await?;
        if matches!(ask, Ask::Upload) {
            pour(send).await?;
        }
        Ok(rpc::receive(&mut receive).await?)
    }

    async fn until(&self, holds: impl Fn(&View) -> bool) -> Result<View> {
        loop {
            let view = self.ask(Ask::View).await?;
            if holds(&view) {
                return Ok(view);
            }
            sleep(Duration::from_millis(5)).await;
        }
    }

    fn cpu_s(&self) -> Result<f64> {
        let mut nanos = 0.0;
        for task in std::fs::read_dir(format!("/proc/{}/task", self.0.id()))? {
            let stat = std::fs::read_to_string(task?.path().join("schedstat"))?;
            nanos += stat.split(' ').next().context("schedstat is empty")?.parse::<f64>()?;
        }
        Ok(nanos / 1e9)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

#[derive(Default)]
struct Figures(BTreeMap<String, Vec<f64>>);

impl Figures {
    fn add(&mut self, name: &str, values: impl IntoIterator<Item = f64>) {
        self.0.entry(name.into()).or_default().extend(values);
    }
}

async fn measure(edges: u16, rounds: usize) -> Result<()> {
    let mut figures = Figures::default();
    for _ in 0..rounds {
        let folder = tempfile::tempdir()?;
        let dir = FleetDir::create(folder.path().join("fleet"), &spec(edges))?;
        found(&dir).await?;
        let mut fleet = start_all(&dir, "form a new fleet, s", &mut figures).await?;
        steady(&fleet, &mut figures).await?;
        faults(&dir, &mut fleet, &mut figures).await?;
        drop(fleet);
        start_all(&dir, "restart whole, s", &mut figures).await?;
    }
    println!("{:52} {:>9} {:>9} {:>9}", "", "least", "median", "most");
    for (name, mut values) in figures.0 {
        values.sort_by(f64::total_cmp);
        println!(
            "{name:52} {:9.3} {:9.3} {:9.3}",
            values[0],
            values[values.len() / 2],
            values[values.len() - 1]
        );
    }
    Ok(())
}

async fn found(dir: &FleetDir) -> Result<()> {
    std::fs::create_dir(dir.path().with_extension("archive"))?;
    let (store, key) = (tidecast_archive::for_admin(dir.archive()?, dir)?, dir.archive_key()?);
    let members = Members::first(dir.edges().iter().map(|peer| (*peer).into()));
    let chain = Chain::begin(&key, Genesis { members, ..Genesis::default() }, rand::random());
    Ok(Archive::new(store, &key).seed(&chain, ArchiveId::default()).await?)
}

fn spec(edges: u16) -> FleetSpec {
    // Not an ephemeral port, which could be taken while its edge is down.
    let port = rand::random_range(20_000..30_000);
    let edge = |index: u16| {
        let peer_address = SocketAddr::from(([127, 78, 0, index as u8 + 1], port));
        EdgeSpec {
            console_address: SocketAddr::new(peer_address.ip(), 443),
            peer_address,
            metrics_listen: None,
            ipv6_address: None,
        }
    };
    let rate = 1_000_000_000;
    FleetSpec {
        edges: (0..edges).map(edge).collect(),
        network: Network::Kernel { interface: None, ttl: 1 },
        provider: Provider {
            slowest_line_bps: rate,
            fastest_line_bps: rate,
            backbone_bps: rate,
            narrowest_link_bps: rate,
        },
    }
}

async fn start_all(dir: &FleetDir, figure: &str, figures: &mut Figures) -> Result<Vec<Process>> {
    let start = Instant::now();
    let fleet = try_join_all(dir.edges().iter().map(|edge| Process::start(dir, edge.id))).await?;
    for edge in &fleet {
        edge.until(|view| view.status.epoch.is_some()).await?;
    }
    figures.add(figure, [start.elapsed().as_secs_f64()]);
    Ok(fleet)
}

async fn steady(fleet: &[Process], figures: &mut Figures) -> Result<()> {
    let term = fleet[0].ask(Ask::View).await?.status.term;
    let cpu_s = || fleet.iter().map(Process::cpu_s).sum::<Result<f64>>();
    for (quiet, figure) in
        [(true, "cores for all edges, idle"), (false, "cores for all edges, broadcasting")]
    {
        try_join_all(fleet.iter().map(|edge| edge.ask(Ask::Quiet(quiet)))).await?;
        let before = cpu_s()?;
        sleep(Duration::from_secs(3)).await;
        figures.add(figure, [(cpu_s()? - before) / 3.0]);
    }
    let views = try_join_all(fleet.iter().map(|edge| edge.ask(Ask::TakeDelays))).await?;
    let offsets = || views.iter().filter_map(|view| view.offset_s);
    figures.add(
        "spread of fleet time, ms",
        [(offsets().fold(f64::MIN, f64::max) - offsets().fold(f64::MAX, f64::min)) * 1e3],
    );
    figures.add("datagram delay with no bulk, ms", views[0].delays_ms.clone());
    for (ask, what) in [(Ask::Fetch(EdgeId(1)), "fetch"), (Ask::Upload, "upload")] {
        let start = Instant::now();
        fleet[0].ask(ask).await?;
        figures.add(
            &format!("{what}, GB/s"),
            [(BULK_CHUNKS * CHUNK.len()) as f64 / 1e9 / start.elapsed().as_secs_f64()],
        );
        for edge in &fleet[..2] {
            figures.add(
                &format!("datagram delay beside {what}, ms"),
                edge.ask(Ask::TakeDelays).await?.delays_ms,
            );
        }
    }
    figures.add("needless elections", [(fleet[0].ask(Ask::View).await?.status.term - term) as f64]);
    Ok(())
}

async fn faults(dir: &FleetDir, fleet: &mut [Process], figures: &mut Figures) -> Result<()> {
    for (signal, what) in [(Signal::KILL, "kill"), (Signal::STOP, "pause")] {
        let leader = fleet[0]
            .until(|view| view.status.leader.is_some())
            .await?
            .status
            .leader
            .context("no leader")?;
        let (victim, witness) = (usize::from(leader.0), usize::from(leader.0 == 0));
        let pid = Pid::from_child(&fleet[victim].0);
        kill_process(pid, signal)?;
        let lost = now();
        fleet[witness].until(|view| view.status.leader.is_some_and(|new| new != leader)).await?;
        figures.add(&format!("new leader after a {what}, s"), [(now() - lost).as_secs_f64()]);

        sleep(Duration::from_secs(5)).await;
        let back = now();
        if signal == Signal::STOP {
            kill_process(pid, Signal::CONT)?;
            fleet[victim].1 = admin_connect(dir, leader).await?;
        } else {
            fleet[victim] = Process::start(dir, leader).await?;
        }
        let peers = fleet.len() - 1;
        fleet[victim]
            .until(|view| view.last_heard.values().filter(|at| **at > back).count() == peers)
            .await?;
        fleet[witness].until(|view| view.last_heard[&leader] > back).await?;
        figures.add(
            &format!("broadcasts flow again after a {what}, s"),
            [(now() - back).as_secs_f64()],
        );
        let applied = fleet[witness].ask(Ask::View).await?.status.applied;
        fleet[victim]
            .until(|view| view.status.epoch.is_some() && view.status.applied >= applied)
            .await?;
        figures.add(&format!("caught up after a {what}, s"), [(now() - back).as_secs_f64()]);
    }
    Ok(())
}
