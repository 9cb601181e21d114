//! Outsiders, and what consoles are told beforehand that they may take from a mirror.

use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::allowance::Allowance;
use tidecast_wire::message::Request;
use tidecast_wire::network_map::{AddressLines, Feed, NetworkMap, Policy};
use tidecast_wire::refusal::Refusal;

use crate::fleet::Fleet;
use crate::links::map;
use crate::test_shard::{TestShard, Told, console_address};
use crate::{LINE_BPS, room_for};

/// The map has prefixes for the consoles below this.
const OUTSIDER: usize = 8;
const WAIT: Duration = Duration::from_secs(40);

pub fn strict_map(west_bps: u64) -> Option<Arc<NetworkMap>> {
    let policy = Policy { refuses_outsiders: true, outage_wait: Some(WAIT) };
    Some(NetworkMap::clone(&map(west_bps)).with_policy(policy).unwrap().into())
}

#[test]
fn an_outsider_is_refused_whatever_the_feed_says_and_a_ban_comes_first() {
    let mut shard = TestShard::new(room_for(10));
    shard.edge.catalogue.network = strict_map(LINE_BPS);
    let mut lines = AddressLines::default();
    let line = (1, console_address(OUTSIDER).ip().into(), Some("west"));
    lines.add(line, |name| Ok(name.parse().unwrap())).unwrap();
    shard.edge.stats.links.set_feed(Feed { base: lines.finish(drop).into(), ..Feed::default() });
    shard.run_until(1000);
    assert_eq!(shard.hello(0, "inside"), Told::Offer);
    assert_eq!(shard.hello(OUTSIDER, "outside"), Told::Refused(Refusal::Outsider));
    assert_eq!(shard.hello_for(99, OUTSIDER, "outside"), Told::Refused(Refusal::Outsider));
    shard.revoke("outside");
    assert_eq!(shard.hello(OUTSIDER, "outside"), Told::Refused(Refusal::Revoked));
}

#[test]
fn a_new_map_ends_an_outsiders_session() {
    let mut shard = TestShard::new(room_for(10));
    shard.run_until(200);
    shard.enrol(OUTSIDER);
    shard.edge.catalogue.network = strict_map(LINE_BPS);
    assert!(shard.run_until(2000).contains(&(OUTSIDER, Told::Refused(Refusal::Outsider))));
}

#[test]
fn an_allowance_is_a_share_of_the_tightest_link_among_all_edges_consoles() {
    let mut fleet = Fleet::new(3, 3);
    (0..3).for_each(|edge| fleet.edge(edge).catalogue.network = strict_map(8 * LINE_BPS));
    fleet.run(1000);
    for console in 0..5 {
        fleet.shards[console % 3].transcript.told.clear();
        assert_eq!(fleet.shards[console % 3].hello(console, &console.to_string()), Told::Offer);
    }
    fleet.run(4000);
    let mut ask = |console: usize| {
        fleet.shards[console % 3].transcript.told.clear();
        fleet.shards[console % 3].say(console, Request::Allowance)
    };
    let allowed = |rate_bps| [Told::Allowance(Allowance { wait: WAIT, rate_bps })];
    assert_eq!(ask(0), allowed(8 * LINE_BPS * 3 / 4 / 4), "four share the west");
    assert_eq!(ask(4), allowed(200 * LINE_BPS * 3 / 4 / 5), "five share the backbone");
    fleet.shards[0].transcript.is_stale = true;
    assert_eq!(
        fleet.shards[0].say(0, Request::Allowance),
        [],
        "a cut-off edge can't count the crowd"
    );
}

/// A shard whose console 0 is being sent many blocks.
fn sending() -> TestShard {
    let mut shard = TestShard::new(room_for(1));
    shard.hello(0, "0");
    shard.say(0, Request::Fetch(vec![0; 500]));
    assert!(shard.run_until(1000).contains(&(0, Told::Block)));
    shard.consoles = 0;
    shard
}

#[test]
fn no_block_goes_out_between_a_ban_and_the_sweep() {
    let mut shard = sending();
    shard.title().withdrawn = true;
    assert_eq!(shard.run_until(2000), [(0, Told::Refused(Refusal::Withdrawn))]);
}

#[test]
fn an_edge_that_wakes_from_a_long_pause_gives_up_the_blocks_that_it_had_queued() {
    let dropped = [4, 26].map(|seconds| {
        let mut shard = sending();
        shard.edge.now += Duration::from_secs(seconds);
        shard.tick();
        shard.transcript.dropped.len()
    });
    assert_eq!(dropped, [0, 1]);
}

#[test]
fn consoles_that_left_during_an_outage_jam_no_link() {
    let jams = |has_outage| {
        let mut shard = TestShard::new(room_for(20));
        (0..20).for_each(|id| shard.enrol(id));
        shard.transcript.is_stale = has_outage;
        shard.run_until(3000);
        (shard.transcript.is_stale, shard.transcript.is_deaf) = (false, true);
        shard.run_until(6000);
        shard.transcript.statuses.values().any(|status| status.jammed)
    };
    assert_eq!([true, false].map(jams), [false, true]);
}
