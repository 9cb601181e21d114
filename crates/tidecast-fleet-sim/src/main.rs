//! Sweeps seeds of the fleet's simulation.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::sync::Mutex;
use std::time::Instant;

use clap::Parser;
use tidecast_fleet_sim::{Mix, Tally, run};
use tracing::Level;

/// Plays seeded faults on the fleet's real state machine, and checks its promises.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// How many to run at once. The default is one for each core.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Print each fault and what the edges log. Twice, also each message.
    #[arg(long, action = clap::ArgAction::Count)]
    trace: u8,
}

fn main() -> ExitCode {
    let Arguments { seed, seeds, threads, trace } = Arguments::parse();
    if trace > 0 {
        let level = if trace > 1 { Level::TRACE } else { Level::INFO };
        tracing_subscriber::fmt().without_time().with_target(false).with_max_level(level).init();
    }
    let (began, remaining) = (Instant::now(), Mutex::new(seed..seed.saturating_add(seeds)));
    let results = Mutex::new((Tally::default(), 0));
    let work = || {
        for seed in std::iter::from_fn(|| remaining.lock().unwrap().next()) {
            match run(seed, &Mix::of(seed), None) {
                Ok(tally) => results.lock().unwrap().0 += tally,
                Err(breach) => {
                    println!("seed {seed}: {breach}");
                    results.lock().unwrap().1 += 1;
                }
            }
        }
    };
    let threads = threads.or(std::thread::available_parallelism().ok()).map_or(1, usize::from);
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let (tally, failed) = results.into_inner().unwrap();
    println!("{failed} of {seeds} seeds failed in {:.0?}: {tally:?}", began.elapsed());
    ExitCode::from(u8::from(failed > 0))
}
