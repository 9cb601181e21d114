//! The edge's side of giving builds a product.

use std::collections::BTreeSet;

use tidecast_fleet::{Edit, Stamp};
use tidecast_trust::Certificate;
use tidecast_wire::ids::Name;
use tidecast_wire::product::Product;

use super::{Server, confirmed, refused};
use crate::admin::protocol::{Answer, Given};

impl Server {
    /// A branch stands for its builds, and for those that it was rolled back from.
    pub(super) async fn give_product(
        &self,
        stamp: Stamp,
        (names, caller): (Vec<Name>, &Certificate),
        product: Product,
    ) -> Answer<Given> {
        self.check_may_state(&product, caller)?;
        let (catalogue, mut builds) = (self.catalogue(true), BTreeSet::new());
        let is_same_game = |branch: &Name| {
            names.contains(branch)
                || catalogue.product_of_branch(branch, self.seconds()) == Some(&product)
        };
        for name in &names {
            if catalogue.branches.contains_key(name) {
                builds.extend(catalogue.builds_of_branch(name).cloned());
                builds.extend(catalogue.left_by_branch(name, is_same_game).cloned());
            } else {
                builds.insert(name.clone());
            }
        }
        // The operator may have moved a studio's branch to a build that is not the studio's.
        builds.retain(|build| build.as_str().starts_with(&caller.prefix()));
        let builds = Vec::from_iter(builds);
        confirmed(self.edit(stamp, Edit::GiveProduct(builds.clone(), product.clone()))).await?;
        tracing::info!(%product, ?builds, "gave builds a product");
        Ok(Given { builds })
    }

    /// A studio may state its own products, and any that the operator has given one of its builds.
    pub(super) fn check_may_state(&self, product: &Product, caller: &Certificate) -> Answer<()> {
        let (prefix, catalogue) = (caller.prefix(), self.catalogue(true));
        let Some(studio) = prefix.strip_suffix(['-', '/']) else { return Ok(()) };
        let mut own = catalogue.titles.keys().filter(|name| name.as_str().starts_with(&prefix));
        if product.studio() == Some(studio)
            || own.any(|it| catalogue.product_of(it) == Some(product))
        {
            return Ok(());
        }
        Err(refused(format!("this certificate is only for products that start with \"{studio}/\"")))
    }
}
