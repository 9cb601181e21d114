//! When an edge sends a channel, and which of its layers.

use std::sync::Arc;

use tidecast_sender::heartbeat::{self, Item};
use tidecast_wire::catalogue::Title;
use tidecast_wire::ids::EdgeId;

use crate::{Edge, room_for};

const CLAIM: Item =
    Item::Sending { title: 0, channel: 0, term: 1, layers: 2, standby: None, released: false };

fn hear(edge: &mut Edge, from: u16, items: &[Item]) {
    edge.channel_sender.hear(edge.now, EdgeId(from), &heartbeat::encode(items)[0]);
}

fn heartbeat_of(hears: &[u16], lacks: &[u32]) -> Item {
    let (hears, lacks) = (hears.iter().copied().map(EdgeId).collect(), lacks.into());
    Item::Edge {
        ready: true,
        hears,
        lacks,
        connections: 0,
        vouches: Vec::new(),
        impaired: false,
        missed_percent: 0,
        unheard: false,
        uptime: None,
    }
}

/// Runs for `ticks`, while edge 1, which lacks the title, keeps saying that its members may use so
/// many `layers` and that it hears these edges. Returns the layers that were sent.
fn run_beside_peer(edge: &mut Edge, ticks: u32, layers: u8, hears: &[u16]) -> Vec<u8> {
    let items = [heartbeat_of(hears, &[0]), Item::Members { title: 0, channel: 0, layers }];
    let earlier = std::mem::take(&mut edge.output.packets);
    assert!(earlier.is_empty());
    for _ in 0..ticks {
        hear(edge, 1, &items);
        edge.tick();
    }
    edge.output.take_layers()
}

#[test]
fn only_the_layers_that_some_member_may_use_are_sent() {
    let mut edge = Edge::new(3, room_for(1));
    for (wanted, sent) in [(0, 0), (1, 1), (3, 3), (2, 2), (200, 3), (0, 0)] {
        run_beside_peer(&mut edge, 50, wanted, &[0]);
        assert_eq!(run_beside_peer(&mut edge, 50, wanted, &[0]), Vec::from_iter(0..sent));
    }
}

#[test]
fn a_channel_starts_at_once_when_a_title_that_was_idle_gains_a_member() {
    for idle_ticks in 1500..1510 {
        let mut edge = Edge::new(3, room_for(1));
        for _ in 0..idle_ticks {
            hear(&mut edge, 1, &[heartbeat_of(&[0], &[0])]);
            edge.tick();
        }
        assert!(!run_beside_peer(&mut edge, 3, 3, &[0]).is_empty());
    }
}

#[test]
fn a_member_that_loses_its_connection_keeps_its_own_layers_going_for_an_epoch() {
    let mut edge = Edge::new(3, room_for(1));
    run_beside_peer(&mut edge, 100, 2, &[0]);
    hear(&mut edge, 1, &[Item::Abandoned { title: 0, channel: 0 }]);
    run_beside_peer(&mut edge, 900, 0, &[0]);
    assert_eq!(run_beside_peer(&mut edge, 110, 0, &[0]), [0, 1]);
    assert_eq!(run_beside_peer(&mut edge, 50, 0, &[0]), [0; 0]);
}

#[test]
fn the_members_of_an_edge_that_dies_keep_their_channel_until_their_keys_end() {
    let mut edge = Edge::new(3, room_for(1));
    run_beside_peer(&mut edge, 100, 0, &[0]);
    hear(&mut edge, 2, &[Item::Members { title: 0, channel: 0, layers: 2 }]);
    for second in 0..24 {
        assert_eq!(run_beside_peer(&mut edge, 100, 0, &[0]), [0, 1], "in second {second}");
    }
    run_beside_peer(&mut edge, 20, 0, &[0]);
    assert_eq!(run_beside_peer(&mut edge, 100, 0, &[0]), [0; 0]);
}

#[test]
fn a_standby_sends_within_half_a_second_of_the_last_claim_and_no_sooner() {
    let mut edge = Edge::new(3, room_for(1));
    for _ in 0..100 {
        hear(&mut edge, 2, &[heartbeat_of(&[0], &[]), CLAIM]);
        assert_eq!(run_beside_peer(&mut edge, 1, 3, &[0]), [0; 0]);
    }
    assert_eq!(run_beside_peer(&mut edge, 40, 3, &[0]), [0; 0]);
    assert!(!run_beside_peer(&mut edge, 8, 3, &[0]).is_empty());
    assert_eq!(edge.stats.takeovers.get(), 1);
}

#[test]
fn a_standby_that_knows_of_no_members_carries_a_dead_senders_layers_for_a_while() {
    for sender_dies in [true, false] {
        let mut edge = Edge::new(3, room_for(1));
        let alive = heartbeat_of(&[0], &[]);
        for second in 0..12 {
            let mut sent = [false; 3];
            for _ in 0..100 {
                if second == 0 {
                    hear(&mut edge, 2, &[alive.clone(), CLAIM]);
                } else if !sender_dies {
                    hear(&mut edge, 2, std::slice::from_ref(&alive));
                }
                let layers = run_beside_peer(&mut edge, 1, 0, &[0]);
                layers.into_iter().for_each(|layer| sent[usize::from(layer)] = true);
            }
            let carries = sender_dies && (1..10).contains(&second);
            assert_eq!(sent, [carries, carries, false], "in second {second}");
        }
    }
}

#[test]
fn an_edge_that_the_majority_cannot_hear_stops_sending() {
    let mut edge = Edge::new(3, room_for(1));
    assert_eq!(run_beside_peer(&mut edge, 50, 1, &[0]), [0]);
    assert_eq!(run_beside_peer(&mut edge, 50, 1, &[2]), [0; 0]);
}

#[test]
fn an_edge_past_its_lease_stops_sending() {
    let mut edge = Edge::new(3, room_for(1));
    edge.catalogue.epochs.truncate(1);
    assert_eq!(run_beside_peer(&mut edge, 999, 3, &[0]), [0, 1, 2]);
    assert_eq!(run_beside_peer(&mut edge, 50, 3, &[0]), [0; 0]);
}

#[test]
fn an_edge_sends_a_title_only_once_it_has_precoded_it() {
    let mut edge = Edge::new(3, room_for(1));
    edge.store.is_precoded = false;
    assert_eq!(run_beside_peer(&mut edge, 100, 1, &[0]), [0; 0]);
    edge.store.is_precoded = true;
    assert_eq!(run_beside_peer(&mut edge, 30, 1, &[0]), [0]);
}

#[test]
fn an_edge_never_sends_a_title_whose_packets_its_build_would_make_otherwise() {
    // With so many, it is wanted before its turn to be checked.
    let mut edge = Edge::numbered(0, 3, 30, room_for(1));
    Arc::make_mut(edge.catalogue.titles.values_mut().next().unwrap()).reference[0] ^= 1;
    assert_eq!(run_beside_peer(&mut edge, 400, 3, &[0]), [0; 0]);
}

#[test]
fn titles_that_no_edge_can_send_cost_the_others_nothing() {
    let mut edge = Edge::new(3, room_for(1));
    let sound = edge.catalogue.titles.values().next().unwrap().clone();
    for number in 1..=70 {
        let mut lost = Title { number: u32::into(number), ..Title::clone(&sound) };
        lost.reference[0] ^= 1;
        edge.catalogue.titles.insert(format!("z{number}").parse().unwrap(), lost.into());
    }
    run_beside_peer(&mut edge, 800, 0, &[0]);
    assert_eq!(run_beside_peer(&mut edge, 100, 3, &[0]), [0, 1, 2]);
}
