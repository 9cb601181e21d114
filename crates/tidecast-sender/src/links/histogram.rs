//! Sums by bucket, which edges can add up.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};

/// It keeps only the buckets that have something.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
#[cbor(transparent)]
pub(super) struct Histogram(#[n(0)] BTreeMap<u8, u64>);

impl Histogram {
    pub fn change(&mut self, bucket: u8, by: i64) {
        match self.get(bucket).saturating_add_signed(by) {
            0 => self.0.remove(&bucket),
            sum => self.0.insert(bucket, sum),
        };
    }

    pub fn add(&mut self, other: &Self) {
        other.iter().for_each(|(bucket, sum)| self.change(bucket, sum as i64));
    }

    /// Lowest bucket first.
    pub fn iter(&self) -> impl Iterator<Item = (u8, u64)> {
        self.0.iter().map(|(bucket, sum)| (*bucket, *sum))
    }

    pub fn get(&self, bucket: u8) -> u64 {
        self.0.get(&bucket).copied().unwrap_or(0)
    }
}
