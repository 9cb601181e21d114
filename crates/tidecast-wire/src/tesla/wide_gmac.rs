//! The start of a symbol's AES-GMAC, on 512-bit vectors.
//!
//! The library works out the powers of its hash key anew for each message, which is most of its time
//! for a symbol. This keeps them. Edges use it with secret keys, so it neither branches nor indexes on one.

use std::arch::x86_64::*;

use aws_lc_rs::aead::NONCE_LEN;
use aws_lc_rs::aead::quic::{self, HeaderProtectionKey};
use aws_lc_rs::cipher::{AES_128, EncryptingKey, UnboundCipherKey};

use super::{Tag, prefix};

const BLOCK: usize = 16;
const LANES: usize = 4;
/// The polynomial of POLYVAL, which is GHASH with its bytes reversed (RFC 8452, appendix A).
const POLYNOMIAL: u128 = 0xc2 << 120 | 1;

/// A key, for symbols of one length.
pub(super) struct WideGmac {
    /// Its mask is the start of one block of AES.
    cipher: HeaderProtectionKey,
    /// The power of the hash key by which each block is multiplied.
    powers: Vec<[u128; LANES]>,
    /// What the last block adds, which has the length.
    ending: u128,
}

#[allow(unsafe_code, reason = "calling functions with target features, and loading vectors")]
impl WideGmac {
    /// `None` if this processor lacks the instructions.
    pub fn new(key: &[u8; BLOCK], len: usize) -> Option<Self> {
        let is_able =
            is_x86_feature_detected!("avx512bw") && is_x86_feature_detected!("vpclmulqdq");
        // SAFETY: the processor has the features.
        is_able.then(|| unsafe { Self::prepare(key, len) })?
    }

    /// `symbol` must have the length that this was made for.
    pub fn tag(&self, nonce: [u8; NONCE_LEN], symbol: &[u8]) -> Tag {
        let mut counter = 1_u128.to_be_bytes();
        counter[..NONCE_LEN].copy_from_slice(&nonce);
        let mask = self.cipher.new_mask(&counter).expect("it has the length of a sample");
        // SAFETY: `new` found the features.
        let hash = unsafe { self.hash(symbol) } ^ self.ending;
        (u32::from_be_bytes(prefix(&mask)) ^ (hash >> 96) as u32).to_be_bytes()
    }

    #[target_feature(enable = "avx512bw,vpclmulqdq")]
    fn prepare(key: &[u8; BLOCK], len: usize) -> Option<Self> {
        let mut zeros = [0; BLOCK];
        EncryptingKey::ecb(UnboundCipherKey::new(&AES_128, key).ok()?)
            .ok()?
            .encrypt(&mut zeros)
            .ok()?;
        let reversed = u128::from_be_bytes(zeros);
        let hash_key =
            (reversed << 1) ^ (std::hint::black_box((reversed >> 127).wrapping_neg()) & POLYNOMIAL);
        let (mut powers, mut power) = (vec![[0; LANES]; len.div_ceil(LANES * BLOCK)], hash_key);
        for place in powers.as_flattened_mut()[..len.div_ceil(BLOCK)].iter_mut().rev() {
            power = multiply(power, hash_key);
            *place = power;
        }
        let cipher = HeaderProtectionKey::new(&quic::AES_128, key).ok()?;
        Some(Self { cipher, powers, ending: multiply((8 * len as u128) << 64, hash_key) })
    }

    #[target_feature(enable = "avx512bw,vpclmulqdq")]
    fn hash(&self, symbol: &[u8]) -> u128 {
        let reversal = _mm512_broadcast_i32x4(vector(0x0001_0203_0405_0607_0809_0a0b_0c0d_0e0f));
        let mut sum = [_mm512_setzero_si512(); 3];
        for (bytes, powers) in symbol.chunks(LANES * BLOCK).zip(&self.powers) {
            let present = u64::MAX >> (LANES * BLOCK - bytes.len());
            // SAFETY: the mask keeps the first load within `bytes`, and `powers` fills a vector.
            let (blocks, powers) = unsafe {
                let blocks = _mm512_maskz_loadu_epi8(present, bytes.as_ptr().cast());
                (blocks, _mm512_loadu_si512(powers.as_ptr().cast()))
            };
            sum = add_products(sum, _mm512_shuffle_epi8(blocks, reversal), powers);
        }
        reduce(sum)
    }
}

