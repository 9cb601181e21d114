//! The repeater: an AMT relay on Linux's sockets, with no disk, keys or privileges.
//!
//! One thread answers consoles, and tells the `worker` threads which packets to copy to whom. So a
//! flood of requests can't hold up packets, and the limits on tunnels hold across all the workers.

mod control;
mod interfaces;
mod listener;
mod log;
mod memberships;
mod metrics;
mod options;
mod routes;
mod worker;

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::control::Control;
use crate::interfaces::Interfaces;
use crate::listener::Listener;
pub use crate::log::log;
use crate::metrics::Metrics;
pub use crate::options::Options;
use crate::worker::Worker;

/// Serves until the process is ended. It has nothing to save first.
pub fn run(options: &Options) -> anyhow::Result<Infallible> {
    let Options { upstream, port, .. } = options;
    let interfaces = Interfaces::read(options).context("cannot list the network interfaces")?;
    interfaces.upstream.with_context(|| format!("no network interface is named {upstream:?}"))?;
    // Each worker has a socket for each flow.
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;

    let (listener, metrics) = (Arc::new(Listener::bind(port.get())?), Metrics::new(options));
    if let Some(address) = options.metrics {
        metrics.serve(address).with_context(|| format!("cannot serve metrics at {address}"))?;
    }
    let start = |index| Worker::start(index, options, listener.clone(), metrics.clone());
    let workers = (0..options.threads.get().into()).map(start).collect::<Result<_, _>>()?;
    Control::new(options, &listener, workers, metrics)?.run()
}
