//! When a channel's packets leave.

use std::sync::Arc;
use std::time::Duration;

use tidecast_sender::Transmitter;
use tidecast_wire::pacer::time_to_send;
use tidecast_wire::time::Time;

use crate::fleet::{CHANNELS, Fleet};
use crate::{Edge, moment};

const FAST_BPS: u64 = 100_000_000;

/// A lone edge that is sending its channels, of which the first is fast. Also returns that
/// channel's time between packets.
fn sending_edge() -> (Edge, Duration) {
    sending_edge_at(FAST_BPS)
}

fn sending_edge_at(rate_bps: u64) -> (Edge, Duration) {
    let mut interval = Duration::ZERO;
    let mut fleet = Fleet::with(1, 1, |edge| {
        let title = Arc::make_mut(edge.catalogue.titles.values_mut().next().unwrap());
        title.stripes[0].rate_bps = rate_bps;
        interval = time_to_send(title.layout.packet_bits(), rate_bps);
    });
    let mut edge = fleet.shards.remove(0).edge;
    // The fleet's clock moves in long steps, which the transmitter has taken for lateness.
    for _ in 0..10 {
        transmit(&mut edge, Duration::from_millis(100));
        edge.channel_sender.run(moment(edge.now, &edge.catalogue), &mut edge.store, &mut drop);
    }
    (edge, interval)
}

/// Runs only the transmitter, as its thread does. Returns the fast channel's bursts.
fn transmit(edge: &mut Edge, lasts: Duration) -> Vec<(Time, usize)> {
    let (end, mut bursts) = (edge.now + lasts, Vec::new());
    while edge.now < end {
        edge.output.numbers.clear();
        let due = edge.transmitter.run(
            moment(edge.now, &edge.catalogue),
            &mut edge.store,
            &mut edge.output,
        );
        bursts.push((edge.now, edge.output.numbers.len()));
        edge.now = Transmitter::wake_time(edge.now, due);
    }
    bursts
}

#[test]
fn a_late_transmitter_regains_its_schedule_in_bursts_of_about_a_millisecond() {
    let (mut edge, interval) = sending_edge();
    let began = edge.now;
    let mut bursts = transmit(&mut edge, Duration::from_millis(100));
    edge.now += Duration::from_millis(20);
    bursts.extend(transmit(&mut edge, Duration::from_millis(100)));
    let most = bursts.iter().map(|(_, packets)| *packets).max().unwrap();
    assert!(interval * most as u32 <= Duration::from_micros(1500), "{most} packets at once");
    let sent = interval * bursts.iter().map(|(_, packets)| *packets as u32).sum::<u32>();
    assert!(sent.abs_diff(edge.now - began) <= interval * 2, "{sent:?}");
}

#[test]
fn a_transmitter_that_always_wakes_late_lengthens_its_bursts_and_keeps_its_rate() {
    let (mut edge, interval) = sending_edge();
    let mut send_for_400_ms = || -> Duration {
        let packets = (0..80).map(|_| {
            edge.now += Duration::from_millis(5);
            let moment = moment(edge.now, &edge.catalogue);
            edge.channel_sender.run(moment, &mut edge.store, &mut drop);
            edge.output.numbers.clear();
            edge.transmitter.run(moment, &mut edge.store, &mut edge.output);
            edge.output.numbers.len() as u32
        });
        interval * packets.sum::<u32>()
    };
    (0..4).for_each(|_| _ = send_for_400_ms());
    let sent = send_for_400_ms();
    assert!(sent >= Duration::from_millis(398), "{sent:?}");
}

#[test]
fn a_transmitter_falls_silent_when_its_channel_sender_hangs() {
    let (mut edge, _) = sending_edge();
    let began = edge.now;
    let bursts = transmit(&mut edge, Duration::from_secs(1));
    let (last, _) = bursts.iter().rfind(|(_, packets)| *packets > 0).unwrap();
    assert!((400..=450).contains(&(*last - began).as_millis()));
}

#[test]
fn channels_are_spread_evenly_over_transmitters() {
    let mut idle = None;
    let mut fleet = Fleet::with(1, 1, |edge| idle = Some(edge.channel_sender.add_transmitter()));
    let (mut second, edge) = (idle.unwrap(), fleet.edge(0));
    // The second one comes back from its hang, and the edge starts its channels again.
    second.run(moment(edge.now, &edge.catalogue), &mut edge.store, &mut edge.output);
    fleet.run(100);
    assert_eq!(fleet.edge(0).stats.channels_sending.get(), u64::from(CHANNELS));
    assert_eq!(fleet.channels_of(0), usize::from(CHANNELS / 2));
}

#[test]
fn a_disk_that_answers_within_the_read_ahead_never_holds_a_channel_up() {
    let (mut edge, interval) = sending_edge();
    let (began, mut packets) = (edge.now, 0);
    for _ in 0..10 {
        edge.store.hang();
        let bursts = transmit(&mut edge, Duration::from_millis(30));
        assert!(bursts[1..].iter().all(|(_, packets)| *packets > 0));
        packets += bursts.iter().map(|(_, packets)| *packets as u32).sum::<u32>();
        edge.store.recover();
    }
    assert!((interval * packets).abs_diff(edge.now - began) <= Transmitter::BURST * 2);
}

#[test]
fn slow_channels_wake_their_transmitter_less_often_and_keep_their_rates() {
    let (mut edge, interval) = sending_edge_at(8_000_000);
    let began = edge.now;
    let bursts = transmit(&mut edge, Duration::from_millis(300));
    assert!(bursts.len() as u32 <= 2 + (edge.now - began).div_duration_f32(2 * interval) as u32);
    assert!(bursts.iter().all(|(_, packets)| *packets <= 3), "{bursts:?}");
    let sent = interval * bursts.iter().map(|(_, packets)| *packets as u32).sum::<u32>();
    assert!(sent.abs_diff(edge.now - began) <= interval * 2, "{sent:?}");
}
