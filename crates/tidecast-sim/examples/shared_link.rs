//! A crowd of one title below one link that is narrow, or slower than its map, on the virtual clock.
//!
//!     cargo run --release -p tidecast-sim --example shared_link -- [--help]

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use clap::{Parser, ValueEnum};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidecast_fabric::{Change, LineKind, Rival};
use tidecast_sim::{Fault, Scenario, Trouble, run};
use tidecast_wire::catalogue::Provider;

/// Prints stretch, silence and drops for each kind of link.
#[derive(Parser)]
struct Options {
    /// The kinds to run. The default is all but `random`.
    kinds: Vec<Kind>,
    /// Runs of each kind.
    #[arg(long, default_value_t = 4)]
    seeds: u64,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Consoles, in place of the kind's own number.
    #[arg(long)]
    consoles: Option<usize>,
    /// The link's rate, in place of the kind's own.
    #[arg(long)]
    link_mbit: Option<u64>,
    /// Print every message, and what the edges take the link to carry. Use it with one run.
    #[arg(long)]
    trace: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Kind {
    /// A link with room for every channel.
    Wide,
    /// One that carries three of its fastest lines.
    Narrow,
    /// One of three lines, beside wide ones for which the title was planned.
    Village,
    /// One of five lines that falls to half its rate.
    Halved,
    /// One with an 8 ms buffer that falls to 40%.
    Shallow,
    /// One of ten lines that falls to 30%.
    Metro,
    /// One that falls from 150 to 6 Mbit/s, under 90 consoles with 2 s leaves.
    Collapsed,
    /// A wide one that is cut for 1 to 8 s.
    Outage,
    /// A healthy one under homes that all lose packets in spells.
    LossyHomes,
    /// A healthy one under 8 homes that all lose 15%.
    BrokenHomes,
    /// A healthy one under 12 homes that each have a BBR download too.
    Rivals,
    /// A crowd, a link, a buffer and a fall drawn from the seed.
    Random,
}

#[derive(Clone, Copy, Debug)]
struct Setting {
    consoles: usize,
    mib: u64,
    lines_mbit: (u64, u64),
    arrivals_s: f64,
    link_mbit: u64,
    /// The link that the title's channels are planned for, if it is another.
    planned_mbit: Option<u64>,
    buffer_ms: u64,
    leave_ms: u64,
    home_loss: f64,
    rival: Option<Rival>,
    /// When the link falls, for how long, and to what share of its rate.
    fall: Option<(u64, u64, f64)>,
}

impl Kind {
    fn setting(self, rng: &mut SmallRng) -> Setting {
        let wide = Setting {
            consoles: 40,
            mib: 32,
            lines_mbit: (3, 8),
            arrivals_s: 10.0,
            link_mbit: 200,
            planned_mbit: None,
            buffer_ms: 50,
            leave_ms: 0,
            home_loss: 0.001,
            rival: None,
            fall: None,
        };
        let falling = |link_mbit, fall| Setting { link_mbit, fall: Some(fall), ..wide };
        match self {
            Self::Wide => wide,
            Self::Narrow => {
                Setting { mib: 64, lines_mbit: (6, 20), arrivals_s: 30.0, link_mbit: 60, ..wide }
            }
            Self::Village => Setting { link_mbit: 24, planned_mbit: Some(200), ..wide },
            Self::Halved => {
                Setting { consoles: 60, arrivals_s: 15.0, ..falling(40, (15, 45, 0.5)) }
            }
            Self::Shallow => {
                Setting { consoles: 60, mib: 24, buffer_ms: 8, ..falling(60, (12, 30, 0.4)) }
            }
            Self::Metro => falling(80, (15, 30, 0.3)),
            Self::Collapsed => Setting {
                consoles: 90,
                mib: 24,
                lines_mbit: (3, 10),
                buffer_ms: 200,
                leave_ms: 2000,
                ..falling(150, (12, 50, 0.04))
            },
            Self::Outage => falling(200, (15, pick(rng, &[1, 2, 4, 8]), 0.0)),
            Self::LossyHomes => Setting { home_loss: 0.03, link_mbit: 60, ..wide },
            Self::BrokenHomes => Setting { consoles: 8, mib: 12, home_loss: 0.15, ..wide },
            Self::Rivals => {
                Setting { consoles: 12, mib: 16, link_mbit: 60, rival: Some(Rival::Bbr), ..wide }
            }
            Self::Random => Setting {
                consoles: pick(rng, &[3, 10, 30, 80, 150]),
                mib: pick(rng, &[12, 24]),
                lines_mbit: pick(rng, &[(2, 6), (3, 10), (5, 8)]),
                link_mbit: pick(rng, &[40, 80, 200]),
                buffer_ms: pick(rng, &[5, 20, 50, 200]),
                leave_ms: pick(rng, &[0, 2000]),
                fall: Some((
                    rng.random_range(3..16),
                    rng.random_range(10..50),
                    pick(rng, &[0.02, 0.05, 0.1, 0.2, 0.5]),
                )),
                ..wide
            },
        }
    }
}

impl Setting {
    fn scenario(self, seed: u64, rng: &mut SmallRng) -> Scenario {
        let mut scenario = Scenario::steady(3, self.consoles as u64);
        let (slowest, fastest) = (self.lines_mbit.0 as f64 * 1e6, self.lines_mbit.1 as f64 * 1e6);
        for console in &mut scenario.customers {
            console.arrives = Duration::from_secs_f64(1.0 + self.arrivals_s * rng.random::<f64>());
            console.rate_bps = (slowest * (fastest / slowest).powf(rng.random())) as u64;
            console.line = LineKind {
                loss: self.home_loss,
                burst_time: (self.home_loss > 0.01).then_some(Duration::from_millis(20)),
                leave_delay: Duration::from_millis(self.leave_ms),
                rival: self.rival,
                ..LineKind::default()
            };
        }
        let fault = |(at, lasts, factor)| Fault {
            at: Duration::from_secs(at),
            lasts: Duration::from_secs(lasts),
            trouble: Trouble::Backbone(if factor > 0.0 {
                Change::Rate { factor }
            } else {
                Change::Cut
            }),
        };
        let provider = |link_mbit: u64| Provider {
            slowest_line_bps: slowest as u64,
            fastest_line_bps: fastest as u64,
            backbone_bps: link_mbit * 1_000_000,
            narrowest_link_bps: link_mbit * 1_000_000,
        };
        Scenario {
            seed,
            length: self.mib << 20,
            provider: provider(self.link_mbit),
            planned_for: self.planned_mbit.map(provider),
            backbone_buffer: Duration::from_millis(self.buffer_ms),
            symmetric: true,
            faults: self.fall.map(fault).into_iter().collect(),
            ..scenario
        }
    }