/// The low, middle and high terms of a product in each lane.
type Products = [__m512i; 3];

#[target_feature(enable = "avx512bw,vpclmulqdq")]
fn multiply(one: u128, other: u128) -> u128 {
    let [one, other] = [one, other].map(|it| _mm512_zextsi128_si512(vector(it)));
    reduce(add_products([_mm512_setzero_si512(); 3], one, other))
}

#[inline]
#[target_feature(enable = "avx512bw,vpclmulqdq")]
fn add_products([low, middle, high]: Products, one: __m512i, other: __m512i) -> Products {
    let middle = _mm512_xor_si512(middle, _mm512_clmulepi64_epi128::<0x01>(one, other));
    [
        _mm512_xor_si512(low, _mm512_clmulepi64_epi128::<0x00>(one, other)),
        _mm512_xor_si512(middle, _mm512_clmulepi64_epi128::<0x10>(one, other)),
        _mm512_xor_si512(high, _mm512_clmulepi64_epi128::<0x11>(one, other)),
    ]
}

/// Adds up the lanes, and makes a Montgomery reduction.
#[inline]
#[target_feature(enable = "avx512bw,vpclmulqdq")]
fn reduce([low, middle, high]: Products) -> u128 {
    let middle = add_lanes(middle);
    let fold = |low: u128| {
        low.rotate_left(64) ^ number(_mm_clmulepi64_si128::<0x10>(vector(low), vector(POLYNOMIAL)))
    };
    add_lanes(high) ^ (middle >> 64) ^ fold(fold(add_lanes(low) ^ (middle << 64)))
}

#[inline]
#[target_feature(enable = "avx512bw")]
fn add_lanes(all: __m512i) -> u128 {
    let half = _mm256_xor_si256(_mm512_castsi512_si256(all), _mm512_extracti64x4_epi64::<1>(all));
    number(_mm_xor_si128(_mm256_castsi256_si128(half), _mm256_extracti128_si256::<1>(half)))
}

#[inline]
#[target_feature(enable = "sse4.1")]
fn vector(number: u128) -> __m128i {
    _mm_set_epi64x((number >> 64) as i64, number as i64)
}

#[inline]
#[target_feature(enable = "sse4.1")]
fn number(vector: __m128i) -> u128 {
    u128::from(_mm_extract_epi64::<1>(vector) as u64) << 64
        | u128::from(_mm_cvtsi128_si64(vector) as u64)
}

#[cfg(test)]
mod tests {
    use super::super::{KnownKeys, Tagger, Verifier, nonce};
    use crate::ids::ChannelId;

    #[test]
    fn a_console_agrees_with_the_library_at_every_length_and_notices_a_changed_bit() {
        let (channel, mut bytes) = (ChannelId([3; 8]), vec![0; 9000]);
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let (mut tagger, mut verifier) = (Tagger::new(channel), Verifier::new(channel));
        let keys = bytes.as_chunks().0[..200].to_vec();
        verifier.epochs.push(KnownKeys { sequence: 0, anchor: [0; 16], keys: keys.clone() });
        for len in 1..bytes.len() {
            let (interval, layer, number) = (len as u64 / 3 % 200, len as u8, (len as u64) << 29);
            let tag = tagger.tag_by_library(
                (interval, keys[interval as usize]),
                nonce(layer, number),
                &bytes[..len],
            );
            let mut verify = |symbol: &[u8]| verifier.verify(interval, layer, number, symbol, tag);
            assert_eq!(verify(&bytes[..len]), Some(true), "{len}");
            bytes[len * 7 / 8] ^= 1 << (len % 8);
            assert_eq!(verify(&bytes[..len]), Some(false), "{len}");
        }
    }
}
