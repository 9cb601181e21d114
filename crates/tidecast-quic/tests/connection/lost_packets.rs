//! Handshakes and urgent messages, with chosen packets lost.

use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn_proto::crypto::rustls::QuicServerConfig;
use quinn_proto::{DatagramEvent, ServerConfig};
use tidecast_quic::{Arrival, ConnectionEvent};
use tidecast_wire::message::{Notice, Request, ToConsole};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use crate::{ADDRESS, End, Flight, dialled};

const COMPLAINT: Request = Request::Stalled(Duration::from_secs(6));

pub fn busy() -> Notice {
    Notice::Refused {
        reason: Refusal::Busy,
        retry_after: Duration::ZERO,
        edges: Vec::new(),
        lacks_cpu: None,
    }
}

/// A console that has had its edge's side of the handshake after `round_trip`, that edge, and the time.
pub fn half_connected(round_trip: Duration) -> (End, End, Time) {
    let ((mut console, tls), now) = (dialled(), Time::default());
    let mut edge = End::edge(tls);
    edge.take::<Request>(now + round_trip, console.send(now)).unwrap();
    console.take::<Notice>(now + round_trip, edge.send(now + round_trip)).unwrap();
    (console, edge, now + round_trip)
}

#[test]
fn a_complaint_and_its_answer_overtake_lost_packets() {
    let (mut console, mut edge, now) = half_connected(Duration::from_millis(20));
    console.tell(Request::Join(0));
    assert_eq!(edge.take::<Request>(now, console.send(now)).unwrap(), [Request::Join(0)]);
    console.take::<Notice>(now, edge.send(now)).unwrap();

    console.tell(Request::Join(1));
    assert!(!console.send(now).0.is_empty());
    console.tell(Request::Join(2));
    console.tell(COMPLAINT);
    assert_eq!(edge.take::<Request>(now, console.send(now)).unwrap(), [COMPLAINT]);

    edge.tell(Notice::Unavailable(1));
    assert!(!edge.send(now).0.is_empty());
    edge.tell(Notice::Unavailable(2));
    edge.tell(busy());
    assert_eq!(console.take::<Notice>(now, edge.send(now)).unwrap(), [busy()]);
}

#[test]
fn a_swamped_edge_repeats_nothing_and_its_next_message_shows_what_was_lost() {
    let (mut console, mut edge, start) = half_connected(Duration::from_millis(20));
    console.tell(Request::Join(0));
    edge.take::<Request>(start, console.send(start)).unwrap();
    console.take::<Notice>(start, edge.send(start)).unwrap();

    edge.endpoint.set_swamped(true);
    edge.tell(Notice::Unavailable(1));
    assert!(!edge.send(start).0.is_empty());
    let at = |second| start + Duration::from_secs(second);
    assert!((1..20).all(|second| edge.send(at(second)).0.is_empty()));
    edge.tell(busy());
    assert_eq!(console.take::<Notice>(at(20), edge.send(at(20))).unwrap(), [busy()]);
    console.tell(COMPLAINT);
    edge.take::<Request>(at(20), console.send(at(20))).unwrap();
    assert_eq!(
        console.take::<Notice>(at(20), edge.send(at(20))).unwrap(),
        [Notice::Unavailable(1)]
    );
}

#[test]
fn a_complaint_brings_the_lost_end_of_the_handshake_with_it() {
    // After so slow a start, QUIC's own timer is nearly a second away.
    let (mut console, mut edge, now) = half_connected(Duration::from_millis(300));
    assert!(!console.send(now).0.is_empty());
    let now = now + Duration::from_millis(300);
    console.tell(COMPLAINT);
    assert_eq!(edge.take::<Request>(now, console.send(now)).unwrap(), [COMPLAINT]);
}

#[test]
fn a_datagram_that_is_no_request_is_an_error() {
    let (mut console, mut edge, now) = half_connected(Duration::from_millis(20));
    console.tell(busy());
    assert!(edge.take::<Request>(now, console.send(now)).is_err());
}

