//! Logs, which go to standard error.

mod queue;

use std::sync::Arc;

use anyhow::Result;
use clap::{Args, ValueEnum};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::MakeWriter;
use tracing_subscriber::prelude::*;

use self::queue::LogQueue;

/// What a server queues for a slow reader: a line for each console of a full edge, twice over.
const QUEUE_BYTES: usize = 64 << 20;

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

/// A server's log. Dropping it writes what is still queued.
#[must_use]
pub struct QueuedLog(Arc<LogQueue>);

impl Drop for QueuedLog {
    fn drop(&mut self) {
        self.0.drain();
    }
}

impl LogOptions {
    /// Starts a command's log, which waits for its reader.
    pub fn start(&self) -> Result<()> {
        self.start_on(std::io::stderr)
    }

    /// Starts a server's log, which never does.
    pub fn start_queued(&self) -> Result<QueuedLog> {
        let report = |lines| tracing::warn!(lines, "dropped lines, as the log was not being read");
        let queue = Arc::new(LogQueue::start(std::io::stderr(), QUEUE_BYTES, report)?);
        self.start_on(queue.clone())?;
        Ok(QueuedLog(queue))
    }

    fn start_on(&self, writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static) -> Result<()> {
        let lines = tracing_subscriber::fmt::layer().with_writer(writer);
        let lines = match self.log_format {
            LogFormat::Text => lines.boxed(),
            LogFormat::Json => lines.json().flatten_event(true).boxed(),
        };
        Ok(tracing_subscriber::registry().with(lines).with(self.log.clone()).try_init()?)
    }
}
