//! Whatever a run's hosts tell each other, there is one start at most, and facts survive a round trip.

#![no_main]

libfuzzer_sys::fuzz_target!(|told: Vec<(u8, &[u8])>| tidecast_lab::tally_facts(&told));
