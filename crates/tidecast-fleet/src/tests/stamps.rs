//! An edit is made once and with its mark, or not at all.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::de::IgnoredAny;
use tidecast_wire::catalogue::{Plan, Title};
use tidecast_wire::ids::ObjectId;
use tidecast_wire::receipt::ReceiptKey;
use tidecast_wire::secret::Secret;

use super::cluster::{name, title_of};
use super::log::{Log, Wish, key};
use crate::log::command::Command;
use crate::log::history::TERMS_A_SECOND;
use crate::log::snapshot;
use crate::{Advice, Edit, Fact, Lift, MAX_REVOKED, Rejection, Revocation, Seen, Subject, codec};

#[test]
fn a_refused_reschedule_leaves_the_release_time() {
    let (mut log, patch) = (Log::new(), || name("patch"));
    log.run(Wish::Publish(patch(), Some(9))).unwrap();
    log.run(Wish::Withdraw(patch())).unwrap();
    assert_eq!(log.run(Wish::Reschedule(patch(), 1)), Err(Rejection::Withdrawn(patch())));
    log.run(Wish::Publish(patch(), None)).unwrap();
    assert_eq!(log.0.catalogue.titles[&patch()].release_at, Some(9));
}

#[test]
fn the_entries_of_0_3_are_applied_as_it_applied_them() {
    let (mut log, patch) = (Log::new(), || name("patch"));
    log.run(Wish::Publish(patch(), Some(9))).unwrap();
    log.run(Wish::Withdraw(patch())).unwrap();
    log.apply(Command::Edits(vec![(Seen(3), Edit::Reschedule(patch(), 1))])).unwrap();
    assert_eq!(log.0.catalogue.titles[&patch()].release_at, Some(1));
}

#[test]
fn a_late_copy_of_a_refused_edit_is_refused_too_and_a_refusal_overtakes_nothing() {
    let mut log = Log::new();
    let publish = log.begin(Wish::Publish(name("patch"), None), 1);
    let (withdrawal, removal) =
        (log.begin(Wish::Withdraw(name("patch")), 2), log.begin(Wish::RemoveKey(0), 3));
    assert!(log.send(&withdrawal).is_err());
    assert_eq!(log.send(&removal), Err(Rejection::LastTokenKey));
    log.send(&publish).unwrap();
    log.run(Wish::AddKey(key(1, None))).unwrap();
    assert_eq!(log.send(&removal), Err(Rejection::LastTokenKey));
    assert_eq!(*log.0.marks.first().unwrap(), 1);
    assert!(!log.0.has_mark(2) && !log.0.has_mark(3));
}

#[test]
fn a_repeated_revocation_does_not_cancel_an_undo_and_a_stale_one_defeats_an_older_undo() {
    let (mut log, vip) = (Log::new(), || name("vip"));
    let (first, stale) = (log.begin(Wish::Revoke(vip()), 1), log.begin(Wish::Revoke(vip()), 2));
    log.send(&first).unwrap();
    let undo = log.begin(Wish::Unrevoke(vip()), 3);
    log.send(&stale).unwrap();
    assert!(matches!(log.send(&undo), Err(Rejection::Overtaken(_))));
    log.run(Wish::Unrevoke(vip())).unwrap();
    log.send(&first).unwrap();
    assert!(!log.0.catalogue.revoked.contains(&vip()));
}

#[test]
fn a_command_from_a_lost_history_lifts_no_ban_that_it_has_not_seen() {
    let (mut log, patch) = (Log::new(), || name("patch"));
    log.run(Wish::Publish(patch(), None)).unwrap();
    let mut restored = log.restored();
    (0..5).for_each(|_| _ = log.run(Wish::Revoke(name("thief"))));
    let slow = log.begin(Wish::Publish(patch(), None), 1);
    restored.run(Wish::Withdraw(patch())).unwrap();
    (0..9).for_each(|_| restored.edit(Edit::Resume).unwrap());
    assert!(matches!(restored.send(&slow), Err(Rejection::Overtaken(_))));
}

#[test]
fn a_confirmed_publish_takes_its_name_from_an_interrupted_one() {
    let publish =
        |object| Fact::lift(Lift::Publish(name("patch"), ObjectId([object; 32]), None), &[]);
    let mut log = Log::new().restored();
    log.take_back(vec![publish(2).unsure()], 1);
    log.take_back(vec![publish(1), publish(3)], 2);
    assert!(matches!(log.0.advice().next(), Some(Advice::Rebound { is: ObjectId([1, ..]), .. })));
    log.run(Wish::Publish(name("patch"), None)).unwrap();
}

