//! Gives each flow its rate. Links are divided by the edges' own rule, and unicast is shared fairly.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;

use tidecast_sender::links::{
    Claims, Demand, LinkUsage, Opening, Supply, TitleCost, TitleUsage, divide,
};
use tidecast_wire::catalogue::{LayerIndex, MAX_CHANNELS, Plan};
use tidecast_wire::ids::ChannelIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::network_map::{LinkIndex, NetworkMap};
use tidecast_wire::sweep::Sweep;

use super::PORT_FILL;
use super::flow::{Flow, fair_rate};
use super::forecast::Release;

/// The share of its line that a console fills.
const LINE_FILL: f64 = 0.97;

pub(super) struct Network {
    /// Each link's flows are together, and so are those of all the links below it.
    pub flows: Vec<Flow>,
    /// Each comes after all those below it, so the root is last.
    links: Vec<Link>,
    cost: Arc<TitleCost>,
    /// The most layers that a member takes of each channel.
    most_layers: [LayerIndex; MAX_CHANNELS],
}

struct Link {
    index: LinkIndex,
    rate_bps: u64,
    /// Whether it and every link above it forward multicast.
    has_multicast: bool,
    /// What the relays at its lower end can send, and how many consoles they take.
    relays_bps: f64,
    relays_places: f64,
    repeaters: usize,
    /// The flows below it, and those of them that are on no lower link.
    below: Range<usize>,
    own: Range<usize>,
    children: Vec<usize>,
    /// What it opens, and what it and the links above it all open.
    opening: Opening,
    open_above: Opening,
    /// What it asks of its parent.
    title: TitleUsage,
    peak: Load,
}

/// The bulk unicast of one console of a flow.
#[derive(Clone, Copy, Default)]
struct Claim {
    /// What it wants from further up, as far as the links so far have room.
    wanted_bps: f64,
    relayed_bps: f64,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    pub multicast_bps: f64,
    pub unicast_bps: f64,
    pub total_bps: f64,
    /// What the map's relays and repeaters at its lower end send, and the relays that it lacks.
    pub relayed_bps: f64,
    pub added_bps: f64,
    /// Whether members wait for it to carry their repair.
    pub slows_repair: bool,
}

impl Network {
    /// `flows` makes those of one link that has consoles.
    pub fn new(
        map: &NetworkMap,
        (plan, layout): (&Plan, &Layout),
        flows: &dyn Fn() -> Vec<Flow>,
    ) -> Self {
        let cost = Arc::new(TitleCost::new(0, plan, layout));
        let most_layers = std::array::from_fn(|channel| {
            let most_bps = Sweep::new(plan, channel as ChannelIndex)
                .map_or(f64::MAX, |it| it.full_bps(layout));
            layers_for(&cost, plan.ordinary_layers(), most_bps)
        });
        let mut network = Self { flows: Vec::new(), links: Vec::new(), cost, most_layers };
        let mut has_consoles = vec![false; map.indices().len()];
        map.access_links().for_each(|index| has_consoles[index as usize] = true);
        // From the root down, the paths of a link's descendants all begin with its own.
        let mut order = Vec::from_iter(map.indices());
        order.sort_by_cached_key(|index| {
            Reverse(Vec::from_iter(map.path(*index)).into_iter().rev().collect::<Vec<_>>())
        });
        let mut children = vec![Vec::<usize>::new(); order.len()];
        for (place, index) in order.into_iter().enumerate() {
            let (link, start) = (map.link(index), network.flows.len());
            if has_consoles[index as usize] {
                network.flows.extend(flows());
            }
            link.parent.into_iter().for_each(|parent| children[parent as usize].push(place));
            let (children, end) =
                (std::mem::take(&mut children[index as usize]), network.flows.len());
            let has_multicast = map.gets_multicast(index);
            let mut opening = Opening::default();
            opening[0] = if has_multicast { network.cost.layers() } else { 0 };
            let ports_bps: f64 = map.relays_at(index).map(|relay| relay.rate_bps as f64).sum();
            // A repeater may be listed once for each address family.
            let listed = map.repeaters_at(index);
            let ipv6 = listed.iter().filter(|(_, address)| address.is_ipv6()).count();
            network.links.push(Link {
                index,
                rate_bps: link.rate_bps,
                has_multicast,
                relays_bps: PORT_FILL * ports_bps,
                relays_places: ports_bps / map.description().slowest_line_bps as f64,
                repeaters: ipv6.max(listed.len() - ipv6),
                below: children.first().map_or(start, |at| network.links[*at].below.start)..end,
                own: start..end,
                children,
                opening,
                open_above: opening,
                title: TitleUsage::default(),
                peak: Load::default(),
            });
        }
        network
    }

