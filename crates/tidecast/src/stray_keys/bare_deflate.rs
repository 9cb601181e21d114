//! Finds where deflate streams (RFC 1951) start in a pack that gives them no header.
//!
//! A decoder takes microseconds to reject an offset, so the first 16 bytes at each are looked at first.

use std::collections::BTreeSet;
use std::ops::Range;

use miniz_oxide::inflate::TINFLStatus;
use miniz_oxide::inflate::core::inflate_flags::TINFL_FLAG_USING_NON_WRAPPING_OUTPUT_BUF;
use miniz_oxide::inflate::core::{DecompressorOxide, decompress};
use rayon::prelude::*;

/// A stream must decode this far. No key is shorter.
const LEAST_BYTES: usize = 48;
/// Text that starts with fewer different bytes is more likely a flat colour that happens to decode.
const LEAST_VARIETY: usize = 8;
/// How many offsets one thread takes at a time.
const STRETCH: usize = 32 << 10;
/// So many of those may go to a decoder. Random bytes have about 25 that look right.
const TRIES: usize = 256;

const FIXED_CODES: u128 = 1;
const OWN_CODES: u128 = 2;

/// The offsets, in order, at which `bytes` decode.
pub fn starts(bytes: &[u8], offsets: Range<usize>) -> Vec<usize> {
    let end = offsets.end;
    let within = |first: usize| {
        let bits = |at: usize| bytes[at..].first_chunk().map(|it| u128::from_le_bytes(*it));
        let looks_right = |bits: u128| match bits >> 1 & 3 {
            FIXED_CODES => starts_as_text(bits >> 3),
            OWN_CODES => has_whole_code(bits >> 3),
            _ => false,
        };
        let likely =
            (first..end.min(first + STRETCH)).filter(|at| bits(*at).is_some_and(looks_right));
        Vec::from_iter(likely.take(TRIES).filter(|at| decodes(&bytes[*at..])))
    };
    offsets.into_par_iter().step_by(STRETCH).flat_map_iter(within).collect()
}

/// Whether the code for a block's code lengths uses every pattern of bits once (section 3.2.7).
fn has_whole_code(header: u128) -> bool {
    let (literals, distances, count) = (header & 31, header >> 5 & 31, 4 + (header >> 10 & 15));
    let lengths = (header >> 14) as u64 & ((1 << (3 * count)) - 1);
    let share = |nth: u64| 128 >> (lengths >> (3 * nth) & 7) & 127;
    literals < 30 && distances < 30 && (0..19).map(share).sum::<u32>() == 128
}

/// Whether the first symbols of a block with the fixed codes are text and short repeats of it (section 3.2.6).
/// Nearly any bits are such a block for a while, and encoders choose it only for small files.
fn starts_as_text(mut bits: u128) -> bool {
    let (mut left, mut written) = (125, 0);
    while left >= 32 {
        let code = (bits as u8).reverse_bits();
        let used = match code.checked_sub(0x30) {
            Some(b'\t' | b'\n' | b'\r' | b' '..=b'~') => 8,
            None if code >> 1 != 0 => {
                let length = u32::from(code >> 1);
                let before = 7 + (length.saturating_sub(5) / 4);
                let distance = u32::from(((bits >> before) as u8).reverse_bits() >> 3);
                if distance >= written {
                    return false;
                }
                written += 2;
                before + 5 + (distance / 2).saturating_sub(1)
            }
            _ => return false,
        };
        (bits, left, written) = (bits >> used, left - used, written + 1);
    }
    true
}

fn decodes(stream: &[u8]) -> bool {
    let (mut plain, flags) = ([0; LEAST_BYTES], TINFL_FLAG_USING_NON_WRAPPING_OUTPUT_BUF);
    let (status, _, length) =
        decompress(&mut DecompressorOxide::new(), stream, &mut plain, 0, flags);
    let is_flat = || BTreeSet::from(plain).len() < LEAST_VARIETY;
    matches!(status, TINFLStatus::Done | TINFLStatus::HasMoreOutput)
        && length == LEAST_BYTES
        && (u128::from(stream[0]) >> 1 & 3 == OWN_CODES || !is_flat())
}

#[cfg(test)]
mod tests {
    use miniz_oxide::deflate::compress_to_vec;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn streams_with_either_kind_of_code_are_found_among_random_bytes_and_flat_colours() {
        let mut pack = vec![0; 1 << 20];
        StdRng::seed_from_u64(1).fill(&mut pack[..]);
        pack.extend((0..=u8::MAX).flat_map(|shade| [shade; 100]));
        let (mut expected, mut kinds) = (Vec::new(), BTreeSet::new());
        let line = "-----BEGIN A TEXT-----\nThe quick brown fox jumps over the lazy dog.\n";
        let numbers = String::from_iter((0..9999).map(|it| it.to_string()));
        for (text, level) in [line, &numbers].into_iter().flat_map(|it| [(it, 1), (it, 9)]) {
            let stream = compress_to_vec(text.as_bytes(), level);
            kinds.insert(u128::from(stream[0]) >> 1 & 3);
            expected.push(pack.len());
            pack.extend(stream);
        }
        assert_eq!(kinds, [FIXED_CODES, OWN_CODES].into());
        let found = starts(&pack, 0..pack.len());
        assert!(expected.iter().all(|at| found.contains(at)), "{found:?}");
        assert!(found.len() < 20, "{found:?}");
    }
}
