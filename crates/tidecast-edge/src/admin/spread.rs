//! Gets a sound copy of an object on to a majority of edges.
//!
//! Every edge is asked to hold it. The file goes to one of them, and the rest fill from that one and
//! from each other as it arrives, so the operator's line carries one copy whatever the fleet's size.
//! Edges that have the object already check it, and only blocks that none of them has are sent.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tidecast_store::{CopyState, SharedBytes, SourceFile};
use tidecast_trust::FleetDir;
use tidecast_wire::code::Coding;
use tidecast_wire::ids::{BlockIndex, EdgeId, Name};
use tidecast_wire::layout::Layout;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::guard::Guard;
use super::link::{EDGE_WAIT, FLEET_WAIT, Link, RETRY, answer, ask_edge};
use super::protocol::{Basis, Done, Failure, Queued, Request};
use super::{Error, Progress, Stage, majority};

/// If the edges pass nothing on for this long, the file is sent to another of them.
const PEERS_WAIT: Duration = Duration::from_secs(2);
/// After so many uploads in vain, the basis is taken to be damaged or to have other bytes, and all are sent.
const TRIES_WITH_BASIS: u32 = 3;
/// How an edge of 0.6 refuses a studio's hold. It wants a claim that only a program of 0.6 makes.
const REFUSAL_OF_0_6: &str = "it has no proof that you have the file";

type Runs = Vec<Range<BlockIndex>>;

/// The file, and any title from which edges can take some of its bytes.
pub(super) struct Supply {
    pub file: SourceFile,
    pub basis: Option<Basis>,
}

/// An object that the edges are holding. Dropping this lets them free it, unless it is listed.
pub(super) struct Spread<'a> {
    guard: &'a Guard,
    name: &'a Name,
    copies: watch::Sender<Copies>,
    _holds: JoinSet<()>,
}

impl<'a> Spread<'a> {
    pub fn start(guard: &'a Guard, name: &'a Name, layout: Layout, edges: &[EdgeId]) -> Self {
        let unheard = |&edge| (edge, Err("no answer".to_owned()));
        let copies =
            Copies { layout, edges: edges.iter().map(unheard).collect(), grew: Instant::now() };
        let copies = watch::Sender::new(copies);
        let hold = || Request::Hold { name: name.clone(), layout };
        let holds =
            edges.iter().map(|&edge| keep_holding(guard.clone(), edge, hold(), copies.clone()));
        Self { guard, name, _holds: holds.collect(), copies }
    }

    /// Returns the edges that have synced and precoded the object, once they are a majority.
    pub async fn to_majority(
        &self,
        source: Option<&Supply>,
        progress: &mut dyn FnMut(Progress),
    ) -> Result<Vec<EdgeId>, Error> {
        let supply = async {
            match source {
                Some(source) => self.supply(source).await,
                None => std::future::pending().await,
            }
        };
        tokio::select! {
            outcome = follow(&self.copies, progress) => outcome,
            error = supply => Err(error.into()),
        }
    }

    /// Sends the file wherever it is needed. It ends only if the file itself fails.
    async fn supply(&self, source: &Supply) -> tidecast_store::Error {
        let (mut changes, mut in_vain) = (self.copies.subscribe(), BTreeMap::new());
        loop {
            let target = changes.borrow_and_update().upload_target(&in_vain);
            let Some((edge, runs)) = target else {
                let _ = timeout(RETRY, changes.changed()).await;
                continue;
            };
            let copy = || self.copies.borrow().edges[&edge].clone();
            let before = copy();
            let is_of_use = in_vain.values().sum::<u32>() < TRIES_WITH_BASIS;
            let basis = source.basis.as_ref().filter(|_| is_of_use);
            let upload =
                async |link: &Link| Ok(self.upload((&source.file, basis), link, runs).await);
            if let Ok(Err(error)) = self.guard.with_link(edge, upload).await {
                return error;
            }
            sleep(RETRY).await;
            *in_vain.entry(edge).or_default() += u32::from(copy() == before);
        }
    }

    /// What becomes of the edge is not an error here: its hold tells of that.
    async fn upload(
        &self,
        (source, basis): (&SourceFile, Option<&Basis>),
        link: &Link,
        runs: Runs,
    ) -> Result<(), tidecast_store::Error> {
        let request = Request::Upload {
            name: Some(self.name.clone()),
            layout: source.layout(),
            runs: runs.clone(),
            basis: basis.cloned(),
        };
        let Ok((mut send, mut receive)) = link.start(&request).await else { return Ok(()) };
        let nothing = SharedBytes::default();
        let shared = loop {
            match timeout(FLEET_WAIT / 2, answer(&mut receive)).await {
                Ok(Ok(Queued { may_send: true, has_basis })) => {
                    break basis.filter(|_| has_basis).map_or(&nothing, |basis| &basis.shared);
                }
                Ok(Ok(_)) => self.copies.send_modify(|copies| copies.grew = Instant::now()),
                _ => return Ok(()),
            }
        };
        for run in runs {
            match source.send(run, shared, &mut send).await {
                Err(tidecast_store::Error::BrokenOff(_)) => return Ok(()),
                sent => sent?,
            }
        }
        // What is in flight can stand for far more bytes than it has, so the edge gets time while its copy grows.
        let mut done = pin!(answer::<Done>(&mut receive));
        while timeout(EDGE_WAIT, &mut done).await.is_err() {
            if *shared == nothing || self.copies.borrow().grew.elapsed() >= EDGE_WAIT {
                break;
            }
        }
        Ok(())
    }
}