    /// Sets every flow's rate for the next step.
    pub fn share(&mut self, release: &Release) {
        let mut unicast = vec![Claim::default(); self.flows.len()];
        let mut multicast_bps = vec![0.0; self.links.len()];
        let mut relayed_below_bps = vec![0.0; self.links.len()];
        for place in 0..self.links.len() {
            let Link { own, below, open_above, .. } = &self.links[place];
            let (below, open_bps) = (below.clone(), self.cost.bps(open_above[0]));
            for (flow, Claim { wanted_bps, .. }) in
                self.flows[own.clone()].iter_mut().zip(&mut unicast[own.clone()])
            {
                let line_bps = LINE_FILL * flow.line_bps;
                flow.rate_bps = if flow.has_multicast { line_bps.min(open_bps) } else { 0.0 };
                *wanted_bps = if flow.rate_bps > 0.0 { 0.0 } else { line_bps };
            }
            let claims = &mut unicast[below.clone()];
            let Link { relays_bps, relays_places, repeaters, .. } = self.links[place];
            let repeaters_bps = repeaters as f64 * release.repeater_bps;
            let repeated_bps = relay(&self.flows[below.clone()], claims, (repeaters_bps, 0.0));
            // To size the relays that are lacking, all that they leave unmet must count.
            let places = if release.adds_relays { 0.0 } else { relays_places };
            let relayed_bps = relay(&self.flows[below.clone()], claims, (relays_bps, places));
            let unicast_bps;
            (multicast_bps[place], unicast_bps) = self.divide(place, claims, release);
            let flows = &mut self.flows[below];
            // Repair goes first, but never stops bulk.
            let bulk_bps = total_wanted(flows, claims).min(unicast_bps / 4.0);
            let slows_repair = fit_repair(flows, release, unicast_bps - bulk_bps);
            let room_bps = (unicast_bps - repair_bps(flows, release)).max(bulk_bps);
            // A relay is the first choice of every console below it, so it must have room for all.
            let (link, wanted_bps) = (&self.links[place], total_wanted(flows, claims));
            let is_short = wanted_bps > room_bps || link.relays_bps + link.peak.added_bps > 0.0;
            let added_bps = if release.adds_relays && is_short {
                relay(flows, claims, (wanted_bps, 0.0))
            } else {
                0.0
            };
            let fair_bps = fair_rate(wanted(flows, claims), room_bps);
            claims.iter_mut().for_each(|claim| claim.wanted_bps = claim.wanted_bps.min(fair_bps));
            relayed_below_bps[place] = total_relayed(flows, claims);
            self.links[place].peak.raise_to(Load {
                relayed_bps: relayed_bps + repeated_bps,
                added_bps,
                slows_repair,
                ..Load::default()
            });
        }
        let consoles = |flows: &[Flow]| flows.iter().map(Flow::consoles).sum::<f64>();
        let (crowd, all_bps) = (consoles(&self.flows), total_wanted(&self.flows, &unicast));
        for (place, link) in self.links.iter_mut().enumerate() {
            let (flows, claims) = (&self.flows[link.below.clone()], &unicast[link.below.clone()]);
            let from_above_bps = total_relayed(flows, claims) - relayed_below_bps[place];
            let (wanted_bps, multicast_bps) = (total_wanted(flows, claims), multicast_bps[place]);
            let fluid_bps = wanted_bps + from_above_bps + repair_bps(flows, release);
            // Homes fall below links by chance, so one with a few dozen on unicast gets more than its
            // share at times. That adds a binomial's standard deviation, which is 0 for the whole crowd.
            let elsewhere = (1.0 - consoles(flows) / crowd).max(0.0);
            let room_bps =
                (link.rate_bps as f64 - multicast_bps - fluid_bps).min(all_bps - wanted_bps);
            let chance_bps = (elsewhere * variance(flows, claims)).sqrt();
            let unicast_bps = fluid_bps + chance_bps.min(room_bps).max(0.0);
            let total_bps = multicast_bps + unicast_bps;
            link.peak.raise_to(Load { multicast_bps, unicast_bps, total_bps, ..Load::default() });
        }
        for (flow, claim) in self.flows.iter_mut().zip(unicast) {
            // Those whom full relays turn away fill the links above, but too seldom to count on.
            flow.rate_bps +=
                if claim.relayed_bps > 0.0 { claim.relayed_bps } else { claim.wanted_bps };
        }
        self.pass_openings_down();
    }

