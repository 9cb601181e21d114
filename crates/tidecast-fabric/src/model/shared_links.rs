//! The tree of shared links, for a caller that keeps its own clock and has no sockets.

use std::ops::Range;
use std::time::Duration;

use tidecast_wire::time::Time;

use super::household::{model_time, time};
use super::link::SharedLink;
use super::link_tree::{LinkTree, Route};
use super::neighbourhood::TcpDownload;
use super::{Calendar, Moment};
use crate::{Change, ChangeId, Link, LinkCounters, Topology};

/// The fabric's model of a provider's links. Offer it packets in the order of their times.
pub struct SharedLinks(LinkTree);

impl SharedLinks {
    /// The first link is the backbone. Losses and neighbours follow from `seed`.
    pub fn new(seed: u64, links: &[Link]) -> Self {
        let topology = Topology { seed, links: links.to_vec(), ..Topology::default() };
        Self(LinkTree::new(&topology, 0, 1, Calendar::default()))
    }

    /// The way to the lines under each of `links`.
    pub fn route(&self, links: impl Iterator<Item = usize>) -> Route {
        self.0.route(links.map(|link| link as u32))
    }

    /// Sends a UDP payload down a route, and tells `reached` when it gets to each link's lines.
    pub fn down(
        &mut self,
        route: &Route,
        sent: Time,
        payload: usize,
        multicast: bool,
        mut reached: impl FnMut(usize, Time),
    ) {
        let reached = |link, moment: Moment| reached(link as usize, time(moment.at));
        self.0.down(route, (0, Moment::on_time(model_time(sent))), payload, multicast, reached);
    }

    /// When a UDP payload from the lower end of `link` reaches the edges, if it does.
    pub fn up(&mut self, link: usize, sent: Time, payload: usize) -> Option<Time> {
        let (mut next, mut moment) = (Some(link as u32), Moment::on_time(model_time(sent)));
        while let Some(link) = next {
            (moment, next) = (self.0.up(link, moment, payload)?, self.0.parent(link));
        }
        Some(time(moment.at))
    }

    /// Applies a change to a link under `id`, or with `None` undoes the one that has it.
    pub fn change(&mut self, link: usize, id: u64, change: Option<Change>) {
        match change {
            Some(change) => self.0.apply(link, ChangeId(id), change),
            None => self.0.undo(ChangeId(id)),
        }
    }

    /// The bytes that have reached a link's neighbours.
    pub fn neighbour_bytes(&self, link: usize) -> u64 {
        self.0.neighbour_bytes(link)
    }

    /// What each link has carried.
    pub fn counters(&self) -> Vec<LinkCounters> {
        self.0.counters()
    }

    /// The bytes that the neighbours on link `index` would get if the `downloads` below it came by TCP, in the first
    /// `lasted` of those. Each of `changes` holds during its time, and the other links are taken to have room.
    /// A link with a lower-effort class owes its neighbours all that they get alone, so there the downloads are empty.
    pub fn neighbours_beside_tcp(
        (seed, index, link): (u64, usize, &Link),
        downloads: &[TcpDownload],
        changes: &[(Range<Duration>, Change)],
        lasted: Duration,
    ) -> u64 {
        let Some(first) = downloads.iter().map(|download| download.at).min() else { return 0 };
        let sized = |it: &TcpDownload| TcpDownload {
            bytes: if link.lower_effort { 0 } else { it.bytes },
            ..*it
        };
        let mut link = SharedLink::new(
            (seed, index, link),
            (0, 1),
            &Vec::from_iter(downloads.iter().map(sized)),
        );
        let ends = changes.iter().flat_map(|(time, _)| [time.start, time.end]);
        let mut times = Vec::from_iter(ends.filter(|at| (first..first + lasted).contains(at)));
        times.extend([first, first + lasted]);
        times.sort_unstable();
        for now in times {
            link.run_neighbours(model_time(Time(now)));
            for (id, (time, change)) in (0..).map(ChangeId).zip(changes) {
                link.undo(id);
                if time.contains(&now) {
                    link.apply(id, *change);
                }
            }
        }
        link.counters().neighbour_bytes
    }
}