/// Reports progress until a majority have the object, or never will.
async fn follow(
    shared: &watch::Sender<Copies>,
    progress: &mut dyn FnMut(Progress),
) -> Result<Vec<EdgeId>, Error> {
    let mut changes = shared.subscribe();
    loop {
        let (mut copies, called) = (changes.borrow_and_update().clone(), Instant::now());
        progress(copies.progress());
        // Nothing is sent while the caller holds this thread up, so that time is not the edges' fault.
        let held_up = called.elapsed();
        copies.grew += held_up;
        shared.send_if_modified(|copies| {
            copies.grew += held_up;
            false
        });
        if let Some(outcome) = copies.outcome() {
            return outcome;
        }
        let _ = timeout(RETRY, changes.changed()).await;
    }
}

/// Whether a majority of these edges have the object now.
///
/// What a hold has reported may be of any age, as the edges let go of a command that is paused.
pub(super) async fn is_kept(
    fleet: &FleetDir,
    name: &Name,
    layout: Layout,
    edges: &[EdgeId],
) -> bool {
    let request = Request::Keep { name: Some(name.clone()), layout };
    let asked = edges.iter().map(|&edge| ask_edge::<Done>(fleet, edge, &request));
    let kept =
        FuturesUnordered::from_iter(asked).filter(|answer| std::future::ready(answer.is_ok()));
    let needed = majority(edges.len());
    kept.take(needed).count().await == needed
}

/// Follows one edge's copy, through restarts of the edge.
async fn keep_holding(guard: Guard, edge: EdgeId, request: Request, copies: watch::Sender<Copies>) {
    let note = |copy| copies.send_modify(|copies| copies.note(edge, copy));
    loop {
        let follow = async |link: &Link| {
            let (_keep_open, mut receive) = link.start(&request).await?;
            loop {
                match answer(&mut receive).await? {
                    CopyState::Failed { cause } => return Ok(cause),
                    state => note(Ok(state)),
                }
            }
        };
        match guard.with_link(edge, follow).await {
            Err(Failure::Refused(cause)) if cause == REFUSAL_OF_0_6 => {
                let cause =
                    "it runs version 0.6, and this upload needs the operator to upgrade every edge";
                return note(Ok(CopyState::Failed { cause: cause.into() }));
            }
            Ok(cause) | Err(Failure::Refused(cause) | Failure::Incompatible(cause)) => {
                return note(Ok(CopyState::Failed { cause }));
            }
            Err(failure) => note(Err(failure.to_string())),
        }
        sleep(RETRY).await;
    }
}

/// What each edge has, or why that is not known.
#[derive(Clone)]
struct Copies {
    layout: Layout,
    edges: BTreeMap<EdgeId, Result<CopyState, String>>,
    /// When any of them last gained or checked a block, or the queue for an upload last moved.
    grew: Instant,
}

impl Copies {
    fn note(&mut self, edge: EdgeId, copy: Result<CopyState, String>) {
        if let (Some(Ok(before)), Ok(now)) = (self.edges.get(&edge), &copy)
            && before != now
        {
            self.grew = Instant::now();
        }
        self.edges.insert(edge, copy);
    }

    fn needed(&self) -> usize {
        majority(self.edges.len())
    }

    /// The edges that have made room, and how many blocks from the start each is known to have.
    fn able(&self) -> impl Iterator<Item = (EdgeId, &CopyState, BlockIndex)> {
        self.edges.iter().filter_map(|(&edge, copy)| {
            let state = copy.as_ref().ok()?;
            let blocks = match state {
                CopyState::Filling { blocks } | CopyState::Checking { blocks } => *blocks,
                CopyState::Damaged { runs } => runs.first()?.start,
                CopyState::Precoding { .. } | CopyState::Sound => self.layout.blocks(),
                CopyState::Failed { .. } => return None,
            };
            Some((edge, state, blocks))
        })
    }

    fn those(&self, test: fn(&CopyState) -> bool) -> Vec<EdgeId> {
        let edges = self.edges.iter().filter(|(_, copy)| copy.as_ref().is_ok_and(test));
        edges.map(|(&edge, _)| edge).collect()
    }

