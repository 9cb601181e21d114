use crate::history::since::Since;
use tidecast_trust::ArchiveKey;
use tidecast_wire::catalogue::{Branch, Catalogue, Move, Plan};
use tidecast_wire::ids::{ConsoleId, ObjectId};
use tidecast_wire::layout::Layout;
use tidecast_wire::secret::Secret;
use tidecast_wire::token::{PublicKey, TokenKey};

use super::*;
use crate::history::chain::Chain;
use crate::history::command::Intent;
use crate::history::entry::{Appendix, Body, Genesis, next_id};
use crate::history::fixture::{map, relays_prefixes};

const NOW: u64 = 100;
const SOON: u64 = 200;
const LATER: u64 = 300;

/// A chain, and the time of day that its next entries have.
#[derive(Clone)]
struct History(Chain, Option<u64>);

impl History {
    fn new() -> Self {
        let mut history =
            Self(Chain::begin(&ArchiveKey::new([1; 32]), Genesis::default(), [0; 12]), None);
        history.publish("old", false).set("live", "old", 0);
        history
    }

    fn at(&mut self, time: u64) -> &mut Self {
        self.1 = Some(time);
        self
    }

    /// A cold start, as after a restore.
    fn start_at(&mut self, time: u64) -> &mut Self {
        let appendix = Appendix { made_at: Some(time), ..Appendix::default() };
        self.0.push(self.0.seal_with(Body::Start(Default::default()), appendix, [0; 12])).unwrap();
        self.at(time + 1)
    }

    fn adopt(&mut self, loser: &Self) -> &mut Self {
        assert_eq!(self.0.adopt_orphans_of(&loser.0, NOW), [].into());
        self
    }

    fn next_id(&self) -> u64 {
        next_id(
            u64::from_le_bytes(*self.0.head().hash.first_chunk().unwrap()) ^ self.1.unwrap_or(0),
        )
    }

    fn store(&mut self, verdicts: impl IntoIterator<Item = Verdict>, appendix: Appendix) {
        let ids = std::iter::successors(Some(self.next_id()), |id| Some(next_id(*id)));
        let granted = self.1.map(|time| Since { slot: self.0.head().slot, time: Some(time) });
        let appendix = Appendix { made_at: self.1, granted, ..appendix };
        let body = Body::Verdicts(ids.zip(verdicts).collect());
        self.0.push(self.0.seal_with(body, appendix, [0; 12])).unwrap();
    }

    fn ask(&mut self, edit: Edit, hold: bool) -> &mut Self {
        let (state, mut appendix) = (self.0.state(), Appendix::default());
        let intent = Intent { time: Some((NOW, NOW)), hold, ..Intent::default() };
        appendix.missed.extend(edit.embargo().map(|until| (self.next_id(), until)));
        match state.judge((edit, &intent), state.head.slot, &state.catalogue) {
            Ok(edits) => self.store(edits.into_iter().map(Verdict::Made), appendix),
            Err(rejection) => self.store([Verdict::Refused(rejection)], appendix),
        }
        self
    }

    fn publish(&mut self, build: &str, hold: bool) -> &mut Self {
        let layout = Layout::new(ObjectId([1; 32]), 1000, 16).unwrap();
        let title = Title::new(layout, Plan::default(), Secret::new([0; 32]));
        let [part, index] = titles(build).map(|name| Edit::Publish(name, title.clone()));
        self.ask(part, false).ask(index, hold)
    }

    fn set(&mut self, branch: &str, build: &str, at: u64) -> &mut Self {
        let moved = Branch::default().with_move(Move { build: name(build), at }, NOW);
        let (name, branch) = (name(branch), Some(moved));
        self.ask(Edit::SetBranch { name, branch, now: NOW, releases: Vec::new() }, false)
    }

    fn remove(&mut self, branch: &str) -> &mut Self {
        let (name, releases) = (name(branch), Vec::new());
        self.ask(Edit::SetBranch { name, branch: None, now: NOW, releases }, false)
    }

