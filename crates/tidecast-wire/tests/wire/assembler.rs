use proptest::collection::vec;
use proptest::prelude::*;
use tidecast_wire::assembler::Origin::{self, Channel, Edge};
use tidecast_wire::assembler::{Added, Assembler};
use tidecast_wire::packet::Symbol;
use tidecast_wire::proof::ProvenBlock;

use crate::{object, symbol};

/// Source symbols in each block.
const K: u8 = 12;

struct Rig {
    assembler: Assembler,
    blocks: Vec<ProvenBlock>,
}

impl Rig {
    fn new(limit: usize) -> Self {
        let (layout, blocks) = object(4 << 14, 14);
        assert_eq!(layout.source_symbols(0), K.into());
        Self { assembler: Assembler::new(layout, limit), blocks }
    }

    /// A `twist` other than zero makes it a forgery.
    fn add(&mut self, block: u32, number: u8, twist: u8, origin: Origin) -> Added {
        let mut bytes = symbol(&self.blocks[block as usize], number);
        bytes[0] ^= twist;
        self.assembler.add(block, number, Symbol::whole(&bytes), origin)
    }

    /// Adds true symbols, and says what came of the last.
    fn send(&mut self, block: u32, numbers: impl IntoIterator<Item = u8>, origin: Origin) -> Added {
        numbers.into_iter().fold(Added::Invalid, |_, number| self.add(block, number, 0, origin))
    }

    fn proven(&self, block: usize) -> Added {
        Added::Proven(self.blocks[block].clone())
    }

    fn lacks(&self, block: u32) -> (Option<usize>, Vec<u8>) {
        (self.assembler.shortfall(block), self.assembler.missing(block).collect())
    }
}

#[test]
fn symbols_combine_from_parity_and_the_edge() {
    let mut rig = Rig::new(1);
    assert_eq!(rig.lacks(1), (None, (0..K).collect()));
    assert_eq!(rig.send(1, (3..K).chain([200]), Channel), Added::Stored);
    assert_eq!(rig.send(1, [200], Channel), Added::Duplicate);
    assert_eq!(rig.lacks(1), (Some(2), vec![0, 1, 2]));
    assert_eq!(rig.send(1, [1, K], Edge), rig.proven(1));
    assert!(rig.assembler.is_empty());
}

#[test]
fn symbols_that_the_object_lacks_open_nothing() {
    let mut rig = Rig::new(1);
    let bytes = symbol(&rig.blocks[0], 0);
    for (block, number, bytes) in [(4, 0, &bytes[..]), (0, 240, &bytes[..]), (0, 0, &bytes[1..])] {
        assert_eq!(rig.assembler.add(block, number, Symbol::whole(bytes), Edge), Added::Invalid);
    }
    assert!(rig.assembler.is_empty());
}

#[test]
fn a_spoiled_block_is_mended_by_the_edge_as_soon_as_the_forgery_is_replaced() {
    let mut rig = Rig::new(1);
    rig.add(0, 2, 1, Channel);
    assert_eq!(rig.send(0, (0..2).chain(3..K), Channel), Added::Spoiled);
    assert_eq!(rig.send(0, 0..2, Edge), Added::Stored);
    assert_eq!(rig.lacks(0), (Some(10), (2..K).collect()));
    assert_eq!(rig.send(0, [2], Edge), rig.proven(0));
}

#[test]
fn a_forger_who_is_always_ahead_or_always_behind_costs_no_parity() {
    for twists in [[1, 0], [0, 1]] {
        let mut rig = Rig::new(1);
        let proven = rig.proven(0);
        let mut packets = (0..K).flat_map(|number| twists.map(|twist| (number, twist)));
        assert!(packets.any(|(number, twist)| rig.add(0, number, twist, Channel) == proven));
    }
}

#[test]
fn contested_symbols_count_as_lost() {
    let mut rig = Rig::new(1);
    for (number, [first, second]) in [(0, [0, 1]), (1, [1, 0])] {
        rig.add(0, number, first, Channel);
        assert_eq!(rig.add(0, number, second, Channel), Added::Contested);
    }
    assert_eq!(rig.send(0, 2..K, Channel), Added::Stored);
    assert_eq!(rig.lacks(0), (Some(2), vec![0, 1]));
    assert_eq!(rig.send(0, K..K + 2, Channel), rig.proven(0));
}

