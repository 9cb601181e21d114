//! Which packets pass, on paths that delay them and among forgeries.

use std::time::Duration;

use tidecast_wire::catalogue::{Plan, Title};
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::Layout;
use tidecast_wire::secret::Secret;
use tidecast_wire::tesla::{Tag, Tagger};

use super::*;

fn packet(due: u64, delay: u64) -> Packet {
    let (arrived, interval) = (Time(Duration::from_millis(due + delay)), due / 50);
    let (number, due) = (due, Duration::from_millis(due));
    Packet { arrived, layer: 0, number, interval, due, tag: Tag::default() }
}

/// The edge's packets that pass, and how many of a forger's do. All have true tags.
fn judge(
    edges: Vec<Packet>,
    forged: Vec<Packet>,
    discloses: impl Fn(&Packet) -> bool,
) -> (Vec<Packet>, usize) {
    let layout = Layout::new(ObjectId([0; 32]), 1 << 20, 14).unwrap();
    let plan = Plan {
        layers: vec![800],
        channels: std::iter::once(0..1).collect(),
        dwell_ms: None,
        short_dwell: None,
    };
    let channel = Descriptor::new(&Title::new(layout, plan, Secret::new([1; 32])), 0);
    let (keys, mut tagger) = (channel.chain_keys(0), Tagger::new(channel.channel_id()));
    let mut authenticator = Authenticator::new(channel.channel_id(), 2);
    authenticator.anchor(0, channel.anchor(0));

    let mut packets = Vec::from_iter(forged.into_iter().map(|it| (it, b"forged")));
    packets.extend(edges.into_iter().map(|it| (it, b"symbol")));
    packets.sort_by_key(|(it, _)| it.arrived);
    let mut passed = (Vec::new(), 0);
    for (mut packet, symbol) in packets {
        let [disclosed, own] = [0, DISCLOSURE_LAG].map(|it| keys[(packet.interval + it) as usize]);
        packet.tag = tagger.tag(packet.interval, own, packet.layer, packet.number, symbol);
        authenticator.hold(packet, symbol);
        if discloses(&packet) {
            authenticator.disclose(&packet, disclosed, 0.01, |it, symbol, verdict| match verdict {
                Verdict::True if symbol == b"forged" => passed.1 += 1,
                Verdict::True => passed.0.push(*it),
                _ => {}
            });
        }
    }
    passed
}

/// Packets of the second layer, 2 ms apart.
fn second_layer(dues: std::ops::Range<u64>, delay: impl Fn(u64) -> u64) -> Vec<Packet> {
    dues.step_by(2).map(|due| Packet { layer: 1, ..packet(due, delay(due)) }).collect()
}

/// How many of `delayed` are lost, but for the last second, and how many forgeries pass. The first layer is prompt.
fn beside_a_prompt_layer(delayed: Vec<Packet>, forged: Vec<Packet>) -> (usize, usize) {
    let prompt = (0..4000).step_by(20).map(|due| packet(due, 20));
    let packets = Vec::from_iter(prompt.chain(delayed));
    let count = |packets: &[Packet]| packets.iter().filter(|it| it.due.as_millis() < 3000).count();
    let (passed, forgeries) = judge(packets.clone(), forged, |it| it.number % 13 == 0);
    (count(&packets) - count(&passed), forgeries)
}

#[test]
fn a_layer_that_a_queue_or_a_beacon_holds_back_loses_no_packet() {
    let delays: [fn(u64) -> u64; 4] = [
        |_| 180,
        |due| 20 + due.min(4000 - due) / 2,
        |due| 320 - due % 300,
        |due| if due % 100 == 0 { 410 } else { 400 },
    ];
    for delay in delays {
        assert_eq!(beside_a_prompt_layer(second_layer(0..4000, delay), Vec::new()), (0, 0));
    }
}

