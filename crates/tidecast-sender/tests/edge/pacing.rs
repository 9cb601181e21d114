//! When a channel's packets leave.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidecast_sender::heartbeat::{self, Item};
use tidecast_sender::{Moment, Transmitter};
use tidecast_wire::catalogue::{EPOCH_LENGTH, Plan, Title};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::packet::channel_id_of;
use tidecast_wire::schedule::Schedule;
use tidecast_wire::time::{FleetTime, Time};

use crate::fleet::{CHANNELS, Fleet};
use crate::recorder::{Recorder, Sent};
use crate::{Edge, moment, room_for};

/// About 1, 30 and 100 Mbit/s.
const FAST: [u32; 3] = [937, 28_111, 93_773];
/// About 1 Mbit/s in all.
const SLOW: [u32; 3] = [13, 301, 607];

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A lone edge whose threads run as they do in earnest.
struct Sending {
    edge: Edge,
    /// How far the fleet's clock is ahead of the edge's own.
    ahead: Duration,
    /// How long after the time that it asks for the transmitter wakes.
    oversleeps: Duration,
    /// How many layers its members may use.
    open: u8,
    second: Option<(Transmitter, Recorder)>,
}

impl Sending {
    /// It has been sending these layers for half a second, which ends at `began`.
    fn new(layers: [u32; 3], began: Duration) -> Self {
        let mut edge = Edge::new(1, room_for(1));
        let title = edge.catalogue.titles.values_mut().next().unwrap();
        let plan = Plan { layers: layers.into(), ..title.plan.clone() };
        *title = Arc::new(Title::new(title.layout, plan, title.incarnation.clone()));
        edge.now = Time(began - ms(500));
        let mut sending =
            Self { edge, ahead: Duration::ZERO, oversleeps: Duration::ZERO, open: 3, second: None };
        sending.run(ms(500));
        sending
    }

    fn run(&mut self, lasts: Duration) -> Vec<Sent> {
        self.run_threads(lasts, true)
    }

    fn run_threads(&mut self, lasts: Duration, with_channel_sender: bool) -> Vec<Sent> {
        let members =
            heartbeat::encode(&[Item::Members { title: 0, channel: 0, layers: self.open }]);
        let (end, edge) = (self.edge.now + lasts, &mut self.edge);
        while edge.now < end {
            let fleet_now = Some(FleetTime(edge.now.0 + self.ahead));
            let moment = Moment { fleet_now, ..moment(edge.now, &edge.catalogue) };
            if with_channel_sender {
                edge.channel_sender.hear(edge.now, EdgeId(9), &members[0]);
                edge.channel_sender.run(moment, &mut edge.store, &mut drop);
            }
            if let Some((second, output)) = &mut self.second {
                second.run(moment, &mut edge.store, output);
            }
            edge.output.now = edge.now;
            let due = edge.transmitter.run(moment, &mut edge.store, &mut edge.output);
            edge.now = Transmitter::wake_time(edge.now, due) + self.oversleeps;
        }
        std::mem::take(&mut edge.output.packets)
    }

    /// When a packet was due by the edge's own clock, had that never been corrected.
    fn due(&self, sent: &Sent) -> Time {
        let title = self.edge.catalogue.titles.values().next().unwrap();
        let schedule = Schedule::new(&title.layout, &title.plan, 0, sent.layer);
        Time(EPOCH_LENGTH * (schedule.sequence(sent.number) - 1) as u32 + schedule.due(sent.number))
    }

    fn latest(&self, packets: &[Sent]) -> Duration {
        assert!(packets.iter().all(|sent| sent.at >= self.due(sent)), "a packet left early");
        packets.iter().map(|sent| sent.at - self.due(sent)).max().unwrap()
    }

    /// The most of the schedule that left at one moment.
    fn longest_burst(&self, packets: &[Sent]) -> Duration {
        let bursts = packets.chunk_by(|a, b| (a.at, a.layer) == (b.at, b.layer));
        bursts.map(|burst| self.due(&burst[burst.len() - 1]) - self.due(&burst[0])).max().unwrap()
    }
}

