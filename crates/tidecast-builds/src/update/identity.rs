//! What is stated of a build: its name, its product and its kin.

use minicbor::{Decode, Encode};
use tidecast_wire::ids::Name;
use tidecast_wire::product::Product;

use crate::index::Index;
use crate::manifest::BuildId;

/// An extended attribute must fit in one block, which may have only 1 KiB.
const KIN_IN_A_LABEL: usize = 8;

/// What a build is called and what it is a version of.
#[derive(Clone, Default, Encode, Decode)]
pub struct Identity {
    #[n(0)]
    pub build: Option<Name>,
    /// The branch that the folder was last asked for by.
    #[n(1)]
    pub branch: Option<Name>,
    /// Its index's [kin](Index::kin), and the versions that the folder has held.
    #[n(2)]
    pub kin: Vec<BuildId>,
    /// Only 0.6 reads it. Without it, that takes a journal for damaged, and deletes the saves that were on their way.
    #[cbor(n(3), default)]
    pub is_complete: bool,
    #[n(4)]
    pub product: Option<Product>,
    /// Whether its own index states that. Any other word may be corrected later.
    #[cbor(n(5), default)]
    pub is_product_final: bool,
}

impl Identity {
    /// The label of a folder that has the build of `index`.
    pub fn label(&self, index: &Index) -> Vec<u8> {
        let mut short = self.clone();
        short.kin.truncate(KIN_IN_A_LABEL);
        minicbor::to_vec((index.build, &index.full, short)).expect("a vector takes anything")
    }

    /// Keeps what was known of a version that the folder held, so that the player can go back to it.
    pub fn inherit(&mut self, held: BuildId, earlier: &Self) {
        self.branch = self.branch.take().or(earlier.branch.clone());
        self.product = self.product.take().or(earlier.product.clone());
        for build in [held].into_iter().chain(earlier.kin.iter().copied()) {
            if !self.kin.contains(&build) && self.kin.len() < 2 * Index::MAX_KIN {
                self.kin.push(build);
            }
        }
    }
}