    /// The builds that `live` then has at the time `LATER`.
    fn live_after(
        &self,
        lost: fn(&mut Self) -> &mut Self,
        others: fn(&mut Self) -> &mut Self,
    ) -> Option<String> {
        let catalogue = self.clone().merged(lost, others);
        let builds = catalogue.branches.get(&name("live"))?.builds(LATER);
        Some(Vec::from_iter(builds.map(Name::as_str)).join(" "))
    }

    /// The catalogue, if some changes are `lost` and return after others have been made.
    fn merged(
        self,
        lost: fn(&mut Self) -> &mut Self,
        others: fn(&mut Self) -> &mut Self,
    ) -> Catalogue {
        let (mut loser, mut winner) = (self.clone(), self.clone());
        for (stamp, edit) in lost(&mut loser).0.orphans(self.0.head(), &others(&mut winner).0) {
            let (state, seen) = (winner.0.state(), stamp.seen.slot);
            let taken = match edit {
                Edit::Publish(name, title) => state
                    .list_again(name, title, seen, "232.7.0.0/27".parse().ok())
                    .map(|it| vec![Verdict::Reinstated(it)]),
                restriction => {
                    state.take_back(restriction, Since { slot: seen, time: stamp.began }, Some(NOW))
                }
            };
            winner.store(taken.unwrap_or_default(), Appendix::default());
        }
        assert_eq!(loser.0.bans_lost_to(&winner.0, NOW), [].into());
        winner.0.state().catalogue.as_ref().clone()
    }

    /// What then becomes of the build `new`.
    fn after(self, lost: fn(&mut Self) -> &mut Self, others: fn(&mut Self) -> &mut Self) -> Fate {
        let mut shown = self.merged(lost, others);
        shown.hold_parts_to_their_builds();
        let [part, index] = titles("new").map(|it| match shown.titles.get(&it) {
            None => Fate::Absent,
            Some(title) if title.withdrawn => Fate::Withdrawn,
            Some(title) => Fate::OutAt(title.release_at.unwrap_or(0).max(NOW)),
        });
        assert_eq!(part, index);
        index
    }
}

#[derive(Debug, PartialEq)]
enum Fate {
    Absent,
    Withdrawn,
    OutAt(u64),
}

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn titles(build: &str) -> [Name; 2] {
    [name(build).part(ObjectId([1; 32])).unwrap(), name(build)]
}

#[test]
fn a_held_build_returns_held_since_its_move_does_not() {
    let fate = History::new().after(|it| it.publish("new", true).set("live", "new", SOON), |it| it);
    assert_eq!(fate, Fate::OutAt(HELD));
}

#[test]
fn a_call_off_that_returns_holds_its_build_until_a_newer_move() {
    let mut history = History::new();
    history.publish("new", true).set("live", "new", SOON);
    let fate = history.after(|it| it.set("live", "old", 0), |it| it.set("us", "new", LATER));
    assert_eq!(fate, Fate::OutAt(LATER));
}

#[test]
fn a_hold_that_returns_stops_no_build_that_was_let_out_since() {
    let fate = History::new().after(|it| it.publish("new", true), |it| it.publish("new", false));
    assert_eq!(fate, Fate::OutAt(NOW));

    let mut history = History::new();
    history.publish("new", false);
    let fate = history.after(
        |it| it.ask(Edit::Reschedule(name("new"), LATER), false),
        |it| it.set("live", "new", 0),
    );
    assert_eq!(fate, Fate::OutAt(NOW));
}

#[test]
fn a_withdrawal_in_either_history_leaves_the_name_bound() {
    fn withdraw(history: &mut History) -> &mut History {
        history.ask(Edit::Withdraw(name("new")), false)
    }
    let before = History::new().after(|it| withdraw(it.publish("new", false)), |it| it);
    let since = History::new().after(|it| it.publish("new", false), withdraw);
    assert_eq!([before, since], [Fate::Withdrawn, Fate::Withdrawn]);
}

