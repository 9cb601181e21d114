use std::collections::BTreeSet;

use proptest::collection::vec;
use proptest::prelude::*;
use tidecast_wire::block_set::BlockSet;

proptest! {
    #![proptest_config(crate::seeded())]

    #[test]
    fn behaves_as_a_plain_set(
        capacity in prop_oneof![0..200u32, Just(64), Just(128)],
        changes in vec((any::<bool>(), 0..210u32), 0..400),
        start in 0..210u32,
        end in 0..210u32,
    ) {
        let (mut set, mut model) = (BlockSet::empty(capacity), BTreeSet::new());
        for (insert, block) in changes {
            if insert {
                prop_assert_eq!(set.insert(block), block < capacity && model.insert(block));
            } else {
                prop_assert_eq!(set.remove(block), model.remove(&block));
            }
        }
        let present = |block: &u32| model.contains(block);
        let absent = |block: &u32| *block < capacity && !present(block);
        prop_assert!(set.iter().eq(model.iter().copied()));
        prop_assert!(set.complement().iter().eq((0..capacity).filter(absent)));
        prop_assert!(set.ranges().all(|run| !set.contains(run.end)));
        prop_assert_eq!(set.len() as usize, model.len());
        prop_assert_eq!(set.complement().is_full(), model.is_empty());
        prop_assert_eq!(set.count_in(start..end) as usize, (start..end).filter(present).count());
        prop_assert_eq!(set.next_in(start..end), (start..end).find(present));
        prop_assert_eq!(set.next_absent_in(start..end), (start..end).find(absent));
        prop_assert_eq!(BlockSet::from_bytes(capacity, &set.to_bytes()), Ok(set));
    }

    #[test]
    fn a_bitmap_is_read_only_if_it_fits(capacity in 0..24u32, bytes in vec(any::<u8>(), 0..4)) {
        let bits = bytes.iter().rfold(0, |bits, &byte| bits << 8 | u32::from(byte));
        let fits = bytes.len() as u32 == capacity.div_ceil(8) && bits >> capacity == 0;
        let read = BlockSet::from_bytes(capacity, &bytes);
        prop_assert_eq!(read.ok().map(|set| set.to_bytes()), fits.then_some(bytes));
    }
}
