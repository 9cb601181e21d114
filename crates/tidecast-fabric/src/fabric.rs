//! A topology placed on hosts. Every host works the same placement out from the same inputs.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroU16;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use tidecast_net::{Attachment, Network};

use crate::directory::Directory;
use crate::{Error, Topology, require};

const MAX_HOSTS: usize = 4096;

/// Everything that a node needs to know.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fabric {
    /// Tells this fabric's frames from another's. It is no secret, and protects nothing.
    pub id: u32,
    /// What is simulated.
    pub topology: Topology,
    /// Where.
    pub placement: Placement,
    /// Worked out on first use, after which the links, the lines and their hosts must not change.
    #[serde(skip)]
    directory: OnceLock<Arc<Directory>>,
}

/// Which host has what. Edges are dealt to their hosts in turn, and lines fill theirs link by link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// Where each host's node listens, as other hosts reach it.
    pub hosts: Vec<SocketAddr>,
    /// The hosts with edges. They also model the shared links.
    pub edge_hosts: Range<usize>,
    /// The hosts with consoles. They also model the lines.
    pub console_hosts: Range<usize>,
    /// The hosts with summarised lines.
    pub summary_hosts: Range<usize>,
    /// By host. Those with consoles take lines in these proportions.
    pub weights: Vec<NonZeroU16>,
}

impl Fabric {
    /// Everything on this machine. With port 0, [`Node::fabric`](crate::Node::fabric) tells the port that was taken.
    pub fn on_one_host(topology: Topology, node: SocketAddr) -> Self {
        Self { id: rand::random(), ..Self::across(topology, vec![node], 1) }
    }

    /// Edges on the first `edge_hosts` hosts and consoles on the rest, or on all if none is left.
    pub fn across(topology: Topology, hosts: Vec<SocketAddr>, edge_hosts: usize) -> Self {
        let console_hosts = if edge_hosts < hosts.len() { edge_hosts } else { 0 }..hosts.len();
        let edge_hosts = 0..edge_hosts.min(hosts.len()).min(topology.edges);
        let weights = vec![NonZeroU16::MIN; hosts.len()];
        Self {
            id: topology.seed as u32,
            topology,
            placement: Placement {
                hosts,
                edge_hosts,
                summary_hosts: console_hosts.clone(),
                console_hosts,
                weights,
            },
            directory: OnceLock::new(),
        }
    }

    /// The host on which this edge, or the relay with this number among the edges, must run.
    pub fn host_of_edge(&self, edge: usize) -> usize {
        let hosts = &self.placement.edge_hosts;
        hosts.start + edge % hosts.len().max(1)
    }

    /// The host on which this line's console must run.
    pub fn host_of_line(&self, line: usize) -> usize {
        self.directory().host(line)
    }

    /// The first address and the prefix length of the consoles directly under this link, if it has any.
    pub fn prefix_of_link(&self, link: usize) -> Option<(Ipv4Addr, u8)> {
        self.directory().prefix(link)
    }

    pub(crate) fn directory(&self) -> &Directory {
        let Placement { console_hosts, summary_hosts, weights, .. } = &self.placement;
        self.directory.get_or_init(|| {
            let hosts = [console_hosts, summary_hosts]
                .map(|hosts| hosts.clone().map(|host| (host as u16, weights[host])).collect());
            let mut directory = Directory::new(&self.topology, hosts);
            // What a relay sends crosses shared links, which only the edges' hosts model.
            for relay in 0..self.topology.relays.len() {
                let host = self.host_of_edge(self.topology.edges + relay) as u16;
                self.topology
                    .lines_of_relay(relay)
                    .for_each(|line| directory.move_line(line, host));
            }
            for (&second, &first) in &self.topology.housemates {
                directory.move_line(second, directory.host(first as usize) as u16);
            }
            Arc::new(directory)
        })
    }

    /// How this edge attaches, on its host.
    pub fn edge_network(&self, edge: usize) -> Network {
        self.network(self.host_of_edge(edge), None)
    }

    /// How this line's console attaches, on its host. A new socket takes the line over from the last.
    pub fn console_network(&self, line: usize) -> Network {
        self.network(self.host_of_line(line), Some(line as u32))
    }

    /// How any console on the first host with consoles attaches, to whichever line is free.
    pub fn any_console_network(&self) -> Network {
        self.network(self.placement.console_hosts.start, None)
    }

    fn network(&self, host: usize, line: Option<u32>) -> Network {
        let mut node = self.placement.hosts[host];
        if !node.ip().is_loopback() {
            node.set_ip(Ipv4Addr::LOCALHOST.into());
        }
        Network::Fabric(Attachment { node, fabric: self.id, line })
    }

    /// The host of an edge that may not exist.
    pub(crate) fn find_edge(&self, edge: usize) -> Option<usize> {
        (edge < self.topology.servers()).then(|| self.host_of_edge(edge))
    }

    pub(crate) fn check(&self, host: usize) -> Result<(), Error> {
        self.topology.check()?;
        let Placement { hosts, edge_hosts, console_hosts, summary_hosts, weights } =
            &self.placement;
        require(weights.len() == hosts.len(), || "every host needs a weight".into())?;
        require(hosts.len() <= MAX_HOSTS, || format!("there can be at most {MAX_HOSTS} hosts"))?;
        require(host < hosts.len(), || format!("there is no host {host}"))?;
        require(hosts.iter().all(SocketAddr::is_ipv4), || "hosts must have IPv4 addresses".into())?;
        let reachable = hosts.len() == 1 || hosts.iter().all(|host| host.port() != 0);
        require(reachable, || "every host needs a port when there are several".into())?;
        let placed = [edge_hosts, console_hosts, summary_hosts]
            .iter()
            .all(|range| !range.is_empty() && range.end <= hosts.len());
        require(placed, || "edges and consoles must each have hosts".into())
    }
}