#[test]
fn a_late_true_packet_mends_a_spoiled_block() {
    let mut rig = Rig::new(1);
    rig.add(0, 0, 1, Channel);
    assert_eq!(rig.send(0, 1..K, Channel), Added::Spoiled);
    assert!(rig.assembler.is_spoiled(0));
    assert_eq!(rig.send(0, [0], Channel), rig.proven(0));
}

#[test]
fn true_parity_takes_over_from_forged() {
    let mut rig = Rig::new(1);
    rig.add(0, 99, 1, Channel);
    assert_eq!(rig.send(0, 1..K, Channel), Added::Spoiled);
    assert_eq!(rig.send(0, [K], Channel), rig.proven(0));
}

#[test]
fn a_forger_cannot_cause_a_proof_with_every_packet() {
    let mut rig = Rig::new(1);
    let forged = (100..200).map(|number| (number, 1));
    let packets = forged.chain((0..K).map(|number| (number, 0)));
    let added: Vec<_> = packets.map(|(number, twist)| rig.add(0, number, twist, Channel)).collect();
    assert_eq!(added.iter().filter(|added| **added == Added::Spoiled).count(), 6);
    assert_eq!(added.last(), Some(&rig.proven(0)));
}

#[test]
fn a_channel_cannot_contest_the_edge() {
    let mut rig = Rig::new(1);
    rig.send(0, [0], Edge);
    assert_eq!(rig.add(0, 0, 1, Channel), Added::Duplicate);
    assert_eq!(rig.send(0, 1..K, Channel), rig.proven(0));
}

#[test]
fn a_wrong_symbol_from_the_edge_starts_the_block_over() {
    let mut rig = Rig::new(1);
    rig.add(0, 0, 1, Edge);
    assert_eq!(rig.send(0, 1..K, Edge), Added::Spoiled);
    assert_eq!(rig.lacks(0), (Some(K.into()), (0..K).collect()));
    assert_eq!(rig.send(0, 0..K, Edge), rig.proven(0));
}

#[test]
fn strays_give_way_and_blocks_under_way_do_not() {
    let mut rig = Rig::new(2);
    rig.send(0, 0..5, Channel);
    rig.add(1, 0, 1, Channel);
    assert_eq!(rig.send(2, [0], Channel), Added::NoRoom);
    assert_eq!(rig.send(2, [0; 64], Channel), Added::Stored);
    assert_eq!(rig.assembler.blocks().collect::<Vec<_>>(), [0, 2]);
    rig.send(2, 1..4, Channel);
    assert_eq!(rig.send(3, [0; 200], Channel), Added::NoRoom);
    assert_eq!(rig.send(3, [0], Edge), Added::Stored);
    assert_eq!(rig.assembler.blocks().collect::<Vec<_>>(), [0, 3]);
}

#[test]
fn a_recycled_buffer_is_used_again() {
    let mut rig = Rig::new(1);
    let mut addresses = Vec::new();
    for block in 0..2 {
        let Added::Proven(proven) = rig.send(block, 1..=K, Channel) else { panic!("not proven") };
        addresses.push(proven.coded().as_ptr());
        rig.assembler.recycle(proven);
        addresses.push(vec![1; rig.blocks[0].coded().len()].leak().as_ptr());
    }
    assert_eq!(addresses[0], addresses[2]);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 1024, ..crate::seeded() })]

    #[test]
    fn after_any_forgeries_two_rounds_of_asking_the_edge_finish_a_block(
        limit in 1..4usize,
        noise in vec((0..3u32, 0..K + 8, prop_oneof![6 => Just(0), 1 => 1..3u8]), 0..150),
    ) {
        let mut rig = Rig::new(limit);
        for (block, number, twist) in noise {
            if let Added::Proven(proven) = rig.add(block, number, twist, Channel) {
                prop_assert_eq!(&proven, &rig.blocks[block as usize]);
            }
            prop_assert!(rig.assembler.len() <= limit);
        }
        for block in 0..3 {
            let proven = rig.proven(block as usize);
            let mut ask = || {
                let (shortfall, mut missing) = rig.lacks(block);
                missing.truncate(shortfall.unwrap_or(K.into()));
                missing.into_iter().any(|number| rig.add(block, number, 0, Edge) == proven)
            };
            prop_assert!(ask() || ask());
        }
    }
}
