//! `tidecast plan`: what a release needs, from the map and the crowd alone.

mod flow;
mod forecast;
mod network;

use std::iter::successors;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use serde::Serialize;
use tidecast_fleet::{MAX_VOTERS, majority};
use tidecast_report::scenario::Shape;
use tidecast_trust::units::{Rate, Size, Span};
use tidecast_trust::{parse_map, read_text};
use tidecast_wire::network_map::{MAX_RELAYS, NetworkMap};

use self::flow::Completion;
use self::forecast::{Release, forecast};
use self::network::Load;
use crate::output::counted;
use crate::{print_json, print_table, say};

/// What one edge is sized for, and the cores that those consoles and their links take under a release's load,
/// which is several times a calm member's cost. See `docs/capacity.md`.
const CONSOLES_PER_EDGE: f64 = 100_000.0;
const CORES_FOR_CONSOLES: f64 = 4.0;
/// The unicast that one more core sends.
const BPS_PER_CORE: f64 = 3e9;
/// For each so many edges that are needed, one more may be down.
const EDGES_PER_SPARE: u64 = 5;
/// The fewest edges whose log outlives one of them.
const FEWEST_EDGES: u64 = 3;
/// The share of a port that is planned for.
const PORT_FILL: f64 = 0.9;

#[derive(Args)]
pub struct Plan {
    /// The map of the links, as `network set` reads it
    map: PathBuf,
    /// The title's size, such as 48GB
    #[arg(long)]
    size: Size,
    /// How many consoles download it. Each link that has prefixes, or no link below it, gets an equal share
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    consoles: u32,
    /// The time over which they arrive
    #[arg(long, value_name = "TIME", default_value = "90m")]
    over: Span,
    /// Have half of them arrive in the first 15% of that time, and not evenly
    #[arg(long)]
    front_loaded: bool,
    /// How long before that the title is released for consoles to fetch by themselves
    #[arg(long, value_name = "TIME", requires = "preloaded")]
    preload: Option<Span>,
    /// The percentage of consoles that do so, evenly over that time
    #[arg(long, value_name = "PERCENT", value_parser = percentage, requires = "preload")]
    preloaded: Option<f64>,
    /// The percentage of consoles whose homes get no multicast
    #[arg(long, value_name = "PERCENT", default_value = "0", value_parser = percentage)]
    without_multicast: f64,
    /// The percentage of those that have a repeater on their home's router
    #[arg(long, value_name = "PERCENT", default_value = "0", value_parser = percentage)]
    home_repeaters: f64,
    /// The percentage of their bytes that consoles on channels take by unicast
    #[arg(long, value_name = "PERCENT", default_value = "0.1", value_parser = percentage)]
    repair: f64,
    /// The slowest line in the crowd [default: the map's, or 25Mbit]
    #[arg(long, value_name = "RATE")]
    slowest_line: Option<Rate>,
    /// The fastest line in the crowd [default: the map's, or 1Gbit]
    #[arg(long, value_name = "RATE")]
    fastest_line: Option<Rate>,
    /// How many edges are up, if their ports are to limit unicast [default: as many as it takes]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    edges: Option<u16>,
    /// Spread the edges over so many sites, and plan for the loss of one. --edges then counts all sites
    #[arg(long, value_parser = clap::value_parser!(u16).range(3..))]
    sites: Option<u16>,
    /// What an edge's port carries
    #[arg(long, value_name = "RATE", default_value = "25Gbit")]
    port_rate: Rate,
    /// What the port of a relay that is yet to be added carries
    #[arg(long, value_name = "RATE", default_value = "50Gbit")]
    relay_rate: Rate,
    /// What each repeater in the map can send
    #[arg(long, value_name = "RATE", default_value = "10Gbit")]
    repeater_rate: Rate,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// All rates and counts of consoles are peaks.
#[derive(Serialize)]
struct Answer {
    consoles_at_once: u64,
    edges: Edges,
    relays: usize,
    completion: Completion,
    /// The relays that would give every home without multicast its line's rate, and the times then.
    relays_to_add: u64,
    /// It is above `--relay-rate` if a map can't hold enough of those.
    relay_rate_bps: u64,
    completion_with_them: Completion,
    plain_caches: Caches,
    /// Why the release does not fit, if it doesn't.
    warnings: Vec<String>,
    links: Vec<Link>,
}

/// The same release with no multicast, and caches in place of relays.
#[derive(Serialize)]
struct Caches {
    /// With only the map's.
    completion: Completion,
    /// Those of `--relay-rate` that would give every home its line's rate, and the times then.
    caches_to_add: u64,
    completion_with_them: Completion,
}

#[derive(Serialize)]
struct Edges {
    /// How many carry the load and make a majority, and how many to have so that some may be down.
    needed: u64,
    with_spares: u64,
    /// For each of those needed.
    cores: u64,
    port_bps: u64,
}

#[derive(Serialize)]
struct Link {
    name: String,
    rate_bps: u64,
    multicast_bps: u64,
    unicast_bps: u64,
    load_bps: u64,
    /// What the relays and repeaters at its lower end send.
    relayed_bps: u64,
    relays_to_add: u64,
}

impl Plan {
    pub fn run(self) -> Result<()> {
        let answer = self.answer()?;
        if self.json { print_json(&answer) } else { answer.print() }
    }