#[test]
fn other_refused_commands_let_a_publish_return_but_no_sooner_than_they_asked() {
    let fate = History::new().after(
        |it| it.publish("new", false),
        |it| it.set("live", "new", 0).ask(Edit::Reschedule(name("new"), LATER), false),
    );
    assert_eq!(fate, Fate::OutAt(LATER));
}

#[test]
fn a_publish_that_is_run_again_does_not_make_a_moves_time_the_builds_own() {
    let fate = History::new().after(
        |it| it.publish("new", true).set("live", "new", SOON).publish("new", false),
        |it| it,
    );
    assert_eq!(fate, Fate::OutAt(HELD));
}

#[test]
fn parts_return_with_the_time_of_their_index() {
    let fate = History::new().after(
        |it| {
            it.publish("new", true).set("live", "new", SOON);
            it.ask(Edit::Reschedule(name("new"), SOON), false)
        },
        |it| it,
    );
    assert_eq!(fate, Fate::OutAt(SOON));
}

#[test]
fn a_publish_that_returns_changes_no_title_that_is_up() {
    let mut history = History::new();
    history.publish("new", true).set("live", "new", SOON);
    let fate = history
        .after(|it| it.set("live", "old", 0).publish("new", true).set("live", "new", 0), |it| it);
    assert_eq!(fate, Fate::OutAt(SOON));
}

#[test]
fn a_branchs_earlier_visit_to_a_build_ends_no_embargo() {
    let mut history = History::new();
    history.publish("new", false).publish("next", false).set("live", "new", 0);
    let fate = history.after(
        |it| it.ask(Edit::Reschedule(name("new"), LATER), false),
        |it| it.set("live", "next", 0).set("live", "new", LATER),
    );
    assert_eq!(fate, Fate::OutAt(LATER));
}

#[test]
fn a_lost_map_drops_and_narrows_relays_again_unless_a_later_one_is_set() {
    let mut history = History::new();
    history.ask(map(&[Some("a"), None, None]), false);
    let lost: fn(&mut History) -> &mut History = |it| it.ask(map(&[None, Some("b")]), false);
    assert_eq!(relays_prefixes(&history.clone().merged(lost, |it| it)), [Some("a"), Some("b")]);
    let replaced = history.merged(lost, |it| it.ask(map(&[None; 3]), false));
    assert_eq!(relays_prefixes(&replaced), [None; 3]);
}

#[test]
fn a_lost_map_yields_to_another_though_the_order_of_their_histories_is_in_doubt() {
    let mut history = History::new();
    history.ask(map(&[None]), false);
    let lost: fn(&mut History) -> &mut History = |it| {
        it.0.push(it.0.seal_next(Body::Start(Default::default()), [0; 12])).unwrap();
        it.ask(map(&[None]), false)
    };
    let merged = history.merged(lost, |it| it.ask(map(&[None; 2]), false));
    assert_eq!(relays_prefixes(&merged), [None; 2]);
}

#[test]
fn a_token_keys_removal_returns_unless_the_key_came_back_with_the_same_settings() {
    fn key(byte: u8, prefix: Option<&str>) -> TokenKey {
        TokenKey { title_prefix: prefix.map(name), ..PublicKey::EdDSA(vec![byte; 32]).into() }
    }
    fn replace(history: &mut History, key: TokenKey) -> &mut History {
        history.ask(Edit::RemoveTokenKey(key.id()), false).ask(Edit::AddTokenKeys(vec![key]), false)
    }
    let mut history = History::new();
    history.ask(Edit::AddTokenKeys(vec![key(1, None), key(2, None)]), false);
    let trusted = |lost: Changes| history.clone().merged(lost, |it| it).token_keys.unwrap().len();
    assert_eq!(trusted(|it| replace(it, key(1, None))), 2);
    assert_eq!(trusted(|it| replace(it, key(1, Some("demo")))), 1);
}

