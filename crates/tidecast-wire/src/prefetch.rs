//! Asking the processor for memory ahead of its use.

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
