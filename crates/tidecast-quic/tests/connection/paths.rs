//! A console's address changes while the edge's timers run. In a debug build, quinn asserts that a
//! probe timer ends only on a path that has packets in flight.

use std::time::Duration;

use tidecast_wire::message::{Notice, Request};

use crate::lost_packets::{busy, half_connected};

#[test]
fn an_edge_follows_a_console_that_moves_as_a_probe_timer_ends_or_never_confirms_the_move() {
    for (millis, has_lost_packet) in (0..500).step_by(20).flat_map(|it| [(it, false), (it, true)]) {
        let (mut console, mut edge, mut now) = half_connected(Duration::from_millis(20));
        for _ in 0..100 {
            now += Duration::from_millis(10);
            edge.take::<Request>(now, console.send(now)).unwrap();
            console.take::<Notice>(now, edge.send(now)).unwrap();
        }
        if has_lost_packet {
            edge.tell(busy());
            edge.send(now);
        }
        now += Duration::from_millis(millis);
        edge.peer.set_port(9);
        console.tell(Request::Join(0));
        assert_eq!(edge.take::<Request>(now, console.send(now)).unwrap(), [Request::Join(0)]);
        let mut addresses = Vec::new();
        for _ in 0..2000 {
            edge.send(now);
            addresses.push(edge.connection.as_ref().unwrap().remote_address());
            now += Duration::from_millis(10);
        }
        addresses.dedup();
        assert_eq!(addresses, [edge.peer, crate::ADDRESS]);
    }
}