    fn answer(&self) -> Result<Answer> {
        let map = parse_map(&self.map, &read_text(&self.map)?, (25_000_000, 1_000_000_000))?;
        let lines = map.description();
        let slowest = self.slowest_line.unwrap_or(Rate(lines.slowest_line_bps));
        let fastest = self.fastest_line.unwrap_or(Rate(lines.fastest_line_bps));
        ensure!(slowest <= fastest, "the slowest line, {slowest}, is above the fastest, {fastest}");
        let least = slowest.min(self.port_rate).min(self.relay_rate);
        ensure!(least.0 > 0 && self.size.0 > 0, "the size and every rate must be above 0");
        let edges_up = self.edges.map(|all| all - self.sites.map_or(0, |it| all.div_ceil(it)));
        ensure!(self.edges >= self.sites || self.edges.is_none(), "each site needs an edge");
        let port_bps = PORT_FILL * self.port_rate.0 as f64;
        let mut release = Release {
            length: self.size.0,
            consoles: self.consoles.into(),
            over: self.over.0.as_secs_f64(),
            shape: if self.front_loaded { Shape::FrontLoaded } else { Shape::Even },
            lines_bps: slowest.0 as f64..=fastest.0 as f64,
            preload: self.preload.map_or(0.0, |it| it.0.as_secs_f64()),
            preloaded: self.preloaded.unwrap_or(0.0),
            // To the provider's links, a home with its own repeater is one with multicast.
            without_multicast: self.without_multicast * (1.0 - self.home_repeaters),
            repeater_bps: self.repeater_rate.0 as f64,
            repair: self.repair,
            ports_bps: edges_up.map_or(f64::INFINITY, |edges| f64::from(edges) * port_bps),
            adds_relays: false,
        };
        let as_mapped = forecast(&map, &release)?;
        release.adds_relays = true;
        let mut with_relays = forecast(&map, &release)?;
        let mut warnings = Vec::new();
        let relay_rate =
            self.relay_rate_within(MAX_RELAYS - map.relays().len(), &with_relays.links);
        if relay_rate != Some(self.relay_rate) {
            let wanted = with_relays.links.iter().map(|load| relays_for(load, self.relay_rate));
            let remedy = match relay_rate {
                Some(_) => "so this plan has larger ones",
                None => "and too many links need one for larger ones to help",
            };
            warnings.push(format!(
                "it takes {} of {}, but a map has at most {MAX_RELAYS} relays, {remedy}",
                counted(wanted.sum(), "more relay"),
                self.relay_rate
            ));
        }
        let relay_rate = relay_rate.unwrap_or_else(|| {
            with_relays = as_mapped.clone();
            self.relay_rate
        });
        let mut short = lines.links.iter().zip(&with_relays.links).filter(|it| it.1.slows_repair);
        if let Some((link, _)) = short.next() {
            warnings.push(format!(
                "repair does not fit on {}, such as {:?}, and these times allow for that",
                counted(1 + short.count() as u64, "link"),
                link.name.as_str()
            ));
        }

        let loads = lines.links.iter().zip(as_mapped.links.iter().zip(&with_relays.links));
        let mut links = Vec::from_iter(loads.map(|(link, (load, relieved))| Link {
            name: link.name.to_string(),
            rate_bps: link.rate_bps,
            multicast_bps: load.multicast_bps as u64,
            unicast_bps: load.unicast_bps as u64,
            load_bps: load.total_bps as u64,
            relayed_bps: load.relayed_bps as u64,
            relays_to_add: relays_for(relieved, relay_rate),
        }));
        links.sort_by(|a, b| b.fill().total_cmp(&a.fill()));

        let (consoles, sent_bps) = (as_mapped.consoles_at_once, as_mapped.from_edges_bps);
        let needed = (consoles / CONSOLES_PER_EDGE).max(sent_bps / port_bps).ceil().max(1.0);
        let needed = edges_up.map_or(needed, f64::from);
        if consoles > needed * CONSOLES_PER_EDGE {
            warnings.push(format!(
                "the crowd does not fit on {}, so some consoles will wait longer than this",
                counted(needed as u64, "edge")
            ));
        }
        let cores = CORES_FOR_CONSOLES * consoles / CONSOLES_PER_EDGE + sent_bps / BPS_PER_CORE;
        let with_spares = self.with_spares(needed as u64).max(FEWEST_EDGES);
        let quorum = majority(MAX_VOTERS.min(with_spares as usize)) as u64;
        if let Some(left) = self.sites.and(edges_up).filter(|left| u64::from(*left) < quorum) {
            warnings.push(format!(
                "the loss of the largest site stops the fleet, since {left} edges of {with_spares} are no majority"
            ));
        }
        let needed = quorum.max(needed as u64);
        let senders = edges_up.map_or(needed as f64, f64::from);
        Ok(Answer {
            consoles_at_once: consoles.round() as u64,
            edges: Edges {
                needed,
                with_spares,
                cores: (cores / senders).ceil() as u64,
                port_bps: (sent_bps / senders) as u64,
            },
            relays: map.relays().len(),
            completion: as_mapped.completion,
            relays_to_add: links.iter().map(|link| link.relays_to_add).sum(),
            relay_rate_bps: relay_rate.0,
            completion_with_them: with_relays.completion,
            plain_caches: self.plain_caches(&map, release)?,
            warnings,
            links,
        })
    }

