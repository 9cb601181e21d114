//! `tidecast check`.

use std::fs;
use std::net::UdpSocket;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use rustix::net::netdevice::name_to_index;
use tidecast_edge::admin::{Client, check_archive_of, check_certificate};
use tidecast_net::Network;
use tidecast_trust::{
    ArchiveAddress, ArchiveConfig, ConsoleProfile, Credentials, EdgeConfig, FleetDir, RelayConfig,
    read_toml,
};

use crate::{say, workable};

#[derive(Args)]
pub struct Check {
    /// An edge.toml, a relay.toml, an archive.toml, a console.toml, a fleet.toml, or a fleet's folder with all that it holds
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
}

impl Check {
    pub fn run(self) -> Result<()> {
        self.paths.iter().try_for_each(|path| check(path))
    }
}

fn check(path: &Path) -> Result<()> {
    if path.is_dir() {
        return check_fleet(&FleetDir::open(path)?);
    }
    let keys: toml::Table = read_toml(path)?;
    let place = || path.display().to_string();
    if keys.contains_key("next_edge_id") && !keys.contains_key("peers") {
        check_fleet(&FleetDir::open(path.parent().unwrap_or(path))?)
    } else if keys.contains_key("archive_dir") {
        Ok(say!(
            "{}: an archive's server on {}",
            path.display(),
            ArchiveConfig::load(path)?.listen
        )?)
    } else if keys.contains_key("listen") {
        let config = RelayConfig::load(path)?;
        workable::check_relay(&config).with_context(place)?;
        Ok(say!(
            "{}: a relay on {}, with the key {}",
            path.display(),
            config.listen,
            config.identity()?.key
        )?)
    } else if keys.contains_key("edges") {
        let ConsoleProfile { edges, network, .. } = ConsoleProfile::load(path)?;
        workable::check_profile_edges(&edges).with_context(place)?;
        workable::check_interface(&network).with_context(place)?;
        let edges = Vec::from_iter(edges.iter().map(ToString::to_string)).join(", ");
        Ok(say!("{}: a console profile for the edges [{edges}]", path.display())?)
    } else {
        let config = EdgeConfig::load(path)?;
        check_edge(path, &config)?;
        report_archive(&config.archive, check_archive_of(&config)?)
    }
}

fn report_archive(archive: &ArchiveAddress, entries: u64) -> Result<()> {
    Ok(say!("{archive}: the fleet's history, up to entry {entries}")?)
}

fn check_edge(path: &Path, config: &EdgeConfig) -> Result<()> {
    workable::check_edge(config).with_context(|| path.display().to_string())?;
    check_certificate(&Credentials::open(config)?)?;
    let EdgeConfig { id, peers, console_address, peer_listen, network, .. } = config;
    let (path, mut unchecked) = (path.display(), String::new());
    if let Network::Kernel { interface: Some(name), .. } = network {
        // Only the edge's own host can bind its address, and only there does the name mean anything.
        match UdpSocket::bind((console_address.ip(), 0)) {
            Ok(socket) => {
                name_to_index(socket, name)
                    .with_context(|| format!("{path}: this host has no interface {name:?}"))?;
                let carried = fs::read_to_string(format!("/sys/class/net/{name}/mtu"));
                let mtu = i64::from(config.channels.mtu);
                if let Ok(carried) = carried.unwrap_or_default().trim().parse::<i64>() {
                    ensure!(
                        mtu <= carried,
                        "{path}: `mtu` is {mtu}, but {name:?} carries {carried} bytes"
                    );
                }
            }
            Err(_) => {
                unchecked = format!(". The interface {name:?} can only be checked on that host")
            }
        }
    }
    Ok(say!(
        "{path}: edge {id} in a fleet of {}, with consoles on {console_address} and peers on {peer_listen}{unchecked}",
        peers.len()
    )?)
}

fn check_fleet(fleet: &FleetDir) -> Result<()> {
    // A token issuer's folder has only the token key, and an operator's need not have that.
    let has = |file| fleet.path().join(file).exists();
    if has("token.key") {
        fleet.token_issuer()?;
    }
    if has("admin.pem") || has("admin.key") || !has("token.key") {
        fleet.admin_tls()?;
    }
    say!("{}: a fleet of {} edges", fleet.path().display(), fleet.edges().len())?;
    let configs = fleet.edges().iter().map(|edge| fleet.edge_config_path(edge.id));
    // An edge's folder may have been moved to its host.
    for path in configs.filter(|path| path.exists()) {
        let config = EdgeConfig::load(&path)?;
        config.archive_key()?;
        check_edge(&path, &config)?;
    }
    if has("console.toml") {
        check(&fleet.console_profile_path())?;
    }
    if fleet.has_archive_key() {
        report_archive(fleet.archive()?, Client::new(fleet)?.check_archive(fleet.archive()?)?)?;
    }
    Ok(())
}