    /// The most that edges have sent, and each link's peaks in the map's order.
    pub fn peaks(mut self) -> (f64, Vec<Load>) {
        let from_edges_bps = self.links.last().map_or(0.0, |root| root.peak.total_bps);
        self.links.sort_by_key(|link| link.index);
        (from_edges_bps, self.links.iter().map(|link| link.peak).collect())
    }

    /// Returns a link's multicast, and its room for unicast.
    fn divide(&mut self, place: usize, claims: &[Claim], release: &Release) -> (f64, f64) {
        let mut title = self.own_usage(&self.links[place]);
        self.links[place].children.iter().for_each(|at| title.add(&self.links[*at].title));
        let is_root = place + 1 == self.links.len();
        let link = &mut self.links[place];
        let flows = &self.flows[link.below.clone()];
        let relying = wanted(flows, claims).filter(|it| it.1 > 0.0).map(|it| it.0).sum::<f64>();
        let usage = LinkUsage {
            consoles: flows.iter().map(Flow::consoles).sum::<f64>().ceil() as u32,
            fetching: relying.round() as u32,
            relying: relying.round() as u32,
            demand_bps: total_wanted(flows, claims) as u64,
            unicast_bps: total_wanted(flows, claims) as u64,
            ..LinkUsage::default()
        };
        let titles = [Demand { cost: self.cost.clone(), usage: title, claims: Claims::default() }];
        let supply = Supply {
            rate_bps: link.rate_bps,
            has_multicast: link.has_multicast,
            ..Supply::default()
        };
        let ports_bps = if is_root { release.ports_bps } else { f64::INFINITY };
        let mut division = divide(supply, &usage, &titles);
        if division.multicast_bps as f64 >= PORT_FILL * ports_bps {
            division = divide(Supply { rate_bps: ports_bps as u64, ..supply }, &usage, &titles);
        }
        link.opening = division.openings[0];
        link.title = TitleUsage { wanted: title.wanted.min(link.opening[0]), ..title };
        let multicast_bps = division.multicast_bps as f64;
        (multicast_bps, (ports_bps - multicast_bps).min(division.unicast_bps as f64).max(1.0))
    }

    /// What the consoles that are on no lower link ask of a link's channels.
    fn own_usage(&self, link: &Link) -> TitleUsage {
        let members = self.flows[link.own.clone()].iter().filter(|flow| flow.has_multicast);
        let (mut crowd, mut lines_bps, mut fastest_bps) = (0.0, 0.0, 0.0);
        for flow in members.filter(|flow| flow.consoles() > 0.0) {
            // The fastest line that is likely to be there decides the layers.
            if crowd < 0.5 {
                fastest_bps = flow.line_bps;
            }
            crowd += flow.consoles();
            lines_bps += flow.consoles() * flow.line_bps;
        }
        let wanted = layers_for(&self.cost, self.most_layers[0], fastest_bps);
        // A crowd spreads over every channel that is open.
        let flowing: [_; MAX_CHANNELS] = std::array::from_fn(|channel| {
            let layers = wanted.min(self.most_layers[channel]).min(link.open_above[channel]);
            if (channel as f64) < crowd { layers } else { 0 }
        });
        TitleUsage {
            crowd: crowd.ceil() as u32,
            wanted,
            flowing,
            lines_bps: lines_bps as u64,
            by_unicast: 0,
        }
    }

