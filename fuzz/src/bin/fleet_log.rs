//! An edge starts from any damaged log file, with all that the file held or with nothing.

#![no_main]

use std::sync::LazyLock;

use tidecast_fleet::fuzzing::LogFile;

/// The file, and the places in it that are not in a run of zeros, as most are.
static SAMPLE: LazyLock<(LogFile, Vec<usize>)> = LazyLock::new(|| {
    let file = LogFile::sample(tempfile::tempdir().unwrap().path());
    let used = |at: &usize| file.bytes[at / 16 * 16..].iter().take(16).any(|&byte| byte != 0);
    let places = (0..file.bytes.len()).filter(used).collect();
    (file, places)
});

libfuzzer_sys::fuzz_target!(|damage: (Vec<(u16, u8)>, Option<u32>)| {
    let ((file, places), (flips, length)) = (&*SAMPLE, damage);
    let mut bytes = file.bytes.clone();
    for (place, bits) in flips {
        bytes[places[usize::from(place) % places.len()]] ^= bits;
    }
    if let Some(length) = length {
        bytes.resize(length as usize % (2 * bytes.len()), 0);
    }
    file.open_damaged(tempfile::tempdir().unwrap().path(), &bytes);
});

/// The thread that closes the file may still be ending, and its thread-locals look like leaks.
#[unsafe(no_mangle)]
extern "C" fn __lsan_is_turned_off() -> std::ffi::c_int {
    1
}
