use std::collections::BTreeSet;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustls::{ClientConfig, ServerConfig};
use serde::{Deserialize, Serialize};
use tidecast_profile::Network;
use tidecast_wire::catalogue::Provider;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::token::{PublicKey, TokenKeys};

use crate::files::{folder_of, read_toml, write_toml};
use crate::tls::Identity;
use crate::units::{Rate, Span};
use crate::{
    ArchiveAddress, ArchiveKey, Authority, ChannelSettings, Credentials, Error, Role, Version,
    authority, provider, token,
};

/// One edge's `edge.toml`. Paths in the file are relative to it, and here they are absolute.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EdgeConfig {
    pub(crate) version: Version,
    /// Its place in the fleet.
    pub id: EdgeId,
    /// Where it keeps the objects, and its copy of the fleet's history.
    pub data_dir: PathBuf,
    /// Where the fleet's history is kept.
    pub archive: ArchiveAddress,
    /// Where consoles reach it. The IP is also the source of its multicast.
    pub console_address: SocketAddr,
    /// The same for consoles on IPv6, if `console_address` is IPv4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ipv6_address: Option<SocketAddr>,
    /// Where it listens for other edges and for admin commands.
    pub peer_listen: SocketAddr,
    /// Where it serves metrics and its health check over HTTP.
    pub metrics_listen: Option<SocketAddr>,
    /// Past this many members, joins are refused and sent to unicast.
    pub max_members: Option<u32>,
    /// Past this many connections, consoles are refused.
    pub max_connections: Option<u32>,
    /// What its network port carries. Its unicast takes only what its channels leave of that.
    pub port_rate: Option<Rate>,
    /// Threads that serve consoles.
    pub threads: Option<usize>,
    /// How often every stored object is checked for rot, read or not. A day, if not given.
    pub scrub_every: Option<Span>,
    /// A file to which every channel key is appended. Only the lab sets it: `edge.toml` can't.
    #[serde(skip)]
    pub key_log: Option<PathBuf>,
    /// A file of signed seconds, which are added to the wall clock. Only the lab sets it.
    #[serde(skip)]
    pub wall_clock_offset_file: Option<PathBuf>,
    /// A folder of objects that edges on one machine share.
    pub shared_objects: Option<PathBuf>,
    pub(crate) certificate: PathBuf,
    pub(crate) key: PathBuf,
    #[serde(with = "hex")]
    pub(crate) token_public_key: [u8; 32],
    pub(crate) authority: Authority,
    /// How it reaches consoles.
    pub network: Network,
    /// What the operator knows of the network.
    #[serde(with = "provider")]
    pub provider: Provider,
    /// What channel packets look like.
    #[serde(default)]
    pub channels: ChannelSettings,
    /// Every edge, this one too.
    pub peers: Vec<Peer>,
}

/// An edge as another sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peer {
    /// Its place in the fleet.
    pub id: EdgeId,
    /// Where to reach its peer port.
    pub peer_address: SocketAddr,
    /// Where consoles reach it.
    pub console_address: SocketAddr,
    /// Where they reach it over IPv6, if the other is IPv4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ipv6_address: Option<SocketAddr>,
}

