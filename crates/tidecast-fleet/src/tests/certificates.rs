//! Certificates that are revoked while their connections are open, or while an edge is cut off.

use std::fs;
use std::time::Duration;

use tidecast_trust::{CERTIFICATE_LIFE, Certificate, Role};
use tidecast_wire::ids::EdgeId;

use super::cluster::{Cluster, until};
use crate::{Edit, Error, Service, admin_connect};

/// Revokes a certificate, and tells only these edges.
fn revoke(cluster: &Cluster, certificate: &Certificate, told: &[u16]) {
    cluster.dir.revoke(std::slice::from_ref(&certificate.serial)).unwrap();
    let lists = cluster.dir.revocations().unwrap().to_pem();
    told.iter().for_each(|edge| cluster.edge(*edge).learn_revocations(&lists));
}

#[tokio::test]
async fn revoking_every_edges_old_certificate_ends_no_connection_that_is_in_use() {
    let cluster = Cluster::start(3).await;
    let old = [0, 1, 2].map(|edge| cluster.edge(edge).credentials().certificate());
    for edge in 0..3 {
        let new = cluster.dir.renew(Role::Edge(EdgeId(edge)), CERTIFICATE_LIFE).unwrap();
        cluster.edge(edge).install_certificate(new).await.unwrap();
    }
    // This syncs files, which must not hold up the relays while the connections are watched.
    cluster.dir.revoke(&old.map(|certificate| certificate.serial)).unwrap();
    let lists = cluster.dir.revocations().unwrap().to_pem();
    cluster.settle().await;
    let in_use = [0, 1, 2].map(|edge| cluster.edge(edge).node.mesh.control_connections()).concat();
    (0..3).for_each(|edge| cluster.edge(edge).learn_revocations(&lists));
    assert_eq!(in_use.len(), 6);
    for edge in 0..3 {
        let admin = cluster.dir.admin_certificate().unwrap();
        cluster.edge(edge).confirm_caller(&admin).await.unwrap();
    }
    assert!(in_use.iter().all(|connection| connection.close_reason().is_none()));
}

#[tokio::test]
async fn an_admins_open_stream_ends_at_an_edge_that_hears_only_from_its_peers() {
    let mut cluster = Cluster::start(3).await;
    let connection = admin_connect(&cluster.dir, EdgeId(2)).await.unwrap();
    let (_send, mut receive) = connection.open(Service::Admin).await.unwrap();
    let (caller, _, _their_send, _their_receive) = cluster.inbox(2).streams.recv().await.unwrap();
    revoke(&cluster, &caller, &[0]);
    assert!(receive.read_to_end(0).await.is_err());
    assert_eq!(
        connection.why_shut_out().unwrap().to_string(),
        "the certificate of admin is revoked"
    );
}

#[tokio::test]
async fn a_revoked_edges_open_streams_end_both_ways_and_it_learns_no_later_change() {
    let mut cluster = Cluster::start(3).await;
    let (_a, mut from_it) = cluster.edge(0).open(EdgeId(1), Service::Objects).await.unwrap();
    let _its_end = cluster.inbox(1).streams.recv().await.unwrap();
    let (_b, mut to_it) = cluster.edge(1).open(EdgeId(0), Service::Objects).await.unwrap();
    let (caller, _, _send, _receive) = cluster.inbox(0).streams.recv().await.unwrap();
    revoke(&cluster, &caller, &[0, 2]);
    assert!(from_it.read_to_end(0).await.is_err() && to_it.read_to_end(0).await.is_err());
    cluster.settle_among(&[0, 2]).await;
    let title = cluster.publish(0).await.unwrap();
    until("its lease ends", || cluster.edge(1).status().epoch.is_none()).await;
    assert!(!cluster.catalogue(1).titles.contains_key(&title));
}

#[tokio::test]
async fn a_revoked_edge_takes_no_later_change_from_the_archive_even_if_it_was_down() {
    let mut cluster = Cluster::start(3).await;
    let certificate = cluster.edge(1).credentials().certificate();
    cluster.stop([1]).await;
    cluster.settle_among(&[0, 2]).await;
    revoke(&cluster, &certificate, &[0, 2]);
    fs::remove_file(cluster.dir.path().join("edge-1/revoked.crl")).unwrap();
    let lists = cluster.dir.revocations().unwrap().to_pem();
    cluster.edit(0, Edit::RevokeCertificates(lists)).await.unwrap();
    let title = cluster.publish(0).await.unwrap();
    cluster.isolate(&[1]);
    cluster.run([1]).await;
    let knows_title = || cluster.edge(1).committed().catalogue.titles.contains_key(&title);
    let has_stopped =
        || cluster.edge(1).status().archive_fault.is_some_and(|it| it.contains("is revoked"));
    until("it has read the archive", || has_stopped() || knows_title()).await;
    assert!(!knows_title());
}

