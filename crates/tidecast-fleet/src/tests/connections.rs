//! Datagrams, bulk streams and who may send them.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidecast_trust::Role;
use tidecast_wire::ids::EdgeId;
use tokio::time::sleep;

use super::cluster::{Cluster, until};
use crate::transport::quic::{Dialer, Kind, bind};
use crate::{Error, MAX_DATAGRAM, Service, admin_connect, rpc};

#[tokio::test]
async fn broadcasts_reach_every_other_edge_unless_they_are_stale() {
    let mut cluster = Cluster::start(3).await;
    let largest = Bytes::from(vec![7; MAX_DATAGRAM]);
    cluster.edge(1).broadcast(largest.clone());
    for edge in [0, 2] {
        assert_eq!(cluster.inbox(edge).datagrams.recv().await, Some((EdgeId(1), largest.clone())));
    }

    let pause = cluster.pause(0).await;
    cluster.edge(1).broadcast("stale".into());
    sleep(Duration::from_millis(450)).await;
    drop(pause);
    while cluster.inbox(0).datagrams.is_empty() {
        cluster.edge(1).broadcast("fresh".into());
        sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(cluster.inbox(0).datagrams.recv().await, Some((EdgeId(1), "fresh".into())));
}

#[tokio::test]
async fn bulk_streams_follow_a_peer_through_a_restart() {
    let mut cluster = Cluster::start(3).await;
    let object: Vec<u8> = (0..2_000_000u32).map(|at| (at % 251) as u8).collect();
    for _ in 0..2 {
        let (_send, mut receive) = cluster.edge(0).open(EdgeId(1), Service::Objects).await.unwrap();
        let (caller, service, mut send, _) = cluster.inbox(1).streams.recv().await.unwrap();
        assert_eq!((caller.role(), service), (Some(Role::Edge(EdgeId(0))), Service::Objects));
        let (sent, received) =
            tokio::join!(rpc::send(&mut send, &object), rpc::receive::<Vec<u8>>(&mut receive));
        assert!(sent.is_ok() && received.unwrap() == object);
        drop(send);

        cluster.kill([1]).await;
        until("edge 1 is missed", || cluster.edge(0).status().reachable == [EdgeId(2)]).await;
        assert!(matches!(
            cluster.edge(0).open(EdgeId(1), Service::Objects).await,
            Err(Error::Unreachable(_))
        ));
        cluster.run([1]).await;
        cluster.settle().await;
    }
}

#[tokio::test]
async fn redialling_backs_off_from_an_edge_that_never_answers() {
    let mut cluster = Cluster::prepare(2);
    let mute = tokio::net::UdpSocket::bind(cluster.configs[&1].peer_listen).await.unwrap();
    let began = Instant::now();
    cluster.run([0]).await;
    // A handshake's repeats have its first connection ID.
    let (mut handshakes, mut packet) = (BTreeSet::new(), [0; 2000]);
    while handshakes.len() < 8 {
        mute.recv(&mut packet).await.unwrap();
        handshakes.insert(packet[6..26].to_vec());
    }
    assert!(began.elapsed() > Duration::from_secs(5), "{:?}", began.elapsed());
}

#[tokio::test]
async fn only_the_operator_opens_admin_streams() {
    let (mut cluster, other) = (Cluster::start(2).await, Cluster::prepare(1));
    let (_send, mut receive) = cluster.edge(0).open(EdgeId(1), Service::Admin).await.unwrap();
    assert_eq!(receive.read_to_end(0).await.unwrap(), b"");

    // Another fleet's operator, pointed at this fleet's edge.
    let mut foreign = other.dir.clone();
    let mut spec = super::cluster::edge_spec();
    spec.peer_address = cluster.configs[&1].peer_listen;
    foreign.put_edge(EdgeId(1), &spec).unwrap();
    assert!(matches!(admin_connect(&foreign, EdgeId(1)).await, Err(Error::Connection(_))));
    assert!(cluster.inbox(1).streams.is_empty());

    let _stream =
        admin_connect(&cluster.dir, EdgeId(1)).await.unwrap().open(Service::Admin).await.unwrap();
    let (caller, service, ..) = cluster.inbox(1).streams.recv().await.unwrap();
    assert_eq!((caller.role(), service), (Some(Role::Admin), Service::Admin));
}

#[tokio::test]
async fn a_bad_message_gets_an_error_that_names_the_cause() {
    let mut cluster = Cluster::start(1).await;
    let connection = admin_connect(&cluster.dir, EdgeId(0)).await.unwrap();
    let cases: [(&[u8], &str); 4] = [
        (&[255; 4], "and the limit is"),
        (&[0, 0, 0, 9, 1], "broke off"),
        (&[0, 0], "broke off"),
        (&[0, 0, 0, 1, 9], "malformed"),
    ];
    for (bytes, cause) in cases {
        connection.open(Service::Admin).await.unwrap().0.write_all(bytes).await.unwrap();
        let (.., mut receive) = cluster.inbox(0).streams.recv().await.unwrap();
        let error = rpc::receive::<String>(&mut receive).await.unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
}

#[tokio::test]
async fn a_peer_of_another_major_version_is_named_as_that() {
    let cluster = Cluster::prepare(2);
    let (mut tls, _) = cluster.configs[&1].peer_tls().unwrap();
    tls.alpn_protocols = vec![b"tidecast-fleet/1".to_vec()];
    let crypto = quinn::crypto::rustls::QuicServerConfig::try_from(tls).unwrap();
    let address = cluster.configs[&1].peer_listen;
    let server = quinn::ServerConfig::with_crypto(std::sync::Arc::new(crypto));
    let old = bind(address, Some(server)).unwrap();
    tokio::spawn(async move {
        while let Some(incoming) = old.accept().await {
            incoming.await.ok();
        }
    });
    let dialer = Dialer {
        endpoint: bind(cluster.configs[&0].peer_listen, None).unwrap(),
        config: Kind::Control.client(cluster.configs[&0].peer_tls().unwrap().1),
        edge: EdgeId(1),
        address,
        is_back: Default::default(),
    };
    assert!(matches!(dialer.dial().await, Err(Error::Version(EdgeId(1)))));
}
