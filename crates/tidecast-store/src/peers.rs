//! How edges ask each other for blocks.
//!
//! The asker sends a [`Request`]. The peer gives an [`Answer`] and then the blocks, as far as it has
//! them. A peer that is itself still filling passes blocks on as they come, so a new object spreads
//! down a tree that nobody has to plan.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use quinn::{RecvStream, SendStream};
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tidecast_fleet::{Fleet, Service, rpc};
use tidecast_wire::ids::{BlockIndex, EdgeId};
use tidecast_wire::layout::Layout;
use tidecast_wire::studio::{CopyId, StudioId};
use tokio::time::timeout;

use crate::{Error, SharedBytes, Store, StoredObject, blocking, transfer};

/// How many peers may fill from one edge at once. Single blocks, for healing, are not counted.
pub(crate) const FILL_SLOTS: usize = 3;
/// How long a peer has to answer before another is asked as well.
const HEDGE: Duration = Duration::from_millis(20);
/// How long a request, its answer or the next block to pass on is waited for.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Debug, Serialize, Deserialize)]
struct Request {
    layout: Layout,
    blocks: Range<BlockIndex>,
    /// Whose copy is meant. A hash must not be enough to get another studio's file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    studio: Option<StudioId>,
    /// Whether any other will do all the same, as the asker's title is listed and no edge gives its own copy.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    any_copy: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Answer {
    /// The blocks follow.
    Sending,
    /// It lacks the first block, or that block is bad.
    Lacks,
    /// It can't read its copy, and so does not know whether it has the block.
    CantRead,
    /// It can't say just now, as it is feeding as many peers as it may.
    #[serde(other)]
    Busy,
}

/// What came of asking the other edges, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fetched {
    /// The first block at least.
    Blocks,
    /// No block, though an edge may well have it.
    Nothing,
    /// Some edges are silent or can't read their copies, and the rest lack the first block.
    NoneGives,
    /// Every edge lacks it.
    AllLack,
}

/// The other edges, as a source of blocks.
#[derive(Clone)]
pub(crate) struct Peers {
    pub fleet: Fleet,
    pub store: Store,
}

impl Peers {
    /// Stores as many of `blocks` as one peer gives.
    pub async fn fetch(&self, object: &Arc<StoredObject>, blocks: Range<BlockIndex>) -> Fetched {
        let id = object.id();
        // Its publisher has shown that it has the bytes. A restored history may name a copy that the title has left.
        let any_copy = object.disk.searches.is_running(&id)
            && self.store.entries().get(&id).is_some_and(|entry| entry.is_listed);
        let request =
            Request { layout: id.layout, blocks: blocks.clone(), studio: id.studio, any_copy };
        let fetched = self.fetch_from_peer(object, request).await;
        if any_copy
            && fetched >= Fetched::NoneGives
            && let Some(other) = self.store.any_copy_with(&id, blocks.start)
            && transfer::copy(&other, object, blocks).await
        {
            return Fetched::Blocks;
        }
        fetched
    }

    async fn fetch_from_peer(&self, object: &Arc<StoredObject>, request: Request) -> Fetched {
        let blocks = request.blocks.clone();
        // In this order, since an old catalogue may lack the very edge that has the block.
        let knows_every_edge = self.fleet.status().current;
        let edges: Vec<_> = self.fleet.catalogue().borrow().edges.keys().copied().collect();
        let mut answers = BTreeMap::new();
        let asking = self.ask_any(&request, edges.clone(), &mut answers);
        let Ok(Some((edge, mut stream))) = timeout(PATIENCE, asking).await else {
            if answers.values().any(|answer| *answer == Answer::Busy) {
                return Fetched::Nothing;
            }
            let mut others = edges.iter().filter(|edge| **edge != self.store.0.edge);
            let copy = object.clone();
            let all_lack = knows_every_edge
                && others.all(|edge| answers.get(edge) == Some(&Answer::Lacks))
                && blocking(move || copy.lacks(blocks.start)).await;
            return if all_lack { Fetched::AllLack } else { Fetched::NoneGives };
        };
        let first = blocks.start;
        match transfer::receive((object, None), blocks, &mut stream, || false).await {
            Ok(()) => Fetched::Blocks,
            Err(Error::BrokenOff(block)) if block > first => Fetched::Blocks,
            Err(Error::BrokenOff(_)) => Fetched::Nothing,
            Err(error) => {
                tracing::warn!(%edge, %error, "can't store a peer's block");
                Fetched::Nothing
            }
        }
    }

