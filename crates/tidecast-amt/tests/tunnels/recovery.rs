//! Lost messages, restarts, NATs, and ends that misbehave.

use tidecast_amt::{Relay, Replicator};

use crate::network::{Network, UNLIMITED};

fn receiving() -> Network {
    let mut network = Network::new(&[2]);
    network.join(0, 0);
    network.run(100);
    network
}

#[test]
fn a_tunnel_outlasts_its_cookies_and_falls_silent_once_it_is_left() {
    let mut network = receiving();
    assert_eq!(network.run(200_000), [200_000]);
    network.leave(0, 0);
    network.run(6000);
    let sent = network.homes[0].sent;
    network.run(30_000);
    assert_eq!((network.homes[0].sent, network.homes[0].gateway.poll_timeout()), (sent, None));
    assert_eq!(network.rejections, []);
}

#[test]
fn a_lost_leave_and_a_lost_join_are_repeated() {
    let mut network = receiving();
    for (change, expected) in
        [(Network::leave as fn(&mut Network, usize, u8), 0), (Network::join, 100)]
    {
        network.is_uplink_down = true;
        change(&mut network, 0, 0);
        assert_eq!(network.run(100), [100 - expected]);
        network.is_uplink_down = false;
        network.run(120);
        assert_eq!(network.run(100), [expected]);
    }
}

#[test]
fn a_gateway_that_has_gone_gets_packets_for_thirteen_seconds_at_most() {
    let mut network = receiving();
    network.is_uplink_down = true;
    network.run(13_000);
    assert_eq!((network.run(100), network.relay.tunnels()), (vec![0], 0));
}

#[test]
fn a_restarted_relay_has_its_tunnels_back_at_the_next_report() {
    let mut network = receiving();
    network.relay = Relay::new(network.relay.policy.clone(), [8; 32]);
    network.replicator = Replicator::new(UNLIMITED);
    network.run(5000);
    assert_eq!(network.run(100), [100]);
}

#[test]
fn a_new_port_at_the_nat_moves_the_tunnel_and_ends_the_old_one() {
    let mut network = receiving();
    network.homes[0].address.set_port(5555);
    network.run(5000);
    assert_eq!((network.run(100), network.relay.tunnels()), (vec![100], 1));
}

#[test]
fn a_relay_that_ignores_leaves_is_found_out_but_lost_leaves_are_not_held_against_it() {
    for ignores_leaves in [true, false] {
        let mut network = receiving();
        (network.ignores_leaves, network.is_uplink_down) = (ignores_leaves, !ignores_leaves);
        network.leave(0, 0);
        assert_eq!(network.run(8000), [8000]);
        network.is_uplink_down = false;
        network.run(100);
        assert_eq!(network.homes[0].gateway.ignores_leaves(), ignores_leaves);
    }
}

#[test]
fn a_gateway_with_no_relay_asks_more_and_more_rarely() {
    let mut network = Network::new(&[2]);
    network.is_uplink_down = true;
    network.join(0, 0);
    network.run(60_000);
    assert!((8..=11).contains(&network.homes[0].sent), "{}", network.homes[0].sent);
}
