//! Admission, keys and unicast.

use std::time::Duration;

use tidecast_sender::{CONNECTIONS_PER_IDENTITY, Limits};
use tidecast_wire::message::{Fetch, Report, Request};
use tidecast_wire::numbering::Numbering;
use tidecast_wire::refusal::Refusal;

use crate::office::{Office, Told};
use crate::room_for;

#[test]
fn a_complaint_that_overtakes_its_hello_is_answered() {
    let mut office = Office::new(room_for(1));
    office.session_tables[0].connect(office.edge.now, 0);
    assert_eq!(office.say(0, Request::Stalled(Duration::from_secs(1))), []);
    let answer = office.say(0, Request::Stalled(Duration::from_secs(6)));
    assert_eq!(answer, [Told::Refused(Refusal::Busy)]);
}

#[test]
fn of_several_reasons_to_refuse_the_weightiest_is_given() {
    let mut office = Office::new(room_for(0));
    assert_eq!(office.hello(0, "a"), Told::Refused(Refusal::Overloaded));
    office.edge.store.0.clear();
    assert_eq!(office.hello(0, "a"), Told::Refused(Refusal::Filling));
    office.title().release_at = Some(1);
    assert_eq!(office.hello(0, "a"), Told::Refused(Refusal::NotReleased));
    office.title().withdrawn = true;
    assert_eq!(office.hello(0, "a"), Told::Refused(Refusal::Withdrawn));
    office.revoke("a");
    assert_eq!(office.hello(0, "a"), Told::Refused(Refusal::Revoked));
    assert_eq!(office.hello(0, ""), Told::Refused(Refusal::BadToken));
    // An edge with no lease passes no final judgement.
    office.edge.catalogue.epochs.clear();
    assert_eq!(office.hello(0, ""), Told::Refused(Refusal::NoQuorum));
}

#[test]
fn joins_are_refused_before_consoles_are() {
    let mut office = Office::new(Limits { members: 1, connections: 2 });
    office.enrol(0);
    assert_eq!(office.hello(1, "1"), Told::Offer);
    assert_eq!(office.say(1, Request::Join(0)), [Told::JoinRefused]);
    assert_eq!(office.hello(2, "2"), Told::Refused(Refusal::Overloaded));
    office.session_tables[0].disconnect(0);
    office.run_until(100);
    assert_eq!(office.say(1, Request::Join(0)), [Told::Key(1)]);
}

#[test]
fn the_next_key_goes_once_to_each_member_spread_over_seconds() {
    let mut office = Office::new(room_for(20));
    (0..20).for_each(|session_id| office.enrol(session_id));
    assert_eq!(office.run_until(1400), []);
    let mut told = office.run_until(3000);
    assert!((5..15).contains(&told.len()), "{told:?}");
    told.extend(office.run_until(5000));
    told.sort_by_key(|(session_id, _)| *session_id);
    assert_eq!(told, (0..20).map(|session_id| (session_id, Told::Key(2))).collect::<Vec<_>>());
}

#[test]
fn only_the_member_that_does_not_confirm_is_taken_off_before_the_switch() {
    let mut office = Office::new(room_for(2));
    (0..2).for_each(|session_id| office.enrol(session_id));
    // Confirming a key before it has come counts for nothing.
    office.say(1, Request::HasKeys(2));
    office.run_until(8000);
    office.say(0, Request::HasKeys(2));
    assert_eq!(office.run_until(9900), [(1, Told::Leave)]);
    assert_eq!(office.run_until(18_000), [(0, Told::Key(3))]);
}

#[test]
fn members_keep_their_channels_and_keys_while_most_confirmations_are_lost() {
    let mut office = Office::new(room_for(20));
    (0..20).for_each(|session_id| office.enrol(session_id));
    let told = office.run_until(29_000);
    assert!(told.iter().all(|(_, told)| matches!(told, Told::Key(_))), "{told:?}");
    assert_eq!(told.iter().filter(|(_, told)| *told == Told::Key(4)).count(), 20);
    assert_eq!(office.edge.stats.channels_sending.get(), 1);
}

#[test]
fn a_hung_disk_delays_no_key_or_refusal_and_is_asked_for_little() {
    let mut office = Office::new(room_for(1));
    office.enrol(0);
    office.edge.store.hang();
    office.say(0, Request::Allow(u64::MAX));
    office.say(0, Request::Fetch(vec![Fetch { block: 9, symbols: Vec::new() }; 100]));
    assert_eq!(office.run_until(6000), [(0, Told::Key(2))]);
    let answer = office.say(0, Request::Stalled(Duration::from_secs(6)));
    assert_eq!(answer, [Told::Refused(Refusal::Busy)]);
    let reads = office.edge.store.recover().into_iter().filter(|block| *block == 9).count();
    assert!((1..=5).contains(&reads), "{reads}");
    assert!(office.run_until(6300).contains(&(0, Told::Symbols)));
}

#[test]
fn a_revoked_member_is_refused_and_gets_no_further_key() {
    let mut office = Office::new(room_for(1));
    office.enrol(0);
    office.revoke("0");
    assert_eq!(office.run_until(2000), [(0, Told::Refused(Refusal::Revoked))]);
    assert_eq!(office.say(0, Request::Join(0)), []);
    assert_eq!(office.run_until(25_000), []);
}

