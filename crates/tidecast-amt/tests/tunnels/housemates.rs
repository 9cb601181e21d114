//! What a home's router tells each tunnel of the earlier ones.

use std::net::IpAddr;

use tidecast_amt::membership::decode_report;
use tidecast_amt::message::Message;
use tidecast_amt::{Change, Flow, Housemates, Tunnel};

use crate::network::{SOURCE, group};

fn apply(housemates: &mut Housemates, port: u16, change: fn(Flow) -> Change, number: u8) {
    let gateway = ([192, 168, 1, 2], port).into();
    let tunnel = Tunnel { gateway, relay: [192, 168, 1, 1].into() };
    housemates.apply(tunnel, change(Flow { group: group(number), source: SOURCE }));
}

/// The port of each tunnel that is told anything, and the groups that it is told.
fn news(housemates: &mut Housemates, repeat: bool) -> Vec<(u16, Vec<IpAddr>)> {
    let read = |(to, news): (Tunnel, Vec<u8>)| {
        let Ok(Message::Housemates(report)) = Message::decode(&news) else { panic!("{news:?}") };
        (to.gateway.port(), decode_report(report).unwrap().iter().map(|it| it.group).collect())
    };
    housemates.take_news(repeat).into_iter().map(read).collect()
}

#[test]
fn each_tunnel_is_told_the_earlier_ones_groups_when_they_change() {
    let mut housemates = Housemates::default();
    let mut change = |port, change, number| {
        apply(&mut housemates, port, change, number);
        news(&mut housemates, false)
    };
    assert_eq!(change(9, Change::Subscribe, 5), []);
    assert_eq!(change(2, Change::Subscribe, 0), [(2, vec![group(5)])]);
    assert_eq!(change(2, Change::Subscribe, 5), []);
    assert_eq!(change(9, Change::Unsubscribe, 5), [(2, vec![]), (9, vec![group(0), group(5)])]);
    assert_eq!(change(9, Change::Subscribe, 1), [(9, vec![group(0), group(5)])]);
}

#[test]
fn news_is_repeated_but_only_to_a_homes_worth_of_tunnels() {
    let mut housemates = Housemates::default();
    (1..100).for_each(|port| apply(&mut housemates, port, Change::Subscribe, 5));
    let expected = Vec::from_iter((2..=16).map(|port| (port, vec![group(5)])));
    assert_eq!(news(&mut housemates, false), expected);
    assert_eq!(news(&mut housemates, false), []);
    assert_eq!(news(&mut housemates, true), expected);
}
