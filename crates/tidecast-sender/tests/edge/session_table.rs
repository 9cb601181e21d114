//! Admission, keys and unicast.

use std::time::Duration;

use tidecast_sender::{CONNECTIONS_PER_IDENTITY, Limits};
use tidecast_wire::message::{Fetch, Report, Request};
use tidecast_wire::numbering::Numbering;
use tidecast_wire::refusal::Refusal;

use crate::room_for;
use crate::test_shard::{TestShard, Told};

#[test]
fn a_complaint_that_overtakes_its_hello_is_answered() {
    let mut shard = TestShard::new(room_for(1));
    shard.session_tables[0].connect(shard.edge.now, 0);
    assert_eq!(shard.say(0, Request::Stalled(Duration::from_secs(1))), []);
    let answer = shard.say(0, Request::Stalled(Duration::from_secs(6)));
    assert_eq!(answer, [Told::Refused(Refusal::Busy)]);
}

#[test]
fn of_several_reasons_to_refuse_the_weightiest_is_given() {
    let mut shard = TestShard::new(room_for(0));
    assert_eq!(shard.hello(0, "a"), Told::Refused(Refusal::Overloaded));
    shard.edge.store.0.clear();
    assert_eq!(shard.hello(0, "a"), Told::Refused(Refusal::Filling));
    shard.title().release_at = Some(1);
    assert_eq!(shard.hello(0, "a"), Told::Refused(Refusal::NotReleased));
    shard.title().withdrawn = true;
    assert_eq!(shard.hello(0, "a"), Told::Refused(Refusal::Withdrawn));
    shard.revoke("a");
    assert_eq!(shard.hello(0, "a"), Told::Refused(Refusal::Revoked));
    assert_eq!(shard.hello(0, ""), Told::Refused(Refusal::BadToken));
    // An edge with no lease passes no final judgement.
    shard.edge.catalogue.epochs.clear();
    assert_eq!(shard.hello(0, ""), Told::Refused(Refusal::NoQuorum));
}

#[test]
fn joins_are_refused_before_consoles_are() {
    let mut shard = TestShard::new(Limits { members: 1, connections: 2 });
    shard.enrol(0);
    assert_eq!(shard.hello(1, "1"), Told::Offer);
    assert_eq!(shard.say(1, Request::Join(0)), [Told::JoinRefused]);
    assert_eq!(shard.hello(2, "2"), Told::Refused(Refusal::Overloaded));
    shard.session_tables[0].disconnect(0);
    shard.run_until(100);
    assert_eq!(shard.say(1, Request::Join(0)), [Told::Key(1)]);
}

#[test]
fn the_next_key_goes_once_to_each_member_spread_over_seconds() {
    let mut shard = TestShard::new(room_for(20));
    (0..20).for_each(|session_id| shard.enrol(session_id));
    assert_eq!(shard.run_until(1400), []);
    let mut told = shard.run_until(3000);
    assert!((5..15).contains(&told.len()), "{told:?}");
    told.extend(shard.run_until(5000));
    told.sort_by_key(|(session_id, _)| *session_id);
    assert_eq!(told, (0..20).map(|session_id| (session_id, Told::Key(2))).collect::<Vec<_>>());
}

#[test]
fn only_the_member_that_does_not_confirm_is_taken_off_before_the_switch() {
    let mut shard = TestShard::new(room_for(2));
    (0..2).for_each(|session_id| shard.enrol(session_id));
    // Confirming a key before it has come counts for nothing.
    shard.say(1, Request::HasKeys(2));
    shard.run_until(8000);
    shard.say(0, Request::HasKeys(2));
    assert_eq!(shard.run_until(9900), [(1, Told::Leave)]);
    assert_eq!(shard.run_until(18_000), [(0, Told::Key(3))]);
}

#[test]
fn members_keep_their_channels_and_keys_while_most_confirmations_are_lost() {
    let mut shard = TestShard::new(room_for(20));
    (0..20).for_each(|session_id| shard.enrol(session_id));
    let told = shard.run_until(29_000);
    assert!(told.iter().all(|(_, told)| matches!(told, Told::Key(_))), "{told:?}");
    assert_eq!(told.iter().filter(|(_, told)| *told == Told::Key(4)).count(), 20);
    assert_eq!(shard.edge.stats.channels_sending.get(), 1);
}

