//! A whole `Server` whose peer sends extreme values hands over no wrong byte and hinders no one else.

#![no_main]

use tidecast_sim::{Meddling, Scenario, Victim, run};

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8])| {
    let meddling = Meddling { victim: Victim::Server, tape: input.1.into() };
    run(&Scenario::meddled(input.0.into(), meddling), false).unwrap();
});
