//! The one loop in which the code spends its time, for each kind of processor.

use std::array;

use super::field;

/// A factor, and the bytes to multiply by it.
pub type Term<'a> = (u8, &'a [u8]);

/// Terms that are added in one pass, which saves loading and storing the sum for each.
const GROUP: usize = 4;

/// Adds every term to `sum`, byte by byte. All have one length.
pub fn add_terms<'a>(sum: &mut [u8], terms: impl Iterator<Item = Term<'a>>) {
    let (mut group, mut waiting) = ([(0, &[][..]); GROUP], 0);
    for term in terms {
        assert_eq!(term.1.len(), sum.len());
        group[waiting] = term;
        waiting = (waiting + 1) % GROUP;
        if waiting == 0 {
            add_group(sum, group);
        }
    }
    group[..waiting].iter().for_each(|&term| add_group(sum, [term]));
}

fn add_group<const N: usize>(sum: &mut [u8], terms: [Term<'_>; N]) {
    #[cfg(target_arch = "x86_64")]
    if x86::with_gfni(sum, terms) || x86::with_avx2(sum, terms) {
        return;
    }
    terms.into_iter().for_each(|term| portable(sum, term));
}

/// Shifts and masks with no table, which compilers vectorise for any processor.
fn portable(sum: &mut [u8], (factor, source): Term<'_>) {
    if factor == 1 {
        return sum.iter_mut().zip(source).for_each(|(sum, byte)| *sum ^= byte);
    }
    let multiples: [u8; 8] = array::from_fn(|bit| field::mul(factor, 1 << bit));
    for (sum, byte) in sum.iter_mut().zip(source) {
        for (bit, multiple) in multiples.iter().enumerate() {
            *sum ^= (byte >> bit & 1).wrapping_neg() & multiple;
        }
    }
}

/// Each entry point does nothing and returns false if it can't run here, or on so few bytes.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code)]
mod x86 {
    use std::arch::x86_64::*;
    use std::mem::transmute;

    use super::{Term, field};

    const LANES: usize = 32;

    /// For each factor, its products with every low nibble and every high nibble.
    static NIBBLE_PRODUCTS: [[[u8; LANES]; 2]; 256] = {
        let mut table = [[[0; LANES]; 2]; 256];
        let mut entry = 0;
        while entry < 256 * LANES {
            let (factor, lane) = (entry / LANES, entry % LANES);
            table[factor][0][lane] = field::mul(factor as u8, lane as u8 & 0x0f);
            table[factor][1][lane] = field::mul(factor as u8, (lane as u8) << 4);
            entry += 1;
        }
        table
    };

    pub fn with_gfni<const N: usize>(sum: &mut [u8], terms: [Term<'_>; N]) -> bool {
        // SAFETY: the processor has both features.
        is_x86_feature_detected!("gfni")
            && is_x86_feature_detected!("avx2")
            && unsafe { gfni(sum, terms) }
    }

    pub fn with_avx2<const N: usize>(sum: &mut [u8], terms: [Term<'_>; N]) -> bool {
        // SAFETY: the processor has the feature.
        is_x86_feature_detected!("avx2") && unsafe { avx2(sum, terms) }
    }

    #[target_feature(enable = "gfni,avx2")]
    fn gfni<const N: usize>(sum: &mut [u8], terms: [Term<'_>; N]) -> bool {
        update(sum, terms, |sum, factor, bytes| {
            _mm256_xor_si256(sum, _mm256_gf2p8mul_epi8(bytes, _mm256_set1_epi8(factor as i8)))
        })
    }

    #[target_feature(enable = "avx2")]
    fn avx2<const N: usize>(sum: &mut [u8], terms: [Term<'_>; N]) -> bool {
        let nibble = _mm256_set1_epi8(0x0f);
        update(sum, terms, |sum, factor, bytes| {
            let [low, high] = NIBBLE_PRODUCTS[usize::from(factor)];
            let low = _mm256_shuffle_epi8(vector(low), _mm256_and_si256(bytes, nibble));
            let high = _mm256_shuffle_epi8(
                vector(high),
                _mm256_and_si256(_mm256_srli_epi16(bytes, 4), nibble),
            );
            _mm256_xor_si256(sum, _mm256_xor_si256(low, high))
        })
    }

    /// Passes each vector of `sum` through `step` with each term's factor and matching vector.
    #[inline(always)]
    fn update<const N: usize>(
        sum: &mut [u8],
        terms: [Term<'_>; N],
        step: impl Fn(__m256i, u8, __m256i) -> __m256i,
    ) -> bool {
        let Some(last_at) = sum.len().checked_sub(LANES) else { return false };
        let terms = terms.map(|(factor, source)| (factor, &source[..sum.len()]));
        // A ragged end overlaps the last whole vector, so it is worked out before that changes.
        let mut last = vector(sum[last_at..].as_chunks().0[0]);
        for (factor, source) in terms {
            last = step(last, factor, vector(source[last_at..].as_chunks().0[0]));
        }
        for (nth, place) in sum.as_chunks_mut().0.iter_mut().enumerate() {
            let mut total = vector(*place);
            for (factor, source) in terms {
                total = step(total, factor, vector(source.as_chunks().0[nth]));
            }
            *place = bytes(total);
        }
        sum[last_at..].copy_from_slice(&bytes(last));
        true
    }

    #[inline(always)]
    fn vector(bytes: [u8; LANES]) -> __m256i {
        // SAFETY: both are 32 bytes for which every value is valid.
        unsafe { transmute(bytes) }
    }

    #[inline(always)]
    fn bytes(vector: __m256i) -> [u8; LANES] {
        // SAFETY: both are 32 bytes for which every value is valid.
        unsafe { transmute(vector) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Kernel = fn(&mut [u8], [Term<'_>; GROUP]) -> bool;

    const KERNELS: &[Kernel] = &[
        #[cfg(target_arch = "x86_64")]
        x86::with_gfni,
        #[cfg(target_arch = "x86_64")]
        x86::with_avx2,
        |sum, terms| {
            terms.into_iter().for_each(|term| portable(sum, term));
            true
        },
    ];

    #[test]
    fn multiplies_as_fips_197_does() {
        assert_eq!(field::mul(0x57, 0x83), 0xc1);
        assert_eq!(field::mul(0x57, 0x13), 0xfe);
        assert_eq!(field::div(0xc1, 0x83), 0x57);
    }

    /// Edges with different processors must make the same parity, or they would reuse a nonce.
    #[test]
    fn every_kernel_gives_the_fields_products() {
        for len in [0, 1, 31, 32, 33, 256, 1407] {
            let ramp: Vec<u8> = (0..len + GROUP).map(|at| at as u8).collect();
            let start: Vec<u8> = (0..len).map(|at| (at * 7 + 3) as u8).collect();
            for factor in 0..=255u8 {
                let terms =
                    array::from_fn(|nth| (factor.rotate_left(nth as u32), &ramp[nth..][..len]));
                let total = |at: usize| {
                    terms.iter().fold(start[at], |sum, (factor, bytes)| {
                        sum ^ field::mul(*factor, bytes[at])
                    })
                };
                let expected: Vec<u8> = (0..len).map(total).collect();
                for kernel in KERNELS {
                    let mut sum = start.clone();
                    let ran = kernel(&mut sum, terms);
                    assert_eq!(&sum, if ran { &expected } else { &start }, "{len} x {factor}");
                }
            }
        }
    }
}
