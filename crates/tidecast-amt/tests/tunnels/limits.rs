//! Whom and what a relay refuses.

use std::time::Duration;

use tidecast_amt::membership::{Action, Record, encode_report};
use tidecast_amt::message::Message;
use tidecast_amt::{Rates, Rejection, Replicator, Tunnel};

use crate::network::{Network, RELAY, SOURCE, UNLIMITED, group, ip};

#[test]
fn a_cookie_starts_a_flow_only_at_its_own_address_and_port_and_not_for_ever() {
    let Network { mut relay, now, .. } = Network::new(&[]);
    let at = |host, port| Tunnel { gateway: ([192, 0, 2, host], port).into(), relay: RELAY.ip() };
    let query = relay.handle(now, at(2, 1), &[3, 0, 0, 0, 1, 2, 3, 4]).unwrap().unwrap();
    let Ok(Message::Query { cookie, .. }) = Message::decode(&query) else { panic!("{query:?}") };
    let record = Record { action: Action::Allow, group: group(0), sources: vec![SOURCE] };
    let mut update = Vec::new();
    Message::Update(cookie, &encode_report(false, &[record])).encode(&mut update);
    for (time, tunnel) in
        [(now, at(3, 1)), (now, at(2, 2)), (now + Duration::from_secs(120), at(2, 1))]
    {
        assert_eq!(relay.handle(time, tunnel, &update), Err(Rejection::BadCookie));
    }
    for len in 0..update.len() {
        assert_eq!(relay.handle(now, at(2, 1), &update[..len]), Err(Rejection::Malformed));
    }
    assert_eq!((relay.poll_change(), relay.tunnels()), (None, 0));
    assert_eq!((relay.handle(now, at(2, 1), &update), relay.tunnels()), (Ok(None), 1));
}

#[test]
fn strangers_and_other_groups_and_sources_get_nothing() {
    let mut network = Network::new(&[2, 3, 4]);
    network.homes[0].address.set_ip(ip([203, 0, 113, 1]));
    network.join(0, 0);
    network.homes[1].gateway.set_sources(network.now, ip([232, 8, 0, 0]), &[SOURCE]);
    network.homes[2].gateway.set_sources(network.now, group(0), &[ip([203, 0, 113, 1])]);
    assert_eq!((network.run(100), network.relay.flows()), (vec![0; 3], 0));
    assert_eq!(
        network.rejections,
        [Rejection::Stranger, Rejection::ForeignFlow, Rejection::ForeignFlow]
    );
}

#[test]
fn tunnels_are_limited_for_each_address_and_in_all_until_one_ends() {
    let mut network = Network::new(&[2, 2, 2, 3, 4]);
    (0..5).for_each(|home| network.join(home, 0));
    network.run(100);
    assert_eq!(network.rejections, [Rejection::TooManyTunnels; 2]);
    assert_eq!(network.run(100), [100, 100, 0, 100, 0]);
    network.leave(3, 0);
    network.run(5000);
    assert_eq!(network.run(100), [100, 100, 0, 0, 100]);
}

#[test]
fn flows_are_limited_for_each_tunnel_and_in_all() {
    let mut network = Network::new(&[2, 3]);
    (0..5).for_each(|number| network.join(0, number));
    network.run(10);
    assert_eq!(network.relay.flows(), 4);
    [10, 11, 12].into_iter().for_each(|number| network.join(1, number));
    network.run(10);
    assert_eq!(
        (network.relay.flows(), &network.rejections[..]),
        (6, &[Rejection::TooManyFlows; 2][..])
    );
    network.join(1, 0);
    network.run(10);
    assert_eq!(network.run(100), [100, 100]);
}

#[test]
fn an_address_cannot_join_and_leave_without_end() {
    let mut network = Network::new(&[2]);
    for number in 0..20 {
        network.join(0, number);
        network.run(1);
        network.leave(0, number);
    }
    assert_eq!(network.rejections, [Rejection::TooManyJoins; 12]);
}

#[test]
fn rates_are_limited_for_each_tunnel_and_in_all() {
    for rates in [
        Rates { tunnel_bps: 20_000_000, ..UNLIMITED },
        Rates { total_bps: 40_000_000, ..UNLIMITED },
    ] {
        let mut network = Network::new(&[2, 3]);
        (network.replicator, network.load) = (Replicator::new(rates), vec![(group(0), 1192); 5]);
        (0..2).for_each(|home| network.join(home, 0));
        network.run(1000);
        // With its headers, each packet has 10,000 bits.
        let packets: usize = network.run(1000).iter().sum();
        assert!((3950..=4050).contains(&packets), "{packets}");
    }
}
