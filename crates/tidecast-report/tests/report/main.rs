//! The scenario and report contract, through the crate's public interface.

mod bound;
mod excused_time;
mod files;
mod hosts;
mod object_bytes;
mod packets;
mod population;
mod releases_and_relays;
mod run;
mod scenarios;
mod summary_consoles;
mod verdicts;

/// Seeded, and with no files left behind.
fn properties(cases: u32) -> proptest::test_runner::Config {
    let rng_seed = proptest::test_runner::RngSeed::Fixed(1);
    proptest::test_runner::Config {
        cases,
        rng_seed,
        failure_persistence: None,
        ..Default::default()
    }
}
