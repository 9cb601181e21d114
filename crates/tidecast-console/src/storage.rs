//! What is stored of one object: the sink's blocks, and the rows that will become blocks.
//!
//! `Sink::write` gets each block at most once, whether it was fetched, decoded or found. A
//! generation's rows are released only after the sink has all of its blocks.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::mem;
use std::sync::Arc;

use tidecast_receiver::Holdings;
use tidecast_wire::code::{Coding, Decoded, HashList, ROW_BYTES};
use tidecast_wire::ids::BlockIndex;

use crate::scratch::TemporaryScratch;
use crate::worker::{Inputs, Task, Wake, Worker, Yield};
use crate::{
    BlockReader, BlockSet, Generation, Layout, ProvenBlock, ReceivedRow, Scratch, Sink, SinkError,
    SpanWriter,
};

/// How a download stores and decodes.
#[derive(Clone)]
pub struct Settings {
    pub uses_channels: bool,
    pub threads: usize,
    pub old_versions: Vec<Arc<dyn BlockReader>>,
}

pub struct Storage {
    /// First, so that it has ended before the scratch space is let go.
    worker: Option<Worker>,
    /// Tasks that wait for a worker of their own.
    tasks: VecDeque<Task>,
    wake: Wake,
    threads: usize,
    layout: Layout,
    coding: Coding,
    hashes: Option<Arc<HashList>>,
    held: BlockSet,
    /// The held blocks that a decode may use.
    usable: BlockSet,
    /// For each generation, how many blocks are not held.
    missing: Vec<u32>,
    scratch: Option<Arc<dyn Scratch>>,
    _temporary: Option<TemporaryScratch>,
    /// The bytes of the coded rows of each generation.
    row_bytes: Vec<u64>,
    has_rows: bool,
    /// Whether the scratch space had rows of a previous version when it was opened.
    had_old_rows: bool,
    blocks: Option<Arc<dyn BlockReader>>,
    writer: Option<Arc<dyn SpanWriter>>,
    old_versions: Vec<Arc<dyn BlockReader>>,
}

/// What a client has to know of a storage.
pub struct Inventory {
    pub holdings: Holdings,
    /// Blocks that differ from the version of some of the rows.
    pub changed: Vec<BlockIndex>,
    pub takes_rows: bool,
}

/// What work in the background has come to.
pub enum Finding {
    /// A task goes on.
    Step,
    Decoded(Generation, Decoded),
    /// The old versions have been searched.
    Searched,
}

impl Storage {
    /// Opens the sink, and its scratch space if the download uses channels.
    pub fn open(
        sink: &mut dyn Sink,
        layout: Layout,
        settings: &Settings,
        wake: Wake,
    ) -> Result<Self, SinkError> {
        let (held, coding) = (sink.open(&layout.stored())?, Coding::new(&layout));
        let (mut missing, mut missing_bytes) = (vec![0; coding.generations() as usize], 0);
        for block in (0..layout.blocks()).filter(|block| !held.contains(*block)) {
            missing[coding.generation_of(block) as usize] += 1;
            missing_bytes += layout.block_len(block) as u64;
        }
        let (mut scratch, mut temporary, mut old_versions) = (None, None, Vec::new());
        if missing_bytes > 0 {
            old_versions = [sink.old_versions(), settings.old_versions.clone()].concat();
        }
        if missing_bytes > 0 && settings.uses_channels {
            scratch = sink.scratch(&layout)?.or_else(|| {
                let opened = TemporaryScratch::open(&layout, missing_bytes).inspect_err(|error| {
                    tracing::warn!(%error, "there is no scratch space, so no channel can be used");
                });
                Some(temporary.insert(opened.ok()?).0.clone())
            });
        }
        let mut row_bytes = vec![0; missing.len()];
        if let Some(scratch) = &scratch {
            for (generation, symbols) in (0..coding.generations()).zip(scratch.symbols()) {
                let symbols: u64 = symbols.into_iter().map(u64::from).sum();
                match missing[generation as usize] {
                    0 => scratch.release(generation)?,
                    _ => row_bytes[generation as usize] = symbols * layout.symbol_size() as u64,
                }
            }
        }
        Ok(Self {
            worker: None,
            tasks: VecDeque::new(),
            wake,
            threads: settings.threads,
            layout,
            coding,
            hashes: None,
            usable: held.clone(),
            held,
            missing,
            had_old_rows: scratch.as_ref().is_some_and(|scratch| scratch.has_old_rows()),
            scratch,
            _temporary: temporary,
            has_rows: row_bytes.iter().any(|bytes| *bytes > 0),
            row_bytes,
            blocks: sink.block_reader(),
            writer: sink.span_writer(),
            old_versions,
        })
    }

