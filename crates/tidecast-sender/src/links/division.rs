//! Divides one link between titles' channels and unicast.
//!
//! A link carries a layer once, however many consoles below it join. So a channel is never dearer
//! than unicast, even for one console, and every title is on channels wherever there is multicast.
//! Nothing here keeps state: edges that know the same usage decide the same, and a division ends
//! with its cause.

use std::cmp::Reverse;

use tidecast_wire::catalogue::{LayerIndex, MAX_CHANNELS};
use tidecast_wire::layer_set::LayerSet;

use super::extras::Room;
use super::shortage::{keep_open, open_wanted};
use super::title_cost::Demand;
use super::usage::{LinkUsage, TitleUsage};
use crate::base::tuning::{CHANNEL_FILL, CONTROL_BPS, LINK_FILL, MINORITY_SHARE};

/// A console on unicast may ask for twice what it can take. So sweeps and parts that have members
/// leave such homes at most this many times what they are sent, which lets that grow quickly.
const GROWING: f64 = 1.5;
/// New ones leave this many times what they ask, so that none opens and closes by turns.
const AMPLE: f64 = 1.2;
/// Up to so many consoles on an access link's channels count for no more than those on unicast.
const FEW_MEMBERS: f64 = 16.0;

/// For each of a title's channels, how many of its first layers are open.
pub type Opening = [LayerIndex; MAX_CHANNELS];

/// What a link has to give.
#[derive(Clone, Copy, Default)]
pub struct Supply {
    /// What it can carry.
    pub rate_bps: u64,
    /// Whether channels reach the consoles below it.
    pub has_multicast: bool,
    /// Whether it has no link below it. Only such a link closes layers below the highest that is
    /// open, since the gaps of two links on one path would add up.
    pub is_access: bool,
    /// Whether titles are to keep the layers that they have, if those fit. That saves choosing afresh.
    pub keeps_layers: bool,
    /// The most that homes without multicast have lately asked. They ask nothing while they try their channels again.
    pub lately_relying_bps: u64,
}

/// How a link is divided.
pub struct Division {
    /// One for each title.
    pub openings: Vec<Opening>,
    /// For each title, the layers of its first channel that are closed although higher ones are open.
    pub gaps: Vec<LayerSet>,
    /// Whether the wanted layers are more than it can carry.
    pub is_short: bool,
    /// What the layers that may have members take.
    pub multicast_bps: u64,
    /// What they leave for unicast.
    pub unicast_bps: u64,
}

impl Division {
    /// The open layers of a title's first channel.
    pub(super) fn open(&self, title: usize) -> LayerSet {
        LayerSet::first(self.openings[title][0]).without(self.gaps[title])
    }
}

/// Divides a link, given what all the edges' consoles ask of it.
pub fn divide(supply: Supply, usage: &LinkUsage, titles: &[Demand]) -> Division {
    let (rate, consoles) = (supply.rate_bps as f64, f64::from(usage.consoles.max(1)));
    let control = (consoles * CONTROL_BPS).min(rate / 2.0);
    let relying_demand = usage.relying_bps() as f64;
    let kept = relying_demand.min(rate * relying_share(supply, usage, relying_demand, titles));

    let mut openings = vec![Opening::default(); titles.len()];
    let mut gaps = vec![LayerSet::NONE; titles.len()];
    let mut room = rate * CHANNEL_FILL - control - kept;
    let is_short = titles.iter().map(|it| it.cost.rate(it.wanted())).sum::<f64>() > room;
    if supply.has_multicast {
        let as_before = supply.keeps_layers.then(|| keep_open(titles, &mut room)).flatten();
        let chosen = as_before.unwrap_or_else(|| open_wanted(titles, supply.is_access, &mut room));
        for (place, open) in chosen.into_iter().enumerate() {
            (openings[place][0], gaps[place]) =
                (open.height(), LayerSet::first(open.height()).without(open));
        }
        if !is_short {
            let relying_demand = relying_demand.max(supply.lately_relying_bps as f64);
            let sent_bps = usage.unicast_bps as f64 + usage.relay_bps as f64;
            let needed_bps = (relying_demand.min(GROWING * sent_bps) - kept).max(0.0);
            let unmet_bps = AMPLE * relying_demand - kept - needed_bps;
            open_extras(titles, &mut openings, room, Relying { needed_bps, unmet_bps });
        }
    }
    let load = |(place, Demand { cost, usage, .. }): (usize, &Demand)| {
        let channels = usage.flowing.iter().zip(&openings[place]);
        let layers: f64 = channels.map(|(flowing, open)| cost.bps(*flowing.min(open))).sum();
        (layers - cost.rate(gaps[place] & LayerSet::first(usage.flowing[0])))
            .min(usage.lines_bps as f64)
    };
    let multicast: f64 = titles.iter().enumerate().map(load).sum();
    let unicast = (rate * LINK_FILL - control - multicast).max(rate * (LINK_FILL - CHANNEL_FILL));
    Division {
        openings,
        gaps,
        is_short,
        multicast_bps: multicast as u64,
        unicast_bps: unicast as u64,
    }
}

