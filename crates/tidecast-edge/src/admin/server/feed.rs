//! The operator's calls about the feed of addresses.

use std::net::IpAddr;

use futures_util::FutureExt;
use quinn::{RecvStream, SendStream};
use tidecast_fleet::Format;
use tidecast_fleet::feed::{Confirmed, FeedError, FeedKind, Ticket, Update};
use tidecast_wire::network_map::Addresses;
use tokio::task::spawn_blocking;

use super::{Server, agreed, refused, reply};
use crate::admin::protocol::{Answer, Done, Failure, Fed, Placed, Ticketed};
use crate::feed::receive_table;

impl Server {
    pub(super) async fn feed_ticket(&self) -> Answer<Ticketed> {
        agreed(self.fleet.catch_up().boxed()).await?;
        Ok(Ticketed { ticket: self.feed.ticket().await.map_err(failure)? })
    }

    /// Only the leader takes an update, so that two at once don't undo each other.
    pub(super) async fn take_feed(
        &self,
        kind: FeedKind,
        bytes: u64,
        ticket: Option<Ticket>,
        send: &mut SendStream,
        receive: &mut RecvStream,
    ) -> Answer<Fed> {
        agreed(self.fleet.require(Format::V0_7).boxed()).await?;
        let status = self.fleet.status();
        if status.leader != Some(status.edge) {
            return Err(Failure::NotNow(FeedError::NotLeader.to_string()));
        }
        self.feed.check_room(kind, bytes).map_err(failure)?;
        // A command of 0.7 brings no ticket, and must still not count as later than its arrival.
        let ticket = ticket.or_else(|| self.feed.standing().lead?.ticket);
        reply(send, Ok(Done {})).await;
        let table = receive_table(receive, bytes).await.map_err(failure)?.into();
        let outcome = tokio::select! {
            outcome = self.feed.update(Update { kind, table, ticket }) => outcome,
            _ = send.stopped() => Err(FeedError::Transfer("its command has gone".into())),
        };
        match outcome {
            Ok(Confirmed { version, lineage, prefixes, lacking }) => {
                Ok(Fed { prefixes, lacking, version: Some(version), lineage })
            }
            // A stream outlasts full disks, as it does any other outage.
            Err(error @ FeedError::NotStored(_)) if kind == FeedKind::Whole => Err(refused(error)),
            Err(error) => Err(failure(error)),
        }
    }

    pub(super) async fn links_of(&self, address: IpAddr) -> Answer<Placed> {
        agreed(self.fleet.catch_up().boxed()).await?;
        let (map, feed) = (self.network(false)?, self.feed.confirmed().await.map_err(failure)?);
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
        FeedError::Overtaken => Failure::Overtaken(error.to_string()),
        _ => Failure::NotNow(error.to_string()),
    }
}
