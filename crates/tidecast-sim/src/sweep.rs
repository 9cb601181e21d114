//! Runs many seeds, and says how to replay those that fail.

use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::Mutex;
use std::time::Duration;

use crate::{Breach, Outcome, Scenario, run};

/// Hostile members may slow the honest crowd by this factor, and this much more for each console.
const CROWD_COST: (f64, Duration) = (1.15, Duration::from_secs(1));
/// The same, for the one that they slow most.
const WORST_COST: (f64, Duration) = (1.5, Duration::from_secs(3));
/// Arriving a tick later redraws a console's luck, and that alone can halve or double its time. So
/// each side of the comparison is run with all arrivals put off by each of these.
const DELAYS: [Duration; 3] = [Duration::ZERO, Duration::from_millis(5), Duration::from_millis(10)];

/// What a seed is run under.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Trial {
    /// Random faults and limits, and sometimes hostile members too.
    Faults,
    /// The same, with 24 edges and fast lines. A seed takes seconds.
    Large,
    /// Hostile members, whose cost is judged against the same seed without them.
    Hostile,
}

impl Trial {
    /// Runs one seed.
    pub fn run(self, seed: u64, trace: bool) -> Result<Outcome, Breach> {
        match self {
            Self::Faults => run(&Scenario::calm(seed).with_faults(), trace),
            Self::Large => run(&Scenario::large(seed).with_faults(), trace),
            Self::Hostile => {
                let calm = Scenario::calm(seed);
                let without = median_run(&calm, false)?;
                let with = median_run(&calm.with_hostile_members(), trace)?;
                with.costs_little_more_than(&without).map(|()| with)
            }
        }
    }
}

/// The scenario's outcome, with each console's median time over the [`DELAYS`].
fn median_run(scenario: &Scenario, trace: bool) -> Result<Outcome, Breach> {
    let delayed = |delay: Duration| {
        let mut scenario = scenario.clone();
        scenario.customers.iter_mut().for_each(|customer| customer.arrives += delay);
        run(&scenario, trace)
    };
    let mut runs = DELAYS.into_iter().map(delayed).collect::<Result<Vec<_>, _>>()?;
    let median = |console: usize| {
        let mut times: Vec<_> = runs.iter().map(|run| run.took[console]).collect();
        times.sort_unstable();
        times[times.len() / 2]
    };
    let took = (0..scenario.customers.len()).map(median).collect();
    Ok(Outcome { took, ..runs.swap_remove(0) })
}

impl Outcome {
    /// Checks that the honest consoles took hardly longer in this run than in `without`.
    pub fn costs_little_more_than(&self, without: &Self) -> Result<(), Breach> {
        let within = |who: String, (factor, slack): (f64, Duration), with, without: Duration| {
            let little = with <= without.mul_f64(factor) + slack;
            little.then_some(()).ok_or(Breach::HostileCost { who, with, without })
        };
        for (console, pair) in self.took.iter().zip(&without.took).enumerate() {
            if let (Some(with), Some(without)) = pair {
                within(format!("console {console}"), WORST_COST, *with, *without)?;
            }
        }
        let mean = |run: &Self| run.took.iter().flatten().sum::<Duration>() / run.took.len() as u32;
        within("the mean console".into(), CROWD_COST, mean(self), mean(without))
    }
}

/// Returns the outcomes of the seeds that passed, and a line for each that did not.
pub fn sweep(
    trial: Trial,
    seeds: Range<u64>,
    threads: usize,
    trace: bool,
) -> (Vec<Outcome>, Vec<String>) {
    let seeds = Mutex::new(seeds);
    let work = || -> Vec<_> {
        let next = || seeds.lock().expect("no one panics while holding it").next();
        std::iter::from_fn(next)
            .map(|seed| {
                (seed, catch_unwind(|| trial.run(seed, trace)).unwrap_or(Err(Breach::Panic)))
            })
            .collect()
    };
    let mut results: Vec<_> = std::thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        workers.into_iter().flat_map(|worker| worker.join().expect("panics are caught")).collect()
    });
    results.sort_by_key(|(seed, _)| *seed);
    let (mut outcomes, mut failures) = (Vec::new(), Vec::new());
    let name = format!("{trial:?}").to_lowercase();
    for (seed, result) in results {
        match result {
            Ok(outcome) => outcomes.push(outcome),
            Err(breach) => failures.push(format!(
                "cargo run -p tidecast-sim -- {name} --trace --seed {seed} # {breach}"
            )),
        }
    }
    (outcomes, failures)
}
