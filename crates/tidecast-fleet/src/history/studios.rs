//! No two of the history's studios would own one name.
//!
//! A studio's title names it, and so adds it too. A title that returns from a lost history thus brings its studio back,
//! in place of any that has been given its names and has no title under them.

use std::sync::Arc;

use tidecast_wire::studio::{Studio, StudioId};

use super::edit::Edit;
use super::state::State;
use crate::error::Rejection;
use crate::format::Format;

impl State {
    /// Whether it has this studio.
    pub fn has_studio(&self, studio: &Studio) -> bool {
        self.studios.get(&studio.id) == Some(studio)
    }

    /// Fails if another studio has some of this one's names. The refusal does not say which, as studios hear it.
    pub fn check_studio(&self, studio: &Studio) -> Result<(), Rejection> {
        self.check_studio_in_place_of(studio, &[])
    }

    /// Titles with lower numbers than this were listed while the history could not say which studio sent them.
    pub fn titles_before_studios(&self) -> u32 {
        match self.format < Format::V0_7 {
            true => self.catalogue.titles.len() as u32,
            false => self.titles_before_studios,
        }
    }

    /// Fails if a title of this studio's would return among another studio's, which could then read it.
    pub(super) fn check_returning_studio(&self, studio: &Studio) -> Result<(), Rejection> {
        if self.has_by_name(studio) {
            return Ok(());
        }
        // An admin's title names no studio, and is meant for the one that has its name.
        let would_take_from = |other: &Studio| {
            self.catalogue.titles.keys().any(|name| other.owns(name) && studio.owns(name))
        };
        let unused = self.studios.values().filter(|other| !would_take_from(other));
        self.check_studio_in_place_of(studio, &Vec::from_iter(unused.map(|it| it.id)))
    }

    /// Whether it has a studio that is known by this one's name alone, as the operator has said that there is no other.
    fn has_by_name(&self, studio: &Studio) -> bool {
        self.has_studio(&Studio::without_id(&studio.name))
    }

    /// The edit is as it was asked for, so a title names its publisher.
    pub(super) fn check_studios(&self, edit: &Edit) -> Result<(), Rejection> {
        match edit {
            Edit::Publish(_, title) => title.studio.iter().try_for_each(|it| self.check_studio(it)),
            Edit::AddStudio { studio, in_place_of } => {
                self.check_studio_in_place_of(studio, in_place_of)
            }
            _ => Ok(()),
        }
    }

    fn check_studio_in_place_of(
        &self,
        studio: &Studio,
        gone: &[StudioId],
    ) -> Result<(), Rejection> {
        if self.has_studio(studio) {
            return Ok(());
        }
        let has_titles = |other: &Studio| {
            let mut studios = self.catalogue.titles.values().filter_map(|it| it.studio.as_ref());
            studios.any(|it| it.name == other.name)
        };
        let stays = |other: &Studio| !gone.contains(&other.id) || has_titles(other);
        if self.studios.values().any(|other| other.overlaps(studio) && stays(other)) {
            return Err(Rejection::InWords(format!(
                "the fleet has another studio whose names overlap those of this {}. Only the operator \
                 can settle that, with `certificate issue-studio`",
                studio.holder()
            )));
        }
        Ok(())
    }

    pub(super) fn add_studio_of_title(&mut self, studio: &Studio) {
        if !self.has_by_name(studio) {
            self.add_studio(studio);
        }
    }

