//! Runs many seeds, and says how to replay those that fail.

use std::ops::Range;
use std::panic::catch_unwind;
use std::time::Duration;

use clap::ValueEnum;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidecast_wire::catalogue::EPOCH_LENGTH;

use crate::{Breach, Meddling, Outcome, Scenario, Victim, in_parallel, run};

/// Hostile members may slow the honest crowd by this factor, and this much more for each console.
const CROWD_COST: (f64, Duration) = (1.15, Duration::from_secs(1));
/// The same, for the one that they slow most.
const WORST_COST: (f64, Duration) = (1.5, Duration::from_secs(3));
/// Arriving a tick later redraws a console's luck, and that alone can halve or double its time. So
/// each side of the comparison is run with all arrivals put off by each of these.
const DELAYS: [Duration; 3] = [Duration::ZERO, Duration::from_millis(5), Duration::from_millis(10)];

/// The bytes from which a meddler takes its choices.
const TAPE: usize = 4096;

/// What a seed is run under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Trial {
    /// Random faults and limits, and sometimes hostile members too.
    Faults,
    /// The same, begun at any time in a key epoch.
    Phases,
    /// The same as `faults`, with 24 edges and fast lines. A seed takes seconds.
    Large,
    /// The same as `faults`, with wanted ranges, tokens and wrong maps.
    Mixed,
    /// Releases, turns, homes that block UDP, changes of address and lost titles.
    Waits,
    /// Large blocks on small shares of a link, where consoles must keep what they are sent.
    Thin,
    /// Troubles in the middle of a long download, after which every console must have its share again.
    Recovery,
    /// Edges that die just as lines begin to lose a third of their packets. A few seeds in a hundred fail.
    Deaths,
    /// A crowd whose shared link all but fails. A seed takes seconds.
    Collapse,
    /// A restore that loses a publish while one edge runs on.
    LostTail,
    /// Hostile members, whose cost is judged against the same seed without them.
    Hostile,
    /// A console whose edge and channels send extreme values.
    OddEdge,
    /// Edges with a console that does.
    OddConsole,
}

impl Trial {
    /// Runs one seed.
    pub fn run(self, seed: u64, trace: bool) -> Result<Outcome, Breach> {
        match self {
            Self::Faults => run(&Scenario::calm(seed).with_faults(), trace),
            Self::Phases => {
                let scenario = Scenario::calm(seed).with_faults();
                let phase = EPOCH_LENGTH.mul_f64(scenario.generator("phase").random());
                run(&Scenario { phase, ..scenario }, trace)
            }
            Self::Large => run(&Scenario::large(seed).with_faults(), trace),
            Self::Mixed => run(&Scenario::calm(seed).with_faults().with_other_faults(), trace),
            Self::Waits => run(&Scenario::calm(seed).with_waits(), trace),
            Self::LostTail => crate::lost_tail::trial(seed, trace),
            Self::Thin => crate::thin::trial(seed, trace),
            Self::Recovery => crate::recovery::trial(seed, trace),
            Self::Deaths => crate::recovery::run_unfinished(&Scenario::deaths(seed), trace),
            Self::Collapse => crate::collapse::trial(seed, trace),
            Self::OddEdge | Self::OddConsole => {
                let victim = if self == Self::OddEdge { Victim::Client } else { Victim::Server };
                let tape = SmallRng::seed_from_u64(seed).random_iter().take(TAPE).collect();
                run(&Scenario::meddled(seed, Meddling { victim, tape }), trace)
            }
            Self::Hostile => {
                let calm = Scenario::calm(seed);
                compare(&calm, &calm.clone().with_hostile_members(), trace)
            }
        }
    }
}

/// Runs both scenarios, and checks that the honest consoles take hardly longer in the `troubled` one:
/// their median runs against each other, and every troubled run against their slowest calm ones.
pub fn compare(calm: &Scenario, troubled: &Scenario, trace: bool) -> Result<Outcome, Breach> {
    let (without, with) = (delayed_runs(calm, false)?, delayed_runs(troubled, trace)?);
    let (median, slowest) = (ranked(&with, DELAYS.len() / 2), ranked(&without, DELAYS.len() - 1));
    median.costs_little_more_than(&ranked(&without, DELAYS.len() / 2))?;
    with.iter().try_for_each(|run| run.costs_little_more_than(&slowest))?;
    Ok(median)
}

fn delayed_runs(scenario: &Scenario, trace: bool) -> Result<Vec<Outcome>, Breach> {
    let delayed = |delay: Duration| {
        let mut scenario = scenario.clone();
        scenario.customers.iter_mut().for_each(|customer| customer.arrives += delay);
        run(&scenario, trace)
    };
    DELAYS.into_iter().map(delayed).collect()
}

/// The first run, with each console's time replaced by its `rank`th shortest of all the runs.
fn ranked(runs: &[Outcome], rank: usize) -> Outcome {
    let time = |console: usize| {
        let mut times: Vec<_> = runs.iter().map(|run| run.took[console]).collect();
        times.sort_unstable();
        times[rank]
    };
    Outcome { took: (0..runs[0].took.len()).map(time).collect(), ..runs[0].clone() }
}

impl Outcome {
    /// Checks that the honest consoles took hardly longer in this run than in `without`.
    fn costs_little_more_than(&self, without: &Self) -> Result<(), Breach> {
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
    let results = in_parallel(&Vec::from_iter(seeds), threads, |&seed| {
        (seed, catch_unwind(|| trial.run(seed, trace)).unwrap_or(Err(Breach::Panic)))
    });
    let (mut outcomes, mut failures) = (Vec::new(), Vec::new());
    let name = trial.to_possible_value().expect("none is hidden");
    let name = name.get_name();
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
