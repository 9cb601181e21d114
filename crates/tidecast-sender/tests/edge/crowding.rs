//! Edges that find a link's room from what its consoles say, and consoles that say what is not so.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidecast_sender::SessionId;
use tidecast_sender::links::LinkStatus;
use tidecast_wire::catalogue::EPOCH_LENGTH;
use tidecast_wire::crowding::{PathReport, SLOT, Sample, slot_at};
use tidecast_wire::layer_set::LayerSet;
use tidecast_wire::message::{ChannelStatus, Measurements, Request};
use tidecast_wire::network_map::{Description, Link, NetworkMap};

use crate::fleet::Fleet;
use crate::test_shard::console_address;
use crate::{Edge, LAYERS, LINE_BPS, room_for};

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
    play(&mut fleet, 10, |_| CALM);
    fleet
}

fn told(fleet: &Fleet, console: SessionId) -> &ChannelStatus {
    &fleet.shards[console % 3].transcript.statuses[&console]
}

/// The trouble that a console says it has.
#[derive(Clone, Copy)]
struct Trouble {
    /// The share of each layer that it misses, and where in a sample that begins.
    lost: f64,
    first_bit: u32,
    queue_ms: u16,
    is_late: bool,
}

const CALM: Option<Trouble> = None;
const HALF: Trouble = Trouble { lost: 0.5, first_bit: 0, queue_ms: 35, is_late: false };
const EVERYTHING: Trouble = Trouble { lost: 1.0, ..HALF };

fn open(fleet: &Fleet, console: SessionId) -> LayerSet {
    let status = fleet.shards[console % 3].transcript.statuses.get(&console);
    status.map_or(LayerSet::first(3), |it| it.open(0))
}

fn now(fleet: &Fleet) -> Duration {
    fleet.shards[0].edge.now.0
}

fn send_sample(fleet: &mut Fleet, console: SessionId, slot: u64, trouble: Trouble) {
    let missed = |layer: u8| {
        let sampled = f64::from(LAYERS[usize::from(layer)]) * SLOT.div_duration_f64(EPOCH_LENGTH);
        ((1_u64 << (trouble.lost * sampled).round() as u32) - 1) << trouble.first_bit
    };
    let layers = open(fleet, console);
    let (missed, queue_ms) = (layers.iter().map(missed).collect(), trouble.queue_ms);
    let sample =
        Sample { slot, layers, missed, queue_ms, is_late: trouble.is_late, ..Sample::default() };
    fleet.shards[console % 3].say(console, Request::Sample(sample));
}

/// For so many slots, every console holds all that is open, and tells of this trouble.
fn play(fleet: &mut Fleet, slots: u32, says: impl Fn(SessionId) -> Option<Trouble>) {
    for _ in 0..slots {
        for console in ALL {
            let path =
                PathReport { held: open(fleet, console), is_sampling: true, ..Default::default() };
            let report = Measurements { missing_blocks: 1, layers: 3, path, ..Default::default() };
            fleet.shards[console % 3].say(console, Request::Report(report));
            if let Some(trouble) = says(console) {
                send_sample(fleet, console, slot_at(now(fleet)), trouble);
            }
        }
        fleet.run(SLOT.as_millis() as u64);
    }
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
    play(&mut fleet, 5, |console| (console < HOMES).then_some(HALF));
    play(&mut fleet, 5, |_| CALM);
    fleet
}

#[test]
fn homes_that_take_all_that_a_congested_link_leaves_open_are_slowed() {
    let mut fleet = fleet();
    let trouble = Trouble { lost: 0.8, ..HALF };
    play(&mut fleet, 5, |console| (console < HOMES).then_some(trouble));
    let all_bps = LINE_BPS / 2;
    for second in 1..=2 {
        for console in ALL {
            let held = open(&fleet, console);
            let packets: u32 = held.iter().map(|layer| LAYERS[usize::from(layer)]).sum();
            let report = Measurements {
                missing_blocks: 1,
                layers: 3,
                channel_packets: 100 * second,
                line_bps: all_bps,
                channel_bps: all_bps * u64::from(packets) / u64::from(LAYERS.iter().sum::<u32>()),
                path: PathReport { held, ..Default::default() },
                ..Default::default()
            };
            fleet.shards[console % 3].say(console, Request::Report(report));
        }
        fleet.run(1000);
    }
    let stats = fleet.shards.iter().map(|shard| &shard.edge.stats);
    let links = LinkStatus::merge(stats.map(|stats| stats.link_statuses(&stats.outcomes())));
    let slowed = links.iter().filter(|it| it.slowed > 0).map(|it| (it.name.as_str(), it.slowed));
    assert_eq!(Vec::from_iter(slowed), [("node-0", 8), ("backbone", 8)]);
}

