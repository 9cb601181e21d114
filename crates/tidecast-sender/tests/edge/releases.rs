//! A release or a move waits until the edge has asked a majority whether it still stands.

use tidecast_wire::catalogue::{Branch, Move};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::token::Claims;

use crate::test_shard::{TestShard, Told};
use crate::{Edge, room_for, title_name};

const DUE: u64 = 5;

/// An edge whose clock has reached a release's time, and which last asked a majority just before that.
fn just_due() -> TestShard {
    let mut edge = Edge::numbered(0, 1, 2, room_for(10));
    edge.tick();
    let mut shard = TestShard::of(edge);
    (shard.transcript.wall_clock, shard.transcript.last_read) = (DUE, Some(DUE - 1));
    shard
}

/// The branch `live` is due to move from the second title to the first, which is out already.
fn with_move_due() -> TestShard {
    let mut shard = just_due();
    let branch = Branch::new(vec![title_name(1)], Some(Move { build: title_name(0), at: DUE }));
    shard.edge.catalogue.branches.insert("live".parse().unwrap(), branch);
    shard
}

#[test]
fn a_title_is_neither_offered_nor_refused_between_its_time_and_the_next_quorum_read() {
    let mut shard = just_due();
    shard.title().release_at = Some(DUE);
    shard.transcript.wall_clock = DUE - 1;
    assert_eq!(shard.hello(0, "waits"), Told::Wait(Some(1)));
    shard.transcript.wall_clock = DUE;
    assert_eq!(shard.ask_for(title_name(0), 1, "arrives"), []);
    assert_eq!(shard.hello_for(1, 2, "wants-another"), Told::Offer);
    assert_eq!(shard.run_until(1500), []);
    shard.transcript.last_read = Some(DUE);
    let mut told = shard.run_until(2100);
    told.sort_by_key(|(session_id, _)| *session_id);
    assert_eq!(told, [(0, Told::Offer), (1, Told::Offer)]);
}

#[test]
fn an_edge_that_is_cut_off_just_before_a_release_sends_its_consoles_elsewhere() {
    let mut shard = just_due();
    shard.title().release_at = Some(DUE);
    assert_eq!(shard.ask_for(title_name(0), 0, "player"), []);
    shard.transcript.is_stale = true;
    assert_eq!(shard.run_until(600), [(0, Told::Refused(Refusal::NoQuorum))]);
}

#[test]
fn a_console_gets_the_old_build_if_the_read_shows_that_the_move_was_called_off() {
    let mut shard = with_move_due();
    assert_eq!(shard.ask_for("live".parse().unwrap(), 0, "player"), []);
    shard.set_live(title_name(1).as_str());
    shard.transcript.last_read = Some(DUE);
    assert_eq!(shard.run_until(600), [(0, Told::Offer)]);
    let downloads =
        |title| shard.edge.stats.downloads(shard.edge.catalogue.titles[&title_name(title)].id());
    assert_eq!([0, 1].map(downloads), [0, 1]);
}

#[test]
fn a_token_for_a_branch_does_not_cover_a_build_by_a_move_that_was_called_off() {
    let mut shard = with_move_due();
    let claims = Claims::unlimited("player".parse().unwrap());
    shard.transcript.tokens.insert("token", Claims { titles: Some(vec!["live".into()]), ..claims });
    assert_eq!(shard.ask_for(title_name(0), 0, "token"), []);
    shard.set_live(title_name(1).as_str());
    shard.transcript.last_read = Some(DUE);
    assert_eq!(shard.run_until(600), [(0, Told::Refused(Refusal::NotEntitled))]);
}
