//! The provider's side: a snooping bridge with no link out, and an edge, a relay and nginx on it.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read};
use std::net::Ipv4Addr;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU16, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::Value;
use tidecast_testing::NetworkNamespace;
use xshell::{Shell, cmd};

use crate::drive::Drive;
use crate::process::Daemon;
use crate::title::{Title, size_of};

/// Addresses are from 198.18.0.0/15, which RFC 2544 keeps for benchmarks. Its upper half has the relay.
pub const SERVER: &str = "198.18.0.1";
const RELAY: &str = "198.19.0.1";
const MAP: &str = r#"slowest_line = "25Mbit"
fastest_line = "FASTEST"
link = [
    { name = "backbone", rate = "200Gbit" },
    { name = "plain", parent = "backbone", rate = "100Gbit", prefixes = ["198.18.0.0/16"] },
    { name = "relayed", parent = "backbone", rate = "100Gbit", prefixes = ["198.19.0.0/16"] },
]
"#;
/// A title's other bytes are zeros, which cost a console as much as any and take no room in a [`Drive`].
const RANDOM_BYTES: u64 = 32 << 20;

/// Homes share a provider if they agree on its fastest line, which decides a title's layers, and on a relay.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Offer {
    pub fastest_bps: u64,
    pub relay: bool,
    /// Whether it has an export in place of a fleet.
    pub mirror: bool,
}

pub struct Provider {
    pub tidecast: PathBuf,
    pub folder: PathBuf,
    games: PathBuf,
    pub bridge: NetworkNamespace,
    pub server: NetworkNamespace,
    homes: AtomicU16,
    daemons: Vec<Daemon>,
    _store: Drive,
}

impl Provider {
    pub fn start(
        tidecast: &Path,
        folder: &Path,
        games: &Path,
        titles: &BTreeSet<Title>,
        offer: Offer,
    ) -> Result<Self> {
        let store = Drive::mount(&folder.join("store"))?;
        let (sh, folder) = (Shell::new()?, store.path.clone());
        sh.change_dir(&folder);
        let bridge = NetworkNamespace::enter_new();
        cmd!(sh, "ip link add bridge0 type bridge mcast_snooping 1 mcast_igmp_version 3 mcast_query_response_interval 10").read()?;
        // Packets that wait on a port count against their sender's socket, unless the bridge copies them.
        cmd!(sh, "ip link set bridge0 up promisc on").read()?;
        cmd!(sh, "ip link set bridge0 type bridge mcast_querier 1").read()?;
        let server = plug_in(&sh, &bridge, "server", SERVER)?;
        let mut provider = Self {
            tidecast: tidecast.into(),
            folder,
            games: games.into(),
            bridge,
            server,
            homes: AtomicU16::new(2),
            daemons: Vec::new(),
            _store: store,
        };

        for title in titles {
            match title {
                Title::File(size) => {
                    let mut file = File::create(provider.served(title))?;
                    io::copy(&mut File::open("/dev/urandom")?.take(RANDOM_BYTES), &mut file)?;
                    file.set_len(*size)?;
                }
                Title::Build(build) => symlink(build.archive(games)?, provider.served(title))?,
            }
        }
        provider.start_nginx(&sh)?;
        match offer.mirror {
            true => _ = provider.publish(&sh, "--export=export", titles)?,
            false => provider.start_fleet(&sh, titles, offer)?,
        }
        Ok(provider)
    }

    /// The file or folder that is published.
    pub fn original(&self, title: &Title) -> Result<PathBuf> {
        match title {
            Title::File(_) => Ok(self.served(title)),
            Title::Build(build) => build.folder(&self.games),
        }
    }

    /// What nginx sends for a title.
    pub fn served(&self, title: &Title) -> PathBuf {
        self.folder.join(title.name())
    }

    /// A name for a new home's port on the bridge, and its address.
    pub fn next_home(&self, relay: bool) -> (String, String) {
        let number = self.homes.fetch_add(1, Ordering::Relaxed);
        let [high, low] = number.to_be_bytes();
        (format!("home{number}"), Ipv4Addr::new(198, 18 + u8::from(relay), high, low).to_string())
    }

    fn start_nginx(&mut self, sh: &Shell) -> Result<()> {
        let key =
            "-newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -keyout key.pem".split(' ');
        cmd!(sh, "openssl req -x509 {key...} -subj /CN=peer -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:{SERVER} -out cert.pem").output()?;
        sh.write_file("nginx.conf", include_str!("nginx.conf"))?;
        let folder = &self.folder;
        let nginx = cmd!(sh, "nginx -e stderr -p {folder} -c nginx.conf");
        self.daemons.push(Daemon::start(nginx, &folder.join("nginx.log"))?);
        Ok(())
    }

