//! The key with which an export signs its branch files.

use std::path::Path;

use aws_lc_rs::signature::Ed25519KeyPair;
use tidecast_wire::mirror::{BranchFile, MirrorKey};

use crate::Error;
use crate::key_file::{create_key, load_key};

/// An Ed25519 key, from a PKCS #8 file in PEM.
pub struct MirrorSigner(Ed25519KeyPair);

impl MirrorSigner {
    /// Makes a new key, and saves it at `path`.
    pub fn create(path: &Path) -> Result<Self, Error> {
        create_key(path).and_then(|_| Self::load(path))
    }

    /// Reads the key at `path`.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let pair = Ed25519KeyPair::from_pkcs8_maybe_unchecked(load_key(path)?.serialized_der());
        pair.map(Self).map_err(|_| Error::invalid(path, "not an Ed25519 key"))
    }

    /// Its public half, which launchers hold.
    pub fn key(&self) -> MirrorKey {
        MirrorKey::of(&self.0)
    }

    /// A branch file's bytes.
    pub fn sign(&self, file: &BranchFile) -> Vec<u8> {
        file.sign(&self.0)
    }
}
