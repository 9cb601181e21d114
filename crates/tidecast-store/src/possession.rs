//! Showing that one has an object's bytes, and not only its hash.

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::{BlockIndex, Name};

use crate::{ReadError, StoredObject};

/// A hash of all of an object's bytes, keyed by the name that they are to have.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Possession(pub(crate) [u8; 32]);

/// An edge's own working of a [`Possession`].
#[derive(Debug)]
pub struct PossessionCheck {
    hasher: blake3::Hasher,
    blocks: BlockIndex,
}

pub(crate) fn hasher(name: &Name) -> blake3::Hasher {
    blake3::Hasher::new_keyed(&blake3::derive_key("tidecast possession", name.as_str().as_bytes()))
}

impl PossessionCheck {
    /// A check that has read nothing yet.
    pub fn new(name: &Name) -> Self {
        Self { hasher: hasher(name), blocks: 0 }
    }

    /// How many blocks it has read.
    pub fn blocks(&self) -> BlockIndex {
        self.blocks
    }

    /// Reads up to `most` more blocks. After an error, it can go on from the block that failed.
    pub fn read(&mut self, object: &StoredObject, most: usize) -> Result<(), ReadError> {
        for block in (self.blocks..object.layout().blocks()).take(most) {
            self.hasher.update(object.read_in_bulk(block, Vec::new())?.data());
            self.blocks += 1;
        }
        Ok(())
    }

    /// Whether what it has read gives this proof.
    pub fn confirms(&self, proof: Possession) -> bool {
        self.hasher.finalize() == proof.0
    }
}
