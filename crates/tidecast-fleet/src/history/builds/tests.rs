use tidecast_wire::refusal::Refusal;
use tidecast_wire::token::{Claims, PublicKey, TokenKey};

use super::*;
use crate::history::fixture::{Fleet, NOW, SOON, TOMORROW, count_out, listing, name, part};
use crate::history::since::Since;

#[test]
fn one_entry_withdraws_or_reschedules_every_part_even_for_an_older_edge() {
    for (edit, today, tomorrow) in [
        (Edit::Withdraw(name("new")), 0, 0),
        (Edit::Reschedule(name("new"), TOMORROW), 0, 3),
        (listing(name("new"), Some(NOW)), 3, 3),
    ] {
        let mut fleet = Fleet::new();
        fleet.publish("new", &[1, 2], Some(SOON));
        fleet.edit(edit);
        let stored =
            [NOW, SOON, TOMORROW].map(|at| count_out(&fleet.committed.catalogue, "new", at));
        assert_eq!(stored, [today, today, tomorrow]);
    }
}

#[test]
fn a_part_is_held_while_its_index_is_absent_or_less_open_than_an_older_leader_left_it() {
    let mut fleet = Fleet::new();
    fleet.edit(listing(part("new", 1), None));
    fleet.store(vec![Edit::Reschedule(name("old"), SOON)]);
    assert_eq!([fleet.out("new", SOON), fleet.out("old", NOW), fleet.out("old", SOON)], [0, 0, 2]);
    fleet.store(vec![Edit::Withdraw(name("old"))]);
    assert_eq!(fleet.out("old", SOON), 0);
}

#[test]
fn a_patch_back_takes_what_has_become_of_its_build_since_the_publish_began() {
    for (ban, tomorrow) in
        [(Edit::Withdraw(name("old")), 0), (Edit::Reschedule(name("old"), TOMORROW), 3)]
    {
        let mut fleet = Fleet::new();
        fleet.seen = Some(fleet.slot);
        fleet.edit(ban);
        fleet.edit(listing(part("old", 2), None));
        let stored = [SOON, TOMORROW].map(|at| count_out(&fleet.committed.catalogue, "old", at));
        assert_eq!(stored, [0, tomorrow]);
    }
}

#[test]
fn a_withdrawal_takes_parts_that_wait_for_the_archive_or_have_no_index() {
    let mut fleet = Fleet::new();
    fleet.edit(Edit::Withdraw(name("old")));
    fleet.is_archive_down = true;
    for build in ["old", "new"] {
        fleet.edit(listing(part(build, 1), None));
        fleet.edit(Edit::Withdraw(name(build)));
    }
    assert!(fleet.committed.catalogue.titles.values().all(|title| title.withdrawn));
}

#[test]
fn neither_a_branch_nor_a_single_file_gets_parts() {
    let mut fleet = Fleet::new();
    fleet.edit(listing(name("file"), None));
    let mut refusal = |build| fleet.ask(listing(part(build, 1), None), Intent::default());
    assert_eq!(refusal("live"), Err(Rejection::IsABranch(name("live"))));
    assert!(matches!(refusal("file"), Err(Rejection::NameTaken { .. })));
}

#[test]
fn a_branch_is_not_withdrawn_though_an_interrupted_publish_once_had_its_name() {
    let mut fleet = Fleet::new();
    fleet.edit(listing(part("beta", 1), None));
    fleet.edit(Edit::Withdraw(name("beta")));
    fleet.set("beta", "old", 0);
    let refusal = fleet.ask(Edit::Withdraw(name("beta")), Intent::default());
    assert_eq!(refusal, Err(Rejection::IsABranch(name("beta"))));
}

