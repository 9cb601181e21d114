//! Which edges a link's consoles belong on.
//!
//! Edges that share a link must keep each other told of it. So each link has a few *home edges*,
//! picked by rendezvous hashing, and its consoles are invited to move there. Nothing depends on
//! their doing so.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::network_map::{LinkIndex, NetworkMap};
use twox_hash::XxHash3_64;

/// A link gets as many homes as leave each with this share of an edge's load at most. Smaller
/// pieces even the edges out better. In a map of 64 equal links, every edge is a home of them all.
const LARGEST_PIECE: f64 = 1.0 / 64.0;
/// No console is invited to an edge with more than this many times the mean load, plus so many.
const FULLEST: (f64, f64) = (1.1, 64.0);

/// Nor does any move from or to an edge that has more than this share of the consoles that it may. A
/// console gives up its place and its channel before it knows that it has others.
const ROOM_TO_MOVE: f64 = 0.9;

/// How many consoles each edge has.
#[derive(Clone, Default)]
pub(crate) struct EdgeLoads {
    /// This edge.
    pub me: Option<EdgeId>,
    /// The edges that can serve every title, this one included.
    pub connections: BTreeMap<EdgeId, u64>,
    /// The most that this edge would put on channels, which the others are taken to match.
    pub limit: u64,
}

/// For each link, the hash of its name and its share of all the access links' rate.
pub struct Homes(Vec<(u64, f64)>);

impl Homes {
    /// For the links of this map.
    pub fn new(map: &NetworkMap) -> Self {
        let all_bps: f64 = map.access_links().map(|link| map.path_rate_bps(link) as f64).sum();
        let link = |index| {
            let name = map.link(index).name.as_str();
            (XxHash3_64::oneshot(name.as_bytes()), map.path_rate_bps(index) as f64 / all_bps)
        };
        Self(map.indices().map(link).collect())
    }

    /// The first of a link's homes among these edges.
    pub fn first(&self, link: LinkIndex, edges: impl Iterator<Item = EdgeId>) -> Option<EdgeId> {
        edges.min_by_key(|edge| self.rank(link, *edge))
    }

    /// Where a console of this link should move from this edge, if anywhere.
    pub(super) fn better_edge(&self, link: LinkIndex, loads: &EdgeLoads) -> Option<EdgeId> {
        let (me, limit, loads) = (loads.me?, loads.limit as f64, &loads.connections);
        let edges = loads.len() as f64;
        let count = (self.0[link as usize].1 * edges / LARGEST_PIECE).ceil() as usize;
        // This is asked at every report, and nearly every console is at home already.
        let mine = self.rank(link, me);
        loads.keys().filter(|edge| self.rank(link, **edge) < mine).nth(count.checked_sub(1)?)?;
        let mut homes: Vec<_> = loads.keys().copied().collect();
        homes.sort_by_cached_key(|edge| self.rank(link, *edge));
        homes.truncate(count);
        let mean = loads.values().map(|load| *load as f64).sum::<f64>() / edges;
        let emptiest = homes.iter().copied().min_by_key(|edge| loads[edge])?;
        let has_room = loads[&emptiest] as f64 <= mean * FULLEST.0 + FULLEST.1;
        let fuller = loads[&emptiest].max(loads.get(&me).copied().unwrap_or(0));
        (has_room && fuller as f64 <= ROOM_TO_MOVE * limit).then_some(emptiest)
    }

    fn rank(&self, link: LinkIndex, edge: EdgeId) -> Reverse<u64> {
        Reverse(XxHash3_64::oneshot_with_seed(self.0[link as usize].0, &edge.0.to_le_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use tidecast_wire::network_map::{Description, Link};

    use super::*;

    /// The homes of a backbone, which is link 0, and so many equal links below it.
    fn homes(links: LinkIndex) -> Homes {
        let link = |index: LinkIndex| Link {
            name: index.to_string().parse().unwrap(),
            parent: (index > 0).then_some(0),
            rate_bps: 1,
            prefixes: (index > 0)
                .then(|| format!("{index:x}::/16").parse().unwrap())
                .into_iter()
                .collect(),
            multicast: true,
            lower_effort: false,
        };
        let links = (0..=links).map(link).collect();
        let description = Description { slowest_line_bps: 1, fastest_line_bps: 1, links };
        Homes::new(&description.try_into().unwrap())
    }

    fn even_loads(edges: u16) -> EdgeLoads {
        let connections = (0..edges).map(|edge| (EdgeId(edge), 1000)).collect();
        EdgeLoads { me: Some(EdgeId(0)), connections, limit: 2000 }
    }

    #[test]
    fn in_a_small_map_no_console_moves() {
        assert!((1..=60).all(|link| homes(60).better_edge(link, &even_loads(24)).is_none()));
    }

    #[test]
    fn a_large_map_is_spread_evenly_and_a_dead_edge_moves_only_its_own_links() {
        let homes = homes(10_000);
        let homes_among = |edges| -> Vec<_> {
            let loads = even_loads(edges);
            (1..=10_000).map(|link| homes.better_edge(link, &loads).map_or(0, |e| e.0)).collect()
        };
        let (before, after) = (homes_among(24), homes_among(23));
        let links_of = |edge| before.iter().filter(|home| **home == edge).count();
        assert!((0..24).all(|edge| (350..480).contains(&links_of(edge))));
        assert!(before.iter().zip(&after).all(|(old, new)| old == new || *old == 23));
    }

    #[test]
    fn no_console_moves_in_a_fleet_that_is_nearly_full() {
        let homes = homes(10_000);
        let moves = |limit| homes.better_edge(7, &EdgeLoads { limit, ..even_loads(24) }).is_some();
        assert_eq!([1000, 1100, 1200].map(moves), [false, false, true]);
    }

    #[test]
    fn no_console_is_sent_to_an_edge_that_is_fuller_than_the_rest() {
        let (homes, mut loads) = (homes(10_000), even_loads(24));
        let home = homes.better_edge(7, &loads).unwrap();
        loads.connections.insert(home, 1300);
        assert_eq!(homes.better_edge(7, &loads), None);
    }
}
