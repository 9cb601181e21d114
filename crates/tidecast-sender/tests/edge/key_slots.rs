//! How a crowd's keys are spread over the epoch. Key 3 is in use from 20 s.

use tidecast_sender::SessionId;
use tidecast_wire::catalogue::EPOCH_LENGTH;
use tidecast_wire::message::Request;
use tidecast_wire::refusal::Refusal;

use crate::room_for;
use crate::test_shard::{TestShard, Told};

const MEMBERS: usize = 256;

/// The first `takers` take their slots.
fn crowd(takers: usize) -> TestShard {
    let mut shard = TestShard::new(room_for(MEMBERS as u64));
    shard.edge.shared.set_crowd(1);
    (0..MEMBERS).for_each(|id| shard.enrol(id));
    (0..takers).for_each(|id| drop(shard.say(id, Request::ReportInterval(EPOCH_LENGTH))));
    shard
}

/// Who gets key 3, and how many ms early.
fn leads(shard: &mut TestShard) -> Vec<(SessionId, u64)> {
    let step = |millis| {
        let keyed = shard.run_until(millis).into_iter().filter(|(_, told)| *told == Told::Key(3));
        keyed.map(move |(id, _)| (id, 20_000 - millis))
    };
    (50..20_000).step_by(50).flat_map(step).collect()
}

#[test]
fn each_member_gets_its_key_in_the_slot_that_it_was_offered_and_no_second_is_much_busier() {
    let mut shard = crowd(MEMBERS);
    let (leads, mut seconds) = (leads(&mut shard), [0; 20]);
    assert_eq!(leads.len(), MEMBERS);
    for (id, lead) in leads {
        let offered = shard.transcript.key_slots[&id].unwrap().as_millis() as u64;
        assert!(offered >= 5500 && lead.abs_diff(offered) < 100, "{lead} for {offered}");
        seconds[lead as usize / 1000] += 1;
    }
    assert!(seconds.iter().all(|keys| *keys * 100 <= MEMBERS * 13), "{seconds:?}");
}

#[test]
fn a_member_that_takes_no_slot_gets_its_key_10_s_early() {
    let mut shard = crowd(0);
    shard.run_until(5000);
    (0..MEMBERS).for_each(|id| drop(shard.report(id, 1)));
    let leads = leads(&mut shard);
    assert_eq!(leads.iter().filter(|(_, lead)| *lead >= 10_000).count(), MEMBERS);
}

#[test]
fn a_revoked_member_that_the_sweep_passes_over_gets_no_key_in_its_slot_and_is_soon_told() {
    let mut shard = crowd(MEMBERS);
    shard.run_until(8000);
    shard.consoles = 0;
    (0..MEMBERS).for_each(|id| shard.revoke(&id.to_string()));
    let told = Vec::from_iter(shard.run_until(11_000).into_iter().map(|(_, told)| told));
    assert_eq!(told, [Told::Refused(Refusal::Revoked); MEMBERS]);
}

#[test]
fn the_offer_ends_with_the_crowd() {
    let mut shard = crowd(MEMBERS);
    shard.edge.shared.set_crowd(1000);
    shard.run_until(15_000);
    assert!(shard.transcript.key_slots.values().all(Option::is_none));
}