    fn with_spares(&self, needed: u64) -> u64 {
        match (self.sites.map(u64::from), self.edges) {
            (Some(_), Some(all)) => all.into(),
            (Some(sites), None) => sites * needed.div_ceil(sites - 1),
            (None, _) => needed + needed.div_ceil(EDGES_PER_SPARE),
        }
    }

    /// Their origin has no limit but the links.
    fn plain_caches(&self, map: &NetworkMap, release: Release) -> Result<Caches> {
        let release = Release {
            without_multicast: 1.0,
            repeater_bps: 0.0,
            ports_bps: f64::INFINITY,
            adds_relays: false,
            ..release
        };
        let as_mapped = forecast(map, &release)?;
        let ample = forecast(map, &Release { adds_relays: true, ..release })?;
        Ok(Caches {
            completion: as_mapped.completion,
            caches_to_add: ample.links.iter().map(|load| relays_for(load, self.relay_rate)).sum(),
            completion_with_them: ample.completion,
        })
    }

    /// `--relay-rate`, doubled until no more than `most` relays are needed.
    fn relay_rate_within(&self, most: usize, loads: &[Load]) -> Option<Rate> {
        let mut rates = successors(Some(self.relay_rate), |rate| rate.0.checked_mul(2).map(Rate));
        rates.find(|rate| {
            loads.iter().map(|load| relays_for(load, *rate)).sum::<u64>() <= most as u64
        })
    }
}

impl Answer {
    fn print(&self) -> Result<()> {
        let Edges { needed, with_spares, cores, port_bps } = self.edges;
        let mbit = |bps: u64| format!("{:.1}", bps as f64 / 1e6);
        say!("Consoles: {} at once, at the peak", self.consoles_at_once)?;
        say!("Edges: {with_spares}, of which {needed} must be up")?;
        say!("  Each then takes {} and sends {} Mbit/s", counted(cores, "core"), mbit(port_bps))?;
        say!("Relays: {} in the map", self.relays)?;
        print_completion(&self.completion)?;
        if self.relays_to_add > 0 {
            let rate = Rate(self.relay_rate_bps);
            say!("With {} of {rate}", counted(self.relays_to_add, "more relay"))?;
            print_completion(&self.completion_with_them)?;
        }
        let Caches { completion, caches_to_add, completion_with_them } = &self.plain_caches;
        say!("Plain caches in the relays' places, with no multicast")?;
        print_completion(completion)?;
        if *caches_to_add > 0 {
            say!("With {}", counted(*caches_to_add, "more cache"))?;
            print_completion(completion_with_them)?;
        }
        self.warnings.iter().try_for_each(|warning| say!("Warning: {warning}"))?;
        say!("\nLinks at their peaks, fullest first. Rates are in Mbit/s.")?;
        let rows = self.links.iter().map(|link| {
            [
                link.name.clone(),
                mbit(link.multicast_bps),
                mbit(link.unicast_bps),
                mbit(link.rate_bps),
                format!("{:.0}%", 100.0 * link.fill()),
                mbit(link.relayed_bps),
                link.relays_to_add.to_string(),
            ]
        });
        print_table(
            ["LINK", "MULTICAST", "UNICAST", "RATE", "FULL", "RELAYED", "RELAYS TO ADD"],
            rows,
        )
    }
}

impl Link {
    fn fill(&self) -> f64 {
        self.load_bps as f64 / self.rate_bps as f64
    }
}

fn relays_for(load: &Load, rate: Rate) -> u64 {
    (load.added_bps / (PORT_FILL * rate.0 as f64)).ceil() as u64
}

fn print_completion(Completion { finish_s, stretch }: &Completion) -> Result<()> {
    let time = |seconds: f64| {
        let time = Duration::from_secs(seconds.ceil() as u64);
        format!("{:#}", jiff::SignedDuration::try_from(time).unwrap_or(jiff::SignedDuration::MAX))
    };
    let [half, most, all] = [finish_s.p50, finish_s.p99, finish_s.max].map(time);
    say!("  Half are complete after {half}, 99% after {most}, and all after {all}")?;
    Ok(say!("  Stretch: median {:.2}, p99 {:.2}", stretch.p50, stretch.p99)?)
}

/// Reads a percentage, with or without its sign, as a share.
fn percentage(text: &str) -> Result<f64, &'static str> {
    let number = text.strip_suffix('%').unwrap_or(text).parse::<f64>().ok();
    let percent = number.filter(|percent| (0.0..=100.0).contains(percent));
    percent.map(|percent| percent / 100.0).ok_or("a percentage is a number from 0 to 100")
}
