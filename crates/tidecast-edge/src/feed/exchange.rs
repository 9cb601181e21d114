//! How edges bring each other's feeds level. Each stream has one question and its answer, which any tables follow.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use quinn::{RecvStream, SendStream};
use serde::{Deserialize, Serialize};
use tidecast_fleet::{Format, Service, rpc};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::network_map::{AddressTable, MAX_TABLE_BYTES};
use tokio::time::{Instant, sleep, timeout};

use super::files::Stored;
use super::{FeedError, FeedKind, Keeper, Update, Version, blocking};

/// An edge asks one other this often, each in turn.
const ASK_EVERY: Duration = Duration::from_secs(1);
/// How long an edge has to say how it stands.
const ANSWER_WAIT: Duration = Duration::from_secs(2);
/// How long a table may bring no byte.
const STALL: Duration = Duration::from_secs(10);
/// How long edges that answer get to fetch and store an update.
const SPREAD_WAIT: Duration = Duration::from_secs(120);
/// The same for the rest, once most voters have. They also get as long again as those took.
const STRAGGLERS_WAIT: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(25);

#[derive(Serialize, Deserialize)]
struct Question {
    version: Version,
    /// Whether the asker wants what it lacks.
    fetches: bool,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    version: Version,
    standing: Standing,
    /// The kind, the version and the size of each table that follows.
    tables: Vec<(FeedKind, Version, u64)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Standing {
    pub stored: Version,
    /// The latest that it had no room for, in memory or on disk.
    pub failed: Version,
}

impl Standing {
    pub fn stored(version: Version) -> Self {
        Self { stored: version, failed: Version::default() }
    }
}

impl Keeper {
    /// Keeps asking other edges, and at once any that has shown a later version.
    pub async fn keep_level(self: Arc<Self>) {
        let (mut ahead, mut last) = (self.ahead.subscribe(), self.fleet.status().edge);
        loop {
            let edge = match timeout(ASK_EVERY, ahead.changed()).await {
                Ok(_) => *ahead.borrow_and_update(),
                Err(_) => self.others().into_iter().min_by_key(|edge| (*edge <= last, *edge)),
            };
            // Edges of 0.6 have no feed.
            if let Some(edge) = edge.filter(|_| self.fleet.committed().format >= Format::V0_7) {
                last = edge;
                let answer = self.ask(edge, false).await;
                if answer.is_ok_and(|(it, _)| it.version > self.version())
                    && let Err(cause) = self.fetch(edge, &mut *self.stored.lock().await).await
                {
                    tracing::debug!(%edge, %cause, "can't fetch the feed");
                }
            }
            self.store(&mut *self.stored.lock().await).await;
        }
    }

    /// Answers another edge of the fleet.
    pub async fn answer(
        &self,
        edge: EdgeId,
        mut send: SendStream,
        mut receive: RecvStream,
    ) -> Option<()> {
        // A removed edge's certificate stays valid.
        self.others().contains(&edge).then_some(())?;
        let question = timeout(ANSWER_WAIT, rpc::receive(&mut receive)).await;
        let Question { version: theirs, fetches } = question.ok()?.ok()?;
        let (held, standing) = (self.held.borrow().clone(), *self.standing.borrow());
        if theirs > held.version {
            self.ahead.send_replace(Some(edge));
        }
        let updates =
            if fetches && theirs < held.version { held.updates_since(theirs) } else { Vec::new() };
        let pieces = Vec::from_iter(updates.iter().map(|update| update.table.pieces()));
        let tables = updates.iter().zip(&pieces).map(|(update, pieces)| {
            (update.kind, update.version, pieces.iter().map(|it| it.len() as u64).sum())
        });
        let answer = Answer { version: held.version, standing, tables: tables.collect() };
        rpc::send(&mut send, &answer).await.ok()?;
        send.write_all_chunks(&mut pieces.concat()).await.ok()
    }

    /// The latest version that any edge in reach has, and that edge. Most voters must be among them.
    pub(super) async fn latest_of_most_voters(&self) -> Result<(Version, EdgeId), FeedError> {
        let ask = async |edge| Some((self.ask(edge, false).await.ok()?.0.version, edge));
        let answers = join_all(Vec::from_iter(self.others().into_iter().map(ask))).await;
        let own = (self.version(), self.fleet.status().edge);
        let all = Vec::from_iter(answers.into_iter().flatten().chain([own]));
        let has_answered = |edge| all.iter().any(|it| it.1 == edge);
        let latest = all.iter().copied().fold(own, Ord::max);
        self.fleet
            .known_members()
            .voters
            .is_quorum(has_answered)
            .then_some(latest)
            .ok_or(FeedError::NoMajority)
    }

    pub(super) async fn fetch(&self, edge: EdgeId, stored: &mut Stored) -> Result<(), FeedError> {
        let (Answer { version, tables, .. }, mut stream) = self.ask(edge, true).await?;
        let mut updates = Vec::new();
        for (kind, own, bytes) in tables {
            self.check_room(kind, bytes).inspect_err(|cause| self.note_failure(version, cause))?;
            updates.push(Update {
                kind,
                version: own,
                table: receive_table(&mut stream, bytes).await?.into(),
            });
        }
        self.take(updates, stored).await
    }

    /// Has the other edges fetch a version, and returns those that have not stored it.
    pub(super) async fn spread(&self, version: Version) -> Result<Vec<EdgeId>, FeedError> {
        let (own, voters) = (self.fleet.status().edge, self.fleet.known_members().voters);
        let (began, mut awaited) = (Instant::now(), self.others());
        let (mut deadline, mut holders) = (began + SPREAD_WAIT, BTreeSet::new());
        holders.extend((self.standing.borrow().stored == version).then_some(own));
        while !awaited.is_empty() && Instant::now() < deadline {
            let ask = async |edge| Some((edge, self.ask(edge, false).await.ok()?.0.standing));
            let answers = join_all(Vec::from_iter(awaited.drain(..).map(ask))).await;
            for (edge, Standing { stored, failed }) in answers.into_iter().flatten() {
                if stored == version {
                    holders.insert(edge);
                } else if stored.max(failed) < version {
                    awaited.push(edge);
                }
            }
            if voters.is_quorum(|edge| holders.contains(&edge)) {
                deadline = deadline.min(Instant::now() + began.elapsed() + STRAGGLERS_WAIT);
            }
            sleep(if awaited.is_empty() { Duration::ZERO } else { POLL }).await;
        }
        let lacking = self.others().into_iter().chain([own]).filter(|it| !holders.contains(it));
        let is_safe = voters.is_quorum(|edge| holders.contains(&edge));
        is_safe.then(|| lacking.collect()).ok_or(FeedError::NoMajority)
    }

    async fn ask(&self, edge: EdgeId, fetches: bool) -> Result<(Answer, RecvStream), FeedError> {
        let answer = async {
            let (mut send, mut receive) = self.fleet.open(edge, Service::Feed).await?;
            rpc::send(&mut send, &Question { version: self.version(), fetches }).await?;
            Ok::<_, tidecast_fleet::Error>((rpc::receive(&mut receive).await?, receive))
        };
        timeout(ANSWER_WAIT, answer).await.map_err(broken)?.map_err(broken)
    }

    fn others(&self) -> Vec<EdgeId> {
        let (members, own) = (self.fleet.known_members(), self.fleet.status().edge);
        let is_other = |edge: &EdgeId| *edge != own && !members.removed.contains(edge);
        members.edges.keys().copied().filter(is_other).collect()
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
