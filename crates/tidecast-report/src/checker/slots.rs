//! Where hosts have sent, so that they need keep digests only where more than one has.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Runs of slots of packet numbers, by a one-way fingerprint of their secret.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Slots(BTreeMap<u64, Vec<Range<u64>>>);

impl Slots {
    /// Those that two or more of the hosts have.
    pub fn shared(hosts: impl IntoIterator<Item = Self>) -> Self {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for (key, runs) in hosts.into_iter().flat_map(|host| host.0) {
            all.entry(key).or_default().extend(runs);
        }
        let mut shared = Self::default();
        for (key, mut runs) in all {
            runs.sort_by_key(|run| run.start);
            let mut covered_to = 0;
            for run in runs {
                shared.add(key, run.start..run.end.min(covered_to));
                covered_to = covered_to.max(run.end);
            }
        }
        shared
    }

    /// A key's runs must be added in the order of their starts.
    pub(super) fn add(&mut self, key: u64, run: Range<u64>) {
        if !run.is_empty() {
            let runs = self.0.entry(key).or_default();
            match runs.last_mut() {
                Some(last) if run.start <= last.end => last.end = last.end.max(run.end),
                _ => runs.push(run),
            }
        }
    }

    pub(super) fn contains(&self, key: u64, slot: u64) -> bool {
        let runs = self.0.get(&key).map_or(&[][..], Vec::as_slice);
        runs.get(runs.partition_point(|run| run.end <= slot)).is_some_and(|run| run.start <= slot)
    }
}
