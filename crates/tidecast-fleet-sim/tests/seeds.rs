//! Seeds pass when the nodes keep every rule, and the checks notice when they break one.
//! The rules that seeds seldom reach are broken in `faults/`.

use tidecast_fleet::feed;
use tidecast_fleet::node::Rule;
use tidecast_fleet_sim::Breach::*;
use tidecast_fleet_sim::Fault::*;
use tidecast_fleet_sim::{Kind, Mix, Tally, run, run_breaking_feed};

/// Each planted breach must show within so many seeds.
const SEEDS: u64 = 1500;

#[test]
fn the_first_seeds_break_no_promise() {
    let mut all = Tally::default();
    (0..200).for_each(|seed| {
        all += run(seed, &Mix::of(seed), None).unwrap_or_else(|it| panic!("seed {seed}: {it}"))
    });
    assert!(
        all.confirmed > 1000 && all.unconfirmed > 100 && all.seeded > 0 && all.modelled > 1000,
        "{all:?}"
    );
    assert!(all.raised > 5, "{all:?}");
    assert!(all.fed > 2000 && all.feed_reads > 4000, "{all:?}");
    assert!(all.resumed > 500 && all.studios > 50 && all.products > 50, "{all:?}");
}

#[test]
fn a_fleet_that_returns_after_its_clone_shares_no_epoch_number_with_it() {
    let seed = 9_900_087_921;
    run(seed, &Mix::of(seed), None).unwrap();
}

#[test]
fn a_seed_always_gives_the_same_run() {
    (0..20).for_each(|seed| {
        assert_eq!(run(seed, &Mix::of(seed), None), run(seed, &Mix::of(seed), None))
    });
}

/// The search starts at the seed that last showed it.
#[track_caller]
fn the_feed_loses_an_update(rule: feed::Rule, mix: Mix, first: u64) {
    let is_caught = |seed: &u64| matches!(run_breaking_feed(*seed, &mix, rule), Err(LostFeed(_)));
    let seed = (first..first + 2 * SEEDS).find(is_caught).expect("no seed shows the breach");
    println!("{rule:?} is caught by seed {seed}");
    assert_eq!(run(seed, &mix, None).err(), None, "seed {seed}, with the rule kept");
}

#[test]
fn a_feed_whose_versions_ignore_terms_loses_an_update() {
    let mix = Mix { kind: Kind::Crashes, edges: 3, faults: [Crash, Partition].into() };
    the_feed_loses_an_update(feed::Rule::OrderByTerm, mix, 870);
}

#[test]
fn a_feed_that_goes_by_arrival_loses_an_update() {
    let mix = Mix { kind: Kind::Crashes, edges: 3, faults: [Pause].into() };
    the_feed_loses_an_update(feed::Rule::OrderByCommand, mix, 0);
}

/// Each line has a rule to break, the kind of run, its edges and faults, and the breach that must then be found.
/// A slow search names the seed that last showed it, and starts there.
macro_rules! planted {
    ($($name:ident: $rule:ident, $kind:ident, $edges:literal, $faults:expr $(, from $first:literal)? => $breach:pat,)*) => {$(
        #[test]
        fn $name() {
            let mix = Mix { kind: Kind::$kind, edges: $edges, faults: $faults.into() };
            let is_caught = |seed: &u64| matches!(run(*seed, &mix, Some(Rule::$rule)), Err($breach));
            let mut seeds = (0..SEEDS).cycle()$(.skip($first))?.take(SEEDS as usize);
            let seed = seeds.find(is_caught).expect("no seed shows the breach");
            println!("{} is caught by seed {seed}", stringify!($rule));
            assert_eq!(run(seed, &mix, None).err(), None, "seed {seed}, with the rule kept");
        }
    )*};
}

planted! {
    confirming_before_archiving_loses_a_change:
        ArchiveBeforeConfirming, HarmedDisks, 3, [ArchiveDown, EmptyDisks] => SecondHistory(..),
    a_ban_that_is_only_in_memory_is_lost:
        SyncBeforeInForce, Crashes, 1, [ArchiveDown, ArchiveDown, FailingDisks, FailingDisks, PowerCut] => LostBan(..),
    a_grant_that_does_not_wait_is_seen:
        GrantsWait, Crashes, 3, [ArchiveDown] => EarlyGrant(..),
    a_build_that_is_changed_without_its_parts_is_seen:
        WholeBuilds, Crashes, 3, [ArchiveDown] => NoOrder(_),
    an_unguarded_old_command_lifts_a_ban:
        GuardEdits, Crashes, 3, [Pause] => LostBan(..),
    a_start_from_the_archive_alone_loses_a_change:
        ConsultCopies, HarmedArchive, 3, [Crash, PowerCut, OldArchive], from 380 => LostBan(..) | SecondHistory(..),
    a_founder_that_asks_only_the_edges_of_its_history_loses_a_change:
        ConsultLaterEdges, HarmedBoth, 1, [AddEdge, EmptyDisks, EmptyDisks, OldArchive, OldArchive, OldArchive, OldArchive],
            from 342 => SecondHistory(..),
    a_fleet_that_needs_a_command_after_a_plain_rollback_is_seen:
        RefillArchive, HarmedArchive, 3, [PowerCut, OldArchive] => Stuck(_),
    a_founder_that_ignores_the_one_copy_in_reach_loses_a_change:
        ConsultCopies, HarmedBoth, 3, [Crash, Pause, ArchiveDown, OldDisks, OldArchive] => SecondHistory(..),
    former_voters_that_ignore_the_one_copy_in_reach_lose_a_change:
        ConsultCopies, HarmedBoth, 1, [AddEdge, Crash, OldDisks, OldDisks, OldArchive, OldArchive] => SecondHistory(..),
    an_edge_of_a_growing_fleet_that_trusts_its_own_time_keeps_a_key:
        CheckTime, Crashes, 2, [AddEdge, StoppedClocks, Shatter] => OldKey(..),
    an_edge_that_keeps_a_losing_tail_never_rejoins:
        DropLosingTail, Crashes, 3, [Crash, FailingDisks, PowerCut] => Stuck(_),
    leaving_at_every_cut_ends_a_good_group:
        StayIfRevivable, Gentle, 3, [Shatter, ArchiveDown] => NeedlessStart | Stuck(_),
    a_clone_that_never_looks_serves_on:
        WatchNextSlot, Clones, 3, [CloneFleet] => LostChange(..),
    a_deposed_leader_dissolves_a_good_group:
        ReadBeforeDissolving, Gentle, 3, [Partition] => NeedlessStart,
    groups_that_reserve_nothing_repeat_epochs:
        ReserveEpochs, HarmedArchive, 3, [PowerCut, OldArchive] => RepeatedEpoch(..),
    a_ban_that_returns_at_once_is_missed_by_a_clone:
        OutlastClones, Clones, 3, [CloneFleet] => LostBan(..),
    an_edge_that_takes_one_reading_is_misled_by_a_leader_that_wakes:
        ReadTwice, Crashes, 3, [Suspend, Suspend, Crash] => OldKey(..),
    going_on_without_the_folders_entries_loses_a_ban:
        TakeOffers, HarmedDisks, 3, [LostSite] => LostBan(..),
    a_format_that_rises_at_once_strands_an_edge:
        WaitForEveryReader, Crashes, 3, [Upgrade] => EarlyFormat(_),
    members_that_outlast_a_rollback_serve_an_old_history:
        RetireAfterJump, HarmedDisks, 3, [Rollback, ArchiveDown] => LostChange(..) | LostBan(..),
}
