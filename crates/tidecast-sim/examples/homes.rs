//! Downloads on many kinds of home line, each drawn at random, on the virtual clock.
//!
//!     cargo run --release -p tidecast-sim --example homes -- [--help]

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use clap::{Parser, ValueEnum};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidecast_fabric::{LineKind, Rival};
use tidecast_sim::{Scenario, run};

const SLOW_LEAVE: Duration = Duration::from_secs(2);

/// Prints stretch, the share of unicast and the packets sent for each kind of home.
#[derive(Parser)]
struct Options {
    /// The kinds to run. The default is all.
    kinds: Vec<Kind>,
    /// Downloads of each kind.
    #[arg(long, default_value_t = 40)]
    seeds: u64,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The object's size in MiB.
    #[arg(long, default_value_t = 64)]
    mib: u64,
    /// The slowest and fastest line on sale, in Mbit/s.
    #[arg(long, value_delimiter = ',', default_value = "4,24")]
    lines: Vec<f64>,
    /// The fastest line to draw, in Mbit/s, if that is less than the fastest on sale.
    #[arg(long)]
    up_to: Option<f64>,
    /// List each download with more than this stretch.
    #[arg(long, default_value_t = f64::INFINITY)]
    list_over: f64,
    /// List each download that was silent for more seconds than this.
    #[arg(long, default_value_t = f64::INFINITY)]
    list_silent: f64,
    /// Log the rate controller's decisions. Use it with one seed.
    #[arg(long)]
    trace: bool,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Kind {
    /// A plain wire that loses 0.1%.
    Wire,
    /// Any bucket, queue or policer, batching and jitter.
    Shaped,
    /// The same, with 2 s leaves.
    SlowLeave,
    /// A shaped line whose gateway takes 16 multicast entries.
    FewEntries,
    /// A gateway with 8 groups and 2 s leaves, which loses IGMP messages.
    OldGateway,
    /// 2.5% lost in spells of 20 ms, with batching, jitter and slow joins.
    Wifi,
    /// 1% lost in bursts of 3 packets, behind a deep bucket.
    Bursts,
    /// A shaped line that multicast does not reach.
    NoMulticast,
    /// Beside another download, on a queue of 20 or 250 ms.
    Cubic,
    Bbr,
}

impl Kind {
    fn draw(self, rng: &mut SmallRng) -> LineKind {
        let mut millis =
            |choices: &[u64]| Duration::from_millis(*choices.choose(rng).unwrap_or(&0));
        let wire = LineKind { delay: millis(&[2, 5, 10, 15]), ..LineKind::default() };
        let shaped = LineKind {
            bucket: Some(millis(&[10, 20, 50, 100])),
            buffer: millis(&[20, 30, 100, 250]),
            batch: millis(&[0, 1, 4]),
            jitter: millis(&[0, 0, 2]),
            loss: 0.0005,
            ..wire.clone()
        };
        let beside = |rival, buffer| LineKind {
            rival: Some(rival),
            buffer,
            bucket: Some(Duration::from_millis(20)),
            ..wire.clone()
        };
        match self {
            Self::Wire => LineKind { loss: 0.001, ..wire },
            Self::Shaped => shaped,
            Self::SlowLeave => LineKind { leave_delay: SLOW_LEAVE, ..shaped },
            Self::FewEntries => LineKind { max_entries: Some(16), ..shaped },
            Self::OldGateway => LineKind {
                loss: 0.002,
                burst: 2.0,
                max_groups: 8,
                leave_delay: SLOW_LEAVE,
                igmp_loss: 0.02,
                ..wire
            },
            Self::Wifi => LineKind {
                loss: 0.025,
                burst_time: Some(Duration::from_millis(20)),
                bucket: Some(Duration::from_millis(20)),
                batch: Duration::from_millis(4),
                jitter: Duration::from_millis(3),
                join_delay: Duration::from_millis(100),
                ..wire
            },
            Self::Bursts => LineKind {
                loss: 0.01,
                burst: 3.0,
                bucket: Some(Duration::from_millis(100)),
                ..wire
            },
            Self::NoMulticast => LineKind { multicast: false, ..shaped },
            Self::Cubic => beside(Rival::Cubic, millis(&[20, 250])),
            Self::Bbr => beside(Rival::Bbr, millis(&[20, 250])),
        }
    }
}

struct Download {
    seed: u64,
    stretch: f64,
    unicast: f64,
    rival_share: f64,
    upstream_pps: f64,
    silence: f64,
}

fn download(options: &Options, kind: Kind, seed: u64) -> Download {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut scenario = Scenario { seed, length: options.mib << 20, ..Scenario::steady(3, 1) };
    let (slowest, fastest) = (options.lines[0] * 1e6, options.lines[1] * 1e6);
    let provider = &mut scenario.provider;
    (provider.slowest_line_bps, provider.fastest_line_bps) = (slowest as u64, fastest as u64);
    (provider.backbone_bps, provider.narrowest_link_bps) =
        (100 * fastest as u64, 100 * fastest as u64);
    let rate = rng.random_range(slowest..=options.up_to.map_or(fastest, |mbps| mbps * 1e6));
    let console = &mut scenario.customers[0];
    (console.rate_bps, console.line) = (rate as u64, kind.draw(&mut rng));
    // A rival starts with the run, so that it has the line to itself at first.
    console.arrives += Duration::from_secs(5);
    tracing::debug!(?console);
    let outcome =
        run(&scenario, false).unwrap_or_else(|breach| panic!("{kind:?}, seed {seed}: {breach}"));
    let length = scenario.length as f64;
    Download {
        seed,
        stretch: outcome.took[0]
            .map_or(f64::INFINITY, |took| took.as_secs_f64() * rate / 8.0 / length),
        unicast: outcome.lines[0].unicast_bytes as f64 / length,
        silence: outcome.longest_silence.as_secs_f64(),
        rival_share: outcome.lines[0].rival_share,
        upstream_pps: outcome.lines[0].upstream_packets as f64
            / outcome.took[0].unwrap_or(outcome.lasted).as_secs_f64(),
    }
}

fn row(options: &Options, kind: Kind) -> String {
    let (next, end) = (AtomicU64::new(options.first_seed), options.first_seed + options.seeds);
    let work = || -> Vec<_> {
        let seeds = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        seeds.take_while(|seed| *seed < end).map(|seed| download(options, kind, seed)).collect()
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let mut all: Vec<_> = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        workers
            .into_iter()
            .flat_map(|worker| worker.join().expect("a promise was broken"))
            .collect()
    });
    let mean = |figure: fn(&Download) -> f64| {
        100.0 * all.iter().map(figure).sum::<f64>() / all.len() as f64
    };
    let (unicast, rival) = (mean(|one| one.unicast), mean(|one| one.rival_share));
    let upstream = mean(|one| one.upstream_pps) / 100.0;
    all.sort_by(|a, b| a.unicast.total_cmp(&b.unicast));
    let most = all.last().map_or((0.0, 0), |one| (100.0 * one.unicast, one.seed));
    all.sort_by(|a, b| a.stretch.total_cmp(&b.stretch));
    for Download { seed, stretch, silence, .. } in &all {
        if *stretch > options.list_over || *silence > options.list_silent {
            eprintln!("{kind:?}, seed {seed}: stretch {stretch:.3}, silent for {silence:.1} s");
        }
    }
    let [p50, p90, worst] = [50, 90, 100].map(|rank| &all[(all.len() * rank).div_ceil(100) - 1]);
    format!(
        "| {kind:?} | {:.3} | {:.3} | {:.3} (seed {}) | {unicast:.2}% | {:.2}% (seed {}) | {rival:.0}% | {upstream:.2} |",
        p50.stretch, p90.stretch, worst.stretch, worst.seed, most.0, most.1
    )
}

fn main() {
    let options = Options::parse();
    if options.trace {
        tracing_subscriber::fmt()
            .without_time()
            .with_target(false)
            .with_max_level(tracing::Level::DEBUG)
            .init();
    }
    println!(
        "| Home | Stretch, p50 | p90 | Worst | Unicast, mean | Most | Rival's share | Packets up a second |"
    );
    for kind in if options.kinds.is_empty() { Kind::value_variants() } else { &options.kinds } {
        println!("{}", row(&options, *kind));
    }
}
