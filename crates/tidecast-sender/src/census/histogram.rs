//! A histogram that values can leave again, and that edges can add up.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// The binary digits of a title's buckets, which makes 16 to each doubling.
pub(crate) const TITLE_DIGITS: u32 = 5;
/// Links are many, so theirs have 2 to each.
pub(super) const LINK_DIGITS: u32 = 2;

/// How many values fall in each of some buckets, which widen with the values.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Histogram {
    /// The count of each bucket that has any, by the largest value that it takes.
    #[n(0)]
    pub buckets: BTreeMap<u64, u64>,
    /// The sum of the values.
    #[n(1)]
    pub sum: u64,
}

impl Histogram {
    /// Larger values count as this one. As a time left, it stands for a download that gets nothing.
    pub const MAX: u64 = 1 << 37;

    /// How many values it has.
    pub fn count(&self) -> u64 {
        self.count_up_to(Self::MAX)
    }

    /// How many are in buckets that end at `bound` or before.
    pub fn count_up_to(&self, bound: u64) -> u64 {
        self.buckets.range(..=bound).map(|(_, count)| count).sum()
    }

    /// The end of the bucket in which this share of the values is reached.
    pub fn quantile(&self, share: f64) -> Option<u64> {
        let (rank, mut seen) = (share * self.count() as f64, 0);
        self.buckets.iter().find_map(|(bound, count)| {
            seen += count;
            (seen as f64 >= rank).then_some(*bound)
        })
    }

    /// Counts a value in the bucket whose end is that value, rounded up to so many binary `digits`.
    pub(crate) fn insert(&mut self, value: u64, digits: u32) {
        *self.buckets.entry(bound(value, digits)).or_default() += 1;
        self.sum = self.sum.wrapping_add(value.min(Self::MAX));
    }

    /// Undoes [`Self::insert`].
    pub(super) fn remove(&mut self, value: u64, digits: u32) {
        let bound = bound(value, digits);
        match self.buckets.get_mut(&bound) {
            Some(count) if *count > 1 => *count -= 1,
            _ => _ = self.buckets.remove(&bound),
        }
        self.sum = self.sum.wrapping_sub(value.min(Self::MAX));
    }

    /// Adds the values of another.
    pub fn add(&mut self, other: &Self) {
        for (bound, count) in &other.buckets {
            *self.buckets.entry(*bound).or_default() += count;
        }
        self.sum = self.sum.wrapping_add(other.sum);
    }
}

fn bound(value: u64, digits: u32) -> u64 {
    let value = value.min(Histogram::MAX);
    value.next_multiple_of(1 << (u64::BITS - value.leading_zeros()).saturating_sub(digits))
}
