use proptest::prelude::*;
use proptest::sample::Index;
use tidecast_wire::proof::{ProofError, ProvenBlock};

use crate::{noise, object};

const BLOCK: usize = 1 << 14;

/// `object` takes its root from the BLAKE3 library's hash of the whole.
#[test]
fn blocks_prove_against_the_plain_hash_for_every_shape_of_tree() {
    for blocks in 0..18 {
        for last in [1, 1024, 1025, BLOCK - 1, BLOCK] {
            let (_, proven) = object(blocks * BLOCK + last, 14);
            let data: Vec<_> = proven.iter().map(ProvenBlock::data).collect();
            assert!(data.concat() == noise(blocks * BLOCK + last));
        }
    }
}

#[test]
fn every_byte_of_a_block_and_its_proof_is_checked() {
    let (layout, mut blocks) = object(4 * BLOCK + 100, 14);
    let mut bytes = blocks.remove(4).into_buffer();
    for at in 0..bytes.len() {
        bytes[at] ^= 0x10;
        let error;
        (error, bytes) = ProvenBlock::prove(&layout, 4, bytes).unwrap_err();
        let is_hashed = (0..100).contains(&at) || (164..196).contains(&at);
        assert_eq!(error, if is_hashed { ProofError::Mismatch } else { ProofError::Padding });
        bytes[at] ^= 0x10;
    }
    assert!(ProvenBlock::prove(&layout, 4, bytes).is_ok());
}

#[test]
fn a_block_proves_only_in_its_own_place() {
    let (layout, blocks) = object(3 * BLOCK + 9, 14);
    let error =
        |index| ProvenBlock::prove(&layout, index, blocks[0].bytes().to_vec()).unwrap_err().0;
    assert_eq!(error(1), ProofError::Mismatch);
    assert_eq!(error(3), ProofError::Length);
    assert_eq!(error(4), ProofError::NoSuchBlock);
}

proptest! {
    #![proptest_config(crate::seeded())]

    #[test]
    fn any_flipped_bit_fails(length in 1..9 * BLOCK, block: Index, at: Index, bit in 0..8) {
        let (layout, blocks) = object(length, 14);
        let block = block.get(&blocks);
        let mut bytes = block.bytes().to_vec();
        *at.get_mut(&mut bytes) ^= 1u8 << bit;
        prop_assert!(ProvenBlock::prove(&layout, block.index(), bytes).is_err());
    }
}
