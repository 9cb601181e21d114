//! Has AWS-LC take its memory from this library's allocator, so that [the reserve](super::reserve) serves it too.
//!
//! When `malloc` fails it otherwise aborts, or reports a bad key.

use std::alloc::{self, Layout};
use std::ffi::{c_char, c_int, c_void};
use std::ptr::null_mut;
use std::sync::Once;

/// Each block begins with its length, as AWS-LC's own do.
const HEAD: usize = size_of::<usize>();

/// It must come before any cryptography.
pub fn install() {
    static ONCE: Once = Once::new();
    // SAFETY: the three keep the rules of `malloc`, `realloc` and `free`.
    ONCE.call_once(|| unsafe {
        aws_lc_sys::CRYPTO_set_mem_functions(Some(allocate), Some(resize), Some(free));
    });
}

fn layout(length: usize) -> Option<Layout> {
    Layout::from_size_align(length.checked_add(HEAD)?, HEAD).ok()
}

unsafe extern "C" fn allocate(length: usize, _file: *const c_char, _line: c_int) -> *mut c_void {
    // SAFETY: the block is not empty, and has room for the head.
    unsafe {
        let head = layout(length).map_or(null_mut(), |it| alloc::alloc(it)).cast::<usize>();
        if head.is_null() {
            return null_mut();
        }
        head.write(length);
        head.add(1).cast()
    }
}

/// It always moves, since that wipes the old bytes.
unsafe extern "C" fn resize(
    old: *mut c_void,
    length: usize,
    file: *const c_char,
    line: c_int,
) -> *mut c_void {
    // SAFETY: a block that is not null came from `allocate`.
    unsafe {
        let new = allocate(length, file, line);
        if !new.is_null() && !old.is_null() {
            new.copy_from_nonoverlapping(old, length.min(old.cast::<usize>().sub(1).read()));
            free(old, file, line);
        }
        new
    }
}

/// AWS-LC relies on this to wipe its secrets.
unsafe extern "C" fn free(block: *mut c_void, _file: *const c_char, _line: c_int) {
    if block.is_null() {
        return;
    }
    // SAFETY: it came from `allocate`.
    unsafe {
        let head = block.cast::<usize>().sub(1);
        aws_lc_sys::OPENSSL_cleanse(block, head.read());
        alloc::dealloc(head.cast(), layout(head.read()).expect("it was allocated so"));
    }
}
