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
