//! An edge starts from any damaged copy of the history, with only entries that the copy held.

#![no_main]

use tidecast_fleet::fuzzing::{sample_copy, start_from_damaged_copy};

libfuzzer_sys::fuzz_target!(|damage: (Vec<(u16, u8)>, Option<u32>)| {
    let (mut bytes, (flips, length)) = (sample_copy(), damage);
    for (place, bits) in flips {
        let at = usize::from(place) % bytes.len();
        bytes[at] ^= bits;
    }
    if let Some(length) = length {
        bytes.resize(length as usize % (2 * bytes.len()), 0);
    }
    start_from_damaged_copy(bytes);
});
