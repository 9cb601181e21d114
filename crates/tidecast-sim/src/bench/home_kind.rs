//! The kinds of home that `any-home` draws, and that results are reported by.

use std::time::Duration;

use super::{Case, Word};
use crate::{Scenario, Trouble};

const DRAWN: [&[Word]; 12] = [
    &[Word::Calm],
    &[Word::Cubic, Word::Stays],
    &[Word::Policed],
    &[Word::Batching],
    &[Word::CloudGame, Word::SlowLeave],
    &[Word::Housemates],
    &[Word::Old],
    &[Word::Reordering],
    &[Word::Doubled],
    &[Word::SlowJoins],
    &[Word::StuckLeaves],
    &[Word::PoorFamily],
];

/// The case as it is for one console. Kinds are dealt in turn, and to two at a time for the sake of housemates.
pub(super) fn case_of(case: &Case, seed: u64, console: usize) -> Case {
    let mut own = case.clone();
    if case.has(Word::AnyHome) {
        own.words.extend(DRAWN[((seed % DRAWN.len() as u64) as usize + console / 2) % DRAWN.len()]);
    }
    own
}

/// What marks a console's home, in any scenario. Of two marks, the rarer counts.
pub(super) fn of(scenario: &Scenario, console: usize) -> &'static str {
    let (customer, millis) = (&scenario.customers[console], Duration::from_millis);
    let (line, troubles) = (&customer.line, || scenario.faults.iter().map(|it| &it.trouble));
    let is_doubled =
        troubles().any(|it| matches!(it, Trouble::DoubleMulticast(it) if *it == console));
    let is_stuck =
        troubles().any(|it| matches!(it, Trouble::IgnoreMembership(it) if *it == console));
    let is_first_housemate = scenario.customers.iter().any(|it| it.housemate == Some(console));
    let marks = [
        ("poor family", customer.ipv6_bps.is_some()),
        ("doubled", is_doubled),
        ("stuck leaves", is_stuck),
        ("slow joins", line.join_delay >= millis(1000)),
        ("reordering", line.reorder >= 0.05),
        ("no multicast", !line.multicast),
        ("few groups", line.max_groups < 8),
        ("housemates", customer.housemate.is_some() || is_first_housemate),
        ("batching", line.batch >= millis(50)),
        ("television", line.video_bps.or(line.game_bps).is_some()),
        ("policed", line.buffer.is_zero()),
        ("other download", line.rival.is_some()),
        ("Wi-Fi", line.wifi.is_some() || line.burst_time.is_some()),
    ];
    marks.into_iter().find(|(_, has)| *has).map_or("plain", |(name, _)| name)
}