type Changes = fn(&mut History) -> &mut History;

/// `live` has gone from `old` to `bad`, and `fix` is held.
fn launched() -> History {
    let mut history = History::new();
    history.publish("bad", true).set("live", "bad", 0).publish("fix", true);
    history
}

#[test]
fn a_rollback_or_a_removal_returns_but_no_move_forward() {
    let cases: [(Changes, _); 9] = [
        (|it| it.set("live", "old", 0), Some("old")),
        (|it| it.set("live", "old", SOON), Some("old")),
        (|it| it.remove("live"), None),
        (|it| it.set("live", "old", 0).set("live", "fix", 0), Some("old")),
        (|it| it.set("live", "old", 0).set("live", "bad", 0), Some("old bad")),
        (|it| it.set("live", "fix", 0), Some("old bad")),
        (|it| it.set("live", "fix", SOON), Some("old bad")),
        (|it| it.remove("live").set("live", "fix", 0), Some("")),
        (|it| it.remove("live").set("live", "bad", 0), Some("bad")),
    ];
    for (nth, (lost, expected)) in cases.into_iter().enumerate() {
        assert_eq!(launched().live_after(lost, |it| it).as_deref(), expected, "{nth}");
    }
}

#[test]
fn a_lost_ban_is_named_until_it_has_returned_or_is_undone() {
    fn thief() -> Vec<ConsoleId> {
        vec!["thief".parse().unwrap()]
    }
    let withdraw: Changes = |it| it.ask(Edit::Withdraw(name("old")), false);
    let put_off: Changes = |it| it.ask(Edit::Reschedule(name("old"), LATER), false);
    let revoke: Changes = |it| it.ask(Edit::Revoke(thief()), false);
    let cases: [(Changes, Changes, _); 14] = [
        (withdraw, |it| it, "the title old"),
        (withdraw, put_off, "the title old"),
        (withdraw, |it| it.publish("old", false), ""),
        (put_off, |it| it, "the title old"),
        (put_off, |it| it.publish("old", false), "the title old"),
        (put_off, |it| it.ask(Edit::Reschedule(name("old"), SOON), false), ""),
        (revoke, |it| it, "the console thief"),
        (revoke, revoke, ""),
        (revoke, |it| it.ask(Edit::Unrevoke(thief()), false), ""),
        (|it| it.set("live", "old", 0), |it| it, "the branch live"),
        (|it| it.remove("live"), |it| it, "the branch live"),
        (|it| it.remove("live"), |it| it.set("live", "fix", 0), ""),
        (|it| it.set("live", "fix", 0), |it| it, ""),
        (|it| it.publish("new", true).set("live", "new", SOON), |it| it, ""),
    ];
    for (nth, (lost, others, named)) in cases.into_iter().enumerate() {
        let (mut loser, mut winner) = (launched(), launched());
        winner.0.push(winner.0.seal_next(Body::Start(Default::default()), [0; 12])).unwrap();
        let bans = lost(&mut loser).0.bans_lost_to(&others(&mut winner).0, NOW);
        assert_eq!(String::from_iter(bans), named, "{nth}");
        launched().merged(lost, others);
    }
}

#[test]
fn a_branch_that_has_forgotten_its_oldest_builds_has_not_taken_them_back() {
    let nightly: Changes = |it| {
        (0..40)
            .map(|nth| nth.to_string())
            .fold(it, |it, build| it.publish(&build, true).set("live", &build, 0))
    };
    assert_eq!(launched().live_after(nightly, |it| it).as_deref(), Some("old bad"));
}