    fn pass_openings_down(&mut self) {
        self.links.last_mut().into_iter().for_each(|root| root.open_above = root.opening);
        for place in (0..self.links.len()).rev() {
            let (lower, rest) = self.links.split_at_mut(place);
            for child in &rest[0].children {
                let Link { opening, open_above, .. } = &mut lower[*child];
                *open_above = std::array::from_fn(|at| opening[at].min(rest[0].open_above[at]));
            }
        }
    }
}

impl Load {
    fn raise_to(&mut self, other: Self) {
        *self = Self {
            multicast_bps: self.multicast_bps.max(other.multicast_bps),
            unicast_bps: self.unicast_bps.max(other.unicast_bps),
            total_bps: self.total_bps.max(other.total_bps),
            relayed_bps: self.relayed_bps.max(other.relayed_bps),
            added_bps: self.added_bps.max(other.added_bps),
            slows_repair: self.slows_repair || other.slows_repair,
        };
    }
}

/// How many of a channel's first layers it takes to reach a rate, up to so many.
fn layers_for(cost: &TitleCost, most: LayerIndex, rate_bps: f64) -> LayerIndex {
    (0..most).take_while(|layers| cost.bps(*layers) < rate_bps).count() as LayerIndex
}

/// Has relays of `ports_bps` meet as much of the claims as they can, and returns how much that is.
/// A console that has one of their `places` stays however slow it is, and asks for nothing further up.
fn relay(flows: &[Flow], claims: &mut [Claim], (ports_bps, places): (f64, f64)) -> f64 {
    if ports_bps <= 0.0 {
        return 0.0;
    }
    let (before_bps, fair_bps) =
        (total_wanted(flows, claims), fair_rate(wanted(flows, claims), ports_bps));
    let asking: f64 = wanted(flows, claims).filter(|it| it.1 > 0.0).map(|it| it.0).sum();
    let turned_away = if asking > places { 1.0 - places / asking } else { 0.0 };
    for Claim { wanted_bps, relayed_bps } in claims {
        let given_bps = wanted_bps.min(fair_bps);
        *wanted_bps = (*wanted_bps - given_bps).min(turned_away * *wanted_bps);
        *relayed_bps += given_bps;
    }
    before_bps.min(ports_bps)
}

fn wanted(flows: &[Flow], claims: &[Claim]) -> impl Iterator<Item = (f64, f64)> + Clone {
    flows.iter().zip(claims).map(|(flow, claim)| (flow.consoles(), claim.wanted_bps))
}

fn total_wanted(flows: &[Flow], claims: &[Claim]) -> f64 {
    wanted(flows, claims).map(|(consoles, bps)| consoles * bps).sum()
}

/// The variance of what edges send, if homes came independently. Those whom a full relay turns away
/// take their whole lines from an edge for part of the time.
fn variance(flows: &[Flow], claims: &[Claim]) -> f64 {
    let of_flow = |(flow, claim): (&Flow, &Claim)| {
        let while_on_bps = if claim.relayed_bps > 0.0 { flow.line_bps } else { claim.wanted_bps };
        flow.consoles() * claim.wanted_bps * while_on_bps
    };
    flows.iter().zip(claims).map(of_flow).sum()
}

fn total_relayed(flows: &[Flow], claims: &[Claim]) -> f64 {
    flows.iter().zip(claims).map(|(flow, claim)| flow.consoles() * claim.relayed_bps).sum()
}

/// Slows the members of channels until their repair fits in `room_bps`. None finishes without its repair.
/// Returns whether it had to.
fn fit_repair(flows: &mut [Flow], release: &Release, room_bps: f64) -> bool {
    let is_short = repair_bps(flows, release) > room_bps;
    if is_short {
        let members = flows.iter().map(|flow| (flow.consoles(), flow.rate_bps));
        let fair_bps = fair_rate(members, room_bps / release.repair);
        flows.iter_mut().for_each(|flow| flow.rate_bps = flow.rate_bps.min(fair_bps));
    }
    is_short
}

/// It goes by the flows' rates before their bulk unicast is added.
fn repair_bps(flows: &[Flow], release: &Release) -> f64 {
    release.repair * flows.iter().map(|flow| flow.consoles() * flow.rate_bps).sum::<f64>()
}
