//! A number for each of many prefixes, packed so that millions take little more room than their own bytes.
//!
//! The prefixes of one family and length form a *run* of sorted records. A record has the bytes of the address that
//! the length covers, and then the number in three bytes. So a table is used in the form in which it is stored.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};

use super::Prefix;

const VALUE_BYTES: usize = 3;
/// The records from one fence to the next.
const STRETCH: usize = 64;
/// The highest number that a prefix can have.
pub(super) const MAX_VALUE: u32 = (1 << (8 * VALUE_BYTES)) - 1;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct PrefixTable(BTreeMap<Width, Run>);

#[derive(Clone, Debug, PartialEq, Eq)]
struct Run {
    width: Width,
    records: Bytes,
    /// How each stretch of its records begins. Numbers are quicker to compare than keys of any length.
    fences: Arc<[u64]>,
}

/// What the prefixes of a run have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Width {
    is_ipv6: bool,
    length: u8,
}

/// Prefixes in any order. Each has a `P` that says where it came from.
pub(super) struct Unsorted<P>(BTreeMap<Width, Vec<Row<P>>>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Row<P> {
    /// The address, from the highest bit on. Two halves pack more tightly than one `u128`.
    bits: [u64; 2],
    pub place: P,
    pub value: u32,
}

/// Why a prefix can't be in a table, if it can't.
pub(super) fn check_prefix(prefix: Prefix) -> Result<(), String> {
    let network = prefix.trunc();
    if prefix != network {
        return Err(format!("{prefix} has host bits set: is {network} meant?"));
    }
    if prefix.addr().to_canonical() != prefix.addr() {
        return Err(format!("{prefix} holds IPv4 addresses: write it as IPv4"));
    }
    Ok(())
}

impl PrefixTable {
    pub fn len(&self) -> usize {
        self.0.values().map(|run| run.records().len()).sum()
    }

    /// The length and the number of each prefix that holds an address, longest first.
    pub fn matches(&self, address: IpAddr) -> impl Iterator<Item = (u8, u32)> {
        let address = address.to_canonical();
        let (is_ipv6, bits) = (address.is_ipv6(), bits_of(address));
        let family = Width { is_ipv6, length: 0 }..=Width { is_ipv6, length: u8::MAX };
        let runs = self.0.range(family).rev();
        runs.filter_map(move |(width, run)| Some((width.length, run.find(bits)?)))
    }

    /// Every prefix's number.
    pub fn values(&self) -> impl Iterator<Item = u32> {
        self.0.values().flat_map(Run::records).map(value_of)
    }

    /// How many of a smaller table's prefixes it has too.
    pub fn shared_with(&self, smaller: &Self) -> usize {
        let in_run = |theirs: &Run| {
            let own = self.0.get(&theirs.width)?;
            Some(theirs.records().filter(|it| own.search(key_of(it)).is_some()).count())
        };
        smaller.0.values().filter_map(in_run).sum()
    }

    /// The prefixes of both tables. `pick` gets the numbers that each has for one, and may leave it out.
    pub fn merged(
        &self,
        other: &Self,
        mut pick: impl FnMut(Option<u32>, Option<u32>) -> Option<u32>,
    ) -> Self {
        let mut runs = BTreeMap::new();
        for width in self.0.keys().chain(other.0.keys()) {
            if runs.contains_key(width) {
                continue;
            }
            let [own, theirs] =
                [self, other].map(|it| it.0.get(width).map_or(&[][..], |run| &run.records));
            let mut run = Vec::with_capacity(own.len() + theirs.len());
            let [mut own, mut theirs] =
                [own, theirs].map(|it| it.chunks_exact(width.record_bytes()).peekable());
            while let Some(first) =
                own.peek().into_iter().chain(theirs.peek()).copied().map(key_of).min()
            {
                let [own, theirs] = [&mut own, &mut theirs]
                    .map(|records| records.next_if(|it| key_of(it) == first).map(value_of));
                pick(own, theirs).into_iter().for_each(|value| put_record(&mut run, first, value));
            }
            runs.insert(*width, Run::new(*width, run.into()));
        }
        runs.retain(|_, run| !run.records.is_empty());
        Self(runs)
    }

    /// Its bytes, in pieces. Each run follows its family, its length and its count of records.
    pub fn pieces(&self) -> impl Iterator<Item = Bytes> {
        self.0.iter().flat_map(|(width, run)| {
            let mut head = vec![u8::from(width.is_ipv6), width.length];
            head.put_u32(run.records().len() as u32);
            [head.into(), run.records.clone()]
        })
    }

    /// Reads those bytes, and keeps them.
    pub fn read(mut bytes: Bytes) -> Option<Self> {
        let mut runs = BTreeMap::new();
        while bytes.has_remaining() {
            let (family, length) = (bytes.try_get_u8().ok()?, bytes.try_get_u8().ok()?);
            let width = Width { is_ipv6: family == 1, length };
            let size = (bytes.try_get_u32().ok()? as usize).checked_mul(width.record_bytes())?;
            if length > *[32, 128].get(usize::from(family))? || size > bytes.len() {
                return None;
            }
            let run = Run::new(width, bytes.split_to(size));
            if !run.records().map(key_of).is_sorted_by(|a, b| a < b)
                || runs.insert(width, run).is_some()
            {
                return None;
            }
        }
        Some(Self(runs))
    }
}

impl<P> Default for Unsorted<P> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<P: Copy + Ord> Unsorted<P> {
    /// The prefix must have passed [`check_prefix`].
    pub fn add(&mut self, prefix: Prefix, value: u32, place: P) {
        let width = Width { is_ipv6: prefix.addr().is_ipv6(), length: prefix.prefix_len() };
        let bits = bits_of(prefix.addr());
        let row = Row { bits: [(bits >> 64) as u64, bits as u64], place, value };
        self.0.entry(width).or_default().push(row);
    }

    /// Of the rows that have one prefix, that with the last place stays. `repeated` gets each with the one before it.
    pub fn sorted(self, mut repeated: impl FnMut(Prefix, Row<P>, Row<P>)) -> PrefixTable {
        let run = |(width, mut rows): (Width, Vec<Row<P>>)| {
            rows.sort_unstable();
            let mut run = Vec::with_capacity(rows.len() * width.record_bytes());
            for same in rows.chunk_by(|a, b| a.bits == b.bits) {
                let last = same[same.len() - 1];
                let bits = u128::from(last.bits[0]) << 64 | u128::from(last.bits[1]);
                same.windows(2).for_each(|pair| repeated(width.prefix(bits), pair[0], pair[1]));
                put_record(&mut run, &bits.to_be_bytes()[..width.key_bytes()], last.value);
            }
            (width, Run::new(width, run.into()))
        };
        PrefixTable(self.0.into_iter().map(run).collect())
    }
}

impl Width {
    fn key_bytes(self) -> usize {
        usize::from(self.length).div_ceil(8)
    }

    fn record_bytes(self) -> usize {
        self.key_bytes() + VALUE_BYTES
    }

    fn prefix(self, bits: u128) -> Prefix {
        let address = match self.is_ipv6 {
            true => Ipv6Addr::from_bits(bits).into(),
            false => Ipv4Addr::from_bits((bits >> 96) as u32).into(),
        };
        Prefix::new_assert(address, self.length)
    }
}

impl Run {
    fn new(width: Width, records: Bytes) -> Self {
        let firsts = records.chunks_exact(width.record_bytes()).step_by(STRETCH);
        Self { width, fences: firsts.map(|it| start_of(key_of(it))).collect(), records }
    }

    fn records(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.records.chunks_exact(self.width.record_bytes())
    }

    fn find(&self, bits: u128) -> Option<u32> {
        let host = u128::MAX.checked_shr(self.width.length.into()).unwrap_or(0);
        self.search(&(bits & !host).to_be_bytes()[..self.width.key_bytes()])
    }

    fn search(&self, key: &[u8]) -> Option<u32> {
        let (size, start) = (self.width.record_bytes(), start_of(key));
        // Several fences can be equal, if the keys are longer than they are.
        let mut low = self.fences.partition_point(|it| *it < start).saturating_sub(1) * STRETCH;
        let end = self.fences.partition_point(|it| *it <= start) * STRETCH;
        let mut high = end.min(self.records().len());
        while low < high {
            let middle = low.midpoint(high);
            let record = &self.records[middle * size..][..size];
            match key_of(record).cmp(key) {
                Ordering::Less => low = middle + 1,
                Ordering::Greater => high = middle,
                Ordering::Equal => return Some(value_of(record)),
            }
        }
        None
    }
}

/// A key's first eight bytes, as a number that sorts as they do.
fn start_of(key: &[u8]) -> u64 {
    key.iter().take(8).fold(0, |start, byte| start << 8 | u64::from(*byte))
}

fn bits_of(address: IpAddr) -> u128 {
    match address {
        IpAddr::V4(address) => u128::from(address.to_bits()) << 96,
        IpAddr::V6(address) => address.to_bits(),
    }
}

fn key_of(record: &[u8]) -> &[u8] {
    &record[..record.len() - VALUE_BYTES]
}

fn value_of(record: &[u8]) -> u32 {
    let [a, b, c] = *record.last_chunk().expect("a record ends with its number");
    u32::from_be_bytes([0, a, b, c])
}

fn put_record(run: &mut Vec<u8>, key: &[u8], value: u32) {
    assert!(value <= MAX_VALUE);
    run.extend_from_slice(key);
    run.extend_from_slice(&value.to_be_bytes()[1..]);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_prefix_of_a_long_run_is_found_and_no_address_between_them() {
        // In the second, hundreds of keys begin alike. In the third, all do.
        for shift in [64, 55, 0] {
            let address =
                |nth: u32| IpAddr::from(Ipv6Addr::from_bits(1 << 127 | u128::from(nth) << shift));
            let mut all = Unsorted::default();
            (1..2000).step_by(2).for_each(|nth| all.add(address(nth).into(), nth, ()));
            let table = all.sorted(|_, _, _| {});
            for nth in 0..=2000 {
                let expected = (nth % 2 == 1).then_some((128, nth));
                assert_eq!(table.matches(address(nth)).next(), expected);
            }
        }
    }
}
