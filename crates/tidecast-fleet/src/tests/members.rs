//! Adding, moving and removing edges.

use std::time::Duration;

use tidecast_trust::EdgeConfig;
use tidecast_wire::ids::EdgeId;
use tokio::time::sleep;

use super::cluster::{Cluster, edge_spec, name, until};
use super::contradictions::until_waiting_for;
use crate::{Error, Rejection, Service};

/// Adds an edge that only its own config and the log know of.
pub async fn add(cluster: &mut Cluster, edge: u16) {
    let (id, spec) = (EdgeId(edge), edge_spec());
    cluster.dir.put_edge(id, &spec).unwrap();
    cluster.edge(0).add_edge(spec.peer(id)).await.unwrap();
    assert_eq!(cluster.edge(0).status().joining, [id]);
    assert!(
        !cluster.catalogue(0).edges.contains_key(&id),
        "an edge that is not up yet is offered to consoles"
    );
    cluster.configs.insert(edge, EdgeConfig::load(cluster.dir.edge_config_path(id)).unwrap());
    cluster.run([edge]).await;
    cluster.settle().await;
    assert_eq!(cluster.catalogue(0).edges[&id], spec.console_address);
}

/// A fleet that edge 0 founded alone and that grew to three, with edge 0 stopped.
async fn grown_without_its_founder() -> Cluster {
    let mut cluster = Cluster::start(1).await;
    cluster.publish(0).await.unwrap();
    add(&mut cluster, 1).await;
    add(&mut cluster, 2).await;
    cluster.stop([0]).await;
    cluster
}

#[tokio::test]
async fn a_fleet_grows_from_one_edge_and_outlives_its_founders_disk() {
    let mut cluster = grown_without_its_founder().await;
    cluster.publish(2).await.unwrap();

    // Its config still lists only itself.
    cluster.wipe(&[0]);
    cluster.run([0]).await;
    cluster.settle().await;
}

#[tokio::test]
async fn a_founder_with_an_empty_disk_waits_for_a_fleet_that_is_slow_to_find_it() {
    let mut cluster = grown_without_its_founder().await;
    cluster.wipe(&[0]);
    let pauses = [cluster.pause(1).await, cluster.pause(2).await];
    cluster.run([0]).await;
    sleep(Duration::from_millis(600)).await;
    drop(pauses);
    cluster.settle().await;
}

#[tokio::test]
async fn an_id_is_added_once() {
    let cluster = Cluster::start(1).await;
    let (first, second) = (edge_spec().peer(EdgeId(1)), edge_spec().peer(EdgeId(1)));
    cluster.edge(0).add_edge(first).await.unwrap();
    let taken = Rejection::EdgeTaken(first.id, first.peer_address);
    assert!(
        matches!(cluster.edge(0).add_edge(second).await, Err(Error::Rejected(r)) if r == taken)
    );
    cluster.edge(0).add_edge(first).await.unwrap();
}

#[tokio::test]
async fn a_removal_waits_for_an_edge_that_was_silent_for_a_moment() {
    let cluster = Cluster::start(3).await;
    let leader = cluster.settle().await;
    let [slow, leaving] = cluster.all_but(&[leader])[..] else { panic!("there are three edges") };
    let pause = cluster.pause(slow).await;
    until("it is missed", || !cluster.edge(leader).status().reachable.contains(&EdgeId(slow)))
        .await;
    let wake = async {
        sleep(Duration::from_millis(100)).await;
        drop(pause);
    };
    tokio::join!(cluster.edge(leader).remove_edge(EdgeId(leaving)), wake).0.unwrap();
}

#[tokio::test]
async fn a_removed_leader_is_shut_out() {
    let mut cluster = Cluster::start(3).await;
    let removed = cluster.settle().await;
    let staying = cluster.all_but(&[removed]);
    cluster.edge(removed).remove_edge(EdgeId(removed)).await.unwrap();
    cluster.settle_among(&staying).await;
    let title = cluster.publish(staying[0]).await.unwrap();
    assert_eq!(
        Vec::from_iter(cluster.catalogue(staying[0]).edges.keys().map(|edge| edge.0)),
        staying
    );
    cluster.edge(staying[1]).remove_edge(EdgeId(removed)).await.unwrap();

    cluster.edge(removed).broadcast("still here".into());
    let (_send, mut receive) =
        cluster.edge(removed).open(EdgeId(staying[0]), Service::Objects).await.unwrap();
    assert_eq!(receive.read_to_end(0).await.unwrap(), b"");
    assert!(matches!(cluster.publish(removed).await, Err(Error::NoQuorum)));
    assert!(!cluster.catalogue(removed).titles.contains_key(&title));
    let inbox = cluster.inbox(staying[0]);
    assert!(inbox.datagrams.is_empty() && inbox.streams.is_empty());

    let again = cluster.edge(staying[0]).add_edge(cluster.dir.edges()[usize::from(removed)]).await;
    assert!(matches!(again, Err(Error::Rejected(Rejection::EdgeRemoved(_)))));
}

