//! Admission, keys and unicast.

use std::time::Duration;

use tidecast_sender::stats::Count;
use tidecast_sender::{CONNECTIONS_PER_IDENTITY, Limits};
use tidecast_wire::catalogue::KEY_LEAD;
use tidecast_wire::message::{MAX_FETCHES, PROMPT_REPORTS, Request};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::token::Claims;

use crate::test_shard::{TestShard, Told};
use crate::{LINE_BPS, Store, room_for};

#[test]
fn a_complaint_that_overtakes_its_hello_is_answered() {
    let mut shard = TestShard::new(room_for(1));
    shard.session_tables[0].connect(shard.edge.now, 0);
    assert_eq!(shard.say(0, Request::Stalled(Duration::from_secs(1))), []);
    let answer = shard.say(0, Request::Stalled(Duration::from_secs(6)));
    assert_eq!(answer, [Told::Refused(Refusal::Busy)]);
}

#[test]
fn a_console_that_cannot_follow_every_channel_is_offered_the_first() {
    let mut shard = TestShard::new(room_for(3));
    let title = shard.title();
    title.plan.add_sweeps(&title.layout, [LINE_BPS; 3]);
    for (console, (most, offered)) in
        [(None, 1), (Some(3), 1), (Some(4), 4)].into_iter().enumerate()
    {
        shard.transcript.max_channels = most;
        assert_eq!(shard.hello(console, &console.to_string()), Told::Offer);
        let offer = shard.transcript.offer.take().unwrap();
        assert_eq!(offer.plan.check(&offer.layout), Ok(()));
        assert_eq!(
            [offer.plan.channels.len(), offer.channel_status.open_layers.len()],
            [offered; 2]
        );
    }
}

#[test]
fn a_console_that_does_not_know_runs_is_offered_no_channel_of_a_title_with_long_ones() {
    let mut shard = TestShard::new(room_for(2));
    let title = shard.title();
    title.layout = title.layout.with_run_spans(2).unwrap();
    for (console, (knows_runs, offered)) in [(None, 0), (Some(true), 1)].into_iter().enumerate() {
        shard.transcript.knows_runs = knows_runs;
        assert_eq!(shard.hello(console, &console.to_string()), Told::Offer);
        let tidecast_wire::message::Offer { plan, layout, channel_status, .. } =
            *shard.transcript.offer.take().unwrap();
        assert_eq!(plan.check(&layout), Ok(()));
        assert_eq!([plan.channels.len(), channel_status.open_layers.len()], [offered; 2]);
    }
}

#[test]
fn of_several_reasons_to_refuse_the_weightiest_is_given() {
    let mut shard = TestShard::new(room_for(0));
    assert_eq!(shard.hello(0, "a"), Told::Refused(Refusal::Overloaded));
    shard.edge.store.blocks.clear();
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
    assert_eq!(shard.say(1, Request::Join(0)), [Told::Key(1), Told::Key(2)]);
}

#[test]
fn a_new_key_comes_with_the_first_report_after_its_commit_and_only_once() {
    let mut shard = TestShard::new(room_for(1));
    shard.enrol(0);
    shard.run_until(5990);
    assert_eq!(shard.report(0, 3), []);
    assert_eq!(shard.run_until(6000), []);
    assert_eq!([shard.report(0, 3), shard.report(0, 3)], [vec![Told::Key(3)], vec![]]);
    assert_eq!(shard.run_until(20_000), []);
}

#[test]
fn a_calm_member_gets_a_new_key_in_the_second_before_its_report_is_due() {
    let mut shard = TestShard::new(room_for(1));
    shard.enrol(0);
    shard.consoles = 0;
    shard.run_until(3000);
    assert_eq!(shard.report(0, 1), []);
    assert_eq!(shard.run_until(6900), []);
    assert_eq!(shard.run_until(7700), [(0, Told::Key(3))]);
}

#[test]
fn a_member_gets_each_key_10_s_early_whenever_it_reports_and_through_an_election() {
    let due = 20_000 - KEY_LEAD.as_millis() as u64;
    for committed in [due, due + 1500, due + 3000] {
        for reported in (committed - 4990..committed).step_by(330) {
            let mut shard = TestShard::new(room_for(1));
            shard.enrol(0);
            shard.consoles = 0;
            let later = shard.edge.catalogue.epochs.split_off(2);
            shard.run_until(reported);
            assert_eq!(shard.report(0, 1), []);
            shard.run_until(committed);
            shard.edge.catalogue.epochs.extend(later);
            let next = reported + 5250;
            let mut told =
                Vec::from_iter(shard.run_until(next.min(9800)).into_iter().map(|it| it.1));
            if next <= 9800 {
                told.extend(shard.report(0, 1));
            }
            assert_eq!(told, [Told::Key(3)], "committed at {committed}, reported at {reported}");
        }
    }
}

