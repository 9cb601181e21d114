//! The one loop in which the code spends its time, for each kind of processor.

use std::array;

use super::field;

/// Some bytes, and what to multiply them by.
pub type Term<'a> = (&'a [u8], u8);

/// Terms added in one pass. With one, the time goes on loading and storing the sum.
const GROUP: usize = 4;

/// Adds each term's product to `sum`, byte by byte. All have one length.
pub fn mul_add<'a>(sum: &mut [u8], terms: impl IntoIterator<Item = Term<'a>>) {
    let (mut group, mut held) = ([Term::default(); GROUP], 0);
    for term in terms {
        assert_eq!(sum.len(), term.0.len());
        group[held] = term;
        held = (held + 1) % GROUP;
        if held == 0 {
            add_group(sum, group);
        }
    }
    group[..held].iter().for_each(|&term| add_group(sum, [term]));
}

fn add_group<const N: usize>(sum: &mut [u8], terms: [Term<'_>; N]) {
    #[cfg(target_arch = "x86_64")]
    if x86::with_gfni(sum, terms) || x86::with_avx2(sum, terms) {
        return;
    }
    terms.into_iter().for_each(|term| portable(sum, term));
}

/// Shifts and masks with no table, which compilers vectorise for any processor.
fn portable(sum: &mut [u8], (source, factor): Term<'_>) {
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
        let factors = terms.map(|(_, factor)| vector([factor; LANES]));
        update(sum, terms, |sum, bytes, term| {
            _mm256_xor_si256(sum, _mm256_gf2p8mul_epi8(bytes, factors[term]))
        })
    }

    #[target_feature(enable = "avx2")]
    fn avx2<const N: usize>(sum: &mut [u8], terms: [Term<'_>; N]) -> bool {
        let tables = terms.map(|(_, factor)| NIBBLE_PRODUCTS[usize::from(factor)].map(vector));
        let nibble = _mm256_set1_epi8(0x0f);
        update(sum, terms, |sum, bytes, term| {
            let [low, high] = tables[term];
            let low = _mm256_shuffle_epi8(low, _mm256_and_si256(bytes, nibble));
            let high =
                _mm256_shuffle_epi8(high, _mm256_and_si256(_mm256_srli_epi16(bytes, 4), nibble));
            _mm256_xor_si256(sum, _mm256_xor_si256(low, high))
        })
    }

    /// Puts each vector of `sum` through `step` with the same vector of each term, and its index.
    #[inline(always)]
    fn update<const N: usize>(
        sum: &mut [u8],
        terms: [Term<'_>; N],
        step: impl Fn(__m256i, __m256i, usize) -> __m256i,
    ) -> bool {
        let Some(last_at) = sum.len().checked_sub(LANES) else { return false };
        let load = |from: &[u8], at: usize| vector(from[at..at + LANES].try_into().expect("whole"));
        let mut last = load(sum, last_at);
        let mut sources = [&[][..]; N];
        for (term, (source, _)) in terms.into_iter().enumerate() {
            // A ragged end overlaps the last whole vector, so it is worked out before that changes.
            last = step(last, load(source, last_at), term);
            sources[term] = &source.as_chunks().0[..sum.len() / LANES];
        }
        for (at, sum) in sum.as_chunks_mut().0.iter_mut().enumerate() {
            let mut total = vector(*sum);
            for (term, source) in sources.iter().enumerate() {
                total = step(total, vector(source[at]), term);
            }
            *sum = bytes(total);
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
        // Neither part fills a group.
        |sum, [first, rest @ ..]| {
            mul_add(sum, [first]);
            mul_add(sum, rest);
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
            let source: Vec<u8> = (0..len + GROUP).map(|at| at as u8).collect();
            let start: Vec<u8> = (0..len).map(|at| (at * 7 + 3) as u8).collect();
            for factor in 0..=255u8 {
                let terms: [Term<'_>; GROUP] =
                    array::from_fn(|n| (&source[n..][..len], factor.wrapping_add(59 * n as u8)));
                let add = |at: usize, sum: u8, (bytes, factor): &Term<'_>| {
                    field::mul(bytes[at], *factor) ^ sum
                };
                let expected: Vec<u8> = (0..len)
                    .map(|at| terms.iter().fold(start[at], |sum: u8, term| add(at, sum, term)))
                    .collect();
                for kernel in KERNELS {
                    let mut sum = start.clone();
                    let ran = kernel(&mut sum, terms);
                    assert_eq!(&sum, if ran { &expected } else { &start }, "{len} x {factor}");
                }
            }
        }
    }
}