#[test]
fn a_hung_disk_delays_no_key_or_refusal_and_is_asked_for_little() {
    let mut shard = TestShard::new(room_for(1));
    shard.enrol(0);
    shard.edge.store.hang();
    shard.say(0, Request::Allow(u64::MAX));
    shard.say(0, Request::Fetch(vec![Fetch { block: 9, symbols: Vec::new() }; 100]));
    assert_eq!(shard.run_until(6000), [(0, Told::Key(2))]);
    let answer = shard.say(0, Request::Stalled(Duration::from_secs(6)));
    assert_eq!(answer, [Told::Refused(Refusal::Busy)]);
    let reads = shard.edge.store.recover().into_iter().filter(|block| *block == 9).count();
    assert!((1..=5).contains(&reads), "{reads}");
    assert!(shard.run_until(6300).contains(&(0, Told::Symbols)));
}

#[test]
fn a_revoked_member_is_refused_and_gets_no_further_key() {
    let mut shard = TestShard::new(room_for(1));
    shard.enrol(0);
    shard.revoke("0");
    assert_eq!(shard.run_until(2000), [(0, Told::Refused(Refusal::Revoked))]);
    assert_eq!(shard.say(0, Request::Join(0)), []);
    assert_eq!(shard.run_until(25_000), []);
}

#[test]
fn an_edge_that_may_have_missed_a_change_sends_no_unicast_and_keeps_only_members() {
    let mut shard = TestShard::new(room_for(3));
    shard.enrol(0);
    shard.hello(1, "1");
    shard.transcript.is_stale = true;
    for session_id in 0..2 {
        shard.say(session_id, Request::Allow(u64::MAX));
        shard.say(session_id, Request::Fetch(vec![Fetch { block: 0, symbols: Vec::new() }; 100]));
    }
    let refused = || Told::Refused(Refusal::NoQuorum);
    assert_eq!(shard.run_until(900), [(1, refused())]);
    assert_eq!(shard.hello(2, "2"), refused());
    shard.transcript.is_stale = false;
    assert!(shard.run_until(1200).contains(&(0, Told::Symbols)));
    shard.transcript.is_stale = true;
    assert_eq!(shard.say(0, Request::Stalled(Duration::from_secs(5))), [refused()]);
}

#[test]
fn session_tables_share_a_tight_unicast_budget_evenly() {
    let mut shard = TestShard::new(room_for(2));
    for session_id in 0..2 {
        shard.hello(session_id, "any");
        shard.say(session_id, Request::Fetch(vec![Fetch { block: 0, symbols: Vec::new() }; 100]));
    }
    let told = shard.run_until(3000);
    let second = told.iter().filter(|(session_id, _)| *session_id == 1).count();
    assert!(
        (0.45..0.55).contains(&(second as f64 / told.len() as f64)),
        "{second} of {}",
        told.len()
    );
}

#[test]
fn an_identity_with_all_its_connections_loses_its_oldest_at_either_session_table() {
    let most = CONNECTIONS_PER_IDENTITY;
    let mut shard = TestShard::new(room_for(most as u64 + 1));
    for session_id in 0..most + 3 {
        assert_eq!(shard.hello(session_id, "greedy"), Told::Offer);
    }
    // It gets nothing more on a connection that it has lost, and others still find room.
    assert_eq!(shard.say(0, Request::Join(0)), [Told::Refused(Refusal::Superseded)]);
    assert_eq!(shard.hello(20, "modest"), Told::Offer);
    let mut told = shard.run_until(1000);
    told.sort_by_key(|(session_id, _)| *session_id);
    assert_eq!(told, [1, 2].map(|session_id| (session_id, Told::Refused(Refusal::Superseded))));

    // The edge is full, yet a console that restarts gets in past its own dead connections.
    assert_eq!(shard.hello(21, "late"), Told::Refused(Refusal::Overloaded));
    assert_eq!(shard.hello(22, "greedy"), Told::Offer);
    shard.session_tables[1].disconnect(3);
    assert_eq!(shard.hello(21, "late"), Told::Refused(Refusal::Overloaded));
    shard.session_tables[0].disconnect(4);
    assert_eq!(shard.hello(21, "late"), Told::Offer);
}