    /// The edge that lacks least and what it lacks, unless too few edges have room or they can
    /// supply each other. One that has had more uploads `in_vain`, as with a bad disk, comes last.
    fn upload_target(&self, in_vain: &BTreeMap<EdgeId, u32>) -> Option<(EdgeId, Runs)> {
        let all = self.layout.blocks();
        let lacks = |state: &CopyState| match state {
            CopyState::Filling { blocks } if *blocks < all => {
                Some(Runs::from_iter(Some(*blocks..all)))
            }
            CopyState::Damaged { runs } => Some(runs.clone()),
            _ => None,
        };
        let supplied = self.able().any(|(_, state, _)| lacks(state).is_none())
            && self.grew.elapsed() < PEERS_WAIT;
        let lacking = self.able().filter_map(|(edge, state, _)| Some((edge, lacks(state)?)));
        let least = lacking.min_by_key(|(edge, runs)| {
            (in_vain.get(edge).unwrap_or(&0), runs.iter().map(Range::len).sum::<usize>())
        });
        least.filter(|_| !supplied && self.able().count() >= self.needed())
    }

    /// As far as a majority have got.
    fn progress(&self) -> Progress {
        let of_majority = |mut counts: Vec<u32>| {
            counts.sort_unstable_by(|a, b| b.cmp(a));
            counts.get(self.needed() - 1).copied().unwrap_or(0)
        };
        let blocks = of_majority(self.able().map(|(.., held)| held).collect());
        let (total_bytes, all) = (self.layout.length(), Coding::new(&self.layout).generations());
        if blocks < self.layout.blocks() || all == 0 {
            let done_bytes = self.layout.block_range(blocks).start;
            return Progress { stage: Stage::Storing, done_bytes, total_bytes };
        }
        let precoded = self.able().filter_map(|(_, state, _)| match state {
            CopyState::Precoding { generations } => Some(*generations),
            CopyState::Sound => Some(all),
            _ => None,
        });
        let done_bytes = total_bytes * u64::from(of_majority(precoded.collect())) / u64::from(all);
        Progress { stage: Stage::Precoding, done_bytes, total_bytes }
    }

    fn outcome(&self) -> Option<Result<Vec<EdgeId>, Error>> {
        let (whole, needed) = (self.those(|state| *state == CopyState::Sound), self.needed());
        if whole.len() >= needed {
            return Some(Ok(whole));
        }
        let failed = self.those(|state| matches!(state, CopyState::Failed { .. })).len();
        let hopeless = self.edges.len() - failed < needed || self.grew.elapsed() >= FLEET_WAIT;
        hopeless.then(|| Err(Error::NotStored { needed, edges: self.describe() }))
    }

    fn describe(&self) -> String {
        let edges = self.edges.iter().map(|(edge, copy)| match copy {
            Ok(CopyState::Checking { .. }) => format!("edge {edge} is checking its copy"),
            Ok(CopyState::Damaged { .. }) => format!("edge {edge} can't mend its copy"),
            Ok(CopyState::Precoding { .. }) => format!("edge {edge} is precoding its copy"),
            Ok(CopyState::Sound) => format!("edge {edge} has it"),
            Ok(CopyState::Filling { blocks: held }) => {
                format!("edge {edge} has {held} of {} blocks", self.layout.blocks())
            }
            Ok(CopyState::Failed { cause }) | Err(cause) => format!("edge {edge}: {cause}"),
        });
        edges.collect::<Vec<_>>().join("; ")
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tidecast_wire::ids::ObjectId;

    use super::*;

    #[test]
    fn an_edge_that_gains_nothing_from_an_upload_makes_way_for_the_others() {
        let layout = Layout::new(ObjectId([1; 32]), 1 << 20, 16).unwrap();
        let edges = [(0, 9), (1, 2), (2, 3)]
            .map(|(id, blocks)| (EdgeId(id), Ok(CopyState::Filling { blocks })));
        let (copies, mut in_vain) =
            (Copies { layout, edges: edges.into(), grew: Instant::now() }, BTreeMap::new());
        for expected in [0, 2, 1, 0].map(EdgeId) {
            assert_eq!(copies.upload_target(&in_vain).unwrap().0, expected);
            *in_vain.entry(expected).or_default() += 1;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn time_in_a_report_of_progress_does_not_count_against_the_edges() {
        let layout = Layout::new(ObjectId([1; 32]), 1 << 20, 16).unwrap();
        let (edges, began) = ([(EdgeId(0), Ok(CopyState::Filling { blocks: 1 }))], Instant::now());
        let copies = watch::Sender::new(Copies { layout, edges: edges.into(), grew: began });
        let mut delay = 2 * FLEET_WAIT;
        let mut report = |_| _ = tokio::time::advance(std::mem::take(&mut delay)).now_or_never();
        assert!(matches!(follow(&copies, &mut report).await, Err(Error::NotStored { .. })));
        assert!((3 * FLEET_WAIT..4 * FLEET_WAIT).contains(&began.elapsed()));
    }
}