impl EdgeConfig {
    /// Reads a config, and checks it and the credentials that it names.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, Error> {
        let path = path.as_ref();
        let keys: toml::Table = read_toml(path)?;
        if keys.contains_key("peers") && !keys.contains_key("archive") {
            return Err(Error::NotMigrated(path.to_owned()));
        }
        let mut config: Self = read_toml(path)?;
        let folder = folder_of(path)?;
        config.paths().for_each(|path| *path = folder.join(&path));
        if let ArchiveAddress::Folder(archive) = &mut config.archive {
            *archive = folder.join(&archive);
        }
        config.check().map_err(|cause| Error::invalid(path, cause))?;
        Credentials::open(&config)?;
        Ok(config)
    }

    /// Writes the config. Paths within the file's folder become relative, so that it can move.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), Error> {
        let folder = folder_of(path.as_ref())?;
        let mut config = self.clone();
        for path in config.paths() {
            if let Ok(relative) = path.strip_prefix(&folder) {
                *path = relative.to_owned();
            }
        }
        write_toml(path.as_ref(), &config)
    }

    /// See [`Credentials::peer_tls`].
    pub fn peer_tls(&self) -> Result<(ServerConfig, ClientConfig), Error> {
        Ok(Credentials::open(self)?.peer_tls())
    }

    /// See [`Credentials::console_tls`].
    pub fn console_tls(&self) -> Result<ServerConfig, Error> {
        Ok(Credentials::open(self)?.console_tls())
    }

    /// Tells this fleet from any other.
    pub fn authority_fingerprint(&self) -> String {
        authority::fingerprint(&self.authority)
    }

    /// The key that seals the fleet's history, which is beside the edge's own key.
    pub fn archive_key(&self) -> Result<ArchiveKey, Error> {
        ArchiveKey::load(&folder_of(&self.key)?)
    }

    /// The token key that a new fleet starts with. Later changes are in the log.
    pub fn token_keys(&self) -> TokenKeys {
        token::sole_key(PublicKey::EdDSA(self.token_public_key.to_vec()))
    }

    /// This machine's time of day, shifted by the offset file while that holds a number.
    pub fn wall_clock(&self) -> SystemTime {
        let now = SystemTime::now();
        let shifted = || {
            let text = fs::read_to_string(self.wall_clock_offset_file.as_ref()?).ok()?;
            let seconds: f64 = text.trim().parse().ok()?;
            let span = Duration::try_from_secs_f64(seconds.abs()).ok()?;
            if seconds < 0.0 { now.checked_sub(span) } else { now.checked_add(span) }
        };
        shifted().unwrap_or(now)
    }

    /// Takes all of another edge's settings but for its identity, paths and addresses.
    pub(crate) fn set_up_like(self, model: Self) -> Self {
        let Self { id, data_dir, archive, console_address, ipv6_address, peer_listen, .. } = self;
        let Self { metrics_listen, certificate, key, token_public_key, peers, .. } = self;
        Self {
            id,
            data_dir,
            archive,
            console_address,
            ipv6_address,
            peer_listen,
            metrics_listen,
            certificate,
            key,
            token_public_key,
            peers,
            shared_objects: None,
            ..model
        }
    }

    pub(crate) fn identity(&self) -> Result<Identity, Error> {
        Identity::load(&self.authority, Role::Edge(self.id), &self.certificate, &self.key)
    }

    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        [&mut self.data_dir, &mut self.certificate, &mut self.key]
            .into_iter()
            .chain(&mut self.shared_objects)
    }

    fn check(&self) -> Result<(), String> {
        provider::check(&self.provider)?;
        check_peers(&self.peers)?;
        self.channels.check(self.console_address.ip())?;
        if !self.peers.iter().any(|peer| peer.id == self.id) {
            return Err(format!("`peers` must list this edge, {}, too", self.id));
        }
        if self.port_rate == Some(Rate(0)) {
            return Err("`port_rate` must be above 0".into());
        }
        if self.threads == Some(0) {
            return Err("`threads` must be 1 or more".into());
        }
        if self.scrub_every.is_some_and(|Span(every)| every < Duration::from_secs(1)) {
            return Err("`scrub_every` must be 1s or more".into());
        }
        check_ipv6(self.console_address, self.ipv6_address)?;
        check_reachable(self.console_address)
    }
}

pub(crate) fn check_peers(peers: &[Peer]) -> Result<(), String> {
    let (mut ids, mut addresses) = (BTreeSet::new(), BTreeSet::new());
    for peer in peers {
        if !ids.insert(peer.id) {
            return Err(format!("edge {} is listed twice", peer.id));
        }
        // Any edge must be able to take over any channel, for the same members.
        if peer.console_address.is_ipv4() != peers[0].console_address.is_ipv4() {
            return Err("the edges' console addresses must be all IPv4 or all IPv6. To serve both, give each edge one of each, as in 192.0.2.1+2001:db8::1".into());
        }
        check_ipv6(peer.console_address, peer.ipv6_address)?;
        for address in
            [peer.peer_address, peer.console_address].into_iter().chain(peer.ipv6_address)
        {
            check_reachable(address)?;
            if !addresses.insert(address) {
                return Err(format!("the address {address} is used twice"));
            }
        }
    }
    Ok(())
}

fn check_ipv6(main: SocketAddr, added: Option<SocketAddr>) -> Result<(), String> {
    match added {
        Some(added) if main.is_ipv6() || added.ip().to_canonical().is_ipv4() => {
            Err("`ipv6_address` must be IPv6, beside a `console_address` that is IPv4".into())
        }
        _ => added.map_or(Ok(()), check_reachable),
    }
}

pub(crate) fn check_reachable(address: SocketAddr) -> Result<(), String> {
    if address.ip() == Ipv4Addr::BROADCAST
        || address.ip().is_unspecified()
        || address.ip().is_multicast()
        || address.port() == 0
    {
        return Err(format!("{address} is not an address at which an edge can be reached"));
    }
    Ok(())
}
