use tidecast_edge::{BlockCache, Fingerprints};

use crate::harness::{TestFleet, random};

#[test]
fn a_symbol_read_alone_is_the_proven_one_or_none() {
    let fleet = TestFleet::start(1);
    let layout = fleet.publish_to_all("patch", &random(1_000_001, 20));
    let fingerprints = Fingerprints::default();
    let empty_block_cache =
        || BlockCache::new(fleet.edge(0).store.clone(), fingerprints.clone(), 1 << 20);
    for index in [0, layout.blocks() - 1] {
        let block = empty_block_cache().block(&layout, index).unwrap();
        empty_block_cache().symbols(&layout, index, &[0]).unwrap();
        // With no peer to heal it, the block can't be proven again.
        fleet.flip_bit(0, "data", layout.block_range(index).start);
        for symbol in 1..layout.source_symbols(index) {
            let bytes = empty_block_cache().symbols(&layout, index, &[symbol as u8]);
            assert_eq!(bytes.as_deref(), Some(block.source_symbol(symbol)));
        }
        assert_eq!(empty_block_cache().symbols(&layout, index, &[0, 1]), None);
    }
}

#[test]
fn a_read_that_may_not_wait_gives_only_sound_symbols_of_blocks_proven_before() {
    let fleet = TestFleet::start(1);
    let layout = fleet.publish_to_all("patch", &random(1_000_001, 21));
    let cache = BlockCache::new(fleet.edge(0).store.clone(), Fingerprints::default(), 0);
    let cached = |symbols: &[u8]| {
        cache.cached_symbols(&layout, (1, symbols), &mut Vec::new()).map(<[u8]>::to_vec)
    };
    let proven = cache.block(&layout, 1).unwrap();
    assert_eq!(cached(&[0]), None);
    let all: Vec<_> = (0..layout.source_symbols(1) as u8).collect();
    assert_eq!(cache.symbols(&layout, 1, &all).as_deref(), Some(proven.coded()));
    assert_eq!(cached(&all).as_deref(), Some(proven.coded()));
    fleet.flip_bit(0, "data", layout.block_range(1).start);
    assert_eq!((cached(&[0, 1]), cached(&[1, 2])), (None, Some(proven.copy_of(&[1, 2]))));
}
