//! What a shard that is out of CPU keeps up. The first session table, with the even IDs, is that shard.

use std::time::Duration;

use tidecast_sender::Strain;
use tidecast_wire::message::Request;
use tidecast_wire::refusal::Refusal;

use crate::room_for;
use crate::test_shard::{TestShard, Told};

const HOLD: Told = Told::Refused(Refusal::Congested);

#[test]
fn a_waiting_console_is_told_within_10_s_of_the_release_and_keeps_its_place_until_there_is_time() {
    let mut shard = TestShard::new(room_for(10));
    shard.title().release_at = Some(5);
    (0..2).for_each(|id| assert_eq!(shard.hello(id, &id.to_string()), Told::Wait(Some(5))));
    shard.session_tables[0].set_backlog(true);
    shard.transcript.wall_clock = 5;
    assert_eq!(shard.run_until(1000), [(1, Told::Offer)]);
    assert_eq!(shard.run_until(7000), []);
    assert_eq!(shard.run_until(9000), [(0, HOLD); 2]);
    shard.session_tables[0].set_backlog(false);
    shard.session_tables[0].set_strain(Strain::Full);
    assert_eq!(shard.run_until(24_000), [(0, HOLD); 2]);
    shard.session_tables[0].set_strain(Strain::None);
    assert_eq!(shard.run_until(25_000), [(0, Told::Offer)]);
}

#[test]
fn a_waiting_console_that_is_held_off_learns_that_its_release_was_brought_forward() {
    let mut shard = TestShard::new(room_for(10));
    shard.title().release_at = Some(9000);
    shard.hello(0, "early");
    shard.session_tables[0].set_backlog(true);
    shard.title().release_at = Some(0);
    assert_eq!(shard.run_until(9000), [(0, Told::Wait(Some(0))), (0, HOLD), (0, HOLD)]);
}

#[test]
fn a_member_whose_packets_are_all_shed_keeps_its_place_and_gets_its_keys_with_its_holds() {
    let mut shard = TestShard::new(room_for(1));
    shard.enrol(0);
    shard.consoles = 0;
    shard.session_tables[0].set_strain(Strain::Swamped);
    let mut keys = 0;
    for millis in (100..120_000).step_by(100) {
        shard.session_tables[0].note_flood(shard.edge.now, 0);
        let told = shard.run_until(millis);
        keys += usize::from(matches!(told[..], [(0, HOLD), (0, Told::Key(_))]));
    }
    assert_eq!((shard.edge.stats.members.get(), keys), (1, 12));
}

#[test]
fn a_member_whose_packets_overflow_the_socket_keeps_its_place_as_in_an_outage() {
    let mut shard = TestShard::new(room_for(1));
    shard.enrol(0);
    shard.consoles = 0;
    shard.session_tables[0].set_strain(Strain::Swamped);
    for (millis, members) in [(75_000, 1), (85_000, 0)] {
        shard.run_until(millis);
        assert_eq!(shard.edge.stats.members.get(), members);
    }
}

/// How many of 500 members get the key that is in use from 20 s, if their shard has turns only at these seconds.
fn keyed_in_time(turns: &[u64]) -> usize {
    let mut shard = TestShard::new(room_for(500));
    (0..1000).step_by(2).for_each(|id| shard.enrol(id));
    shard.consoles = 0;
    shard.session_tables[0].set_strain(Strain::Swamped);
    shard.session_tables[0].set_backlog(true);
    for turn in turns {
        while shard.edge.now.0 < Duration::from_secs(*turn) {
            shard.edge.tick();
        }
        shard.tick();
    }
    shard.transcript.told.iter().filter(|(_, told)| *told == Told::Key(3)).count()
}

#[test]
fn keys_go_before_the_socket_on_a_shard_that_has_no_time_for_both() {
    assert_eq!([keyed_in_time(&[8, 16]), keyed_in_time(&[6, 12, 18])], [500; 2]);
}

#[test]
fn members_get_their_keys_on_a_shard_that_has_next_to_no_time() {
    assert_eq!(keyed_in_time(&[5, 11]), 500, "some lack the key");
}

#[test]
fn a_shard_that_has_next_to_no_time_sends_some_keys_in_time_and_the_rest_late() {
    assert!(keyed_in_time(&[5, 11]) > 0);
    assert_eq!(keyed_in_time(&[5, 11, 26]), 500);
}

#[test]
fn a_late_sweep_takes_turns_with_the_socket_and_leaves_nobody_out() {
    let mut shard = TestShard::new(room_for(1000));
    for id in (0..2000).step_by(2) {
        shard.hello(id, &id.to_string());
        shard.session_tables[0].note_flood(shard.edge.now, id);
    }
    shard.session_tables[0].set_backlog(true);
    shard.edge.now += Duration::from_secs(1);
    let held = [(); 8].map(|()| {
        shard.tick();
        shard.transcript.told.drain(..).count()
    });
    assert!(held[0] <= 256 && held.iter().sum::<usize>() == 1000, "{held:?}");
}

