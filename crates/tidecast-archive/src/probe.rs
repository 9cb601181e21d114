//! The test that a store must pass before a fleet depends on it.

use bytes::Bytes;

use crate::store::{Created, Error, Store};

const KEY: &str = "probe";
const FIRST: Bytes =
    Bytes::from_static(b"Tidecast keeps a fleet's history here. Delete nothing.\n");
const SECOND: Bytes = Bytes::from_static(b"This store replaced an object, so it is unsafe.\n");

/// Checks that the store takes an object, and refuses a second under the same key.
///
/// Some S3 servers ignore the condition of a put, and two fleets would then both win one slot.
pub async fn probe(store: &dyn Store) -> Result<(), Error> {
    // An earlier probe may have left it.
    let _either = store.create(KEY, FIRST).await?;
    let before = store.get(KEY).await?;
    let is_refused = store.create(KEY, SECOND).await? == Created::Exists;
    if is_refused && before != Some(SECOND) && store.get(KEY).await? == before {
        return Ok(());
    }
    let cause = "it let a second write replace the object `probe`, and an archive must refuse that";
    Err(Error::of(store, cause))
}
