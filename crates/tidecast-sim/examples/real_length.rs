//! Whole 48 GB downloads on homes and links that change, on the virtual clock.
//!
//!     cargo run --release -p tidecast-sim --example real_length -- [--help]

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};
use tidecast_sim::bench::{Case, Figures, HEADING, Size, play, row, vocabulary};
use tidecast_sim::in_parallel;

const SUITES: [(&str, &str); 3] = [
    ("homes", "calm pauses killed steps wander wifi old steps+wifi steps+old cubic bbr"),
    (
        "hard",
        "dips lossy bad-wifi steps+bloated steps+shallow policed steps+policed capped \
         cubic+stays bbr+stays reno+stays steps+line=25-100 steps+few-entries steps+lossy-igmp",
    ),
    (
        "crowds",
        "consoles=20+link=2500 consoles=20+link=1200 consoles=20+link=600 \
         swing+consoles=20+link=1200 swing+consoles=60+link=1200 deep+consoles=20+link=1200 \
         collapse+consoles=20+link=1200 swing+old+consoles=20+link=1200 \
         swing+steps+consoles=20+link=1200+edges=5 swing+consoles=21+link=2500+titles=3+edges=3",
    ),
];

/// Prints stretch, unicast and what others on the line and link suffer, for each case.
#[derive(Parser)]
struct Options {
    /// Suites or cases. A case is words and settings joined by `+`, such as `steps+wifi+line=300`.
    #[arg(default_value = "homes")]
    cases: Vec<String>,
    /// Runs of each case.
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u64).range(1..))]
    seeds: u64,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// What bytes and rates are divided by. Time is not scaled, so neither is control traffic.
    #[arg(long, default_value_t = 10.0)]
    scale: f64,
    /// The title's length in GB, before scaling.
    #[arg(long, default_value_t = 48.0)]
    gb: f64,
    /// The GB that a console decodes and verifies in a second.
    #[arg(long, default_value_t = 2.0)]
    decode: f64,
    /// How many runs to play at once. The default is one for each core.
    #[arg(long)]
    threads: Option<std::num::NonZero<usize>>,
    /// List each download too.
    #[arg(long)]
    each: bool,
    /// Print the product's debug log. Use it with one run.
    #[arg(long)]
    log: bool,
    /// Print the scenario, and every fault, message and event. Use it with one run.
    #[arg(long)]
    trace: bool,
}

fn main() -> ExitCode {
    let suites = SUITES.map(|(name, cases)| format!("  {name:18}{cases}\n")).concat();
    let mut command = Options::command().after_help(format!("{}\nSuites:\n{suites}", vocabulary()));
    let options =
        Options::from_arg_matches(&command.get_matches_mut()).unwrap_or_else(|e| e.exit());
    if options.log {
        let log = tracing_subscriber::fmt().without_time().with_target(false);
        log.with_max_level(tracing::Level::TRACE).init();
    }
    let names = options.cases.iter().flat_map(|name| {
        SUITES.iter().find(|suite| suite.0 == name).map_or(&**name, |suite| suite.1).split(' ')
    });
    let cases: Vec<Case> = (names.map(str::parse).collect::<Result<_, _>>())
        .unwrap_or_else(|why| command.error(clap::error::ErrorKind::InvalidValue, why).exit());
    let size =
        Size { bytes: options.gb * 1e9, scale: options.scale, decode_rate: options.decode * 1e9 };
    let seeds = options.first_seed..options.first_seed + options.seeds;
    let jobs: Vec<_> =
        cases.iter().flat_map(|case| seeds.clone().map(move |s| (case, s))).collect();
    let threads =
        options.threads.or(std::thread::available_parallelism().ok()).map_or(1, usize::from);
    let runs = in_parallel(&jobs, threads, |(case, seed)| play(case, size, *seed, options.trace));

    println!("{HEADING}");
    for (case, runs) in cases.iter().zip(runs.chunks(options.seeds as usize)) {
        println!("{}", row(case, runs));
    }
    for ((case, seed), run) in jobs.iter().zip(&runs) {
        let Figures { downloads, breaches, short_decodes, unicast_bytes, .. } = run;
        if options.each {
            println!("{case}, seed {seed}: bytes from edges for each console: {unicast_bytes:?}");
        }
        breaches.iter().for_each(|breach| println!("{case}, seed {seed}: {breach}"));
        for download in downloads.iter().filter(|_| options.each) {
            println!(
                "{case}, seed {seed}: {download:.3?}, {short_decodes} short decodes in the run"
            );
        }
    }
    if runs.iter().all(|run| run.breaches.is_empty()) {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}
