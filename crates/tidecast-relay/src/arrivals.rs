//! The blocks of a copy that is being filled: which have come, and which consoles wait for.
//!
//! A channel brings no block until it has brought nearly all. So the fill is told to fetch what
//! consoles have ordered, by unicast. Each such block is fetched once for all of them, and stands in
//! for as many coded rows, so the channel ends that much sooner.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidecast_console::{BlockSet, Control, Layout, ProvenBlock};
use tidecast_sender::{Completion, Read};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::message::MAX_FETCHES;
use tidecast_wire::studio::CopyId;
use tokio::sync::{Notify, watch};

use crate::lock;

/// The least time between two changes to what a fill is told to fetch.
const STEERING: Duration = Duration::from_millis(20);

/// The fills that are under way.
#[derive(Default)]
pub(crate) struct Fills {
    running: Mutex<HashMap<CopyId, (Control, Arrivals)>>,
    changed: Notify,
}

struct Arrivals {
    held: BlockSet,
    /// What each ticket's holder is about to read and the copy lacks, in the order of reading.
    orders: HashMap<u64, Vec<BlockIndex>>,
    awaited: HashMap<BlockIndex, Awaited>,
}

/// Every reader of a block shares one of these. Dropping it ends their wait.
struct Awaited {
    read: Read<Arc<ProvenBlock>>,
    completion: Completion<Arc<ProvenBlock>>,
    end: watch::Sender<()>,
}

impl Fills {
    pub fn begin(&self, id: CopyId, held: BlockSet, control: Control) {
        lock(&self.running).insert(id, (control, Arrivals::new(held)));
    }

    /// Reads that still wait fail, so their consoles go elsewhere.
    pub fn end(&self, id: &CopyId) {
        lock(&self.running).remove(id);
    }

    pub fn has(&self, id: &CopyId) -> bool {
        lock(&self.running).contains_key(id)
    }

    /// Takes note of a block that has been stored.
    pub fn arrive(&self, id: &CopyId, block: &ProvenBlock) {
        let awaited = self.with(id, |arrivals| {
            arrivals.held.insert(block.index());
            if !arrivals.orders.is_empty() {
                self.changed.notify_one();
            }
            arrivals.awaited.remove(&block.index())
        });
        if let Some(Awaited { completion, .. }) = awaited.flatten() {
            completion.complete_with(|| Some(block.clone().into()));
        }
    }

    /// Replaces the blocks that a ticket's holder is about to read.
    pub fn expect(&self, id: &CopyId, holder: u64, blocks: impl Iterator<Item = BlockIndex>) {
        self.with(id, |Arrivals { held, orders, .. }| {
            let lacking = Vec::from_iter(blocks.filter(|it| !held.contains(*it)).take(MAX_FETCHES));
            if lacking.is_empty() {
                orders.remove(&holder);
            } else {
                orders.insert(holder, lacking);
                self.changed.notify_one();
            }
        });
    }

    /// A read that finishes when a block comes, if one is to come.
    pub fn read(&self, id: &CopyId, block: BlockIndex) -> Option<Read<Arc<ProvenBlock>>> {
        self.with(id, |arrivals| Some(arrivals.wait_for(block)?.read.clone()))?
    }

    /// Waits until a block has been stored, or no fill is going to bring it.
    pub async fn wait_for(&self, id: &CopyId, block: BlockIndex) {
        let end = self.with(id, |arrivals| Some(arrivals.wait_for(block)?.end.subscribe()));
        if let Some(mut end) = end.flatten() {
            let _only_closes = end.changed().await;
        }
    }

    /// Keeps telling each fill what its consoles wait for. It never returns.
    pub async fn steer(self: Arc<Self>) {
        loop {
            self.changed.notified().await;
            for (id, (control, arrivals)) in lock(&self.running).iter_mut() {
                control.want(byte_ranges(&id.layout, &arrivals.most_urgent()));
            }
            tokio::time::sleep(STEERING).await;
        }
    }

