//! An object that is being published, as one edge holds it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use quinn::RecvStream;
use serde::{Deserialize, Serialize};
use tidecast_wire::code::Generation;
use tidecast_wire::ids::BlockIndex;
use tokio::time::Instant;

use crate::object::Holding;
use crate::precode::{Precoding, RowSet};
use crate::{Error, Lender, ReadError, Store, StoredObject, Turn, lock, scrub, transfer};

/// Runs of bad blocks that one [`CopyState`] names.
const MAX_DAMAGED_RUNS: usize = 1024;

/// Keeps an object that the catalogue may not list yet.
#[derive(Debug)]
pub struct Hold {
    pub(crate) store: Store,
    pub(crate) object: Arc<StoredObject>,
    /// The rows that its title needs, if the holder has named a layout.
    pub(crate) rows: Option<Arc<RowSet>>,
}

/// Follows a copy until it is sound. It does not keep the copy from being freed.
#[derive(Debug)]
pub struct CopyCheck {
    object: Arc<StoredObject>,
    rows: Option<Arc<RowSet>>,
    /// Blocks from the start that need no further check.
    checked: AtomicU32,
}

/// How far one edge is from a sound copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CopyState {
    /// It is still receiving the object.
    Filling {
        /// How many blocks from the start it has, not yet synced.
        blocks: BlockIndex,
    },
    /// It had the object already, and is looking through it for rot.
    Checking {
        /// How many blocks from the start it has checked.
        blocks: BlockIndex,
    },
    /// It has bad blocks.
    Damaged {
        /// The first of them.
        runs: Vec<Range<BlockIndex>>,
    },
    /// It has every block, and is precoding them.
    Precoding {
        /// How many generations it has done.
        generations: Generation,
    },
    /// It has every block, proven, precoded and synced.
    Sound,
    /// Its disk would not take the object.
    Failed {
        /// Why.
        cause: String,
    },
}

impl Hold {
    /// Starts to follow the copy.
    pub fn check(&self) -> CopyCheck {
        // A copy that is still filling proves each block as it comes.
        let checked = if self.object.is_whole() { 0 } else { self.object.layout().blocks() };
        CopyCheck { object: self.object.clone(), rows: self.rows.clone(), checked: checked.into() }
    }

    /// Waits for a turn to [`receive`](Self::receive), and calls `moved` now and then while other uploads get on.
    pub async fn turn(&self, moved: impl FnMut()) -> Turn<'_> {
        self.object.disk.turns.upload(self.object.layout().length(), moved).await
    }

    /// Takes these blocks from a [`SourceFile::send`](crate::SourceFile::send), or as many as the turn allows.
    pub async fn receive(
        &self,
        turn: Turn<'_>,
        runs: &[Range<BlockIndex>],
        lender: Option<Lender>,
        stream: &mut RecvStream,
    ) -> Result<(), Error> {
        let standing = || (self.object.held_blocks(), self.object.damage.count());
        let (before, lender) = (standing(), lender.map(Arc::new));
        let received = async {
            for run in runs {
                if run.end > self.object.layout().blocks() {
                    return Err(ReadError::NoSuchBlock(run.end - 1).into());
                }
                transfer::receive((&self.object, lender.as_ref()), run.clone(), stream, || {
                    turn.is_over()
                })
                .await?;
            }
            Ok(())
        };
        let outcome = received.await;
        turn.end(standing() != before);
        outcome
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        if let Some(entry) = self.store.entries().get_mut(&self.object.id()) {
            entry.holds -= 1;
            entry.retention.released(Instant::now());
        }
        self.store.0.changed.notify_one();
    }
}

impl CopyCheck {
    /// Proves every block of a copy that was here before. The copy is not sound until this is done.
    pub async fn run(&self) {
        if self.checked.load(Relaxed) == 0 {
            scrub::check_all(&self.object, |blocks| self.checked.store(blocks, Relaxed)).await;
        }
    }

    /// How the copy stands now.
    pub fn state(&self) -> CopyState {
        // In this order, so that the damage includes all that the checked blocks had.
        let blocks = self.checked.load(Relaxed);
        let runs = self.object.damage.runs(MAX_DAMAGED_RUNS);
        match self.object.holding() {
            Holding::Failed(cause) => CopyState::Failed { cause },
            Holding::Partial(blocks) => CopyState::Filling { blocks },
            Holding::Whole if !runs.is_empty() => CopyState::Damaged { runs },
            Holding::Whole if blocks < self.object.layout().blocks() => {
                CopyState::Checking { blocks }
            }
            Holding::Whole => self.rows.as_deref().map_or(CopyState::Sound, state_of_rows),
        }
    }
}

fn state_of_rows(rows: &RowSet) -> CopyState {
    match lock(&rows.precoding).clone() {
        Precoding::Unfinished => {
            CopyState::Precoding { generations: rows.generations - rows.rot.count() as Generation }
        }
        Precoding::Failed(cause) => CopyState::Failed { cause },
        Precoding::Sealed => CopyState::Sound,
    }
}
