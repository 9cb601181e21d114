//! An archive's store in memory.

use std::collections::BTreeMap;
use std::fmt;
use std::future::ready;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use tidecast_archive::{Answer, Created, Error, Store};

/// A store that answers at once. The cluster adds the delays.
#[derive(Default)]
pub struct MemoryStore(Mutex<Contents>);

/// What a store holds, and how it behaves.
#[derive(Clone, Default)]
pub struct Contents {
    pub objects: BTreeMap<String, Bytes>,
    pub mishap: Option<Mishap>,
    /// Puts that have failed, and have yet to land.
    pub late: Vec<(String, Bytes)>,
}

/// What goes wrong with a put.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mishap {
    /// It lands, and its caller gets an error.
    LostReply,
    /// Its caller gets an error, and it lands later.
    LatePut,
}

impl MemoryStore {
    /// Its objects, to look at or to harm.
    pub fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().unwrap()
    }
}

impl Store for MemoryStore {
    fn create<'a>(&'a self, key: &'a str, bytes: Bytes) -> Answer<'a, Created> {
        let mut contents = self.contents();
        let created =
            if contents.objects.contains_key(key) { Created::Exists } else { Created::New };
        if contents.mishap == Some(Mishap::LatePut) {
            contents.late.push((key.into(), bytes));
        } else {
            contents.objects.entry(key.into()).or_insert(bytes);
        }
        Box::pin(ready(contents.mishap.map_or(Ok(created), |_| Err(Error("it timed out".into())))))
    }

    fn get<'a>(&'a self, key: &'a str) -> Answer<'a, Option<Bytes>> {
        Box::pin(ready(Ok(self.contents().objects.get(key).cloned())))
    }

    fn list<'a>(&'a self, folder: &'a str) -> Answer<'a, Vec<String>> {
        let within = |key: &String| Some(key.strip_prefix(folder)?.strip_prefix('/')?.to_owned());
        Box::pin(ready(Ok(self.contents().objects.keys().filter_map(within).collect())))
    }
}

impl fmt::Display for MemoryStore {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("memory")
    }
}
