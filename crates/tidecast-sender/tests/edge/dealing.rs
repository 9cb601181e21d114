//! Large titles go to edges whole, and stay where they are in memory.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tidecast_sender::heartbeat::{self, Item};
use tidecast_wire::catalogue::{Plan, Title};
use tidecast_wire::code::{CodedRow, Coding, Generation, Precoder, ROW_BYTES, RowCheck, RowId};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::lone_block_hash;
use tidecast_wire::secret::Secret;

use crate::fleet::Fleet;
use crate::{Edge, room_for};

const CHANNELS: u16 = 5;

/// Every title has this one object of zeros, and a slow channel for the whole and for each quarter.
static LARGE: LazyLock<(Title, Precoder)> = LazyLock::new(|| {
    let layout = Layout::new(lone_block_hash(&[0]), 5 << 30, 18).unwrap();
    let all = Coding::new(&layout).generations();
    let parts = (0..4).map(|part| all * part / 4..all * (part + 1) / 4);
    let channels = std::iter::once(0..all).chain(parts).collect();
    let plan = Plan { layers: vec![260], channels, dwell_ms: None, short_dwell: None };
    (Title::new(layout, plan, Secret::new([1; 32])), Precoder::new(&layout))
});

pub fn row_of_zeros(layout: &Layout, generation: Generation, id: RowId) -> CodedRow {
    let check = |place| RowCheck::of(layout.into(), generation, place, &[0; ROW_BYTES]);
    let read = LARGE.1.sum(generation, id).read(|place, row| {
        row.fill(0);
        Ok::<_, ()>(check(place))
    });
    read.unwrap().unwrap()
}

/// So many edges, which send every channel of so many large titles.
fn fleet(edges: u16, titles: usize) -> Fleet {
    let edge = |me| {
        let mut edge = Edge::numbered(me, edges, titles, room_for(8));
        for title in edge.catalogue.titles.values_mut() {
            let (number, incarnation) = (title.number, title.incarnation.clone());
            *title = Arc::new(Title { number, incarnation, ..LARGE.0.clone() });
        }
        edge
    };
    let mut fleet = Fleet::of((0..edges).map(edge), titles);
    let parts = |title| (1..CHANNELS).map(move |channel| (title, channel));
    fleet.also_wanted = (0..titles as u32).flat_map(parts).collect();
    fleet.run(500);
    fleet
}

/// The running edges that keep a title in memory, once for each title.
fn warm(fleet: &Fleet) -> Vec<usize> {
    let running = fleet.shards.iter().enumerate().filter(|(edge, _)| !fleet.stopped.contains(edge));
    running.flat_map(|(edge, shard)| vec![edge; shard.edge.store.warm.len()]).collect()
}

fn sending(fleet: &mut Fleet, edge: usize) -> u64 {
    fleet.edge(edge).stats.channels_sending.get()
}

#[track_caller]
fn assert_dealt(fleet: &mut Fleet) {
    let (senders, warm) = (fleet.senders().concat(), warm(fleet));
    assert_eq!(BTreeSet::from_iter(&senders).len(), fleet.longest_gaps.len(), "{senders:?}");
    assert_eq!([warm.len(), BTreeSet::from_iter(&warm).len()], [2 * senders.len(); 2], "{warm:?}");
    assert!(senders.iter().all(|&edge| sending(fleet, edge) == u64::from(CHANNELS)));
}

#[test]
fn no_edge_holds_two_of_seven_titles_and_a_lost_site_leaves_each_with_a_warm_edge() {
    let mut fleet = fleet(21, 7);
    // All began at once, so some chose the same edge.
    let first_senders = fleet.senders().concat();
    assert!(BTreeSet::from_iter(&first_senders).len() < first_senders.len());
    fleet.run(30_000);
    assert_dealt(&mut fleet);
    assert!(fleet.longest_gap() <= Duration::from_millis(80), "{:?}", fleet.longest_gaps);

    let were_warm = warm(&fleet);
    fleet.stopped.extend(fleet.senders().concat());
    fleet.run(700);
    let heirs = fleet.senders();
    assert!(heirs.iter().all(|it| it.len() == 1 && were_warm.contains(&it[0])), "{heirs:?}");
    fleet.run(30_000);
    assert_dealt(&mut fleet);

    // The edges that return are cold, and get nothing back.
    let before = (fleet.senders(), warm(&fleet));
    fleet.stopped.clear();
    fleet.run(35_000);
    assert_eq!((fleet.senders(), warm(&fleet)), before);
}

/// Stops each edge for half of the time while it sends more than `most` channels.
fn overload(fleet: &mut Fleet, most: u64, seconds: u64) {
    for _ in 0..seconds * 5 {
        let edges = 0..fleet.shards.len();
        fleet.stopped = edges.filter(|&edge| sending(fleet, edge) > most).collect();
        fleet.run(100);
        fleet.stopped.clear();
        fleet.run(100);
    }
}

fn takeovers(fleet: &Fleet) -> u64 {
    fleet.shards.iter().map(|shard| shard.edge.stats.takeovers.get()).sum()
}

#[test]
fn a_title_that_is_too_much_for_one_edge_is_shared_with_its_standby() {
    let mut fleet = fleet(7, 1);
    let pair = warm(&fleet);
    overload(&mut fleet, 3, 40);
    assert_eq!((fleet.senders(), takeovers(&fleet)), (vec![pair], 3));
}

#[test]
fn channels_that_every_sender_stutters_with_move_only_to_edges_that_members_have_joined_for() {
    let mut fleet = fleet(7, 1);
    overload(&mut fleet, 0, 14);
    assert!((1..=u64::from(CHANNELS)).contains(&takeovers(&fleet)), "{}", takeovers(&fleet));
}

#[test]
fn a_channel_that_the_first_candidate_leaves_to_another_is_sent_all_the_same() {
    let mut fleet = fleet(5, 1);
    let first = fleet.senders()[0][0];
    // As one of an older build would, it stays a candidate and does not start the part.
    let part =
        |layers| heartbeat::encode(&[Item::Members { title: 0, channel: 1, layers }]).concat();
    fleet.also_wanted.clear();
    for edge in fleet.shards.iter_mut().map(|shard| &mut shard.edge) {
        edge.channel_sender.hear(edge.now, EdgeId(99), &part(0));
    }
    fleet.run(2000);
    let total = |fleet: &mut Fleet| (0..5).map(|edge| sending(fleet, edge)).sum::<u64>();
    assert_eq!(total(&mut fleet), 4);
    for edge in (0..5).filter(|&edge| edge != first) {
        let edge = fleet.edge(edge);
        edge.channel_sender.hear(edge.now, EdgeId(99), &part(1));
    }
    fleet.run(1000);
    assert_eq!(total(&mut fleet), 5);
    fleet.run(3000);
    assert_eq!(total(&mut fleet), 5);
}
