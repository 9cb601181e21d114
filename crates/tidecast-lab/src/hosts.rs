//! The machines that take part in a run, and their ports.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::num::NonZeroU16;
use std::path::Path;

use serde::Deserialize;
use tidecast_fabric::FreePorts;

use crate::error::{At, Error};

/// The exchange and the fabric come before the edges.
const SHARED_PORTS: u16 = 2;
const USUAL_WEIGHT: NonZeroU16 = NonZeroU16::new(100).unwrap();

/// A host list file. Hosts are numbered from 0, in the order of these fields.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostList {
    /// The first of the UDP ports that each host listens on: two, and one for each edge of the fleet.
    #[serde(default = "default_port")]
    pub port: u16,
    /// Names or IPv4 addresses of the hosts that run edges.
    pub edges: Vec<String>,
    /// Those that run consoles. With none, the edges' hosts do.
    #[serde(default)]
    pub consoles: Vec<String>,
    /// Those that run summary consoles, and no others. With none, the hosts of consoles run both kinds.
    #[serde(default)]
    pub summaries: Vec<String>,
    /// By host, its consoles as a percentage of what a host that is not named here takes.
    #[serde(default)]
    pub weights: BTreeMap<String, NonZeroU16>,
}

fn default_port() -> u16 {
    7400
}

impl HostList {
    /// Reads the file.
    pub fn load(path: &Path) -> Result<Self, Error> {
        Ok(tidecast_trust::read_toml(path)?)
    }
}

/// A host list with its names looked up, as one of its hosts sees it.
#[derive(Debug)]
pub(crate) struct Hosts {
    pub ips: Vec<IpAddr>,
    pub weights: Vec<NonZeroU16>,
    pub edge_hosts: usize,
    /// How many of the last hosts are for summary consoles alone.
    pub summary_hosts: usize,
    pub me: usize,
    port: u16,
    _claims: Option<FreePorts>,
}

impl Hosts {
    pub fn resolve(list: &HostList, me: usize, edges: u16) -> Result<Self, Error> {
        let names = list.edges.iter().chain(&list.consoles).chain(&list.summaries);
        let ips = names.clone().map(|name| look_up(name)).collect::<Result<Vec<_>, _>>()?;
        let repeated = ips.iter().enumerate().find(|&(index, ip)| ips[..index].contains(ip));
        let with_consoles = if list.consoles.is_empty() { &list.edges } else { &list.consoles };
        let stranger = list
            .weights
            .keys()
            .find(|name| !with_consoles.contains(name) && !list.summaries.contains(name));
        let problem = if list.edges.is_empty() {
            "`edges` is empty".to_owned()
        } else if me >= ips.len() {
            format!("there is no host {me}, only 0 to {}", ips.len() - 1)
        } else if let Some((_, ip)) = repeated {
            format!("{ip} is listed twice")
        } else if let Some(name) = stranger {
            format!("{name:?} has a weight, but is not a host of consoles")
        } else if list.port == 0 || last_port(list.port, edges).is_none() {
            format!("`port` = {} leaves no room for {edges} edges", list.port)
        } else {
            let (edge_hosts, summary_hosts, port) =
                (list.edges.len(), list.summaries.len(), list.port);
            let weights =
                names.map(|name| *list.weights.get(name).unwrap_or(&USUAL_WEIGHT)).collect();
            return Ok(Self { ips, weights, edge_hosts, summary_hosts, me, port, _claims: None });
        };
        Err(Error::Setup(format!("in the host list, {problem}")))
    }

    /// This machine alone, on ports that are free.
    pub fn alone(edges: u16) -> Result<Self, Error> {
        let ports = FreePorts::claim(edges.saturating_add(SHARED_PORTS)).to("find free ports")?;
        let (ips, weights) = (vec![Ipv4Addr::LOCALHOST.into()], vec![USUAL_WEIGHT]);
        Ok(Self {
            ips,
            weights,
            edge_hosts: 1,
            summary_hosts: 0,
            me: 0,
            port: ports.first,
            _claims: Some(ports),
        })
    }

    pub fn count(&self) -> usize {
        self.ips.len()
    }

    /// Host 0 plays the operator, and gathers the facts that hosts exchange.
    pub fn is_first(&self) -> bool {
        self.me == 0
    }

    pub fn exchange_address(&self) -> SocketAddr {
        (self.ips[0], self.port).into()
    }

    pub fn fabric_addresses(&self) -> Vec<SocketAddr> {
        self.ips.iter().map(|&ip| (ip, self.port + 1).into()).collect()
    }

    pub fn peer_address(&self, host: usize, edge: u16) -> SocketAddr {
        (self.ips[host], self.port + SHARED_PORTS + edge).into()
    }
}

fn last_port(first: u16, edges: u16) -> Option<u16> {
    first.checked_add(SHARED_PORTS - 1)?.checked_add(edges)
}

fn look_up(name: &str) -> Result<IpAddr, Error> {
    let failed = |cause: &dyn std::fmt::Display| Error::Setup(format!("host {name:?}: {cause}"));
    let mut found = (name, 0).to_socket_addrs().map_err(|cause| failed(&cause))?;
    found.find(SocketAddr::is_ipv4).map(|found| found.ip()).ok_or_else(|| failed(&"not IPv4"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_host_list_says_what_is_wrong() {
        let problem = |port, edges: &[&str], me| {
            let edges = edges.iter().map(|&name| name.to_owned()).collect();
            let (consoles, weights) = (vec!["127.0.0.2".to_owned()], BTreeMap::new());
            let list = HostList { port, edges, consoles, summaries: Vec::new(), weights };
            Hosts::resolve(&list, me, 3).unwrap_err().to_string()
        };
        assert!(problem(7400, &[], 0).contains("`edges` is empty"));
        assert!(problem(7400, &["127.0.0.1"], 2).contains("no host 2"));
        assert!(problem(7400, &["127.0.0.2"], 0).contains("listed twice"));
        assert!(problem(65_533, &["127.0.0.1"], 0).contains("no room"));
    }

    #[test]
    fn only_a_host_of_consoles_has_a_weight() {
        let weights = |table: &str| {
            let hosts = "edges = ['127.0.0.1']\nconsoles = ['127.0.0.2', '127.0.0.3']";
            let list = toml::from_str(&format!("{hosts}\nweights = {table}")).unwrap();
            Hosts::resolve(&list, 0, 3).map(|hosts| hosts.weights)
        };
        let given = weights("{ '127.0.0.3' = 60 }").unwrap();
        assert_eq!(Vec::from_iter(given.iter().map(|weight| weight.get())), [100, 100, 60]);
        let problem = weights("{ '127.0.0.1' = 60 }").unwrap_err().to_string();
        assert!(problem.contains("not a host of consoles"), "{problem}");
    }
}
