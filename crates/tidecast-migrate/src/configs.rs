//! The old configs of the edges in a fleet's folder.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tidecast_trust::{FleetDir, read_text, write_private};
use toml_edit::DocumentMut;

/// The log's name in an edge's `data_dir`.
pub const LOG_NAME: &str = "fleet-log.redb";

/// The logs of the edges that ran from this folder.
pub fn logs_here(fleet: &FleetDir) -> Result<Vec<PathBuf>> {
    let log = |(path, config): (PathBuf, DocumentMut)| {
        Some(path.parent()?.join(config.get("data_dir")?.as_str()?).join(LOG_NAME))
    };
    Ok(configs(fleet)?.into_iter().filter_map(log).filter(|path| path.exists()).collect())
}

/// Takes out of each config the keys that no longer exist.
pub fn drop_old_keys(fleet: &FleetDir) -> Result<()> {
    for (path, mut config) in configs(fleet)? {
        config.retain(|key, _| !["max_outage", "next_edge_id"].contains(&key));
        write_private(&path, &config.to_string())?;
    }
    Ok(())
}

/// An edge's folder may have been moved to its host.
fn configs(fleet: &FleetDir) -> Result<Vec<(PathBuf, DocumentMut)>> {
    let read = |path: PathBuf| {
        let config = read_text(&path)?.parse().with_context(|| path.display().to_string())?;
        Ok((path, config))
    };
    let paths = fleet.edges().iter().map(|edge| fleet.edge_config_path(edge.id));
    paths.filter(|path| path.exists()).map(read).collect()
}
