//! Edges that find a link's room from what its consoles say, and consoles that say what is not so.

use std::ops::Range;
use std::sync::Arc;

use tidecast_sender::SessionId;
use tidecast_sender::links::LinkStatus;
use tidecast_wire::crowding::{PathReport, Testimony, Trial};
use tidecast_wire::layer_set::LayerSet;
use tidecast_wire::message::{ChannelStatus, Measurements, Request};
use tidecast_wire::network_map::{Description, Link, NetworkMap};

use crate::fleet::Fleet;
use crate::test_shard::console_address;
use crate::{Edge, LINE_BPS, room_for};

/// Each of four nodes has so many consoles, all of them witnesses.
const HOMES: usize = 8;
const ALL: Range<SessionId> = 0..4 * HOMES;

fn fleet() -> Fleet {
    let mut fleet = Fleet::of((0..3).map(|me| Edge::numbered(me, 3, 1, room_for(40))), 0);
    let link = |name: String, first: Option<SessionId>| Link {
        name: name.parse().unwrap(),
        parent: first.map(|_| 0),
        rate_bps: 2 * LINE_BPS,
        prefixes: Vec::from_iter(
            first.map(|at| format!("{}/29", console_address(at).ip()).parse().unwrap()),
        ),
        multicast: true,
        lower_effort: false,
    };
    let nodes = (0..4).map(|node| link(format!("node-{node}"), Some(node * HOMES)));
    let links = [link("backbone".into(), None)].into_iter().chain(nodes).collect();
    let map = Description { slowest_line_bps: LINE_BPS, fastest_line_bps: LINE_BPS, links };
    let map = Arc::new(NetworkMap::try_from(map).unwrap());
    (0..3).for_each(|edge| fleet.edge(edge).catalogue.network = Some(map.clone()));
    fleet.run(1000);
    ALL.for_each(|console| fleet.shards[console % 3].enrol(console));
    testify(&mut fleet, 2, |_| Testimony::Calm);
    fleet
}

fn told(fleet: &Fleet, console: SessionId) -> &ChannelStatus {
    &fleet.shards[console % 3].transcript.statuses[&console]
}

fn report(fleet: &mut Fleet, console: SessionId, testimony: Testimony, trial: Option<Trial>) {
    let path = PathReport {
        held: LayerSet::first(3),
        testimony: Some(testimony),
        trial,
        ..PathReport::default()
    };
    let open = fleet.shards[console % 3].transcript.statuses.get(&console).map(|it| it.open(0));
    let path = PathReport { held: open.unwrap_or(path.held), ..path };
    let measurements = Measurements { missing_blocks: 1, layers: 3, path, ..Default::default() };
    fleet.shards[console % 3].say(console, Request::Report(measurements));
}

/// Every console says this once a second.
fn testify(fleet: &mut Fleet, seconds: u32, says: impl Fn(SessionId) -> Testimony) {
    for _ in 0..seconds {
        ALL.for_each(|console| report(fleet, console, says(console), None));
        fleet.run(1000);
    }
}

fn queue_if(is_queued: bool, carried: u16) -> Testimony {
    if is_queued { Testimony::Trouble { carried, queue_ms: 35 } } else { Testimony::Calm }
}

fn cut_links(fleet: &Fleet) -> Vec<String> {
    let stats = fleet.shards.iter().map(|shard| &shard.edge.stats);
    let links = stats.flat_map(|stats| stats.link_statuses(&stats.outcomes()));
    let name = |link: LinkStatus| link.room_bps.map(|_| link.name.to_string());
    std::collections::BTreeSet::from_iter(links.filter_map(name)).into_iter().collect()
}

/// A fleet whose first node has just been found to carry half of its three layers' rate.
fn cut() -> Fleet {
    let mut fleet = fleet();
    testify(&mut fleet, 1, |console| queue_if(console < HOMES, 500));
    testify(&mut fleet, 1, |_| Testimony::Calm);
    fleet
}

