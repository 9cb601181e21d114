//! Hints that let bulk work run at the speed of the processor's vectors and memory.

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

/// Fills each place in `target` from the start of its source, as far as that goes. It does not load
/// `target` into cache first, which halves the traffic to memory for bytes that are not read soon.
#[allow(unsafe_code, reason = "the standard library has no portable streaming store")]
#[inline(always)]
pub fn scatter<'a, const N: usize>(
    target: &mut [[u8; N]],
    sources: impl Iterator<Item = (usize, &'a [u8])>,
) {
    #[cfg(target_arch = "x86_64")]
    use std::arch::x86_64::{_mm_loadu_si128, _mm_sfence, _mm_stream_si128};

    assert!(N.is_multiple_of(16) && target.as_ptr().addr().is_multiple_of(16));
    sources.for_each(|(place, source)| match source.first_chunk::<N>() {
        #[cfg(target_arch = "x86_64")]
        Some(whole) => {
            let to = target[place].as_mut_ptr();
            for at in (0..N).step_by(16) {
                // SAFETY: both have 16 bytes there, `to` is aligned, and the fence follows.
                unsafe {
                    _mm_stream_si128(
                        to.add(at).cast(),
                        _mm_loadu_si128(whole.as_ptr().add(at).cast()),
                    )
                }
            }
        }
        _ => target[place][..N.min(source.len())].copy_from_slice(&source[..N.min(source.len())]),
    });
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE.
    unsafe {
        _mm_sfence()
    }
}

/// Starts to load `value` into cache, and does not wait for it.
#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "the standard library has no stable portable prefetch")]
pub fn prefetch<T: ?Sized>(value: &T) {
    use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};

    const CACHE_LINE: usize = 64;
    let start = std::ptr::from_ref(value).cast::<i8>();
    for offset in (0..size_of_val(value)).step_by(CACHE_LINE) {
        // SAFETY: every x86-64 processor has SSE, and a prefetch changes nothing and never faults.
        unsafe { _mm_prefetch::<_MM_HINT_T1>(start.wrapping_add(offset)) }
    }
}

/// Other processors are left to their own prefetchers.
#[cfg(not(target_arch = "x86_64"))]
pub fn prefetch<T: ?Sized>(_: &T) {}

/// x
pub fn knob(n: usize) -> usize { static K: std::sync::LazyLock<Vec<usize>> = std::sync::LazyLock::new(|| std::fs::read_to_string("/dev/shm/disk/knobs").unwrap().split_whitespace().map(|it| it.parse().unwrap()).collect()); K[n] }
/// x
#[allow(unsafe_code)]
pub fn nt(to: &mut [u8], from: &[u8]) { use std::arch::x86_64::*; let (w, r) = from.as_chunks::<64>(); let mut l = [0; 64]; l[..r.len()].copy_from_slice(r);
 for (t, f) in to.as_chunks_mut::<64>().0.iter_mut().zip(w.iter().chain([&l])) { for at in [0,16,32,48] { unsafe { _mm_stream_si128(t.as_mut_ptr().add(at).cast(), _mm_loadu_si128(f.as_ptr().add(at).cast())) } } } }
