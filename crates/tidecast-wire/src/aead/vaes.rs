//! AES-128-GCM (NIST SP 800-38D) on 512-bit vectors. No branch or address depends on a secret.
//!
//! GHASH is computed as POLYVAL on byte-reversed blocks (RFC 8452, appendix A).

#![allow(unsafe_code, reason = "vector loads and stores, and calls with target features")]

use std::arch::x86_64::*;

use zeroize::{Zeroize, ZeroizeOnDrop};

use super::Nonce;

const BLOCK: usize = 16;
const VECTOR: usize = 64;
/// Blocks that are hashed between two reductions.
const STRIDE: usize = 16;
/// The top half of POLYVAL's polynomial.
const POLYNOMIAL: u64 = 0xc2 << 56;

/// One exists only if the processor has every feature that this module uses.
#[derive(Zeroize, ZeroizeOnDrop)]
pub(crate) struct Key {
    rounds: [__m128i; 11],
    /// The hash key's powers, falling to the first, then zeros for a vector that reaches past them.
    powers: [__m128i; STRIDE + 3],
}

impl Key {
    pub fn new(key: [u8; BLOCK]) -> Option<Self> {
        let is_supported = is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("vaes")
            && is_x86_feature_detected!("vpclmulqdq");
        // SAFETY: the processor has the features.
        is_supported.then(|| unsafe { Self::expand(key) })
    }

    pub fn seal(&self, nonce: Nonce, header: &[u8], payload: &mut [u8]) -> [u8; BLOCK] {
        // SAFETY: `new` has found the features.
        unsafe {
            self.apply_keystream(nonce, payload);
            self.tag(nonce, header, payload).to_le_bytes()
        }
    }

    /// Decrypts `payload` if `tag` is true, and returns whether it is.
    pub fn open(&self, nonce: Nonce, header: &[u8], payload: &mut [u8], tag: [u8; BLOCK]) -> bool {
        // SAFETY: `new` has found the features.
        unsafe {
            let difference = self.tag(nonce, header, payload) ^ u128::from_le_bytes(tag);
            let is_true = std::hint::black_box(difference as u64 | (difference >> 64) as u64) == 0;
            if is_true {
                self.apply_keystream(nonce, payload);
            }
            is_true
        }
    }

    #[target_feature(enable = "avx512bw,vaes,vpclmulqdq")]
    fn expand(key: [u8; BLOCK]) -> Self {
        let zero = _mm_setzero_si128();
        let mut this = Self { rounds: [block(u128::from_le_bytes(key)); _], powers: [zero; _] };
        for (round, constant) in (1..).zip([1, 2, 4, 8, 16, 32, 64, 128, 0x1b, 0x36]) {
            // With the same word in every column, a last round is SubWord and the XOR of a constant.
            let last = this.rounds[round - 1];
            let rotated = _mm_shuffle_epi8(last, _mm_set1_epi32(0x0c0f_0e0d));
            let word = _mm_aesenclast_si128(rotated, _mm_set1_epi32(constant));
            let sums = _mm_xor_si128(last, _mm_slli_si128::<4>(last));
            let sums = _mm_xor_si128(sums, _mm_slli_si128::<8>(sums));
            this.rounds[round] = _mm_xor_si128(sums, word);
        }
        let key = number(this.encrypt_block(zero)).swap_bytes();
        let carry = (key.cast_signed() >> 127).cast_unsigned();
        this.powers[STRIDE - 1] = block(key << 1 ^ carry & (u128::from(POLYNOMIAL) << 64 | 1));
        for power in 2..=STRIDE {
            let (a, b) = (this.powers[STRIDE - power / 2], this.powers[STRIDE - power.div_ceil(2)]);
            let mut product = Product::new();
            product.add(_mm512_zextsi128_si512(a), _mm512_zextsi128_si512(b));
            this.powers[STRIDE - power] = product.reduce();
        }
        this
    }

    #[target_feature(enable = "avx512bw,vaes,vpclmulqdq")]
    fn tag(&self, nonce: Nonce, header: &[u8], payload: &[u8]) -> u128 {
        let mask = self.encrypt_block(block((nonce << 32 | 1).swap_bytes()));
        let hash = self.absorb(self.absorb(_mm_setzero_si128(), header), payload);
        let bits = _mm_set_epi64x(8 * header.len() as i64, 8 * payload.len() as i64);
        let mut product = Product::new();
        product.add(_mm512_zextsi128_si512(_mm_xor_si128(hash, bits)), self.powers_from(1));
        number(product.reduce()).swap_bytes() ^ number(mask)
    }

    /// Goes on hashing, over `bytes` filled up to whole blocks with zeros.
    #[inline]
    #[target_feature(enable = "avx512bw,vaes,vpclmulqdq")]
    fn absorb(&self, mut hash: __m128i, bytes: &[u8]) -> __m128i {
        let (whole, rest) = bytes.as_chunks::<{ STRIDE * BLOCK }>();
        for run in whole {
            hash = self.absorb_run(hash, run);
        }
        if rest.is_empty() { hash } else { self.absorb_run(hash, rest) }
    }

    #[inline]
    #[target_feature(enable = "avx512bw,vaes,vpclmulqdq")]
    fn absorb_run(&self, hash: __m128i, run: &[u8]) -> __m128i {
        let (mut product, mut carried) = (Product::new(), _mm512_zextsi128_si512(hash));
        for at in 0..run.len().div_ceil(VECTOR) {
            let rest = &run[at * VECTOR..];
            let blocks = _mm512_xor_si512(reversed(load(rest)), carried);
            product.add(blocks, self.powers_from(rest.len().div_ceil(BLOCK)));
            carried = _mm512_setzero_si512();
        }
        product.reduce()
    }

