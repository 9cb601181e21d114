use std::sync::Arc;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tidecast_wire::catalogue::Stripe;
use tidecast_wire::message::UnicastPrice;

use super::allocator::{Allocation, Demand, allocate};
use super::title_cost::TitleCost;
use super::{ChannelSet, Crowd, LinkUsage, TitleUsage};

const MBIT: u64 = 1_000_000;
const LINE_BPS: u64 = 10 * MBIT;
const TOP_TIER: u8 = 3;

/// Eight equal segments, at 0.5, 1, 2 and 4 Mbit/s: the tiers add up to 4, 12, 28 and 60 Mbit/s.
fn title() -> Arc<TitleCost> {
    let stripe = |channel: u32| {
        let (tier, segment) = (channel / 8, channel % 8);
        Stripe {
            first_block: 10 * segment,
            blocks: 10,
            rate_bps: (MBIT / 2) << tier,
            tier: tier as u8,
        }
    };
    Arc::new(TitleCost::new(0, &(0..32).map(stripe).collect::<Vec<_>>()))
}

fn crowd(consoles: u32) -> Crowd {
    Crowd { consoles, lines_bps: u64::from(consoles) * LINE_BPS }
}

/// Titles with these crowds and flowing channels, and so many consoles with no multicast.
fn share(mbit: u64, titles: &[(u32, ChannelSet)], unicast_only: u32) -> Allocation {
    let usage = |&(consoles, flowing)| {
        (title(), TitleUsage { crowd: crowd(consoles), flowing, newcomers: 0 })
    };
    allocate(&Demand {
        capacity_bps: mbit * MBIT,
        multicast: true,
        usage: &LinkUsage { unicast_only: crowd(unicast_only), ..LinkUsage::default() },
        titles: &titles.iter().map(usage).collect::<Vec<_>>(),
    })
}

/// Each title's highest open tier, or none if it goes by unicast.
fn tiers(mbit: u64, crowds: &[u32], unicast_only: u32) -> Vec<Option<u8>> {
    let titles: Vec<_> = crowds.iter().map(|consoles| (*consoles, ChannelSet::default())).collect();
    let openings = share(mbit, &titles, unicast_only).titles;
    openings.iter().map(|opening| opening.multicast.then_some(opening.tier)).collect()
}

#[test]
fn a_crowd_gets_the_tiers_that_fit_its_link() {
    let opened = [5, 14, 29, 31, 70].map(|mbit| tiers(mbit, &[10_000], 0)[0]);
    assert_eq!(opened, [0, 1, 1, 2, 3].map(Some));
}

#[test]
fn a_few_consoles_get_every_channel_though_the_sum_would_not_fit() {
    assert_eq!(tiers(25, &[2], 0), [Some(TOP_TIER)]);
}

#[test]
fn the_first_of_a_crowd_get_only_the_tiers_that_will_fit_it() {
    let tier_with = |newcomers| {
        let usage = TitleUsage { crowd: crowd(3), newcomers, ..TitleUsage::default() };
        let (titles, usage) = (&[(title(), usage)], &LinkUsage::default());
        allocate(&Demand { capacity_bps: 33 * MBIT, multicast: true, usage, titles }).titles[0].tier
    };
    assert_eq!([0, 3].map(tier_with), [TOP_TIER, 2]);
}

#[test]
fn on_a_full_link_only_titles_that_save_something_get_channels() {
    let crowds = [&[20, 10][..], &[1; 50]].concat();
    let opened = tiers(60, &crowds, 0);
    assert!(opened[..2].iter().all(Option::is_some) && opened[2..].iter().all(Option::is_none));
}

#[test]
fn a_larger_crowd_gets_more_but_a_small_one_is_not_starved() {
    let opened = tiers(60, &[3000, 10, 10], 0);
    assert!(opened[0] > opened[1] && opened[1] >= Some(1), "{opened:?}");
}

#[test]
fn a_larger_crowd_gets_no_more_once_it_has_enough_for_its_lines() {
    assert_eq!(tiers(100, &[3000, 10, 10], 0), [Some(2); 3]);
}

#[test]
fn a_closed_tiers_channels_give_way_to_the_open_ones() {
    let opening = share(31, &[(10_000, (24..31).collect())], 0).titles[0];
    assert_eq!(opening.tier, 2);
    assert!((24..31).all(|channel| opening.shed.contains(channel)), "{opening:?}");
}

