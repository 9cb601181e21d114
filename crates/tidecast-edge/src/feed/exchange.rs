//! How edges ask each other about their feeds. Each stream has one question and its answer, which any tables follow.
//!
//! An edge of 0.7 knows only the fields that have no default.

use std::sync::Arc;
use std::time::Duration;

use quinn::{RecvStream, SendStream};
use serde::{Deserialize, Serialize};
use tidecast_fleet::feed::{
    Delivery, Failure, FeedError, FeedKind, Have, Input, Label, Lead, Standing, Step, Ticket,
    Version,
};
use tidecast_fleet::{Service, rpc};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::network_map::{AddressTable, MAX_TABLE_BYTES};
use tokio::time::timeout;

use super::{Event, Keeper, blocking, room};

/// How long an edge has to say how it stands.
const ANSWER_WAIT: Duration = Duration::from_secs(2);
/// How long a table may bring no byte.
const STALL: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
struct Question {
    version: Version,
    /// Whether the asker wants what it lacks.
    fetches: bool,
    #[serde(default)]
    base: Option<Version>,
    #[serde(default)]
    gap: Option<Version>,
    #[serde(default)]
    confirmed: Version,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    version: Version,
    standing: DiskStanding,
    /// The kind, the version and the size of each table that follows.
    tables: Vec<(FeedKind, Version, u64)>,
    #[serde(default)]
    details: Option<Details>,
}

#[derive(Serialize, Deserialize)]
struct DiskStanding {
    stored: Version,
    /// The latest that it had no room for, in memory or on disk.
    failed: Version,
}

#[derive(Serialize, Deserialize)]
struct Details {
    standing: Standing,
    /// One for each table.
    tickets: Vec<Ticket>,
    is_from_base: bool,
    /// The size of the gap's changes, if those follow the tables.
    redo: Option<u64>,
}

impl Keeper {
    /// Answers another edge of the fleet.
    pub async fn answer(
        &self,
        edge: EdgeId,
        mut send: SendStream,
        mut receive: RecvStream,
    ) -> Option<()> {
        // The certificate of an edge that has left stays valid.
        self.fleet.feed_view().members.edges.contains_key(&edge).then_some(())?;
        let question = timeout(ANSWER_WAIT, rpc::receive(&mut receive)).await;
        let Question { version, fetches, base, gap, confirmed } = question.ok()?.ok()?;
        self.events.try_send(Event::Input(Input::Asked { edge, version, confirmed })).ok();
        let (standing, Delivery { is_from_base, steps, redo, .. }) = {
            let offer = self.offer.borrow();
            let is_early = base.is_none() && offer.held.would_erase(edge, version);
            let is_wanted = fetches && version < offer.held.version && !is_early;
            let delivery = is_wanted.then(|| offer.held.delivery(Have { version, base, gap }));
            (offer.standing(tidecast_net::now()), delivery.unwrap_or_default())
        };
        let tables = steps.iter().map(|step| &step.table).chain(&redo);
        let pieces = Vec::from_iter(tables.map(|table| table.pieces()));
        let mut sizes = pieces.iter().map(|all| all.iter().map(|it| it.len() as u64).sum());
        let tables =
            steps.iter().zip(&mut sizes).map(|(it, size)| (it.kind, it.version, size)).collect();
        let failed = standing.failure.as_ref().map(|it| it.version).unwrap_or_default();
        let tickets = steps.iter().map(|step| step.ticket).collect();
        let answer = Answer {
            version: standing.version,
            standing: DiskStanding { stored: standing.stored, failed },
            tables,
            details: Some(Details { standing, tickets, is_from_base, redo: sizes.next() }),
        };
        rpc::send(&mut send, &answer).await.ok()?;
        send.write_all_chunks(&mut pieces.concat()).await.ok()
    }

    pub(super) async fn ask(&self, edge: EdgeId) -> Result<Standing, FeedError> {
        let Standing { version, label, .. } = self.standing();
        let confirmed = label.confirmed;
        let question = Question { version, fetches: false, base: None, gap: None, confirmed };
        let (answer, _) = self.put(edge, question).await?;
        Ok(match answer.details {
            Some(details) => details.standing,
            None => self.standing_of_0_7(edge, answer),
        })
    }

