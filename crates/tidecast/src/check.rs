//! `tidecast check`.

use std::path::{Path, PathBuf};

use anyhow::Result;
use clap::Args;
use tidecast_trust::{ConsoleProfile, EdgeConfig, FleetDir, read_toml};

use crate::say;

#[derive(Args)]
pub struct Check {
    /// An edge.toml, a console.toml, a fleet.toml, or a fleet's folder with all that it holds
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
    if keys.contains_key("next_edge_id") {
        check_fleet(&FleetDir::open(path.parent().unwrap_or(path))?)
    } else if keys.contains_key("edges") {
        let edges = ConsoleProfile::load(path)?.edges;
        Ok(say!("{}: a console profile for the edges {edges:?}", path.display())?)
    } else {
        let EdgeConfig { id, peers, console_address, peer_listen, .. } = EdgeConfig::load(path)?;
        Ok(say!(
            "{}: edge {id} in a fleet of {}, with consoles on {console_address} and peers on {peer_listen}",
            path.display(),
            peers.len()
        )?)
    }
}

fn check_fleet(fleet: &FleetDir) -> Result<()> {
    fleet.admin_tls()?;
    say!("{}: a fleet of {} edges", fleet.path().display(), fleet.edges().len())?;
    let configs = fleet.edges().iter().map(|edge| fleet.edge_config_path(edge.id));
    // An edge's folder may have been moved to its host.
    let mut here = configs.chain([fleet.console_profile_path()]).filter(|path| path.exists());
    here.try_for_each(|path| check(&path))
}
