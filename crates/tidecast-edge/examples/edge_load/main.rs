//! What consoles cost one edge, on kernel sockets. The edge sends real multicast, so run this in a
//! network namespace of its own:
//!
//!     cargo build --release -p tidecast-edge --example edge_load
//!     unshare -rn sh -c 'ip link set lo up && target/release/examples/edge_load members 10000'
//!
//! To compare two builds under one load, set `EDGE_PROGRAM` to the other's `edge_load`.

mod crowd;
mod edge;
mod members;
mod stand_in;
mod unicast;

use std::error::Error;
use std::path::PathBuf;

use clap::{Parser, Subcommand};
use tidecast_net::KernelSockets;
use tidecast_trust::EdgeConfig;

type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;

#[derive(Parser)]
struct Options {
    #[command(subcommand)]
    load: Load,
}

#[derive(Subcommand)]
enum Load {
    /// Stand-ins say all that consoles on lines of 25 to 1,000 Mbit/s would, but join no group
    Members(members::Settings),
    /// Real consoles download by unicast
    Unicast(unicast::Settings),
    /// The edge's own process
    #[command(hide = true)]
    Edge { config: PathBuf },
}

fn main() -> Outcome<()> {
    match Options::parse().load {
        Load::Members(settings) => members::measure(&settings),
        Load::Unicast(settings) => unicast::measure(&settings),
        Load::Edge { config } => {
            Ok(tidecast_edge::run(EdgeConfig::load(config)?, &KernelSockets, || println!())?)
        }
    }
}
