//! Measures channel plans and the console's planner in a block-level model.
//!
//!     cargo run --release -p tidecast-receiver --example plan_model -- [--help]

mod world;

use std::time::Instant;

use clap::Parser;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidecast_sender::plan::{self, Limits, Plan, Shape};
use tidecast_wire::catalogue::{Provider, Stripe};
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::UnicastPrice;
use world::{Home, Outcome, Title, Trouble};

const MIB: u64 = 1 << 20;

/// Name, object bytes, then the slowest line, fastest line and narrowest link in Mbit/s.
const NETWORKS: [(&str, u64, f64, f64, f64); 19] = [
    ("256M 9-60", 256 * MIB, 9.0, 60.0, 1200.0),
    ("48G 700-1000", 48_000_000_000, 700.0, 1000.0, 14_000.0),
    ("48G 25-1000", 48_000_000_000, 25.0, 1000.0, 100_000.0),
    ("32M 2-4", 32 * MIB, 2.0, 4.0, 100.0),
    ("16M 0.5-0.8", 16 * MIB, 0.5, 0.8, 500.0),
    ("24M 10-16", 24 * MIB, 10.0, 16.0, 200.0),
    ("128M 3-60", 128 * MIB, 3.0, 60.0, 1200.0),
    ("4M 5-50", 4 * MIB, 5.0, 50.0, 1000.0),
    ("256M 9-60 x4", 256 * MIB, 9.0, 60.0, 320.0),
    ("256M 9-60 x2", 256 * MIB, 9.0, 60.0, 160.0),
    ("64M 10-16 x3", 64 * MIB, 10.0, 16.0, 64.0),
    ("64M 8-24", 64 * MIB, 8.0, 24.0, 900.0),
    ("16M 8-24", 16 * MIB, 8.0, 24.0, 900.0),
    ("64M 6-20 x2", 64 * MIB, 6.0, 20.0, 60.0),
    ("192M 25-200", 192 * MIB, 25.0, 200.0, 100_000.0),
    ("192M 25-1000", 192 * MIB, 25.0, 1000.0, 100_000.0),
    ("2G 25-1000", 2048 * MIB, 25.0, 1000.0, 100_000.0),
    ("192M 4-24", 192 * MIB, 4.0, 24.0, 2000.0),
    ("10M 0.3-0.5", 10 * MIB, 0.3, 0.5, 2000.0),
];

/// Name, groups (0: a mix of 8, 16 and 25), leave delay and trouble.
const HOMES: [(&str, usize, f64, Trouble); 13] = [
    ("plain", 0, 0.02, Trouble::None),
    ("4 groups", 4, 0.02, Trouble::None),
    ("slow leave", 0, 2.0, Trouble::None),
    ("4, slow leave", 4, 2.0, Trouble::None),
    ("failover", 0, 0.02, Trouble::Failover),
    ("pause", 0, 0.02, Trouble::Pause),
    ("kill", 0, 0.02, Trouble::Kill),
    ("blackout", 0, 0.02, Trouble::Blackout),
    ("halving", 0, 0.02, Trouble::Slowing(0.5)),
    ("5 groups", 5, 0.02, Trouble::None),
    ("8, slow leave", 8, 2.0, Trouble::None),
    ("4% less", 0, 0.02, Trouble::Slowing(0.96)),
    ("4% less, slow", 8, 2.0, Trouble::Slowing(0.96)),
];

/// Prints p50/p99/worst of time over the wire-rate ideal, for each network and kind of home.
#[derive(Parser)]
struct Options {
    /// Consoles behind each figure.
    #[arg(long, default_value_t = 300)]
    consoles: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Only these rows, counted from 0.
    #[arg(long, value_delimiter = ',')]
    networks: Vec<usize>,
    /// Only these columns, counted from 0.
    #[arg(long, value_delimiter = ',')]
    homes: Vec<usize>,
    /// The slowest and fastest line to draw, in Mbit/s, in place of those on sale.
    #[arg(long, value_delimiter = ',')]
    lines: Vec<f64>,
    /// The packet loss that parity is sized for. The model itself loses no single packets.
    #[arg(long, default_value_t = 0.0)]
    loss: f64,
    /// Measure against the bare bytes, so that headers, proofs and parity count too.
    #[arg(long)]
    bare: bool,
    /// Leave no spare unicast for last blocks, as in a crowd that is large for its links.
    #[arg(long)]
    dear: bool,
    /// Name the line of the worst console.
    #[arg(long)]
    worst: bool,
    /// The operator's limit on channels.
    #[arg(long)]
    channels: Option<u32>,
    /// Close tiers until the rest take at most this many fastest lines. Tier 0 stays.
    #[arg(long)]
    open: Option<f64>,
    /// One whole-object carousel for each line speed, in place of the derived plan.
    #[arg(long)]
    ladder: bool,
    /// A shape of this many segments, in place of the derived plan.
    #[arg(long)]
    segments: Option<usize>,
    /// That shape's taper.
    #[arg(long, default_value_t = 40.0)]
    taper: f64,
    /// That shape's fastest channel, as a share of the fastest line.
    #[arg(long, default_value_t = 0.42)]
    top: f64,
    /// That shape's block size.
    #[arg(long)]
    block_log2: Option<u8>,
}

impl Options {
    fn plan(&self, length: u64, provider: &Provider) -> Option<Plan> {
        let limits = Limits::new(length, provider, self.channels);
        let block_log2 = self.block_log2.unwrap_or(limits.block_log2());
        match self.segments {
            Some(segments) => {
                Shape { block_log2, segments, taper: self.taper, top: self.top }.plan(&limits)
            }
            None if self.ladder => Some(limits.ladder()),
            None => Some(plan::derive(length, provider, self.channels)),
        }
    }

