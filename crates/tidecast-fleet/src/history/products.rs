//! A branch and a build's patches stay within one product.

use std::collections::BTreeSet;

use bytes::Bytes;
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::ids::Name;
use tidecast_wire::product::{Product, build_in};

use super::command::Intent;
use super::edit::Edit;
use super::entry::object_of;
use super::state::State;
use crate::error::Rejection;

impl State {
    /// Notes the products that these indexes state, and the builds of those that state none.
    pub(crate) fn note_indexes(&mut self, indexes: &[Bytes]) {
        for index in indexes {
            let Some((build, name)) = build_in(index) else { continue };
            let products = &mut self.catalogue().products;
            match Product::stated_in(index) {
                Some(product) => products.note_index(object_of(index), name, product),
                None => products.note_older_index(object_of(index), build, name),
            }
        }
    }

    pub(super) fn check_products(&self, edit: &Edit, intent: &Intent) -> Result<(), Rejection> {
        let catalogue = &*self.catalogue;
        match edit {
            // One that is listed already must be able to come back.
            Edit::Publish(name, _) if !catalogue.titles.contains_key(name) => {
                check_parts(catalogue, name, intent)
            }
            Edit::SetBranch { name, branch: Some(new), now, .. } => {
                let old = catalogue.branches.get(name).cloned().unwrap_or_default();
                // Nothing may stand in the way of a rollback.
                let onward = new.last_move().filter(|to| !old.has(&to.build, *now));
                onward.map_or(Ok(()), |to| check_move(catalogue, name, &to.build, *now))
            }
            Edit::GiveProduct(builds, product) => {
                builds.iter().try_for_each(|build| check_gift(catalogue, build, product))?;
                let mut after = self.clone();
                after.make(edit);
                check_branches_of_changed_builds(catalogue, &after.catalogue)
            }
            _ => Ok(()),
        }
    }
}

fn check_parts(catalogue: &Catalogue, name: &Name, intent: &Intent) -> Result<(), Rejection> {
    let Some(product) = intent.indexes.first().and_then(|index| Product::stated_in(index)) else {
        return Ok(());
    };
    let owners = BTreeSet::from_iter(intent.parts.iter().flatten().filter_map(Name::owner));
    for owner in owners {
        if let Some(other) = catalogue.product_of(&owner).filter(|other| **other != product) {
            return Err(Rejection::InWords(format!(
                "{name} is of the product {product}, and can't have a patch to {owner}, which is of {other}"
            )));
        }
    }
    Ok(())
}

fn check_move(catalogue: &Catalogue, name: &Name, build: &Name, now: u64) -> Result<(), Rejection> {
    let Some(product) = catalogue.product_of_branch(name, now) else {
        return Ok(());
    };
    match catalogue.product_of(build) {
        Some(other) if other == product => Ok(()),
        Some(other) => Err(Rejection::InWords(format!(
            "{name} is a branch of the product {product}, and {build} is of {other}. Another product needs another branch"
        ))),
        None => Err(Rejection::InWords(format!(
            "{name} is a branch of the product {product}, and {build} has none. \
             If it is the same game, say so with `tidecast set-product`"
        ))),
    }
}

fn check_gift(catalogue: &Catalogue, build: &Name, product: &Product) -> Result<(), Rejection> {
    if !catalogue.titles.contains_key(build) || !catalogue.is_build(build) {
        return Err(Rejection::InWords(format!(
            "no build or branch is named {:?}",
            build.as_str()
        )));
    }
    match catalogue.stated_product(build) {
        Some(own) if own != product => Err(Rejection::InWords(format!(
            "{build} was published as the product {own}, and a build never changes"
        ))),
        _ => Ok(()),
    }
}

/// A build may be on several branches, so what it is given must suit them all.
fn check_branches_of_changed_builds(
    before: &Catalogue,
    after: &Catalogue,
) -> Result<(), Rejection> {
    for branch in after.branches.keys() {
        let builds = || after.builds_of_branch(branch);
        if builds().all(|build| before.product_of(build) == after.product_of(build)) {
            continue;
        }
        let mut products = builds().filter_map(|build| Some((build, after.product_of(build)?)));
        let (first, product) = products.next().expect("one has been given a product");
        if let Some((build, other)) = products.find(|(_, other)| *other != product) {
            return Err(Rejection::InWords(format!(
                "the branch {branch} would have {first} of the product {product}, and {build} of {other}. \
                 If those are two games, remove that branch first, and set it again"
            )));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests;