#[test]
fn consoles_can_be_let_back_in_however_many_have_been() {
    let mut log = Log::new();
    let earlier = (0..MAX_REVOKED).map(|number| (name(&number.to_string()), 1));
    log.0.undone = earlier.collect();
    log.run(Wish::Revoke(name("typo"))).unwrap();
    let old = Command::Unrevoke(vec![Revocation { console: name("typo"), undone: 0 }]);
    assert_eq!(log.apply(old), Err(Rejection::TooManyUndone));
    log.run(Wish::Unrevoke(name("typo"))).unwrap();
    assert_eq!(log.0.revocations().count(), 0);
}

#[test]
fn no_title_is_listed_on_the_groups_of_another() {
    let publish = |title: &str| {
        let layout = title_of(1).layout;
        let plan = Plan::for_lines(&layout, 1 << 20..=1 << 24, None);
        let first_group = Some([232, 7, 0, 0].into());
        Edit::Publish(name(title), Title { plan, first_group, ..title_of(1) })
    };
    let mut log = Log::new();
    log.edit(publish("first")).unwrap();
    assert_eq!(log.edit(publish("second")), Err(Rejection::GroupsTaken(name("first"))));
    log.edit(Edit::Withdraw(name("first"))).unwrap();
    log.edit(publish("second")).unwrap();
    assert_eq!(log.edit(publish("first")), Err(Rejection::GroupsTaken(name("second"))));
    assert!(log.0.catalogue.titles[&name("first")].withdrawn);
}

#[test]
fn an_undo_that_leaves_a_console_revoked_takes_no_mark() {
    let (mut log, id) = (Log::new(), || name("player"));
    log.run(Wish::Revoke(id())).unwrap();
    let listed = log.begin(Wish::Unrevoke(id()), 1);
    log.run(Wish::Unrevoke(id())).unwrap();
    log.run(Wish::Revoke(id())).unwrap();
    // It read the revocations before those two, and the bans after them.
    let mut slow = log.begin(Wish::Unrevoke(id()), 1);
    (slow.edit, slow.stamp.seen) = (listed.edit, listed.stamp.seen);
    assert!(matches!(log.send(&slow), Err(Rejection::Overtaken(_))));
    assert!(!log.0.has_mark(1));
}

#[test]
fn the_undo_of_more_bans_than_are_told_apart_is_still_mentioned() {
    let (mut log, id) = (Log::new(), || name("player"));
    log.run(Wish::Revoke(id())).unwrap();
    let mut restored = log.restored();
    let mut record = Vec::from_iter((0..40).flat_map(|_| log.run(Wish::Revoke(id())).unwrap()));
    record.extend(log.run(Wish::Unrevoke(id())).unwrap());
    restored.take_back(record, usize::MAX);
    let advice = Advice::Check { lift: Lift::Unrevoke(id()), release_at: None };
    assert_eq!(Vec::from_iter(restored.0.advice()), [advice]);
}

#[test]
fn a_lost_key_is_advised_with_the_settings_that_it_was_given_last() {
    let (backup, mut record) = (Log::new(), Vec::new());
    for prefix in ["r", "red-", "red-2"] {
        let mut log = backup.restored();
        log.take_back(record.clone(), usize::MAX);
        record.extend(log.run(Wish::AddKey(key(1, Some(prefix)))).unwrap());
        let mut log = backup.restored();
        log.take_back(record.clone(), usize::MAX);
        let lift = Lift::AddTokenKey(key(1, None).id(), Some(key(1, Some(prefix)).into()));
        assert_eq!(Vec::from_iter(log.0.advice()), [Advice::Redo { lift, release_at: None }]);
    }
}

#[test]
fn a_key_that_0_3_removed_is_among_the_subjects_of_bans() {
    let (mut log, stolen) = (Log::new(), key(0, None).id());
    let edits = [Edit::AddTokenKeys(vec![key(1, None)]), Edit::RemoveTokenKey(stolen)];
    log.apply(Command::Edits(edits.map(|edit| (Seen(1), edit)).into())).unwrap();
    assert!(log.0.subjects().contains(&crate::Subject::TokenKey(stolen)));
}

#[test]
fn a_title_that_a_lost_publish_may_have_brought_back_is_in_doubt_until_it_is_withdrawn_again() {
    for backup_has_withdrawal in [true, false] {
        let (mut log, patch) = (Log::new(), || name("patch"));
        log.run(Wish::Publish(patch(), None)).unwrap();
        let mut restored = log.restored();
        let withdrawal = log.run(Wish::Withdraw(patch())).unwrap();
        assert_eq!(log.0.objects_in_doubt().count(), 0);
        if backup_has_withdrawal {
            restored = log.restored();
        } else {
            restored.take_back(withdrawal, usize::MAX);
            assert_eq!(restored.0.objects_in_doubt().count(), 0);
            restored.take_back(log.run(Wish::Publish(patch(), None)).unwrap(), usize::MAX);
        }
        restored.edit(Edit::Resume).unwrap();
        let mut restarted = Log(snapshot::decode(&snapshot::encode(&restored.0)).unwrap());
        assert!(restarted.0.catalogue.titles[&patch()].withdrawn);
        assert!(restarted.0.objects_in_doubt().eq([title_of(1).layout.object()]));
        restarted.run(Wish::Withdraw(patch())).unwrap();
        assert_eq!(restarted.0.objects_in_doubt().count(), 0);
    }
}

