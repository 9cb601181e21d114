//! Which packets reach whom, and in what batches.

use std::iter;

use tidecast_amt::{Flow, Replicator, SkipNotice, Upstream};

use crate::network::{Network, SOURCE, group};

#[test]
fn each_tunnel_gets_every_packet_of_its_own_flows_once_and_in_order() {
    let mut network = Network::new(&[2, 3]);
    network.load.clear();
    [(0, 0), (0, 1), (1, 1), (1, 2)]
        .into_iter()
        .for_each(|(home, group)| network.join(home, group));
    network.run(10);
    let load = [(0, 1300), (1, 40), (1, 1300)].into_iter().chain([(2, 1300); 150]);
    let load = Vec::from_iter(load.map(|(number, size)| (group(number), size)));
    network.load = load.clone();
    network.run(21);
    let early = Vec::from_iter(network.homes.iter().map(|home| home.received.clone()));
    network.load.clear();
    network.run(4);
    assert!(network.replicator.is_idle());
    for (home, groups) in [[0, 1], [1, 2]].into_iter().enumerate() {
        let sent =
            (1u32..).zip(load.repeat(21)).filter(|(_, it)| groups.map(group).contains(&it.0));
        let mut sent = Vec::from_iter(
            sent.map(|(serial, (to, size))| (to, serial.to_be_bytes().repeat(size / 4))),
        );
        let mut received = [&early[home][..], &network.homes[home].received].concat();
        [&mut sent, &mut received].into_iter().for_each(|packets| packets.sort_by_key(|it| it.0));
        assert!(received == sent, "home {home} got {} of {}", received.len(), sent.len());
    }
}

#[test]
fn a_slow_tunnel_gets_four_ticks_of_all_its_flows_in_one_batch() {
    let mut network = Network::new(&[2]);
    network.load = vec![(group(0), 1300), (group(1), 1300), (group(2), 1300)];
    (0..3).for_each(|number| network.join(0, number));
    network.run(20);
    network.run(40);
    assert_eq!(network.batches, [(network.homes[0].address, 12); 10]);
}

#[test]
fn packets_that_waited_through_a_pause_give_way_to_one_notice() {
    let mut network = Network::new(&[2]);
    network.load = vec![(group(0), 1300)];
    network.join(0, 0);
    network.age = 2 * Replicator::OVERDUE;
    assert_eq!(network.run(40), [0]);
    network.age = Replicator::OVERDUE;
    assert_eq!(network.run(10), [0]);
    network.age = Replicator::TICK;
    network.run(20);
    let is_notice = |(_, payload): &(_, Vec<u8>)| SkipNotice::decode(payload).is_some();
    let (first, rest) = network.homes[0].received.split_first().unwrap();
    assert!(is_notice(first) && rest.len() > 15 && !rest.iter().any(is_notice));
}

#[test]
fn a_flow_is_joined_upstream_for_its_first_tunnel_and_left_with_its_last() {
    let mut network = Network::new(&[2, 3]);
    let upstream =
        |it: &mut Network| Vec::from_iter(iter::from_fn(|| it.replicator.poll_upstream()));
    let flow = Flow { group: group(0), source: SOURCE };
    (0..2).for_each(|home| network.join(home, 0));
    network.run(20);
    assert_eq!(upstream(&mut network), [Upstream::Join(flow)]);
    network.leave(0, 0);
    assert_eq!((network.run(20), upstream(&mut network)), (vec![0, 20], vec![]));
    network.leave(1, 0);
    assert_eq!(
        (network.run(20), upstream(&mut network)),
        (vec![0, 0], vec![Upstream::Leave(flow)])
    );
    assert_eq!((network.relay.tunnels(), network.relay.flows()), (0, 0));
}
