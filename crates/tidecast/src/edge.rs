//! `tidecast edge`.

use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use sd_notify::NotifyState;
use tidecast_fabric::FabricSockets;
use tidecast_trust::EdgeConfig;

use crate::logging::LogOptions;

#[derive(Args)]
pub struct Edge {
    /// The edge's edge.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    log: LogOptions,
}

impl Edge {
    pub fn run(self) -> Result<()> {
        let config = EdgeConfig::load(&self.config)?;
        tidecast_migrate::check_edge(&self.config, &config.data_dir)?;
        crate::memory::fit_edge(config.threads)?;
        let _log = self.log.start_queued()?;
        Ok(tidecast_edge::run(config, &FabricSockets, || {
            if let Err(error) = sd_notify::notify(&[NotifyState::Ready]) {
                tracing::warn!(%error, "can't tell systemd that the edge is ready");
            }
        })?)
    }
}
