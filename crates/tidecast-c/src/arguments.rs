//! Reads what C passes in, and writes what it asks for.
//!
//! Each function trusts a pointer that is not null to lead to what the header says, and no more.

use std::ffi::{CStr, c_char};
use std::fmt::Display;
use std::mem::MaybeUninit;
use std::{ptr, slice};

use crate::status::{Failure, Result, Status};

/// No version of any struct will be larger, so a larger `size` was never set.
const MAX_STRUCT_BYTES: usize = 1024;

/// A struct that later versions may add fields to.
///
/// # Safety
/// It starts with `size: usize`, has no padding at its end, and is valid as all zeros.
pub(crate) unsafe trait Growable: Sized {
    /// Its size in the first version of the library.
    const FIRST_SIZE: usize;
}

pub(crate) fn invalid(name: &str, why: impl Display) -> Failure {
    Status::InvalidArgument.because(format!("`{name}` {why}"))
}

pub(crate) fn required<T>(value: Option<T>, name: &str) -> Result<T> {
    value.ok_or_else(|| invalid(name, "is NULL"))
}

pub(crate) unsafe fn string<'a>(start: *const c_char, name: &str) -> Result<&'a CStr> {
    required(ptr::NonNull::new(start.cast_mut()), name)?;
    // SAFETY: it ends in a zero byte.
    Ok(unsafe { CStr::from_ptr(start) })
}

pub(crate) unsafe fn text<'a>(start: *const c_char, name: &str) -> Result<&'a str> {
    // SAFETY: as above.
    let bytes = unsafe { string(start, name) }?;
    bytes.to_str().map_err(|why| invalid(name, format!("is not UTF-8: {why}")))
}

/// An empty array may be null.
pub(crate) unsafe fn array<'a, T>(start: *const T, count: usize, name: &str) -> Result<&'a [T]> {
    // SAFETY: it has `count` items.
    Ok(unsafe { slice::from_raw_parts(checked_start(start.cast_mut(), count, name)?, count) })
}

pub(crate) unsafe fn array_mut<'a>(
    start: *mut u8,
    length: usize,
    name: &str,
) -> Result<&'a mut [u8]> {
    // SAFETY: it has `length` bytes.
    Ok(unsafe { slice::from_raw_parts_mut(checked_start(start, length, name)?, length) })
}

/// Zeroes a buffer, which C need not have filled.
#[cfg(target_os = "linux")]
pub(crate) unsafe fn buffer<'a>(start: *mut u8, length: usize, name: &str) -> Result<&'a mut [u8]> {
    // SAFETY: it has `length` bytes.
    unsafe {
        checked_start(start, length, name)?.write_bytes(0, length);
        array_mut(start, length, name)
    }
}

fn checked_start<T>(start: *mut T, count: usize, name: &str) -> Result<*mut T> {
    if count > isize::MAX as usize / size_of::<T>() {
        return Err(invalid(name, format!("can't have a length of {count}")));
    }
    let start = if count == 0 { ptr::dangling_mut() } else { start };
    Ok(required(ptr::NonNull::new(start), name)?.as_ptr())
}

/// Gives C a new handle, or null if `make` fails.
pub(crate) fn create<T>(
    out: Option<&mut MaybeUninit<*mut T>>,
    name: &str,
    make: impl FnOnce() -> Result<T>,
) -> Result<()> {
    let out = required(out, name)?.write(ptr::null_mut());
    *out = Box::into_raw(Box::new(make()?));
    Ok(())
}

/// The size that the caller's struct says it has.
pub(crate) unsafe fn size<T: Growable>(theirs: *const T, name: &str) -> Result<usize> {
    // SAFETY: every version starts with its size.
    let size = *required(unsafe { theirs.cast::<usize>().as_ref() }, name)?;
    if (T::FIRST_SIZE..=MAX_STRUCT_BYTES).contains(&size) {
        Ok(size)
    } else {
        Err(invalid(name, format!("has a `size` of {size}: set that to the struct's sizeof")))
    }
}

/// Fields that an older caller lacks are zero. Those that a newer one has must be zero too, since
/// ignoring a setting could be unsafe.
pub(crate) unsafe fn read_struct<T: Growable>(theirs: *const T, name: &str) -> Result<T> {
    // SAFETY: it has as many bytes as it says, and `T` is valid as zeros.
    unsafe {
        let (size, theirs) = (size(theirs, name)?, theirs.cast::<u8>());
        let shared = size.min(size_of::<T>());
        if (shared..size).any(|offset| *theirs.add(offset) != 0) {
            return Err(invalid(name, "sets a field that this version of the library lacks"));
        }
        let mut ours = MaybeUninit::<T>::zeroed();
        theirs.copy_to_nonoverlapping(ours.as_mut_ptr().cast(), shared);
        Ok(ours.assume_init())
    }
}

/// Leaves the caller's `size` as it is, and zeroes the fields that this version lacks.
pub(crate) unsafe fn write_struct<T: Growable>(theirs: *mut T, ours: T, name: &str) -> Result<()> {
    // SAFETY: it has as many bytes as it says.
    unsafe {
        let (size, bytes) = (size(theirs, name)?, theirs.cast::<u8>());
        bytes.write_bytes(0, size);
        bytes.copy_from_nonoverlapping((&raw const ours).cast(), size.min(size_of::<T>()));
        theirs.cast::<usize>().write(size);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORD: usize = size_of::<usize>();

    /// The second version of a struct whose first had one field after its size.
    #[repr(C)]
    #[derive(Debug, PartialEq)]
    struct Grown([usize; 3]);

    // SAFETY: it is words, of which the first is the size.
    unsafe impl Growable for Grown {
        const FIRST_SIZE: usize = 2 * WORD;
    }

    fn read(words: [usize; 4]) -> Option<[usize; 2]> {
        // SAFETY: no test gives a size over four words that is also within the limit.
        let Grown([_, fields @ ..]) = unsafe { read_struct(words.as_ptr().cast(), "it") }.ok()?;
        Some(fields)
    }

    fn written(size: usize) -> [usize; 4] {
        let mut words = [size, 9, 9, 9];
        // SAFETY: as above.
        unsafe { write_struct(words.as_mut_ptr().cast(), Grown([3 * WORD, 1, 2]), "it") }.unwrap();
        words
    }

    #[test]
    fn an_older_caller_is_neither_read_nor_written_past_its_size() {
        assert_eq!(read([2 * WORD, 1, 9, 9]), Some([1, 0]));
        assert_eq!(written(2 * WORD), [2 * WORD, 1, 9, 9]);
    }

    #[test]
    fn a_newer_caller_works_until_it_sets_a_new_field() {
        assert_eq!(read([4 * WORD, 1, 2, 0]), Some([1, 2]));
        assert_eq!(read([4 * WORD, 1, 2, 3]), None);
        assert_eq!(written(4 * WORD), [4 * WORD, 1, 2, 0]);
    }

    #[test]
    fn a_size_that_was_never_set_is_refused() {
        for size in [0, 2 * WORD - 1, MAX_STRUCT_BYTES + 1] {
            assert_eq!(read([size, 0, 0, 0]), None);
        }
    }
}
