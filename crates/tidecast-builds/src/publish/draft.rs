//! Puts an index together from the earlier builds, or finds out how a lost one was.

use crate::index::{Index, Part, Patch};

#[derive(Clone)]
pub(super) struct Draft {
    /// It has only the build's own patches.
    pub index: Index,
    inherited: Vec<Patch>,
}

/// An earlier build, with its index if it is on the fleet, and the patches that would have been made with it.
#[derive(Clone)]
pub(super) struct Candidate {
    pub index: Option<Index>,
    pub back: Option<Patch>,
    pub forward: Option<Patch>,
}

/// What an earlier build was to a publish. That depended on its release and on the branches of the day.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    Current,
    Released,
    Held,
    Unused,
}

impl Draft {
    pub fn new(index: Index) -> Self {
        Self { index, inherited: Vec::new() }
    }

    pub fn follow(&mut self, earlier: &Index) {
        self.come_after(earlier);
        // This build's players may still be waiting for the key of a preload that others have.
        let is_plain = |part: &Part| part.key.is_none();
        self.index
            .earlier
            .extend(is_plain(&earlier.full).then(|| (earlier.build, earlier.full.clone())));
        self.inherited.extend(earlier.patches.iter().filter(|it| is_plain(&it.part)).cloned());
    }

    pub fn come_after(&mut self, earlier: &Index) {
        self.index.serial = self.index.serial.max(earlier.serial.saturating_add(1));
    }

    pub fn index(&self) -> Index {
        let mut index = self.index.clone();
        for patch in &self.inherited {
            if !index.patches.contains(patch) {
                index.patches.push(patch.clone());
            }
        }
        index.patches.truncate(Index::MAX_PATCHES);
        index.earlier.truncate(Index::MAX_EARLIER);
        index
    }

    /// Tries the candidates from `depth` on in each role, or in only one past as many as `publish` picks by itself.
    pub fn find(
        &self,
        candidates: &[Candidate],
        depth: usize,
        is_it: &dyn Fn(&Index) -> bool,
    ) -> Option<Index> {
        let Some(candidate) = candidates.get(depth) else {
            // Version 0.5 declared no kin.
            return Some(self.index())
                .filter(is_it)
                .or_else(|| Some(Index { kin: None, ..self.index() }).filter(is_it));
        };
        let roles: &[Role] = match candidate.index {
            _ if depth >= Index::MAX_EARLIER => &[Role::Released],
            Some(_) => &[Role::Current, Role::Released, Role::Held, Role::Unused],
            None => &[Role::Released, Role::Unused],
        };
        roles.iter().find_map(|role| self.with(candidate, *role).find(candidates, depth + 1, is_it))
    }

    fn with(&self, Candidate { index, back, forward }: &Candidate, role: Role) -> Self {
        let mut draft = self.clone();
        match (role, index) {
            (Role::Current | Role::Released, Some(index)) => draft.follow(index),
            (Role::Held, Some(index)) => draft.come_after(index),
            _ => {}
        }
        draft.index.patches.extend(back.clone().filter(|_| role == Role::Current));
        draft.index.patches.extend(forward.clone().filter(|_| role != Role::Unused));
        draft
    }
}
