//! Seeds pass when the nodes keep every rule, and the checks notice when they break any one.

use tidecast_fleet::node::Rule;
use tidecast_fleet_sim::{Breach, Tally, run};

/// Each planted breach must show within so many seeds.
const SEEDS: u64 = 4000;

#[test]
fn the_first_seeds_break_no_promise() {
    let mut all = Tally::default();
    (0..200)
        .for_each(|seed| all += run(seed, None).unwrap_or_else(|it| panic!("seed {seed}: {it}")));
    assert!(all.confirmed > 1000 && all.unconfirmed > 100 && all.seeded > 0, "{all:?}");
}

#[test]
fn a_seed_always_gives_the_same_run() {
    (0..20).for_each(|seed| assert_eq!(run(seed, None), run(seed, None)));
}

macro_rules! planted {
    ($($name:ident: $rule:ident => $breach:pat,)*) => {$(
        #[test]
        fn $name() {
            let is_caught = |seed: &u64| matches!(run(*seed, Some(Rule::$rule)), Err($breach));
            let seed = (0..SEEDS).find(is_caught).expect("no seed shows the breach");
            println!("{} is caught by seed {seed}", stringify!($rule));
            assert!(run(seed, None).is_ok(), "seed {seed} fails with the rule kept too");
        }
    )*};
}

planted! {
    confirming_before_archiving_loses_a_change: ArchiveBeforeConfirming => Breach::SecondHistory(..),
    a_ban_that_is_only_in_memory_is_lost: SyncBeforeInForce => Breach::LostBan(..),
    a_grant_that_does_not_wait_is_seen: GrantsWait => Breach::EarlyGrant(..),
    an_unguarded_old_command_lifts_a_ban: GuardEdits => Breach::LostBan(..),
    a_group_with_no_seats_for_the_absent_outlives_its_end: ListEverySeat => Breach::LostChange(..) | Breach::LostBan(..),
    changing_voters_in_one_step_leaves_two_groups: JointVoters => Breach::LostChange(..) | Breach::LostBan(..),
    a_start_from_the_archive_alone_loses_a_ban: ConsultCopies => Breach::LostBan(..) | Breach::SecondHistory(..),
    an_edge_that_keeps_a_losing_tail_never_rejoins: DropLosingTail => Breach::Stuck(_),
    giving_up_a_start_loses_confirmed_entries: StopAtConflict => Breach::SecondHistory(..),
    leaving_at_every_cut_ends_a_good_group: StayIfRevivable => Breach::NeedlessStart | Breach::Stuck(_),
    a_clone_that_never_looks_serves_on: WatchNextSlot => Breach::LostChange(..),
    a_deposed_leader_dissolves_a_good_group: ReadBeforeDissolving => Breach::NeedlessStart,
    groups_that_reserve_nothing_repeat_epochs: ReserveEpochs => Breach::RepeatedEpoch(..),
    idle_clones_with_no_marks_repeat_epochs: MarkEpochs => Breach::RepeatedEpoch(..),
    members_that_outlast_a_rollback_serve_an_old_history: RetireAfterJump => Breach::LostChange(..) | Breach::LostBan(..),
    an_old_archive_confirms_a_second_history: RefuseOldArchive => Breach::SecondHistory(..),
    a_group_that_does_not_wait_reports_a_lockout_early: WaitForStragglers => Breach::LateLockout(..),
    a_sender_that_trusts_its_stopped_clock_uses_an_old_key: CheckTime => Breach::OldKey(..),
}
