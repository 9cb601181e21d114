//! Published bytes, seeded or from a file.

use proptest::prelude::*;
use tidecast_report::ObjectBytes;

const SIZE: u64 = 40_003;

fn whole(object: &ObjectBytes) -> Vec<u8> {
    let mut bytes = Vec::new();
    object.write_to(&mut bytes).unwrap();
    bytes
}

#[test]
fn seeded_bytes_do_not_compress() {
    let bytes = whole(&ObjectBytes::seeded(1, "patch", 1_100_000));
    assert!(miniz_oxide::deflate::compress_to_vec(&bytes, 9).len() >= 1_100_000);
}

#[test]
fn another_seed_name_or_offset_gives_other_bytes() {
    let bytes = whole(&ObjectBytes::seeded(1, "patch", 1000));
    for (seed, name, offset) in
        [(2, "patch", 0), (1, "demo", 0), (1, "patch", 1 << 32), (1, "patch", 1 << 35)]
    {
        assert!(ObjectBytes::seeded(seed, name, 1 << 36).differing(offset, &bytes).unwrap() > 980);
    }
}

#[test]
fn bytes_past_the_end_are_wrong() {
    let object = ObjectBytes::seeded(1, "patch", 100);
    let longer = whole(&ObjectBytes::seeded(1, "patch", 107));
    assert_eq!(object.differing(0, &longer).unwrap(), 7);
    assert_eq!(object.differing(u64::MAX, &longer).unwrap(), 107);
    assert!(object.fill(99, &mut [0; 2]).is_err());
}

proptest! {
    #![proptest_config(crate::properties(300))]

    #[test]
    fn every_changed_byte_is_counted_at_any_offset(
        offset in 0..SIZE as usize,
        length in prop_oneof![1..20usize, 1..30_000usize],
        changed in prop::collection::vec(any::<prop::sample::Index>(), 0..4),
    ) {
        let seeded = ObjectBytes::seeded(1, "patch", SIZE);
        let all = whole(&seeded);
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, &all).unwrap();
        let right = &all[offset..all.len().min(offset + length)];
        let mut bytes = vec![0; right.len()];
        seeded.fill(offset as u64, &mut bytes).unwrap();
        prop_assert_eq!(&bytes, right);
        changed.iter().for_each(|at| bytes[at.index(right.len())] ^= 0x80);
        let wrong = bytes.iter().zip(right).filter(|(a, b)| a != b).count() as u64;
        for object in [seeded, ObjectBytes::file(file.path()).unwrap()] {
            prop_assert_eq!(object.differing(offset as u64, &bytes).unwrap(), wrong);
        }
    }
}
