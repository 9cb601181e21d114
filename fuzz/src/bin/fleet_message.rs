//! Requests, replies, log entries and snapshots survive a round trip, and can be applied.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| tidecast_fleet::fuzzing::messages(bytes));
