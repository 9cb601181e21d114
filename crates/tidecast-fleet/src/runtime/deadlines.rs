//! A store whose calls don't hang.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidecast_archive::{Answer, Created, Error, Store};

/// Every request begins with a small call, so this is how soon a store that hangs is tried again.
const SMALL: Duration = Duration::from_secs(4);
/// Entries can have megabytes, and there can be many to list.
const LARGE: Duration = Duration::from_secs(60);

/// Makes each of a store's calls fail if it takes far longer than it should.
pub fn with_deadlines(store: Arc<dyn Store>) -> Arc<dyn Store> {
    Arc::new(Deadlines(store))
}

struct Deadlines(Arc<dyn Store>);

impl Deadlines {
    fn limit<'a, T: 'a>(&'a self, key: &str, call: Answer<'a, T>) -> Answer<'a, T> {
        let least = if key.starts_with("log") { LARGE } else { SMALL };
        let limit = (4 * self.0.slowness()).clamp(least, LARGE);
        let late = move |_| Error(format!("{self} has not answered in {} s", limit.as_secs()));
        Box::pin(async move { tokio::time::timeout(limit, call).await.map_err(late)? })
    }
}

impl Store for Deadlines {
    fn create<'a>(&'a self, key: &'a str, bytes: Bytes) -> Answer<'a, Created> {
        self.limit(key, self.0.create(key, bytes))
    }

    fn get<'a>(&'a self, key: &'a str) -> Answer<'a, Option<Bytes>> {
        self.limit(key, self.0.get(key))
    }

    fn list<'a>(&'a self, folder: &'a str) -> Answer<'a, Vec<String>> {
        self.limit(folder, self.0.list(folder))
    }

    fn list_in_parts<'a>(&'a self, folder: &'a str, ends: Vec<String>) -> Answer<'a, Vec<String>> {
        self.limit(folder, self.0.list_in_parts(folder, ends))
    }
}

impl fmt::Display for Deadlines {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
