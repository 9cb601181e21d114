//! Giving the fleet its feed of addresses, and asking where that puts one.

use std::net::IpAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use quinn::{RecvStream, SendStream};
use tidecast_wire::ids::{EdgeId, Name};
use tidecast_wire::network_map::AddressTable;
use tokio::time::{Instant, sleep};

use super::Client;
use crate::admin::Error;
use crate::admin::link::{FLEET_WAIT, Link, RETRY, answer, within};
use crate::admin::protocol::{Answer, Done, Failure, Fed, Placed, Request};
use crate::feed::FeedKind;

/// How long the largest table may take to reach the leader, and then most voters.
const TRANSFER_WAIT: Duration = Duration::from_secs(600);

/// A stream to the leader, which is ready for a table.
type Opening = (Link, SendStream, RecvStream);

impl Client {
    /// Replaces or changes the feed. It returns once most voters have stored that, and needs no archive.
    pub fn feed(&self, kind: FeedKind, table: &AddressTable) -> Result<Fed, Error> {
        let pieces = table.pieces();
        let request = Request::Feed { kind, bytes: pieces.iter().map(|it| it.len() as u64).sum() };
        let (mut cause, began) = (None, Instant::now());
        self.runtime.block_on(async {
            while began.elapsed() < FLEET_WAIT {
                let edges = self.fleet.edges().iter();
                let mut openings: FuturesUnordered<_> = edges
                    .map(|it| async { (it.id, self.open_feed(it.id, &request).await) })
                    .collect();
                while let Some((edge, opening)) = openings.next().await {
                    let sent = async {
                        let (_link, mut send, mut receive) = opening?;
                        let written = send.write_all_chunks(&mut pieces.clone()).await;
                        written.map_err(|cause| Failure::Silent(cause.to_string()))?;
                        answer(&mut receive).await
                    };
                    match within(TRANSFER_WAIT, sent).await {
                        Ok(fed) => return Ok(fed),
                        Err(Failure::Refused(cause)) => return Err(Error::Refused(cause)),
                        // The leader takes no feed until every edge can.
                        Err(Failure::Incompatible(cause)) => {
                            return Err(Error::Incompatible(format!("edge {edge}: {cause}")));
                        }
                        Err(Failure::Silent(_)) if cause.is_some() => {}
                        Err(failure) => cause = Some(format!("edge {edge}: {failure}")),
                    }
                }
                sleep(RETRY).await;
            }
            Err(Error::NoQuorum { waited: began.elapsed(), cause: cause.unwrap_or_default() })
        })
    }

    /// The link that the map and the feed put an address on, and then each link above it.
    pub fn links_of(&self, address: IpAddr) -> Result<Vec<Name>, Error> {
        self.ask(Request::LinksOf { address }).map(|Placed { links }| links)
    }

    async fn open_feed(&self, edge: EdgeId, request: &Request) -> Answer<Opening> {
        let link = Link::connect(&self.fleet, edge).await?;
        let (send, mut receive) = within(FLEET_WAIT, link.start(request)).await?;
        let Done {} = within(FLEET_WAIT, answer(&mut receive)).await?;
        Ok((link, send, receive))
    }
}
