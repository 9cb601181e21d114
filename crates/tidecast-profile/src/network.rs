//! The `network` table of a profile or an edge's config.

use std::net::SocketAddr;

use serde::{Deserialize, Deserializer, Serialize};

/// What carries packets between edges and consoles.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Network {
    /// The kernel's UDP and source-specific multicast.
    Kernel {
        /// Where groups are joined and sent to. Without one, a console joins on the interface that
        /// leads to the edges, and an edge leaves the choice to the routing table.
        interface: Option<String>,
        /// The hop limit of multicast packets.
        ttl: u8,
    },
    /// A simulated network, reached through the fabric node on this machine. Only a program that
    /// links `tidecast-fabric` can open it.
    Fabric(Attachment),
}

/// Reads it from a profile, where a later version may have added fields.
pub(crate) fn leniently<'de, D: Deserializer<'de>>(from: D) -> Result<Network, D::Error> {
    #[derive(Deserialize)]
    #[serde(rename_all = "snake_case")]
    enum Table {
        Kernel(Kernel),
        Fabric(Attachment),
    }
    #[derive(Deserialize)]
    struct Kernel {
        interface: Option<String>,
        ttl: u8,
    }
    Ok(match Table::deserialize(from)? {
        Table::Kernel(Kernel { interface, ttl }) => Network::Kernel { interface, ttl },
        Table::Fabric(attachment) => Network::Fabric(attachment),
    })
}

impl Default for Network {
    fn default() -> Self {
        Self::Kernel { interface: None, ttl: 32 }
    }
}

/// Where a process plugs into the fabric.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    /// The loopback address of this machine's fabric node.
    pub node: SocketAddr,
    /// Tells this fabric's frames from those of another that used the same port.
    pub fabric: u32,
    /// A console's line. Without one it is lent any that is free. Edges have none.
    pub line: Option<u32>,
}
