//! Seeds that still break a promise. Each is a known issue.

use tidecast_fleet_sim::{Mix, run};

fn play(seeds: &[u64]) {
    for &seed in seeds {
        run(seed, &Mix::of(seed), None).unwrap_or_else(|breach| panic!("{breach}"));
    }
}

#[test]
#[should_panic(expected = "serves without the confirmed entry")]
fn no_image_of_a_running_edge_serves_without_a_confirmed_change() {
    play(&[880064559, 880056848]);
}

#[test]
#[should_panic(expected = "with a second secret")]
fn no_clone_uses_an_epoch_number_again() {
    play(&[880037350]);
}

#[test]
#[should_panic(expected = "too long after it was committed")]
fn no_key_is_used_for_too_long_after_machines_were_suspended() {
    play(&[880031953, 880042484]);
}
