use tidecast_edge::{BlockCache, Fingerprints};
use tidecast_wire::studio::CopyId;

use crate::harness::{TestFleet, random};

#[test]
fn a_piece_read_alone_is_the_proven_one_or_none() {
    let fleet = TestFleet::start(1);
    let layout = fleet.publish_to_all("patch", &random(1_000_001, 21));
    let copy = CopyId::common(layout);
    let cache = BlockCache::new(fleet.edge(0).store.clone(), Fingerprints::default(), 0);
    for index in [1, layout.blocks() - 2, layout.blocks() - 1] {
        let cached =
            |piece| cache.cached_piece(&copy, (index, piece), &mut Vec::new()).map(<[u8]>::to_vec);
        assert_eq!(cached(0..10), None);
        let (proven, end) = (cache.block(&copy, index).unwrap(), layout.proven_len(index));
        for piece in [0..end, 5..6, 100..end - 1, end - 40..end] {
            assert_eq!(cached(piece.clone()).as_deref(), Some(&proven.bytes()[piece]));
        }
        assert_eq!(cached(0..end + 1), None);
        fleet.flip_bit(0, "data", layout.block_range(index).start);
        assert_eq!((cached(0..10), cached(0..end)), (None, None));
        if end > 5_000 {
            assert_eq!(cached(5_000..end).as_deref(), Some(&proven.bytes()[5_000..]));
        }
    }
}
