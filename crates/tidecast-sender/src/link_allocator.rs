//! Shares the links out between titles' channels, and between edges' unicast.

use crate::plan;
use tidecast_wire::catalogue::{Provider, Stripe};
use tidecast_wire::ids::ChannelIndex;
use tidecast_wire::message::UnicastPrice;

/// The share of the narrowest link that channels and unicast may fill together.
const LINK_FILL: f64 = 0.94;
/// The share of it that unicast always has, so that repair never stops.
const UNICAST_FLOOR: f64 = 0.05;
/// The share of a crowded link that channels may take.
const CROWDED_SHARE: f64 = 0.85;
/// Channels that ask this many times what a crowded link carries drown out the word to leave them.
const SWAMPED: f64 = 1.25;
/// More tiers open while channels take less than this share of their budget.
const ROOMY: f64 = 0.85;
const MOST_LEEWAY: f64 = 4.0;
/// How overcommit changes at each heartbeat: with room and tiers closed, over budget, and unneeded.
const STEPS: (f64, f64, f64) = (1.02, 0.97, 0.995);

/// So few receivers are seldom on one channel together, so unicast costs the links little more.
const FEW_TAKERS: u32 = 16;
/// A last block or two is this share of a small object. Unless a title's whole crowd could have
/// that much by unicast, none may, since they all reach their last blocks together.
const LAST_BLOCKS_SHARE: f64 = 0.006;

/// The unicast that channels leave room for.
#[derive(Clone, Copy)]
pub(super) struct SpareUnicast {
    /// How many consoles could have [`LAST_BLOCKS_SHARE`] of a usual line, fleet-wide.
    enough_for: f64,
    /// Whether this edge's consoles now ask for less than its part.
    has_room: bool,
}

impl SpareUnicast {
    pub fn price(self, receivers: u32) -> UnicastPrice {
        if f64::from(receivers) > self.enough_for {
            UnicastPrice::Dear
        } else if self.has_room && receivers <= FEW_TAKERS {
            UnicastPrice::Cheap
        } else {
            UnicastPrice::Usual
        }
    }
}

pub(super) struct LinkAllocator {
    provider: Provider,
    /// [`plan::open_tiers`] costs every receiver as the fastest line, which leaves much of the budget
    /// unused. It is given this many times the budget, for as long as what really flows fits.
    overcommit: f64,
    /// What the narrowest link is taken to carry now.
    pub link_bps: u64,
}

impl LinkAllocator {
    pub fn new(provider: Provider) -> Self {
        Self { provider, overcommit: 1.0, link_bps: provider.narrowest_link_bps }
    }

    /// Whether the narrowest link carries less than the operator said.
    fn is_rationed(&self) -> bool {
        self.link_bps < self.provider.narrowest_link_bps
    }

    /// Each title's highest open tier, while channels with members take `multicast_bps` in all.
    pub fn open_tiers(&mut self, titles: &[(&[Stripe], u32)], multicast_bps: u64) -> Vec<u8> {
        if self.is_rationed() {
            self.overcommit = 1.0;
        }
        let widened = |bps: u64| (bps as f64 * self.overcommit) as u64;
        let (backbone_bps, narrowest_link_bps) =
            (widened(self.provider.backbone_bps), widened(self.link_bps));
        let tiers = plan::open_tiers(
            titles,
            &Provider { backbone_bps, narrowest_link_bps, ..self.provider },
        );
        let mut titles = titles.iter().zip(&tiers);
        let closed = titles.any(|((stripes, _), open)| stripes.iter().any(|s| s.tier > *open));
        let load = multicast_bps as f64 / plan::multicast_budget_bps(&self.provider).max(1) as f64;
        let step = match closed {
            _ if load > 1.0 => STEPS.1,
            true if load < ROOMY => STEPS.0,
            true => 1.0,
            false => STEPS.2,
        };
        self.overcommit = (self.overcommit * step).clamp(1.0, MOST_LEEWAY);
        tiers
    }

    /// Each title's channels that a crowded link has no room for. Titles share the link as their
    /// open `tiers` do, and each fills its part channel by channel, so no tier is closed as a whole.
    pub fn shed(&self, titles: &[(&[Stripe], u32)], tiers: &mut [u8]) -> Vec<Vec<ChannelIndex>> {
        if !self.is_rationed() {
            return vec![Vec::new(); titles.len()];
        }
        let open_bps = |stripes: &[Stripe], open: u8| -> f64 {
            stripes.iter().filter(|s| s.tier <= open).map(|s| s.rate_bps as f64).sum()
        };
        let wanted = titles.iter().zip(&*tiers).map(|((stripes, receivers), open)| {
            open_bps(stripes, *open)
                .min(f64::from(*receivers) * self.provider.fastest_line_bps as f64)
        });
        let share = self.link_bps as f64 * CROWDED_SHARE / wanted.sum::<f64>().max(1.0);
        let shed = titles.iter().zip(tiers).map(|((stripes, _), open)| {
            let mut room = open_bps(stripes, std::mem::replace(open, u8::MAX)) * share;
            let channels = (0..).zip(*stripes).filter(|(_, stripe)| {
                let fits = stripe.rate_bps as f64 <= room;
                room -= if fits { stripe.rate_bps as f64 } else { 0.0 };
                !fits
            });
            channels.map(|(channel, _)| channel).collect()
        });
        shed.collect()
    }