    pub fn holdings(&self) -> Holdings {
        let mut symbols = self.scratch.as_ref().map(|it| it.symbols()).unwrap_or_default();
        symbols.resize(self.missing.len(), [0; 16]);
        Holdings { blocks: self.held.clone(), symbols }
    }

    pub fn inventory(&self) -> Inventory {
        let spans = self.scratch.iter().flat_map(|scratch| {
            (0..self.coding.generations()).flat_map(|generation| scratch.changed_spans(generation))
        });
        let changed = spans.flat_map(|span| self.coding.blocks_in(span)).collect();
        Inventory { holdings: self.holdings(), changed, takes_rows: self.takes_rows() }
    }

    /// Whether channels are of any use to it.
    pub fn takes_rows(&self) -> bool {
        self.scratch.is_some()
    }

    /// Whether [`Self::learn_hashes`] will start a search.
    pub fn has_old_versions(&self) -> bool {
        !self.old_versions.is_empty() || self.had_old_rows
    }

    pub fn learn_hashes(&mut self, hashes: Arc<HashList>) -> Result<(), SinkError> {
        self.in_scratch(|scratch| scratch.learn_hashes(&hashes))?;
        self.hashes = Some(hashes);
        if self.has_old_versions() {
            let old_versions = mem::take(&mut self.old_versions);
            self.submit(Task::Search { old_versions, held: self.held.clone() })?;
        }
        Ok(())
    }

    pub fn keep(&mut self, row: &ReceivedRow) -> Result<(), SinkError> {
        if self.missing[row.generation as usize] > 0 {
            self.in_scratch(|scratch| scratch.keep(row))?;
            self.row_bytes[row.generation as usize] += row.bytes.len() as u64;
            self.has_rows = true;
        }
        Ok(())
    }

    /// Stores a block that came by unicast.
    pub fn take(&mut self, sink: &mut dyn Sink, block: ProvenBlock) -> Result<(), SinkError> {
        // A home without multicast never has a row, so it makes no copies.
        if self.blocks.is_none() && self.has_rows {
            self.copy_to_scratch(&block)?;
        }
        self.write(sink, &self.as_stored(block))
    }

    pub fn decode(&mut self, generation: Generation) -> Result<(), SinkError> {
        let is_usable = |block: &_| self.blocks.is_some() && self.usable.contains(*block);
        self.submit(Task::Decode(
            generation,
            self.coding.blocks(generation).filter(is_usable).collect(),
        ))
    }

    /// Does one step of what the worker has left for the sink's thread.
    pub fn poll(&mut self, sink: &mut dyn Sink) -> Result<Option<Finding>, SinkError> {
        let Some(result) = self.worker.as_ref().and_then(Worker::poll) else { return Ok(None) };
        let finding = match result {
            Yield::Blocks(blocks) => {
                for block in blocks {
                    let block = self.as_stored(block);
                    self.write(sink, &block)?;
                    self.worker.as_ref().expect("it has just yielded").recycle(block);
                }
                return Ok(Some(Finding::Step));
            }
            Yield::Written(spans) => {
                let coding = self.coding;
                let mut blocks = spans.into_iter().flat_map(|span| coding.blocks_in(span));
                blocks.try_for_each(|block| self.note_held(block))?;
                return Ok(Some(Finding::Step));
            }
            Yield::Mark(mark) => {
                drop(mark);
                return Ok(Some(Finding::Step));
            }
            Yield::Failed(error) => return Err(self.explain(error)),
            Yield::Searched => {
                sink.old_versions_searched();
                Finding::Searched
            }
            Yield::Decoded { generation, outcome, used_blocks } => {
                self.conclude(generation, outcome, used_blocks)?
            }
        };
        if self.takes_turns() {
            self.worker = None;
            self.start_task()?;
        }
        Ok(Some(finding))
    }

