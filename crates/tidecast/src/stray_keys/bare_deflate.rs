//! Finds deflate streams (RFC 1951) in a pack that gives them no header.
//!
//! A block with codes of its own shows where it starts, since few bits make a complete code. Nearly any bits are a
//! block with the fixed codes, which small files get. But there the marks of a key always have the same bits.

use std::array::from_fn;
use std::ops::Range;
use std::sync::LazyLock;

use memchr::memmem::{self, Finder};
use miniz_oxide::inflate::core::inflate_flags::TINFL_FLAG_USING_NON_WRAPPING_OUTPUT_BUF;
use miniz_oxide::inflate::core::{DecompressorOxide, decompress};
use rayon::prelude::*;

/// A stream must decode this far. No key is shorter.
const LEAST_BYTES: usize = 48;
/// How many offsets one thread takes at a time.
const STRETCH: usize = 32 << 10;
/// So many of those may go to a decoder. Random bytes have about 25 that look right.
const TRIES: usize = 256;

/// The start of PEM, a field of every JWK, and the identifiers of Ed25519 and of elliptic curves in DER. An RSA key is no small file.
const MARKS: [&[u8]; 4] = [b"BEGIN ", b"\"kty\"", b"\x06\x03\x2b\x65\x70", b"\x2a\x86\x48\xce\x3d"];
/// How long before a mark its stream may start, and how much of it is read.
const BEFORE_A_MARK: usize = 1 << 10;
const SMALL_FILE: usize = 4 << 10;
/// How often each form of a mark is followed up in one call.
const HITS: usize = 16;

const FIXED_CODES: u8 = 1;
const OWN_CODES: u8 = 2;

/// By four lengths of three bits, how many of 128 patterns their codes take.
static SHARES: LazyLock<[u16; 1 << 12]> = LazyLock::new(|| {
    from_fn(|lengths| (0..4).map(|nth| 128 >> (lengths >> (3 * nth) & 7) & 127).sum())
});

/// Each mark, with the whole bytes of its fixed codes at each of the eight places in a byte.
static PACKED_MARKS: LazyLock<Vec<(&[u8], Finder)>> = LazyLock::new(|| {
    let at = |mark: &'static [u8], shift| (mark, Finder::new(&packed(mark, shift)).into_owned());
    MARKS.into_iter().flat_map(|mark| (0..8).map(move |shift| at(mark, shift))).collect()
});

/// The offsets, in order, at which a block with codes of its own decodes.
pub fn starts(bytes: &[u8], offsets: Range<usize>) -> Vec<usize> {
    let (end, shares) = (offsets.end, &*SHARES);
    let within = |first: usize| {
        let heads = bytes[first..].array_windows().take(STRETCH.min(end - first));
        let likely = (first..).zip(heads).filter(|(_, head)| has_complete_code(head, shares));
        let decodes = |at: &usize| decoded(&bytes[*at..], LEAST_BYTES).len() == LEAST_BYTES;
        Vec::from_iter(likely.map(|it| it.0).take(TRIES).filter(decodes))
    };
    offsets.into_par_iter().step_by(STRETCH).flat_map_iter(within).collect()
}

/// What may be small files with the fixed codes, whose marks of a key lie at these offsets.
pub fn small_files(bytes: &[u8], offsets: Range<usize>) -> impl Iterator<Item = Vec<u8>> {
    PACKED_MARKS.iter().flat_map(move |(mark, finder)| {
        let first = offsets.start;
        let hits = finder.find_iter(&bytes[offsets.clone()]).take(HITS).map(move |it| first + it);
        let starts = hits.flat_map(|hit| hit.saturating_sub(BEFORE_A_MARK)..hit);
        let likely = starts.filter(|at| bytes[*at] >> 1 & 3 == FIXED_CODES);
        let files = likely.map(|at| decoded(&bytes[at..], SMALL_FILE));
        files.filter(|file| memmem::find(file, mark).is_some())
    })
}