/// Whether the edge sends parity after three connections with these identities report heavy loss.
fn sways_parity(identities: [&str; 3]) -> bool {
    let mut shard = TestShard::new(room_for(3));
    for (session_id, identity) in identities.into_iter().enumerate() {
        shard.hello(session_id, identity);
        shard.say(session_id, Request::Join(0));
        shard.say(session_id, Request::HasKeys(1));
    }
    shard.run_until(1000);
    let slot = Numbering::slot(*shard.edge.output.numbers.last().unwrap()) - 1;
    let parity = Numbering::in_slot(slot, 20);
    for session_id in 0..3 {
        let shortfalls = vec![(0, parity)];
        shard.say(session_id, Request::Report(Report { shortfalls, ..Report::default() }));
    }
    shard.run_until(2000);
    shard.edge.output.numbers.contains(&parity)
}

#[test]
fn an_identity_has_one_say_however_many_connections_it_has() {
    assert!(sways_parity(["a", "b", "c"]));
    assert!(!sways_parity(["a", "b", "a"]));
}

#[test]
fn a_console_that_has_had_the_object_is_slowed_and_after_a_second_copy_gets_a_trickle() {
    let mut shard = TestShard::new(room_for(1));
    shard.hello(0, "endless");
    shard.say(0, Request::Fetch(vec![Fetch { block: 0, symbols: Vec::new() }; 500]));
    let at_first = shard.run_until(5000).len();
    shard.run_until(15_000);
    let slowed = shard.run_until(20_000).len();
    assert!((at_first / 5..at_first / 3).contains(&slowed), "{slowed} after {at_first}");
    shard.run_until(24_000);
    let later = shard.run_until(29_000).len();
    assert!((1..at_first / 20).contains(&later), "{later} after {at_first}");
}

#[test]
fn a_release_that_is_put_off_ends_its_sessions_and_their_channels() {
    let mut shard = TestShard::new(room_for(1));
    shard.enrol(0);
    shard.title().release_at = Some(0);
    assert_eq!(shard.run_until(1000), []);
    assert_eq!(shard.edge.stats.channels_sending.get(), 1);
    shard.title().release_at = Some(1);
    assert_eq!(shard.run_until(4000), [(0, Told::Refused(Refusal::NotReleased))]);
    assert_eq!(shard.edge.stats.channels_sending.get(), 0);
}

#[test]
fn a_lost_title_is_served_until_a_console_stalls_and_is_never_said_to_be_filling() {
    let mut shard = TestShard::new(room_for(1));
    shard.edge.stats.faults.set_lost_titles(["patch".parse().unwrap()].into());
    shard.enrol(0);
    let answer = shard.say(0, Request::Stalled(Duration::from_secs(6)));
    assert_eq!(answer, [Told::Refused(Refusal::Lost)]);
    shard.edge.store.0.clear();
    assert_eq!(shard.hello(0, "a"), Told::Refused(Refusal::Lost));
    assert_eq!(shard.edge.stats.snapshot().refusals_by_reason["Lost"], 2);
}

#[test]
fn blocks_that_an_edge_could_not_read_do_not_count_as_had() {
    let mut shard = TestShard::new(room_for(1));
    shard.hello(0, "unlucky");
    let fetches = Request::Fetch(vec![Fetch { block: 0, symbols: Vec::new() }; 500]);
    let blocks = shard.edge.store.0.split_off(0);
    for round in 1..=4 {
        shard.say(0, fetches.clone());
        shard.run_until(round * 5000);
    }
    shard.edge.store.0 = blocks;
    shard.say(0, fetches);
    let sent = shard.run_until(22_000).into_iter().filter(|(_, told)| *told == Told::Symbols);
    assert!(sent.count() > 50);
}

#[test]
fn a_few_silent_consoles_are_called_and_many_are_told_to_hold_off() {
    let told = |silent: usize| {
        let mut shard = TestShard::new(room_for(400));
        (0..400).for_each(|id| assert_eq!(shard.hello(id, &id.to_string()), Told::Offer));
        shard.run_until(1500);
        shard.consoles -= silent;
        let told = shard.run_until(8000);
        [Refusal::Unheard, Refusal::Congested].map(|reason| {
            let hearers = told.iter().filter(|(_, told)| *told == Told::Refused(reason));
            hearers.map(|(id, _)| *id).collect::<std::collections::BTreeSet<_>>().len()
        })
    };
    assert_eq!(told(4), [4, 0]);
    assert_eq!(told(100)[1], 100);
    assert_eq!(told(240)[1], 400);
}
