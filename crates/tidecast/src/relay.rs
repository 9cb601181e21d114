//! `tidecast relay`, `init-relay` and `init-cache`, and the table of relays in `tidecast status`.

use std::fs;
use std::net::{SocketAddr, SocketAddrV6};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::DecimalBytes;
use sd_notify::NotifyState;
use tidecast_edge::admin::RelayStatus;
use tidecast_fabric::FabricSockets;
use tidecast_trust::units::{Rate, Size};
use tidecast_trust::{RelayConfig, spell_relay};
use tidecast_wire::ids::Name;
use tidecast_wire::network_map;
use tidecast_wire::relay::{RelayKey, RelayState};

use crate::logging::LogOptions;
use crate::output::counted;
use crate::{FleetOption, note, print_table, say};

const NGINX: &str = include_str!("../../../packaging/nginx-cache.conf");

#[derive(Args)]
pub struct Relay {
    /// The relay's relay.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    log: LogOptions,
}

impl Relay {
    pub fn run(self) -> Result<()> {
        let config = RelayConfig::load(&self.config)?;
        crate::memory::fit_download(None)?;
        let _log = self.log.start_queued()?;
        Ok(tidecast_relay::run(&config, (&FabricSockets, None), || {
            if let Err(error) = sd_notify::notify(&[NotifyState::Ready]) {
                tracing::warn!(%error, "can't tell systemd that the relay is ready");
            }
        })?)
    }
}