#[test]
fn no_forgery_passes_among_a_delayed_layers_packets_whether_it_is_ahead_of_them_or_behind() {
    for delay in (170..700).step_by(10) {
        for dues in [0..4000, 2000..2002, 2000..2400] {
            let (delayed, forged) = (second_layer(0..4000, |_| 400), second_layer(dues, |_| delay));
            assert_eq!(beside_a_prompt_layer(delayed, forged).1, 0, "{delay} ms");
        }
    }
}

/// How many pass of a flood that is forged under public keys, where the edge's packets come this many ms apart.
fn forgeries_that_pass(gap: usize) -> usize {
    let edges = (0..4000).step_by(gap).map(|due| packet(due, 20));
    let forged = (1001..4000).step_by(2).map(|due| packet(due, 220));
    judge(edges.collect(), forged.collect(), |_| true).1
}

#[test]
fn no_late_forgery_passes_in_a_flood_beside_a_whole_layer() {
    assert_eq!(forgeries_that_pass(2), 0);
}

/// A known issue: between two of the edge's packets, the forgeries look like a layer that a queue holds back.
#[test]
#[should_panic(expected = "forgeries passed")]
fn no_late_forgery_passes_in_a_trickle_of_multicast() {
    let passed = [100, 300, 900].map(forgeries_that_pass);
    assert_eq!(passed, [0; 3], "forgeries passed");
}

#[test]
fn a_burst_of_forgeries_in_order_does_not_pass_just_after_a_join() {
    let (joined, burst) =
        (second_layer(2000..4000, |_| 20), second_layer(1000..1850, |due| 2019 - due));
    assert_eq!(beside_a_prompt_layer(joined, burst), (0, 0));
}

#[test]
fn the_delay_is_not_fresh_for_the_first_run_after_a_gap() {
    let mut path = Delay::default();
    let mut looks_ahead = |dues: std::ops::Range<u64>| {
        dues.step_by(10).for_each(|due| _ = path.note(&packet(due, 120), 0.01));
        !path.is_fresh
    };
    assert_eq!([0..500, 3000..3020, 3020..3200].map(&mut looks_ahead), [false, true, false]);
}

#[test]
fn a_late_forgery_does_not_pass_for_a_packet_of_the_queue_that_emptied_in_a_gap() {
    let queued = (0..500).step_by(10).map(|due| packet(due, 400));
    // Both are sent once their keys are public, and the second discloses the key of the first.
    let forged = [3000, 3150].map(|due| packet(due, 220));
    let prompt = (3400..4000).step_by(10).map(|due| packet(due, 20));
    let mut packets = Vec::from_iter(queued.chain(forged).chain(prompt));
    packets.push(packet(3300, 20));
    // The one true packet between the forgeries is not the last of its row.
    let passed = judge(packets, Vec::new(), |it| it.due.as_millis() != 3300).0;
    let passed = Vec::from_iter(passed.iter().map(|it| it.due.as_millis()));
    assert_eq!(
        [3000, 3150, 3300, 3400].map(|due| passed.contains(&due)),
        [false, false, true, true]
    );
}

#[test]
fn a_packet_that_is_two_intervals_late_is_dropped_until_the_path_proves_that_slow() {
    let mut path = Delay::default();
    let mut admits = |due, delay| {
        let packet = packet(due, delay);
        packet.beat_its_key(path.note(&packet, 0.0))
    };
    assert!(admits(1000, 20) && !admits(949, 121) && admits(1060, 20));
    // Packets may overtake each other a little.
    assert!(admits(1070, 20) && admits(1065, 30));
    // All are lost for a while, and forgeries are the first to come.
    assert!(!admits(1249, 121) && !admits(1349, 121) && !admits(1449, 121) && admits(1560, 20));
    let slower = Vec::from_iter((1600..1800).step_by(10).map(|due| admits(due, 400)));
    assert!(!slower[..5].contains(&true) && !slower[10..].contains(&false), "{slower:?}");
}