#[test]
fn members_that_do_not_report_get_the_key_once_spread_over_seconds_and_5_s_early() {
    let mut shard = TestShard::new(room_for(20));
    (0..20).for_each(|session_id| shard.enrol(session_id));
    assert_eq!(shard.run_until(12_400), []);
    let mut told = shard.run_until(13_700);
    assert!((5..15).contains(&told.len()), "{told:?}");
    told.extend(shard.run_until(15_000));
    told.sort_by_key(|(session_id, _)| *session_id);
    assert_eq!(told, (0..20).map(|session_id| (session_id, Told::Key(3))).collect::<Vec<_>>());
}

#[test]
fn only_the_member_that_does_not_confirm_is_counted_as_late() {
    let mut shard = TestShard::new(room_for(2));
    (0..2).for_each(|session_id| shard.enrol(session_id));
    // Confirming a key before it has come counts for nothing.
    shard.say(1, Request::HasKeys(3));
    shard.run_until(19_900);
    shard.say(0, Request::HasKeys(3));
    assert_eq!(shard.edge.stats.late_keys.get(), 0);
    shard.run_until(29_000);
    assert_eq!(shard.edge.stats.late_keys.get(), 1);
}

#[test]
fn only_the_layers_that_a_member_may_use_are_sent() {
    let mut shard = TestShard::new(room_for(1));
    shard.enrol(0);
    let layers_sent = [1, 3, 2].map(|layers| {
        shard.report(0, layers);
        shard.run_until(shard.edge.now.0.as_millis() as u64 + 4000);
        shard.edge.output.groups.clear();
        shard.run_until(shard.edge.now.0.as_millis() as u64 + 1000);
        shard.edge.output.groups.len()
    });
    assert_eq!(layers_sent, [1, 3, 2]);
}

#[test]
fn the_hash_list_and_then_each_block_come_whole_however_much_is_in_memory() {
    for cached_bytes in [0, 9000, usize::MAX] {
        let mut shard = TestShard::new(room_for(1));
        shard.edge.store.cached_bytes = cached_bytes;
        shard.hello(0, "a");
        shard.say(0, Request::Fetch(vec![63, 5]));
        shard.say(0, Request::Hashes { from: 1 });
        shard.run_until(1000);
        let Store { blocks, hashes, .. } = &shard.edge.store;
        let expected = [hashes.nodes()[1..].as_flattened(), blocks[63].bytes(), blocks[5].bytes()];
        assert!(shard.transcript.data == expected.concat(), "with {cached_bytes} bytes cached");
    }
}

#[test]
fn a_console_that_asks_for_too_much_is_told_so_and_only_one_that_asks_for_nonsense_is_refused() {
    let mut shard = TestShard::new(room_for(1));
    shard.run_until(20_000);
    shard.hello(0, "eager");
    assert_eq!(shard.say(0, Request::Fetch(vec![0; MAX_FETCHES + 2])), [Told::Unavailable; 2]);
    // A stalled connection delivers its whole backlog at once.
    assert!((0..20_000).all(|_| shard.say(0, Request::Allow(1)).is_empty()));
    assert_eq!(shard.say(0, Request::Fetch(vec![64])), [Told::Refused(Refusal::Misbehaved)]);
}

#[test]
fn a_small_fetch_goes_ahead_of_a_crowd_that_fills_the_link() {
    let mut shard = TestShard::new(room_for(41));
    for session_id in 0..40 {
        shard.hello(session_id, &session_id.to_string());
        shard.say(session_id, Request::Fetch(vec![0; 100]));
    }
    shard.run_until(2000);
    shard.hello(40, "modest");
    shard.say(40, Request::Fetch(vec![0]));
    // Its block takes seven turns, and a round of the crowd takes nearly half a second.
    let turns = shard.run_until(2250).into_iter().filter(|told| *told == (40, Told::Block));
    assert_eq!(turns.count(), 7);
}

/// The unicast that two consoles get in the third second, in lines, beside half a line of channels.
fn unicast_beside_channels(prepare: impl Fn(&TestShard)) -> f64 {
    let mut shard = TestShard::new(room_for(3));
    (0..3).for_each(|session_id| shard.enrol(session_id));
    for session_id in 1..3 {
        shard.say(session_id, Request::Fetch(vec![0; 100]));
    }
    let sent = [2000, 3000].map(|until| {
        for millis in (until - 1000..=until).step_by(100) {
            prepare(&shard);
            shard.run_until(millis);
        }
        shard.edge.stats.unicast_bytes.get()
    });
    assert_eq!(shard.edge.output.groups.len(), 3);
    8.0 * (sent[1] - sent[0]) as f64 / LINE_BPS as f64
}

