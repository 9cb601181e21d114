//! Who sends a channel, from which number, and with how much repair.

use tidecast_sender::heartbeat::{self, Item};
use tidecast_wire::companion::{Companion, Protection};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::numbering::{MAX_EPOCH_NUMBERS, Numbering};

use crate::{Edge, room_for};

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
    }
}

/// Runs for `ticks`, while edge 1, which lacks the title, keeps saying that it has `members` and hears these edges.
fn run_beside_peer(edge: &mut Edge, ticks: u32, members: u32, hears: &[u16]) {
    let items = [
        heartbeat_of(hears, &[0]),
        Item::Receivers { title: 0, count: members, losses: Vec::new() },
        Item::Members { title: 0, channel: 0, count: members },
    ];
    for _ in 0..ticks {
        hear(edge, 1, &items);
        edge.tick();
    }
}

#[test]
fn a_standby_resumes_at_the_number_last_claimed() {
    let mut edge = Edge::new(3, room_for(1));
    let title = edge.catalogue.titles.values().next().unwrap();
    let numbering = Numbering::new(&title.layout, &title.stripes[0]);
    let next = numbering.number(numbering.first_lap(1) + 1, 40, 5);
    let alive = heartbeat_of(&[0], &[]);
    for _ in 0..100 {
        hear(
            &mut edge,
            2,
            &[
                alive.clone(),
                Item::Sending {
                    title: 0,
                    channel: 0,
                    term: 1,
                    next,
                    standby: None,
                    released: false,
                },
            ],
        );
        run_beside_peer(&mut edge, 1, 1, &[0]);
    }
    assert_eq!(edge.output.numbers, [0_u64; 0], "it sent while the sender was alive");
    run_beside_peer(&mut edge, 60, 1, &[0]);
    assert_eq!(edge.output.numbers[..3], [next, next + 1, next + 2]);
}

#[test]
fn a_standby_that_knows_of_no_members_carries_a_dead_senders_channel_for_a_while() {
    for sender_dies in [true, false] {
        let mut edge = Edge::new(3, room_for(1));
        let alive = heartbeat_of(&[0], &[]);
        let claim = Item::Sending {
            title: 0,
            channel: 0,
            term: 1,
            next: 0,
            standby: None,
            released: false,
        };
        let mut sent_each_second = Vec::new();
        for tick in 0..1200 {
            if tick < 100 {
                hear(&mut edge, 2, &[alive.clone(), claim.clone()]);
            } else if !sender_dies {
                hear(&mut edge, 2, std::slice::from_ref(&alive));
            }
            run_beside_peer(&mut edge, 1, 0, &[0]);
            if tick % 100 == 99 {
                sent_each_second.push(!std::mem::take(&mut edge.output.numbers).is_empty());
            }
        }
        let expected: Vec<_> = (0..12).map(|s| sender_dies && (1..10).contains(&s)).collect();
        assert_eq!(sent_each_second, expected);
    }
}

#[test]
fn an_edge_that_the_majority_cannot_hear_stops_sending() {
    let mut edge = Edge::new(3, room_for(1));
    run_beside_peer(&mut edge, 50, 1, &[0]);
    assert!(!std::mem::take(&mut edge.output.numbers).is_empty());
    run_beside_peer(&mut edge, 50, 1, &[2]);
    assert_eq!(edge.output.numbers, [0_u64; 0]);
}

#[test]
fn an_edge_past_its_lease_stops_sending() {
    let mut edge = Edge::new(3, room_for(1));
    edge.catalogue.epochs.truncate(1);
    run_beside_peer(&mut edge, 999, 1, &[0]);
    assert!(!std::mem::take(&mut edge.output.numbers).is_empty());
    run_beside_peer(&mut edge, 50, 1, &[0]);
    assert_eq!(edge.output.numbers, [0_u64; 0]);
}

#[test]
fn parity_goes_on_the_channel_only_as_far_as_enough_members_need_it() {
    // Members, then how many are short by two symbols and by nine, and the parity that they get.
    for (members, by_two, by_nine, parity) in
        [(8, 1, 1, 0), (8, 2, 1, 2), (8, 0, 3, 9), (160, 5, 4, 0), (160, 6, 4, 2)]
    {
        let mut edge = Edge::new(3, room_for(1));
        run_beside_peer(&mut edge, 100, members, &[0]);
        let sources = edge.store.0[0].layout().source_symbols(0) as u64;
        let first_parity = edge.output.numbers[0] + sources;
        let short = |by: u64, count| Item::Short {
            title: 0,
            channel: 0,
            number: first_parity + by - 1,
            count,
        };
        hear(&mut edge, 1, &[short(9, by_nine), short(2, by_two)]);
        run_beside_peer(&mut edge, 100, members, &[0]);
        edge.output.numbers.retain(|number| number % 256 >= sources);
        assert_eq!(edge.output.numbers, (first_parity..first_parity + parity).collect::<Vec<_>>());
    }
}

#[test]
fn a_companion_is_sent_only_while_it_is_asked_for() {
    let mut edge = Edge::new(3, room_for(1));
    run_beside_peer(&mut edge, 200, 1, &[0]);
    assert_eq!(edge.output.companions, []);
    hear(&mut edge, 1, &[Item::Protected { title: 0, protection: Protection::Heavy }]);
    run_beside_peer(&mut edge, 1600, 1, &[0]);
    let sent = std::mem::take(&mut edge.output.companions);
    // 15 s of a channel of 92 packets a second.
    assert!((170..190).contains(&sent.len()), "{}", sent.len());
    assert!(sent.iter().all(|(companion, ..)| *companion == 3));
    run_beside_peer(&mut edge, 200, 1, &[0]);
    assert_eq!(edge.output.companions, []);
}

#[test]
fn each_windows_parity_goes_out_whole_while_the_window_does_across_laps_and_keys() {
    for protection in Protection::ALL {
        let mut edge = Edge::new(3, room_for(1));
        run_beside_peer(&mut edge, 100, 1, &[0]);
        for _ in 0..3 {
            hear(&mut edge, 1, &[Item::Protected { title: 0, protection }]);
            run_beside_peer(&mut edge, 1000, 1, &[0]);
        }
        let title = edge.catalogue.titles.values().next().unwrap();
        let companion = Companion::new(&title.layout, &title.stripes[0], protection);
        let numbering = Numbering::new(&title.layout, &title.stripes[0]);
        let window_at =
            |place: usize| companion.window_of(numbering.locate(edge.output.numbers[place]).0);
        let stride = u64::from(companion.window_of(0).parity_symbols());
        let sent = &edge.output.companions;
        let windows: Vec<_> = sent
            .chunk_by(|a, b| a.1 % MAX_EPOCH_NUMBERS / stride == b.1 % MAX_EPOCH_NUMBERS / stride)
            .collect();
        assert!(windows.len() > 8);
        for packets in &windows[1..windows.len() - 1] {
            let window = window_at(packets[0].2);
            let indexes = packets.iter().map(|(_, number, _)| number % MAX_EPOCH_NUMBERS % stride);
            assert!(indexes.eq(0..window.parity_symbols().into()), "{protection:?} {packets:?}");
            assert_eq!(window_at(packets[packets.len() - 1].2), window);
            let number = packets[0].1 % MAX_EPOCH_NUMBERS / stride;
            let first = companion.window_of(0);
            assert_eq!((0..number).fold(first, |at, _| companion.window_after(&at)), window);
        }
    }
}
