//! What a provider lets a console take from its mirror when no edge can serve.

use std::time::Duration;

use minicbor::{Decode, Encode};

/// Edges hand it out beforehand, since none may be left to ask.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct Allowance {
    /// How long the outage must have lasted.
    #[n(0)]
    pub wait: Duration,
    /// What the console may then take. With 0, it waits for the fleet.
    #[n(1)]
    pub rate_bps: u64,
}