#[test]
fn a_log_that_goes_back_to_before_a_resume_is_held_once_by_a_later_receipt() {
    for makes_a_change in [true, false] {
        let mut before = Log::new();
        before.apply(Command::SeedReceiptKey(ReceiptKey(Secret::new([7; 32])))).unwrap();
        before.run(Wish::Revoke(name("cheat"))).unwrap();
        let mut later = before.clone();
        for _ in 0..3 {
            later = later.restored();
            later.edit(Edit::Resume).unwrap();
        }
        makes_a_change.then(|| later.run(Wish::Revoke(name("thief"))).unwrap());
        let receipt = later.0.catalogue.receipt.unwrap();
        let is_held_by_it = |log: &mut Log| {
            log.apply(Command::HoldForReceipt(receipt)).unwrap();
            log.0.catalogue.held
        };
        assert!(!is_held_by_it(&mut later) && is_held_by_it(&mut before));
        before.edit(Edit::Resume).unwrap();
        assert!(!is_held_by_it(&mut before));
    }
}

#[test]
fn a_second_restore_from_one_backup_voids_the_receipts_that_followed_the_first() {
    let mut backup = Log::new();
    backup.apply(Command::SeedReceiptKey(ReceiptKey(Secret::new([7; 32])))).unwrap();
    let [mut first, mut second] = [10, 20].map(|second| {
        let mut log = backup.clone();
        log.0.applied.as_mut().unwrap().leader_id.term = second * TERMS_A_SECOND;
        log = log.restored();
        log.edit(Edit::Resume).unwrap();
        log
    });
    first.run(Wish::Revoke(name("thief"))).unwrap();
    second.apply(Command::HoldForReceipt(first.0.catalogue.receipt.unwrap())).unwrap();
    assert_eq!(second.0.hold(), None);
}

#[test]
fn a_log_vouches_for_what_followed_an_entry_only_if_it_has_that_entry_and_up_to_a_hold() {
    let mut log = Log::new();
    log.run(Wish::Revoke(name("cheat"))).unwrap();
    let (start, mut backup) = (log.0.place(), log.clone());
    log.run(Wish::Revoke(name("thief"))).unwrap();
    assert_eq!(log.0.history.whole_until(start), Some(u64::MAX));
    backup.0.applied.as_mut().unwrap().leader_id.term += 1;
    let history = backup.restored().0.history;
    assert_eq!(history.whole_until(start), Some(start.index + 1));
    assert_eq!(history.whole_until(log.0.place()), None);
}

#[test]
fn a_restore_makes_lost_revocations_past_the_limit() {
    let mut log = Log::new();
    let revoked = (0..MAX_REVOKED).map(|number| name(&number.to_string())).collect();
    Arc::make_mut(&mut log.0.catalogue).revoked = revoked;
    log.take_back(vec![Fact::ban(Subject::Console(name("thief")), 7)], usize::MAX);
    assert!(log.0.catalogue.revoked.contains(&name("thief")));
}

#[test]
fn a_snapshot_has_only_the_fields_of_0_3_until_a_command_of_0_4() {
    let mut log = Log::new();
    let edits = [Edit::Revoke(vec![name("thief")]), Edit::Publish(name("patch"), title_of(1))];
    log.apply(Command::Edits(edits.map(|edit| (Seen(1), edit)).into())).unwrap();
    log.apply(Command::Edits(vec![(Seen(2), Edit::Withdraw(name("patch")))])).unwrap();
    log = log.restored();
    log.apply(Command::Edits(vec![(Seen(4), Edit::Resume)])).unwrap();
    let fields: BTreeMap<String, IgnoredAny> = codec::decode(&codec::encode(&log.0)).unwrap();
    let old = ["catalogue", "era", "guard", "hold_reason", "receipt_key", "removed", "reserved"];
    assert_eq!(Vec::from_iter(fields.keys()), old);
}

#[test]
fn withdrawing_the_same_bytes_under_a_new_name_ends_a_doubt_that_no_record_bears_out() {
    for was_lost in [false, true] {
        let mut log = Log::new();
        log.run(Wish::Publish(name("beta"), None)).unwrap();
        log.run(Wish::Withdraw(name("beta"))).unwrap();
        let mut restored = log.restored();
        if was_lost {
            restored.take_back(log.run(Wish::Publish(name("beta"), None)).unwrap(), usize::MAX);
        }
        restored.run(Wish::Publish(name("final"), None)).unwrap();
        restored.run(Wish::Withdraw(name("final"))).unwrap();
        assert_eq!(restored.0.objects_in_doubt().count(), usize::from(was_lost));
    }
}
