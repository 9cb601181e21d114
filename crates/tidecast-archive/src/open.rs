//! Opening one fleet's part of the store that an address names.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidecast_trust::{ArchiveAddress, Credentials, FleetDir};

use crate::bucket::Bucket;
use crate::client::{Caller, Client};
use crate::folder::Folder;
use crate::location::Location;
use crate::store::{Answer, Created, Error, Store};

/// The archive at `address`, for an edge. It is not contacted yet.
pub fn for_edge(
    address: &ArchiveAddress,
    credentials: Arc<Credentials>,
) -> Result<Arc<dyn Store>, Error> {
    for_edge_at(&Location::here(address), credentials)
}

/// The same, at a place that a mark has named.
pub fn for_edge_at(
    place: &Location,
    credentials: Arc<Credentials>,
) -> Result<Arc<dyn Store>, Error> {
    open(place, credentials.config().authority_fingerprint(), || {
        let (_, tls) = credentials.peer_tls();
        Ok(Caller { tls, revoked: Box::new(move || credentials.revocations()) })
    })
}

/// The same, for a command that has the fleet's own folder.
pub fn for_admin(address: &ArchiveAddress, fleet: &FleetDir) -> Result<Arc<dyn Store>, Error> {
    for_admin_at(&Location::here(address), fleet)
}

/// The same, at a place that another process has named.
pub fn for_admin_at(place: &Location, fleet: &FleetDir) -> Result<Arc<dyn Store>, Error> {
    open(place, fleet.authority_fingerprint(), || {
        let revoked = fleet.revocations()?;
        Ok(Caller { tls: fleet.admin_tls()?, revoked: Box::new(move || revoked.to_pem()) })
    })
}

fn open(
    place: &Location,
    fleet: String,
    caller: impl FnOnce() -> Result<Caller, tidecast_trust::Error>,
) -> Result<Arc<dyn Store>, Error> {
    let whole: Box<dyn Store> = match &place.address {
        ArchiveAddress::Folder(root) => Box::new(Folder::new(root)),
        ArchiveAddress::Bucket { name, prefix } => {
            Box::new(Bucket::new(place.bucket_settings()?, name, prefix)?)
        }
        ArchiveAddress::Server(host) => {
            let caller = caller().map_err(|cause| Error::of(place, cause))?;
            Box::new(Client::new(host.clone(), caller))
        }
    };
    Ok(Arc::new(Part { whole, fleet }))
}

/// The keys under one fleet's fingerprint, so that several fleets can share a store.
struct Part {
    whole: Box<dyn Store>,
    fleet: String,
}

impl Part {
    fn key(&self, key: &str) -> String {
        format!("{}/{key}", self.fleet)
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.whole.to_string().trim_end_matches('/'), self.fleet)
    }
}

impl Store for Part {
    fn create<'a>(&'a self, key: &'a str, bytes: Bytes) -> Answer<'a, Created> {
        Box::pin(async move { self.whole.create(&self.key(key), bytes).await })
    }

    fn get<'a>(&'a self, key: &'a str) -> Answer<'a, Option<Bytes>> {
        Box::pin(async move { self.whole.get(&self.key(key)).await })
    }

    fn list<'a>(&'a self, folder: &'a str) -> Answer<'a, Vec<String>> {
        Box::pin(async move { self.whole.list(&self.key(folder)).await })
    }

    fn list_in_parts<'a>(&'a self, folder: &'a str, ends: Vec<String>) -> Answer<'a, Vec<String>> {
        Box::pin(async move { self.whole.list_in_parts(&self.key(folder), ends).await })
    }

    fn slowness(&self) -> Duration {
        self.whole.slowness()
    }
}