    /// Returns the bytes in all the titles.
    fn publish(&self, sh: &Shell, destination: &str, titles: &BTreeSet<Title>) -> Result<u64> {
        let (tidecast, mut bytes) = (&self.tidecast, 0);
        for title in titles {
            let (original, name) = (self.original(title)?, title.name());
            let from = title.base().map(|base| format!("--from={}", base.name()));
            let mut publish =
                cmd!(sh, "{tidecast} publish {destination} {original} --name {name} {from...}");
            // Unlike the flag, this suits a release that knows of no products too.
            if let Title::Build(build) = title {
                publish = publish.env("TIDECAST_PRODUCT", &build.game);
            }
            publish.read()?;
            bytes += size_of(&original)?;
        }
        Ok(bytes)
    }

    fn start_fleet(
        &mut self,
        sh: &Shell,
        titles: &BTreeSet<Title>,
        Offer { fastest_bps, relay, .. }: Offer,
    ) -> Result<()> {
        let (tidecast, folder) = (&self.tidecast.clone(), &self.folder.clone());
        cmd!(sh, "{tidecast} init --dir fleet --backbone 200Gbit --interface eth0 {SERVER}")
            .read()?;
        let edge = cmd!(sh, "{tidecast} edge --config fleet/edge-0/edge.toml");
        self.daemons.push(Daemon::start(edge, &folder.join("edge.log"))?);
        cmd!(sh, "{tidecast} status --fleet fleet --wait 60s").read()?;

        let mut map = MAP.replace("FASTEST", &format!("{}kbit", fastest_bps / 1000));
        if relay {
            let place = "--link relayed --rate 100Gbit --size 150GB --out relay".split(' ');
            map += &cmd!(sh, "{tidecast} init-relay --fleet fleet relay {place...} --address {RELAY}:4433 --data-dir {folder}/relay-data").read()?;
        }
        sh.write_file("map.toml", map)?;
        cmd!(sh, "{tidecast} network set --fleet fleet map.toml").read()?;
        let bytes = self.publish(sh, "--fleet=fleet", titles)?;
        if !relay {
            return Ok(());
        }

        plug_in(sh, &self.bridge, "relay", RELAY)?;
        let relay = cmd!(sh, "{tidecast} relay --config relay/relay.toml");
        self.daemons.push(Daemon::start(relay, &folder.join("relay.log"))?);
        self.server.enter();
        // It fills at 1 Gbit/s if it has the CPU, and is allowed ten times as long.
        let deadline = Instant::now() + Duration::from_secs(60 + bytes / 12_500_000);
        loop {
            let status =
                cmd!(sh, "{tidecast} status --fleet fleet --json").ignore_status().output()?;
            if serde_json::from_slice::<Value>(&status.stdout)?["relays"][0]["titles"]
                .as_array()
                .map_or(0, Vec::len)
                == titles.len()
            {
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "the relay did not fill: {}",
                sh.read_file("relay.log")?
            );
            sleep(Duration::from_secs(1));
        }
    }
}

/// Makes a host whose `eth0` leads to a new port of the bridge, and moves this thread to it.
pub fn plug_in(
    sh: &Shell,
    bridge: &NetworkNamespace,
    port: &str,
    address: &str,
) -> Result<NetworkNamespace> {
    let (host, there) = (NetworkNamespace::enter_new(), bridge.path());
    cmd!(sh, "ip link add eth0 type veth peer name {port} netns {there}").read()?;
    bring_up(sh, bridge, port, &host, address)?;
    Ok(host)
}

/// Sets up both ends of a host's line, and leaves this thread on the host.
pub fn bring_up(
    sh: &Shell,
    bridge: &NetworkNamespace,
    port: &str,
    host: &NetworkNamespace,
    address: &str,
) -> Result<()> {
    bridge.enter();
    cmd!(sh, "ip link set {port} txqueuelen 20000 master bridge0 up").read()?;
    cmd!(sh, "ip link set {port} type bridge_slave fastleave on mcast_flood off").read()?;
    host.enter();
    cmd!(sh, "ip link set lo up").read()?;
    cmd!(sh, "ip address add {address}/15 dev eth0").read()?;
    cmd!(sh, "ip link set eth0 txqueuelen 20000 up").read()?;
    Ok(())
}