#[test]
fn a_scheduled_move_keeps_a_rollback_that_waits_for_the_archive() {
    let mut fleet = Fleet::new();
    fleet.publish("bad", &[1], None);
    fleet.publish("new", &[1], Some(HELD));
    fleet.set("live", "bad", 0);
    fleet.is_archive_down = true;
    fleet.set("live", "old", 0);
    fleet.set("live", "new", TOMORROW);
    assert!(fleet.committed.has_rolled_back_since(&name("live"), fleet.slot - 2, NOW));
    fleet.confirm();
    assert_eq!([fleet.live(NOW), fleet.live(TOMORROW)], ["old", "new"]);
}

#[test]
fn a_launch_that_waits_for_the_archive_can_be_put_off_or_recalled() {
    for (build, at, tomorrow) in [("new", TOMORROW, 2), ("old", 0, 0)] {
        let mut fleet = Fleet::new();
        fleet.publish("new", &[1], Some(HELD));
        fleet.is_archive_down = true;
        fleet.set("live", "new", 0);
        fleet.set("live", build, at);
        fleet.confirm();
        assert_eq!(fleet.live(SOON), "old");
        assert_eq!([fleet.out("new", SOON), fleet.out("new", TOMORROW)], [0, tomorrow]);
    }
}

#[test]
fn scheduling_or_calling_off_a_move_never_lifts_an_embargo() {
    for branch in ["live", "beta"] {
        let mut fleet = Fleet::new();
        fleet.publish("new", &[1], Some(HELD));
        fleet.set("live", "new", 0);
        fleet.edit(Edit::Reschedule(name("new"), TOMORROW));
        fleet.set(branch, "new", TOMORROW);
        assert_eq!([fleet.out("new", SOON), fleet.out("new", TOMORROW)], [0, 2]);
        fleet.set(branch, "old", 0);
        assert_eq!(fleet.out("new", SOON), 0);
    }
}

#[test]
fn a_withdrawal_calls_off_every_coming_move_and_its_release() {
    let mut fleet = Fleet::new();
    fleet.publish("new", &[1], Some(HELD));
    fleet.set("live", "new", SOON);
    fleet.set("beta", "new", TOMORROW);
    fleet.is_archive_down = true;
    fleet.edit(Edit::Withdraw(name("new")));
    assert_eq!(fleet.live(SOON), "old");
    fleet.confirm();
    fleet.publish("new", &[1], None);
    assert_eq!((fleet.live(TOMORROW), fleet.out("new", TOMORROW)), ("old".into(), 0));
}

#[test]
fn a_move_that_is_called_off_holds_its_build_even_if_that_is_withdrawn() {
    let mut fleet = Fleet::new();
    fleet.publish("new", &[1], Some(HELD));
    fleet.set("live", "new", SOON);
    fleet.store(vec![Edit::Withdraw(name("new"))]);
    fleet.set("live", "old", 0);
    fleet.publish("new", &[1], None);
    assert_eq!(fleet.out("new", TOMORROW), 0);
}

#[test]
fn a_hold_takes_a_build_that_players_do_not_have_and_spares_one_that_is_out() {
    let mut fleet = Fleet::new();
    for build in ["out", "withdrawn"] {
        fleet.publish(build, &[1], None);
    }
    fleet.publish("coming", &[1], Some(SOON));
    for build in ["withdrawn", "old"] {
        fleet.set("beta", build, 0);
    }
    for build in ["old", "withdrawn"] {
        fleet.edit(Edit::Withdraw(name(build)));
    }
    fleet.is_archive_down = true;
    fleet.publish("waiting", &[1], None);
    let builds = ["out", "old", "withdrawn", "waiting", "coming"];
    builds.iter().for_each(|build| fleet.publish(build, &[1], Some(HELD)));
    fleet.confirm();
    assert_eq!(builds.map(|build| fleet.out(build, TOMORROW)), [2, 2, 0, 0, 0]);
}

#[test]
fn a_preload_stays_open_when_it_is_put_off_unless_its_keys_have_been_out() {
    for (now, open) in [(NOW, 2), (SOON, 0)] {
        let mut fleet = Fleet::new();
        fleet.publish("new", &[1, 0], Some(SOON));
        fleet.now = now;
        // The second finds it unreleased either way.
        for at in [TOMORROW + 1, TOMORROW] {
            fleet.edit(Edit::Reschedule(name("new"), at));
        }
        fleet.publish("new", &[1, 0], None);
        assert_eq!([fleet.out("new", SOON), fleet.out("new", TOMORROW)], [open, 3]);
    }
}