#[test]
fn nor_has_a_full_branch_that_forgets_one_build() {
    let mut history = launched();
    for build in (0..30).map(|nth| nth.to_string()) {
        history.publish(&build, true).set("live", &build, 0);
    }
    let before = history.live_after(|it| it, |it| it);
    let moves: [Changes; 3] = [
        |it| it.set("live", "fix", 0),
        |it| it.set("live", "fix", SOON),
        |it| it.set("live", "fix", 0).set("live", "29", 0),
    ];
    for lost in moves {
        assert_eq!(history.live_after(lost, |it| it), before);
        assert_eq!(lost(&mut history.clone()).0.bans_lost_to(&history.0, NOW), [].into());
    }
    let back = history.live_after(|it| it.set("live", "fix", 0).set("live", "28", 0), |it| it);
    assert!(back.unwrap().ends_with("27 28"));
}

#[test]
fn they_yield_to_any_other_move_though_the_order_of_the_histories_is_in_doubt() {
    fn restart(it: &mut History) -> &mut History {
        it.0.push(it.0.seal_next(Body::Start(Default::default()), [0; 12])).unwrap();
        it
    }
    let all: [Changes; 4] = [
        |it| it.set("live", "old", 0),
        |it| it.remove("live"),
        |it| restart(it).set("live", "old", 0),
        |it| restart(it).remove("live"),
    ];
    for lost in all {
        assert_eq!(
            launched().live_after(lost, |it| it.set("live", "fix", 0)).as_deref(),
            Some("old bad fix")
        );
    }
}

#[test]
fn a_rollback_does_not_return_to_a_build_that_players_cannot_have() {
    let withdrawn: Changes = |it| it.ask(Edit::Withdraw(name("old")), false);
    let put_off: Changes = |it| it.ask(Edit::Reschedule(name("old"), HELD), false);
    for others in [withdrawn, put_off] {
        assert_eq!(
            launched().live_after(|it| it.set("live", "old", 0), others).as_deref(),
            Some("old bad")
        );
    }
}

#[test]
fn a_rollback_that_has_returned_overtakes_no_later_change_that_was_lost_with_it() {
    let mut history = launched();
    history.publish("new", false);
    let lost: Changes = |it| {
        it.set("live", "old", 0)
            .ask(Edit::Reschedule(name("new"), SOON), false)
            .set("live", "new", LATER)
    };
    assert_eq!(history.after(lost, |it| it), Fate::OutAt(LATER));
}

#[test]
fn a_move_that_the_lost_history_made_early_is_not_called_off() {
    let mut history = launched();
    history.publish("new", true).set("live", "new", SOON);
    let live = history.live_after(|it| it.set("live", "new", 0).set("live", "fix", 0), |it| it);
    assert_eq!(live.as_deref(), Some("old bad new"));
}

#[test]
fn a_withdrawal_that_returns_calls_off_a_newer_move_to_its_build() {
    let live = launched().live_after(
        |it| it.ask(Edit::Withdraw(name("fix")), false),
        |it| it.set("live", "fix", SOON),
    );
    assert_eq!(live.as_deref(), Some("old bad"));
}

/// Lists a title of one channel, at one of the two places in the range.
fn list_at<'a>(history: &'a mut History, title: &str, place: u8) -> &'a mut History {
    let layout = Layout::new(ObjectId([1; 32]), 1000, 16).unwrap();
    let plan = Plan {
        layers: vec![1; 8],
        channels: Vec::from_iter(Some(0..1)),
        dwell_ms: None,
        short_dwell: None,
    };
    let first_group = Some([232, 7, 0, 16 * place].into());
    let listed = Title { first_group, ..Title::new(layout, plan, Secret::new([0; 32])) };
    history.ask(Edit::Publish(name(title), listed), false)
}