    fn with<T>(&self, id: &CopyId, act: impl FnOnce(&mut Arrivals) -> T) -> Option<T> {
        lock(&self.running).get_mut(id).map(|(_, arrivals)| act(arrivals))
    }
}

impl Arrivals {
    fn new(held: BlockSet) -> Self {
        Self { held, orders: HashMap::new(), awaited: HashMap::new() }
    }

    fn wait_for(&mut self, block: BlockIndex) -> Option<&mut Awaited> {
        let begin = || {
            let (read, completion) = Read::pending();
            Awaited { read, completion, end: watch::Sender::new(()) }
        };
        (!self.held.contains(block)).then(|| self.awaited.entry(block).or_insert_with(begin))
    }

    /// Every console's next block, then the one after, and so on. So none can crowd the others out.
    fn most_urgent(&mut self) -> Vec<BlockIndex> {
        self.orders.retain(|_, blocks| {
            blocks.retain(|block| !self.held.contains(*block));
            !blocks.is_empty()
        });
        // A crowd that has caught up with the fill waits at one block, and counts as its keenest member.
        let mut queues = Vec::from_iter(self.orders.values());
        queues.sort_unstable_by_key(|blocks| (blocks[0], std::cmp::Reverse(blocks.len())));
        queues.dedup_by(|blocks, longer| longer.starts_with(blocks));
        let round = |place| queues.iter().filter_map(move |blocks| blocks.get(place).copied());
        let mut seen = HashSet::new();
        (0..MAX_FETCHES).flat_map(round).filter(|it| seen.insert(*it)).take(MAX_FETCHES).collect()
    }
}

fn byte_ranges(layout: &Layout, blocks: &[BlockIndex]) -> impl Iterator<Item = Range<u64>> {
    let runs = blocks.chunk_by(|block, next| block + 1 == *next);
    runs.map(|run| layout.block_range(run[0]).start..layout.block_range(run[run.len() - 1]).end)
}

#[cfg(test)]
mod tests {
    use std::task::Poll;

    use futures_util::FutureExt;
    use tidecast_wire::proof::{lone_block_hash, prove_all};

    use super::*;

    #[test]
    fn a_greedy_console_does_not_crowd_out_the_others() {
        let mut arrivals = Arrivals::new(BlockSet::empty(9000));
        arrivals.orders.extend([(0, Vec::from_iter(0..512)), (1, vec![1, 2]), (2, vec![800, 801])]);
        arrivals.held.insert(0);
        assert_eq!(arrivals.most_urgent()[..6], [1, 800, 2, 801, 3, 4]);
    }

    #[test]
    fn a_wait_ends_with_its_block_or_with_the_fill() {
        let (object, fills) = (vec![7; 2 << 14], Fills::default());
        let layout = Layout::new(lone_block_hash(&object), 2 << 14, 14).unwrap();
        let blocks = prove_all(&layout, &object).unwrap();
        let copy = CopyId::common(layout);
        fills.begin(copy, BlockSet::empty(2), Control::default());
        let reads = [0, 0, 1].map(|block| fills.read(&copy, block).unwrap());
        let outcomes = || reads.each_ref().map(|it| it.poll().map(|it| it.map(|it| it.index())));
        let mut waits = [0, 1].map(|block| Box::pin(fills.wait_for(&copy, block)));
        assert!(waits.iter_mut().all(|wait| wait.now_or_never().is_none()));

        fills.arrive(&copy, &blocks[0]);
        assert_eq!(outcomes(), [Poll::Ready(Some(0)), Poll::Ready(Some(0)), Poll::Pending]);
        assert_eq!(waits.each_mut().map(|wait| wait.now_or_never()), [Some(()), None]);
        assert!(fills.read(&copy, 0).is_none());

        fills.end(&copy);
        assert_eq!(outcomes()[2], Poll::Ready(None));
        assert!((&mut waits[1]).now_or_never().is_some());
    }
}