#[tokio::test]
async fn a_removal_that_would_stop_the_fleet_is_refused() {
    let mut cluster = Cluster::start(3).await;
    cluster.stop([2]).await;
    let leader = cluster.settle().await;
    until("edge 2 is missed", || cluster.edge(leader).status().reachable.len() == 1).await;
    let needed = |result| matches!(result, Err(Error::Rejected(Rejection::NeededForQuorum(_))));
    assert!(needed(cluster.edge(0).remove_edge(EdgeId(1)).await));
    cluster.edge(0).remove_edge(EdgeId(2)).await.unwrap();
    cluster.edge(0).remove_edge(EdgeId(1)).await.unwrap();
    assert!(needed(cluster.edge(0).remove_edge(EdgeId(0)).await));
    cluster.publish(0).await.unwrap();
}

#[tokio::test]
async fn a_new_console_address_in_an_edges_config_reaches_the_catalogue() {
    let mut cluster = Cluster::start(3).await;
    let moved = edge_spec().console_address;
    cluster.stop([1]).await;
    cluster.configs.get_mut(&1).unwrap().console_address = moved;
    cluster.run([1]).await;
    until("edge 0 knows the new address", || cluster.catalogue(0).edges[&EdgeId(1)] == moved).await;
}

#[tokio::test]
async fn a_backup_from_before_most_edges_were_replaced_goes_on_at_the_operators_word() {
    restore_without_1_and_2(&[3, 4], |_| {}).await;
}

#[tokio::test]
async fn so_does_one_from_before_most_edges_were_removed() {
    restore_without_1_and_2(&[], |_| {}).await;
}

#[tokio::test]
async fn so_does_one_from_before_0_3_removed_them() {
    restore_without_1_and_2(&[], |config| config.next_edge_id = None).await;
}

async fn restore_without_1_and_2(added: &[u16], adjust: fn(&mut EdgeConfig)) {
    let mut cluster = Cluster::start(3).await;
    cluster.revoke(0, &["thief"]).await.unwrap();
    cluster.settle().await;
    let (backup, edges) = (cluster.back_up(), [&[0], added].concat());
    cluster.stop([0, 1, 2]).await;
    added.iter().for_each(|new| cluster.dir.put_edge(EdgeId(*new), &edge_spec()).unwrap());
    (1..=2).for_each(|old| cluster.dir.remove_edge(EdgeId(old)).unwrap());
    for &edge in &edges {
        let mut config = EdgeConfig::load(cluster.dir.edge_config_path(EdgeId(edge))).unwrap();
        adjust(&mut config);
        cluster.configs.insert(edge, config);
    }
    cluster.restore(&[0], &backup);
    cluster.run(edges.clone()).await;
    until_waiting_for(&cluster, 0, "continue-without 1 2").await;
    cluster.edge(0).continue_without(vec![EdgeId(1), EdgeId(2)]).await.unwrap();
    cluster.settle().await;
    for &edge in &edges {
        let (voters, catalogue) = (cluster.edge(edge).status().voters, cluster.catalogue(edge));
        assert_eq!(Vec::from_iter(voters.iter().map(|voter| voter.0)), edges);
        assert!(catalogue.held && catalogue.revoked.contains(&name("thief")));
    }
}

/// Replaces these edges with as many others, in the folder alone, and starts its edges with empty disks.
async fn start_empty_without(cluster: &mut Cluster, left: &[u16]) -> Vec<u16> {
    for &old in left {
        cluster.dir.put_edge(cluster.dir.next_edge_id(), &edge_spec()).unwrap();
        cluster.dir.remove_edge(EdgeId(old)).unwrap();
    }
    let edges = Vec::from_iter(cluster.dir.edges().iter().map(|edge| edge.id.0));
    for &edge in &edges {
        let config = EdgeConfig::load(cluster.dir.edge_config_path(EdgeId(edge))).unwrap();
        if cluster.configs.insert(edge, config).is_some() {
            cluster.wipe(&[edge]);
        }
    }
    cluster.run_unattended(edges.clone()).await;
    edges
}

