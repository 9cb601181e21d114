//! Memory that is set aside, so that downloads can stop in good order when the process has no more.
//!
//! Rust ends the process if an allocation fails. So one that the system refuses is served from the reserve, and
//! every download is halted. The reserve is never unmapped, or the application might take that too.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ptr::{NonNull, null_mut};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, PoisonError};

use linked_list_allocator::Heap;
use tidecast_threads::halt;

use crate::status::{Result, Status};

/// It has room for a decoder, and for what arrives until a download has stopped. It takes only addresses until then.
pub(super) const RESERVE: usize = 64 << 20;
/// This is given back when memory runs out. glibc allocates by itself, and may abort too.
const BALLAST: usize = 2 << 20;

#[global_allocator]
static ALLOCATOR: WithReserve = WithReserve;
/// Nothing allocates while it holds this.
static STATE: Mutex<State> = Mutex::new(State { heap: Heap::empty(), ballast: None, running: 0 });
/// The reserve's address, or 0.
static START: AtomicUsize = AtomicUsize::new(0);

struct State {
    heap: Heap,
    ballast: Option<usize>,
    /// How many downloads are running.
    running: usize,
}

/// Maps the reserve, if there is room and it is not there yet. Returns whether it is now.
pub fn set_aside() -> bool {
    let mut state = state();
    if START.load(Relaxed) == 0
        && let Some(start) = map(RESERVE)
    {
        // SAFETY: the mapping is new, and stays for ever.
        unsafe { state.heap.init(start as *mut u8, RESERVE) };
        START.store(start, Relaxed);
    }
    START.load(Relaxed) != 0
}

/// The bytes that [`set_aside`] has taken.
pub fn taken() -> usize {
    if START.load(Relaxed) == 0 { 0 } else { RESERVE }
}

/// Runs a download, which fails for want of memory if that runs out meanwhile.
pub fn guarding<T>(download: impl FnOnce() -> Result<T>) -> Result<T> {
    let running = set_aside().then(Running::begin).flatten();
    match running.as_ref().map(|_| download()) {
        Some(outcome) if outcome.is_ok() || !halt::is_on() => outcome,
        _ => Err(Status::NoMemory.because("this process has run out of memory")),
    }
}

struct Running;

impl Running {
    fn begin() -> Option<Self> {
        let mut state = state();
        if halt::is_on() {
            return None;
        }
        state.ballast = Some(state.ballast.or_else(|| map(BALLAST))?);
        state.running += 1;
        Some(Self)
    }
}

/// A halt lasts until every download has seen it.
impl Drop for Running {
    fn drop(&mut self) {
        let mut state = state();
        state.running -= 1;
        halt::set(halt::is_on() && state.running > 0);
    }
}

struct WithReserve;

// SAFETY: each block goes back to the heap that gave it, which its address tells.
unsafe impl GlobalAlloc for WithReserve {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's rules are the same.
        allocate(layout, || unsafe { System.alloc(layout) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's rules are the same, and a block of the reserve has that many bytes.
        unsafe {
            let block = allocate(layout, || System.alloc_zeroed(layout));
            if is_reserved(block) {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: it came from that heap, with this layout.
        unsafe {
            match NonNull::new(block).filter(|_| is_reserved(block)) {
                Some(block) => state().heap.deallocate(block, layout),
                None => System.dealloc(block, layout),
            }
        }
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller's rules are the same. The old block stays whole if there is no new one.
        unsafe {
            let grown =
                if is_reserved(old) { null_mut() } else { System.realloc(old, layout, size) };
            if !grown.is_null() {
                return grown;
            }
            let new = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !new.is_null() {
                new.copy_from_nonoverlapping(old, size.min(layout.size()));
                self.dealloc(old, layout);
            }
            new
        }
    }
}

/// During a halt the reserve goes first, which leaves the ballast's room to others.
fn allocate(layout: Layout, from_system: impl Fn() -> *mut u8) -> *mut u8 {
    let first = if halt::is_on() { null_mut() } else { from_system() };
    if !first.is_null() {
        return first;
    }
    let mut state = state();
    let block = (START.load(Relaxed) != 0).then(|| state.heap.allocate_first_fit(layout).ok());
    let Some(block) = block.flatten() else { return from_system() };
    halt::set(state.running > 0);
    if let Some(ballast) = state.ballast.take() {
        // SAFETY: nothing uses that mapping.
        unsafe { libc::munmap(ballast as *mut _, BALLAST) };
    }
    block.as_ptr()
}

fn is_reserved(block: *mut u8) -> bool {
    let start = START.load(Relaxed);
    start != 0 && (start..start + RESERVE).contains(&block.addr())
}

/// It is writable, so that it counts against every kind of limit.
fn map(length: usize) -> Option<usize> {
    let (access, kind) =
        (libc::PROT_READ | libc::PROT_WRITE, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS);
    // SAFETY: a new mapping changes no other.
    let start = unsafe { libc::mmap(null_mut(), length, access, kind, -1, 0) };
    (start != libc::MAP_FAILED).then_some(start as usize)
}

fn state() -> MutexGuard<'static, State> {
    STATE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A halt is for the whole process, and would keep another test from starting a thread.
#[cfg(test)]
pub(super) fn take_turn() -> MutexGuard<'static, ()> {
    static TURN: Mutex<()> = Mutex::new(());
    TURN.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use tidecast_console::Control;

    use super::*;

    #[test]
    fn the_cryptography_is_served_from_the_reserve_too() {
        let _turn = take_turn();
        let download = || {
            halt::set(true);
            // SAFETY: each call is given the block that the last one gave.
            unsafe {
                let block = aws_lc_sys::OPENSSL_malloc(3);
                block.cast::<[u8; 3]>().write(*b"key");
                let block = aws_lc_sys::OPENSSL_realloc(block, 5000);
                assert!(is_reserved(block.cast()) && block.cast::<[u8; 3]>().read() == *b"key");
                aws_lc_sys::OPENSSL_free(block);
            }
            Ok(())
        };
        assert_eq!(crate::status::guard(|| guarding(download)), Status::Ok);
    }

    #[test]
    fn a_shortage_halts_only_the_downloads_that_are_running() {
        let _turn = take_turn();
        let run_short = |bytes| {
            let layout = Layout::array::<u8>(bytes).unwrap();
            let block = allocate(layout, null_mut);
            if !block.is_null() {
                // SAFETY: it has just been allocated so.
                unsafe { ALLOCATOR.dealloc(block, layout) };
            }
            !block.is_null()
        };
        let download = |bytes| {
            crate::status::guard(|| {
                guarding(|| match (run_short(bytes), Control::default().is_cancelled()) {
                    (_, true) => Err(Status::Cancelled.because("halted")),
                    (_, false) => Ok(()),
                })
            })
        };
        assert_eq!(download(100), Status::NoMemory);
        // Opening a file looks whether it was cancelled, and comes before the next download.
        assert!(!Control::default().is_cancelled());
        assert!(run_short(100) && !Control::default().is_cancelled());
        // Whoever asks for an absurd size and can take a refusal has not used the memory up.
        assert_eq!(download(2 * RESERVE), Status::Ok);
    }
}