/// How many packets are missing between each layer's first and last. None may repeat.
fn skipped(packets: &[Sent]) -> u64 {
    let mut last = BTreeMap::new();
    let mut gap = |sent: &Sent| Some(sent.number - last.insert(sent.layer, sent.number)? - 1);
    packets.iter().filter_map(&mut gap).sum()
}

#[test]
fn every_packet_leaves_within_a_millisecond_of_its_time_across_the_end_of_an_epoch() {
    for (layers, lasts) in [(FAST, ms(400)), (SLOW, ms(4000))] {
        let mut sending = Sending::new(layers, EPOCH_LENGTH - lasts / 2);
        let packets = sending.run(lasts);
        let expected = layers.iter().sum::<u32>() as f64 * lasts.div_duration_f64(EPOCH_LENGTH);
        assert!((packets.len() as f64 / expected - 1.0).abs() < 0.01, "{}", packets.len());
        assert_eq!(skipped(&packets), 0);
        assert!(sending.latest(&packets) <= Transmitter::BURST);
    }
}

#[test]
fn a_slow_channels_packets_leave_exactly_on_time_unless_two_are_close() {
    let mut sending = Sending::new(SLOW, ms(1000));
    let packets = sending.run(ms(4000));
    let on_time = packets.iter().filter(|sent| sent.at == sending.due(sent)).count();
    assert!(on_time * 10 > packets.len() * 8, "{on_time} of {}", packets.len());
}

#[test]
fn a_late_transmitter_regains_its_schedule_in_bursts_of_about_a_millisecond() {
    // The second stall takes in the end of an epoch.
    for began in [ms(1000), EPOCH_LENGTH - ms(108)] {
        let mut sending = Sending::new(FAST, began);
        let mut packets = sending.run(ms(100));
        sending.edge.now += ms(17);
        packets.extend(sending.run(ms(20)));
        assert_eq!(skipped(&packets), 0);
        assert!(sending.longest_burst(&packets) <= Duration::from_micros(1500));
        let packets = sending.run(ms(20));
        assert!(sending.latest(&packets) <= Transmitter::BURST);
    }
}

#[test]
fn a_transmitter_that_is_far_behind_skips_to_the_present() {
    for began in [ms(1000), EPOCH_LENGTH - ms(50)] {
        let mut sending = Sending::new(FAST, began);
        sending.edge.now += ms(100);
        let packets = sending.run(ms(100));
        assert!(sending.latest(&packets) <= Transmitter::BURST);
        assert!(packets.len() > 1200 && skipped(&packets) == 0);
    }
}

#[test]
fn each_layer_that_has_skipped_says_so_once_before_its_next_packet() {
    let mut sending = Sending::new(FAST, ms(1000));
    sending.edge.output.notices.clear();
    sending.run(ms(100));
    assert_eq!(sending.edge.output.notices, []);
    sending.edge.now += ms(300);
    let (packets, mut layers) = (sending.run(ms(300)), BTreeSet::new());
    let firsts = packets.iter().enumerate().filter(|(_, sent)| layers.insert(sent.layer));
    let notices = firsts.map(|(at, sent)| (channel_id_of(&sent.bytes).unwrap(), at));
    assert_eq!(sending.edge.output.notices, Vec::from_iter(notices));
    assert_eq!(layers.len(), FAST.len());
}

#[test]
fn a_transmitter_that_always_wakes_late_lengthens_its_bursts_and_keeps_its_rate() {
    let mut sending = Sending::new(FAST, ms(1000));
    sending.oversleeps = ms(4);
    sending.run(ms(1600));
    let packets = sending.run(ms(400));
    assert!(packets.len() > 4800 && skipped(&packets) == 0);
}

#[test]
fn a_small_step_in_the_fleets_clock_is_spread_out_and_a_large_one_is_followed() {
    let mut sending = Sending::new(SLOW, ms(1000));
    let mut early_after = |step, lasts| {
        sending.ahead += step;
        let packets = sending.run(lasts);
        let early = packets.iter().map(|sent| sending.due(sent) - sent.at).max().unwrap();
        (early, skipped(&packets))
    };
    let (early, skipped) = early_after(ms(5), ms(2000));
    assert!(early <= Duration::from_micros(510) && skipped == 0, "{early:?}");
    assert_eq!(early_after(ms(0), ms(20_000)), (ms(5), 0));
    assert_eq!(early_after(ms(300), ms(500)).0, ms(305));
}

