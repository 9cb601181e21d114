//! Another edge's update to the set of finished downloads survives a round trip, and any set can take it.

#![no_main]

use std::time::Duration;

use tidecast_sender::finished::{FinishedSet, Update};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(update) = Update::from_bytes(bytes) {
        assert_eq!(Update::from_bytes(&update.to_bytes()).unwrap(), update);
        let mut set = FinishedSet::default();
        set.answer(update);
        set.advance(Duration::from_secs(100));
    }
});
