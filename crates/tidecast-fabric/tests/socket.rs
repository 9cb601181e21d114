//! A socket on the fabric, against a plain UDP socket that plays its node.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::time::Duration;

use tidecast_fabric::FabricSockets;
use tidecast_fabric::frame::{Header, Join, Kind, Party, Table};
use tidecast_net::{Attachment, Network, Socket, SocketCounters, Sockets, now};

const FABRIC: u32 = 7;
const PATIENCE: Duration = Duration::from_secs(20);

fn attach() -> (UdpSocket, Socket) {
    let node = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    node.set_read_timeout(Some(PATIENCE)).unwrap();
    let network = Network::Fabric(Attachment {
        node: node.local_addr().unwrap(),
        fabric: FABRIC,
        line: Some(0),
    });
    (node, FabricSockets.console(&network, "198.18.0.1:4433".parse().unwrap()).unwrap())
}

fn next_frame(node: &UdpSocket) -> (Header, Vec<Join>, SocketAddr) {
    let mut frame = [0; 2000];
    let (len, from) = node.recv_from(&mut frame).unwrap();
    (Header::decode(&frame, FABRIC).unwrap(), Join::decode_all(&frame[..len]).unwrap(), from)
}

fn receive_nothing(console: &mut Socket) {
    console.receive(now() + PATIENCE, &mut |packet| panic!("got {packet:?}")).unwrap();
}

#[test]
fn joins_are_repeated_until_the_node_confirms_them() {
    let (node, mut console) = attach();
    console.join("232.0.0.1:5000".parse().unwrap(), &["198.18.0.1".parse().unwrap()]).unwrap();
    receive_nothing(&mut console);
    let [hello, first, repeat] = [(); 3].map(|()| next_frame(&node));
    assert_eq!((hello.1.len(), first.1.len()), (0, 1));
    assert_eq!((repeat.0.joins_version, repeat.1), (first.0.joins_version, first.1));
}

#[test]
fn a_gap_is_the_hosts_fault_unless_the_reader_had_stalled() {
    let (node, mut console) = attach();
    let (hello, _, address) = next_frame(&node);
    let mut report_after = |sequence, age: Duration| {
        let header = Header::new(FABRIC, Kind::Packets, Party::Node(0), hello.session);
        // A frame from the future stays fresh however slowly this test runs.
        let sent = (now() + PATIENCE - age).0.as_nanos() as u64;
        let header = Header { sequence, sent, joins_version: hello.joins_version, ..header };
        node.send_to(&[&header.encode(), Table::default().as_bytes()].concat(), address).unwrap();
        receive_nothing(&mut console);
        let report = next_frame(&node).0;
        (report.overrun, report.stalled)
    };
    assert_eq!(report_after(3, Duration::ZERO), (3, 0));
    assert_eq!(report_after(10, PATIENCE + Duration::from_secs(2)), (3, 7));
    assert_eq!(
        report_after(30, Duration::ZERO),
        (3, 27),
        "the gap comes after the frames that piled up"
    );
    assert_eq!(report_after(31, Duration::ZERO), (4, 27));
}

#[test]
fn what_cannot_be_sent_or_read_is_counted() {
    let (node, mut console) = attach();
    node.send_to(b"not a frame", next_frame(&node).2).unwrap();
    receive_nothing(&mut console);
    console.send("198.18.0.1:4433".parse().unwrap(), &[0; 1473], 1473);
    assert_eq!(
        console.counters(),
        SocketCounters {
            send_failures: 1,
            last_send_error: rustix::io::Errno::MSGSIZE.raw_os_error(),
            discarded: 1
        }
    );
}