#[test]
fn unicast_takes_what_channels_leave_of_the_link_and_of_the_port() {
    let of_link = unicast_beside_channels(|_| {});
    assert!((0.4..0.47).contains(&of_link), "{of_link}");
    let of_port = unicast_beside_channels(|shard| shard.edge.shared.set_port_rate(1_800_000));
    assert!((0.27..0.33).contains(&of_port), "{of_port}");
    let queueing = unicast_beside_channels(|shard| shard.edge.shared.note_port_queue());
    assert!((0.2..0.26).contains(&queueing), "{queueing}");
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
    shard.say(0, Request::Fetch(vec![9; 100]));
    assert_eq!(shard.run_until(16_000), [(0, Told::Key(3))]);
    let answer = shard.say(0, Request::Stalled(Duration::from_secs(6)));
    assert_eq!(answer, [Told::Refused(Refusal::Busy)]);
    let reads = shard.edge.store.recover().into_iter().filter(|block| *block == 9).count();
    assert!((1..=5).contains(&reads), "{reads}");
    assert!(shard.run_until(16_300).contains(&(0, Told::Block)));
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
        shard.say(session_id, Request::Fetch(vec![0; 100]));
    }
    let refused = || Told::Refused(Refusal::NoQuorum);
    assert_eq!(shard.run_until(900), [(1, refused())]);
    assert_eq!(shard.hello(2, "2"), refused());
    shard.transcript.is_stale = false;
    assert!(shard.run_until(1200).contains(&(0, Told::Block)));
    shard.transcript.is_stale = true;
    assert_eq!(shard.say(0, Request::Stalled(Duration::from_secs(5))), [refused()]);
}

#[test]
fn an_edge_that_may_have_missed_a_change_sends_away_a_member_whose_blocks_have_waited() {
    let mut shard = TestShard::new(room_for(2));
    (0..2).for_each(|session_id| shard.enrol(session_id));
    shard.transcript.is_stale = true;
    // Members that get rows do not complain.
    shard.consoles = 0;
    shard.say(0, Request::Fetch(vec![0]));
    let mut told = shard.run_until(3000);
    told.retain(|(_, told)| matches!(told, Told::Refused(_)));
    assert_eq!(told, [(0, Told::Refused(Refusal::NoQuorum))]);
}

