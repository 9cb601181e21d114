//! The seeds of `collapse` whose links fall below that trial's floor, played with no floor.

use tidecast_sim::{Breach, Scenario, in_parallel, run};

/// Of the first 60. Their links keep 12 to 48 kbit/s, and at least 1 kbit/s for each console.
const SEEDS: [u64; 11] = [13, 24, 28, 31, 35, 43, 45, 50, 52, 57, 58];

/// A known issue: full packets queue for seconds ahead of the refusals. This fails once that is
/// mended, or if any other promise breaks.
#[test]
fn a_link_that_falls_under_60_kbits_still_breaks_promise_3() {
    let play = |&seed: &u64| run(&Scenario::collapse_with_floor(seed, 0), false).unwrap().breaches;
    let mut breaches = in_parallel(&SEEDS, 2, play).concat();
    // A run ends before its downloads do.
    breaches.retain(|breach| !matches!(breach, Breach::Incomplete { .. }));
    assert!(!breaches.is_empty(), "no console was silent, so the trial needs no floor");
    assert!(breaches.iter().all(|breach| matches!(breach, Breach::Silence { .. })), "{breaches:?}");
}
