//! Measures what the fabric can carry. Nodes, edges and consoles are threads here, on real loopback sockets.
//!
//!     cargo run --release -p tidecast-fabric --example load -- --consoles 2000 --channels 150 --joins 6 --mbit 3.75

mod common;

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::OnceLock;
use std::time::Duration;

use clap::Parser;
use common::{cpu_seconds, loopback_hosts, threads_cpu};
use tidecast_fabric::{
    Counters, Fabric, FabricSockets, Line, LineKind, Link, Node, Options, Topology, edge_address,
};
use tidecast_net::{Sockets, now};
use tidecast_wire::time::Time;

const PAYLOAD: usize = 1420;
const PACKET_BITS: f64 = (PAYLOAD + 28) as f64 * 8.0;
const METROS: usize = 4;
const WIND_DOWN: Duration = Duration::from_millis(500);
const WARM_UP: Duration = Duration::from_secs(2);

#[derive(Parser)]
struct Load {
    #[arg(long)]
    consoles: usize,
    #[arg(long)]
    channels: usize,
    /// Channels that each console joins. They fill 97% of its line.
    #[arg(long)]
    joins: usize,
    /// Each channel's rate.
    #[arg(long)]
    mbit: f64,
    #[arg(long, default_value_t = 3)]
    edges: usize,
    /// With more than one, each edge has a node of its own and the consoles share the rest.
    #[arg(long, default_value_t = 1)]
    hosts: u32,
    #[arg(long)]
    workers: Option<usize>,
    /// Milliseconds between an edge's flushes.
    #[arg(long, default_value_t = 1)]
    flush_ms: u64,
    #[arg(long, default_value_t = 8)]
    seconds: u64,
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let load = Load::parse();
    let fabric = Fabric::across(load.topology(), loopback_hosts(load.hosts), load.edges);
    let options = Options { workers: load.workers, taps: 0 };
    let nodes = (0..load.hosts as usize)
        .map(|host| Node::start(&fabric, host, options).map(|(node, _)| node));
    let nodes = nodes.collect::<Result<Vec<_>, _>>()?;
    let end = OnceLock::new();
    let (load, fabric, end) = (&load, &fabric, &end);
    let taken = std::thread::scope(|scope| {
        let consoles =
            (0..load.consoles).map(|line| scope.spawn(move || load.console(fabric, line, end)));
        let consoles: Vec<_> = consoles.collect();
        let start = now() + WARM_UP;
        let end = *end.get_or_init(|| start + Duration::from_secs(load.seconds));
        (0..load.edges)
            .for_each(|edge| _ = scope.spawn(move || load.edge(fabric, edge, start, end)));
        consoles
            .into_iter()
            .map(|console| console.join().expect("a console panicked"))
            .collect::<Result<Vec<_>, _>>()
    })?;
    let seconds = load.seconds as f64;
    let per_second = |part: fn(&Taken) -> f64| taken.iter().map(part).sum::<f64>() / seconds;
    let gbit = per_second(|taken| taken.packets as f64) * PACKET_BITS / 1e9;
    let wakes = per_second(|taken| taken.wakes as f64) / load.consoles as f64;
    let cores = [
        threads_cpu("fabric-switch")?.iter().sum::<f64>(),
        threads_cpu("fabric-worker")?.iter().sum::<f64>(),
    ]
    .map(|cpu| cpu / seconds);
    println!(
        "{gbit:.3} of {:.3} Gbit/s, {wakes:.0} wakes/s",
        (load.consoles * load.joins) as f64 * load.mbit / 1e3
    );
    println!(
        "cores: switch {:.2}, workers {:.2}, consoles {:.2}",
        cores[0],
        cores[1],
        per_second(|taken| taken.cpu)
    );
    let mut counters = Counters::default();
    nodes.into_iter().for_each(|node| counters.merge(node.stop()));
    let on_links: u64 = counters.links.iter().map(|link| link.queue_drops).sum();
    let on_lines: u64 = counters.lines.iter().map(|line| line.queue_drops).sum();
    println!("queue drops: {on_links} on links, {on_lines} on lines");
    println!("{:?}", counters.health);
    Ok(())
}

#[derive(Default)]
struct Taken {
    packets: u64,
    wakes: u64,
    cpu: f64,
}

impl Load {
    fn topology(&self) -> Topology {
        let rate_bps = (self.joins as f64 * self.mbit * 1e6 / 0.97) as u64;
        let link = |parent| Link::new(parent, (self.channels as f64 * self.mbit * 2e6) as u64);
        Topology {
            seed: 1,
            edges: self.edges,
            links: std::iter::once(link(None)).chain((0..METROS).map(|_| link(Some(0)))).collect(),
            line_kinds: vec![LineKind { loss: 0.001, ..LineKind::default() }],
            lines: (0..self.consoles)
                .map(|line| Line { link: (1 + line % METROS) as u32, kind: 0, rate_bps })
                .collect(),
            ..Topology::default()
        }
    }

    fn console(
        &self,
        fabric: &Fabric,
        line: usize,
        end: &OnceLock<Time>,
    ) -> std::io::Result<Taken> {
        let mut socket = FabricSockets.console(&fabric.console_network(line), edge_address(0))?;
        for channel in (0..self.joins).map(|nth| (line * 7 + nth) % self.channels) {
            socket.join(group(channel), &[edge_address(channel % self.edges).ip()])?;
        }
        let (mut taken, end) = (Taken::default(), *end.wait() + WIND_DOWN);
        while now() < end {
            socket.receive(end, &mut |_| taken.packets += 1)?;
            taken.wakes += 1;
        }
        Ok(Taken { cpu: cpu_seconds("/proc/thread-self".as_ref())?, ..taken })
    }

    fn edge(&self, fabric: &Fabric, edge: usize, start: Time, end: Time) {
        let mut socket = FabricSockets
            .sender(&fabric.edge_network(edge), edge_address(edge).ip())
            .expect("no socket");
        let mut sent = 0;
        while now() < end {
            let due = ((now() - start).as_secs_f64() * self.mbit * 1e6 / PACKET_BITS) as u64;
            for _ in std::mem::replace(&mut sent, due)..due {
                for channel in (edge..self.channels).step_by(self.edges) {
                    socket.send(group(channel), &[1; PAYLOAD], PAYLOAD);
                }
            }
            socket.flush();
            std::thread::sleep(Duration::from_millis(self.flush_ms));
        }
    }
}

fn group(channel: usize) -> SocketAddr {
    (Ipv4Addr::from_bits(232 << 24 | channel as u32), 5000).into()
}