    fn conclude(
        &mut self,
        generation: Generation,
        outcome: Decoded,
        used_blocks: bool,
    ) -> Result<Finding, SinkError> {
        if self.missing[generation as usize] == 0 {
            return Ok(Finding::Decoded(generation, Decoded::Proven));
        }
        if outcome == Decoded::Spoiled && used_blocks {
            // The sink may have read back a wrong block, so the rows get a try without its blocks.
            self.coding.blocks(generation).for_each(|block| _ = self.usable.remove(block));
            self.decode(generation)?;
            return Ok(Finding::Step);
        }
        if outcome == Decoded::Spoiled {
            self.row_bytes[generation as usize] = 0;
            self.in_scratch(|scratch| scratch.discard(generation))?;
        }
        Ok(Finding::Decoded(generation, outcome))
    }

    /// A sink knows the object by a layout that does not depend on the MTU.
    fn as_stored(&self, block: ProvenBlock) -> ProvenBlock {
        block.with_mtu(self.layout.stored().mtu())
    }

    fn write(&mut self, sink: &mut dyn Sink, block: &ProvenBlock) -> Result<(), SinkError> {
        let index = block.index();
        if self.held.contains(index) {
            return Ok(());
        }
        sink.write(self.layout.block_range(index).start, block)?;
        self.note_held(index)
    }

    fn note_held(&mut self, index: BlockIndex) -> Result<(), SinkError> {
        if !self.held.insert(index) {
            return Ok(());
        }
        self.usable.insert(index);
        let generation = self.coding.generation_of(index);
        self.missing[generation as usize] -= 1;
        if self.missing[generation as usize] == 0 {
            self.row_bytes[generation as usize] = 0;
            self.in_scratch(|scratch| scratch.release(generation))?;
        }
        Ok(())
    }

    /// Keeps a block's source rows, for a sink that can't read them back.
    fn copy_to_scratch(&self, block: &ProvenBlock) -> Result<(), SinkError> {
        let generation = self.coding.generation_of(block.index());
        if self.missing[generation as usize] == 0 {
            return Ok(());
        }
        let symbol_size = self.layout.symbol_size() as u16;
        let columns = u16::MAX >> (16 - self.layout.columns());
        let mut rows = self.coding.rows_of(block.index()).zip(block.data().chunks(ROW_BYTES));
        rows.try_for_each(|(id, bytes)| {
            let mut bytes = bytes.to_vec();
            bytes.resize(ROW_BYTES, 0);
            let row = ReceivedRow { generation, id: id.into(), symbol_size, columns, bytes };
            self.in_scratch(|scratch| scratch.keep(&row))
        })
    }

    /// One thread is for a host with many downloads. Each task then gives its thread and memory back,
    /// so that none lies idle, and the host can let the downloads take turns.
    fn takes_turns(&self) -> bool {
        self.threads == 1
    }

    fn submit(&mut self, task: Task) -> Result<(), SinkError> {
        self.tasks.push_back(task);
        if self.takes_turns() && self.worker.is_some() { Ok(()) } else { self.start_task() }
    }

    fn start_task(&mut self) -> Result<(), SinkError> {
        let Some(task) = self.tasks.pop_front() else { return Ok(()) };
        if self.worker.is_none() {
            let inputs = Inputs {
                layout: self.layout,
                hashes: self.hashes.clone().expect("the hash list comes before any decode"),
                scratch: self.scratch.clone(),
                blocks: self.blocks.clone(),
                writer: self.writer.clone(),
                threads: self.threads,
            };
            self.worker = Some(Worker::start(inputs, self.wake.clone())?);
        }
        let takes_turns = self.takes_turns();
        let worker = self.worker.as_mut().expect("it has just started");
        worker.submit(task);
        if takes_turns {
            worker.retire();
        }
        Ok(())
    }

    fn in_scratch(
        &self,
        call: impl FnOnce(&dyn Scratch) -> io::Result<()>,
    ) -> Result<(), SinkError> {
        self.scratch.as_deref().map_or(Ok(()), call).map_err(|error| self.explain(error))
    }

    fn explain(&self, error: io::Error) -> SinkError {
        if !matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) {
            return error.into();
        }
        let missing = u64::from(self.missing.iter().sum::<u32>()) * self.layout.block_size() as u64;
        let needed = missing.saturating_sub(self.row_bytes.iter().sum());
        SinkError::DiskFull { needed: needed.max(self.layout.block_size() as u64) }
    }
}
