//! Sums up which edges a history has shut out, for the keys that seal passes to be bound to.
//!
//! A count would not do, since a history that was restored can reach the same count by other edges.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidecast_trust::Revocations;
use tidecast_wire::key_pass::Expulsions;

use crate::history::state::State;

#[derive(Clone, Default)]
pub struct Expelled {
    /// The last lists of revoked certificates, which are slow to read, and their digest.
    lists: Option<(Arc<BTreeSet<String>>, u64)>,
}

impl Expelled {
    pub fn digest(&mut self, state: &State) -> Expulsions {
        let lists = &state.revoked_certificates;
        self.lists.take_if(|(known, _)| !Arc::ptr_eq(known, lists));
        let (_, revoked) = self.lists.get_or_insert_with(|| {
            let serials = lists.iter().flat_map(|list| Revocations::edges_serials_in(list));
            (lists.clone(), digest(serials.collect()))
        });
        // A removed voter gets epochs' secrets until it has given up its vote.
        let removed = state.members.removed.iter().map(|edge| {
            let [high, low] = edge.0.to_be_bytes();
            vec![high, low, state.members.edges.contains_key(edge).into()]
        });
        Expulsions { revoked: *revoked, removed: digest(removed.collect()) }
    }
}

/// It is 0 for none.
fn digest(items: BTreeSet<Vec<u8>>) -> u64 {
    items.iter().fold(0, |digest: u64, item| {
        let hash = blake3::Hasher::new().update(&digest.to_le_bytes()).update(item).finalize();
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    })
}
