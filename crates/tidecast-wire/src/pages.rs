//! Large buffers that come straight from the system.

use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;
use std::sync::Arc;

use memmap2::MmapMut;

/// The size of a huge page.
pub const HUGE_PAGE: usize = 2 << 20;
const PAGE: usize = 4096;

/// Zeroed bytes that start on a page, as vector loads and direct I/O like. A large buffer asks for
/// huge pages, which save a fault, a TLB entry and a piece of each disk request for every 4 KiB.
pub struct Pages {
    memory: Memory,
    length: usize,
}

enum Memory {
    Mapped(MmapMut),
    /// With the offset of its first page. The program's allocator may have a reserve when the system has no more.
    Allocated(Vec<u8>, usize),
}

impl Pages {
    /// Memory is taken only as it is first touched.
    pub fn new(length: usize) -> Self {
        let alignment = if length < HUGE_PAGE { 1 } else { HUGE_PAGE };
        let rounded = length.next_multiple_of(alignment);
        // Linux aligns this by itself since 6.7. Spare room for that would count against `ulimit -v`.
        let Ok(map) = MmapMut::map_anon(rounded) else { return Self::allocated(length) };
        #[cfg(target_os = "linux")]
        if alignment == HUGE_PAGE {
            let _only_advice = map.advise(memmap2::Advice::HugePage);
        }
        Self { memory: Memory::Mapped(map), length }
    }

    fn allocated(length: usize) -> Self {
        let bytes = vec![0; length + PAGE];
        let start = bytes.as_ptr().align_offset(PAGE);
        Self { memory: Memory::Allocated(bytes, start), length }
    }

    /// Cuts it into parts of `length` bytes, each with an owner of its own. The memory goes with the last.
    pub fn into_chunks(mut self, length: usize) -> impl DoubleEndedIterator<Item = Chunk> {
        let parts = Vec::from_iter(self.chunks_mut(length).map(NonNull::from));
        let pages = Arc::new(self);
        parts.into_iter().map(move |bytes| Chunk { bytes, _pages: pages.clone() })
    }
}

/// A part of some [`Pages`].
pub struct Chunk {
    bytes: NonNull<[u8]>,
    /// It only keeps the memory mapped, and is never read.
    _pages: Arc<Pages>,
}

#[allow(unsafe_code, reason = "no library splits a mapping among owners")]
mod chunk {
    use super::{Chunk, Deref, DerefMut};

    // SAFETY: it owns its bytes, as a `Box` does.
    unsafe impl Send for Chunk {}
    // SAFETY: as above.
    unsafe impl Sync for Chunk {}

    impl Deref for Chunk {
        type Target = [u8];

        #[inline(always)]
        fn deref(&self) -> &[u8] {
            // SAFETY: the mapping lives and does not move, and only this chunk leads to these bytes.
            unsafe { self.bytes.as_ref() }
        }
    }

    impl DerefMut for Chunk {
        #[inline(always)]
        fn deref_mut(&mut self) -> &mut [u8] {
            // SAFETY: as above.
            unsafe { self.bytes.as_mut() }
        }
    }
}

impl Deref for Pages {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.memory {
            Memory::Mapped(map) => &map[..self.length],
            Memory::Allocated(bytes, start) => &bytes[*start..][..self.length],
        }
    }
}

impl DerefMut for Pages {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.memory {
            Memory::Mapped(map) => &mut map[..self.length],
            Memory::Allocated(bytes, start) => &mut bytes[*start..][..self.length],
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_huge_page_takes_no_more_addresses_than_it_has_bytes() {
        let pages = Pages::new(HUGE_PAGE);
        assert!(matches!(pages.memory, Memory::Mapped(map) if map.len() == HUGE_PAGE));
    }

    #[test]
    fn pages_from_the_allocator_start_on_a_page_too() {
        let pages = Pages::allocated(5000);
        assert!(pages.as_ptr().addr().is_multiple_of(PAGE) && *pages == [0; 5000]);
    }
}
