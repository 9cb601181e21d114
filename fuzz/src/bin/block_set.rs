//! A bitmap that is read has one spelling, and names no block past the last.

#![no_main]

use tidecast_wire::block_set::BlockSet;

libfuzzer_sys::fuzz_target!(|input: (u16, &[u8])| {
    let (capacity, bytes) = input;
    if let Ok(set) = BlockSet::from_bytes(capacity.into(), bytes) {
        assert_eq!(set.to_bytes(), bytes);
        assert_eq!(set.iter().filter(|&block| block < capacity.into()).count(), set.len() as usize);
    }
});