#[test]
fn session_tables_share_a_tight_unicast_budget_evenly() {
    let mut office = Office::new(room_for(2));
    for session_id in 0..2 {
        office.hello(session_id, "any");
        office.say(session_id, Request::Fetch(vec![Fetch { block: 0, symbols: Vec::new() }; 100]));
    }
    let told = office.run_until(3000);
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
    let mut office = Office::new(room_for(most as u64 + 1));
    for session_id in 0..most + 3 {
        assert_eq!(office.hello(session_id, "greedy"), Told::Offer);
    }
    // It gets nothing more on a connection that it has lost, and others still find room.
    assert_eq!(office.say(0, Request::Join(0)), [Told::Refused(Refusal::Superseded)]);
    assert_eq!(office.hello(20, "modest"), Told::Offer);
    let mut told = office.run_until(1000);
    told.sort_by_key(|(session_id, _)| *session_id);
    assert_eq!(told, [1, 2].map(|session_id| (session_id, Told::Refused(Refusal::Superseded))));

    // The edge is full, yet a console that restarts gets in past its own dead connections.
    assert_eq!(office.hello(21, "late"), Told::Refused(Refusal::Overloaded));
    assert_eq!(office.hello(22, "greedy"), Told::Offer);
    office.session_tables[1].disconnect(3);
    assert_eq!(office.hello(21, "late"), Told::Refused(Refusal::Overloaded));
    office.session_tables[0].disconnect(4);
    assert_eq!(office.hello(21, "late"), Told::Offer);
}

/// Whether the edge sends parity after three connections with these identities report heavy loss.
fn sways_parity(identities: [&str; 3]) -> bool {
    let mut office = Office::new(room_for(3));
    for (session_id, identity) in identities.into_iter().enumerate() {
        office.hello(session_id, identity);
        office.say(session_id, Request::Join(0));
        office.say(session_id, Request::HasKeys(1));
    }
    office.run_until(1000);
    let slot = Numbering::slot(*office.edge.output.numbers.last().unwrap()) - 1;
    let parity = Numbering::in_slot(slot, 20);
    for session_id in 0..3 {
        let shortfalls = vec![(0, parity)];
        office.say(session_id, Request::Report(Report { shortfalls, ..Report::default() }));
    }
    office.run_until(2000);
    office.edge.output.numbers.contains(&parity)
}

#[test]
fn an_identity_has_one_say_however_many_connections_it_has() {
    assert!(sways_parity(["a", "b", "c"]));
    assert!(!sways_parity(["a", "b", "a"]));
}

#[test]
fn a_console_that_has_had_the_object_is_slowed_and_after_a_second_copy_gets_a_trickle() {
    let mut office = Office::new(room_for(1));
    office.hello(0, "endless");
    office.say(0, Request::Fetch(vec![Fetch { block: 0, symbols: Vec::new() }; 500]));
    let at_first = office.run_until(5000).len();
    office.run_until(15_000);
    let slowed = office.run_until(20_000).len();
    assert!((at_first / 5..at_first / 3).contains(&slowed), "{slowed} after {at_first}");
    office.run_until(24_000);
    let later = office.run_until(29_000).len();
    assert!((1..at_first / 20).contains(&later), "{later} after {at_first}");
}

#[test]
fn a_release_that_is_put_off_ends_its_sessions_and_their_channels() {
    let mut office = Office::new(room_for(1));
    office.enrol(0);
    office.title().release_at = Some(0);
    assert_eq!(office.run_until(1000), []);
    assert_eq!(office.edge.stats.channels_sending.get(), 1);
    office.title().release_at = Some(1);
    assert_eq!(office.run_until(4000), [(0, Told::Refused(Refusal::NotReleased))]);
    assert_eq!(office.edge.stats.channels_sending.get(), 0);
}

#[test]
fn a_lost_title_is_served_until_a_console_stalls_and_is_never_said_to_be_filling() {
    let mut office = Office::new(room_for(1));
    office.edge.stats.faults.set_lost_titles(["patch".parse().unwrap()].into());
    office.enrol(0);
    let answer = office.say(0, Request::Stalled(Duration::from_secs(6)));
    assert_eq!(answer, [Told::Refused(Refusal::Lost)]);
    office.edge.store.0.clear();
    assert_eq!(office.hello(0, "a"), Told::Refused(Refusal::Lost));
    assert_eq!(office.edge.stats.snapshot().refusals_by_reason["Lost"], 2);
}

#[test]
fn blocks_that_an_edge_could_not_read_do_not_count_as_had() {
    let mut office = Office::new(room_for(1));
    office.hello(0, "unlucky");
    let fetches = Request::Fetch(vec![Fetch { block: 0, symbols: Vec::new() }; 500]);
    let blocks = office.edge.store.0.split_off(0);
    for round in 1..=4 {
        office.say(0, fetches.clone());
        office.run_until(round * 5000);
    }
    office.edge.store.0 = blocks;
    office.say(0, fetches);
    let sent = office.run_until(22_000).into_iter().filter(|(_, told)| *told == Told::Symbols);
    assert!(sent.count() > 50);
}