#[test]
fn a_title_whose_groups_are_taken_returns_on_others_or_else_withdrawn() {
    let all: [(Changes, _); 2] = [
        (|it| list_at(it, "first", 0), (Some([232, 7, 0, 16]), false)),
        (|it| list_at(list_at(it, "first", 0), "second", 1), (None, true)),
    ];
    for (others, (group, withdrawn)) in all {
        let titles = History::new().merged(|it| list_at(it, "lost", 0), others).titles;
        let lost = &titles[&name("lost")];
        assert_eq!((lost.first_group, lost.withdrawn), (group.map(Into::into), withdrawn));
        assert_eq!((lost.is_reserved(), lost.layout.object()), (withdrawn, ObjectId([1; 32])));
    }
}

#[test]
fn a_rollback_or_a_removal_overrules_an_older_move_but_a_move_forward_does_not() {
    let older: Changes = |it| it.at(1).set("live", "fix", 0);
    let cases: [(Changes, _); 5] = [
        (|it| it.start_at(5).set("live", "fix", 0).set("live", "bad", 0), Some("old bad")),
        (|it| it.start_at(5).set("live", "old", 0), Some("old")),
        (|it| it.at(5).set("live", "old", 0), Some("old")),
        (|it| it.start_at(5).remove("live"), None),
        (|it| it.start_at(5).publish("new", true).set("live", "new", 0), Some("old bad fix")),
    ];
    for (nth, (lost, expected)) in cases.into_iter().enumerate() {
        assert_eq!(launched().live_after(lost, older).as_deref(), expected, "{nth}");
        let newer = launched().live_after(lost, |it| it.at(9).set("live", "fix", 0));
        assert_eq!(newer.as_deref(), Some("old bad fix"), "{nth}");
    }
}

fn console() -> Vec<ConsoleId> {
    vec!["player".parse().unwrap()]
}

fn ban_all(history: &mut History) -> &mut History {
    history.ask(Edit::Revoke(console()), false).ask(Edit::Withdraw(name("fix")), false);
    history.ask(map(&[]), false).set("live", "old", 0).publish("new", true)
}

#[test]
fn a_ban_that_returns_twice_is_no_newer_for_that() {
    let mut backup = launched();
    backup.ask(map(&[None]), false);
    let mut banned = backup.clone();
    ban_all(banned.at(1));
    // The second has no entry with the bans, so only their times tell.
    for mut winner in [banned.clone(), backup.clone()] {
        winner.at(2).ask(Edit::Unrevoke(console()), false).publish("fix", true);
        winner.ask(map(&[None; 2]), false).publish("new", true).set("live", "bad", 0);
        winner.set("live", "new", 0);
        let (mut restored, before) = (backup.clone(), winner.0.state().catalogue.clone());
        restored.start_at(5).adopt(&banned);
        assert_eq!(restored.0.state().catalogue.revoked.len(), 1);
        assert_eq!(winner.adopt(&restored).0.state().catalogue, before);
        // One that has undone none of them gets them all.
        let bans = backup.clone().adopt(&restored).0.clone();
        assert_eq!(banned.0.bans_lost_to(&bans, NOW), [].into());
    }
}

#[test]
fn a_copys_orphans_are_adopted_once_and_with_the_same_bytes_each_time() {
    let (mut lost, mut winner) = (launched(), launched());
    ban_all(lost.at(1));
    winner.start_at(5).publish("later", false);
    let head = winner.clone().adopt(&lost).0.head();
    assert_eq!(winner.adopt(&lost).adopt(&lost).0.head(), head);
    let catalogue = &winner.0.state().catalogue;
    assert!(
        catalogue.titles.contains_key(&name("new")) && catalogue.titles[&name("fix")].withdrawn
    );
    assert_eq!(catalogue.branches[&name("live")].current(NOW), Some(&name("old")));
    assert_eq!(catalogue.revoked.len(), 1);
}

/// A known issue.
#[test]
#[should_panic(expected = "it is held again")]
fn a_build_that_was_launched_returns_released() {
    let fate = History::new().after(|it| it.publish("new", true).set("live", "new", 0), |it| it);
    assert_eq!(fate, Fate::OutAt(NOW), "it is held again");
}
