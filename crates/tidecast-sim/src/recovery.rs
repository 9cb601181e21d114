//! Disturbs a crowd in the middle of a long download, and checks that it forgets.
//!
//! Whatever happened, every console must be back on channels at nearly all of its line soon after
//! the last trouble has ended.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use tidecast_fabric::Change;

use crate::bench::{self, Size};
use crate::scenario::pick;
use crate::{Breach, Disk, Fault, Mode, Outcome, Scenario, Trouble, Vice, run};

/// The seconds after the last trouble in which a console must have its share.
pub(crate) const JUDGED: Range<usize> = 15..25;
/// The part of its line that a console's channels must then fill.
const SHARE: f64 = 0.9;
/// The part that must be bytes that it needs, which leaves out headers.
const USEFUL_SHARE: f64 = 0.83;
/// Troubles begin within these seconds.
const TROUBLED: Range<f64> = 10.0..35.0;
/// Lines are a twentieth of real ones, and the title is too long for any console to finish.
const SIZE: Size = Size { bytes: 24e9, scale: 20.0, decode_rate: 2e9 };
const HOMES: [&str; 8] =
    ["calm", "calm", "calm", "good-wifi", "wifi", "slow-leave", "bloated", "policed"];

pub(crate) fn trial(seed: u64, trace: bool) -> Result<Outcome, Breach> {
    let scenario = scenario(seed);
    let outcome = run_unfinished(&scenario, trace)?;
    let calm = scenario.healed().as_secs_f64().ceil() as usize;
    for (console, customer) in scenario.customers.iter().enumerate() {
        let seconds = outcome.intake[console].iter().skip(calm + JUDGED.start).take(JUDGED.len());
        let line =
            customer.rate_bps as f64 / 8.0 * (1.0 - customer.line.loss) * JUDGED.len() as f64;
        let channels =
            seconds.clone().map(|second| second.channel_bytes as f64).sum::<f64>() / line;
        let useful = seconds.map(|second| second.needed_bytes as f64).sum::<f64>() / line;
        if channels < SHARE || useful < USEFUL_SHARE {
            let [channels, useful] = [channels, useful].map(|share| (100.0 * share) as u32);
            return Err(Breach::NoRecovery { console, channels, useful });
        }
    }
    Ok(outcome)
}

/// Runs a measured scenario that ends before its downloads do. Any other breach fails it.
pub(crate) fn run_unfinished(scenario: &Scenario, trace: bool) -> Result<Outcome, Breach> {
    let outcome = run(scenario, trace)?;
    let breach = outcome.breaches.iter().find(|it| !matches!(it, Breach::Incomplete { .. }));
    breach.cloned().map_or(Ok(outcome), Err)
}

fn scenario(seed: u64) -> Scenario {
    let rng = &mut Scenario::calm(seed).generator("recovery");
    let (home, consoles) = (pick(rng, &HOMES), pick(rng, &[1, 3, 3, 8]));
    let (edges, link) = (pick(rng, &[1, 3, 3, 5]), pick(rng, &[1300, 2500, 100_000]));
    let case = format!("{home}+consoles={consoles}+edges={edges}+link={link}");
    let mut scenario = bench::scenario(&case.parse().expect("it is a case"), SIZE, seed);
    for customer in &mut scenario.customers {
        customer.arrives = Duration::from_secs_f64(rng.random_range(1.0..TROUBLED.start));
    }
    scenario.hostile = vec![Vice::Lies; pick(rng, &[0, 0, 1, 2])];
    scenario.access_links = pick(rng, &[0, consoles + scenario.hostile.len()]);
    scenario.faults = (0..rng.random_range(1..=4)).flat_map(|_| faults(rng, &scenario)).collect();
    let until = scenario.healed() + Duration::from_secs(JUDGED.end as u64 + 1);
    Scenario { mode: Mode::Measured { until }, ..scenario }
}

/// One trouble, which may come back a few times.
fn faults(rng: &mut SmallRng, scenario: &Scenario) -> Vec<Fault> {
    let console = rng.random_range(0..scenario.customers.len());
    let edge = rng.random_range(0..scenario.edges);
    let some = (0..scenario.edges).filter(|e| *e == edge || rng.random_bool(0.3)).collect();
    let dip = Change::Rate { factor: pick(rng, &[0.02, 0.1, 0.3, 0.6]) };
    let loss =
        Change::Loss { loss: pick(rng, &[0.02, 0.1, 0.3]), burst: Some(pick(rng, &[1.0, 3.0])) };
    let change = pick(rng, &[dip, dip, loss, loss, Change::Cut, Change::BlockMulticast]);
    let trouble = match rng.random_range(0..12) {
        0..3 => Trouble::Line(console, change),
        3..6 => Trouble::Backbone(change),
        6 => Trouble::FreezeConsole(console),
        7 => Trouble::FreezeEdges(some),
        8 => Trouble::FreezeEdges((0..scenario.edges).collect()),
        9 => Trouble::KillEdges(some, Disk::Kept),
        10 => Trouble::ExpireGroups(console),
        _ => Trouble::WrongMap(pick(rng, &[0.05, 0.3, 3.0])),
    };
    let times = pick(rng, &[1, 1, 1, 4]);
    let lasts = Duration::from_secs_f64(rng.random_range(0.2..20.0) / f64::from(times * times));
    let first = Duration::from_secs_f64(rng.random_range(TROUBLED));
    let fault = |nth| Fault { at: first + lasts * 4 * nth, lasts, trouble: trouble.clone() };
    (0..times).map(fault).collect()
}
