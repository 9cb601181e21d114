use std::collections::BTreeSet;
use std::time::Duration;

use proptest::prelude::*;
use tidecast_wire::catalogue::{EPOCH_LENGTH, MAX_LAYERS, Plan, ShortDwell};
use tidecast_wire::code::{FIRST_CODED_ROW, MAX_COLUMNS, ROW_BYTES};
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::Layout;
use tidecast_wire::mtu::Mtu;
use tidecast_wire::schedule::{Place, Schedule, channel_of};
use tidecast_wire::tesla::{INTERVAL, INTERVALS};

use crate::sample::plan;

fn layout() -> Layout {
    Layout::new(ObjectId([0; 32]), 1 << 28, 18).unwrap()
}

#[test]
fn a_row_and_its_key_fill_the_fewest_packets_that_fit_any_mtu() {
    for mtu in Mtu::RANGE.map(|bytes| Mtu::try_from(i64::from(bytes)).unwrap()) {
        let layout = layout().with_mtu(mtu);
        let (columns, size) = (layout.columns(), layout.symbol_size());
        assert!(layout.packet_len() <= mtu.udp_payload() && columns <= MAX_COLUMNS);
        assert!((columns - 1) * size < ROW_BYTES && columns * size >= ROW_BYTES + 8);
        assert!((columns - 1) * (mtu.udp_payload() - 44) < ROW_BYTES + 8);
    }
    assert_eq!((layout().columns(), layout().symbol_size()), (13, 1261));
}

#[test]
fn a_layer_takes_its_channels_generations_in_turn_and_shares_no_symbol_with_another() {
    let plan = Plan {
        layers: vec![100; MAX_LAYERS],
        channels: vec![0..6, 0..5, 5..6],
        dwell_ms: None,
        short_dwell: None,
    };
    let mut seen = BTreeSet::new();
    for (channel, generations) in (0..).zip(&plan.channels) {
        for layer in 0..MAX_LAYERS as u8 {
            let schedule = Schedule::new(&layout(), &plan, channel, layer);
            let places: Vec<_> = (0..390).map(|number| schedule.place(number)).collect();
            let in_turn = generations.clone().cycle().take(30);
            assert!(places.iter().step_by(13).map(|place| place.generation).eq(in_turn));
            for Place { generation, row, column } in places {
                assert!(row >= FIRST_CODED_ROW && seen.insert((generation, row, column)));
            }
        }
    }
    let documented = Place { generation: 1, row: 65_536 + 15 * 64 + 16 + 2, column: 12 };
    assert_eq!(Schedule::new(&layout(), &plan, 1, 2).place(1000), documented);
}

#[test]
fn all_layers_of_a_sweep_stay_on_one_generation_and_share_no_row_with_another_channel() {
    // The seconds of each sweep's dwell, and its first generation.
    let sweeps = [(2, 0), (1, 0), (2, 1), (2, 2), (1, 3), (2, 3), (2, 4), (2, 5)];
    let dwell_ms = Some(Vec::from(sweeps.map(|(dwell, _)| 1000 * dwell as u32)));
    let plan =
        Plan { layers: vec![130, 1300], channels: vec![0..6; 9], dwell_ms, short_dwell: None };
    let mut seen = BTreeSet::new();
    for (channel, layer) in (0..9).flat_map(|channel| [(channel, 0), (channel, 1)]) {
        let schedule = Schedule::new(&layout(), &plan, channel, layer);
        for number in (0..schedule.numbers(3).start).step_by(13) {
            let Place { generation, row, .. } = schedule.place(number);
            assert!(seen.insert((generation, row)) && channel_of(row) == channel);
            let seconds = 10 * schedule.sequence(number) + schedule.due(number).as_secs();
            if let Some((dwell, first)) = channel.checked_sub(1).map(|it| sweeps[usize::from(it)]) {
                assert_eq!(u64::from(generation), (seconds / dwell + first) % 6);
            }
        }
    }
    assert!(Schedule::new(&layout(), &plan, 6, 0).place(u64::MAX).generation < 6);
}

#[test]
fn in_a_short_dwell_the_layers_stay_together_and_each_fills_the_generations_evenly() {
    // In the second and third, a lap has a whole number of rows, or of half rows, that the generations don't divide.
    let layers = vec![123_456, 15_600, 14_625, 417, 123_456];
    let short_dwell = Some(ShortDwell { millis: 20, layers: 4 });
    let plan = Plan { layers, channels: vec![0..200; 1], dwell_ms: None, short_dwell };
    for layer in 0..5 {
        let (schedule, mut counts) = (Schedule::new(&layout(), &plan, 0, layer), [0; 200]);
        let row_millis = 13 * 10_000 / u128::from(plan.layers[usize::from(layer)]);
        for (slot, number) in (0..schedule.numbers(200).start).step_by(13).enumerate() {
            let generation = schedule.place(number).generation;
            counts[generation as usize] += 1;
            let millis =
                10_000 * u128::from(schedule.sequence(number)) + schedule.due(number).as_millis();
            let off = (millis / 20 % 200).abs_diff(generation.into());
            match layer {
                4 => assert_eq!(generation as usize, slot % 200),
                _ => assert!(off.min(200 - off) <= 1 + 2 * row_millis / 20, "layer {layer}"),
            }
        }
        let spread = counts.iter().max().unwrap() - counts.iter().min().unwrap();
        assert!(spread <= 30, "layer {layer} has {counts:?}");
    }
    assert!(Schedule::new(&layout(), &plan, 0, 3).place(u64::MAX).generation < 200);
}

proptest! {
    #![proptest_config(crate::seeded())]

    #[test]
    fn packets_are_due_evenly_and_in_their_intervals(
        packets in prop_oneof![1..500_u32, 1..=1_u32 << 26], sequence in 1..1_u64 << 32, at: prop::sample::Index,
    ) {
        let schedule = Schedule::new(&layout(), &plan(&[packets], 1), 0, 0);
        let index = at.index(packets as usize);
        let number = schedule.numbers(sequence).start + index as u64;
        let due = schedule.due(number);
        let exact = EPOCH_LENGTH.mul_f64((index as f64 + 0.5) / f64::from(packets));
        prop_assert!(due.abs_diff(exact) <= Duration::from_nanos(1));
        prop_assert_eq!(schedule.sequence(number), sequence);
        prop_assert_eq!(schedule.interval(number), sequence * INTERVALS + (due.as_nanos() / INTERVAL.as_nanos()) as u64);
        prop_assert_eq!(schedule.first_due(sequence, due), number);
        prop_assert_eq!(schedule.first_due(sequence, due + Duration::from_nanos(1)), number + 1);
        prop_assert_eq!(schedule.first_due(sequence, Duration::MAX), schedule.numbers(sequence + 1).start);
    }

    /// A member can seal any number.
    #[test]
    fn no_number_overflows(packets in 1..4_u32, number in prop_oneof![any::<u64>(), Just(u64::MAX)]) {
        let schedule = Schedule::new(&layout(), &plan(&[packets], 1), 0, 0);
        prop_assert!(schedule.place(number).row >= FIRST_CODED_ROW && schedule.due(number) < EPOCH_LENGTH);
        prop_assert!(schedule.interval(number) >= schedule.sequence(number));
    }
}