/// Whether a block has codes of its own, and the one for their lengths uses every pattern of bits once
/// (section 3.2.7). It is asked at every offset, so it has no branches.
#[inline(always)]
fn has_complete_code(head: &[u8; 16], shares: &[u16; 1 << 12]) -> bool {
    let (bits, counts) =
        (u128::from_le_bytes(*head), u32::from_le_bytes([head[0], head[1], head[2], 0]));
    let is_in_range =
        (head[0] >> 1 & 3 == OWN_CODES) & (counts >> 3 & 31 < 30) & (counts >> 8 & 31 < 30);
    let lengths = (bits >> 17) as u64 & !(u64::MAX << (3 * (4 + (counts >> 13 & 15))));
    let share = |nth: u32| shares[(lengths >> (12 * nth)) as usize & 0xfff];
    is_in_range & (share(0) + share(1) + share(2) + share(3) + share(4) == 128)
}

/// The whole bytes that the fixed codes of `text` fill, after `shift` other bits (section 3.2.6).
fn packed(text: &[u8], shift: u32) -> Vec<u8> {
    let (mut bits, mut end) = (0u128, shift);
    for byte in text.iter().map(|it| u16::from(*it)) {
        let (code, length) = if byte < 144 { (0x30 + byte, 8) } else { (0x100 + byte, 9) };
        bits |= u128::from(code.reverse_bits() >> (16 - length)) << end;
        end += length;
    }
    bits.to_le_bytes()[shift.div_ceil(8) as usize..end as usize / 8].to_vec()
}

/// The first bytes of a stream, up to any error.
fn decoded(stream: &[u8], most: usize) -> Vec<u8> {
    let (mut plain, flags) = (vec![0; most], TINFL_FLAG_USING_NON_WRAPPING_OUTPUT_BUF);
    let (.., length) = decompress(&mut DecompressorOxide::new(), stream, &mut plain, 0, flags);
    plain.truncate(length);
    plain
}

#[cfg(test)]
mod tests {
    use miniz_oxide::deflate::compress_to_vec;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Random bytes, and maps whose tiles are eight values in a row. Many of those decode with the fixed codes.
    fn other_data() -> Vec<u8> {
        let mut bytes = vec![0; 1 << 20];
        StdRng::seed_from_u64(1).fill(&mut bytes[..]);
        for (first, tiles) in (0..=u8::MAX).step_by(8).zip(bytes.chunks_mut(16 << 10)) {
            tiles.iter_mut().for_each(|tile| *tile = first + *tile % 8);
        }
        bytes
    }

    #[test]
    fn only_a_real_block_with_its_own_codes_is_a_start() {
        let (mut pack, numbers) =
            (other_data(), String::from_iter((0..999).map(|it| it.to_string())));
        let start = pack.len();
        pack.extend(compress_to_vec(numbers.as_bytes(), 9));
        assert_eq!(starts(&pack, 0..pack.len()), [start]);
    }

    #[test]
    fn a_small_file_is_found_by_its_mark_at_any_place_in_a_byte() {
        let other = other_data();
        assert_eq!(small_files(&other, 0..other.len()).count(), 0);
        // These are zlib's. Each byte of 0xf0 or more takes nine bits.
        for (lead, stream) in STREAMS.into_iter().enumerate() {
            let pack = [&other[..4096], stream, &other[..99]].concat();
            let file = [&Vec::from_iter((0xf0..).take(lead)), &b"-BEGIN A\x06"[..]].concat();
            assert!(small_files(&pack, 0..pack.len()).any(|it| it == file), "{lead}");
        }
    }

    const STREAMS: [&[u8]; 8] = [
        b"\xd3\x75\x72\x75\xf7\xf4\x53\x70\x64\x03\x00",
        b"\xfb\xa0\xeb\xe4\xea\xee\xe9\xa7\xe0\xc8\x06\x00",
        b"\xfb\xf0\x51\xd7\xc9\xd5\xdd\xd3\x4f\xc1\x91\x0d\x00",
        b"\xfb\xf0\xf1\x93\xae\x93\xab\xbb\xa7\x9f\x82\x23\x1b\x00",
        b"\xfb\xf0\xf1\xd3\x67\x5d\x27\x57\x77\x4f\x3f\x05\x47\x36\x00",
        b"\xfb\xf0\xf1\xd3\xe7\x2f\xba\x4e\xae\xee\x9e\x7e\x0a\x8e\x6c\x00",
        b"\xfb\xf0\xf1\xd3\xe7\x2f\x5f\x75\x9d\x5c\xdd\x3d\xfd\x14\x1c\xd9\x00",
        b"\xfb\xf0\xf1\xd3\xe7\x2f\x5f\xbf\xe9\x3a\xb9\xba\x7b\xfa\x29\x38\xb2\x01\x00",
    ];
}
