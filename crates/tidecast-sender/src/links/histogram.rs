//! Sums by bucket, which edges can add up.

use std::collections::BTreeMap;

use minicbor::encode::{self, Write};
use minicbor::{Decode, Decoder, Encode, Encoder, decode};

/// It keeps only the buckets that have something, in order. On the wire it is a map.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Histogram(Vec<(u8, u64)>);

impl Histogram {
    pub fn change(&mut self, bucket: u8, by: i64) {
        let place = self.0.binary_search_by_key(&bucket, |it| it.0);
        match (place, place.map_or(0, |at| self.0[at].1).saturating_add_signed(by)) {
            (Ok(at), 0) => _ = self.0.remove(at),
            (Ok(at), sum) => self.0[at].1 = sum,
            (Err(_), 0) => {}
            (Err(at), sum) => self.0.insert(at, (bucket, sum)),
        }
    }

    pub fn add(&mut self, other: &Self) {
        other.iter().for_each(|(bucket, sum)| self.change(bucket, sum as i64));
    }

    /// Lowest bucket first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (u8, u64)> {
        self.0.iter().copied()
    }
}

impl<C> Encode<C> for Histogram {
    fn encode<W: Write>(
        &self,
        encoder: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        encoder.map(self.0.len() as u64)?;
        self.iter().try_for_each(|(bucket, sum)| encoder.u8(bucket)?.u64(sum)?.ok())
    }
}

impl<C> Decode<'_, C> for Histogram {
    fn decode(decoder: &mut Decoder<'_>, context: &mut C) -> Result<Self, decode::Error> {
        Ok(Self(Vec::from_iter(BTreeMap::decode(decoder, context)?)))
    }
}
