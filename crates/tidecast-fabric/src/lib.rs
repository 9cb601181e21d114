//! A simulated multicast network over real UDP sockets. It knows nothing of what the packets mean.
//!
//! A [`Fabric`] describes links, lines and the hosts that they are on. Each host runs one [`Node`], to which its edges
//! and consoles attach through [`FabricSockets`]. `docs/internals/fabric.md` describes the model and its limits.

mod address;
mod change;
mod counters;
mod directory;
mod fabric;
pub mod frame;
mod free_ports;
mod model;
mod node;
mod sharing;
mod socket;
mod stubs;
mod summary;
mod tap;
mod topology;

use std::io;

pub use address::{edge_address, edge_of};
pub use change::{Change, ChangeId, Target};
pub use counters::{
    Counters, GameCounters, GroupCounters, Health, LineCounters, LinkCounters, Series,
    VideoCounters,
};
pub use fabric::{Fabric, Placement};
pub use free_ports::FreePorts;
pub use model::drive::{
    Access, Drive, DriveCounters, DriveKind, DriveSpec, FolderKind, ScaledDrive,
};
pub use model::household::Household;
pub use model::line::Addressee;
pub use model::link_tree::Route;
pub use model::neighbourhood::TcpDownload;
pub use model::shared_links::SharedLinks;
pub use node::message::recode_peer_message;
pub use node::{Node, Options};
pub use sharing::{Activity, Neighbours, Queuing, Rival, Wifi};
pub use socket::{AttachedSocket, FabricSockets};
pub use stubs::Stubs;
pub use summary::{Arrived, LinkTotals, PacketCount, SummaryLines};
pub use tap::{ChannelPacket, Tap};
pub use topology::{Line, LineKind, Link, Topology};

/// Why a fabric could not start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The topology or its placement makes no sense.
    #[error("invalid fabric: {0}")]
    Invalid(String),
    /// A socket or a thread could not be had.
    #[error("cannot start the fabric node: {0}")]
    Io(#[from] io::Error),
}

/// Runs one host's node for as long as `until` takes, and returns what it counted.
pub fn run(fabric: &Fabric, host: usize, until: impl FnOnce()) -> Result<Counters, Error> {
    let (node, _) = Node::start(fabric, host, Options::default())?;
    until();
    Ok(node.stop())
}

fn require(holds: bool, complaint: impl FnOnce() -> String) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(Error::Invalid(complaint())) }
}
