//! The one loop in which the code spends its time, for each kind of processor.

use std::array;

use super::field;

/// Adds `factor * source` to `sum`, byte by byte. The two have one length.
pub fn mul_add(sum: &mut [u8], source: &[u8], factor: u8) {
    assert_eq!(sum.len(), source.len());
    #[cfg(target_arch = "x86_64")]
    if x86::with_gfni(sum, source, factor) || x86::with_avx2(sum, source, factor) {
        return;
    }
    portable(sum, source, factor);
}

/// Shifts and masks with no table, which compilers vectorise for any processor.
fn portable(sum: &mut [u8], source: &[u8], factor: u8) {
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

    use super::field;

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

    pub fn with_gfni(sum: &mut [u8], source: &[u8], factor: u8) -> bool {
        // SAFETY: the processor has both features.
        is_x86_feature_detected!("gfni")
            && is_x86_feature_detected!("avx2")
            && unsafe { gfni(sum, source, factor) }
    }

    pub fn with_avx2(sum: &mut [u8], source: &[u8], factor: u8) -> bool {
        // SAFETY: the processor has the feature.
        is_x86_feature_detected!("avx2") && unsafe { avx2(sum, source, factor) }
    }

    #[target_feature(enable = "gfni,avx2")]
    fn gfni(sum: &mut [u8], source: &[u8], factor: u8) -> bool {
        let factor = _mm256_set1_epi8(factor as i8);
        update(sum, source, |sum, bytes| _mm256_xor_si256(sum, _mm256_gf2p8mul_epi8(bytes, factor)))
    }

    #[target_feature(enable = "avx2")]
    fn avx2(sum: &mut [u8], source: &[u8], factor: u8) -> bool {
        let [low, high] = NIBBLE_PRODUCTS[usize::from(factor)].map(vector);
        let nibble = _mm256_set1_epi8(0x0f);
        update(sum, source, |sum, bytes| {
            let low = _mm256_shuffle_epi8(low, _mm256_and_si256(bytes, nibble));
            let high =
                _mm256_shuffle_epi8(high, _mm256_and_si256(_mm256_srli_epi16(bytes, 4), nibble));
            _mm256_xor_si256(sum, _mm256_xor_si256(low, high))
        })
    }

    /// Replaces each vector of `sum` with `step` of it and the same vector of `source`.
    #[inline(always)]
    fn update(sum: &mut [u8], source: &[u8], step: impl Fn(__m256i, __m256i) -> __m256i) -> bool {
        let (Some(last_sum), Some(last_source)) = (sum.last_chunk(), source.last_chunk()) else {
            return false;
        };
        // A ragged end overlaps the last whole vector, so it is worked out before that changes.
        let last = step(vector(*last_sum), vector(*last_source));
        for (sum, source) in sum.as_chunks_mut().0.iter_mut().zip(source.as_chunks().0) {
            *sum = bytes(step(vector(*sum), vector(*source)));
        }
        let last_at = sum.len() - LANES;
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

    type Kernel = fn(&mut [u8], &[u8], u8) -> bool;

    const KERNELS: &[Kernel] = &[
        #[cfg(target_arch = "x86_64")]
        x86::with_gfni,
        #[cfg(target_arch = "x86_64")]
        x86::with_avx2,
        |sum, source, factor| {
            portable(sum, source, factor);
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
            let source: Vec<u8> = (0..len).map(|at| at as u8).collect();
            let start: Vec<u8> = (0..len).map(|at| (at * 7 + 3) as u8).collect();
            for factor in 0..=255 {
                let products = source.iter().map(|&byte| field::mul(byte, factor));
                let expected: Vec<u8> = products.zip(&start).map(|(a, b)| a ^ b).collect();
                for kernel in KERNELS {
                    let mut sum = start.clone();
                    let ran = kernel(&mut sum, &source, factor);
                    assert_eq!(&sum, if ran { &expected } else { &start }, "{len} x {factor}");
                }
            }
        }
    }
}
