//! Asking the processor for memory ahead of its use.

/// Starts to load the symbol after `number`, if `coded` has one. With a block open on each of many
/// channels, it has long since left the cache.
pub(crate) fn prefetch_next_symbol(coded: &[u8], symbol_size: usize, number: u8) {
    let start = (usize::from(number) + 1) * symbol_size;
    prefetch(coded.get(start..start + symbol_size).unwrap_or_default());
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
