//! One edge's copy of one object.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::ProvenBlock;
use tokio::sync::watch;

use crate::damage::Damage;
use crate::files::{Files, start_writeback, stored_bytes};
use crate::folder::Folder;
use crate::{Error, ReadError};

/// An edge's copy of an object.
#[derive(Debug)]
pub struct StoredObject {
    pub(crate) files: Files,
    pub(crate) holding: watch::Sender<Holding>,
    pub(crate) damage: Damage,
    folder: Arc<Folder>,
}

/// How much of an object an edge has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Holding {
    /// This many blocks from the start, not yet synced.
    Partial(BlockIndex),
    /// All of it, synced.
    Whole,
    /// Its disk would not take it, for this reason.
    Failed(String),
}

impl Holding {
    /// How many blocks from the start are there.
    pub fn blocks(&self, layout: &Layout) -> BlockIndex {
        match self {
            Self::Partial(blocks) => *blocks,
            Self::Whole => layout.blocks(),
            Self::Failed(_) => 0,
        }
    }
}

impl StoredObject {
    /// Reads a block into `buffer` and proves it. Any thread may call this, and it takes no lock.
    ///
    /// A bad block is fetched again from a peer in the background, and is an error until then.
    pub fn read(&self, block: BlockIndex, buffer: Vec<u8>) -> Result<ProvenBlock, ReadError> {
        self.files.read(block, buffer).inspect_err(|error| {
            if !matches!(error, ReadError::NoSuchBlock(_)) {
                self.damage.found_by_reader(block);
            }
        })
    }

    /// Reads one source symbol of a block that exists. It may be wrong: the caller must check it.
    pub fn read_unchecked(
        &self,
        block: BlockIndex,
        symbol: u8,
        out: &mut [u8],
    ) -> std::io::Result<()> {
        self.files.read_part(block, usize::from(symbol) * self.files.layout.symbol_size(), out)
    }

    /// The object's identity and shape.
    pub fn layout(&self) -> Layout {
        self.files.layout
    }

    pub(crate) fn open(folder: Arc<Folder>, layout: &Layout) -> Result<Self, Error> {
        let (files, whole) = folder.open_copy(layout)?;
        let holding = watch::Sender::new(if whole { Holding::Whole } else { Holding::Partial(0) });
        Ok(Self { files, holding, damage: Damage::new(layout.blocks()), folder })
    }

    pub(crate) fn holding(&self) -> Holding {
        self.holding.borrow().clone()
    }

    pub(crate) fn is_whole(&self) -> bool {
        *self.holding.borrow() == Holding::Whole
    }

    pub(crate) fn held_blocks(&self) -> BlockIndex {
        self.holding.borrow().blocks(&self.files.layout)
    }

    /// Proves and writes consecutive blocks from `first`.
    pub(crate) fn store(&self, first: BlockIndex, coded: &mut [Vec<u8>]) -> Result<(), Error> {
        let layout = self.layout();
        let Some(last) = (first..).take(coded.len()).last() else { return Ok(()) };
        for (index, coded) in (first..).zip(coded) {
            let block = ProvenBlock::prove(&layout, index, std::mem::take(coded))
                .map_err(|_| Error::WrongBlock(index))?;
            self.files.write(&block).map_err(|cause| self.fail(cause))?;
            *coded = block.into_buffer();
        }
        let written = layout.block_range(first).start..layout.block_range(last).end;
        start_writeback(&self.files.data, written);
        self.extend(first, last + 1);
        Ok(())
    }

    /// Counts in the next blocks that are already right on disk, left by an earlier run or by an
    /// edge that shares the folder. Says whether it stopped for `limit`, with perhaps more to come.
    pub(crate) fn adopt(&self, limit: usize) -> bool {
        let first = self.held_blocks();
        let right = |&block: &BlockIndex| self.files.read(block, Vec::new()).is_ok();
        let count = (first..).take(limit).take_while(right).count();
        self.extend(first, first + count as BlockIndex);
        count == limit
    }

    /// Syncs a copy that has all its blocks, and makes it whole.
    pub(crate) fn complete(&self) -> Result<(), Error> {
        self.folder.complete(&self.files).map_err(|cause| self.fail(cause))?;
        self.holding.send_replace(Holding::Whole);
        Ok(())
    }

    fn extend(&self, first: BlockIndex, end: BlockIndex) {
        self.holding.send_if_modified(|holding| match holding {
            Holding::Partial(held) if (first..end).contains(held) => {
                *held = end;
                true
            }
            _ => false,
        });
    }

    /// A partial copy is given up when a write fails. A whole one still has its other blocks.
    fn fail(&self, cause: std::io::Error) -> Error {
        let error = Error::writing(&self.folder.path, stored_bytes(&self.files.layout))(cause);
        if !self.is_whole() {
            self.holding.send_replace(Holding::Failed(error.to_string()));
        }
        error
    }
}
