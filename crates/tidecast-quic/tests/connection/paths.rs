//! Tunnels, and a console's address that changes while the edge's timers run. In a debug build, quinn
//! asserts that a probe timer ends only on a path that has packets in flight.

use std::net::{Ipv6Addr, SocketAddrV6};
use std::time::Duration;

use tidecast_wire::message::{Notice, Request, ToConsole};
use tidecast_wire::time::Time;

use crate::lost_packets::{busy, half_connected};
use crate::{End, Flight, dialled};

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

/// Each lot of packets is handed over at once, as when TCP has had to repeat the first of them.
#[test]
fn a_tunnel_of_60_kbits_is_kept_busy_and_never_holds_5_s_of_data() {
    let ((mut console, tls), mut now) = (dialled(), Time::default());
    let peer = SocketAddrV6::new(Ipv6Addr::LOCALHOST, 9, 1, 0).into();
    let mut edge = End { peer, ..End::edge(tls) };
    let (mut queued, mut carried, mut most) = (Vec::new(), 0, 0);
    for step in 0..6000 {
        now += Duration::from_millis(10);
        edge.take::<Request>(now, console.send(now)).unwrap();
        if step == 300 {
            let block = ToConsole::Block { block: 0, offset: 0, bytes: &[0; 3000] };
            (0..200).for_each(|_| edge.connection.as_mut().unwrap().send_data(&block));
        }
        queued.extend(edge.send(now).0);
        let bytes: usize = queued.iter().map(Vec::len).sum();
        (carried, most) = (carried + 75, most.max(bytes));
        if carried >= bytes {
            console.take::<Notice>(now, Flight(std::mem::take(&mut queued))).unwrap();
            carried = 0;
        }
    }
    let came = console.block_bytes;
    assert!(most < 5 * 7500 && came > 45 * 7500, "{most} bytes waited, and {came} came");
}
