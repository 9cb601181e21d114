//! Whatever happens to a resume record or a partial file, no wrong block is resumed.

#![no_main]

use std::fs;

use tidecast_console::{FileSink, Sink};
use tidecast_fuzz::{BLOCKS, Edit, edited};

libfuzzer_sys::fuzz_target!(|edits: [Vec<Edit<'_>>; 2]| {
    let (folder, layout) = (tempfile::tempdir().unwrap(), BLOCKS[0].layout());
    let path = folder.path().join("copy");
    let mut sink = FileSink::new(&path).unwrap();
    sink.open(layout).unwrap();
    for block in &BLOCKS[1..] {
        sink.write(layout.block_range(block.index()).start, block).unwrap();
    }
    drop(sink);

    let files = ["resume", "partial"].map(|extension| path.with_extension(extension));
    for (file, edits) in files.iter().zip(&edits) {
        fs::write(file, edited(&fs::read(file).unwrap(), edits)).unwrap();
    }
    let held = FileSink::new(&path).unwrap().open(layout).unwrap();
    let data = fs::read(&files[1]).unwrap();
    for index in held.iter() {
        let offset = layout.block_range(index).start as usize;
        assert!(data[offset..].starts_with(BLOCKS[index as usize].data()));
    }
    assert!(held.len() == 2 || edits.iter().any(|edits| !edits.is_empty()));
});
