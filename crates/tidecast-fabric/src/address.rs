//! Addresses on the fabric. They appear only inside its frames, never on a real network.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use serde::{Deserialize, Serialize};

const FIRST_EDGE: u32 = Ipv4Addr::new(198, 18, 0, 1).to_bits();
const EDGE_PORT: u16 = 4433;
pub(crate) const MAX_EDGES: usize = 1 << 14;

/// Rounded up link by link and given two addresses each, this many fill 10.0.0.0/7.
pub(crate) const MAX_LINES: usize = 1 << 23;

/// Where consoles reach the edge with this index. Its IP address is also the source of that edge's channels.
pub fn edge_address(edge: usize) -> SocketAddr {
    edge_address_v4(edge).into()
}

pub(crate) fn edge_address_v4(edge: usize) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::from_bits(FIRST_EDGE + edge as u32), EDGE_PORT)
}

/// The edge that an address would belong to. The caller checks that there is one.
pub fn edge_of(address: Ipv4Addr) -> usize {
    address.to_bits().wrapping_sub(FIRST_EDGE) as usize
}

/// One source's packets to one group: the (S,G) of RFC 4607.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Flow {
    pub group: Ipv4Addr,
    pub source: Ipv4Addr,
}

impl Flow {
    pub fn of(from: SocketAddrV4, to: SocketAddrV4) -> Self {
        Self { group: *to.ip(), source: *from.ip() }
    }
}
