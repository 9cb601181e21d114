//! Any mix of true, wrong and malformed rows gives only true blocks, and true rows never spoil.

#![no_main]

use std::sync::{Arc, LazyLock};

use tidecast_fuzz::{BLOCKS, OBJECT};
use tidecast_wire::code::{Decoded, Decoder, HashList, Precoded};

static PRECODED: LazyLock<Precoded> = LazyLock::new(|| Precoded::of(BLOCKS[0].layout(), &OBJECT));

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<(u64, u16, u8)>)| {
    let ((held, rows), layout) = (input, BLOCKS[0].layout());
    let mut decoder = Decoder::new(layout, Arc::new(HashList::of(layout, &OBJECT).unwrap()));
    decoder.start(0);
    let (held, mut missing): (Vec<_>, Vec<_>) =
        BLOCKS.iter().partition(|block| held >> block.index() & 1 == 1);
    held.iter().for_each(|block| decoder.add_block(block.index(), block.data()));
    for &(id, columns, twist) in &rows {
        let mut row = PRECODED.row(0, id).received(layout.symbol_size(), columns);
        match twist {
            1 => row.bytes.iter_mut().for_each(|byte| *byte ^= 1),
            2 => row.bytes.truncate(row.bytes.len() / 2),
            3 => row.columns = !row.columns,
            4 => row.symbol_size = columns,
            _ => {}
        }
        decoder.add_row(&row);
    }
    match decoder.decode(|block| assert_eq!(block, *missing.remove(0))) {
        Decoded::Proven => assert!(missing.is_empty()),
        Decoded::Short(rows) => assert!(rows > 0),
        Decoded::Spoiled => assert!(rows.iter().any(|(.., twist)| (1..=4).contains(twist))),
    }
});
