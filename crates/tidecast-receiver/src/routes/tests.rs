//! The choice of a route, against real relays and with rates that a test sets.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use tidecast_amt::ip::Datagram;
use tidecast_amt::message::Message;
use tidecast_amt::{Change, Policy, Relay, Tunnel};
use tidecast_wire::time::Time;

use super::{Reception, Routes, Switch, Target};
use crate::event::Route;
use crate::outbox::{Outbox, Output};
use crate::path::Gateway;

const STEP: Duration = Duration::from_millis(20);
const GROUP: SocketAddr = address(Ipv4Addr::new(232, 0, 0, 1));
const NEXT_GROUP: SocketAddr = address(Ipv4Addr::new(232, 0, 0, 2));
const EDGE: SocketAddr = address(Ipv4Addr::new(192, 0, 2, 1));
const REPEATERS: [SocketAddr; 2] =
    [address(Ipv4Addr::new(192, 168, 1, 1)), address(Ipv4Addr::new(192, 0, 2, 5))];
const ROUTER: Route = Route::HomeRouter(REPEATERS[0]);
const PROVIDER: Route = Route::Provider(REPEATERS[1]);

const fn address(ip: Ipv4Addr) -> SocketAddr {
    SocketAddr::new(IpAddr::V4(ip), 2268)
}

struct Home {
    /// What the native route, the router's repeater and the provider's bring.
    mbit: [u64; 3],
    needed_bits: f64,
    capacity_bps: f64,
    queue: Duration,
    is_lower_effort: bool,
    is_crowded: bool,
    /// The rate of the layers that it holds, and whether its links have room for unicast.
    flowing_bps: f64,
    spare_unicast: bool,
    /// Whether each repeater ignores leaves, the groups that it sends, and the messages that it got.
    ignores_leaves: [bool; 2],
    groups: [BTreeSet<IpAddr>; 2],
    messages: [usize; 2],
    relays: [Relay; 2],
    is_joined_natively: bool,
    routes: Routes,
    outbox: Outbox,
    now: Time,
    heard: Time,
    bits: u64,
}

impl Home {
    fn new(mbit: [u64; 3]) -> Self {
        let all = || vec!["0.0.0.0/0".parse().unwrap()];
        let (gateways, groups, sources) = (all(), all(), all());
        let policy = Policy {
            gateways,
            groups,
            sources,
            tunnels: 9,
            tunnels_per_address: 9,
            flows: 9,
            flows_per_tunnel: 9,
        };
        Self {
            mbit,
            needed_bits: 1e12,
            capacity_bps: 0.0,
            queue: Duration::ZERO,
            is_lower_effort: false,
            is_crowded: false,
            flowing_bps: 1e6,
            spare_unicast: true,
            ignores_leaves: [false; 2],
            groups: Default::default(),
            messages: [0; 2],
            relays: [1, 2].map(|secret| Relay::new(policy.clone(), [secret; 32])),
            is_joined_natively: true,
            routes: Routes::new(1),
            outbox: Outbox::default(),
            now: Time::default(),
            heard: Time::default(),
            bits: 0,
        }
    }

    /// Runs for so many seconds, and returns the routes that it changed to.
    fn run(&mut self, seconds: u32) -> Vec<Route> {
        (0..seconds * 50).filter_map(|_| self.step()).collect()
    }

    fn step(&mut self) -> Option<Route> {
        self.now += STEP;
        self.exchange_messages();
        self.deliver();
        let now = self.now;
        let reception = Reception {
            now,
            clock: self.heard,
            target: Target {
                group: GROUP,
                sources: vec![EDGE.ip()],
                packet_interval: STEP,
                next_group: Some(NEXT_GROUP),
            },
            silence: now - self.heard,
            is_given_up: now - self.heard > Duration::from_millis(1600),
            is_rising: false,
            is_steady: false,
            capacity_bps: self.capacity_bps,
            measured_bps: 0.0,
            awaits_gateway: false,
            is_doubled: false,
            flowing_bps: self.flowing_bps,
            queue: self.queue,
            lines_bps: (25e6, 1e9),
            bits: self.bits,
            needed_bits: self.needed_bits,
            poor_bps: 17e6,
            most_bps: 1e9,
            clears_in: Duration::ZERO,
            spare_unicast: self.spare_unicast,
            is_lower_effort: self.is_lower_effort,
            is_crowded: self.is_crowded,
            has_wanted_blocks: false,
        };
        self.routes.offer(Some(REPEATERS[0]), &REPEATERS[1..]);
        let (Switch::Failover(route) | Switch::Trial(route) | Switch::Back(route)) =
            self.routes.review(&reception, &mut self.outbox)?;
        self.outbox.leave(GROUP);
        self.routes.switch(now, route, &mut Gateway::default(), &mut self.outbox);
        self.outbox.join(GROUP, &[EDGE.ip()]);
        self.heard = now;
        Some(route)
    }

