//! The search for keys ends on any text, and no layer that it decodes is longer than the one before.

#![no_main]

use std::path::Path;

use tidecast_trust::KeySearch;

fn search_layers(search: &mut KeySearch, bytes: &[u8], layers: u8) {
    search.note(bytes, Path::new("file"), &mut |search, decoded| {
        assert!(decoded.len() <= bytes.len());
        if layers > 0 {
            search_layers(search, decoded, layers - 1);
        }
    });
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| search_layers(&mut KeySearch::default(), bytes, 3));
