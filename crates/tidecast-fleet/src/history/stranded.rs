//! Titles that an edge has brought back from a lost history, and whose names this one has given away.
//!
//! None is listed, not even as withdrawn, since the name's new owner could then read its index. The history keeps the
//! refusal instead, and `status` repeats that until the operator has dealt with it.

use tidecast_wire::catalogue::Title;
use tidecast_wire::ids::Name;

use super::edit::Edit;
use super::entry::Verdict;
use super::state::State;
use crate::error::{Rejection, StrandedTitle};

impl State {
    /// Those that no command has settled.
    pub fn stranded_titles(&self) -> Vec<StrandedTitle> {
        self.stranded.into_iter().map(|(_, title)| title.clone()).collect()
    }

    /// Fails if a returning title's name is now something else's. A build is named by its index alone.
    pub(super) fn check_stranded(&self, name: &Name, title: &Title) -> Result<(), Rejection> {
        if title.withdrawn || name.is_part() {
            return Ok(());
        }
        let is_displaced = |studio| self.check_returning_studio(studio).is_err();
        let cause = if let Some(studio) = title.studio.as_deref().filter(|it| is_displaced(it)) {
            format!("another studio has been given the names of {}", studio.holder())
        } else if let Err(Rejection::NameTaken { .. }) = self.numbered(name.clone(), title.clone())
        {
            "other bytes have its name now".into()
        } else if self.catalogue.branches.contains_key(name) {
            "a branch has its name now".into()
        } else {
            return Ok(());
        };
        let (name, object) = (name.clone(), title.layout.object());
        Err(Rejection::Stranded(StrandedTitle { name, object, cause }))
    }

    /// Takes in a verdict that is about to be made. A first publish of other bytes under the name settles nothing,
    /// since it may be another studio's, which knows of no loss.
    pub(super) fn note_stranded(&mut self, verdict: &Verdict) {
        let settled = match verdict {
            Verdict::Refused(Rejection::Stranded(title)) => {
                self.stranded.insert_cow(title.name.clone(), title.clone());
                return;
            }
            Verdict::Made(Edit::Withdraw(name) | Edit::SetBranch { name, .. }) => name,
            Verdict::Made(Edit::Publish(name, _)) if self.catalogue.titles.contains_key(name) => {
                name
            }
            _ => return,
        };
        if self.stranded.get(settled).is_some() {
            self.stranded.remove_cow(settled);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidecast_wire::ids::ObjectId;
    use tidecast_wire::layout::Layout;
    use tidecast_wire::studio::{Studio, StudioId};

    use super::*;
    use crate::history::fixture::{Fleet, listing, name};

    fn title(text: &str, object: u8, studio: Option<u8>) -> Title {
        let Edit::Publish(_, title) = listing(name(text), None) else { unreachable!() };
        let layout = Layout::new(ObjectId([object; 32]), 1 << 20, 14).unwrap();
        let studio = studio.map(|id| Studio { name: "hawk".into(), id: StudioId([id; 8]) });
        Title { layout, studio: studio.map(Arc::new), ..title }
    }

    fn bring_back(fleet: &mut Fleet, text: &str, title: Title) -> usize {
        let refusal = fleet.committed.list_again(name(text), title, 0, None).unwrap_err();
        fleet.committed.decide(rand::random(), &Verdict::Refused(refusal), fleet.slot);
        fleet.committed.stranded_titles().len()
    }

    #[test]
    fn a_title_of_a_displaced_studio_is_named_until_it_is_withdrawn() {
        let mut fleet = Fleet::new();
        fleet.edit(Edit::Publish(name("hawk-2"), title("hawk-2", 2, Some(2))));
        assert_eq!(bring_back(&mut fleet, "hawk-1", title("hawk-1", 1, Some(1))), 1);
        assert!(!fleet.committed.catalogue.titles.contains_key(&name("hawk-1")));
        let mut reused = fleet.committed.clone();
        let publish = Edit::Publish(name("hawk-1"), title("hawk-1", 3, Some(2)));
        reused.decide(1, &Verdict::Made(publish), fleet.slot + 1);
        assert_eq!(reused.stranded_titles()[0].object, ObjectId([1; 32]));
        fleet.edit(Edit::Withdraw(name("hawk-1")));
        assert_eq!(fleet.committed.stranded_titles(), []);
    }

    #[test]
    fn a_title_whose_name_has_other_bytes_is_named_until_those_are_published_again() {
        let (mut fleet, present) = (Fleet::new(), title("game", 2, None));
        fleet.edit(Edit::Publish(name("game"), present.clone()));
        assert_eq!(bring_back(&mut fleet, "game", present.clone()), 0);
        let withdrawn = Title { withdrawn: true, ..title("game", 1, None) };
        assert_eq!(bring_back(&mut fleet, "game", withdrawn), 0);
        assert_eq!(bring_back(&mut fleet, "game", title("game", 1, None)), 1);
        fleet.edit(Edit::Publish(name("game"), present));
        assert_eq!(fleet.committed.stranded_titles(), []);
    }
}
