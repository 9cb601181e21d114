//! After any mix of true and forged symbols, two rounds of asking the edge finish a block.

#![no_main]

use tidecast_fuzz::BLOCKS;
use tidecast_wire::assembler::{Added, Assembler, Origin};
use tidecast_wire::erasure::encode;
use tidecast_wire::packet::Symbol;
use tidecast_wire::proof::ProvenBlock;

/// A `twist` other than zero makes a forgery. Says whether the block was finished.
fn add(
    assembler: &mut Assembler,
    block: &ProvenBlock,
    number: u8,
    twist: u8,
    origin: Origin,
) -> bool {
    let mut bytes = vec![0; block.layout().symbol_size()];
    encode(block.coded(), number, &mut bytes);
    bytes[0] ^= twist;
    let added = assembler.add(block.index(), number, Symbol::whole(&bytes), origin);
    let Added::Proven(proven) = added else { return false };
    assert_eq!(proven, *block);
    assembler.recycle(proven);
    true
}

libfuzzer_sys::fuzz_target!(|arrivals: Vec<(u8, u8)>| {
    let mut assembler = Assembler::new(*BLOCKS[0].layout(), 2);
    for (choice, number) in arrivals {
        let block = &BLOCKS[usize::from(choice & 3) % BLOCKS.len()];
        let (twist, origin) = match choice >> 2 & 3 {
            3 => (0, Origin::Edge),
            twist => (twist, Origin::Channel),
        };
        add(&mut assembler, block, number, twist, origin);
        assert!(assembler.len() <= 2);
    }
    let Some(index) = assembler.blocks().next() else { return };
    let mut ask = || {
        let wanted: Vec<u8> =
            assembler.missing(index).take(assembler.shortfall(index).unwrap()).collect();
        wanted
            .into_iter()
            .any(|number| add(&mut assembler, &BLOCKS[index as usize], number, 0, Origin::Edge))
    };
    assert!(ask() || ask());
});
