//! Finds where deflate streams (RFC 1951) start in a pack that gives them no header.
//!
//! A decoder takes microseconds to reject an offset, so the first 16 bytes at each are looked at first.

use std::array::from_fn;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::LazyLock;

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

const FIXED_CODES: usize = 1;
const OWN_CODES: usize = 2;

/// The offsets, in order, at which `bytes` decode.
pub fn starts(bytes: &[u8], offsets: Range<usize>) -> Vec<usize> {
    let (end, tables) = (offsets.end, &*TABLES);
    let within = |first: usize| {
        let heads = bytes[first..].array_windows().take(STRETCH.min(end - first));
        let likely = (first..).zip(heads).filter(|(_, head)| tables.looks_right(head));
        Vec::from_iter(likely.map(|it| it.0).take(TRIES).filter(|at| decodes(&bytes[*at..])))
    };
    offsets.into_par_iter().step_by(STRETCH).flat_map_iter(within).collect()
}

/// What spares nearly every offset a branch that can't be predicted.
struct Tables {
    /// By a block's first 13 bits: whether it may have codes of its own, and whether it starts with a letter in the fixed ones.
    kinds: [(bool, bool); 1 << 13],
    /// By four lengths of three bits: how many of 128 patterns their codes take.
    shares: [u16; 1 << 12],
}

static TABLES: LazyLock<Tables> = LazyLock::new(|| Tables {
    kinds: from_fn(|bits| {
        let (kind, literals, distances) = (bits >> 1 & 3, bits >> 3 & 31, bits >> 8 & 31);
        (
            kind == OWN_CODES && literals < 30 && distances < 30,
            kind == FIXED_CODES && is_letter((bits >> 3) as u8),
        )
    }),
    shares: from_fn(|lengths| (0..4).map(|nth| 128 >> (lengths >> (3 * nth) & 7) & 127).sum()),
});

impl Tables {
    /// A block's own code for its code lengths must use every pattern of bits once (section 3.2.7).
    #[inline(always)]
    fn looks_right(&self, head: &[u8; 16]) -> bool {
        let bits = u128::from_le_bytes(*head);
        let (has_own_codes, has_a_letter) = self.kinds[bits as usize & 0x1fff];
        let count = 4 + (bits as u32 >> 13 & 15);
        let lengths = (bits >> 17) as u64 & !(u64::MAX << (3 * count));
        let share = |nth: u32| self.shares[(lengths >> (12 * nth)) as usize & 0xfff];
        let is_whole = share(0) + share(1) + share(2) + share(3) + share(4) == 128;
        has_own_codes & is_whole || has_a_letter && starts_as_text(bits >> 3)
    }
}

fn is_letter(code: u8) -> bool {
    matches!(code.reverse_bits().checked_sub(0x30), Some(b'\t' | b'\n' | b'\r' | b' '..=b'~'))
}

/// Whether the first symbols of a block with the fixed codes are text and short repeats of it (section 3.2.6).
/// Nearly any bits are such a block for a while, and encoders choose it only for small files.
fn starts_as_text(mut bits: u128) -> bool {
    let (mut left, mut written) = (125, 0);
    while left >= 32 {
        let used = match u32::from((bits as u8).reverse_bits() >> 1) {
            _ if is_letter(bits as u8) => 8,
            length @ 1..24 => {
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
        && (usize::from(stream[0]) >> 1 & 3 == OWN_CODES || !is_flat())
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
            kinds.insert(usize::from(stream[0]) >> 1 & 3);
            expected.push(pack.len());
            pack.extend(stream);
        }
        assert_eq!(kinds, [FIXED_CODES, OWN_CODES].into());
        let found = starts(&pack, 0..pack.len());
        assert!(expected.iter().all(|at| found.contains(at)), "{found:?}");
        assert!(found.len() < 20, "{found:?}");
    }
}
