//! Measures what its members' feedback costs the node on an edge's host. The edge answers every packet.
//!
//!     cargo run --release -p tidecast-fabric --example feedback -- --hosts 80 --packets-per-second 100000
//!
//! One socket on each host sends for all of that host's consoles. The node keeps nothing for each console.

mod common;

use std::time::Duration;

use clap::Parser;
use common::{loopback_hosts, threads_cpu};
use tidecast_fabric::{Fabric, FabricSockets, Node, Options, Topology, edge_address};
use tidecast_net::{Sockets, now};

const PAYLOAD: [u8; 80] = [1; 80];
const TICK: Duration = Duration::from_millis(1);

#[derive(Parser)]
struct Load {
    /// Hosts of consoles.
    #[arg(long)]
    hosts: u32,
    /// From all of them together.
    #[arg(long)]
    packets_per_second: f64,
    #[arg(long, default_value_t = 8.0)]
    seconds: f64,
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let Load { hosts, packets_per_second, seconds } = Load::parse();
    let mut topology = Topology::simple(1, 1_000_000_000);
    topology.lines.truncate(hosts as usize);
    let fabric = Fabric::across(topology, loopback_hosts(hosts + 1), 1);
    let start = |host| Node::start(&fabric, host, Options { workers: Some(1), taps: 0 });
    let nodes = (0..=hosts as usize).map(start).collect::<Result<Vec<_>, _>>()?;
    let mut edge = FabricSockets.edge(&fabric.edge_network(0), edge_address(0), 1)?.remove(0);
    let console = |line| FabricSockets.console(&fabric.console_network(line), edge_address(0));
    let mut consoles = (0..hosts as usize).map(console).collect::<Result<Vec<_>, _>>()?;

    let (started, mut sent, mut answers) = (now(), 0, 0);
    while (now() - started).as_secs_f64() < seconds {
        let due = ((now() - started).as_secs_f64() * packets_per_second) as usize;
        for nth in std::mem::replace(&mut sent, due)..due {
            consoles[nth % hosts as usize].send(edge_address(0), &PAYLOAD, PAYLOAD.len());
        }
        for console in &mut consoles {
            console.receive(started, &mut |_| answers += 1)?;
        }
        let mut heard = Vec::new();
        edge.receive(started, &mut |packet| heard.push(packet.from))?;
        heard.into_iter().for_each(|from| edge.send(from, &PAYLOAD, PAYLOAD.len()));
        edge.flush();
        std::thread::sleep(TICK);
    }
    let (cores, health) =
        (threads_cpu("fabric-switch")?[0] / seconds, nodes[0].0.counters().health);
    println!("{answers} of {sent} packets were answered");
    println!(
        "the edge's node took {cores:.2} cores, and {:.0} frames a second from other hosts",
        health.frames_from_hosts as f64 / seconds
    );
    println!("{health:?}");
    Ok(())
}