    /// Asks in random order, which spreads the load. While a silent peer is waited for, those that
    /// declined are asked again, since they may have more by now.
    async fn ask_any(
        &self,
        request: &Request,
        mut edges: Vec<EdgeId>,
        answers: &mut BTreeMap<EdgeId, Answer>,
    ) -> Option<(EdgeId, RecvStream)> {
        edges.retain(|&edge| edge != self.store.0.edge);
        edges.shuffle(&mut rand::rng());
        let ask = |edge| async move { (edge, self.ask(edge, request).await) };
        let (mut asked, mut declined) = (FuturesUnordered::new(), Vec::new());
        loop {
            asked.extend(edges.pop().map(ask));
            match timeout(HEDGE, asked.next()).await {
                Ok(Some((edge, Some((Answer::Sending, stream))))) => return Some((edge, stream)),
                Ok(Some((edge, answer))) => {
                    answers.extend(answer.map(|(answer, _)| (edge, answer)));
                    declined.push(edge);
                }
                Ok(None) => return None,
                Err(_) if edges.is_empty() => std::mem::swap(&mut edges, &mut declined),
                Err(_) => {}
            }
        }
    }

    async fn ask(&self, edge: EdgeId, request: &Request) -> Option<(Answer, RecvStream)> {
        let (mut send, mut receive) = self.fleet.open(edge, Service::Objects).await.ok()?;
        rpc::send(&mut send, request).await.ok()?;
        Some((rpc::receive(&mut receive).await.ok()?, receive))
    }
}

pub(crate) async fn serve(store: &Store, mut send: SendStream, mut receive: RecvStream) {
    let Ok(Ok(Request { layout, blocks, studio, any_copy })) =
        timeout(PATIENCE, rpc::receive(&mut receive)).await
    else {
        return;
    };
    let id = CopyId { studio, layout };
    let any = any_copy.then(|| store.any_copy_with(&id, blocks.start)).flatten();
    let Some(object) = any.or_else(|| store.copy(&id)) else {
        // A copy that is on the disk may have failed to open.
        let disk = store.0.disk.clone();
        let is_absent = blocking(move || matches!(disk.folder.has_whole(&id), Ok(false))).await;
        return decline(if is_absent { Answer::Lacks } else { Answer::CantRead }, &mut send).await;
    };
    // A copy that was cut short, or left partial, may have blocks that it has not counted in yet.
    let is_counted = blocks.start < object.held_blocks();
    let blocks = if is_counted { blocks } else { blocks.start..blocks.start.saturating_add(1) };
    let Ok(_slot) = (blocks.len() > 1).then(|| store.0.fill_slots.try_acquire()).transpose() else {
        return decline(Answer::Busy, &mut send).await;
    };
    let copy = object.clone();
    let read = move || {
        copy.read_in_bulk(blocks.start, Vec::new())
            .map_err(|_| if copy.lacks(blocks.start) { Answer::Lacks } else { Answer::CantRead })
    };
    let first = match blocking(read).await {
        Ok(first) => first,
        Err(answer) => return decline(answer, &mut send).await,
    };
    if rpc::send(&mut send, &Answer::Sending).await.is_ok()
        && transfer::send_block(first, &mut send).await.is_ok()
    {
        pass_on(object, blocks.start + 1..blocks.end.min(layout.blocks()), &mut send).await;
    }
}

/// An asker that has gone away needs no answer.
async fn decline(answer: Answer, send: &mut SendStream) {
    let _ = rpc::send(send, &answer).await;
}

/// Sends blocks as this edge gets them. The asker takes an early end as a sign to ask another.
async fn pass_on(object: Arc<StoredObject>, mut blocks: Range<BlockIndex>, send: &mut SendStream) {
    let (layout, mut holding) = (object.layout(), object.holding.subscribe());
    let read = move |block| object.read_in_bulk(block, Vec::new());
    while !blocks.is_empty() {
        let more = holding.wait_for(|holding| holding.blocks(&layout) > blocks.start);
        let held = match timeout(PATIENCE, more).await {
            Ok(Ok(holding)) => holding.blocks(&layout).min(blocks.end),
            _ => return,
        };
        if transfer::send(
            (&layout, &SharedBytes::default()),
            blocks.start..held,
            read.clone(),
            send,
        )
        .await
        .is_err()
        {
            return;
        }
        blocks.start = held;
    }
}

/// The pause between tries that bring nothing.
pub(crate) struct Backoff(Duration);

impl Backoff {
    const SHORTEST: Duration = Duration::from_millis(5);
    const LONGEST: Duration = Duration::from_millis(250);

    pub fn new() -> Self {
        Self(Self::SHORTEST)
    }

    /// How long to pause after a try.
    pub fn after(&mut self, progressed: bool) -> Duration {
        if progressed {
            self.0 = Self::SHORTEST;
            return Duration::ZERO;
        }
        let pause = self.0;
        self.0 = Self::LONGEST.min(2 * pause);
        pause
    }
}
