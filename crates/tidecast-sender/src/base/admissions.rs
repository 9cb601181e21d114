//! What each of an edge's shards last found that it would tell a new console.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use super::lock::lock;

/// Each shard's latest verdict, and when it gave it. An edge's health rests on these.
#[derive(Debug, Default)]
pub struct Admissions(Mutex<BTreeMap<usize, (Time, Option<Refusal>)>>);

impl Admissions {
    /// Notes why a shard would refuse every new console, if it would.
    pub fn note(&self, shard: usize, now: Time, refusal: Option<Refusal>) {
        lock(&self.0).insert(shard, (now, refusal));
    }

    /// Whether any shard refuses new consoles for this reason.
    pub fn any_refuses(&self, reason: Refusal) -> bool {
        lock(&self.0).values().any(|(_, refusal)| *refusal == Some(reason))
    }

    /// The longest that any shard has gone without a turn.
    pub fn longest_stall(&self, now: Time) -> Duration {
        lock(&self.0).values().map(|(at, _)| now.max(*at) - *at).max().unwrap_or_default()
    }
}