/// The share of a link that homes without multicast keep against the first channels. Where channels have
/// few consoles, both kinds are slowed alike. A channel with a crowd serves many for the price of one.
fn relying_share(supply: Supply, usage: &LinkUsage, demand_bps: f64, titles: &[Demand]) -> f64 {
    let least = (f64::from(usage.relying) / f64::from(usage.consoles.max(1))).min(MINORITY_SHARE);
    if !supply.is_access || usage.relying == 0 {
        return least;
    }
    let channels_bps: f64 = titles.iter().map(|it| it.charge(it.wanted())).sum();
    let alike = (demand_bps / (demand_bps + channels_bps).max(1.0)).min(1.0 - MINORITY_SHARE);
    let members = f64::from(usage.consoles.saturating_sub(usage.relying));
    least + (CHANNEL_FILL * alike - least).max(0.0) * (FEW_MEMBERS / members).min(1.0)
}

/// What the homes without multicast ask beyond the share that they keep against the first channels.
struct Relying {
    needed_bps: f64,
    /// What they ask beyond that. Channels that have no members leave it.
    unmet_bps: f64,
}

/// Opens what else there is room for: the layers that no console wants yet, then the spare, and
/// then sweeps and parts.
fn open_extras(titles: &[Demand], openings: &mut [Opening], room: f64, relying_bps: Relying) {
    let Relying { needed_bps, unmet_bps } = relying_bps;
    let mut room = room - needed_bps;
    let uses_parts = |usage: &TitleUsage| usage.flowing[1..].iter().any(|layers| *layers > 0);
    let mut order: Vec<_> = titles.iter().zip(openings).collect();
    order.sort_by_key(|(Demand { usage, .. }, _)| {
        Reverse((uses_parts(usage), usage.crowd.max(1).ilog2()))
    });
    for (Demand { cost, usage, .. }, opening) in order {
        let paid_bps = cost.bps(opening[0]);
        // Ordinary layers come before unicast once they are wanted, so they need not wait for that.
        let fits = |layers: &LayerIndex| {
            cost.bps(*layers) - paid_bps
                <= if *layers <= cost.ordinary { room + needed_bps } else { room }
        };
        opening[0] = (opening[0]..=cost.layers()).take_while(fits).last().unwrap_or(opening[0]);
        let load = |layers: LayerIndex| cost.bps(layers.min(usage.wanted));
        room -= load(opening[0]) - paid_bps;

        // The next console to come may want all of the first channel, so parts leave room for its layers.
        let kept_bps = (cost.bps(opening[0].min(cost.ordinary)) - load(opening[0])).max(0.0);
        // A few members can't fill the link, whichever channels they take.
        let most_bps = (usage.lines_bps as f64 - load(opening[0])).max(0.0);
        let has_room_for_all = most_bps + unmet_bps <= room;
        let free_bps = if has_room_for_all { f64::INFINITY } else { room };
        let rates = (|it| cost.bps(it), cost.ordinary);
        let taken_bps = cost.extras.open(
            rates,
            &usage.flowing,
            opening,
            Room { free_bps, kept_bps, unmet_bps },
        );
        room -= taken_bps.min(most_bps);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::links::claims::Claims;
    use crate::links::extras::Extras;
    use crate::links::title_cost::TitleCost;

    /// The fastest line. Layers are a millionth of it times these.
    const LINE: u64 = 1_023_000_000;
    const RATES: [u64; 12] = [1, 2, 4, 8, 16, 32, 64, 128, 256, 256, 256, 512];

    fn padded(layers: &[LayerIndex]) -> Opening {
        std::array::from_fn(|channel| layers.get(channel).copied().unwrap_or(0))
    }

    fn title(crowd: u32, wanted: LayerIndex, channels: usize) -> (Arc<TitleCost>, TitleUsage) {
        let cost = TitleCost::of_rates(
            0,
            RATES.iter().map(|rate| rate * 1_000_000),
            11,
            Extras { parts: (channels - 1).min(2), sweeps: channels.saturating_sub(3) },
        );
        let (flowing, lines_bps) = (padded(&[wanted]), u64::from(crowd) * 2 * LINE);
        (cost.into(), TitleUsage { crowd, wanted, flowing, lines_bps, by_unicast: 0 })
    }

    /// Divides a link of so many lines. `relying` more consoles would each take a line by unicast.
    fn on(lines: f64, relying: u32, titles: &[(Arc<TitleCost>, TitleUsage)]) -> Division {
        on_link((lines, false), relying, titles)
    }

    fn on_link(
        (lines, is_access): (f64, bool),
        relying: u32,
        titles: &[(Arc<TitleCost>, TitleUsage)],
    ) -> Division {
        let usage = LinkUsage {
            consoles: relying + titles.iter().map(|(_, usage)| usage.crowd).sum::<u32>(),
            fetching: relying,
            relying,
            demand_bps: u64::from(relying) * LINE,
            unicast_bps: u64::from(relying) * LINE,
            ..LinkUsage::default()
        };
        let demand = |(cost, usage): &(Arc<TitleCost>, _)| Demand {
            cost: cost.clone(),
            usage: *usage,
            claims: Claims::default(),
        };
        let supply = Supply {
            rate_bps: (lines * LINE as f64) as u64,
            has_multicast: true,
            is_access,
            ..Supply::default()
        };
        divide(supply, &usage, &Vec::from_iter(titles.iter().map(demand)))
    }

    #[test]
    fn a_wider_link_opens_the_trunks_and_then_the_spare_and_the_parts() {
        let opening = |lines| on(lines, 0, &[title(500, 12, 3)]).openings[0];
        let expected =
            [[9, 0, 0], [11, 0, 0], [12, 0, 0], [12, 10, 10], [12, 12, 12]].map(|it| padded(&it));
        assert_eq!([0.6, 1.1, 1.7, 2.5, 4.0].map(opening), expected);
    }

    #[test]
    fn a_lone_console_beside_a_crowd_gets_a_useful_share_of_a_full_link() {
        let division = on(1.0, 0, &[title(10_000, 11, 1), title(1, 11, 1)]);
        assert_eq!(division.openings, [padded(&[10]), padded(&[7])]);
    }

    #[test]
    fn layers_that_nobody_wants_cost_other_titles_nothing() {
        let mut titles = vec![title(50, 5, 1); 9];
        titles.push(title(1, 11, 1));
        assert_eq!(on(1.4, 0, &titles).openings[9][0], 11);
    }

    #[test]
    fn homes_without_multicast_keep_their_share_and_never_most_of_a_link() {
        let few = on(1.1, 100, &[title(400, 11, 1)]);
        assert!(few.unicast_bps > LINE / 5, "{}", few.unicast_bps);
        assert_eq!(on(1.6, 60_000, &[title(10, 11, 1)]).openings[0][0], 11);
    }

    #[test]
    fn an_access_link_slows_a_few_homes_with_and_without_multicast_alike_but_not_a_crowd() {
        let few = on_link((2.4, true), 2, &[title(1, 11, 1), title(1, 11, 1)]);
        assert!(few.unicast_bps.abs_diff(few.multicast_bps) < LINE / 5, "{}", few.unicast_bps);
        assert_eq!(on_link((1.2, true), 100, &[title(10_000, 11, 1)]).openings[0][0], 11);
    }

    #[test]
    fn parts_give_way_to_homes_without_multicast_even_if_they_have_members() {
        let mut crowd = [title(5000, 11, 3)];
        assert_eq!(on(5.0, 100, &crowd).openings[0][1], 0);
        crowd[0].1.flowing = padded(&[0, 11]);
        let division = on(5.0, 100, &crowd);
        assert_eq!(division.openings[0], padded(&[11]));
        assert!(division.unicast_bps > 3 * LINE);
    }

    #[test]
    fn a_part_that_has_members_stays_open_where_a_new_one_would_not_open() {
        let mut crowd = [title(5000, 11, 2)];
        assert!(on(5.5, 3, &crowd).openings[0][1] < 10);
        crowd[0].1.flowing = padded(&[11, 11]);
        assert!(on(5.5, 3, &crowd).openings[0][1] >= 10);
    }

    #[test]
    fn a_link_that_is_short_keeps_its_sweep_before_its_parts() {
        let mut crowd = [title(50, 11, 4)];
        crowd[0].1.flowing = padded(&[11, 11, 11, 9]);
        let expected = [[11, 0, 0, 0], [12, 0, 0, 9], [12, 0, 11, 9]].map(|it| padded(&it));
        assert_eq!([1.1, 1.7, 2.8].map(|lines| on(lines, 0, &crowd).openings[0]), expected);
    }

    #[test]
    fn only_a_few_members_may_take_the_room_of_the_first_channel() {
        let mut slow_lines = [title(50, 9, 3)];
        assert_eq!(on(1.1, 0, &slow_lines).openings[0], padded(&[11]));
        slow_lines[0].1.lines_bps = LINE;
        assert_eq!(on(1.1, 0, &slow_lines).openings[0], padded(&[11, 11, 11]));
    }

    #[test]
    fn a_sweep_borrows_the_first_channels_room_until_a_fast_line_wants_it() {
        let opening = |wanted| on(1.1, 0, &[title(50, wanted, 4)]).openings[0];
        assert_eq!([opening(9), opening(11)], [padded(&[11, 0, 0, 9]), padded(&[11])]);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn what_may_flow_fits_and_like_titles_are_within_a_layer(
            lines in 0.2..20.0,
            relying in 0..500u32,
            wishes in prop::collection::vec((1..40u32, 1..=12u8, prop_oneof![Just(1), Just(3), Just(5)]), 1..30),
        ) {
            let titles = Vec::from_iter(wishes.iter().map(|&(crowd, wanted, channels)| {
                let (cost, usage) = title(crowd, wanted, channels);
                (cost, TitleUsage { flowing: [wanted; MAX_CHANNELS], ..usage })
            }));
            let Division { openings, multicast_bps, unicast_bps, .. } = on(lines, relying, &titles);
            prop_assert!((multicast_bps + unicast_bps) as f64 <= LINK_FILL * lines * LINE as f64);
            for (one, open) in wishes.iter().zip(&openings) {
                for (other, other_open) in wishes.iter().zip(&openings) {
                    let least = one.1.min(other.1).min(other_open[0]).min(11);
                    prop_assert!(one.0 < other.0 || open[0] + 1 >= least);
                }
            }
        }
    }
}