#[test]
fn unicast_keeps_a_share_of_a_swamped_shards_time_so_that_members_finish() {
    let turns = |messages: usize| {
        let mut shard = TestShard::new(room_for(20));
        shard.session_tables[0].set_strain(Strain::Swamped);
        for id in (0..40).step_by(2) {
            shard.hello(id, &id.to_string());
            shard.say(id, Request::Fetch(vec![0; 500]));
        }
        let step = |millis| {
            (0..messages).for_each(|_| drop(shard.say(0, Request::HasKeys(0))));
            shard.run_until(millis).into_iter().filter(|(_, told)| *told == Told::Block)
        };
        (20..2000).step_by(20).flat_map(step).count()
    };
    let (starved, busy) = (turns(0), turns(200));
    assert!(starved > 0 && busy > 4 * starved, "{starved} and {busy}");
}

#[test]
fn acknowledgements_that_a_swamped_shard_leaves_unread_jam_no_link() {
    let jams = |strain| {
        let mut shard = TestShard::new(room_for(20));
        (0..20).for_each(|id| shard.enrol(id));
        shard.session_tables.iter_mut().for_each(|table| table.set_strain(strain));
        shard.transcript.is_deaf = true;
        shard.run_until(3000);
        shard.transcript.statuses.values().any(|status| status.jammed)
    };
    assert_eq!([Strain::None, Strain::Swamped].map(jams), [true, false]);
}

#[test]
fn acknowledgements_that_a_full_shard_has_missed_jam_no_link_once_it_has_time_again() {
    let mut shard = TestShard::new(room_for(20));
    (0..20).for_each(|id| shard.enrol(id));
    shard.transcript.is_deaf = true;
    let jams = [(Strain::Full, 3000), (Strain::None, 14_000), (Strain::None, 18_000)].map(|step| {
        shard.session_tables.iter_mut().for_each(|table| table.set_strain(step.0));
        shard.run_until(step.1);
        shard.transcript.statuses.values().any(|status| status.jammed)
    });
    assert_eq!(jams, [false, false, true]);
}

#[test]
fn a_calm_member_of_a_crowd_is_held_off_only_if_its_packets_are_shed_again_and_again() {
    let mut shard = TestShard::new(room_for(1));
    shard.edge.shared.set_crowd(0);
    shard.enrol(0);
    shard.session_tables[0].set_strain(Strain::Swamped);
    shard.consoles = 0;
    shard.run_until(3000);
    shard.report(0, 1);
    assert!(!shard.run_until(6000).contains(&(0, HOLD)), "its report was read");
    let holds = [7, 8, 9, 12, 13, 14].map(|second| {
        shard.session_tables[0].note_flood(shard.edge.now, 0);
        shard.run_until(1000 * second).contains(&(0, HOLD))
    });
    assert_eq!(holds, [false, false, true, false, false, true]);
}

/// What a console is told when it asks to join at a shard that is out of CPU.
fn answer_to_a_join() -> Vec<Told> {
    let mut shard = TestShard::new(room_for(10));
    assert_eq!(shard.hello(0, "0"), Told::Offer);
    assert!(!shard.session_tables[0].refuses_all());
    shard.session_tables[0].set_strain(Strain::Full);
    assert!(shard.session_tables[0].refuses_all());
    shard.say(0, Request::Join(0))
}

#[test]
fn an_edge_that_is_out_of_cpu_refuses_joins_no_later_than_newcomers() {
    assert_eq!(answer_to_a_join(), [Told::JoinRefused], "it was let join");
}

#[test]
fn it_still_lets_its_own_members_join_and_those_of_another_edge() {
    let mut shard = TestShard::new(room_for(10));
    shard.enrol(0);
    shard.hello(2, "2");
    shard.say(2, Request::Moved(Default::default()));
    shard.run_until(1000);
    shard.session_tables[0].set_strain(Strain::Full);
    assert!([0, 2].iter().all(|id| !shard.say(*id, Request::Join(0)).contains(&Told::JoinRefused)));
    assert_eq!(shard.edge.stats.members.get(), 2);
}

#[test]
fn a_crowd_that_left_unheard_during_an_overload_is_not_kept_as_in_an_outage() {
    let places_taken = |strain| {
        let mut shard = TestShard::new(room_for(40));
        (0..80).step_by(2).for_each(|id| shard.enrol(id));
        shard.consoles = 0;
        shard.session_tables[0].set_strain(strain);
        shard.run_until(20_000);
        shard.session_tables[0].set_strain(Strain::None);
        shard.run_until(31_000);
        shard.edge.stats.connections.get()
    };
    assert_eq!([Strain::Swamped, Strain::None].map(places_taken), [0, 40]);
}
