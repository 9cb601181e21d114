use proptest::prelude::*;
use tidecast_wire::catalogue::{Plan, PlanError};
use tidecast_wire::code::Coding;
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::Layout;

use crate::sample::plan;

const MBIT: u64 = 1_000_000;

fn layout(length: u64) -> Layout {
    Layout::new(ObjectId([0; 32]), length, 18).unwrap()
}

/// The most of a line that some of the ordinary layers add up to.
fn filled(layout: &Layout, plan: &Plan, line_bps: u64) -> f64 {
    let rates = (0..plan.ordinary_layers()).rev().map(|layer| plan.rate_bps(layout, layer));
    let sum = rates.fold(0, |sum, rate| if sum + rate <= line_bps { sum + rate } else { sum });
    sum as f64 / line_bps as f64
}

#[test]
fn a_large_title_on_fast_lines_has_trunks_a_spare_parts_and_sweeps() {
    let layout = layout(48_000_000_000);
    let plan = Plan::for_lines(&layout, 25 * MBIT..=1000 * MBIT, None);
    let trunk = plan.layers[9];
    assert!((0..9).all(|layer| plan.layers[layer] == trunk >> (9 - layer)));
    assert_eq!(
        (&plan.layers[9..], plan.ordinary_layers()),
        (&[trunk, trunk, trunk, 2 * trunk][..], 12)
    );
    assert_eq!(
        plan.channels[..7],
        [0..954, 0..190, 190..457, 457..686, 686..858, 858..954, 0..954]
    );
    assert_eq!((plan.parts(), plan.sweeps()), (1..6, 6..16));
    let within = |groups| Plan::for_lines(&layout, 25 * MBIT..=1000 * MBIT, Some(groups));
    assert_eq!([38, 39, 78, 91].map(|groups| within(groups).sweeps()), [1..1, 3..3, 6..6, 6..7]);
    assert_eq!(Plan::for_lines(&layout, 25 * MBIT..=100 * MBIT, None).channels.len(), 1);
}

#[test]
fn one_layer_nearly_fills_the_slowest_line() {
    let layout = layout(16 << 20);
    for fastest in [6 * MBIT, 9 * MBIT, 900 * MBIT] {
        let plan = Plan::for_lines(&layout, 6 * MBIT..=fastest, Some(1));
        assert_eq!((plan.groups(), plan.rate_bps(&layout, 0) / 10_000), (1, 578));
    }
}

#[test]
fn absurd_lines_still_give_a_plan() {
    for (slowest, fastest) in [(0, 0), (9, 1), (1, u64::MAX), (u64::MAX, u64::MAX)] {
        for (length, limit) in [(1, None), (1, Some(0)), (1 << 38, Some(3)), (1 << 38, None)] {
            let plan = Plan::for_lines(&layout(length), slowest..=fastest, limit);
            assert!(plan.groups() > 0 && plan.check(&layout(length)).is_ok(), "{plan:?}");
        }
    }
}

#[test]
fn a_plan_that_cannot_be_followed_is_refused() {
    let layout = layout(1 << 28);
    let all = Coding::new(&layout).generations();
    let with = |channels: &[_]| {
        Plan { layers: vec![9], channels: channels.into(), dwell_ms: None, short_dwell: None }
            .check(&layout)
    };
    assert_eq!(with(&[0..all, 0..2, 2..all]), Ok(()));
    assert_eq!(with(&[0..all, 0..2, 3..all]), Err(PlanError::Coverage));
    assert_eq!(with(&[0..all, 0..all, all..all]), Err(PlanError::Coverage));
    assert_eq!(with(&vec![0..all; 17]), Err(PlanError::Channels(17)));
    let dwelling = |dwell_ms, count| {
        Plan { layers: vec![9], channels: vec![0..all; count], dwell_ms, short_dwell: None }
            .check(&layout)
    };
    assert_eq!(
        (dwelling(Some(vec![1, 2]), 3), dwelling(None, 3)),
        (Ok(()), Err(PlanError::Coverage))
    );
    assert_eq!(
        [vec![1, 0], vec![1; 3], vec![]].map(|it| dwelling(Some(it), 3)),
        [Err(PlanError::Dwell); 3]
    );
    let over_a_part = Plan {
        layers: vec![9],
        channels: vec![0..all, 0..2],
        dwell_ms: Some(vec![1]),
        short_dwell: None,
    };
    assert_eq!(over_a_part.check(&layout), Err(PlanError::Dwell));
    assert_eq!(with(&[]), Err(PlanError::Channels(0)));
    assert_eq!(plan(&[9], all + 1).check(&layout), Err(PlanError::Coverage));
    assert_eq!(plan(&[9; 17], all).check(&layout), Err(PlanError::Layers(17)));
    assert_eq!(plan(&[9, 0], all).check(&layout), Err(PlanError::Rate(0)));
    assert_eq!(Plan::default().check(&layout), Ok(()));
}

/// Edges of different releases must give a stored title the same plan, so these may never change.
/// A new shape of plan needs a function of its own.
#[test]
fn titles_that_had_stripes_keep_the_plans_that_they_were_given() {
    let given = |length, rates_bps: &[u64]| Plan::in_place_of_stripes(&layout(length), rates_bps);
    assert_eq!(given(1 << 20, &[579_000]), plan(&[542], 1));
    assert_eq!(given(1 << 20, &[2 * MBIT, 10 * MBIT]), plan(&[1875, 5005], 1));
    let rates_bps: Vec<_> = (1..=200).map(|step| 2 * MBIT * step).collect();
    let Plan { layers, channels, .. } = given(48_000_000_000, &rates_bps);
    let doubling = (1..=12).rev().map(|halvings| 388_721 >> halvings);
    assert!(layers.into_iter().eq(doubling.chain([388_721, 388_721, 388_721, 777_442])));
    assert_eq!(channels, [0..954, 0..810, 810..954]);
}

proptest! {
    #![proptest_config(crate::seeded())]

    #[test]
    fn layers_fill_any_line_and_stay_within_the_limit(
        length_log2 in 0.0..38.0_f64,
        slowest_log10 in 5.7..9.0_f64,
        spread in 1.0..100.0_f64,
        place in 0.0..=1.0_f64,
        limit in proptest::option::of(1..170_u32),
    ) {
        let (layout, slowest) = (layout(length_log2.exp2() as u64), 10_f64.powf(slowest_log10));
        let [slowest, line, fastest] = [0.0, place, 1.0].map(|power| (slowest * spread.powf(power)) as u64);
        let plan = Plan::for_lines(&layout, slowest..=fastest, limit);
        prop_assert_eq!(plan.check(&layout), Ok(()));
        prop_assert!(plan.layers.is_sorted() && plan.groups() <= limit.unwrap_or(256) as usize);
        prop_assert!(filled(&layout, &plan, slowest) > 0.95, "{plan:?}");
        let total = (0..plan.layers.len() as u8).map(|layer| plan.rate_bps(&layout, layer)).sum::<u64>();
        prop_assert!(total <= 2 * fastest && (plan.channels.len() == 1 || 3 * total <= 5 * fastest));
        if limit.is_none() {
            prop_assert!(filled(&layout, &plan, line) > 0.97, "{plan:?}");
            prop_assert!(plan.prefix_bps(&layout, plan.ordinary_layers()) <= fastest);
        }
    }
}
