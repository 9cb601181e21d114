//! Datagrams between edges survive a round trip, whatever their clocks say.

#![no_main]

use std::time::Duration;

use datagram::{Datagram, Freshness};
use tidecast_wire::time::Time;

// The module is private to its crate.
#[allow(dead_code)]
#[path = "../../../crates/tidecast-fleet/src/transport/datagram.rs"]
mod datagram;

libfuzzer_sys::fuzz_target!(|arrivals: Vec<(u32, Vec<u8>)>| {
    let (mut freshness, mut now) = (Freshness::default(), Time::default());
    for (gap, bytes) in arrivals {
        now += Duration::from_micros(gap.into());
        if let Some(datagram) = Datagram::decode(bytes.clone().into()) {
            assert_eq!(datagram.encode(), bytes);
            freshness.admits(datagram.sent, now);
        }
    }
});