    /// The leader has checked that any which it overlaps may go.
    pub(super) fn add_studio(&mut self, studio: &Studio) {
        if !self.has_studio(studio) {
            let studios = Arc::make_mut(&mut self.studios);
            studios.retain(|_, other| !other.overlaps(studio));
            studios.insert(studio.id, studio.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use tidecast_wire::catalogue::Title;

    use super::*;
    use crate::history::command::Intent;
    use crate::history::fixture::{Fleet, listing, name};

    fn add(fleet: &mut Fleet, studio: &Studio, gone: &[&Studio]) -> Result<(), Rejection> {
        let in_place_of = gone.iter().map(|it| it.id).collect();
        fleet.ask(Edit::AddStudio { studio: studio.clone(), in_place_of }, Intent::default())
    }

    fn title_of(studio: Option<&Studio>, text: &str) -> Title {
        let Edit::Publish(_, title) = listing(name(text), None) else { unreachable!() };
        Title { studio: studio.cloned().map(Arc::new), ..title }
    }

    #[test]
    fn a_studio_takes_the_place_only_of_one_that_is_named_and_has_no_title() {
        let (mut fleet, [hawk, forge]) =
            (Fleet::new(), ["hawk", "hawk-forge"].map(Studio::without_id));
        add(&mut fleet, &forge, &[]).unwrap();
        add(&mut fleet, &hawk, &[]).unwrap_err();
        add(&mut fleet, &Studio { id: StudioId([1; 8]), ..forge.clone() }, &[]).unwrap_err();
        add(&mut fleet, &hawk, &[&forge]).unwrap();
        fleet.committed.check_studio(&forge).unwrap_err();
        fleet.edit(Edit::Publish(name("hawk-1"), title_of(Some(&hawk), "hawk-1")));
        fleet.edit(Edit::Withdraw(name("hawk-1")));
        add(&mut fleet, &forge, &[&hawk]).unwrap_err();
    }

    #[test]
    fn a_late_command_does_not_undo_a_later_change_of_studios() {
        let (mut fleet, [hawk, forge]) =
            (Fleet::new(), ["hawk", "hawk-forge"].map(Studio::without_id));
        let began = fleet.slot;
        add(&mut fleet, &forge, &[]).unwrap();
        fleet.seen = Some(began);
        add(&mut fleet, &forge, &[]).unwrap();
        assert!(matches!(add(&mut fleet, &hawk, &[&forge]), Err(Rejection::Overtaken(_))));
    }

    #[test]
    fn a_title_that_returns_brings_its_studio_back_unless_another_has_used_its_names() {
        let [hawk, forge] = ["hawk", "hawk-forge"].map(Studio::without_id);
        let bring_back = |fleet: &Fleet| {
            let title = title_of(Some(&forge), "hawk-forge-1");
            fleet.committed.list_again(name("hawk-forge-1"), title, 0, None)
        };
        let mut fleet = Fleet::new();
        fleet.store(vec![bring_back(&fleet).unwrap()]);
        add(&mut fleet, &hawk, &[]).unwrap_err();
        let mut fleet = Fleet::new();
        add(&mut fleet, &hawk, &[]).unwrap();
        fleet.store(vec![bring_back(&fleet).unwrap()]);
        assert!(fleet.committed.has_studio(&forge) && !fleet.committed.has_studio(&hawk));
        let mut fleet = Fleet::new();
        fleet.edit(Edit::Publish(name("hawk-1"), title_of(Some(&hawk), "hawk-1")));
        bring_back(&fleet).unwrap_err();
    }

    #[test]
    fn a_studio_that_returns_gets_no_title_that_an_admin_published_for_its_rival() {
        let [hawk, forge] = ["hawk", "hawk-forge"].map(Studio::without_id);
        for (published, returns) in [("hawk-forge-2", false), ("crow-1", true)] {
            let mut fleet = Fleet::new();
            add(&mut fleet, &forge, &[]).unwrap();
            fleet.edit(Edit::Publish(name(published), title_of(None, published)));
            let title = title_of(Some(&hawk), "hawk-1");
            assert_eq!(fleet.committed.list_again(name("hawk-1"), title, 0, None).is_ok(), returns);
        }
    }

    #[test]
    fn a_title_returns_to_a_studio_that_was_issued_again_as_the_only_one_with_its_name() {
        let (mut fleet, again) = (Fleet::new(), Studio::without_id("hawk"));
        let lost = Studio { id: StudioId([1; 8]), ..again.clone() };
        add(&mut fleet, &again, &[]).unwrap();
        let title = title_of(Some(&lost), "hawk-1");
        fleet.store(vec![fleet.committed.list_again(name("hawk-1"), title, 0, None).unwrap()]);
        fleet.edit(Edit::Publish(name("hawk-1"), title_of(Some(&again), "hawk-1")));
        assert_eq!(fleet.committed.catalogue.titles[&name("hawk-1")].copy().studio, Some(lost.id));
        assert_eq!(Vec::from_iter(fleet.committed.studios.values()), [&again]);
        add(&mut fleet, &Studio::without_id("hawk-forge"), &[&again]).unwrap_err();
    }

    #[test]
    fn a_title_moves_to_its_next_publishers_copy_only_once_it_is_withdrawn() {
        let (mut fleet, hawk) = (Fleet::new(), Studio::without_id("hawk"));
        let publish = |fleet: &mut Fleet, studio| {
            fleet.edit(Edit::Publish(name("hawk-1"), title_of(studio, "hawk-1")));
            fleet.committed.catalogue.titles[&name("hawk-1")].copy().studio
        };
        assert_eq!([None, Some(&hawk)].map(|studio| publish(&mut fleet, studio)), [None, None]);
        fleet.edit(Edit::Withdraw(name("hawk-1")));
        assert_eq!(publish(&mut fleet, Some(&hawk)), Some(hawk.id));
    }
}