#[tokio::test]
async fn the_backup_of_an_edge_that_has_left_is_found_though_it_starts_last() {
    async fn restore(gone: &[u16], order: &str) {
        let mut cluster = Cluster::start(3).await;
        cluster.revoke(0, &["thief"]).await.unwrap();
        cluster.settle().await;
        cluster.stop([0, 1, 2]).await;
        let edges = start_empty_without(&mut cluster, &[gone, &[2]].concat()).await;
        cluster.run_unattended([2]).await;
        edges.iter().for_each(|edge| cluster.edge(*edge).hear_owner(cluster.dir.roster()));
        for edge in [edges[0], 2] {
            until_waiting_for(&cluster, edge, order).await;
        }
        let gone = gone.iter().copied().map(EdgeId).collect();
        cluster.edge(edges[0]).continue_without(gone).await.unwrap();
        until("the backup's log, held", || {
            let catalogue = cluster.catalogue(edges[0]);
            catalogue.held && catalogue.revoked.contains(&name("thief"))
        })
        .await;
    }
    tokio::join!(restore(&[1], "continue-without 1"), restore(&[0, 1], "continue-without 0 1"));
}

#[tokio::test]
async fn so_is_that_of_a_fleets_only_edge() {
    restore_only_edge(|_| {}, |_| {}).await;
}

#[tokio::test]
async fn even_if_max_outage_lets_it_lead() {
    fn vouch(cluster: &mut Cluster) {
        cluster.set_max_outage(Duration::from_hours(1));
    }
    let knows_its_successor = |cluster: &mut Cluster| {
        vouch(cluster);
        cluster.configs.get_mut(&0).unwrap().peers.extend_from_slice(cluster.dir.edges());
    };
    tokio::join!(restore_only_edge(|_| {}, vouch), restore_only_edge(|_| {}, knows_its_successor));
}

#[tokio::test]
async fn or_its_config_lists_a_successor_that_has_left_too() {
    let add_and_remove = |cluster: &mut Cluster| {
        let spec = edge_spec();
        cluster.dir.put_edge(EdgeId(1), &spec).unwrap();
        cluster.dir.remove_edge(EdgeId(1)).unwrap();
        cluster.configs.get_mut(&0).unwrap().peers.push(spec.peer(EdgeId(1)));
    };
    restore_only_edge(add_and_remove, |_| {}).await;
}

/// The two adjustments come before and after its successor starts.
async fn restore_only_edge(before: fn(&mut Cluster), after: fn(&mut Cluster)) {
    let mut cluster = Cluster::start(1).await;
    cluster.revoke(0, &["thief"]).await.unwrap();
    cluster.stop([0]).await;
    cluster.reboot(&[0]);
    before(&mut cluster);
    let new = start_empty_without(&mut cluster, &[0]).await[0];
    after(&mut cluster);
    cluster.run_unattended([0]).await;
    cluster.edge(new).hear_owner(cluster.dir.roster());
    cluster.settle().await;
    assert!(cluster.catalogue(new).held && cluster.catalogue(new).revoked.contains(&name("thief")));
}

#[tokio::test]
async fn an_edge_that_has_left_and_was_never_stopped_keeps_no_fleet_from_being_founded() {
    let mut cluster = Cluster::start(3).await;
    cluster.stop([0, 1]).await;
    let edges = start_empty_without(&mut cluster, &[0, 1, 2]).await;
    cluster.call_as_owner();
    cluster.settle_among(&edges).await;
}

#[tokio::test]
async fn an_edge_whose_config_is_old_does_not_go_on_without_the_majority_that_was_added() {
    let mut cluster = grown_without_its_founder().await;
    cluster.stop([1, 2]).await;
    cluster.run([0]).await;
    until_waiting_for(&cluster, 0, "to make a majority").await;
    let order = cluster.edge(0).continue_without(vec![EdgeId(1), EdgeId(2)]).await;
    assert!(matches!(order, Err(Error::NotWaitingFor(_))));
}

#[tokio::test]
async fn a_founder_whose_clock_is_past_every_expiry_rejoins_the_fleet_that_grew() {
    let mut cluster = grown_without_its_founder().await;
    cluster.set_clocks(&[0], 2 * tidecast_trust::CERTIFICATE_LIFE.as_secs() as i64);
    cluster.run([0]).await;
    cluster.settle().await;
}
