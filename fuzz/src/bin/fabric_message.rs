//! A message that one fabric node accepts from another survives a round trip.

#![no_main]

use std::sync::LazyLock;

use tidecast_fabric::{Fabric, Topology, recode_peer_message};

/// Nothing is sent, so the hosts' addresses are never used.
static FABRIC: LazyLock<Fabric> = LazyLock::new(|| {
    Fabric::across(Topology::simple(2, 1_000_000), vec![([127, 0, 0, 1], 1).into(); 4], 2)
});

libfuzzer_sys::fuzz_target!(|body: &[u8]| {
    if let Some(recoded) = recode_peer_message(body, &FABRIC, 0) {
        assert_eq!(recode_peer_message(&recoded, &FABRIC, 0), Some(recoded));
    }
});
