//! Edges that have served, and now only vote.

use serde_json::json;
use tidecast_testing::in_private_network;

use crate::harness::{Workdir, wait_for};

#[test]
fn a_copy_on_an_edge_that_only_votes_is_not_counted() {
    in_private_network(|| {
        let work = Workdir::new();
        work.run("init --dir fleet --backbone 1Gbit --interface lo 127.0.0.2 127.0.0.3 127.0.0.4");
        let start = |edge| work.start(&format!("edge --config fleet/edge-{edge}/edge.toml"));
        let _edges = [0, 1, 2].map(start);
        work.run("status --fleet fleet --wait 60s");
        work.publish("game", 1000);
        let holders = || work.status()["titles"][0]["held_by"].clone();
        wait_for("every copy", || holders() == json!([0, 1, 2]));
        let demote = "add-edge --fleet fleet 127.0.0.2 --voter";
        wait_for("an edge to spare", || work.start(demote).end().success());
        wait_for("that copy to be left out", || {
            let status = work.status();
            status["edges"][0]["report"]["health"] == "voting"
                && status["titles"][0]["held_by"] == json!([1, 2])
        });
    });
}
