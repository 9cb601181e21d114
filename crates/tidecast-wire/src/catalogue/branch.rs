//! Branches: names that move from one build to another.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Catalogue, Title};
use crate::ids::Name;
use crate::refusal::Refusal;
use crate::token::Claims;

/// How many builds a branch remembers.
const HISTORY: usize = 32;

/// A name for whichever build is current. Times are seconds since 1970.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    /// Its builds before `next`. That may have dropped some since, so they are read only at a time.
    builds: Vec<Name>,
    /// A move that was set for later. It needs no further edit, so it stays here after its time.
    pub next: Option<Move>,
}

/// A branch's move at a set time.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Move {
    /// Where to.
    pub build: Name,
    /// When.
    pub at: u64,
}

impl Branch {
    /// One that has these builds until its `next` move.
    pub fn new(builds: Vec<Name>, next: Option<Move>) -> Self {
        Self { builds, next }
    }

    /// The builds that it has named, the oldest first, without those that were rolled back.
    pub fn builds(&self, now: u64) -> impl DoubleEndedIterator<Item = &Name> {
        let made = self.next.as_ref().filter(|next| next.at <= now).map(|next| &next.build);
        let end = self.builds.iter().take_while(|build| Some(*build) != made).count();
        let start = (end + made.iter().len()).saturating_sub(HISTORY);
        self.builds[start..end].iter().chain(made)
    }

    /// Whether it has named a build, and has not been rolled back from it.
    pub fn has(&self, build: &Name, now: u64) -> bool {
        self.builds(now).any(|it| it == build)
    }

    /// The build that it names.
    pub fn current(&self, now: u64) -> Option<&Name> {
        self.builds(now).next_back()
    }

    /// The move that is still to come.
    pub fn coming(&self, now: u64) -> Option<&Move> {
        self.next.as_ref().filter(|next| now < next.at)
    }

    /// Whether a move that was set for later has taken it to a build that it did not have.
    pub fn has_moved_on(&self, now: u64) -> bool {
        self.next.as_ref().is_some_and(|next| next.at <= now && !self.builds.contains(&next.build))
    }

    /// When it names `build`: now, at its coming move, or never.
    pub fn arrival(&self, build: &Name, now: u64) -> Option<u64> {
        match self.current(now) == Some(build) {
            true => Some(now),
            false => self.coming(now).filter(|next| next.build == *build).map(|next| next.at),
        }
    }

    /// Puts off or calls off the coming move, if `other` gets to that build later or never.
    pub fn move_no_sooner_than(&mut self, other: Option<&Self>, now: u64) {
        if let Some(next) = self.next.take_if(|next| now < next.at) {
            let arrival = other.and_then(|other| other.arrival(&next.build, now));
            self.next = arrival.map(|at| Move { at: at.max(next.at), ..next });
        }
    }

    /// The same branch, with a move whose time has come among its builds.
    pub fn settled(&self, now: u64) -> Self {
        Self::new(self.builds(now).cloned().collect(), self.coming(now).cloned())
    }

    /// The branch with this move, in place of any that is still to come.
    pub fn with_move(self, next: Move, now: u64) -> Self {
        Self { next: Some(next), ..self.settled(now) }.settled(now)
    }

    /// The move that made it what it is.
    pub fn last_move(&self) -> Option<Move> {
        self.next.clone().or_else(|| Some(Move { build: self.builds.last()?.clone(), at: 0 }))
    }

    /// Whether it has a build at any time, before its `next` move or after it.
    pub fn ever_has(&self, build: &Name) -> bool {
        self.builds.contains(build) || self.next.as_ref().is_some_and(|next| next.build == *build)
    }
}

impl Catalogue {
    /// The title that a console gets for `asked`, if that is a branch or the preview of one.
    pub fn through_branch(&self, asked: &Name, now: u64) -> Option<Name> {
        if let Some(branch) = self.branches.get(asked) {
            // A console that waits for a first release then hears its time.
            let is_held = |it: &&Move| {
                self.titles.get(&it.build).is_some_and(|title| title.release_at >= Some(it.at))
            };
            return branch
                .current(now)
                .or(branch.coming(now).filter(is_held).map(|it| &it.build))
                .cloned();
        }
        let branch = asked.is_preview().then(|| asked.whole().parse().ok())??;
        self.branches.get::<Name>(&branch)?.next.as_ref()?.build.preview()
    }

    /// Tells when a title next gets new players: at its release, or when a branch moves to its build.
    pub fn coming_releases(&self, now: u64) -> impl Fn(&Name, &Title) -> Option<u64> {
        let mut moves = BTreeMap::new();
        for next in self.branches.values().filter_map(|branch| branch.coming(now)) {
            let first = moves.entry(next.build.as_str()).or_insert(next.at);
            *first = next.at.min(*first);
        }
        move |name, title| {
            title.release_at.filter(|at| now < *at).or_else(|| moves.get(name.whole()).copied())
        }
    }

    /// Whether a token allows a name, by itself or through a branch that it lists.
    pub fn check_entitled(&self, claims: &Claims, name: &Name, now: u64) -> Result<(), Refusal> {
        let branches = self.needed_branches(claims, name);
        branches.map_or(Ok(()), |branches| self.check_covered(&branches, name, now))
    }