    fn exchange_messages(&mut self) {
        while let Some(output) = self.outbox.pop() {
            if let Output::Join(..) | Output::Leave(_) = output {
                self.is_joined_natively = matches!(output, Output::Join(..));
            }
        }
        let mut message = Vec::new();
        while let Some(to) = self.routes.poll_transmit(self.now, &mut self.outbox, &mut message) {
            let at = usize::from(to == REPEATERS[1]);
            self.messages[at] += 1;
            let tunnel = Tunnel { gateway: ([192, 168, 1, 2], 1).into(), relay: to.ip() };
            if let Ok(Some(answer)) = self.relays[at].handle(self.now.0, tunnel, &message) {
                self.routes.hear_repeater(self.now, to, &answer);
            }
        }
    }

    /// Each route that works brings one packet of each group, and those stand for a step's worth.
    fn deliver(&mut self) {
        for (route, mbit) in self.mbit.into_iter().enumerate().filter(|(_, mbit)| *mbit > 0) {
            let is_in_use = match route.checked_sub(1) {
                None => self.is_joined_natively && self.routes.hear_native(self.now, &[]),
                Some(at) => self.repeat(at),
            };
            if is_in_use {
                (self.heard, self.bits) = (self.now, self.bits + mbit * STEP.as_micros() as u64);
            }
        }
    }

    fn repeat(&mut self, at: usize) -> bool {
        self.relays[at].expire(self.now.0);
        while let Some((_, change)) = self.relays[at].poll_change() {
            match change {
                Change::Subscribe(flow) => self.groups[at].insert(flow.group),
                Change::Unsubscribe(flow) => {
                    !self.ignores_leaves[at] && self.groups[at].remove(&flow.group)
                }
            };
        }
        let mut is_in_use = false;
        for group in &self.groups[at] {
            let mut data = Vec::new();
            Message::Data(&[]).encode(&mut data);
            Datagram { from: EDGE, to: (*group, GROUP.port()).into(), payload: &[] }
                .encode(&mut data);
            is_in_use |= self.routes.hear_repeater(self.now, REPEATERS[at], &data).is_some();
        }
        is_in_use
    }
}

#[test]
fn it_falls_from_route_to_route_within_a_second_and_climbs_back_as_they_return() {
    let mut home = Home::new([0, 100, 100]);
    assert_eq!((home.run(1), home.run(60), home.messages[1]), (vec![ROUTER], vec![], 0));
    home.mbit[1] = 0;
    assert_eq!((home.run(1), home.run(60)), (vec![PROVIDER], vec![]));
    home.mbit[1] = 100;
    assert_eq!(home.run(60), [ROUTER]);
    home.mbit[0] = 95;
    assert_eq!(home.run(600), [Route::Native]);
    assert_eq!(home.relays.map(|relay| relay.flows()), [0, 0]);
}

#[test]
fn the_routers_repeater_is_tried_once_and_kept_only_if_it_gives_clearly_more() {
    assert_eq!(Home::new([100, 105, 500]).run(600), [ROUTER, Route::Native]);
    assert_eq!(Home::new([100, 120, 500]).run(600), [ROUTER]);
    assert_eq!(Home { needed_bits: 2e9, ..Home::new([100, 120, 500]) }.run(20), []);
}

#[test]
fn multicast_at_a_rate_of_wifi_gives_way_to_the_providers_repeater() {
    assert_eq!(Home::new([24, 0, 300]).run(600), [PROVIDER]);
    assert_eq!(Home::new([24, 0, 24]).run(600), [PROVIDER, Route::Native]);
}

#[test]
fn a_line_that_is_poor_by_any_route_has_ever_fewer_trials() {
    let mut home = Home::new([5, 0, 5]);
    let trials = [(); 2].map(|()| home.run(600).iter().filter(|it| **it == PROVIDER).count());
    assert!((4..=6).contains(&trials[0]) && trials[1] <= 2, "{trials:?}");
}