#[test]
fn a_full_link_closes_layers_and_says_so_only_to_its_own_consoles() {
    let fleet = cut();
    assert_eq!(cut_links(&fleet), ["node-0"]);
    for status in (0..HOMES).map(|console| told(&fleet, console)) {
        assert!(status.open(0) == LayerSet::first(2) && status.advice.full_ms > 0, "{status:?}");
        assert!(
            (450..550).contains(&status.advice.lost) && status.advice.queue_ms == 35,
            "{status:?}"
        );
    }
    let statuses = fleet.shards.iter().flat_map(|shard| &shard.transcript.statuses);
    for (_, status) in statuses.filter(|(console, _)| **console >= HOMES) {
        assert!(status.open(0) == LayerSet::first(3) && !status.advice.is_crowded, "{status:?}");
    }
}

/// How long it takes until all of the first node's consoles have every layer again.
fn time_to_reopen(fleet: &mut Fleet, meanwhile: impl Fn(&mut Fleet)) -> Duration {
    let began = now(fleet);
    while (0..HOMES).any(|console| open(fleet, console) != LayerSet::first(3)) {
        assert!(now(fleet) - began < Duration::from_secs(60), "the cut never ends");
        meanwhile(fleet);
        play(fleet, 1, |_| CALM);
    }
    now(fleet) - began
}

#[test]
fn samples_that_came_with_reports_have_a_link_watched_and_do_not_cut_it() {
    let (mut fleet, late) = (fleet(), Trouble { is_late: true, ..HALF });
    let slot = slot_at(now(&fleet));
    // It takes six of the eight, and their reports are spread over 5 s.
    let is_watched = [0..5, 5..6].map(|consoles| {
        for console in consoles {
            send_sample(&mut fleet, console, slot, late);
            play(&mut fleet, 5, |_| CALM);
        }
        play(&mut fleet, 10, |_| CALM);
        told(&fleet, 0).advice.beat.is_some()
    });
    assert_eq!(is_watched, [false, true]);
    assert!(cut_links(&fleet).is_empty());
}

#[test]
fn homes_that_get_no_multicast_do_not_count_as_calm_witnesses() {
    let (mut fleet, reached) = (fleet(), HOMES / 2);
    for console in reached..HOMES {
        let path = PathReport { held: LayerSet::first(1), is_sampling: true, ..Default::default() };
        let (missing_blocks, layers, silent) = (1, 1, true);
        let report = Measurements { missing_blocks, layers, silent, path, ..Default::default() };
        fleet.shards[console % 3].say(console, Request::Report(report));
    }
    for _ in 0..10 {
        let slot = slot_at(now(&fleet));
        (0..reached).for_each(|console| send_sample(&mut fleet, console, slot, HALF));
        fleet.run(SLOT.as_millis() as u64);
    }
    assert_eq!(cut_links(&fleet), ["node-0"]);
}

#[test]
fn a_cut_ends_on_every_edge_unless_the_link_overflows_again() {
    let mut healed = cut();
    play(&mut healed, 150, |_| CALM);
    assert!(open(&healed, 0) == LayerSet::first(3) && cut_links(&healed).is_empty());

    // The link carries half of the layers' rate.
    let (mut still_full, mut offered, mut carried) = (cut(), 0.0, 0.0);
    for _ in 0..600 {
        let packets = |layer: u8| f64::from(LAYERS[usize::from(layer)]);
        let layers = (0..HOMES).fold(LayerSet::NONE, |all, it| all | open(&still_full, it));
        let load = layers.iter().map(packets).sum::<f64>() / (0..3).map(packets).sum::<f64>();
        (offered, carried) = (offered + load, carried + load.min(0.5));
        let trouble = Trouble { lost: 1.0 - 0.5 / load, ..HALF };
        play(&mut still_full, 1, |console| (load > 0.5 && console < HOMES).then_some(trouble));
    }
    assert_eq!(cut_links(&still_full), ["node-0"]);
    assert!(carried > 0.95 * offered && carried > 600.0 / 3.0, "{carried} of {offered}");
}

#[test]
fn half_of_every_links_homes_cut_nothing_whatever_they_say() {
    let mut fleet = fleet();
    for _ in 0..50 {
        play(&mut fleet, 1, |console| (console % 2 == 0).then_some(EVERYTHING));
        assert_eq!(cut_links(&fleet), [""; 0]);
    }
}

