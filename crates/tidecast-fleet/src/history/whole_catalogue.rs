//! A catalogue as a checkpoint stores it, with the parts that its own encoding leaves out.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidecast_wire::catalogue::Catalogue;

pub fn serialize<S: Serializer>(catalogue: &Catalogue, to: S) -> Result<S::Ok, S::Error> {
    // This names every field, so that nobody can add one that a checkpoint would lose.
    let Catalogue {
        products,
        revoked_serials,
        // The history has no epochs, and its roster gives the expulsions.
        epochs: _,
        exposed_epoch: _,
        expulsions: _,
        // The catalogue's own encoding has these.
        edges: _,
        ipv6_edges: _,
        voters: _,
        titles: _,
        branches: _,
        revoked: _,
        network: _,
        token_keys: _,
    } = catalogue;
    (catalogue, products, revoked_serials).serialize(to)
}

pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Arc<Catalogue>, D::Error> {
    let (catalogue, products, revoked_serials) = Deserialize::deserialize(from)?;
    Ok(Catalogue { products, revoked_serials, ..catalogue }.into())
}
