//! The `outage` table of a profile.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::units::{Rate, Span};

/// How a console may use its mirror in an outage, if no edge has lately told it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Outage {
    /// How long no edge must have been able to serve.
    pub wait: Span,
    /// What it may then take. With 0, it waits for the fleet.
    pub rate: Rate,
}

impl Default for Outage {
    /// A whole release's crowd may be newcomers. Two million of them take half of a backbone of 400 Gbit/s at this rate.
    fn default() -> Self {
        Self { wait: Span(Duration::from_secs(30)), rate: Rate(100_000) }
    }
}
