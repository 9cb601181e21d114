use proptest::prelude::*;
use proptest::sample::subsequence;
use tidecast_wire::erasure::{Decoder, encode};

use crate::noise;

fn parity(coded: &[u8], size: usize, number: u8) -> Vec<u8> {
    let mut out = vec![0xee; size];
    encode(coded, number, &mut out);
    out
}

#[test]
fn the_first_parity_symbol_is_the_xor_of_the_sources() {
    let coded = noise(47 * 100);
    let xor = |at| coded.iter().skip(at).step_by(100).fold(0, |sum, byte| sum ^ byte);
    assert_eq!(parity(&coded, 100, 47), (0..100).map(xor).collect::<Vec<_>>());
}

fn sources_and_survivors() -> impl Strategy<Value = (usize, Vec<u8>)> {
    let every_symbol: Vec<u8> = (0..=255).collect();
    (1..200usize)
        .prop_flat_map(move |k| (Just(k), subsequence(every_symbol.clone(), k).prop_shuffle()))
}

proptest! {
    #![proptest_config(crate::seeded())]

    #[test]
    fn any_k_symbols_rebuild_a_block((k, survivors) in sources_and_survivors(), size in 1..100usize) {
        let whole = noise(k * size);
        let lost: Vec<u8> = (0..k as u8).filter(|number| !survivors.contains(number)).collect();
        let mut coded = whole.clone();
        for &number in &lost {
            coded[usize::from(number) * size..][..size].fill(0xee);
        }
        let numbers = survivors.into_iter().filter(|&number| usize::from(number) >= k);
        let held: Vec<_> = numbers.map(|number| (number, parity(&whole, size, number))).collect();
        let held = held.iter().map(|(number, bytes)| (*number, &bytes[..]));
        Decoder::default().rebuild(&mut coded, size, &lost, held);
        prop_assert!(coded == whole);
    }
}
