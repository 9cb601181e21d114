//! Crowds that lose their edges, their links or their packets, on the virtual clock. These are the
//! cases that the rules for retries, keys and overload have to earn their place in.
//!
//!     cargo run --release -p tidecast-sim --example crowds -- [--help]

use std::time::Duration;

use clap::{Parser, ValueEnum};
use tidecast_fabric::Change;
use tidecast_sim::{Customer, Disk, Fault, Mode, Outcome, Scenario, Trouble, in_parallel, run};

/// Prints a row for each case, over all its seeds.
#[derive(Parser)]
struct Options {
    /// The default is all of them.
    #[arg(value_enum)]
    cases: Vec<Case>,
    /// Runs of each case.
    #[arg(long, default_value_t = 3)]
    seeds: u64,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Print what was offered to the shared link in each second.
    #[arg(long)]
    seconds: bool,
    /// Print every fault, message and event. Use it with one run.
    #[arg(long)]
    trace: bool,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Case {
    /// The shared link falls to 1 kbit/s for each console, and leaves take 2 s
    Collapse,
    /// The same, with nobody on a channel
    CollapseUnicast,
    /// An edge dies as the shared link begins to lose 60% each way
    DeathUnderLoss,
    /// An edge dies, and every line loses a third in bursts of 4
    DeathOnBadLines,
    /// Lines lose 8% in bursts of 30, and half have no multicast
    LongBursts,
    /// The only edge is down for 25 s, and lines lose a tenth
    Restart,
    /// All but one of 24 edges die
    LastEdge,
    /// Two edges of five die, and uplinks take a third of a second for a large packet
    Keys,
    /// A full link is cut for 15 s
    Outage,
    /// The edges hear a fifth of what consoles send
    Choked,
    /// The edges are so short of CPU that they drop 60% of it
    Swamped,
    /// The fleet has room for a quarter of the crowd
    Full,
    /// A crowd arrives at once on a narrow link, and a fifth of it has no multicast
    Stampede,
    /// Choked, and then one edge of three dies
    ChokedDeath,
    /// The disk of one edge hangs, and nobody is on a channel
    HungDisk,
    /// Full, with one edge of three dead and lines that lose a tenth
    FullOnBadLines,
    /// A title of 1 MB, on lines of 80 Mbit/s
    SmallTitle,
}

impl Case {
    fn scenario(self, seed: u64) -> Scenario {
        let kill = |edges: &[usize]| Trouble::KillEdges(edges.to_vec(), Disk::Kept);
        let link = Trouble::Backbone;
        let mut crowd = match self {
            Self::Collapse => Crowd::new(3, 100, (2000, 4000), 16),
            Self::CollapseUnicast => Crowd::new(3, 100, (2000, 4000), 3),
            Self::DeathUnderLoss | Self::DeathOnBadLines => Crowd::new(3, 120, (1000, 2000), 20),
            Self::LongBursts => Crowd::new(3, 40, (1000, 2000), 30),
            Self::Restart => Crowd::new(1, 60, (1000, 2000), 16),
            Self::LastEdge => Crowd::new(24, 20, (1000, 2000), 20),
            Self::Keys => Crowd::new(5, 120, (300, 500), 40),
            Self::Outage | Self::Stampede => Crowd::new(2, 160, (400, 400), 50),
            Self::Choked | Self::Swamped => Crowd::new(2, 100, (400, 400), 70),
            Self::ChokedDeath => Crowd::new(3, 100, (400, 400), 50),
            Self::Full => Crowd::new(2, 64, (400, 400), 25),
            Self::FullOnBadLines => Crowd::new(3, 64, (400, 400), 15),
            Self::HungDisk => Crowd::new(3, 18, (1000, 2000), 20),
            Self::SmallTitle => Crowd::new(3, 20, (80_000, 80_000), 1),
        };
        // Troubles begin at every point of a key epoch.
        let at = 12 + seed * 3 % 10;
        match self {
            Self::Collapse | Self::CollapseUnicast => {
                crowd.link(20_000).fault(at, 30, link(Change::Rate { factor: 0.005 }));
                crowd.0.backbone_buffer = Duration::from_millis(200);
                crowd.every(1, |customer| {
                    customer.line.leave_delay = Duration::from_secs(2);
                    customer.multicast = matches!(self, Self::Collapse);
                })
            }
            Self::DeathUnderLoss => {
                let loss = link(Change::Loss { loss: 0.6, burst: None });
                crowd.fault(at, 60, kill(&[0])).fault(at, 15, loss)
            }
            Self::DeathOnBadLines => crowd.losing(0.33, 4.0).fault(at, 60, kill(&[0])),
            Self::LongBursts => crowd.losing(0.08, 30.0).without_multicast(2),
            Self::Restart => crowd.losing(0.1, 4.0).without_multicast(2).fault(at, 25, kill(&[0])),
            Self::LastEdge => crowd.fault(at, 60, kill(&Vec::from_iter(1..24))),
            Self::Keys => crowd.fault(at, 60, kill(&[1, 3])),
            Self::Outage => crowd.link(2400).fault(at + 10, 15, link(Change::Cut)),
            Self::Choked => crowd.fault(at, 40, Trouble::ThrottleEdges(2)),
            Self::Swamped => crowd.without_multicast(10).fault(at, 40, Trouble::SwampEdges(0.6)),
            Self::Full => crowd.places(8),
            Self::FullOnBadLines => crowd.places(8).losing(0.1, 4.0).fault(at, 90, kill(&[0])),
            Self::ChokedDeath => {
                crowd.fault(at, 15, Trouble::ThrottleEdges(2)).fault(at + 12, 60, kill(&[0]))
            }
            Self::HungDisk => {
                let hung = Trouble::SlowDisk(0, Duration::from_secs(100));
                crowd.without_multicast(1).fault(at, 100, hung)
            }
            Self::SmallTitle => {
                crowd.0.length = 1_000_000;
                crowd.link(1_000_000).without_multicast(1)
            }
            Self::Stampede => {
                crowd.link(4000).without_multicast(5).every(1, |customer| customer.arrives /= 10)
            }
        };
        Scenario { seed, ..crowd.0 }
    }
}

struct Crowd(Scenario);

impl Crowd {
    /// They arrive within 10 s, on lines of so many kbit/s. The fastest needs `seconds`.
    fn new(edges: usize, consoles: u64, (slowest, fastest): (u64, u64), seconds: u64) -> Self {
        let mut scenario = Scenario::steady(edges, consoles);
        scenario.mode = Mode::Measured { until: Duration::from_secs(400) };
        (scenario.symmetric, scenario.length) = (true, seconds * fastest * 125);
        scenario.provider.slowest_line_bps = 1000 * slowest;
        scenario.provider.fastest_line_bps = 1000 * fastest;
        for (nth, customer) in (0..).zip(&mut scenario.customers) {
            customer.arrives = Duration::from_millis(1000 + 10_000 * nth / consoles);
            customer.rate_bps = 1000 * slowest + (fastest - slowest) * (nth * 373 % 1000);
            customer.line.loss = 0.001;
        }
        Self(scenario)
    }