    /// The time for the bare bytes, if the console had the link to itself.
    fn least_seconds(self, arrives: f64, line_bps: f64) -> f64 {
        let (at, lasts, factor) = self.fall.unwrap_or((0, 0, 1.0));
        let (from, until) = (arrives.max(at as f64), arrives.max((at + lasts) as f64));
        let (bits, fallen_bps) =
            ((self.mib << 23) as f64, line_bps.min(self.link_mbit as f64 * 1e6 * factor));
        let bits_left = (bits - (from - arrives) * line_bps).max(0.0);
        let fallen = (until - from).min(bits_left / fallen_bps);
        fallen + (bits - fallen * fallen_bps) / line_bps
    }
}

fn pick<T: Copy>(rng: &mut SmallRng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is a choice")
}

/// The median and the worst console's time over the least, the percentage of unicast, the longest
/// silence, and the percentage of packets that the link dropped.
fn figures(kind: Kind, seed: u64, options: &Options) -> Result<[f64; 5], String> {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let mut setting = kind.setting(rng);
    setting.consoles = options.consoles.unwrap_or(setting.consoles);
    setting.link_mbit = options.link_mbit.unwrap_or(setting.link_mbit);
    let scenario = setting.scenario(seed, rng);
    let outcome = run(&scenario, options.trace).map_err(|breach| format!("seed {seed}: {breach}"));
    if kind == Kind::Random && outcome.is_err() {
        eprintln!("seed {seed} is {setting:?}");
    }
    let outcome = outcome?;
    let mut stretches: Vec<_> = (outcome.took.iter().flatten().zip(&scenario.customers))
        .map(|(took, console)| {
            let (arrives, line_bps) = (console.arrives.as_secs_f64(), console.rate_bps as f64);
            took.as_secs_f64() / setting.least_seconds(arrives, line_bps)
        })
        .collect();
    stretches.sort_by(f64::total_cmp);
    let (link, delivered) = (outcome.backbone, scenario.length as f64 * setting.consoles as f64);
    let (carried, dropped) =
        ((link.multicast_bytes + link.unicast_bytes) as f64 / 1400.0, link.queue_drops as f64);
    Ok([
        stretches[stretches.len() / 2],
        stretches[stretches.len() - 1],
        100.0 * link.unicast_bytes as f64 / delivered,
        outcome.longest_silence.as_secs_f64(),
        100.0 * dropped / (carried + dropped),
    ])
}

fn main() {
    let options = Options::parse();
    if options.trace {
        let log = tracing_subscriber::fmt().without_time().with_target(false);
        log.with_max_level(tracing::Level::DEBUG).init();
    }
    let usual = Kind::value_variants().iter().copied().filter(|kind| *kind != Kind::Random);
    let kinds = if options.kinds.is_empty() { usual.collect() } else { options.kinds.clone() };
    let seeds = options.first_seed..options.first_seed + options.seeds;
    let runs: Vec<_> = kinds.iter().flat_map(|kind| seeds.clone().map(|s| (*kind, s))).collect();
    let next = AtomicUsize::new(0);
    let work = || -> Vec<_> {
        let runs = std::iter::from_fn(|| runs.get(next.fetch_add(1, Ordering::Relaxed)));
        runs.map(|&(kind, seed)| (kind, figures(kind, seed, &options))).collect()
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let all: Vec<_> = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("no run panics")).collect()
    });
    println!("| Link | Median | Worst | Unicast | Longest silence | Dropped | Broken promises |");
    for kind in kinds {
        let results = || all.iter().filter(|(of, _)| *of == kind).map(|(_, result)| result);
        let column = |nth: usize| results().flatten().map(move |figures| figures[nth]);
        let mean = |nth| column(nth).sum::<f64>() / column(nth).count() as f64;
        let broken: Vec<_> = results().filter_map(|result| result.clone().err()).collect();
        let ([median, worst, unicast, dropped], silence) =
            ([0, 1, 2, 4].map(mean), column(3).fold(0.0, f64::max));
        println!(
            "| {kind:?} | {median:.3} | {worst:.3} | {unicast:.2}% | {silence:.1} s | {dropped:.1}% | {} |",
            broken.join("; ")
        );
    }
}
