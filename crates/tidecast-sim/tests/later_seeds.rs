//! Seeds that have failed, and that lie past the ranges which `seeds.rs` sweeps.

use tidecast_sim::{Breach, Trial};

#[test]
fn a_crowd_is_kept_told_on_a_collapsed_link_where_it_once_was_not() {
    assert_eq!(Trial::Collapse.run(29, false).err(), None);
}

#[test]
fn a_console_gets_its_line_back_where_it_once_did_not() {
    assert_eq!(Trial::Recovery.run(2657, false).err(), None);
}

/// A known issue. This fails once both seeds pass, or if a promise breaks on either.
#[test]
fn a_line_can_still_stay_slow_after_trouble() {
    let failure = |seed| Trial::Recovery.run(seed, false).err();
    let breaches = Vec::from_iter([2024, 2128].into_iter().filter_map(failure));
    assert!(!breaches.is_empty(), "both consoles recovered");
    assert!(breaches.iter().all(|it| matches!(it, Breach::NoRecovery { .. })), "{breaches:?}");
}
