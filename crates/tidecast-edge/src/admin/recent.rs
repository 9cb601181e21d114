//! The troubles that show only as a rate. `status` warns of them by the thresholds of `packaging/alerts.yml`.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidecast_wire::refusal::Refusal;

use super::EdgeReport;
use crate::{Stats, StatsSnapshot};

const SAMPLE_EVERY: Duration = Duration::from_secs(5);
const SAMPLES_IN_A_MINUTE: usize = 12;
/// The alerts count over so many minutes.
const ALERT_MINUTES: u64 = 5;
/// In those, a trouble must have come so often, and to a tenth of the consoles.
const FEWEST_TOKENS: u64 = 300;
const FEWEST_KEYS: u64 = 100;

/// What an edge has counted in the last minute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LastMinute {
    /// Tokens that were bad, had expired or were not valid yet.
    pub refused_tokens: u64,
    /// Keys that members had not confirmed when their epochs began.
    pub late_keys: u64,
}

/// The counters at each sample of the last minute, the oldest first.
#[derive(Default)]
pub(super) struct Samples(Mutex<VecDeque<LastMinute>>);

impl Samples {
    pub async fn keep(self: Arc<Self>, stats: Arc<Stats>) {
        loop {
            self.add(&stats.snapshot());
            tokio::time::sleep(SAMPLE_EVERY).await;
        }
    }

    pub fn last_minute(&self, now: &StatsSnapshot) -> LastMinute {
        let samples = self.0.lock().expect("nothing panics with it");
        let (now, then) =
            (LastMinute::since_start(now), samples.front().copied().unwrap_or_default());
        LastMinute {
            refused_tokens: now.refused_tokens.saturating_sub(then.refused_tokens),
            late_keys: now.late_keys.saturating_sub(then.late_keys),
        }
    }

    fn add(&self, now: &StatsSnapshot) {
        let mut samples = self.0.lock().expect("nothing panics with it");
        if samples.len() == SAMPLES_IN_A_MINUTE {
            samples.pop_front();
        }
        samples.push_back(LastMinute::since_start(now));
    }
}

impl LastMinute {
    fn since_start(stats: &StatsSnapshot) -> Self {
        let reasons = [Refusal::BadToken, Refusal::TokenExpired, Refusal::TokenNotYetValid];
        let counts =
            reasons.iter().filter_map(|it| stats.refusals_by_reason.get(&format!("{it:?}")));
        Self { refused_tokens: counts.sum(), late_keys: stats.late_keys }
    }
}

pub(super) fn warnings(reports: &[&EdgeReport]) -> Vec<String> {
    let is_much = |in_a_minute: u64, fewest: u64, consoles: u64| {
        in_a_minute.saturating_mul(ALERT_MINUTES) > fewest.max(consoles / 10)
    };
    let tokens = reports.iter().map(|it| it.last_minute.refused_tokens).sum();
    let connections = reports.iter().map(|it| it.stats.connections).sum();
    let of_tokens = is_much(tokens, FEWEST_TOKENS, connections).then(|| {
        format!(
            "the edges have refused {tokens} tokens in the last minute. Check one with `tidecast token-key verify`"
        )
    });
    let late = reports
        .iter()
        .filter(|it| is_much(it.last_minute.late_keys, FEWEST_KEYS, it.stats.members));
    let of_keys = late.map(|it| {
        format!(
            "the consoles of edge {} were late to confirm {} keys in the last minute. Check its CPU and its network",
            it.fleet.edge, it.last_minute.late_keys
        )
    });
    of_tokens.into_iter().chain(of_keys).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refused_tokens_and_late_keys_are_warned_of_for_a_minute_unless_the_crowd_is_far_larger() {
        let (samples, stats) = (Samples::default(), Stats::default());
        samples.add(&stats.snapshot());
        (0..61).for_each(|_| stats.count_refusal(Refusal::TokenExpired));
        stats.late_keys.add(21);
        let warned = |consoles| {
            let stats =
                StatsSnapshot { connections: consoles, members: consoles, ..stats.snapshot() };
            let last_minute = samples.last_minute(&stats);
            warnings(&[&EdgeReport { last_minute, stats, ..EdgeReport::default() }]).len()
        };
        assert_eq!([10, 10_000].map(warned), [2, 0]);
        (0..SAMPLES_IN_A_MINUTE).for_each(|_| samples.add(&stats.snapshot()));
        assert_eq!(warned(10), 0);
    }
}
