//! What a home's router tells each tunnel of the others.

use std::net::IpAddr;

use tidecast_amt::membership::decode_report;
use tidecast_amt::message::Message;
use tidecast_amt::{Change, Flow, Housemates, Tunnel};

use crate::network::{SOURCE, group};

#[test]
fn each_tunnel_is_told_the_others_groups_when_they_change() {
    let mut housemates = Housemates::default();
    let mut change = |port, change: fn(Flow) -> Change, number| {
        let tunnel =
            Tunnel { gateway: ([192, 168, 1, 2], port).into(), relay: [192, 168, 1, 1].into() };
        housemates.apply(tunnel, change(Flow { group: group(number), source: SOURCE }));
        Vec::from_iter(
            housemates.take_news().iter().map(|(to, news)| (to.gateway.port(), groups(news))),
        )
    };
    assert_eq!(change(1, Change::Subscribe, 5), []);
    assert_eq!(change(2, Change::Subscribe, 0), [(1, vec![group(0)]), (2, vec![group(5)])]);
    assert_eq!(change(2, Change::Subscribe, 5), [(1, vec![group(0), group(5)])]);
    assert_eq!(change(1, Change::Unsubscribe, 5), [(2, vec![])]);
}

fn groups(news: &[u8]) -> Vec<IpAddr> {
    let Ok(Message::Housemates(report)) = Message::decode(news) else { panic!("{news:?}") };
    decode_report(report).unwrap().iter().map(|record| record.group).collect()
}
