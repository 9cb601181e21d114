//! What every store promises.

use std::{fmt, pin::Pin, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A create-only store of objects.
///
/// A key is one or more parts joined by `/`. A part has only ASCII letters, digits and `-`.
/// `Display` says where the store is, for messages.
pub trait Store: fmt::Display + Send + Sync + 'static {
    /// Stores `bytes` under `key`, whole and durably, unless the key is taken.
    ///
    /// After an error or a dropped call, the object may still appear at any later time.
    fn create<'a>(&'a self, key: &'a str, bytes: Bytes) -> Answer<'a, Created>;

    /// The object under `key`. Whatever this returns is durable.
    fn get<'a>(&'a self, key: &'a str) -> Answer<'a, Option<Bytes>>;

    /// The last parts of the keys directly under `folder`, such as `log`, in ascending order.
    fn list<'a>(&'a self, folder: &'a str) -> Answer<'a, Vec<String>>;

    /// The same. A store that lists in pages asks at once for the parts that end with these names, and for the rest.
    ///
    /// If its pages are sorted and their order is not, it may skip names before the last of the `ends`.
    fn list_in_parts<'a>(&'a self, folder: &'a str, _ends: Vec<String>) -> Answer<'a, Vec<String>> {
        self.list(folder)
    }

    /// How long its last call took, if it sees calls end after their callers have given up.
    fn slowness(&self) -> Duration {
        Duration::ZERO
    }
}

/// The most bytes that every store takes in one object.
pub const MAX_OBJECT: usize = 256 << 20;

/// What a store will answer. The caller sets the deadline.
pub type Answer<'a, T> = Pin<Box<dyn Future<Output = Result<T, Error>> + Send + 'a>>;

/// How [`Store::create`] ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[must_use]
pub enum Created {
    /// This call stored the object.
    New,
    /// The key was taken, perhaps by an earlier try of the same caller.
    Exists,
}

/// The store gave no answer. The text names the store and the cause.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Error(pub String);

impl Error {
    pub(crate) fn of(store: &dyn fmt::Display, cause: impl fmt::Display) -> Self {
        Self(format!("can't use the archive at {store}: {cause}"))
    }
}

/// Whether `key` is spelled as [`Store`] asks, so that it can't lead out of a folder.
pub(crate) fn is_key(key: &str) -> bool {
    let is_part = |part: &str| {
        !part.is_empty() && part.bytes().all(|b| b.is_ascii_alphanumeric() || b == b'-')
    };
    key.split('/').all(is_part)
}
