//! Hints that let bulk work run at the speed of the processor's vectors and memory.

use std::marker::PhantomData;

/// The bytes that a processor loads together.
pub const CACHE_LINE: usize = 64;

/// Runs `work`, which must be inlined, compiled for the widest vectors that this processor has.
#[allow(unsafe_code, reason = "calling a function with a target feature")]
#[inline(always)]
pub fn vectorised(work: impl FnOnce()) {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx512f")]
        fn with_avx512(work: impl FnOnce()) {
            work();
        }
        #[target_feature(enable = "avx2")]
        fn with_avx2(work: impl FnOnce()) {
            work();
        }
        if is_x86_feature_detected!("avx512f") {
            // SAFETY: the processor has the feature.
            return unsafe { with_avx512(work) };
        }
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the processor has the feature.
            return unsafe { with_avx2(work) };
        }
    }
    work();
}

/// Copies bytes without loading their new place into cache first, which halves the traffic to memory
/// for bytes that are not read soon.
pub struct Streamer<'a>(PhantomData<&'a mut [u8]>);

/// Runs `copies`. Its targets stay borrowed until all of them are complete.
#[allow(unsafe_code, reason = "the standard library has no portable streaming store")]
#[inline(always)]
pub fn streaming<'a>(copies: impl FnOnce(&mut Streamer<'a>)) {
    struct Fence;
    impl Drop for Fence {
        fn drop(&mut self) {
            #[cfg(target_arch = "x86_64")]
            // SAFETY: every x86-64 processor has SSE.
            unsafe {
                std::arch::x86_64::_mm_sfence()
            }
        }
    }
    let _even_after_a_panic = Fence;
    copies(&mut Streamer(PhantomData));
}

impl<'a> Streamer<'a> {
    /// Copies `source` to the start of `target`.
    #[inline(always)]
    pub fn copy(&mut self, target: &'a mut [u8], source: &[u8]) {
        let unaligned = target.as_ptr().addr().wrapping_neg() % CACHE_LINE;
        let (head, rest) = target[..source.len()].split_at_mut(unaligned.min(source.len()));
        let (first, others) = source.split_at(head.len());
        let ((lines, tail), (sources, last)) = (rest.as_chunks_mut(), others.as_chunks());
        lines.iter_mut().zip(sources).for_each(|(line, source)| stream_line(line, source));
        for (target, source) in [(head, first), (tail, last)] {
            if !source.is_empty() {
                target.copy_from_slice(source);
            }
        }
    }
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "the standard library has no portable streaming store")]
#[inline(always)]
fn stream_line(target: &mut [u8; CACHE_LINE], source: &[u8; CACHE_LINE]) {
    use std::arch::x86_64::{_mm_loadu_si128, _mm_stream_si128};

    for at in (0..CACHE_LINE).step_by(16) {
        // SAFETY: both have 16 bytes there, the target is aligned, and it is borrowed until the fence.
        unsafe {
            let bytes = _mm_loadu_si128(source.as_ptr().add(at).cast());
            _mm_stream_si128(target.as_mut_ptr().add(at).cast(), bytes);
        }
    }
}

#[cfg(not(target_arch = "x86_64"))]
fn stream_line(target: &mut [u8; CACHE_LINE], source: &[u8; CACHE_LINE]) {
    *target = *source;
}

/// Starts to load `value` into cache, and does not wait for it.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "the standard library has no stable portable prefetch")]
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};

    let start = std::ptr::from_ref(value).cast::<i8>();
    for offset in (0..size_of_val(value)).step_by(CACHE_LINE) {
        // SAFETY: every x86-64 processor has SSE, and a prefetch changes nothing and never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(start.wrapping_add(offset)) }
    }
}

/// Other processors are left to their own prefetchers.
#[cfg(not(target_arch = "x86_64"))]
pub fn prefetch<T: ?Sized>(_: &T) {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_streamed_copy_is_exact_at_every_alignment_and_length() {
        let source = Vec::from_iter(1..=200u8);
        for (start, length) in (0..CACHE_LINE).flat_map(|at| (0..=200).map(move |it| (at, it))) {
            let (mut target, mut expected) = ([0; 300], [0; 300]);
            streaming(|streamer| streamer.copy(&mut target[start..], &source[..length]));
            expected[start..][..length].copy_from_slice(&source[..length]);
            assert_eq!(target, expected);
        }
    }
}
