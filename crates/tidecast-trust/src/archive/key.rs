//! The file `archive.key`, in the fleet's own folder and in each edge's.

use std::fmt;
use std::path::Path;

use zeroize::Zeroizing;

use crate::files::{read_text, write_private};
use crate::{Error, key_mark};

/// The key that seals the entries of a fleet's history.
#[derive(Clone)]
pub struct ArchiveKey(Zeroizing<[u8; 32]>);

impl ArchiveKey {
    pub(crate) const FILE_NAME: &str = "archive.key";

    /// A key with these bytes.
    pub fn new(bytes: [u8; 32]) -> Self {
        Self(bytes.into())
    }

    /// Its bytes.
    pub fn expose(&self) -> &[u8; 32] {
        &self.0
    }

    pub(crate) fn generate() -> Self {
        Self(key_mark::generate())
    }

    pub(crate) fn load(folder: &Path) -> Result<Self, Error> {
        let (path, mut key) = (folder.join(Self::FILE_NAME), Self::new([0; 32]));
        // The parser's own message could quote part of the key.
        hex::decode_to_slice(Zeroizing::new(read_text(&path)?).trim(), &mut *key.0)
            .map_err(|_| Error::invalid(&path, "not a key of 64 hex digits"))?;
        Ok(key)
    }

    pub(crate) fn save(&self, folder: &Path) -> Result<(), Error> {
        write_private(&folder.join(Self::FILE_NAME), &Zeroizing::new(hex::encode(self.expose())))
    }
}

impl fmt::Debug for ArchiveKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an archive key")
    }
}
