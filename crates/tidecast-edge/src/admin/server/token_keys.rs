//! The keys that sign consoles' tokens, as the log holds them.

use futures_util::FutureExt;
use tidecast_fleet::{Edit, Outcome, Stamp};
use tidecast_wire::token::TokenKeys;

use super::{Change, Server};

impl Server {
    /// The keys in the log. Until there are any, it is the one in this edge's config.
    pub(super) fn token_keys(&self, committed: bool) -> TokenKeys {
        let catalogue = self.catalogue(committed);
        catalogue.token_keys.as_deref().unwrap_or(&self.first_token_keys).clone()
    }

    /// Makes a change on top of the first key, which would otherwise never reach the log.
    pub(super) fn change_token_keys(&self, stamp: Stamp, edit: Edit) -> Change<'_, Outcome> {
        async move {
            self.seed_token_keys().await?;
            self.edit(stamp, edit).await
        }
        .boxed()
    }

    pub(super) async fn seed_token_keys(&self) -> Result<(), tidecast_fleet::Error> {
        if self.fleet.catalogue().borrow().token_keys.is_some() {
            return Ok(());
        }
        self.fleet.seed_token_keys(self.first_token_keys.clone()).boxed().await
    }
}
