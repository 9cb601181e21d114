//! Large buffers that come straight from the system.

use std::alloc::{Layout, handle_alloc_error};
use std::ops::{Deref, DerefMut, Range};

use memmap2::MmapMut;

const HUGE_PAGE: usize = 2 << 20;

/// Zeroed bytes that start on a page, as vector loads and direct I/O like. A large buffer asks for
/// huge pages, which save a fault, a TLB entry and a piece of each disk request for every 4 KiB.
pub struct Pages {
    map: MmapMut,
    used: Range<usize>,
}

impl Pages {
    /// Memory is taken only as it is first touched.
    pub fn new(length: usize) -> Self {
        let alignment = if length < HUGE_PAGE { 1 } else { HUGE_PAGE };
        let rounded = length.next_multiple_of(alignment);
        let map = MmapMut::map_anon(rounded + alignment).unwrap_or_else(|_| {
            handle_alloc_error(Layout::array::<u8>(length).expect("the length is in range"))
        });
        #[cfg(target_os = "linux")]
        if alignment == HUGE_PAGE {
            let _only_advice = map.advise(memmap2::Advice::HugePage);
        }
        let start = map.as_ptr().addr().wrapping_neg() % alignment;
        Self { map, used: start..start + length }
    }
}

impl Deref for Pages {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.map[self.used.clone()]
    }
}

impl DerefMut for Pages {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.map[self.used.clone()]
    }
}
