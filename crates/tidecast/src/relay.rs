//! `tidecast relay` and `tidecast init-relay`, and the table of relays in `tidecast status`.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Result;
use clap::Args;
use indicatif::DecimalBytes;
use sd_notify::NotifyState;
use tidecast_edge::admin::RelayStatus;
use tidecast_fabric::FabricSockets;
use tidecast_trust::units::{Rate, Size};
use tidecast_trust::{RelayConfig, spell_relay};
use tidecast_wire::ids::Name;
use tidecast_wire::network_map;
use tidecast_wire::relay::RelayState;

use crate::logging::LogOptions;
use crate::output::counted;
use crate::{FleetOption, print_table, say};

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
        self.log.start()?;
        Ok(tidecast_relay::run(&config, (&FabricSockets, None), || {
            if let Err(error) = sd_notify::notify(&[NotifyState::Ready]) {
                tracing::warn!(%error, "can't tell systemd that the relay is ready");
            }
        })?)
    }
}

#[derive(Args)]
pub struct InitRelay {
    #[command(flatten)]
    fleet: FleetOption,
    /// What the map is to call the relay
    name: Name,
    /// The link in the map at whose lower end it sits
    #[arg(long, value_name = "NAME")]
    link: Name,
    /// Where consoles reach it, such as 192.0.2.50:4433
    #[arg(long, value_name = "IP:PORT")]
    address: SocketAddr,
    /// What its port carries, such as 40Gbit
    #[arg(long, value_name = "RATE")]
    rate: Rate,
    /// The most that it keeps on its disk, such as 2TB
    #[arg(long, value_name = "SIZE")]
    size: Size,
    /// Where it keeps that. A relative path starts at its own folder
    #[arg(long, value_name = "DIR", default_value = "data")]
    data_dir: PathBuf,
    /// A new folder, to be copied to the relay's machine. It holds the relay's key
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

impl InitRelay {
    pub fn run(self) -> Result<()> {
        let Self { fleet, name, link, address, rate, size, data_dir, out } = self;
        let profile = fleet.open()?.console_profile();
        let key = RelayConfig::create(&out, &profile, (address, data_dir, size))?.identity()?.key;
        let relay = network_map::Relay {
            name,
            link: 0,
            address,
            rate_bps: rate.0,
            key,
            title_prefix: None,
        };
        eprintln!("Wrote {}. Add this to the map, and run `tidecast network set`.", out.display());
        Ok(say!("\n{}", spell_relay(&relay, &link).trim_end())?)
    }
}

pub fn print_relays(relays: &[RelayStatus]) -> Result<()> {
    let mbit = |bps: u64| format!("{:.1}", bps as f64 / 1e6);
    let rows = relays.iter().map(|relay| {
        let figure =
            |of: &dyn Fn(&RelayState) -> String| relay.state.as_ref().map_or("-".into(), of);
        [
            relay.name.to_string(),
            relay.link.to_string(),
            relay.address.to_string(),
            figure(&|state| state.titles.len().to_string()),
            figure(&|state| DecimalBytes(state.stored_bytes).to_string()),
            figure(&|state| state.consoles.to_string()),
            figure(&|state| format!("{} of {}", mbit(state.sent_bps), mbit(relay.rate_bps))),
            relay.state.as_ref().map_or("down".into(), condition),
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
