//! Giving the fleet its feed of addresses, and asking where that puts one.

use std::net::IpAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use quinn::{RecvStream, SendStream};
use tidecast_fleet::feed::{FeedError, FeedKind, Ticket};
use tidecast_wire::ids::{EdgeId, Name};
use tidecast_wire::network_map::AddressTable;
use tokio::time::{Instant, sleep, timeout_at};

use super::Client;
use crate::admin::Error;
use crate::admin::link::{FLEET_WAIT, Link, RETRY, answer, ask_edge, within};
use crate::admin::protocol::{Answer, Done, Failure, Fed, Placed, Request, Ticketed};
use crate::feed::note;

/// How long the largest table may take to reach the leader, and then most voters.
const TRANSFER_WAIT: Duration = Duration::from_secs(600);
/// How long the edges that give tickets have to answer, once one of 0.7 has.
const UPGRADED_WAIT: Duration = Duration::from_secs(1);

/// The last of the most telling failures. A leader's says more than a follower's, and that more than silence.
#[derive(Default)]
struct Cause {
    weight: u8,
    words: String,
}

/// A stream to the leader, which is ready for a table.
type Opening = (Link, SendStream, RecvStream);

impl Client {
    /// Begins an update of the feed, which then undoes none that begins later. Edges of 0.7 give no ticket for that.
    pub fn begin_feed(&self) -> Result<Option<Ticket>, Error> {
        let (mut cause, began) = (Cause::default(), Instant::now());
        let ask = |edge, pause| async move {
            sleep(pause).await;
            (edge, ask_edge(&self.fleet, edge, &Request::FeedTicket {}).await)
        };
        self.runtime.block_on(async {
            let edges = self.fleet.edges().iter();
            let mut asked: FuturesUnordered<_> =
                edges.map(|it| ask(it.id, Duration::ZERO)).collect();
            let (mut deadline, mut has_old_edge) = (began + FLEET_WAIT, false);
            while let Ok(Some((edge, answer))) = timeout_at(deadline, asked.next()).await {
                match answer {
                    Ok(Ticketed { ticket }) => return Ok(ticket),
                    Err(Failure::Refused(cause)) => return Err(Error::Refused(cause)),
                    Err(Failure::Incompatible(_)) => {
                        (deadline, has_old_edge) =
                            (deadline.min(Instant::now() + UPGRADED_WAIT), true)
                    }
                    Err(failure) => {
                        cause.note(edge, failure);
                        asked.push(ask(edge, RETRY));
                    }
                }
            }
            if has_old_edge { Ok(None) } else { Err(cause.into_error(began)) }
        })
    }

    /// Replaces or changes the feed. It returns once most voters have stored that, and needs no archive.
    pub fn feed(
        &self,
        ticket: Option<Ticket>,
        kind: FeedKind,
        table: &AddressTable,
    ) -> Result<Fed, Error> {
        let pieces = table.pieces();
        let request =
            Request::Feed { kind, bytes: pieces.iter().map(|it| it.len() as u64).sum(), ticket };
        let (mut cause, began) = (Cause::default(), Instant::now());
        self.runtime.block_on(async {
            // The first try does not count, since a large table may take longer than all the rest.
            let mut deadline = None;
            while deadline.is_none_or(|it| Instant::now() < it) {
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
                        Ok(fed) => {
                            let Fed { version, lineage, .. } = &fed;
                            version.inspect(|it| note::write(&self.fleet, kind, *it, lineage));
                            return Ok(fed);
                        }
                        Err(Failure::Refused(cause)) => return Err(Error::Refused(cause)),
                        Err(Failure::Overtaken(cause)) => return Err(Error::Overtaken(cause)),
                        // The leader takes no feed until every edge can.
                        Err(Failure::Incompatible(cause)) => {
                            return Err(Error::Incompatible(format!("edge {edge}: {cause}")));
                        }
                        Err(failure) => cause.note(edge, failure),
                    }
                }
                deadline.get_or_insert(Instant::now() + FLEET_WAIT);
                sleep(RETRY).await;
            }
            Err(cause.into_error(began))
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

impl Cause {
    fn note(&mut self, edge: EdgeId, failure: Failure) {
        let weight = match &failure {
            Failure::Silent(_) => 0,
            Failure::NotNow(words) if *words == FeedError::NotLeader.to_string() => 1,
            _ => 2,
        };
        if weight >= self.weight {
            *self = Self { weight, words: format!("edge {edge}: {failure}") };
        }
    }

    fn into_error(self, began: Instant) -> Error {
        Error::NoQuorum { waited: began.elapsed(), cause: self.words }
    }
}