#[test]
fn a_route_is_not_poor_while_layers_that_were_left_crowd_it() {
    let mut home = Home { capacity_bps: 24e6, needed_bits: 4e8, ..Home::new([12, 0, 24]) };
    assert_eq!(home.run(3), []);
    (home.mbit[0], home.capacity_bps) = (24, 0.0);
    assert_eq!((home.run(20), home.messages), (vec![], [0, 0]));
}

#[test]
fn a_good_route_that_becomes_a_little_poor_has_time_to_recover() {
    let mut home = Home { needed_bits: 4e8, ..Home::new([24, 0, 24]) };
    home.run(3);
    home.mbit[0] = 15;
    assert_eq!((home.run(9), home.run(3)), (vec![], vec![PROVIDER]));
}

#[test]
fn multicast_that_lost_only_to_a_dip_of_the_line_is_taken_again() {
    let mut home = Home::new([100, 0, 100]);
    home.run(10);
    home.mbit[0] = 5;
    assert_eq!(home.run(3), [PROVIDER]);
    home.mbit[0] = 100;
    assert_eq!(home.run(600), [Route::Native]);
}

#[test]
fn multicast_that_falls_to_a_trickle_is_tried_against_unicast_but_not_in_a_dip() {
    let mut home = Home { queue: 5 * STEP, ..Home::new([100, 0, 0]) };
    home.run(10);
    home.mbit[0] = 2;
    assert_eq!((home.run(14), home.run(3)[0]), (vec![], Route::Unicast));
}

#[test]
fn a_trickle_in_a_lower_effort_class_is_tried_against_unicast_unless_the_link_is_crowded() {
    let home = || Home { queue: 5 * STEP, is_lower_effort: true, ..Home::new([2, 0, 0]) };
    assert_eq!(Home { is_crowded: true, ..home() }.run(60), []);
    let mut home = home();
    assert_eq!((home.run(4), home.run(3)[0]), (vec![], Route::Unicast));
}

#[test]
fn choked_layers_are_left_as_soon_as_their_link_has_room_for_unicast() {
    let mut home =
        Home { queue: 5 * STEP, flowing_bps: 16e6, spare_unicast: false, ..Home::new([6, 0, 0]) };
    assert_eq!(home.run(10), []);
    home.spare_unicast = true;
    assert_eq!(home.run(1).first(), Some(&Route::Unicast));
}

#[test]
fn a_pause_during_a_probe_does_not_pass_for_a_leave() {
    for step in 0..20 {
        let mut home = Home { ignores_leaves: [true; 2], ..Home::new([0, 100, 0]) };
        assert!((0..step).all(|_| home.step().is_none()));
        for mbit in [0, 100] {
            home.mbit[1] = mbit;
            assert_eq!(home.run(1), []);
        }
    }
}

#[test]
fn a_senders_failover_sends_nobody_to_a_repeater() {
    let mut home = Home::new([950, 950, 950]);
    home.run(10);
    home.mbit = [0; 3];
    home.run(1);
    home.mbit = [950; 3];
    assert_eq!((home.run(10), home.messages), (vec![], [0, 0]));
}

#[test]
fn a_repeater_that_ignores_leaves_is_never_used_and_is_soon_asked_for_nothing() {
    let mut home = Home { ignores_leaves: [true, false], ..Home::new([0, 100, 100]) };
    assert_eq!(home.run(10), [PROVIDER]);
    let messages = home.messages[0];
    assert_eq!(home.run(60), []);
    assert!(home.messages[0] - messages < 60, "{}", home.messages[0] - messages);
    home.ignores_leaves[0] = false;
    assert_eq!(home.run(600), []);
}

#[test]
fn a_repeater_in_use_that_stops_hearing_leaves_is_taken_again_once_its_flows_have_run_out() {
    let mut home = Home::new([0, 0, 100]);
    assert_eq!(home.run(10), [PROVIDER]);
    home.outbox.join(NEXT_GROUP, &[EDGE.ip()]);
    home.run(1);
    home.ignores_leaves[1] = true;
    home.outbox.leave(NEXT_GROUP);
    assert_eq!(home.run(12), [Route::Native]);
    home.ignores_leaves[1] = false;
    home.groups[1].clear();
    assert_eq!(home.run(15), [PROVIDER]);
}
