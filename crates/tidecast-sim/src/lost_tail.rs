//! A restore loses a publish while one edge runs on, cut off, and the next title takes its number.
//!
//! Title 1 is the one that is lost, and title 0 the next. Once the cut heals, consoles reach only the survivor.

use std::time::Duration;

use rand::Rng;

use crate::scenario::pick;
use crate::{Breach, Disk, Fault, Outcome, Scenario, Trouble, run};

/// When the title that is to be lost is published, which is in time for the first consoles.
pub(crate) const PUBLISHED: Duration = Duration::from_secs(1);
/// How long the other edges are down.
pub(crate) const RESTORE: Duration = Duration::from_secs(1);
/// An edge that is cut off may serve by its old catalogue for a little less than this.
const STOPPED: Duration = Duration::from_millis(2500);
/// How long the survivor is the only edge in reach. That is enough for any download.
const ALONE: Duration = Duration::from_secs(150);

/// What a restore loses.
#[derive(Clone, Copy, Debug)]
pub struct LostTail {
    /// When the archive is rolled back.
    pub at: Duration,
    /// The edge that runs on.
    pub survivor: usize,
    /// Whether the next title takes the name too.
    pub has_same_name: bool,
    /// Whether the survivor's group is lost with it, so that the survivor must stop at a conflicting `Start`.
    pub has_start: bool,
}

/// Besides the promises, checks that the survivor serves the next title, unless it must serve nothing.
pub(crate) fn trial(seed: u64, trace: bool) -> Result<Outcome, Breach> {
    let mut scenario = Scenario::calm(seed);
    let rng = &mut scenario.generator("lost tail");
    let seconds = Duration::from_secs_f64;
    (scenario.edges, scenario.is_crowd) = (pick(rng, &[3, 3, 5]), rng.random());
    scenario.other_lengths = vec![pick(rng, &[300_000, 4 << 20, 7_000_000])];
    let (at, survivor) =
        (seconds(rng.random_range(8.0..16.0)), rng.random_range(0..scenario.edges));
    let (has_same_name, has_start) = (rng.random(), rng.random_bool(0.25));
    scenario.lost_tail = Some(LostTail { at, survivor, has_same_name, has_start });

    let others = Vec::from_iter((0..scenario.edges).filter(|edge| *edge != survivor));
    // The next title is listed by then. Otherwise the survivor would bring the lost one back first.
    let cut = seconds(rng.random_range(12.0..30.0));
    let mut add = |at, lasts, trouble| scenario.faults.push(Fault { at, lasts, trouble });
    add(at, RESTORE, Trouble::KillEdges(others.clone(), Disk::Empty));
    add(at, cut, Trouble::Partition { side: vec![survivor], one_way: false });
    for edge in others {
        // The survivor has all that an edge derives from the lost title.
        add(Duration::ZERO, at, Trouble::StrandEdge(edge));
        add(at + cut, ALONE, Trouble::StrandEdge(edge));
    }
    for (index, customer) in scenario.customers.iter_mut().enumerate() {
        // To find the one edge in reach over a lossy line is a known issue of its own.
        customer.line.loss = 0.0;
        (customer.title, customer.arrives) = match index {
            0 => (0, at + cut + seconds(rng.random_range(0.0..3.0))),
            3.. if rng.random() => (0, at + STOPPED + cut.mul_f64(rng.random())),
            _ => (1, PUBLISHED + seconds(rng.random_range(1.0..3.0))),
        };
    }

    let outcome = run(&scenario, trace)?;
    let ended = outcome.took[0].map(|took| scenario.customers[0].arrives + took);
    match (ended.is_some_and(|ended| ended < at + cut + ALONE), has_start) {
        (false, false) => Err(Breach::Incomplete { console: 0 }),
        (true, true) => Err(Breach::ServedAtConflict { edge: survivor }),
        _ => Ok(outcome),
    }
}
