//! The tree of shared links, or one host's shard of it.
//!
//! A packet crosses the tree once, on its edge's host, so everyone below a link loses the same multicast packets.
//! With edges on several hosts, each has a shard of every link, and their rates add up to the link's.

pub(crate) use super::link::SHARE_INTERVAL;
use super::link::SharedLink;
use super::{Calendar, Moment, Nanos, ip_bytes};
use crate::{Change, ChangeId, LinkCounters, Topology};

#[derive(Debug)]
pub(crate) struct LinkTree {
    links: Vec<SharedLink>,
    /// When the packet in hand leaves each link.
    exits: Vec<Option<Moment>>,
    calendar: Calendar,
    shards: usize,
}

/// The links that a packet goes down, parents first.
#[derive(Clone, Debug, Default)]
pub struct Route(Vec<Hop>);

#[derive(Clone, Copy, Debug)]
struct Hop {
    link: u32,
    /// Whether lines directly under this link want the packet.
    has_lines: bool,
}

/// The bits a second offered to one shard of each link, downstream and upstream.
pub(crate) type Demand = Vec<[u64; 2]>;

impl LinkTree {
    pub fn new(topology: &Topology, shard: usize, shards: usize, calendar: Calendar) -> Self {
        let count = topology.packet_links();
        let links = topology.links[..count].iter().enumerate().map(|(link, settings)| {
            SharedLink::new((topology.seed, link, settings), (shard, shards), &[])
        });
        Self { links: links.collect(), exits: vec![None; count], calendar, shards }
    }

    /// The pruned tree that reaches the lines under each of `links`.
    pub fn route(&self, links: impl Iterator<Item = u32>) -> Route {
        let mut hops = Vec::new();
        for link in links {
            hops.push(Hop { link, has_lines: true });
            let above = std::iter::successors(self.parent(link), |&link| self.parent(link));
            hops.extend(above.map(|link| Hop { link, has_lines: false }));
        }
        hops.sort_unstable_by_key(|hop| (hop.link, !hop.has_lines));
        hops.dedup_by_key(|hop| hop.link);
        Route(hops)
    }

    pub fn parent(&self, link: u32) -> Option<u32> {
        self.links[link as usize].settings.parent.map(|parent| parent as u32)
    }

    /// Sends a packet down from the top of link `entry`, and tells `reached` when it gets to each link's lines.
    pub fn down(
        &mut self,
        route: &Route,
        (entry, moment): (u32, Moment),
        payload: usize,
        multicast: bool,
        mut reached: impl FnMut(u32, Moment),
    ) {
        let bytes = ip_bytes(payload);
        for hop in &route.0 {
            let link = &mut self.links[hop.link as usize];
            let enters = if hop.link == entry {
                Some(moment)
            } else {
                link.settings.parent.and_then(|above| self.exits[above])
            };
            let exits =
                enters.and_then(|moment| link.down(moment, bytes, multicast, self.calendar));
            self.exits[hop.link as usize] = exits;
            if let (Some(moment), true) = (exits, hop.has_lines) {
                reached(hop.link, moment);
            }
        }
    }

    /// The same, for a route to one link's lines and a packet that starts at the lower end of link `above`. It is false
    /// if the route does not pass there.
    pub fn down_from_below(
        &mut self,
        route: &Route,
        (above, moment): (u32, Moment),
        payload: usize,
        mut reached: impl FnMut(u32, Moment),
    ) -> bool {
        let Some(place) = route.0.iter().position(|hop| hop.link == above) else { return false };
        match route.0.get(place + 1) {
            Some(next) => self.down(route, (next.link, moment), payload, false, reached),
            None => reached(above, moment),
        }
        true
    }

    /// Sends a packet up one link, and returns when it reaches the top.
    pub fn up(&mut self, link: u32, moment: Moment, payload: usize) -> Option<Moment> {
        self.links[link as usize].up(moment, ip_bytes(payload), self.calendar)
    }

    pub fn apply(&mut self, link: usize, id: ChangeId, change: Change) {
        if let Some(link) = self.links.get_mut(link) {
            link.apply(id, change);
        }
    }

    pub fn undo(&mut self, id: ChangeId) {
        self.links.iter_mut().for_each(|link| link.undo(id));
    }

    /// What was offered to this shard since the last call, `elapsed` ago.
    pub fn take_demand(&mut self, elapsed: Nanos) -> Demand {
        self.links.iter_mut().map(|link| link.take_demand(elapsed)).collect()
    }

    /// Takes this shard's part of each link. Shards that know the same demands take parts that add up to one.
    pub fn share_out<'a>(
        &mut self,
        own: &Demand,
        others: impl Iterator<Item = &'a Demand> + Clone,
    ) {
        for (index, link) in self.links.iter_mut().enumerate() {
            let total = [0, 1].map(|way| {
                own[index][way] as f64
                    + others.clone().map(|demand| demand[index][way] as f64).sum::<f64>()
            });
            link.share_out(own[index], total, self.shards as f64);
        }
    }

    pub fn bytes_down(&self, link: usize) -> u64 {
        self.links[link].bytes_down()
    }

    pub fn neighbour_bytes(&self, link: usize) -> u64 {
        self.links[link].neighbour_bytes()
    }

    pub fn counters(&self) -> Vec<LinkCounters> {
        self.links.iter().map(SharedLink::counters).collect()
    }
}
