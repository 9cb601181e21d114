//! The operator's calls about the feed of addresses.

use std::net::IpAddr;

use futures_util::FutureExt;
use quinn::{RecvStream, SendStream};
use tidecast_fleet::Format;
use tidecast_wire::network_map::Addresses;
use tokio::task::spawn_blocking;

use super::{Server, agreed, refused, reply};
use crate::admin::protocol::{Answer, Done, Failure, Fed, Placed};
use crate::feed::{FeedError, FeedKind, receive_table};

impl Server {
    /// Only the leader takes an update, so that two at once don't undo each other.
    pub(super) async fn take_feed(
        &self,
        (kind, bytes): (FeedKind, u64),
        send: &mut SendStream,
        receive: &mut RecvStream,
    ) -> Answer<Fed> {
        agreed(self.fleet.require(Format::V0_7).boxed()).await?;
        let check_lead = || {
            let status = self.fleet.status();
            let leads = status.leader == Some(status.edge);
            leads.then_some(()).ok_or_else(|| Failure::NotNow("it does not lead the fleet".into()))
        };
        check_lead()?;
        self.feed.check_room(kind, bytes).map_err(failure)?;
        reply(send, Ok(Done {})).await;
        let table = receive_table(receive, bytes).await.map_err(failure)?;
        check_lead()?;
        let lacking = self.feed.update(kind, table).boxed().await.map_err(failure)?;
        Ok(Fed { prefixes: self.feed.feed().prefixes() as u64, lacking })
    }

    pub(super) async fn links_of(&self, address: IpAddr) -> Answer<Placed> {
        let (map, feed) = (self.network(false)?, self.feed.feed());
        let place = move || {
            let path = map.path(Addresses::new(map.clone(), feed).link_of(address));
            Placed { links: path.map(|link| map.link(link).name.clone()).collect() }
        };
        spawn_blocking(place).await.map_err(refused)
    }
}

fn failure(error: FeedError) -> Failure {
    match error {
        FeedError::TooMany | FeedError::NoRoom => refused(error),
        FeedError::NoMajority | FeedError::Transfer(_) => Failure::NotNow(error.to_string()),
    }
}