#[test]
fn a_datagram_of_an_unknown_kind_is_skipped() {
    let (mut console, mut edge, now) = half_connected(Duration::from_millis(20));
    console.connection.as_mut().unwrap().send_encoded(true, |out| out.extend([2, 63, 0]));
    console.tell(COMPLAINT);
    assert_eq!(edge.take::<Request>(now, console.send(now)).unwrap(), [COMPLAINT]);
}

#[test]
fn a_console_learns_that_its_edge_speaks_another_version() {
    let ((mut console, mut tls), now) = (dialled(), Time::default());
    tls.alpn_protocols = vec![b"tidecast/1".to_vec()];
    let config = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls).unwrap()));
    let mut edge = quinn_proto::Endpoint::new(Arc::default(), Some(config.into()), false, None);
    let (hello, mut answer) = (console.send(now).0.remove(0), Vec::new());
    let arrival = edge.handle(Instant::now(), ADDRESS, None, None, hello[..].into(), &mut answer);
    let Some(DatagramEvent::NewConnection(incoming)) = arrival else { panic!("no handshake") };
    assert!(edge.accept(incoming, Instant::now(), &mut answer, None).is_err());

    let End { mut endpoint, connection: Some(mut connection), .. } = console else {
        unreachable!()
    };
    let Arrival::ForConnection(_, event) = endpoint.handle(now, ADDRESS, &answer) else {
        panic!("the answer is not the connection's")
    };
    endpoint.deliver(&mut connection, event);
    assert!(matches!(connection.poll(), Some(ConnectionEvent::Incompatible)));
}

#[test]
fn a_console_that_acknowledges_nothing_is_deaf_and_learns_that_its_data_was_given_up() {
    for hears_reset in [true, false] {
        let (mut console, mut edge, mut now) = half_connected(Duration::from_millis(20));
        edge.take::<Request>(now, console.send(now)).unwrap();
        let block = ToConsole::Block { block: 0, offset: 0, bytes: &[0; 3000] };
        edge.connection.as_mut().unwrap().send_data(&block);
        let Flight(mut packets) = edge.send(now);
        packets.truncate(1);
        console.take::<Notice>(now, Flight(packets)).unwrap();
        let connection = edge.connection.as_mut().unwrap();
        let is_deaf =
            |seconds| connection.deafness(now).contains(&(now + Duration::from_secs(seconds)));
        assert_eq!([1, 2].map(is_deaf), [false, true]);

        connection.drop_data();
        now += Duration::from_millis(20);
        let reset = edge.send(now);
        assert!(reset.0.concat().len() < 1500, "nothing of the block is sent again");
        if hears_reset {
            console.take::<Notice>(now, reset).unwrap();
        }
        edge.connection.as_mut().unwrap().send_data(&block);
        now += Duration::from_millis(20);
        console.take::<Notice>(now, edge.send(now)).unwrap();
        assert_eq!((console.data_drops, console.block_bytes), (1, 3000));
    }
}

#[test]
fn messages_of_every_kind_count_towards_a_flood() {
    let mut known = Vec::new();
    tidecast_wire::message::ToEdge::Own(Request::Allow(1)).encode(&mut known);
    let unknown = vec![1, 0x3f];
    for message in [known, unknown] {
        let (mut console, mut edge, mut now) = half_connected(Duration::from_millis(20));
        // The edge looks only every so often, and its allowance is full at the first look.
        let (looked, mut floods) = (Time(Duration::from_secs(60)), Vec::new());
        for _ in 0..5 {
            let connection = console.connection.as_mut().unwrap();
            connection.send_encoded(false, |out| out.extend(message.repeat(10_000)));
            for _ in 0..100 {
                now += Duration::from_millis(10);
                edge.take::<Request>(now, console.send(now)).unwrap();
                console.take::<Notice>(now, edge.send(now)).unwrap();
            }
            floods.push(edge.connection.as_mut().unwrap().is_flooding(looked));
        }
        assert_eq!(floods, [false, false, false, false, true]);
    }
}