#[test]
fn it_takes_three_homes_to_cut_a_link_even_if_it_has_no_others() {
    for (homes, expected) in [(2, &[][..]), (3, &["node-0"])] {
        let mut fleet = fleet();
        for _ in 0..15 {
            for console in 0..HOMES {
                let path = PathReport {
                    held: open(&fleet, console),
                    is_sampling: console < homes,
                    ..Default::default()
                };
                let report =
                    Measurements { missing_blocks: 1, layers: 3, path, ..Default::default() };
                fleet.shards[console % 3].say(console, Request::Report(report));
                let slot = slot_at(now(&fleet));
                (0..50).for_each(|_| send_sample(&mut fleet, console, slot, HALF));
            }
            fleet.run(SLOT.as_millis() as u64);
        }
        assert_eq!(cut_links(&fleet), expected);
    }
}

#[test]
fn homes_that_all_lose_much_but_not_the_same_packets_cut_nothing() {
    let mut fleet = fleet();
    let own = |console| Trouble { first_bit: 6 * (console % HOMES) as u32, ..HALF };
    play(&mut fleet, 50, |console| Some(own(console)));
    assert_eq!(cut_links(&fleet), [""; 0]);
}

#[test]
fn two_homes_of_eight_do_not_stop_a_cut_by_lying_or_by_losing_their_samples() {
    for says in [CALM, Some(Trouble { lost: 0.0, queue_ms: 0, ..HALF })] {
        let mut fleet = fleet();
        play(
            &mut fleet,
            5,
            |console| if console < 2 { says } else { (console < HOMES).then_some(HALF) },
        );
        assert_eq!(open(&fleet, 4), LayerSet::first(2));
    }
}

#[test]
fn three_full_nodes_of_four_do_not_cut_the_backbone() {
    let mut fleet = fleet();
    play(&mut fleet, 50, |console| (console < 3 * HOMES).then_some(HALF));
    assert_eq!(cut_links(&fleet), ["node-0", "node-1", "node-2"]);
}

#[test]
fn nodes_that_fill_one_after_another_do_not_cut_the_backbone() {
    let mut fleet = fleet();
    for node in 0..4 {
        play(&mut fleet, 7, |console| (console / HOMES == node).then_some(HALF));
    }
    assert_eq!(cut_links(&fleet), ["node-0", "node-1", "node-2", "node-3"]);
}

#[test]
fn what_every_node_misses_is_charged_to_the_backbone_alone() {
    let mut fleet = fleet();
    play(&mut fleet, 5, |_| Some(HALF));
    play(&mut fleet, 5, |_| CALM);
    assert_eq!(cut_links(&fleet), ["backbone"]);
    ALL.for_each(|console| assert_eq!(open(&fleet, console), LayerSet::first(2)));
}

#[test]
fn a_loss_that_no_cut_lessens_is_not_cut_for_long() {
    let mut fleet = fleet();
    let noise = Trouble { lost: 0.2, queue_ms: 0, ..HALF };
    play(&mut fleet, 40, |console| (console < HOMES).then_some(noise));
    for _ in 0..200 {
        play(&mut fleet, 1, |console| (console < HOMES).then_some(noise));
        assert_eq!(open(&fleet, 0), LayerSet::first(3));
    }
}

#[test]
fn three_liars_of_eight_do_not_deepen_a_true_cut() {
    let mut fleet = fleet();
    play(&mut fleet, 5, |console| (console < 3).then_some(EVERYTHING));
    play(&mut fleet, 10, |it| (it < HOMES).then_some(if it < 3 { EVERYTHING } else { HALF }));
    assert_eq!(open(&fleet, 4), LayerSet::first(2));
}

#[test]
fn liars_that_flood_their_edges_do_not_keep_a_cut_from_ending() {
    let flood = |fleet: &mut Fleet| {
        for (console, nth) in (0..3).flat_map(|console| (0..100).map(move |nth| (console, nth))) {
            send_sample(fleet, console, slot_at(now(fleet)) + nth, EVERYTHING);
        }
    };
    let took = time_to_reopen(&mut cut(), flood);
    assert_eq!(took, time_to_reopen(&mut cut(), |_| {}));
    assert!(took <= Duration::from_millis(7700), "{took:?}");
}

/// A known issue. The same samples come from a full link on which two homes lie.
#[test]
#[should_panic(expected = "node-0")]
fn most_of_a_links_homes_cannot_cut_it_by_lying() {
    let mut fleet = fleet();
    play(&mut fleet, 10, |console| (console < 6).then_some(EVERYTHING));
    assert_eq!(cut_links(&fleet), [""; 0]);
}
