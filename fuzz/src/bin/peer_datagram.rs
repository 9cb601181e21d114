//! Datagrams between edges survive a round trip, whatever their clocks say.

#![no_main]

libfuzzer_sys::fuzz_target!(|arrivals: Vec<(u32, Vec<u8>)>| {
    tidecast_fleet::fuzzing::datagrams(arrivals);
});
