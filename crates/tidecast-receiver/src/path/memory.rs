//! What one download tells the next about the line of their network.

use serde::{Deserialize, Serialize};

use crate::tuning::{DEEPEST_BUCKET, HEAVY_LOSS};

/// What a download has found out about its line and its gateway. Any of it may have become wrong,
/// which costs a later download a few seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
#[non_exhaustive]
pub struct LineMemory {
    /// The most that channels have brought.
    pub rate_bps: u64,
    /// Whether the line had no more, or else there was no more to take.
    pub is_limit: bool,
    /// The milliseconds of the line that its token bucket holds.
    pub bucket_ms: u16,
    /// What it loses at any rate.
    pub loss_thousandths: u16,
    /// Whether its limit shows as loss alone.
    pub is_policed: bool,
    /// Whether no channel brought anything.
    pub lacks_multicast: bool,
    /// Whether leaves take effect at once, if that has shown.
    pub leaves_fast: Option<bool>,
    /// How long a join takes.
    pub join_ms: u16,
    /// How many groups the gateway has room for, if it has refused one.
    pub groups: Option<u8>,
}

impl LineMemory {
    pub(crate) fn bucket(&self) -> f64 {
        (f64::from(self.bucket_ms) / 1e3).min(DEEPEST_BUCKET)
    }

    pub(crate) fn loss(&self) -> f64 {
        (f64::from(self.loss_thousandths) / 1e3).min(HEAVY_LOSS)
    }
}