#[test]
fn a_preload_has_no_plain_part_whether_left_over_or_added_later() {
    let mut fleet = Fleet::new();
    fleet.edit(listing(part("new", 8), None));
    fleet.publish("new", &[1, 0], Some(HELD));
    fleet.set("beta", "new", 0);
    fleet.edit(listing(part("new", 9), None));
    let is_withdrawn = |nth| fleet.shown().titles[&part("new", nth)].withdrawn;
    assert_eq!([0, 1, 8, 9].map(is_withdrawn), [false, false, true, true]);
}

#[test]
fn before_its_move_a_branchs_token_covers_only_open_parts() {
    let mut fleet = Fleet::new();
    fleet.publish("new", &[1, 0], Some(HELD));
    fleet.set("beta", "new", 0);
    fleet.store(vec![listing(part("new", 9), Some(NOW))]);
    fleet.set("live", "new", TOMORROW);
    let claims = Claims { titles: Some(vec!["live".into()]), ..Claims::unlimited(name("den")) };
    let verdicts =
        |at| [1, 9].map(|nth| fleet.shown().check_entitled(&claims, &part("new", nth), at));
    assert_eq!(verdicts(SOON), [Ok(()), Err(Refusal::NotReleased)]);
    assert_eq!(verdicts(TOMORROW), [Ok(()), Ok(())]);
}

#[test]
fn a_token_key_that_waits_for_the_archive_does_not_make_the_last_one_spare() {
    let mut fleet = Fleet::new();
    let [old, new] = [1, 2].map(|byte| TokenKey::from(PublicKey::EdDSA(vec![byte; 32])));
    let remove = Edit::RemoveTokenKey(old.id());
    fleet.edit(Edit::AddTokenKeys(vec![old]));
    fleet.is_archive_down = true;
    fleet.edit(Edit::AddTokenKeys(vec![new]));
    assert_eq!(fleet.ask(remove.clone(), Intent::default()), Err(Rejection::LastTokenKey));
    fleet.confirm();
    fleet.edit(remove);
}

#[test]
fn a_ban_that_returns_is_dropped_only_for_an_edit_that_would_undo_it() {
    let (withdrawal, embargo) =
        (Edit::Withdraw(name("old")), Edit::Reschedule(name("old"), TOMORROW));
    for (meanwhile, returns) in [
        (Edit::Reschedule(name("old"), SOON), [true, false]),
        (listing(name("old"), None), [false, true]),
        (listing(name("old"), Some(SOON)), [false, false]),
    ] {
        let mut fleet = Fleet::new();
        let fork = fleet.slot;
        fleet.edit(meanwhile);
        let is_kept = |ban: &Edit| {
            fleet.committed.reinstate(ban.clone(), Since { slot: fork, time: None }).is_ok()
        };
        assert_eq!([&withdrawal, &embargo].map(is_kept), returns);
    }
}

#[test]
fn a_branch_that_moves_on_forgets_a_build_that_was_put_off() {
    let mut fleet = Fleet::new();
    fleet.publish("new", &[1], Some(HELD));
    fleet.publish("hotfix", &[1], Some(HELD));
    fleet.set("live", "new", SOON);
    fleet.edit(Edit::Reschedule(name("new"), TOMORROW));
    fleet.now = SOON;
    fleet.set("live", "hotfix", 0);
    assert!(fleet.shown().branches[&name("live")].builds(SOON).eq(&["old", "hotfix"].map(name)));
}

