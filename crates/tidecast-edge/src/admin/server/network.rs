//! The provider's map, as the log holds it.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use tidecast_wire::catalogue::Provider;
use tidecast_wire::network_map::NetworkMap;

use super::{Server, refused};
use crate::admin::protocol::Answer;

/// How often an edge looks whether it should give the log its first map.
const SEED_INTERVAL: Duration = Duration::from_millis(200);

impl Server {
    /// The map in the log. Until there is one, it is the simplest map of this edge's config.
    pub(super) fn network(&self) -> Answer<Arc<NetworkMap>> {
        match self.fleet.catalogue().borrow().network.clone() {
            Some(map) => Ok(map),
            None => NetworkMap::simplest(&self.provider).map(Arc::new).map_err(refused),
        }
    }

    /// What a title that is published now is planned for.
    pub(super) fn planned_for(&self) -> Answer<Provider> {
        Ok(self.network()?.provider(self.provider))
    }

    /// The first leader puts its own config's rates in the log, so that every edge uses the same.
    pub(super) async fn seed_network(self: Arc<Self>) {
        while self.fleet.catalogue().borrow().network.is_none() {
            let status = self.fleet.status();
            if status.caught_up
                && status.leader == Some(status.edge)
                && let Ok(map) = self.network()
                && let Err(error) = self.fleet.seed_network(map).boxed().await
            {
                tracing::debug!(%error, "the first network map is not in the log yet");
            }
            tokio::time::sleep(SEED_INTERVAL).await;
        }
    }
}