    fn crowd(
        &self,
        title: &Title,
        fastest: f64,
        (_, groups, leave_delay, trouble): (&str, usize, f64, Trouble),
    ) -> Vec<Outcome> {
        let console = |index: u64| {
            let mut rng = SmallRng::seed_from_u64(self.seed << 32 | index);
            let (least, most) = match self.lines[..] {
                [least, most] => (least * 1e6, most * 1e6),
                _ => (title.slowest_line, fastest),
            };
            let line = least * (most / least).powf(rng.random());
            let groups = if groups == 0 { [8, 16, 25][rng.random_range(0..3)] } else { groups };
            world::download(title, Home { line, groups, leave_delay, trouble }, rng.random())
        };
        (0..self.consoles).map(console).collect()
    }

    fn row(&self, (name, length, slowest, fastest, link): (&str, u64, f64, f64, f64)) -> String {
        let bps = |mbit: f64| (mbit * 1e6) as u64;
        let provider = Provider {
            slowest_line_bps: bps(slowest),
            fastest_line_bps: bps(fastest),
            backbone_bps: bps(link),
            narrowest_link_bps: bps(link),
        };
        let started = Instant::now();
        let Some(mut plan) = self.plan(length, &provider) else {
            return format!("| {name} | no such plan |");
        };
        let layout = Layout::new(ObjectId([0; 32]), length, plan.block_log2)
            .expect("plans have valid block sizes");
        let lines = |stripes: &[Stripe]| {
            stripes.iter().map(|stripe| stripe.rate_bps as f64).sum::<f64>() / (fastest * 1e6)
        };
        while self.open.is_some_and(|open| lines(&plan.stripes) > open)
            && let Some(top) = plan.stripes.iter().map(|s| s.tier).max().filter(|top| *top > 0)
        {
            plan.stripes.retain(|stripe| stripe.tier < top);
        }
        let rate = lines(&plan.stripes);
        let segments = plan.stripes.iter().filter(|stripe| stripe.tier == 0).count();
        let (channels, block, took) =
            (plan.stripes.len(), layout.block_size() >> 10, started.elapsed().as_millis());
        let mut row =
            format!("| {name:12} | {segments:2}/{channels:3} {rate:4.1}x {block:3}K {took:3} ms |");
        let title = Title {
            layout,
            stripes: plan.stripes,
            parity: parity(&layout, self.loss),
            unicast: if self.dear { UnicastPrice::Dear } else { UnicastPrice::Usual },
            slowest_line: slowest * 1e6,
        };

        let overhead = if self.bare { title.wire_bits() / (8 * length) as f64 } else { 1.0 };
        let (mut all, started) = (Vec::new(), Instant::now());
        for home in selected(&HOMES, &self.homes) {
            let mut crowd = self.crowd(&title, fastest * 1e6, home);
            crowd.sort_by(|a, b| a.stretch.total_cmp(&b.stretch));
            let [p50, p99, worst] = [50, 99, 100]
                .map(|rank| crowd[(crowd.len() * rank).div_ceil(100) - 1].stretch * overhead);
            row += &format!(" {p50:.3} {p99:.3} {worst:.2} |");
            if self.worst {
                row += &format!(" at {:.1} Mbit/s |", crowd[crowd.len() - 1].line / 1e6);
            }
            assert!(
                home.1 == 0 || crowd.iter().all(|outcome| outcome.groups <= home.1),
                "too many groups"
            );
            all.extend(crowd);
        }
        let mean =
            |figure: fn(&Outcome) -> f64| all.iter().map(figure).sum::<f64>() / all.len() as f64;
        let most = |figure: fn(&Outcome) -> f64| all.iter().map(figure).fold(0.0, f64::max);
        row + &format!(
            " {:.0} joins, {:.0} decisions, {:.1} ms, unicast {:.2}%, overflow {:.2} s, silence {:.1} s |",
            mean(|outcome| outcome.joins.into()),
            mean(|outcome| outcome.decisions.into()),
            started.elapsed().as_secs_f64() * 1e3 / all.len() as f64,
            mean(|outcome| outcome.unicast * 100.0),
            most(|outcome| outcome.overflow),
            most(|outcome| outcome.silence),
        )
    }
}

/// The fewest parity symbols that leave under 0.02% of symbols to repair, at independent loss.
fn parity(layout: &Layout, loss: f64) -> u8 {
    let symbols = layout.source_symbols(0) as f64;
    let short = |parity: u8| {
        let mean = (symbols + f64::from(parity)) * loss;
        let chance =
            |lost: u8| (1..=lost).fold((-mean).exp(), |chance, n| chance * mean / f64::from(n));
        (parity..100).map(|lost| f64::from(lost - parity) * chance(lost)).sum::<f64>()
    };
    (0..50).find(|&parity| short(parity) / symbols < 0.0002).unwrap_or(50)
}

fn selected<T: Copy>(all: &[T], indices: &[usize]) -> Vec<T> {
    (0..all.len())
        .filter(|index| indices.is_empty() || indices.contains(index))
        .map(|index| all[index])
        .collect()
}

fn main() {
    let options = &Options::parse();
    let homes: String =
        selected(&HOMES, &options.homes).iter().map(|home| format!(" {:16} |", home.0)).collect();
    println!("| network      | segments/channels, and plan |{homes} means, then worst cases |");
    std::thread::scope(|scope| {
        let networks = selected(&NETWORKS, &options.networks).into_iter();
        let rows: Vec<_> =
            networks.map(|network| scope.spawn(move || options.row(network))).collect();
        rows.into_iter().for_each(|row| println!("{}", row.join().expect("the model panicked")));
    });
}
