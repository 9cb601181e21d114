//! The names by which what an install wants may have been refused. Storing, recalling and lifting all go by this list.

use tidecast_console::{Name, Refusal, Relatives};
use tidecast_wire::mirror::NameMark;

/// What an install has asked for, and what that has led to.
pub struct Names {
    /// A build, a branch, or the preview of either.
    pub asked: Name,
    /// The build, once its index has come.
    pub build: Option<Name>,
}

/// A name under which a refusal may be stored, or the mark of one.
pub struct Alias<N> {
    pub name: N,
    pub reach: Reach,
}

/// Which of another name's refusals hold for this install too.
#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    /// All, since it stands for the very same thing.
    Same,
    /// A build and its preview are owned and withdrawn together, but the preview is released first.
    Build,
    /// A branch's next build may be preloaded while its present one is held or withdrawn.
    Entitlement,
}

impl Reach {
    pub fn covers(self, reason: Refusal) -> bool {
        match self {
            Self::Same => true,
            Self::Build => matches!(reason, Refusal::NotEntitled | Refusal::Withdrawn),
            Self::Entitlement => reason == Refusal::NotEntitled,
        }
    }
}

impl Names {
    /// Those for which an edge's offer speaks too.
    pub fn own(&self) -> Vec<Alias<Name>> {
        let (index, preview) = (self.build.clone(), self.build.as_ref().and_then(Name::preview));
        let (same, other) = if self.is_preload() { (preview, index) } else { (index, preview) };
        let owner = self.asked.owner().filter(|_| self.is_preload());
        let all = [
            (Some(self.asked.clone()), Reach::Same),
            (same, Reach::Same),
            (other, Reach::Build),
            (owner, Reach::Entitlement),
        ];
        let alias = |(name, reach): (Option<Name>, _)| Some(Alias { name: name?, reach });
        all.into_iter().filter_map(alias).collect()
    }

    /// Those of which a refusal that has just come is true. Once there is a build, a want of entitlement may only
    /// mean that the branch has left it.
    pub fn refused_by(&self, reason: Refusal) -> Vec<Name> {
        let is_refused = |it: &Alias<Name>| {
            it.reach == Reach::Same || self.build.is_none() && it.reach.covers(reason)
        };
        self.own().into_iter().filter(is_refused).map(|it| it.name).collect()
    }

    /// The branches that, by the mirror's word, lead to the same build. A player who is refused one is never told
    /// its build.
    pub fn related(&self, Relatives { branches, peers }: Relatives) -> Vec<Alias<NameMark>> {
        let is_by_branch = self.build.as_ref().is_some_and(|it| it.as_str() != self.asked.whole());
        let (of_branch, of_peer) = match (self.is_preload(), is_by_branch) {
            (true, _) => (Reach::Entitlement, Reach::Entitlement),
            (false, true) => (Reach::Same, Reach::Build),
            (false, false) => (Reach::Same, Reach::Entitlement),
        };
        let branches = branches.into_iter().map(|name| Alias { name, reach: of_branch });
        branches.chain(peers.into_iter().map(|name| Alias { name, reach: of_peer })).collect()
    }

    fn is_preload(&self) -> bool {
        self.asked.is_preview()
    }
}
