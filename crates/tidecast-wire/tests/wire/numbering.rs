use proptest::prelude::*;
use tidecast_wire::catalogue::{EPOCH_LENGTH, Stripe};
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::{BLOCK_LOG2, Layout, MAX_BLOCKS};
use tidecast_wire::mtu::Mtu;
use tidecast_wire::numbering::{MAX_EPOCH_NUMBERS, Numbering, USABLE_SYMBOLS};

/// Every block size and depth of tree, with a full and a one-byte last block, at four MTUs.
fn layouts() -> impl Iterator<Item = Layout> {
    BLOCK_LOG2
        .flat_map(|log2| {
            let lengths =
                (0..=MAX_BLOCKS.ilog2()).map(move |depth| 1u64 << (depth + u32::from(log2)));
            let lengths = lengths.flat_map(move |full| [full, full - (1 << log2) + 1]);
            lengths.map(move |length| Layout::new(ObjectId([0; 32]), length, log2).unwrap())
        })
        .flat_map(|layout| {
            [1280, 1400, 1500, 9000].map(|mtu| layout.with_mtu(mtu.try_into().unwrap()))
        })
}

/// The longest and shortest stripes, and one between.
fn stripes(layout: &Layout, rate_bps: u64) -> [Stripe; 3] {
    [layout.blocks(), layout.blocks().div_ceil(7), 1].map(|blocks| Stripe {
        first_block: layout.blocks() - blocks,
        blocks,
        rate_bps,
        tier: 0,
    })
}

#[test]
fn every_layout_fits_a_packet_and_leaves_room_for_parity() {
    for layout in layouts() {
        assert!(layout.packet_len() + 48 <= layout.mtu().bytes().into());
        assert!(layout.source_symbols(0) + 18 <= USABLE_SYMBOLS, "{layout:?}");
        assert_eq!(layout.stored().mtu(), Mtu::DEFAULT);
    }
}

#[test]
fn an_epochs_numbers_fit_four_bytes_at_any_rate() {
    for layout in layouts() {
        for stripe in [0, 1, 1 << 30, u64::MAX].into_iter().flat_map(|rate| stripes(&layout, rate))
        {
            let numbers = Numbering::new(&layout, &stripe).numbers(1 << 31);
            assert!((1..=MAX_EPOCH_NUMBERS).contains(&(numbers.end - numbers.start)));
            assert!(numbers.end <= tidecast_wire::varint::MAX);
        }
    }
}

/// The worst case: the epoch starts at the very end of its first lap, and no parity is sent.
#[test]
fn an_epoch_has_a_lap_to_spare() {
    for layout in layouts() {
        // An epoch's numbers are capped, so the smallest packets run out of them soonest.
        let fastest = if layout.mtu() < Mtu::DEFAULT { 3_900_000_000 } else { 4_000_000_000 };
        for rate_bps in [1, 1_000_000, 128_000_000, fastest] {
            for stripe in stripes(&layout, rate_bps) {
                let lap: u64 =
                    stripe.range().map(|block| layout.source_symbols(block) as u64).sum();
                let packets = rate_bps * EPOCH_LENGTH.as_secs() / layout.packet_bits();
                let laps = Numbering::new(&layout, &stripe).laps_per_epoch();
                assert!((laps - 2) * lap >= packets, "{layout:?} {stripe:?}");
            }
        }
    }
}

proptest! {
    #![proptest_config(crate::seeded())]

    #[test]
    fn a_number_names_one_symbol_of_one_lap(number in 0..1u64 << 62, first_block in 0..500u32, blocks in 1..500u32) {
        let layout = Layout::new(ObjectId([0; 32]), 1000 << 14, 14).unwrap();
        let stripe = Stripe { first_block, blocks, rate_bps: 8_000_000, tier: 0 };
        let numbering = Numbering::new(&layout, &stripe);
        let (block, symbol) = numbering.locate(number);
        prop_assert_eq!(numbering.number(numbering.lap(number), block, symbol), number);
        prop_assert!(numbering.numbers(numbering.sequence(number)).contains(&number));
    }
}
