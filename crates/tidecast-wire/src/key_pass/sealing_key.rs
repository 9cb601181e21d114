//! The keys under which edges seal passes.
//!
//! Whoever has one can forge passes, and read the answers to all that descend from them. So it is
//! random, is kept only on edges' disks, and names the [`Expulsions`] under which it was drawn. An
//! edge that is expelled later has had it, and one that was expelled before never gets it.

use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use super::{open, seal};
use crate::catalogue::{Catalogue, Epoch};
use crate::secret::Secret;
use crate::tagged;
use crate::time::TimeOfDay;
use crate::varint::{self, Reader};

/// A key lasts this long after it was last the fleet's choice.
pub const KEY_LIFE: Duration = Duration::from_secs(3600);

/// Digests of which edges the history has shut out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Expulsions {
    /// Of the certificates that are revoked and may be edges'.
    #[n(0)]
    pub revoked: u64,
    /// Of the edges that were removed.
    #[n(1)]
    pub removed: u64,
}

/// A key that seals passes. Its times are in seconds since 1970.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Encode, Decode)]
pub struct SealingKey {
    #[n(0)]
    secret: Secret,
    /// Tells it from the fleet's other keys, and nothing of its secret.
    #[cbor(n(1), with = "minicbor::bytes")]
    id: [u8; 4],
    /// Those that the history had when it was drawn.
    #[n(2)]
    pub expulsions: Expulsions,
    /// When that was, and by which edge. The fleet's choice is the least of those that are not retired.
    #[n(3)]
    pub drawn: (u64, u16),
    /// When it ends, unless it is the fleet's choice before then.
    #[n(4)]
    pub good_until: u64,
    /// Whether an edge has been removed since. That stands though a restore should lose the removal.
    #[n(5)]
    pub is_retired: bool,
}

impl SealingKey {
    /// A key of these random bytes.
    pub fn new(random: [u8; 32], expulsions: Expulsions, drawn: (u64, u16)) -> Self {
        let id = *Secret::derive("tidecast pass key id 1", &[&random])
            .expose()
            .first_chunk()
            .expect("it has 32 bytes");
        let (secret, good_until) = (Secret::new(random), drawn.0 + KEY_LIFE.as_secs());
        Self { secret, id, expulsions, drawn, good_until, is_retired: false }
    }

    /// The name by which its passes call it.
    pub fn id(&self) -> [u8; 4] {
        self.id
    }

    /// Whether no edge that has had it is shut out.
    pub fn is_current(&self, catalogue: &Catalogue) -> bool {
        !self.is_retired && self.expulsions == catalogue.expulsions
    }

    /// Whether its passes count. If a removed edge has it, no doubt about the time of day lengthens its life.
    pub fn is_good(&self, catalogue: &Catalogue, time: TimeOfDay) -> bool {
        let now = if self.is_current(catalogue) { time.earliest } else { time.latest };
        self.expulsions.revoked == catalogue.expulsions.revoked && now < self.good_until
    }

    /// The key as one edge tells it to the others, unless the catalogue has no epoch that is safe for that.
    ///
    /// Edges talk over mutual TLS, but one that is being expelled may be on a connection for a moment longer. So the
    /// key is also sealed under an epoch's secret which that edge never gets. It can then neither learn the next
    /// key nor plant one.
    pub fn to_share(&self, catalogue: &Catalogue) -> Option<Vec<u8>> {
        let (epoch, mut head, mut text) = (unexposed(catalogue).next()?, Vec::new(), Vec::new());
        varint::put(&mut head, epoch.sequence);
        tagged::put(&mut text, self);
        Some(seal(&sharing_key(epoch), head, &text))
    }

    /// The reverse.
    pub fn from_shared(shared: &[u8], catalogue: &Catalogue) -> Option<Self> {
        let mut reader = Reader::new(shared);
        let sequence = reader.varint().ok()?;
        let epoch = unexposed(catalogue).find(|epoch| epoch.sequence == sequence)?;
        minicbor::decode(&open(&sharing_key(epoch), shared, shared.len() - reader.len())?).ok()
    }

    /// Each second has a key of its own, so that none seals very many passes.
    pub(super) fn for_second(&self, second: u64) -> Secret {
        Secret::derive("tidecast key pass 2", &[self.secret.expose(), &second.to_le_bytes()])
    }

    pub(super) fn secret_of(&self, sealed: &[u8]) -> Secret {
        Secret::derive("tidecast key pass secret 2", &[self.secret.expose(), sealed])
    }
}

/// The epochs whose secrets no expelled edge has. The one before the last comes first, as another edge may lack the last.
fn unexposed(catalogue: &Catalogue) -> impl Iterator<Item = &Epoch> {
    let epochs = catalogue.epochs.iter().rev();
    let epochs = epochs.clone().skip(1).chain(epochs.take(1));
    epochs.filter(|epoch| epoch.sequence > catalogue.exposed_epoch)
}

fn sharing_key(epoch: &Epoch) -> Secret {
    Secret::derive("tidecast pass key sharing 1", &[epoch.secret.expose()])
}
