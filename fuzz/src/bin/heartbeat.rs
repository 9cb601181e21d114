//! An edge's heartbeat that is read survives a round trip.

#![no_main]

use tidecast_sender::heartbeat::{decode, encode};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(items) = decode(bytes) {
        let heartbeats = encode(&items);
        let again: Vec<_> =
            heartbeats.iter().flat_map(|heartbeat| decode(heartbeat).unwrap()).collect();
        // Items hold floats, and a NaN is not equal to itself.
        assert_eq!(encode(&again), heartbeats);
    }
});
