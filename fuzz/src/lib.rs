//! Valid inputs, for targets whose parsers random bytes would never get far into.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::LazyLock;

use arbitrary::Arbitrary;
use tidecast_net::Network;
use tidecast_trust::{EdgeSpec, FleetDir, FleetSpec};
use tidecast_wire::catalogue::Provider;
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::{ProvenBlock, lone_block_hash, prove_all};

/// A change to valid bytes.
#[derive(Arbitrary, Debug)]
pub struct Edit<'a> {
    at: u16,
    remove: u8,
    /// What goes in their place.
    pub insert: &'a [u8],
}

/// `valid`, with each edit made in turn.
pub fn edited(valid: &[u8], edits: &[Edit<'_>]) -> Vec<u8> {
    let mut bytes = valid.to_vec();
    for edit in edits {
        let start = usize::from(edit.at) % (bytes.len() + 1);
        let end = bytes.len().min(start + usize::from(edit.remove));
        bytes.splice(start..end, edit.insert.iter().copied());
    }
    bytes
}

/// An object of two whole blocks and a short one.
pub static OBJECT: LazyLock<Vec<u8>> =
    LazyLock::new(|| (0..36_000).map(|at| (at % 251) as u8).collect());

/// Its blocks.
pub static BLOCKS: LazyLock<Vec<ProvenBlock>> = LazyLock::new(|| {
    let layout = Layout::new(lone_block_hash(&OBJECT), OBJECT.len() as u64, 14).unwrap();
    prove_all(&layout, &OBJECT).unwrap()
});

/// Writes the files of a fleet of one edge.
pub fn fleet_in(folder: &Path) -> FleetDir {
    let at = |port| SocketAddr::from(([127, 0, 0, 1], port));
    let spec = FleetSpec {
        edges: vec![EdgeSpec {
            console_address: at(4433),
            peer_address: at(4434),
            ipv6_address: None,
            metrics_listen: None,
        }],
        network: Network::Kernel { interface: None, ttl: 16 },
        provider: Provider {
            slowest_line_bps: 25_000_000,
            fastest_line_bps: 1_000_000_000,
            backbone_bps: 40_000_000_000,
            narrowest_link_bps: 10_000_000_000,
        },
    };
    FleetDir::create(folder.join("fleet"), &spec).unwrap()
}