    #[inline]
    #[target_feature(enable = "avx512bw")]
    fn powers_from(&self, highest: usize) -> __m512i {
        let four = &self.powers[STRIDE - highest..][..4];
        // SAFETY: four blocks fill a vector.
        unsafe { _mm512_loadu_si512(four.as_ptr().cast()) }
    }

    #[target_feature(enable = "avx512bw,vaes,vpclmulqdq")]
    fn apply_keystream(&self, nonce: Nonce, bytes: &mut [u8]) {
        let mut rounds = [_mm512_setzero_si512(); 11];
        for (wide, &round) in rounds.iter_mut().zip(&self.rounds) {
            *wide = _mm512_broadcast_i32x4(round);
        }
        // Reversed, a block has its count in its lowest word. The count 1 masks the tag.
        let first = _mm512_set_epi64(0, 5, 0, 4, 0, 3, 0, 2);
        let mut counts = _mm512_add_epi32(_mm512_broadcast_i32x4(block(nonce << 32)), first);
        for piece in bytes.chunks_mut(VECTOR) {
            let mut state = _mm512_xor_si512(reversed(counts), rounds[0]);
            for &round in &rounds[1..10] {
                state = _mm512_aesenc_epi128(state, round);
            }
            let result = _mm512_xor_si512(_mm512_aesenclast_epi128(state, rounds[10]), load(piece));
            // SAFETY: the mask covers only bytes of `piece`.
            unsafe { _mm512_mask_storeu_epi8(piece.as_mut_ptr().cast(), mask(piece), result) };
            counts = _mm512_add_epi32(counts, _mm512_set_epi64(0, 4, 0, 4, 0, 4, 0, 4));
        }
    }

    #[inline]
    #[target_feature(enable = "aes")]
    fn encrypt_block(&self, block: __m128i) -> __m128i {
        let mut state = _mm_xor_si128(block, self.rounds[0]);
        for &round in &self.rounds[1..10] {
            state = _mm_aesenc_si128(state, round);
        }
        _mm_aesenclast_si128(state, self.rounds[10])
    }
}

/// A sum of products of blocks, in four lanes, before it is reduced.
struct Product {
    low: __m512i,
    middle: __m512i,
    high: __m512i,
}

impl Product {
    #[inline]
    #[target_feature(enable = "avx512bw")]
    fn new() -> Self {
        let zero = _mm512_setzero_si512();
        Self { low: zero, middle: zero, high: zero }
    }

    #[inline]
    #[target_feature(enable = "avx512bw,vpclmulqdq")]
    fn add(&mut self, a: __m512i, b: __m512i) {
        self.low = _mm512_xor_si512(self.low, _mm512_clmulepi64_epi128::<0x00>(a, b));
        self.middle = _mm512_xor_si512(self.middle, _mm512_clmulepi64_epi128::<0x01>(a, b));
        self.middle = _mm512_xor_si512(self.middle, _mm512_clmulepi64_epi128::<0x10>(a, b));
        self.high = _mm512_xor_si512(self.high, _mm512_clmulepi64_epi128::<0x11>(a, b));
    }

    /// Folds each part into the one above it, which divides by x^128, and adds up the lanes.
    #[inline]
    #[target_feature(enable = "avx512bw,vpclmulqdq")]
    fn reduce(self) -> __m128i {
        let fold = |lower, upper| {
            let product =
                _mm512_clmulepi64_epi128::<0>(lower, _mm512_set1_epi64(POLYNOMIAL as i64));
            _mm512_xor_si512(_mm512_xor_si512(upper, _mm512_shuffle_epi32::<0x4e>(lower)), product)
        };
        let lanes = fold(fold(self.low, self.middle), self.high);
        let pair =
            _mm256_xor_si256(_mm512_castsi512_si256(lanes), _mm512_extracti64x4_epi64::<1>(lanes));
        _mm_xor_si128(_mm256_castsi256_si128(pair), _mm256_extracti128_si256::<1>(pair))
    }
}

/// The start of `bytes`, filled up with zeros.
#[inline]
#[target_feature(enable = "avx512bw")]
fn load(bytes: &[u8]) -> __m512i {
    // SAFETY: the mask covers only bytes of `bytes`.
    unsafe { _mm512_maskz_loadu_epi8(mask(bytes), bytes.as_ptr().cast()) }
}

#[inline]
fn mask(bytes: &[u8]) -> __mmask64 {
    if bytes.len() < VECTOR { (1 << bytes.len()) - 1 } else { u64::MAX }
}

/// Reverses the bytes of each block.
#[inline]
#[target_feature(enable = "avx512bw")]
fn reversed(blocks: __m512i) -> __m512i {
    let order = block(0x0001_0203_0405_0607_0809_0a0b_0c0d_0e0f);
    _mm512_shuffle_epi8(blocks, _mm512_broadcast_i32x4(order))
}

#[inline]
fn block(number: u128) -> __m128i {
    // SAFETY: both are 16 bytes of any value.
    unsafe { std::mem::transmute(number) }
}

#[inline]
fn number(block: __m128i) -> u128 {
    // SAFETY: both are 16 bytes of any value.
    unsafe { std::mem::transmute(block) }
}