    /// Whether shed channels must stop at once, when channels with members take `multicast_bps`.
    pub fn is_swamped(&self, multicast_bps: u64) -> bool {
        self.is_rationed() && multicast_bps as f64 > self.link_bps as f64 * SWAMPED
    }

    /// What there is for last blocks once channels take all that they may.
    pub fn spare_unicast(&self, titles: &[(&[Stripe], u32)], has_room: bool) -> SpareUnicast {
        let rates = titles.iter().flat_map(|(stripes, _)| *stripes).map(|stripe| stripe.rate_bps);
        let multicast_bps = rates.sum::<u64>().min(plan::multicast_budget_bps(&self.provider));
        let Provider { slowest_line_bps, fastest_line_bps, .. } = self.provider;
        let usual_line_bps = (slowest_line_bps as f64 * fastest_line_bps as f64).sqrt();
        let spare_bps = self.unicast_bps(multicast_bps, 1, &[]) as f64;
        SpareUnicast { enough_for: spare_bps / (usual_line_bps * LAST_BLOCKS_SHARE), has_room }
    }

    /// One edge's part of what channels leave of the narrowest link, by its part of the demand.
    pub fn unicast_bps(&self, multicast_bps: u64, own_demand_bps: u64, others: &[u64]) -> u64 {
        let link = self.link_bps as f64;
        let spare = (link * LINK_FILL - multicast_bps as f64).max(link * UNICAST_FLOOR);
        let demand = others.iter().fold(own_demand_bps as f64, |sum, bps| sum + *bps as f64);
        let by_demand = own_demand_bps as f64 / demand.max(1.0);
        // Demand that is too new to have been heard of starts on half of an even share.
        (spare * by_demand.max(0.5 / (1 + others.len()) as f64)) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PROVIDER: Provider = Provider {
        slowest_line_bps: 10_000_000,
        fastest_line_bps: 40_000_000,
        backbone_bps: 1_000_000_000,
        narrowest_link_bps: 1_000_000_000,
    };

    #[test]
    fn tiers_open_while_there_is_room_and_close_again_when_there_is_none() {
        let stripes = plan::derive(64 << 20, &PROVIDER, None).stripes;
        let titles = vec![(&stripes[..], 20); 6];
        let mut link_allocator = LinkAllocator::new(PROVIDER);
        let mut after =
            |beats, load| (0..beats).map(|_| link_allocator.open_tiers(&titles, load)).last();
        let cautious = after(1, 0);
        assert!(after(100, 300_000_000) > cautious);
        assert_eq!(after(100, 800_000_000), cautious);
    }

    #[test]
    fn what_is_not_shed_fits_a_crowded_link_however_slow() {
        let stripes = plan::derive(64 << 20, &PROVIDER, None).stripes;
        let (titles, mut link_allocator) =
            (vec![(&stripes[..], 500); 3], LinkAllocator::new(PROVIDER));
        for link_bps in [500_000_000, 100_000_000, 10_000_000] {
            link_allocator.link_bps = link_bps;
            let mut tiers = link_allocator.open_tiers(&titles, 0);
            let kept = |shed: &Vec<ChannelIndex>| -> u64 {
                let kept = (0..).zip(&stripes).filter(|(channel, _)| !shed.contains(channel));
                kept.map(|(_, stripe)| stripe.rate_bps).sum()
            };
            let kept: u64 = link_allocator.shed(&titles, &mut tiers).iter().map(kept).sum();
            assert!((link_bps / 2..link_bps).contains(&kept), "{kept} of {link_bps}");
        }
    }

    #[test]
    fn last_blocks_are_dear_for_a_crowd_that_the_link_could_not_send_them_to() {
        let stripes = plan::derive(64 << 20, &PROVIDER, None).stripes;
        let spare = |room| LinkAllocator::new(PROVIDER).spare_unicast(&[(&stripes, 0)], room);
        let prices = [(5, true), (5, false), (2000, true), (20_000, true)]
            .map(|(receivers, room)| spare(room).price(receivers));
        assert_eq!(
            prices,
            [UnicastPrice::Cheap, UnicastPrice::Usual, UnicastPrice::Usual, UnicastPrice::Dear]
        );
    }

    #[test]
    fn edges_with_demand_together_take_what_channels_leave() {
        let link_allocator = LinkAllocator::new(PROVIDER);
        let shares = [(300, [100]), (100, [300])]
            .map(|(own, others)| link_allocator.unicast_bps(540_000_000, own, &others));
        assert_eq!(shares, [300_000_000, 100_000_000]);
    }
}
