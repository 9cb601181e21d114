//! Edges whose links are too many to tell every edge of, and are reviewed by workers.

use std::sync::Arc;

use tidecast_sender::LinkWorker;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::network_map::{Description, Link, NetworkMap};

use crate::fleet::Fleet;
use crate::test_shard::{Told, console_address};
use crate::{Edge, LINE_BPS, moment, room_for};

const EDGES: usize = 6;
/// Each access link has one console on each of the first three edges, and is the last of a chain.
const ACCESS_LINKS: usize = 60;
const CHAIN: usize = 6;

fn map() -> Arc<NetworkMap> {
    let link = |index: usize| {
        let (chain, depth) = (index.saturating_sub(1) / CHAIN, index.saturating_sub(1) % CHAIN);
        let prefix = || format!("{}/30", console_address(4 * chain).ip()).parse().unwrap();
        Link {
            name: index.to_string().parse().unwrap(),
            parent: (index > 0).then(|| if depth == 0 { 0 } else { index as u32 - 1 }),
            rate_bps: 100 * LINE_BPS,
            prefixes: Vec::from_iter((depth + 1 == CHAIN).then(prefix)),
            multicast: true,
            lower_effort: false,
        }
    };
    let links = (0..=ACCESS_LINKS * CHAIN).map(link).collect();
    let map = Description { slowest_line_bps: LINE_BPS, fastest_line_bps: LINE_BPS, links };
    Arc::new(map.try_into().unwrap())
}

/// Returns the bytes that the first edge's worker sent to each edge.
fn run(fleet: &mut Fleet, workers: &mut [LinkWorker], seconds: u32) -> [usize; EDGES] {
    let mut bytes = [0; EDGES];
    for _ in 0..seconds * 10 {
        fleet.run(100);
        for (from, worker) in workers.iter_mut().enumerate() {
            let (edge, mut beats) = (fleet.edge(from), Vec::new());
            worker.run(moment(edge.now, &edge.catalogue), &mut |to, beat| beats.push((to, beat)));
            for to in (0..EDGES).filter(|to| *to != from) {
                let (edge, id) = (fleet.edge(to), EdgeId(to as u16));
                for (_, beat) in beats.iter().filter(|(to, _)| to.is_none_or(|to| to == id)) {
                    edge.channel_sender.hear(edge.now, EdgeId(from as u16), beat);
                    bytes[to] += if from == 0 { beat.len() } else { 0 };
                }
            }
        }
    }
    bytes
}

#[test]
fn edges_that_share_a_link_count_its_whole_crowd_and_the_rest_hear_little_of_it() {
    let edge = |me| Edge::numbered(me, EDGES as u16, 1, room_for(100));
    let mut fleet = Fleet::of((0..EDGES as u16).map(edge), 0);
    let take = |it| fleet.edge(it).channel_sender.take_link_worker().unwrap();
    let mut workers = Vec::from_iter((0..EDGES).map(take));
    (0..EDGES).for_each(|edge| fleet.edge(edge).catalogue.network = Some(map()));
    run(&mut fleet, &mut workers, 1);
    // Each comes after the earlier ones have stopped telling every edge.
    for edge in 0..3 {
        for console in (0..ACCESS_LINKS).map(|link| 4 * link + edge) {
            assert_eq!(fleet.shards[edge].hello(console, &console.to_string()), Told::Offer);
        }
        run(&mut fleet, &mut workers, 3);
    }
    let bytes = run(&mut fleet, &mut workers, 3);
    for stats in fleet.shards[..3].iter().map(|shard| &shard.edge.stats) {
        let links = stats.link_statuses(&stats.outcomes());
        let whole = links.iter().filter(|link| link.consoles == 3).count();
        assert_eq!(whole, ACCESS_LINKS * CHAIN);
    }
    assert!(bytes[3..].iter().all(|it| 3 * it < bytes[1]), "{bytes:?}");
}
