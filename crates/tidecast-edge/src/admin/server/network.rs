//! The provider's map, as the log holds it.

use std::sync::Arc;

use futures_util::FutureExt;
use tidecast_wire::catalogue::Provider;
use tidecast_wire::network_map::NetworkMap;

use super::{Server, refused};
use crate::admin::protocol::Answer;

impl Server {
    /// The map in the log. Until there is one, it is the simplest map of this edge's config.
    pub(super) fn network(&self, committed: bool) -> Answer<Arc<NetworkMap>> {
        match self.catalogue(committed).network.clone() {
            Some(map) => Ok(map),
            None => NetworkMap::simplest(&self.provider).map(Arc::new).map_err(refused),
        }
    }

    /// What a title that is published now is planned for.
    pub(super) fn planned_for(&self) -> Answer<Provider> {
        Ok(self.network(true)?.provider(self.provider))
    }

    pub(super) async fn seed_network(&self) -> Result<(), tidecast_fleet::Error> {
        let is_lacking = self.fleet.catalogue().borrow().network.is_none();
        match self.network(false) {
            Ok(map) if is_lacking => self.fleet.seed_network(map).boxed().await,
            _ => Ok(()),
        }
    }
}
