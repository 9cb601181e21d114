//! `tidecast set-product`, and which product a publisher means by a bare name.

use anyhow::{Context, Result, ensure};
use clap::Args;
use tidecast_builds::Product;
use tidecast_edge::admin::TitleStatus;
use tidecast_wire::ids::Name;

use crate::studios::Studios;
use crate::{FleetOption, say};

#[derive(Args)]
pub struct SetProduct {
    #[command(flatten)]
    fleet: FleetOption,
    /// The product, as `publish --product` takes it
    product: Product,
    /// A build, or a branch for all that it has named
    #[arg(value_name = "BUILD", required = true)]
    names: Vec<Name>,
}

impl SetProduct {
    pub fn run(self) -> Result<()> {
        self.fleet.change(|client| {
            let titles = client.committed_titles(None)?;
            let studios = Studios::known_to(&self.fleet.open()?, client)?;
            let product = qualify(&self.product, &self.names[0], &studios, &titles)?;
            for name in &self.names {
                let other = qualify(&self.product, name, &studios, &titles)?;
                ensure!(
                    other == product,
                    "that would be both {product} and {other}, so give each studio's by itself"
                );
            }
            let given = client.give_product(self.names.clone(), product.clone());
            let builds = given.with_context(|| format!("can't give the product {product}"))?;
            Ok(builds.iter().try_for_each(|build| say!("{build} is of the product {product}"))?)
        })
    }
}

/// The product that is meant for `build`. A bare name is qualified by the studio that owns the build's name, so that
/// two studios' `game` are two products. If that studio's builds have a product of that name already, as when the
/// operator began it, it stays the same one.
pub(super) fn qualify(
    stated: &Product,
    build: &Name,
    studios: &Studios,
    titles: &[TitleStatus],
) -> Result<Product> {
    if stated.studio().is_some() {
        return Ok(stated.clone());
    }
    let alike = titles.iter().filter_map(|title| Some((&title.name, title.product.as_ref()?)));
    let alike = Vec::from_iter(alike.filter(|(_, product)| product.name() == stated.name()));
    // The history may lack a studio of 0.6, but a product shows that its own exists.
    let shown = || alike.iter().filter_map(|it| it.1.studio()).find(|studio| is_of(studio, build));
    let Some(studio) = studios.owner(build).or_else(shown) else {
        return Ok(stated.clone());
    };
    let own: Product = format!("{studio}/{stated}").parse()?;
    let in_use = Vec::from_iter(alike.iter().filter(|it| is_of(studio, it.0)).map(|it| it.1));
    Ok(match in_use.first() {
        Some(&other) if !in_use.contains(&&own) => other.clone(),
        _ => own,
    })
}

fn is_of(studio: &str, name: &Name) -> bool {
    name.as_str().strip_prefix(studio).is_some_and(|rest| rest.starts_with(['-', '/']))
}
