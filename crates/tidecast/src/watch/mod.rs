//! `tidecast watch`: one live page about the fleet, which changes nothing.

mod concerns;
mod curve;
mod server;
mod view;

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use clap::Args;
use tidecast_edge::admin::{Look, Watcher};
use tidecast_trust::FleetDir;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{MissedTickBehavior, interval};

use self::server::Shared;
use self::view::View;
use crate::{FleetOption, say};

const REFRESH: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct Watch {
    #[command(flatten)]
    fleet: FleetOption,
    /// Where to serve the page. It has no login or TLS, and shows the names of unreleased titles
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:9434")]
    listen: SocketAddr,
}

/// Serves the page until it is dropped.
pub struct Page {
    runtime: Runtime,
    shared: Arc<Shared>,
    pub url: String,
}

impl Watch {
    pub fn run(self) -> Result<()> {
        self.fleet.open()?.admin_tls()?;
        let page = Page::at(self.listen, self.fleet.fleet)?;
        page.start_asking();
        say!("Watch the fleet at {} until Ctrl-C", page.url)?;
        page.runtime.block_on(std::future::pending())
    }
}

impl Page {
    /// Serves it on a free port of this machine. It asks the edges nothing until it is opened.
    pub fn local(fleet: PathBuf) -> Result<Self> {
        Self::at((Ipv4Addr::LOCALHOST, 0).into(), fleet)
    }

    pub fn start_asking(&self) {
        self.shared.wanted.notify_one();
    }

    fn at(address: SocketAddr, fleet: PathBuf) -> Result<Self> {
        let listener =
            TcpListener::bind(address).with_context(|| format!("can't listen on {address}"))?;
        listener.set_nonblocking(true)?;
        let url = format!("http://{}/", listener.local_addr()?);
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let listener = runtime.block_on(async { listener.try_into() })?;
        let shared = Arc::<Shared>::default();
        runtime.spawn(server::serve(listener, shared.clone()));
        let own = shared.clone();
        runtime.spawn(async move { follow(&fleet, &own).await });
        Ok(Self { runtime, shared, url })
    }
}

async fn follow(fleet: &Path, shared: &Shared) {
    shared.wanted.notified().await;
    let (mut watcher, mut view, mut ticks) =
        (Watcher::default(), View::default(), interval(REFRESH));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        // The folder is read afresh, as edges are added and certificates renewed.
        let look = match FleetDir::open(fleet) {
            Ok(fleet) => watcher.look(&fleet).await,
            Err(error) => Some(Look { failures: vec![error.to_string()], ..Look::default() }),
        };
        if let Some(look) = look {
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
            shared.figures.send_replace(Some(view.show(now, look).to_string()));
        }
    }
}