#[test]
fn a_launch_is_taken_back_though_its_build_was_published_in_the_same_outage() {
    for later in [None, Some(TOMORROW)] {
        let mut fleet = Fleet::new();
        fleet.is_archive_down = true;
        fleet.publish("new", &[1], Some(HELD));
        fleet.set("live", "new", 0);
        fleet.set("live", "old", 0);
        later.into_iter().for_each(|at| fleet.set("live", "new", at));
        fleet.confirm();
        let expected = [0, if later.is_some() { 2 } else { 0 }];
        assert_eq!([SOON, TOMORROW].map(|at| fleet.out("new", at)), expected);
    }
}

#[test]
fn a_move_that_is_called_off_or_put_off_leaves_the_embargo_that_another_branch_waits_for() {
    let embargoes = [Edit::Reschedule(name("new"), TOMORROW), listing(name("new"), Some(TOMORROW))];
    for (embargo, arrival) in embargoes.iter().flat_map(|it| [(it, 0), (it, SOON)]) {
        for (build, at, expected) in [("old", 0, TOMORROW), ("new", SOON + 1, SOON + 1)] {
            let mut fleet = Fleet::new();
            fleet.publish("new", &[1], Some(HELD));
            fleet.set("beta", "new", arrival);
            fleet.edit(embargo.clone());
            fleet.set("live", "new", SOON);
            fleet.set("live", build, at);
            assert_eq!([expected - 1, expected].map(|at| fleet.out("new", at)), [0, 2]);
        }
    }
}

#[test]
fn a_move_that_follows_an_embargo_outlasts_another_that_is_called_off() {
    let mut fleet = Fleet::new();
    fleet.publish("new", &[1], Some(HELD));
    fleet.set("beta", "new", SOON);
    fleet.edit(Edit::Reschedule(name("new"), TOMORROW));
    fleet.set("live", "new", SOON);
    fleet.set("beta", "new", SOON);
    fleet.set("live", "old", 0);
    assert_eq!([NOW, SOON].map(|at| fleet.out("new", at)), [0, 2]);
}

#[test]
fn a_move_that_was_taken_back_is_not_made_while_the_archive_has_only_the_move() {
    for at in [0, SOON] {
        let mut fleet = Fleet::new();
        fleet.publish("new", &[1], None);
        fleet.set("live", "new", at);
        (fleet.is_archive_down, fleet.now) = (true, SOON);
        fleet.set("live", "old", 0);
        assert_eq!(fleet.live(SOON), "old");
        assert!(!fleet.shown().branches[&name("live")].ever_has(&name("new")));
    }
}

#[test]
fn of_a_preload_and_a_plain_publish_that_race_for_a_name_the_later_is_refused() {
    let mut fleet = Fleet::new();
    let late = fleet.ask(listing(part("old", 0), None), Intent::default());
    assert!(matches!(late, Err(Rejection::NameTaken { .. })), "{late:?}");
    [0, 1].into_iter().for_each(|nth| fleet.edit(listing(part("new", nth), None)));
    let plain = Intent { parts: Some([part("new", 1)].into()), ..Intent::default() };
    let late = fleet.ask(listing(name("new"), None), plain);
    assert!(matches!(late, Err(Rejection::Overtaken(_))), "{late:?}");
}

#[test]
fn an_import_is_refused_a_withdrawn_build_even_if_that_never_had_an_index() {
    let mut fleet = Fleet::new();
    let import = Intent { keeps_withdrawal: true, ..Intent::default() };
    for build in ["stopped", "other"] {
        fleet.edit(listing(part(build, 1), None));
    }
    for build in ["old", "stopped"] {
        fleet.edit(Edit::Withdraw(name(build)));
        // As a later build's patch back does, this leaves no withdrawn part to go by.
        fleet.edit(listing(part(build, 1), None));
        for title in [name(build), part(build, 0)] {
            let refusal = fleet.ask(listing(title, None), import.clone()).unwrap_err();
            assert!(refusal.to_string().contains("--restore"), "{refusal}");
        }
        assert_eq!(fleet.out(build, SOON), 0);
        fleet.edit(listing(name(build), None));
        fleet.ask(listing(name(build), None), import.clone()).unwrap();
    }
    fleet.ask(listing(name("other"), None), import).unwrap();
}
