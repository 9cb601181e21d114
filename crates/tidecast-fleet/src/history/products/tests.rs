use tidecast_wire::catalogue::Title;
use tidecast_wire::layout::Layout;
use tidecast_wire::product::{INDEX_MAGIC, INDEX_VERSION};

use super::*;
use crate::history::fixture::{Fleet, NOW, SOON, listing, moving, name, part, removing};

impl Fleet {
    /// Lists a build whose index states a product, with a patch back to each of `bases`.
    fn publish_as(&mut self, build: &str, product: &str, bases: &[&str]) -> Result<(), Rejection> {
        let fields = (Bytes::from_static(&[7; 32]), (), (), (build,), (), (), (), product);
        let index = [INDEX_MAGIC, &[INDEX_VERSION], &crate::codec::encode(&fields)].concat();
        let layout = Layout::new(object_of(&index), 1000, 16).unwrap();
        let Edit::Publish(_, title) = listing(name(build), None) else { unreachable!() };
        self.edit(listing(part(build, 1), None));
        let parts = [build].iter().chain(bases).map(|it| part(it, 1)).collect();
        let intent =
            Intent { indexes: vec![index.into()], parts: Some(parts), ..Intent::default() };
        self.committed.note_indexes(&intent.indexes);
        self.ask(Edit::Publish(name(build), Title { layout, ..title }), intent)
    }

    fn give(&mut self, builds: &[&str], product: &str) -> Result<(), Rejection> {
        let builds = builds.iter().map(|it| name(it)).collect();
        self.ask(Edit::GiveProduct(builds, product.parse().unwrap()), Intent::default())
    }

    fn try_set(&mut self, branch: &str, build: &str, at: u64) -> Result<(), Rejection> {
        self.ask(moving(branch, build, at, NOW), Intent::default())
    }

    fn product(&self, build: &str) -> Option<String> {
        self.shown().product_of(&name(build)).map(Product::to_string)
    }

    /// What a console that has `installed` is told when it asks for the branch `live`.
    fn replaces(&self, installed: Name) -> Option<bool> {
        let title = name(&self.live(NOW));
        self.shown().lineage(&title, &name("live"), Some(&installed), NOW)?.replaces_installed
    }
}

#[track_caller]
fn assert_refused(outcome: Result<(), Rejection>, cause: &str) {
    let why = outcome.unwrap_err().to_string();
    assert!(why.contains(cause), "{why}");
}

#[test]
fn a_branch_stays_within_the_first_product_that_it_moves_to_and_gives_it_to_no_build() {
    let mut fleet = Fleet::new();
    fleet.publish("stray", &[1], None);
    fleet.publish_as("new", "kestrel", &[]).unwrap();
    fleet.publish_as("other", "hawk", &[]).unwrap();
    fleet.set("live", "new", 0);
    assert_eq!((fleet.product("old"), fleet.replaces(part("old", 1))), (None, Some(true)));
    for at in [0, SOON] {
        assert_refused(fleet.try_set("live", "other", at), "other is of hawk");
        assert_refused(fleet.try_set("live", "stray", at), "set-product");
    }
    fleet.set("live", "old", 0);
    assert_eq!(fleet.replaces(part("new", 1)), Some(true));
    assert_refused(fleet.try_set("live", "other", 0), "other is of hawk");
    fleet.give(&["stray"], "kestrel").unwrap();
    fleet.set("live", "stray", 0);
}

#[test]
fn a_build_that_a_branch_has_left_is_not_taken_for_its_game_if_it_has_another_games_name() {
    let mut fleet = Fleet::new();
    for build in ["old2", "hawk-1"] {
        fleet.publish(build, &[1], None);
        fleet.set("live", build, 0);
        fleet.set("live", "old", 0);
    }
    let (shown, live) = (fleet.shown(), name("live"));
    let left = Vec::from_iter(shown.left_by_branch(&live, |_| true).map(Name::as_str));
    assert!(left.contains(&"old2") && !left.contains(&"hawk-1"), "{left:?}");
}

#[test]
fn no_gift_splits_a_branch_that_shares_a_build() {
    let mut fleet = Fleet::new();
    fleet.publish("trial", &[1], None);
    ["old", "trial"].into_iter().for_each(|build| fleet.set("beta", build, 0));
    fleet.give(&["trial"], "hawk").unwrap();
    fleet.publish_as("new", "kestrel", &[]).unwrap();
    assert_refused(fleet.give(&["old"], "kestrel"), "the branch beta would have");
    fleet.give(&["old", "trial"], "kestrel").unwrap();
    fleet.set("live", "new", 0);
}

#[test]
fn only_a_build_whose_index_states_no_product_can_be_given_one() {
    let mut fleet = Fleet::new();
    fleet.publish_as("new", "kestrel", &[]).unwrap();
    fleet.edit(listing(name("file"), None));
    assert_refused(fleet.give(&["old", "new"], "hawk"), "a build never changes");
    assert_refused(fleet.give(&["file"], "hawk"), "no build or branch");
    assert_eq!(fleet.product("old"), None);
}

#[test]
fn a_build_has_no_patch_to_another_product() {
    let mut fleet = Fleet::new();
    fleet.publish_as("first", "kestrel", &["old"]).unwrap();
    assert_refused(fleet.publish_as("other", "hawk", &["first"]), "can't have a patch to first");
}

#[test]
fn a_branch_vouches_for_the_builds_that_it_has_named_even_after_a_rollback_in_an_outage() {
    let mut fleet = Fleet::new();
    ["bad", "never", "stray"].into_iter().for_each(|build| fleet.publish(build, &[1], None));
    fleet.set("live", "never", SOON);
    fleet.set("live", "bad", 0);
    assert_eq!(fleet.replaces(part("old", 1)), Some(true));
    // The same name at another fleet.
    assert_eq!(fleet.replaces(part("old", 2)), None);
    fleet.is_archive_down = true;
    fleet.set("live", "old", 0);
    for _ in 0..2 {
        let verdicts = ["bad", "never", "stray"].map(|build| fleet.replaces(part(build, 1)));
        assert_eq!(verdicts, [Some(true), None, None]);
        fleet.confirm();
    }
    fleet.edit(removing("live", NOW));
    fleet.set("live", "stray", 0);
    assert_eq!(fleet.replaces(part("bad", 1)), None);
}

#[test]
fn products_outweigh_a_branch_that_once_named_a_build_by_mistake() {
    let mut fleet = Fleet::new();
    fleet.publish("hawk", &[1], None);
    ["hawk", "old"].into_iter().for_each(|build| fleet.set("live", build, 0));
    fleet.give(&["hawk"], "hawk").unwrap();
    assert_eq!(fleet.replaces(part("hawk", 1)), Some(true));
    fleet.give(&["old"], "kestrel").unwrap();
    assert_eq!(fleet.replaces(part("hawk", 1)), Some(false));
}
