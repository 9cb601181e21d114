//! The tree of shared links, or one host's shard of it.
//!
//! A packet crosses the tree once, on its edge's host, so everyone below a link loses the same multicast packets.
//! With edges on several hosts, each has a shard of every link, and their rates add up to the link's.

use super::loss::Stream;
use super::pipe::Pipe;
use super::{Calendar, MILLISECOND, Moment, Nanos, SECOND, ip_bytes, nanos};
use crate::change::{Changes, Conditions};
use crate::{Change, ChangeId, Link, LinkCounters, Topology};

/// How often shards tell each other their demand.
pub(crate) const SHARE_INTERVAL: Nanos = 100 * MILLISECOND;
/// The part of a full link that is split evenly, so that an idle shard can start.
const EVEN_PART: f64 = 0.02;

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
pub(crate) struct Route(Vec<Hop>);

#[derive(Clone, Copy, Debug)]
struct Hop {
    link: u32,
    /// Whether lines directly under this link want the packet.
    has_lines: bool,
}

/// The bits a second offered to one shard of each link, downstream and upstream.
pub(crate) type Demand = Vec<[u64; 2]>;

#[derive(Debug)]
struct SharedLink {
    settings: Link,
    changes: Changes,
    /// Downstream, then upstream.
    ways: [Way; 2],
    counters: LinkCounters,
}

#[derive(Debug)]
struct Way {
    pipe: Pipe,
    offered_bytes: u64,
    /// This shard's part of the link's rate.
    share: f64,
    /// Whether the link has room that other shards hold for now. This shard's queue then waits for its share to grow.
    room_elsewhere: bool,
}

impl LinkTree {
    pub fn new(topology: &Topology, shard: usize, shards: usize, calendar: Calendar) -> Self {
        let links = topology.links.iter().enumerate().map(|(link, settings)| {
            let ways =
                [Stream::LinkDown { link, shard }, Stream::LinkUp { link, shard }].map(|stream| {
                    Way {
                        pipe: Pipe::new(nanos(settings.delay), stream.generator(topology.seed))
                            .sharded(shards),
                        offered_bytes: 0,
                        share: 1.0 / shards as f64,
                        room_elsewhere: shards > 1,
                    }
                });
            let (changes, counters) = Default::default();
            let mut link = SharedLink { settings: settings.clone(), changes, ways, counters };
            link.refresh();
            link
        });
        Self { links: links.collect(), exits: vec![None; topology.links.len()], calendar, shards }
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
            let exits = enters.and_then(|moment| {
                let sent = link.ways[0].send(moment, bytes, multicast)?;
                let series = if multicast {
                    &mut link.counters.multicast
                } else {
                    &mut link.counters.unicast
                };
                series.add(self.calendar.second(sent.left), bytes);
                sent.arrives
            });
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
        let link = &mut self.links[link as usize];
        let sent = link.ways[1].send(moment, ip_bytes(payload), false)?;
        link.counters.upstream.add(self.calendar.second(sent.left), ip_bytes(payload));
        link.counters.upstream_packets.add(self.calendar.second(sent.left), 1);
        sent.arrives
    }

    pub fn apply(&mut self, link: usize, id: ChangeId, change: Change) {
        if let Some(link) = self.links.get_mut(link) {
            link.changes.add(id, change);
            link.refresh();
        }
    }

    pub fn undo(&mut self, id: ChangeId) {
        for link in &mut self.links {
            if link.changes.remove(id) {
                link.refresh();
            }
        }
    }

    /// What was offered to this shard since the last call, `elapsed` ago.
    pub fn take_demand(&mut self, elapsed: Nanos) -> Demand {
        let rate = |way: &mut Way| {
            (std::mem::take(&mut way.offered_bytes) as f64 * 8.0 * SECOND as f64) / elapsed as f64
        };
        self.links.iter_mut().map(|link| link.ways.each_mut().map(|way| rate(way) as u64)).collect()
    }

    /// Takes this shard's part of each link. Shards that know the same demands take parts that add up to one.
    pub fn share_out<'a>(
        &mut self,
        own: &Demand,
        others: impl Iterator<Item = &'a Demand> + Clone,
    ) {
        let shards = self.shards as f64;
        for (index, link) in self.links.iter_mut().enumerate() {
            let rate = link.settings.rate_bps as f64 * link.conditions().rate_factor;
            for (direction, way) in link.ways.iter_mut().enumerate() {
                let own = own[index][direction] as f64;
                let total =
                    own + others.clone().map(|demand| demand[index][direction] as f64).sum::<f64>();
                // Each gets its demand and an even part of the rest; on a full link, all lose the same proportion.
                let spare = (rate - total).max(rate * EVEN_PART).max(1.0);
                way.share = (own + spare / shards) / (total + spare);
                way.room_elsewhere = total < rate;
            }
            link.refresh();
        }
    }

    pub fn bytes_down(&self, link: usize) -> u64 {
        let counters = &self.links[link].counters;
        counters.multicast.total() + counters.unicast.total()
    }

    pub fn counters(&self) -> Vec<LinkCounters> {
        let counters = |link: &SharedLink| LinkCounters {
            queue_drops: link.ways.iter().map(|way| way.pipe.queue_drops).sum(),
            lost: link.ways.iter().map(|way| way.pipe.lost).sum(),
            ..link.counters.clone()
        };
        self.links.iter().map(counters).collect()
    }
}

impl SharedLink {
    fn conditions(&self) -> Conditions {
        self.changes.applied_to(Conditions::normal(self.settings.loss, 1.0))
    }

    fn refresh(&mut self) {
        let conditions = self.conditions();
        for way in &mut self.ways {
            let buffer = nanos(self.settings.buffer)
                + if way.room_elsewhere { 2 * SHARE_INTERVAL } else { 0 };
            way.pipe.set(&conditions, self.settings.rate_bps as f64 * way.share, buffer);
        }
    }
}

impl Way {
    fn send(&mut self, moment: Moment, bytes: u64, multicast: bool) -> Option<super::pipe::Sent> {
        if self.pipe.passes(multicast) {
            self.offered_bytes += bytes;
        }
        self.pipe.send(moment, bytes, multicast)
    }
}