#[test]
fn session_tables_share_a_tight_unicast_budget_evenly() {
    let mut shard = TestShard::new(room_for(2));
    for session_id in 0..2 {
        shard.hello(session_id, "any");
        shard.say(session_id, Request::Fetch(vec![0; 100]));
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

#[test]
fn a_console_that_has_had_the_object_is_slowed_and_after_a_second_copy_gets_a_trickle() {
    let mut shard = TestShard::new(room_for(1));
    shard.hello(0, "endless");
    shard.say(0, Request::Fetch(vec![0; 500]));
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
fn a_console_waits_on_its_connection_through_publishing_and_rescheduling_and_then_gets_the_offer() {
    let mut shard = TestShard::new(room_for(10));
    shard.title().release_at = Some(9000);
    let titles = std::mem::take(&mut shard.edge.catalogue.titles);
    assert_eq!(shard.hello(0, "early"), Told::Wait(None));
    shard.edge.catalogue.titles = titles;
    assert_eq!(shard.run_until(60_000), [(0, Told::Wait(Some(9000)))]);
    assert_eq!(shard.say(0, Request::Join(0)), []);
    shard.title().release_at = Some(5);
    assert_eq!(shard.run_until(60_600), [(0, Told::Wait(Some(5)))]);
    assert_eq!(shard.edge.stats.waiting.get(), 1);
    shard.transcript.wall_clock = 5;
    assert_eq!(shard.run_until(61_200), [(0, Told::Offer)]);
    assert_eq!([&shard.edge.stats.waiting, &shard.edge.stats.connections].map(Count::get), [0, 1]);
}

#[test]
fn a_console_that_waits_is_still_revoked_and_leaves_room_for_those_who_can_be_served() {
    let mut shard = TestShard::new(room_for(10));
    shard.title().release_at = Some(9000);
    (0..10).for_each(|id| assert_eq!(shard.hello(id, &id.to_string()), Told::Wait(Some(9000))));
    assert_eq!(shard.edge.stats.connections.get(), 9);
    shard.revoke("3");
    assert_eq!(shard.run_until(1000), [(3, Told::Refused(Refusal::Revoked))]);
    assert_eq!([&shard.edge.stats.waiting, &shard.edge.stats.connections].map(Count::get), [8, 8]);
}

#[test]
fn consoles_that_wait_leave_a_place_at_the_smallest_edge() {
    for (places, waiting) in [(1, 0), (2, 1), (9, 8), (15, 13)] {
        let mut shard = TestShard::new(room_for(places));
        shard.title().release_at = Some(9000);
        (0..places as usize).for_each(|id| _ = shard.hello(id as _, &id.to_string()));
        assert_eq!(shard.edge.stats.connections.get(), waiting);
    }
}

#[test]
fn a_console_that_waits_is_warned_of_its_tokens_expiry_and_then_refused() {
    let mut shard = TestShard::new(room_for(10));
    shard.title().release_at = Some(9000);
    let claims = Claims { expires: 100, ..Claims::unlimited("early".parse().unwrap()) };
    shard.transcript.tokens.insert("brief", claims);
    assert_eq!(shard.hello(0, "brief"), Told::Wait(Some(9000)));
    assert_eq!(shard.run_until(1000), []);
    shard.transcript.wall_clock = 40;
    assert_eq!(shard.run_until(2000), [(0, Told::TokenExpiring)]);
    shard.transcript.wall_clock = 100;
    assert_eq!(shard.run_until(3000), [(0, Told::Refused(Refusal::TokenExpired))]);
}

#[test]
fn unicast_all_but_stops_while_datagrams_are_unread_and_goes_on_at_once_afterwards() {
    let mut shard = TestShard::new(room_for(40));
    shard.session_tables[0].set_backlog(true);
    for id in 0..40 {
        shard.hello(id, &id.to_string());
        shard.say(id, Request::Fetch(vec![0; 500]));
    }
    let turns = |told: Vec<(usize, Told)>| {
        [0, 1]
            .map(|table| told.iter().filter(|it| it.0 % 2 == table && it.1 == Told::Block).count())
    };
    let [behind, calm] = turns(shard.run_until(2000));
    assert!(behind > 0 && 10 * behind < calm, "{behind} and {calm}");
    shard.session_tables[0].set_backlog(false);
    let [recovered, calm] = turns(shard.run_until(3000));
    assert!(2 * recovered > calm, "{recovered} and {calm}");
}

#[test]
fn a_lost_title_is_served_until_a_console_stalls_and_is_never_said_to_be_filling() {
    let mut shard = TestShard::new(room_for(1));
    shard.edge.stats.faults.set_lost_titles(["patch".parse().unwrap()].into());
    shard.enrol(0);
    let answer = shard.say(0, Request::Stalled(Duration::from_secs(6)));
    assert_eq!(answer, [Told::Refused(Refusal::Lost)]);
    shard.edge.store.blocks.clear();
    assert_eq!(shard.hello(0, "a"), Told::Refused(Refusal::Lost));
    assert_eq!(shard.edge.stats.snapshot().refusals_by_reason["Lost"], 2);
}

#[test]
fn a_console_that_stalls_on_an_unavailable_title_is_told_to_try_again() {
    let mut shard = TestShard::new(room_for(1));
    shard.edge.stats.faults.set_unavailable_titles(["patch".parse().unwrap()].into());
    shard.enrol(0);
    let answer = shard.say(0, Request::Stalled(Duration::from_secs(6)));
    assert_eq!(answer, [Told::Refused(Refusal::Filling)]);
}

#[test]
fn blocks_that_an_edge_could_not_read_do_not_count_as_had() {
    let mut shard = TestShard::new(room_for(1));
    shard.hello(0, "unlucky");
    let fetches = Request::Fetch(vec![0; 500]);
    let blocks = shard.edge.store.blocks.split_off(0);
    for round in 1..=4 {
        shard.say(0, fetches.clone());
        shard.run_until(round * 5000);
    }
    shard.edge.store.blocks = blocks;
    shard.say(0, fetches);
    let sent = shard.run_until(22_000).into_iter().filter(|(_, told)| *told == Told::Block);
    assert!(sent.count() > 50);
}

#[test]
fn a_few_silent_consoles_are_called_and_many_are_told_to_hold_off() {
    let told = |silent: usize| {
        let mut shard = TestShard::new(room_for(400));
        (0..400).for_each(|id| assert_eq!(shard.hello(id, &id.to_string()), Told::Offer));
        (0..400).for_each(|id| drop(shard.say(id, Request::ReportInterval(PROMPT_REPORTS))));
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
