//! Which product each build is.
//!
//! A build's index states it. An index from before products can never change, so a command may *give* its build
//! one. Until then, only a branch that has named it links it to other builds.

use immutable_chunkmap::map::MapS;
use immutable_chunkmap::set::SetS;
use serde::{Deserialize, Serialize};

use super::{Branch, Catalogue};
use crate::ids::{Name, ObjectId};
use crate::product::{Lineage, Product};

/// It follows from the history's edits and from the indexes that the history keeps.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Products {
    /// By the hash of the index.
    stated: MapS<ObjectId, Stated>,
    given: MapS<Name, Product>,
    /// The name and the index of each build that states none, by the build's hash. A record of 0.5 has only that.
    by_hash: MapS<ObjectId, SetS<(Name, ObjectId)>>,
    /// The builds that each branch has named while it had one that states none, even if it was rolled back from them
    /// since. Players may have any of them.
    named: MapS<Name, SetS<Name>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Stated {
    build: Name,
    product: Product,
}

impl Products {
    /// Notes what an index states.
    pub fn note_index(&mut self, index: ObjectId, build: Name, product: Product) {
        self.stated.insert_cow(index, Stated { build, product });
    }

    /// Notes which build an index is of, if it states no product.
    pub fn note_older_index(&mut self, index: ObjectId, build: ObjectId, name: Name) {
        self.by_hash.get_or_default_cow(build).insert_cow((name, index));
    }

    /// It counts only for a build whose index states none.
    pub fn give(&mut self, build: Name, product: Product) {
        self.given.insert_cow(build, product);
    }
}

impl Catalogue {
    /// A build's product, if it has one.
    pub fn product_of(&self, build: &Name) -> Option<&Product> {
        self.stated_product(build).or_else(|| self.products.given.get(build))
    }

    /// The one in its index. A copy of that under another name is only a file: were it to have the product, a studio
    /// could learn from it that the fleet has another's build.
    pub fn stated_product(&self, build: &Name) -> Option<&Product> {
        let stated = self.products.stated.get(&self.titles.get(build)?.layout.object())?;
        (stated.build.as_str() == build.whole()).then_some(&stated.product)
    }

    /// Remembers the builds that a branch has now, before a change can drop any.
    pub fn remember_builds(&mut self, branch: &Name, now: u64) {
        let builds = self.branches.get(branch).into_iter().flat_map(|it| it.builds(now));
        let builds = Vec::from_iter(builds.cloned());
        if builds.iter().all(|build| self.stated_product(build).is_some()) {
            return;
        }
        for build in builds {
            self.products.named.get_or_default_cow(branch.clone()).insert_cow(build);
        }
    }

    /// Replaces or removes a branch.
    pub fn set_branch(&mut self, name: &Name, branch: Option<Branch>, now: u64) {
        let Some(branch) = branch else {
            self.products.named.remove_cow(name);
            self.branches.remove(name);
            return;
        };
        self.remember_builds(name, now);
        self.branches.insert(name.clone(), branch);
    }

    /// That of the last of its builds that has one, or else the stated one of a build that it was rolled back from.
    /// An older build may have been there by a slip, since nothing checked its move.
    pub fn product_of_branch(&self, branch: &Name, now: u64) -> Option<&Product> {
        let mut builds = self.branches.get(branch)?.builds(now).rev();
        let mut left = self.products.named.get(branch).into_iter().flatten();
        let own = builds.find_map(|build| self.product_of(build));
        own.or_else(|| left.find_map(|build| self.stated_product(build)))
    }

    /// The builds that a branch has, and its coming one.
    pub fn builds_of_branch<'a>(&'a self, branch: &Name) -> impl Iterator<Item = &'a Name> {
        let branch = self.branches.get(branch).into_iter();
        branch.flat_map(|it| it.builds(0).chain(it.next.iter().map(|next| &next.build)))
    }

    /// The builds with no product that a branch was rolled back from, and that are taken to be of its game. One
    /// may have been here by a slip, so it is left out if a branch of another game has named it too, or if its name
    /// is like none of the branch's builds.
    pub fn left_by_branch<'a>(
        &'a self,
        branch: &'a Name,
        is_same_game: impl Fn(&Name) -> bool,
    ) -> impl Iterator<Item = &'a Name> {
        let has_it = |other: &Name, build: &Name| {
            self.branches[other].ever_has(build) || self.has_named(other, build, 0)
        };
        self.products.named.get(branch).into_iter().flatten().filter(move |build| {
            let mut others = self.branches.keys().filter(|other| has_it(other, build));
            let is_alike = self.builds_of_branch(branch).any(|own| own.stem() == build.stem());
            self.product_of(build).is_none() && is_alike && others.all(&is_same_game)
        })
    }

    /// What to tell a console that gets `title` for `asked`. `installed` is a part of the build that it has: a
    /// part's name has a hash, so another fleet's build of the same name does not pass for this fleet's. A console
    /// that knows no part gives the build's hash.
    pub fn lineage(
        &self,
        title: &Name,
        asked: &Name,
        installed: Option<&Name>,
        now: u64,
    ) -> Option<Lineage> {
        let build = whole_if_preview(title);
        let branch = whole_if_preview(asked);
        let is_version = |old: &Name| match (self.product_of(old), self.product_of(&build)) {
            (Some(old), Some(new)) => Some(old == new),
            _ => self.has_named(&branch, old, now).then_some(true),
        };
        // A hash can be worked out from files, so it must not show what another studio has published.
        let studio_of = |build: &Name| self.product_of(build).map(Product::studio);
        let may_tell = |old: &&Name| {
            self.has_named(&branch, old, now)
                || studio_of(old).is_some_and(|studio| Some(studio) == studio_of(&build))
        };
        let old = installed.and_then(|installed| match installed.as_str().parse() {
            Ok(hash) => {
                self.older_builds(hash).filter(may_tell).max_by_key(|old| is_version(old)).cloned()
            }
            Err(_) => installed.owner().filter(|_| self.titles.contains_key(installed)),
        });
        let lineage = Lineage {
            product: self.products.given.get(&build).cloned(),
            replaces_installed: old.as_ref().and_then(is_version),
            installed_product: old.and_then(|old| self.product_of(&old).cloned()),
        };
        // An answer that says nothing still tells this edge from one of 0.6.
        (installed.is_some() || lineage.product.is_some()).then_some(lineage)
    }

    /// The listed builds that have this hash and state no product.
    fn older_builds(&self, hash: ObjectId) -> impl Iterator<Item = &Name> {
        let noted = self.products.by_hash.get(&hash).into_iter().flatten();
        noted.filter_map(|(name, index)| {
            (self.titles.get(name)?.layout.object() == *index).then_some(name)
        })
    }

    fn has_named(&self, branch: &Name, build: &Name, now: u64) -> bool {
        self.branches.get(branch).is_some_and(|it| it.has(build, now))
            || self.products.named.get(branch).is_some_and(|it| it.contains(build))
    }
}

fn whole_if_preview(name: &Name) -> Name {
    name.owner().filter(|_| name.is_preview()).unwrap_or_else(|| name.clone())
}
