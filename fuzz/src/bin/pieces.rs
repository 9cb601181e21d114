//! An accepted table of kept pieces has a hash for every piece that it would write.

#![no_main]

use tidecast_builds::internals::PiecesTable;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Some(table) = PiecesTable::decode(bytes) else { return };
    for span in &table.spans {
        assert!(span.piece() < table.hashes().len());
        assert!(span.offset + u64::from(span.length) <= table.length);
    }
});
