use serde_json::json;

use super::*;

/// A fleet of edges that serve, with `adjust` applied to each one's report.
pub fn serving(count: u16, adjust: impl Fn(u16, &mut EdgeReport)) -> Status {
    let edges = (0..count).map(|id| {
        let voters = Vec::from_iter(0..count);
        let others = Vec::from_iter((0..count).filter(|other| *other != id));
        let fleet = json!({
            "edge": id, "term": 1, "voters": voters, "votes": true, "joining": [],
            "reachable": others, "caught_up": true, "current": true,
            "applied": 10, "confirmed": 10, "is_settled": true, "vital_sites": [],
            "only_votes": false, "vouches": true, "archive": { "generation": 0, "random": 0 },
        });
        let report = json!({
            "health": "serving", "faults": {}, "titles_lacking": 0, "version": "",
            "fleet": fleet, "store": {}, "stats": {},
        });
        let mut report = serde_json::from_value(report).unwrap();
        adjust(id, &mut report);
        let address = ([192, 0, 2, 1], id).into();
        EdgeStatus { id: EdgeId(id), address, report: Some(report), error: None }
    });
    summarise(edges.collect(), Vec::new())
}

#[test]
fn an_edge_is_spare_only_if_a_majority_is_in_touch_without_it() {
    let with_a_cut =
        |edges| serving(edges, |id, it| it.fleet.reachable.retain(|other| (id, other.0) != (1, 2)));
    let lack = with_a_cut(3).lack_of_spare().unwrap();
    assert!(lack.ends_with("edges 1 and 2 both serve, but can't reach each other"), "{lack}");
    assert!(!with_a_cut(3).ready && with_a_cut(4).ready && serving(2, |_, _| {}).ready);
}

#[test]
fn an_edge_that_is_down_counts_though_it_has_lost_its_vote() {
    let is_ready = |running| {
        let sites = Vec::from_iter((0..=running).map(|id| (EdgeId(id), None)));
        serving(running, |_, report| report.fleet.sites.clone_from(&sites)).ready
    };
    assert_eq!([1, 2, 3].map(is_ready), [false, false, true]);
}

#[test]
fn an_edge_that_waits_to_gain_or_lose_its_vote_counts_toward_serving() {
    for (edges, last) in [(4, Health::CatchingUp), (3, Health::NoQuorum)] {
        let mut status = serving(edges, |id, it| {
            it.fleet.voter_sets =
                [edges - 1, edges].map(|all| (0..all).map(EdgeId).collect()).into();
            it.health = if id == edges - 1 { last } else { Health::Serving };
        });
        status.edges[1].report = None;
        assert!(summarise(status.edges, Vec::new()).can_serve);
    }
}

#[test]
fn a_majority_that_only_votes_can_serve_nobody() {
    let with = |last| serving(3, |id, it| it.health = if id < 2 { Health::Voting } else { last });
    assert!(with(Health::Serving).can_serve && !with(Health::Stalled).can_serve);
}

#[test]
fn an_edge_with_a_longer_log_that_no_majority_confirms_does_not_speak_for_the_fleet() {
    let status = serving(3, |id, EdgeReport { health, fleet, .. }| {
        if id == 2 {
            (*health, fleet.current, fleet.applied) = (Health::NoQuorum, false, 99);
            fleet.voters = vec![EdgeId(2)];
        }
    });
    assert_eq!((status.can_serve, status.voters.len()), (true, 3));
}

#[test]
fn the_operator_is_warned_of_the_edges_at_which_consoles_queue() {
    assert_eq!(serving(3, |_, _| {}).warnings, [""; 0]);
    let [warning] = &serving(3, |id, it| it.stats.queued = 7 * u64::from(id)).warnings[..] else {
        panic!("it has no warning, or several");
    };
    assert!(warning.contains(": 7 at edge 1, 14 at edge 2."), "{warning}");
}