#[test]
fn a_full_link_closes_layers_and_says_so_only_to_its_own_consoles() {
    let fleet = cut();
    assert_eq!(cut_links(&fleet), ["node-0"]);
    for status in (0..HOMES).map(|console| told(&fleet, console)) {
        assert!(status.open(0) == LayerSet::first(2) && status.advice.full_ms > 0, "{status:?}");
    }
    let statuses = fleet.shards.iter().flat_map(|shard| &shard.transcript.statuses);
    for (_, status) in statuses.filter(|(console, _)| **console >= HOMES) {
        assert!(status.open(0) == LayerSet::first(3) && !status.advice.is_crowded, "{status:?}");
    }
}

#[test]
fn an_estimate_expires_unless_trials_confirm_it() {
    for (trial, layers) in [(None, 3), (Some(Trial::NoRoom), 2)] {
        let mut fleet = cut();
        for _ in 0..10 {
            testify(&mut fleet, 3, |_| Testimony::Calm);
            report(&mut fleet, 1, Testimony::Calm, trial);
        }
        assert_eq!(told(&fleet, 0).open(0), LayerSet::first(layers));
        assert_eq!(cut_links(&fleet).is_empty(), trial.is_none());
    }
}

#[test]
fn one_consoles_trial_opens_layers_on_every_edge() {
    let mut fleet = cut();
    testify(&mut fleet, 2, |_| Testimony::Calm);
    let trial = Trial::Gained { layers: LayerSet::first(3), carried: 1000, met_link: false };
    report(&mut fleet, 1, Testimony::Calm, Some(trial));
    fleet.run(1200);
    (0..HOMES).for_each(|console| assert_eq!(told(&fleet, console).open(0), LayerSet::first(3)));
}

#[test]
fn half_of_every_links_homes_cut_nothing_whatever_they_say() {
    let mut fleet = fleet();
    for _ in 0..10 {
        testify(&mut fleet, 1, |console| queue_if(console % 2 == 0, 1));
        assert_eq!(cut_links(&fleet), [""; 0]);
    }
}

#[test]
fn three_full_nodes_of_four_do_not_cut_the_backbone() {
    let mut fleet = fleet();
    testify(&mut fleet, 10, |console| queue_if(console < 3 * HOMES, 500));
    assert_eq!(cut_links(&fleet), ["node-0", "node-1", "node-2"]);
}

#[test]
fn nodes_that_fill_one_after_another_do_not_cut_the_backbone() {
    let mut fleet = fleet();
    for node in 0..4 {
        for console in node * HOMES..(node + 1) * HOMES {
            report(&mut fleet, console, queue_if(true, 500), None);
        }
        fleet.run(1500);
    }
    assert_eq!(cut_links(&fleet), ["node-0", "node-1", "node-2", "node-3"]);
}

#[test]
fn three_liars_of_eight_do_not_deepen_a_true_cut() {
    let mut fleet = fleet();
    testify(&mut fleet, 1, |console| queue_if(console < 3, 1));
    testify(&mut fleet, 2, |console| queue_if(console < HOMES, if console < 3 { 1 } else { 500 }));
    assert_eq!(told(&fleet, 4).open(0), LayerSet::first(2));
}

#[test]
fn a_liar_that_confirms_a_cut_does_not_keep_an_honest_trial_from_ending_it() {
    let mut fleet = cut();
    for _ in 0..6 {
        testify(&mut fleet, 1, |_| Testimony::Calm);
        (0..100).for_each(|_| report(&mut fleet, 0, Testimony::Calm, Some(Trial::NoRoom)));
    }
    fleet.run(500);
    let trial = Trial::Gained { layers: LayerSet::first(3), carried: 1000, met_link: false };
    report(&mut fleet, 1, Testimony::Calm, Some(trial));
    (0..100).for_each(|_| report(&mut fleet, 0, Testimony::Calm, Some(Trial::NoRoom)));
    fleet.run(1200);
    assert_eq!(told(&fleet, 3).open(0), LayerSet::first(3));
}

/// A known issue. The same reports come from a full link on which two homes lie.
#[test]
#[should_panic(expected = "node-0")]
fn most_of_a_links_homes_cannot_cut_it_by_lying() {
    let mut fleet = fleet();
    testify(&mut fleet, 2, |console| queue_if(console < 6, 1));
    assert_eq!(cut_links(&fleet), [""; 0]);
}
