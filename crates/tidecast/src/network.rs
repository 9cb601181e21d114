//! `tidecast network`, and the table of `tidecast status --links`.

use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use tidecast_edge::admin::{self, Client, LinkStatus};
use tidecast_trust::{MapText, read_text, spell_map};
use tidecast_wire::network_map::{NetworkMap, Prefix};

use crate::feed::Feed;
use crate::map_changes::changes;
use crate::output::note;
use crate::{FleetOption, print_table, say};

/// So many of the changes that wait for the archive are named.
const MOST_NAMED: usize = 20;

#[derive(Args)]
pub struct Network {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Check a map of the links, and put it into effect on every edge
    Set {
        #[command(flatten)]
        fleet: FleetOption,
        /// The map, in TOML
        file: PathBuf,
        /// Only print what would change
        #[arg(long)]
        dry_run: bool,
    },
    /// Tell the edges which link each address is on, beyond the map's own prefixes
    Feed(Feed),
    /// Print the link that an address is on, and then each link above it
    Find {
        #[command(flatten)]
        fleet: FleetOption,
        /// A console's address, as the edges see it
        address: IpAddr,
    },
    /// Print a profile for launchers that know several providers: console.toml, with the customers' prefixes
    Profile {
        #[command(flatten)]
        fleet: FleetOption,
        /// A prefix of customers' public addresses [default: those of the map]. Name them all if edges see private ones
        #[arg(long, value_name = "PREFIX")]
        prefix: Vec<Prefix>,
    },
    /// Print the map that is in effect, in the form that `set` reads
    Show {
        #[command(flatten)]
        fleet: FleetOption,
    },
}

impl Network {
    pub fn run(self) -> Result<()> {
        match self.command {
            Command::Show { fleet } => {
                say!("{}", spell_map(fleet.client()?.network()?.as_ref()).trim_end())?
            }
            Command::Profile { fleet, prefix } => print_profile(&fleet, prefix)?,
            Command::Feed(feed) => feed.run()?,
            Command::Find { fleet, address } => {
                let client = fleet.client()?;
                ensure!(
                    !client.network()?.refuses(address),
                    "{address} is refused, as no prefix of the map holds it"
                );
                client.links_of(address)?.iter().try_for_each(|link| say!("{link}"))?
            }
            Command::Set { fleet, file, dry_run } => set(&fleet, &file, dry_run)?,
        }
        Ok(())
    }
}

fn print_profile(fleet: &FleetOption, mut prefixes: Vec<Prefix>) -> Result<()> {
    if prefixes.is_empty() {
        let map = fleet.client()?.network()?;
        prefixes.extend(map.description().links.iter().flat_map(|link| &link.prefixes));
        // Such a prefix only names the link for addresses that no other holds.
        prefixes.retain(|prefix| prefix.prefix_len() > 0);
        ensure!(
            !prefixes.is_empty(),
            "the map names no customers' prefixes, so give them with --prefix"
        );
    }
    let mut profile = fleet.open()?.console_profile();
    // None is merged into another, since its length decides between providers.
    prefixes.sort();
    prefixes.dedup();
    (profile.prefixes, profile.outage) = (prefixes, Some(Default::default()));
    Ok(say!("{}", toml::to_string_pretty(&profile)?.trim_end())?)
}

fn set(fleet: &FleetOption, file: &Path, dry_run: bool) -> Result<()> {
    let text = read_text(file)?;
    let text = MapText::parse(file, &text)?;
    // Its own mistakes are named first, with any lines, so that they need no fleet.
    text.map((1, u64::MAX))?;
    let compare = |client: &Client| -> Result<_> {
        let present = client.committed_network()?;
        let lines = present.description();
        let map = text.map((lines.slowest_line_bps, lines.fastest_line_bps))?;
        let changes = changes(&present, &map);
        let map = if changes.is_empty() { present.as_ref().clone() } else { map };
        Ok((changes, map))
    };
    let (changes, map) = match dry_run {
        true => {
            let client = fleet.client()?;
            let (new, map) = compare(&client)?;
            if new.is_empty() {
                let waiting = changes(&*client.network()?, &map);
                if !waiting.is_empty() {
                    let waiting = waiting.join("\n");
                    return Ok(say!(
                        "The fleet has this map, but these changes wait for the archive:\n{waiting}"
                    )?);
                }
            }
            (new, map)
        }
        false => fleet.change(|client| {
            let (changes, map) = compare(client)?;
            // Even the same map must be confirmed, and must defeat a command that is delayed.
            let outcome = client.set_network(map.clone());
            if outcome.as_ref().is_err_and(admin::Error::is_unconfirmed) {
                say_what_waits(client, &map);
            }
            Ok(outcome.map(|()| (changes, map))?)
        })?,
    };
    if changes.is_empty() {
        return Ok(say!("The map is in effect already, so nothing changes.")?);
    } else if dry_run {
        return Ok(say!("{}\nThis was a dry run, so nothing has changed.", changes.join("\n"))?);
    }
    let (links, prefixes, relays) = (map.indices().len(), map.prefixes(), map.relays().len());
    Ok(say!("The map is in effect. Links: {links}. Prefixes: {prefixes}. Relays: {relays}.")?)
}

/// Lower rates and dropped relays act before the archive has them, so this asks what the edges serve by.
fn say_what_waits(client: &Client, map: &NetworkMap) {
    let Ok(served) = client.network() else { return };
    let waiting = changes(&served, map);
    let (named, rest) = waiting.split_at(waiting.len().min(MOST_NAMED));
    let rest = (!rest.is_empty()).then(|| format!("\nand {} more", rest.len()));
    match named {
        [] => note!("Edges serve by the whole of this map already."),
        _ => note!(
            "Edges serve by this map already, except that these changes wait:\n{}{}",
            named.join("\n"),
            rest.unwrap_or_default()
        ),
    }
}

pub fn print_links(links: &[LinkStatus]) -> Result<()> {
    if links.is_empty() {
        return Ok(say!("No link has had a console")?);
    }
    say!("Links with consoles, worst first. Rates are in Mbit/s.")?;
    let mbit = |bps: u64| format!("{:.1}", bps as f64 / 1e6);
    let rows = links.iter().map(|link| {
        [
            link.name.to_string(),
            link.consoles.to_string(),
            link.receiving_multicast.to_string(),
            link.missing_multicast.to_string(),
            link.slowed.to_string(),
            mbit(link.multicast_bps),
            mbit(link.unicast_bps),
            mbit(link.relay_bps),
            mbit(link.rate_bps),
            link.completed.to_string(),
            link.failed.to_string(),
            mbit(link.room_bps.unwrap_or(link.rate_bps)),
        ]
    });
    let headings = [
        "LINK",
        "CONSOLES",
        "RECEIVING",
        "MISSING",
        "SLOWED",
        "MULTICAST",
        "UNICAST",
        "RELAYED",
        "RATE",
        "COMPLETED",
        "FAILED",
        "ROOM",
    ];
    print_table(headings, rows)?;
    for link in links {
        if link.repeated > 0 {
            say!("{}: {} through a repeater", link.name, link.repeated)?;
        }
        for (obstacle, count) in &link.missing_because {
            say!("{}: {count} missing, as {obstacle}", link.name)?;
        }
    }
    Ok(())
}
