//! What every packet number carried under one secret, for the whole run.
//!
//! A digest for each packet would take gigabytes. But a packet that is byte for byte what the format
//! gives is named by its key's setting alone, so all such packets share a digest and are kept as runs
//! of numbers. Only a faulty packet has a digest of its own.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// Runs that a number is tried against. Senders that overlap each extend their own.
const RECENT_RUNS: usize = 4;

/// Runs of packet numbers, each with the digest of what they carried.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct KeyUse(Vec<(u32, Range<u64>)>);

impl KeyUse {
    pub fn add(&mut self, number: u64, digest: u32) {
        let mut recent = self.0.iter_mut().rev().take(RECENT_RUNS);
        let end = number.saturating_add(1);
        match recent.find(|(its, run)| *its == digest && (run.start..=run.end).contains(&number)) {
            Some((_, run)) => run.end = run.end.max(end),
            None => self.0.push((digest, number..end)),
        }
    }

    /// Adds what another thread or host saw, and joins the runs of each digest that touch.
    pub fn merge(&mut self, other: &Self) {
        self.0.extend_from_slice(&other.0);
        self.0.sort_by_key(|(digest, run)| (*digest, run.start));
        self.0.dedup_by(|(digest, run), (earlier_digest, earlier)| {
            let touches = digest == earlier_digest && run.start <= earlier.end;
            if touches {
                earlier.end = earlier.end.max(run.end);
            }
            touches
        });
    }

    /// How many numbers carried two contents or more. It must have been merged last.
    pub fn reuses(&self) -> u64 {
        let mut runs = Vec::from_iter(self.0.iter().map(|(_, run)| run));
        runs.sort_by_key(|run| run.start);
        let (mut reuses, mut used_to, mut reused_to) = (0, 0, 0);
        for run in runs {
            let end = run.end.min(used_to);
            reuses += end.saturating_sub(run.start.max(reused_to));
            (used_to, reused_to) = (used_to.max(run.end), reused_to.max(end));
        }
        reuses
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;
    use crate::Seeded;

    #[test]
    fn runs_count_the_reuses_that_a_digest_for_each_packet_would() {
        for seed in 0..300 {
            let dice = Seeded::new(seed, "test", "");
            let mut hosts = [KeyUse::default(), KeyUse::default()];
            let mut plain = BTreeMap::<_, BTreeSet<_>>::new();
            for word in (0..seed % 20).map(|index| dice.word(index)) {
                let [host, digest, start, length, ..] = word.to_le_bytes();
                for number in (u64::from(start % 100)..).take(usize::from(length % 30)) {
                    hosts[usize::from(host % 2)].add(number, (digest % 3).into());
                    plain.entry(number).or_default().insert(digest % 3);
                }
            }
            let [mut all, other] = hosts;
            all.merge(&other);
            assert_eq!(all.reuses(), plain.values().filter(|it| it.len() > 1).count() as u64);
        }
    }
}
