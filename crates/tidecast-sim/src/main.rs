//! Runs a range of seeds, or replays one.

use std::num::NonZero;
use std::process::ExitCode;

use clap::Parser;
use tidecast_sim::{Trial, sweep};

/// Runs Tidecast's state machines under seeded faults, and checks the five promises.
#[derive(Parser)]
struct Arguments {
    /// What to run each seed under.
    #[arg(value_enum)]
    trial: Trial,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// How many to run at once. The default is one for each core.
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Print the scenario, and every fault, message and event, with the product's debug log.
    #[arg(long, conflicts_with = "count")]
    trace: bool,
}

fn main() -> ExitCode {
    let Arguments { trial, seed, count, threads, trace } = Arguments::parse();
    if trace {
        let log = tracing_subscriber::fmt().without_time().with_target(false);
        log.with_max_level(tracing::Level::TRACE).init();
    }
    let threads = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let (outcomes, failures) = sweep(trial, seed..seed.saturating_add(count), threads, trace);
    failures.iter().for_each(|failure| println!("{failure}"));
    let seconds: u64 = outcomes.iter().map(|outcome| outcome.lasted.as_secs()).sum();
    println!("{} passed in {seconds} simulated seconds, {} failed", outcomes.len(), failures.len());
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