    /// The names in a token that are or may become branches, unless it allows a title by itself.
    pub fn needed_branches(&self, claims: &Claims, name: &Name) -> Option<Vec<Name>> {
        claims.check_title(name).err()?;
        let listed = claims.titles.iter().flatten().filter_map(|it| it.parse::<Name>().ok());
        let allowed = listed.filter(|listed| claims.check_title(listed).is_ok());
        Some(allowed.filter(|it| !self.titles.contains_key(it)).collect())
    }

    /// Puts first the branches that have a title now.
    pub fn sort_by_cover(&self, branches: &mut [Name], name: &Name, now: u64) {
        branches.sort_by_key(|branch| self.cover(branch, name, now) != Some(Ok(())));
    }

    /// Whether a token for these branches allows a title. That changes as they move.
    pub fn check_covered(&self, branches: &[Name], name: &Name, now: u64) -> Result<(), Refusal> {
        let verdicts = branches.iter().filter_map(|branch| self.cover(branch, name, now));
        verdicts.reduce(Result::or).unwrap_or(Err(Refusal::NotEntitled))
    }

    /// What a token for a branch makes of a title, if the branch has it. Earlier builds count, since an update
    /// may go through them. The coming build may be out on another branch, so only its open parts come early.
    fn cover(&self, branch: &Name, name: &Name, now: u64) -> Option<Result<(), Refusal>> {
        let branch = self.branches.get(branch)?;
        let is_its_build = |build: &Name| build.as_str() == name.whole();
        if branch.builds(now).any(is_its_build) {
            return Some(Ok(()));
        }
        let next = branch.coming(now).filter(|next| name.is_part() && is_its_build(&next.build))?;
        let is_open = self.titles.get(name).is_some_and(|part| self.is_open(&next.build, part));
        Some(if is_open { Ok(()) } else { Err(Refusal::NotReleased) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ids::ObjectId;

    fn name(text: &str) -> Name {
        text.parse().unwrap()
    }

    fn after(moves: &[(&str, u64)], now: u64) -> Branch {
        let moves = moves.iter().map(|&(build, at)| Move { build: name(build), at });
        moves.fold(Branch::default(), |branch, next| branch.with_move(next, now))
    }

    #[test]
    fn a_move_is_put_off_or_called_off_but_never_hastened_or_undone() {
        let cases = [
            (Some(("b", 70)), 10, Some(70)),
            (Some(("b", 0)), 10, Some(50)),
            (Some(("a", 0)), 10, None),
            (Some(("c", 20)), 10, None),
            (None, 10, None),
            (Some(("a", 0)), 50, Some(50)),
        ];
        for (other, now, expected) in cases {
            let mut branch = after(&[("a", 0), ("b", 50)], 10);
            branch.move_no_sooner_than(other.map(|it| after(&[("a", 0), it], now)).as_ref(), now);
            assert_eq!(branch.next, expected.map(|at| Move { build: name("b"), at }), "{other:?}");
        }
    }

    #[test]
    fn a_rollback_forgets_the_later_builds_and_the_coming_move() {
        let branch = after(&[("a", 0), ("b", 0), ("c", 0), ("d", 99), ("b", 0)], 10);
        assert_eq!(branch, Branch { builds: vec![name("a"), name("b")], next: None });
    }

    #[test]
    fn a_rollback_that_was_set_for_later_ends_the_cover_of_later_builds_at_its_time() {
        let live = [name("live")];
        let branches = [(name("live"), after(&[("a", 0), ("b", 0), ("a", 50)], 10))].into();
        let catalogue = Catalogue { branches, ..Catalogue::default() };
        let verdicts = [49, 50].map(|now| catalogue.check_covered(&live, &name("b"), now));
        assert_eq!(verdicts, [Ok(()), Err(Refusal::NotEntitled)]);
    }

    #[test]
    fn the_coming_builds_index_is_neither_named_nor_allowed_before_its_time() {
        let branches = [(name("live"), after(&[("a", 0), ("b", 0), ("c", 50)], 10))].into();
        let catalogue = Catalogue { branches, ..Catalogue::default() };
        let claims = Claims { titles: Some(vec!["live".into()]), ..Claims::unlimited(name("den")) };
        let allows = |title: &Name, now| catalogue.check_entitled(&claims, title, now).is_ok();
        let part = |build| name(build).part(ObjectId([7; 32])).unwrap();
        for (now, current) in [(49, "b"), (50, "c")] {
            assert_eq!(catalogue.through_branch(&name("live"), now), Some(name(current)));
            assert_eq!(allows(&name("c"), now), current == "c");
            assert!(allows(&part("a"), now));
            assert_eq!(allows(&part("c"), now), current == "c");
            assert!(!allows(&name("other"), now) && !allows(&part("other"), now));
        }
        let preview = catalogue.through_branch(&name("live").preview().unwrap(), 49);
        assert_eq!(preview, name("c").preview());
        let limited = Claims { title_prefix: Some(name("red-")), ..claims.clone() };
        assert!(catalogue.check_entitled(&limited, &name("b"), 49).is_err());
    }
}
