//! Logs, which go to standard error.

use anyhow::Result;
use clap::{Args, ValueEnum};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

#[derive(Args)]
pub struct LogOptions {
    /// What to log: a level, then levels for particular crates
    #[arg(
        long,
        global = true,
        value_name = "FILTER",
        env = "TIDECAST_LOG",
        default_value = "tidecast=info"
    )]
    log: Targets,
    /// How to write each event on standard error
    #[arg(long, global = true, value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, ValueEnum)]
enum LogFormat {
    /// A line with key=value fields
    Text,
    /// A JSON object on one line
    Json,
}

impl LogOptions {
    pub fn start(&self) -> Result<()> {
        let lines = tracing_subscriber::fmt::layer().with_writer(std::io::stderr);
        let lines = match self.log_format {
            LogFormat::Text => lines.boxed(),
            LogFormat::Json => lines.json().flatten_event(true).boxed(),
        };
        Ok(tracing_subscriber::registry().with(lines).with(self.log.clone()).try_init()?)
    }
}