#[test]
fn edges_with_different_clocks_send_the_same_bytes_under_each_number() {
    let mut seen = BTreeMap::new();
    for (ahead, began) in [(0, 9000), (37, 9003), (700, 8100)] {
        let mut sending = Sending::new(FAST, ms(began));
        sending.ahead = ms(ahead);
        let mut repeats = 0;
        for Sent { layer, number, bytes, .. } in sending.run(ms(1500)) {
            let other = seen.insert((layer, number), bytes.clone());
            assert!(other.as_ref().is_none_or(|other| *other == bytes));
            repeats += usize::from(other.is_some());
        }
        assert!(ahead == 0 || repeats > 10_000, "{repeats}");
    }
}

#[test]
fn a_transmitter_falls_silent_when_its_channel_sender_hangs() {
    let mut sending = Sending::new(FAST, ms(1000));
    let began = sending.edge.now;
    let last = sending.run_threads(ms(1000), false).pop().unwrap();
    assert!((400..=450).contains(&(last.at - began).as_millis()));
}

#[test]
fn channels_are_spread_evenly_over_transmitters() {
    let mut edge = Edge::numbered(0, 1, CHANNELS, room_for(1));
    let mut second = edge.channel_sender.add_transmitter();
    let mut fleet = Fleet::of([edge], CHANNELS);
    // The second one comes back from its hang, and the edge starts its channels again.
    let edge = fleet.edge(0);
    second.run(moment(edge.now, &edge.catalogue), &mut edge.store, &mut edge.output);
    fleet.run(100);
    assert_eq!(fleet.edge(0).stats.channels_sending.get(), CHANNELS as u64);
    assert_eq!(fleet.channels_of(0), CHANNELS / 2);
}

#[test]
fn a_fast_channel_is_shared_by_transmitters_as_its_layers_open() {
    // About 1, 210 and 210 Mbit/s.
    let mut sending = Sending::new([937, 196_923, 196_923], ms(1000));
    sending.second = Some((sending.edge.channel_sender.add_transmitter(), Recorder::default()));
    let mut layers_sent = |open| {
        sending.open = open;
        sending.run(ms(2500));
        sending.second.as_mut().unwrap().1.packets.clear();
        sending.edge.output.packets = sending.run(ms(50));
        assert_eq!(skipped(&sending.edge.output.packets), 0);
        (sending.edge.output.take_layers(), sending.second.as_mut().unwrap().1.take_layers())
    };
    assert_eq!(layers_sent(1), (vec![0], vec![]));
    assert_eq!(layers_sent(3), (vec![0, 1], vec![2]));
}

#[test]
fn a_disk_that_answers_within_the_read_ahead_never_holds_a_channel_up() {
    let mut sending = Sending::new(FAST, ms(1000));
    let mut packets = Vec::new();
    // Its rows have come from memory so far, so the first that don't are late, but none is lost.
    for _ in 0..30 {
        sending.edge.store.hang();
        packets.extend(sending.run(ms(15)));
        sending.edge.store.recover();
    }
    assert_eq!(skipped(&std::mem::take(&mut packets)), 0);
    for _ in 0..5 {
        sending.edge.store.hang();
        packets.extend(sending.run(ms(150)));
        sending.edge.store.recover();
    }
    assert_eq!(skipped(&packets), 0);
    assert!(sending.latest(&packets) <= Transmitter::BURST);
}

#[test]
fn a_channel_goes_on_from_the_present_once_a_hung_disk_answers() {
    let mut sending = Sending::new(FAST, ms(1000));
    sending.edge.store.hang();
    sending.run(ms(400));
    sending.edge.store.recover();
    let packets = sending.run(ms(100));
    assert!(packets.len() > 1200 && sending.latest(&packets) <= ms(21));
}

#[test]
fn a_rotten_row_is_skipped_and_holds_up_no_other() {
    let mut sending = Sending::new(FAST, ms(1000));
    let mut packets = sending.run(ms(10));
    sending.edge.store.rotten_rows = 2;
    packets.extend(sending.run(ms(1000)));
    assert_eq!(skipped(&packets), 2 * 13);
    assert!(sending.latest(&packets) <= Transmitter::BURST);
}
