//! `tidecast gateway`: titles over HTTP, for clients that know nothing of Tidecast.

use std::env;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tidecast_console::Line;
use tidecast_fabric::FabricSockets;
use tidecast_gateway::{Fleet, Store};
use tidecast_net::Network;
use tidecast_trust::ConsoleProfile;
use tidecast_trust::units::{Rate, Size};
use tokio::net::TcpListener;
use tokio::runtime::Builder;

use crate::interrupt::Interrupt;
use crate::logging::LogOptions;
use crate::say;
use crate::token_file::{TokenFile, read_for_title};

const TICK: Duration = Duration::from_millis(200);
/// Threads that may wait for the disk.
const READERS: usize = 32;
/// How long downloads may take to save what they have.
const LAST_WRITES: Duration = Duration::from_secs(3);

#[derive(Args)]
pub struct Gateway {
    /// The fleet's console.toml
    #[arg(long, value_name = "FILE")]
    profile: PathBuf,
    /// A file that holds the token for titles that have none of their own. It is read again whenever it changes
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// A folder in which the file NAME holds that title's token. A request's `Authorization: Bearer` goes first
    #[arg(long, value_name = "DIR")]
    token_dir: Option<PathBuf>,
    /// Where to serve HTTP. Whoever can reach it gets every title that its tokens allow
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:4480")]
    listen: SocketAddr,
    /// A host name by which clients may reach it, beside IP addresses and localhost. Repeat it for several
    #[arg(long, value_name = "NAME", value_parser = host_name)]
    allow_host: Vec<String>,
    /// The folder in which to keep titles [default: tidecast-gateway in $XDG_CACHE_HOME or ~/.cache]
    #[arg(long, value_name = "DIR")]
    store: Option<PathBuf>,
    /// The most that the store may take. Titles that have gone unread longest make room for new ones
    #[arg(long, value_name = "SIZE", default_value = "100GB")]
    store_size: Size,
    /// The most to take from the line for all titles together, such as 50Mbit
    #[arg(long, value_name = "RATE")]
    max_rate: Option<Rate>,
    /// More memory for coded rows, such as 1GB. It spares the disk, and a crash loses what is in it
    #[arg(long, value_name = "SIZE")]
    extra_memory: Option<Size>,
    /// The interface on which to join channels [default: the one that leads to the edges]
    #[arg(long)]
    interface: Option<String>,
    #[command(flatten)]
    log: LogOptions,
}

impl Gateway {
    pub fn run(self) -> Result<()> {
        ensure!(self.max_rate != Some(Rate(0)), "--max-rate must be above 0");
        crate::memory::fit_download(self.extra_memory)?;
        let _log = self.log.start_queued()?;
        let runtime =
            Builder::new_multi_thread().max_blocking_threads(READERS).enable_all().build()?;
        let outcome = runtime.block_on(self.serve());
        // A read of a disk that hangs must not keep the process alive.
        runtime.shutdown_background();
        outcome
    }

    async fn serve(self) -> Result<()> {
        let mut profile = ConsoleProfile::load(&self.profile)?;
        if let Network::Kernel { interface, .. } = &mut profile.network {
            *interface = self.interface.clone().or(interface.take());
        }
        let mut token_file = self.token_file.as_deref().map(TokenFile::open).transpose()?;
        let default = token_file.as_ref().map_or("", TokenFile::token);
        let mut fleet = Fleet::new(profile, default.to_owned(), &FabricSockets);
        if let Some(folder) = self.token_dir.clone() {
            ensure!(folder.is_dir(), "--token-dir {} is no folder", folder.display());
            fleet = fleet.with_token_files(move |title| read_for_title(&folder, title));
        }
        let listener = TcpListener::bind(self.listen)
            .await
            .with_context(|| format!("can't listen on {}", self.listen))?;
        let folder = self.store_folder()?;
        let store = Store::open(&folder, self.store_size.0)
            .with_context(|| format!("can't use {} as the store", folder.display()))?;
        // The usual soft limit on descriptors is below the gateway's own limits.
        let most = getrlimit(Resource::Nofile).maximum;
        let _then_accept_waits =
            setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
        Line::of_process().set_cap(self.max_rate.map(|rate| rate.0));

        let gateway = tidecast_gateway::Gateway::new(fleet, store, self.allow_host);
        let interrupt = Interrupt::catch()?;
        let address = listener.local_addr()?;
        if !address.ip().is_loopback() {
            tracing::warn!(%address, "whoever can reach this address can download with the token");
        }
        let serving = tokio::spawn(gateway.clone().serve(listener));
        say!("Serving http://{address}/ from {}", folder.display())?;
        let interrupted = async {
            while !interrupt.happened() {
                tokio::time::sleep(TICK).await;
            }
        };
        tokio::select! {
            () = interrupted => {}
            () = gateway.follow_token(|| token_file.as_mut()?.changed_now()) => {}
        }
        serving.abort();
        gateway.stop(LAST_WRITES).await;
        Ok(())
    }

    fn store_folder(&self) -> Result<PathBuf> {
        let named = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
        let caches = named.or_else(|| Some(env::home_dir()?.join(".cache")));
        let folder = self.store.clone().or(caches.map(|caches| caches.join("tidecast-gateway")));
        folder.context("there is no home folder, so --store must be given")
    }
}

fn host_name(text: &str) -> Result<String, &'static str> {
    let is_name =
        !text.is_empty() && text.chars().all(|c| c.is_ascii_alphanumeric() || "-._".contains(c));
    is_name.then(|| text.to_owned()).ok_or("give one host's name, with no scheme, port or wildcard")
}
