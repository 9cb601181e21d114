//! Edges that have served, and now only vote.

use rustix::process::Signal;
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

#[test]
fn an_even_number_of_voters_outlasts_the_archive_one_edge_and_each_restart_of_the_rest() {
    in_private_network(|| {
        let work = Workdir::new();
        let hosts = "127.0.0.2 127.0.0.3 127.0.0.4 127.0.0.5";
        work.run(&format!("init --dir fleet --backbone 1Gbit --interface lo {hosts}"));
        let start = |edge| work.start(&format!("edge --config fleet/edge-{edge}/edge.toml"));
        let mut edges = [0, 1, 2, 3].map(start);
        work.run("status --fleet fleet --wait 60s");
        let object = work.publish("game", 1000);
        work.publish("old", 1000);
        std::fs::rename(work.path("fleet.archive"), work.path("away")).unwrap();
        edges[3].stop(Signal::KILL);
        let seats_three = |edge: usize| {
            let fleet = &work.status()["edges"][edge]["report"]["fleet"];
            let mut sets = fleet["voter_sets"].as_array().into_iter().flatten();
            sets.any(|set| *set == json!([0, 1, 2])) && fleet["is_settled"] == true
        };
        for (edge, running) in edges.iter_mut().enumerate().take(3) {
            wait_for("three seats", || (0..3).all(seats_three));
            // The seats change hands in two steps, and this takes a third.
            assert_eq!(work.start("withdraw --fleet fleet old").end().code(), Some(3));
            running.stop(Signal::KILL);
            *running = start(edge);
            work.wait_until_serving(edge as u16);
        }
        work.run("get --fleet fleet game -o copy --unicast-only");
        assert_eq!(work.hash("copy"), object);
    });
}
