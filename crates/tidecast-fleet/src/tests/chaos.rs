//! Faults drawn from a seed, while titles are being published.
//!
//! `TIDECAST_FLEET_SEEDS=0..50 cargo test -p tidecast-fleet chaos` runs more seeds. A seed decides the
//! faults, and not how the threads interleave.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidecast_wire::catalogue::{EPOCH_LEAD, Epoch};
use tokio::time::{Instant, sleep, timeout};

use super::cluster::Cluster;

#[tokio::test]
async fn nothing_confirmed_is_lost() {
    let seeds = std::env::var("TIDECAST_FLEET_SEEDS").unwrap_or("0..1".into());
    let (first, end) = seeds.split_once("..").expect("seeds are given as FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        run(StdRng::seed_from_u64(seed)).await;
    }
}

async fn run(mut rng: StdRng) {
    let edges = rng.random_range(3..=7);
    let mut cluster = Cluster::start(edges).await;
    let mut backup = cluster.back_up();
    let mut epochs = BTreeMap::new();
    for _ in 0..3 {
        for _ in 0..4 {
            let count = if rng.random_bool(0.2) { edges } else { rng.random_range(1..=edges / 2) };
            let hit: Vec<_> =
                cluster.all().choose_multiple(&mut rng, count.into()).copied().collect();
            let span = Duration::from_millis(rng.random_range(0..1800));
            let fault = rng.random_range(0..6);
            println!("fault {fault} on {hit:?} for {span:?}");
            let mut pauses = Vec::new();
            match fault {
                0 => cluster.isolate(&hit),
                1 => cluster.cut(&hit, &cluster.all_but(&hit)),
                2 => {
                    for edge in &hit {
                        pauses.push(cluster.pause(*edge).await);
                    }
                }
                _ => cluster.kill(hit.clone()).await,
            }
            work(&mut cluster, span, &mut epochs).await;
            match fault {
                4 => cluster.restore(&hit, &backup),
                5 => cluster.wipe(&hit),
                _ => {}
            }
            if fault > 2 {
                cluster.run(hit).await;
            }
            if rng.random() {
                cluster.heal();
            }
        }
        cluster.heal();
        cluster.settle().await;
        if rng.random() {
            backup = cluster.back_up();
        }
    }
}

/// Publishes through each edge in turn, and checks that they agree on every epoch.
async fn work(cluster: &mut Cluster, span: Duration, epochs: &mut BTreeMap<u64, Epoch>) {
    let end = Instant::now() + span;
    for edge in cluster.up().into_iter().cycle().take_while(|_| Instant::now() < end) {
        timeout(Duration::from_millis(100), cluster.publish(edge)).await.ok();
        let now = cluster.edge(edge).fleet_time(tidecast_net::now());
        for epoch in &cluster.catalogue(edge).epochs {
            assert_eq!(epochs.entry(epoch.sequence).or_insert_with(|| epoch.clone()), epoch);
            let margin = Duration::from_millis(100);
            assert!(
                now.is_none_or(|now| epoch.start - now <= EPOCH_LEAD + margin),
                "an epoch came early"
            );
        }
        sleep(Duration::from_millis(2)).await;
    }
}