    pub(super) async fn fetch(&self, edge: EdgeId, have: Have) -> Result<Delivery, FeedError> {
        let (Have { version, base, gap }, confirmed) = (have, Version::default());
        let question = Question { version, fetches: true, base, gap, confirmed };
        let (Answer { tables, details, .. }, mut stream) = self.put(edge, question).await?;
        if tables.is_empty() {
            return Err(broken("the edge no longer has it"));
        }
        let mut tickets = details.iter().flat_map(|it| &it.tickets).copied();
        let mut delivery = Delivery::default();
        for (kind, version, bytes) in tables {
            let table = self.receive_if_room(&mut stream, kind, bytes).await?;
            delivery.steps.push(Step {
                kind,
                version,
                ticket: tickets.next().unwrap_or_default(),
                table,
            });
        }
        if let Some(Details { standing, is_from_base, redo, .. }) = details {
            (delivery.label, delivery.is_from_base) = (Some(standing.label), is_from_base);
            if let Some(bytes) = redo {
                delivery.redo =
                    Some(self.receive_if_room(&mut stream, FeedKind::Whole, bytes).await?);
            }
        }
        Ok(delivery)
    }

    async fn receive_if_room(
        &self,
        stream: &mut RecvStream,
        kind: FeedKind,
        bytes: u64,
    ) -> Result<Arc<AddressTable>, FeedError> {
        let needed = room::to_apply(&self.offer.borrow().held.feed, kind, bytes);
        room::fits(self.memory, needed).then_some(()).ok_or(FeedError::NoRoom)?;
        Ok(receive_table(stream, bytes).await?.into())
    }

    /// Such an edge trusts its disk, and as the leader takes all that it has for confirmed.
    fn standing_of_0_7(&self, edge: EdgeId, answer: Answer) -> Standing {
        let Answer { version, standing: DiskStanding { stored, failed }, .. } = answer;
        let led = self.fleet.feed_view().leader.filter(|(leader, _)| *leader == edge);
        let lead =
            |(_, term)| Lead { term, is_level: true, confirmed: Some(version), ..Lead::default() };
        let mut label = Label::bare(version);
        label.confirmed = led.map(|_| stored).unwrap_or_default();
        let failure =
            (failed > stored).then(|| Failure { version: failed, cause: "it has no room".into() });
        Standing { version, label, stored, failure, vouches: true, lead: led.map(lead) }
    }

    async fn put(
        &self,
        edge: EdgeId,
        question: Question,
    ) -> Result<(Answer, RecvStream), FeedError> {
        self.fleet.feed_view().allows_feed.then_some(()).ok_or(FeedError::NotLevel)?;
        let answer = async {
            let (mut send, mut receive) = self.fleet.open(edge, Service::Feed).await?;
            rpc::send(&mut send, &question).await?;
            Ok::<_, tidecast_fleet::Error>((rpc::receive(&mut receive).await?, receive))
        };
        timeout(ANSWER_WAIT, answer).await.map_err(broken)?.map_err(broken)
    }
}

/// Reads a table of so many bytes, however long that takes, unless the stream stalls.
pub(crate) async fn receive_table(
    stream: &mut RecvStream,
    bytes: u64,
) -> Result<AddressTable, FeedError> {
    let length = usize::try_from(bytes).ok().filter(|it| *it <= MAX_TABLE_BYTES);
    let length = length.ok_or(FeedError::TooMany)?;
    let mut all = Vec::with_capacity(length);
    while all.len() < length {
        let chunk = timeout(STALL, stream.read_chunk(length - all.len(), true)).await;
        let chunk =
            chunk.map_err(broken)?.map_err(broken)?.ok_or_else(|| broken("it ends early"))?;
        all.extend_from_slice(&chunk.bytes);
    }
    blocking(|| AddressTable::read(all.into())).await.ok_or_else(|| broken("it is no table"))
}

fn broken(cause: impl ToString) -> FeedError {
    FeedError::Transfer(cause.to_string())
}
