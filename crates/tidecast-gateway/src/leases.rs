//! Gives a response its object, in the store if that can serve it and otherwise in memory.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};

use tidecast_console::{Layout, ObjectId};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::access::Access;
use crate::object::{Lease, Object};
use crate::problem::Problem;
use crate::server::RETRY;
use crate::{Gateway, lock};

/// Responses that go by way of memory. Each takes a few megabytes, and each of their titles a thread.
const MAX_IN_MEMORY: usize = 256;

pub(crate) struct InMemory {
    places: Arc<Semaphore>,
    objects: Mutex<HashMap<ObjectId, Weak<Object>>>,
}

impl InMemory {
    pub fn new() -> Self {
        Self { places: Semaphore::new(MAX_IN_MEMORY).into(), objects: Mutex::default() }
    }
}

impl Gateway {
    /// Starts a response's use of an object, in the store if that has room. One that `must_be_served` gets
    /// it even if it could never fit there. Other titles may soon make way, so a request is not turned
    /// away before `deadline`.
    pub(crate) async fn lease(
        self: &Arc<Self>,
        title: (&Access, Layout),
        deadline: Instant,
        must_be_served: bool,
    ) -> Result<Lease, Problem> {
        loop {
            let lease = match self.lease_stored(title).await {
                Err(problem) if problem.is_a_miss(must_be_served) => {
                    self.lease_memory(title, &problem)
                }
                outcome => outcome,
            };
            match lease {
                Err(Problem::TooManyTitles) if Instant::now() + RETRY < deadline => {
                    sleep(RETRY).await
                }
                outcome => return outcome,
            }
        }
    }

    pub(crate) async fn lease_stored(
        self: &Arc<Self>,
        (access, layout): (&Access, Layout),
    ) -> Result<Lease, Problem> {
        let (this, access) = (self.clone(), access.clone());
        self.disk
            .call(move || this.store.lease((&this.names, &this.metrics), &access, layout))
            .await?
    }

    pub(crate) fn lease_memory(
        &self,
        (access, layout): (&Access, Layout),
        why: &Problem,
    ) -> Result<Lease, Problem> {
        let InMemory { places, objects } = &self.in_memory;
        let place = places.clone().try_acquire_owned().or(Err(Problem::TooManyTitles))?;
        tracing::info!(title = access.name.as_str(), %why, "a response comes by unicast");
        self.metrics.unstored.inc();
        let mut objects = lock(objects);
        objects.retain(|_, object| object.upgrade().is_some_and(|it| !it.has_failed()));
        let object = match objects.get(&layout.object()).and_then(Weak::upgrade) {
            Some(object) => object,
            None => {
                let download = self.names.download(access, layout, false);
                Object::in_memory((access, layout), (download, self.metrics.clone()))
                    .map_err(|failed| Problem::Local(failed.to_string()))?
            }
        };
        objects.insert(layout.object(), Arc::downgrade(&object));
        let mut lease = object.lease();
        lease.place = Some(place);
        Ok(lease)
    }
}