#[test]
fn a_slight_change_in_the_crowds_leaves_the_open_tiers_as_they_are() {
    for mbit in (20..200).step_by(5) {
        let crowds = [1000, 999, 300];
        let opened = tiers(mbit, &crowds, 0);
        let flowing = |title: usize| (0..8 * (u16::from(opened[title].unwrap()) + 1)).collect();
        for later in [[990, 1010, 300], [1010, 990, 303], [1000, 1001, 297]] {
            let titles = [0, 1, 2].map(|title| (later[title], flowing(title)));
            let openings = share(mbit, &titles, 0).titles;
            let tiers: Vec<_> = openings.iter().map(|opening| Some(opening.tier)).collect();
            assert_eq!(tiers, opened, "at {mbit} Mbit/s, for {later:?}");
        }
    }
}

#[test]
fn consoles_without_multicast_get_a_share_and_cannot_squeeze_a_crowd_out() {
    assert!(tiers(70, &[10], 10) < tiers(70, &[10], 0));
    assert!(tiers(70, &[10_000], 100)[0] >= Some(1));
}

#[test]
fn a_region_that_loses_its_multicast_closes_no_channel_that_is_cheap_for_the_rest() {
    assert_eq!(tiers(400, &[400], 600), [Some(TOP_TIER)]);
}

#[test]
fn a_link_that_falls_below_tier_0_keeps_the_channels_that_fit() {
    let allocation = share(3, &[(100, (0..32).collect())], 0);
    let opening = allocation.titles[0];
    assert!(opening.multicast && !opening.covers_object);
    assert_eq!(opening.shed, (5..32).collect());
}

#[test]
fn a_channel_that_would_overfill_the_link_cannot_be_joined() {
    // Two consoles are on far more than their lines would suggest: 22 of 25 Mbit/s.
    let opening = share(25, &[(2, (24..29).chain([16]).collect())], 0).titles[0];
    assert_eq!(opening.shed, (17..24).chain(29..32).collect());
}

#[test]
fn unicast_gets_what_the_flowing_channels_leave() {
    let unicast_mbit = |flowing| share(100, &[(50, flowing)], 0).unicast_bps / MBIT;
    assert_eq!([unicast_mbit((0..8).collect()), unicast_mbit((0..32).collect())], [93, 37]);
    assert_eq!(share(60, &[(50, (0..32).collect())], 0).unicast_bps, 1_800_000);
}

#[test]
fn last_blocks_are_dear_for_a_crowd_that_the_link_could_not_send_them_to() {
    let price = |consoles| share(200, &[(consoles, ChannelSet::default())], 0).titles[0];
    let prices = [500, 5000].map(|consoles| price(consoles).unicast_price);
    assert_eq!(prices, [UnicastPrice::Usual, UnicastPrice::Dear]);
}

#[test]
fn companions_take_their_share_of_the_channels_that_lossy_lines_are_on() {
    let usage = LinkUsage { protected_bps: [100 * MBIT, 10 * MBIT, 0, 0], ..LinkUsage::default() };
    let title_usage = TitleUsage { crowd: crowd(100), flowing: (0..32).collect(), newcomers: 0 };
    let titles = [(title(), title_usage)];
    let demand =
        Demand { capacity_bps: 100 * MBIT, multicast: true, usage: &usage, titles: &titles };
    assert_eq!(allocate(&demand).multicast_bps, 60 * MBIT + 1_200_000 + 500_000);
}

#[test]
fn a_link_without_multicast_opens_nothing() {
    let titles = [(title(), TitleUsage { crowd: crowd(100), ..TitleUsage::default() })];
    let (capacity_bps, usage) = (10_000 * MBIT, &LinkUsage::default());
    let demand = Demand { capacity_bps, multicast: false, usage, titles: &titles };
    assert_eq!(allocate(&demand).titles[0].shed, (0..32).collect());
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn what_is_not_shed_fits_the_link(
        mbit in 1..300_u64,
        titles in prop::collection::vec((1..200_u32, prop::collection::vec(0..32_u16, 0..20)), 1..8),
        unicast_only in 0..20_u32,
    ) {
        let titles: Vec<_> = titles.into_iter().map(|(n, on)| (n, on.into_iter().collect())).collect();
        let allocation = share(mbit, &titles, unicast_only);
        let kept = titles.iter().zip(&allocation.titles).map(|((_, flowing), opening)| {
            title().rate_bps(flowing.without(opening.shed))
        });
        prop_assert!(kept.sum::<f64>() <= (mbit * MBIT) as f64);
    }
}