    fn link(&mut self, kbit: u64) -> &mut Self {
        let provider = &mut self.0.provider;
        (provider.backbone_bps, provider.narrowest_link_bps) = (1000 * kbit, 1000 * kbit);
        self
    }

    fn places(&mut self, on_each_edge: u64) -> &mut Self {
        self.0.limits.connections = on_each_edge;
        self
    }

    fn fault(&mut self, at: u64, lasts: u64, trouble: Trouble) -> &mut Self {
        let [at, lasts] = [at, lasts].map(Duration::from_secs);
        self.0.faults.push(Fault { at, lasts, trouble });
        self
    }

    fn every(&mut self, nth: usize, change: impl Fn(&mut Customer)) -> &mut Self {
        self.0.customers.iter_mut().step_by(nth).for_each(change);
        self
    }

    fn losing(&mut self, loss: f64, burst: f64) -> &mut Self {
        self.every(1, |customer| (customer.line.loss, customer.line.burst) = (loss, burst))
    }

    fn without_multicast(&mut self, nth: usize) -> &mut Self {
        self.every(nth, |customer| customer.multicast = false)
    }
}

fn row(case: Case, runs: &[(Scenario, Outcome)]) -> String {
    let (mut stretches, mut unicast, mut upstream, mut peak) = (Vec::new(), 0.0, 0.0, 0.0);
    for (scenario, outcome) in runs {
        let (length, consoles) = (scenario.length as f64, scenario.customers.len() as f64);
        stretches.extend(outcome.took.iter().zip(&scenario.customers).map(|(took, customer)| {
            took.map_or(f64::INFINITY, |took| took.as_secs_f64()) * customer.rate_bps as f64
                / (8.0 * length)
        }));
        let bytes = outcome.lines.iter().map(|line| line.unicast_bytes as f64);
        unicast += bytes.sum::<f64>() / length / consoles;
        let packets = outcome.traffic.iter().map(|second| second.upstream_packets() as f64);
        upstream += packets.clone().sum::<f64>() / consoles;
        peak += packets.skip(12).fold(0.0, f64::max) / consoles;
    }
    stretches.sort_by(f64::total_cmp);
    let [median, p99] = [50, 99].map(|rank| stretches[(stretches.len() * rank).div_ceil(100) - 1]);
    let [unicast, upstream, peak] = [unicast, upstream, peak].map(|sum| sum / runs.len() as f64);
    let outcomes = runs.iter().map(|(_, outcome)| outcome);
    let silence = outcomes.clone().map(|outcome| outcome.longest_silence).max().unwrap_or_default();
    let keyless: usize = outcomes.clone().map(|outcome| outcome.missed_a_key.len()).sum();
    let broken = outcomes.filter(|outcome| !outcome.breaches.is_empty()).count();
    format!(
        "| {:16} | {median:.3}, {p99:.3} | {:6.2} | {upstream:5.0}, {peak:5.2} | {keyless:3} | {:4.1} | {broken} |",
        format!("{case:?}"),
        100.0 * unicast,
        silence.as_secs_f64(),
    )
}

fn main() {
    let Options { cases, seeds, first_seed, seconds, trace } = Options::parse();
    let cases = if cases.is_empty() { Case::value_variants() } else { &cases };
    let seeds = first_seed..first_seed + seeds.max(1);
    let jobs = cases.iter().flat_map(|case| seeds.clone().map(|seed| case.scenario(seed)));
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let runs = in_parallel(&Vec::from_iter(jobs), threads, |scenario| {
        (scenario.clone(), run(scenario, trace).expect("a measured run goes on after a breach"))
    });
    println!(
        "| Case | Stretch: median, p99 | Unicast % | A console's packets: in all, in the worst second \
         | Left for want of a key | Silence s | Runs with a breach |\n|---|---|---|---|---|---|---|"
    );
    for (case, runs) in cases.iter().zip(runs.chunks(seeds.count())) {
        println!("{}", row(*case, runs));
        for (scenario, outcome) in runs.iter().filter(|_| seconds || trace) {
            outcome.breaches.iter().for_each(|it| println!("seed {}: {it}", scenario.seed));
            for (nth, second) in outcome.traffic.iter().enumerate() {
                let down =
                    second.down.iter().map(|(cause, it)| (cause, it.packets, it.bytes / 125));
                println!("{nth} s: packets and kbit {:?}", Vec::from_iter(down));
            }
        }
    }
}