/// What the map says of a relay or a cache.
#[derive(Args)]
struct Place {
    /// What the map is to call it
    name: Name,
    /// The link in the map at whose lower end it sits
    #[arg(long, value_name = "NAME")]
    link: Name,
    /// Where consoles reach it, such as 192.0.2.50:443
    #[arg(long, value_name = "IP:PORT")]
    address: SocketAddr,
    /// Where IPv6 consoles reach it, if that address is IPv4
    #[arg(long, value_name = "IP:PORT")]
    ipv6_address: Option<SocketAddrV6>,
    /// What its port carries, such as 40Gbit
    #[arg(long, value_name = "RATE")]
    rate: Rate,
    /// The most that it keeps on its disk, such as 2TB
    #[arg(long, value_name = "SIZE")]
    size: Size,
    /// A new folder, to be copied to its machine. It holds its key
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl Place {
    fn print_entry(self, key: RelayKey, origin: Option<RelayKey>) -> Result<()> {
        let Self { name, link, address, ipv6_address, rate, out, .. } = self;
        let (ipv6_address, rate_bps) = (ipv6_address.map(Into::into), rate.0);
        let relay = network_map::Relay {
            name,
            link: 0,
            address,
            ipv6_address,
            rate_bps,
            key,
            origin,
            title_prefix: None,
        };
        note!("Wrote {}. Add this to the map, and run `tidecast network set`.", out.display());
        Ok(say!("\n{}", spell_relay(&relay, &link).trim_end())?)
    }
}

#[derive(Args)]
pub struct InitRelay {
    #[command(flatten)]
    fleet: FleetOption,
    #[command(flatten)]
    place: Place,
    /// Where it keeps titles. A relative path starts at its own folder
    #[arg(long, value_name = "DIR", default_value = "data")]
    data_dir: PathBuf,
}

impl InitRelay {
    pub fn run(self) -> Result<()> {
        let Self { fleet, place, data_dir } = self;
        crate::workable::check_relay_size(place.size)?;
        let settings = ((place.address, place.ipv6_address.map(Into::into)), data_dir, place.size);
        let config = RelayConfig::create(&place.out, &fleet.open()?.console_profile(), settings)?;
        place.print_entry(config.identity()?.key, None)
    }
}

#[derive(Args)]
pub struct InitCache {
    #[command(flatten)]
    place: Place,
    /// The relay.toml of the relay that gives it blocks and checks its tickets
    #[arg(long, value_name = "FILE")]
    origin: PathBuf,
    /// Where nginx keeps blocks
    #[arg(long, value_name = "DIR", default_value = "/var/cache/tidecast")]
    data_dir: PathBuf,
    /// Where the new folder will be on the cache's machine
    #[arg(long, value_name = "DIR", default_value = "/etc/tidecast/cache")]
    install_dir: PathBuf,
}

impl InitCache {
    pub fn run(self) -> Result<()> {
        let Self { place, origin, data_dir, install_dir } = self;
        let origin = RelayConfig::load(&origin)?;
        ensure!(
            !origin.listen.ip().is_unspecified(),
            "the origin's `listen` is no address that a cache can reach"
        );
        let addresses = [place.address].into_iter().chain(place.ipv6_address.map(Into::into));
        let values = [
            ("@DATA@", nginx_path(&data_dir)?.to_owned()),
            ("@FOLDER@", nginx_path(&install_dir)?.to_owned()),
            ("@SIZE@", place.size.0.to_string()),
            // A megabyte of keys has room for 8,000 chunks.
            ("@KEYS@", format!("{}m", (place.size.0 >> 32) + 1)),
            ("@ORIGIN@", origin.listen.to_string()),
            (
                "@LISTEN@",
                Vec::from_iter(addresses.map(|it| it.to_string())).join(" ssl;\n    listen "),
            ),
        ];
        let ([key, origin], path) =
            (origin.create_cache(&place.out)?, place.out.join("nginx.conf"));
        let text = NGINX.replace("@CACHE@", &key.to_string());
        let text = values.iter().fold(text, |text, (name, value)| text.replace(name, value));
        fs::write(&path, text).with_context(|| format!("can't write {}", path.display()))?;
        place.print_entry(key, Some(origin))
    }
}

/// A path that means the same in nginx's config, with no quoting.
fn nginx_path(path: &Path) -> Result<&str> {
    let is_plain = |it: char| it.is_alphanumeric() || "/._-".contains(it);
    let text = path.to_str().filter(|text| path.is_absolute() && text.chars().all(is_plain));
    text.with_context(|| {
        format!("{} must be an absolute path of letters, digits and `/._-`", path.display())
    })
}

pub fn print_relays(relays: &[RelayStatus]) -> Result<()> {
    let mbit = |bps: u64| format!("{:.1}", bps as f64 / 1e6);
    let rows = relays.iter().map(|relay| {
        let figure =
            |of: &dyn Fn(&RelayState) -> String| relay.state.as_ref().map_or("-".into(), of);
        let own_figure = |of| if relay.origin.is_some() { "-".into() } else { figure(of) };
        [
            relay.name.to_string(),
            relay.link.to_string(),
            relay.address.to_string(),
            figure(&|state| state.titles.len().to_string()),
            own_figure(&|state| DecimalBytes(state.stored_bytes).to_string()),
            figure(&|state| state.consoles.to_string()),
            own_figure(&|state| format!("{} of {}", mbit(state.sent_bps), mbit(relay.rate_bps))),
            relay.state.as_ref().map_or("down".into(), condition)
                + &relay.origin.as_ref().map_or(String::new(), |it| format!(", a cache of {it}")),
        ]
    });
    print_table(
        ["RELAY", "LINK", "ADDRESS", "TITLES", "STORED", "CONSOLES", "MBIT/S", "STATE"],
        rows,
    )
}

fn condition(state: &RelayState) -> String {
    let remark =
        |count: u64, noun, words| (count > 0).then(|| format!("{words} {}", counted(count, noun)));
    let remarks = [
        Some("serving".to_owned()),
        remark(state.titles_lacking.into(), "title", "fetching"),
        remark(state.titles_left_out.into(), "title", "no room for"),
        remark(state.damaged_blocks, "bad block", "mending"),
        state.disk_failing.then(|| "its disk is full or failing".into()),
    ];
    remarks.into_iter().flatten().collect::<Vec<_>>().join(", ")
}