#[tokio::test]
async fn an_edge_that_was_cut_off_does_nothing_for_an_admin_who_was_revoked_meanwhile() {
    let cluster = Cluster::start(3).await;
    let admin = cluster.dir.admin_certificate().unwrap();
    cluster.edge(2).confirm_caller(&admin).await.unwrap();
    cluster.isolate(&[2]);
    revoke(&cluster, &admin, &[0, 1]);
    let edge = cluster.edge(2);
    assert!(matches!(edge.confirm_caller(&admin).await, Err(Error::NoQuorum)));

    cluster.heal();
    assert!(matches!(edge.confirm_caller(&admin).await, Err(Error::ShutOut(_))));
}

#[tokio::test]
async fn a_revocation_outlasts_the_loss_of_every_disk() {
    let mut cluster = Cluster::start(3).await;
    let admin = cluster.dir.admin_certificate().unwrap();
    revoke(&cluster, &admin, &[]);
    let lists = cluster.dir.revocations().unwrap().to_pem();
    cluster.edit(0, Edit::RevokeCertificates(lists)).await.unwrap();
    cluster.kill(0..3).await;
    cluster.wipe(&[0, 1, 2]);
    (0..3).for_each(|it| {
        fs::remove_file(cluster.dir.path().join(format!("edge-{it}/revoked.crl"))).unwrap()
    });
    cluster.run(0..3).await;
    assert!(matches!(cluster.edge(0).confirm_caller(&admin).await, Err(Error::ShutOut(_))));
}

#[tokio::test]
async fn a_revocation_outlasts_a_restart_of_the_only_edge_that_knows_it() {
    let mut cluster = Cluster::start(1).await;
    let admin = cluster.dir.admin_certificate().unwrap();
    revoke(&cluster, &admin, &[0]);
    until("it is stored", || !cluster.edge(0).credentials().stored_revocations().is_empty()).await;
    cluster.stop([0]).await;
    fs::remove_file(cluster.dir.path().join("edge-0/revoked.crl")).unwrap();
    cluster.run([0]).await;
    assert!(matches!(cluster.edge(0).confirm_caller(&admin).await, Err(Error::ShutOut(_))));
}

#[tokio::test]
async fn an_edge_whose_clock_is_past_every_expiry_still_joins() {
    let mut cluster = Cluster::prepare(3);
    let offset = cluster.dir.path().join("offset");
    fs::write(&offset, (2 * CERTIFICATE_LIFE).as_secs().to_string()).unwrap();
    cluster.configs.get_mut(&1).unwrap().wall_clock_offset_file = Some(offset);
    cluster.run(0..3).await;
    cluster.settle().await;
    assert!(cluster.edge(1).status().clock_fault.is_some());
    cluster.edge(1).confirm_caller(&cluster.dir.admin_certificate().unwrap()).await.unwrap();
}

#[tokio::test]
async fn an_open_connection_ends_when_its_certificate_expires() {
    let cluster = Cluster::start(1).await;
    cluster.dir.renew(Role::Admin, Duration::from_secs(3)).unwrap();
    let connection = admin_connect(&cluster.dir, EdgeId(0)).await.unwrap();
    let (_send, mut receive) = connection.open(Service::Admin).await.unwrap();
    assert!(receive.read_to_end(0).await.is_err());
    assert_eq!(
        connection.why_shut_out().unwrap().to_string(),
        "the certificate of admin has expired"
    );
}

#[tokio::test]
async fn certificates_still_expire_in_a_fleet_that_shrank_to_one_edge() {
    let mut cluster = Cluster::start(2).await;
    cluster.edge(0).remove_edge(EdgeId(1)).await.unwrap();
    cluster.stop([0, 1]).await;
    cluster.run([0]).await;
    cluster.dir.renew(Role::Admin, Duration::from_secs(1)).unwrap();
    let (certificate, gatekeeper) =
        (cluster.dir.admin_certificate().unwrap(), &cluster.edge(0).node.mesh.gatekeeper);
    until("it has expired", || gatekeeper.check(&certificate).is_err()).await;
}

#[test]
fn only_an_edges_revocation_voids_key_passes() {
    let (cluster, mut state) = (Cluster::prepare(1), crate::State::default());
    let (dir, life) = (&cluster.dir, std::time::Duration::from_secs(3600));
    let studio = dir.issue_admin("studio-kestrel", &dir.path().with_extension("ci"), life).unwrap();
    let serials = [
        vec![studio.certificate().unwrap().serial, dir.cutoff("studio-kestrel").unwrap()],
        vec![dir.cutoff("edge-0").unwrap()],
        vec![dir.admin_certificate().unwrap().serial],
        vec!["ab".repeat(16).parse().unwrap()],
    ];
    let mut expelled = crate::node::Expelled::default();
    let voids = serials.map(|serials| {
        let (before, digest) = (state.expulsions(), expelled.digest(&state));
        dir.revoke(&serials).unwrap();
        state.restrict(&crate::Edit::RevokeCertificates(dir.revocations().unwrap().to_pem()));
        assert_eq!(expelled.digest(&state).revoked != digest.revoked, state.expulsions() > before);
        state.expulsions() > before
    });
    assert_eq!(voids, [false, true, false, true]);
}
