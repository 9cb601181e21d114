//! What is stored of one object: the sink's blocks, and the rows that will become blocks.
//!
//! `Sink::write` stores each block at most once, whether it was fetched, decoded or found. A
//! generation's rows are released only after the sink has all of its blocks. Rows never stop a
//! download: when there is no room for more, or blocks need theirs, the rest comes by unicast.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use tidecast_receiver::{DiskSpeed, Holdings};
use tidecast_wire::code::{Coding, Decoded, Detail, HashList, ROW_BYTES};
use tidecast_wire::ids::BlockIndex;

use crate::disk_speed::{Doubt, SLOW_DISK, speed_of};
use crate::room::{is_disk_full, is_out_of_room};
use crate::scratch::temporary;
use crate::worker::{Inputs, Order, Task, Wake, Worker, Yield};
use crate::{
    BlockReader, BlockSet, Generation, Layout, Need, ProvenBlock, ReceivedRow, Scratch, Sink,
    SinkError, SpanWriter,
};

/// With this many threads, a decode keeps even a fast disk busy. One core needs as many, since each
/// waits for its own reads and writes.
const THREADS: usize = 4;

/// How a download stores and decodes.
#[derive(Clone)]
pub struct Settings {
    pub uses_channels: bool,
    pub threads: usize,
    pub extra_memory: usize,
    pub old_versions: Vec<Arc<dyn BlockReader>>,
    /// What the application has stated, in place of a timed write.
    pub disk_speed: Option<DiskSpeed>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            uses_channels: true,
            threads: THREADS,
            extra_memory: 0,
            old_versions: Vec::new(),
            disk_speed: None,
        }
    }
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
    missing_bytes: Arc<AtomicU64>,
    scratch: Option<Arc<dyn Scratch>>,
    takes_rows: bool,
    disk_rate: Option<u64>,
    stated_speed: Option<DiskSpeed>,
    doubt: Doubt,
    extra_memory: usize,
    /// The bytes of blocks that may still be copied to the scratch space before any row has come.
    early_copies: u64,
    has_rows: bool,
    has_written: bool,
    /// Whether the scratch space had rows of a previous version when it was opened.
    had_old_rows: bool,
    blocks: Option<Arc<dyn BlockReader>>,
    writer: Option<Arc<dyn SpanWriter>>,
    old_versions: Vec<Arc<dyn BlockReader>>,
    /// The generation that is being searched, if the search goes by generations.
    searching: Option<Generation>,
}

/// Scratch space that is to be told when the sink has finished.
pub type KeptRows = Option<Arc<dyn Scratch>>;

/// What a client has to know of a storage.
pub struct Inventory {
    pub holdings: Holdings,
    /// Blocks that differ from the version of some of the rows.
    pub changed: Vec<BlockIndex>,
    pub takes_rows: bool,
    /// The disk's speed, if that was stated or measured.
    pub disk_speed: Option<DiskSpeed>,
    /// For [`Scratch::try_keep`].
    pub scratch: Option<Weak<dyn Scratch>>,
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
    /// Opens the sink and its scratch space.
    pub fn open(
        sink: &mut dyn Sink,
        layout: Layout,
        settings: &Settings,
        wake: Wake,
    ) -> Result<Self, SinkError> {
        let coding = Coding::new(&layout);
        sink.learn_coding(&coding);
        let held = sink.open(&layout.stored())?;
        let (mut missing, mut missing_bytes) = (vec![0; coding.generations() as usize], 0u64);
        for block in (0..layout.blocks()).filter(|block| !held.contains(*block)) {
            missing[coding.generation_of(block) as usize] += 1;
            missing_bytes += layout.block_len(block) as u64;
        }
        let (mut scratch, mut old_versions) = (None, Vec::new());
        if missing_bytes > 0 {
            old_versions = [sink.old_versions(), settings.old_versions.clone()].concat();
            scratch = open_scratch(sink, &layout, settings.uses_channels)?;
        }
        let mut has_rows = false;
        if let Some(scratch) = &scratch {
            for (generation, symbols) in (0..coding.generations()).zip(scratch.symbols()) {
                match missing[generation as usize] {
                    0 => scratch.release(generation)?,
                    _ => has_rows |= symbols != [0; 16],
                }
            }
        }
        let had_old_rows = scratch.as_ref().is_some_and(|scratch| scratch.has_old_rows());
        let takes_rows = settings.uses_channels && scratch.is_some() && missing_bytes > 0;
        let for_rows = scratch.as_ref().filter(|_| takes_rows);
        let disk_rate =
            for_rows.and_then(|scratch| scratch.prepare(missing_bytes, settings.extra_memory));
        tracing::debug!(disk_rate, "opened the storage");
        let mut storage = Self {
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
            had_old_rows,
            missing_bytes: Arc::new(missing_bytes.into()),
            scratch,
            takes_rows,
            disk_rate,
            stated_speed: settings.disk_speed,
            doubt: Doubt::default(),
            extra_memory: settings.extra_memory,
            early_copies: layout.length() / 8,
            has_rows,
            has_written: false,
            blocks: sink.block_reader(),
            writer: sink.span_writer(),
            old_versions,
            searching: None,
        };
        if !storage.has_old_versions() {
            storage.check_room_for_rows();
        }
        Ok(storage)
    }

    pub fn holdings(&self) -> Holdings {
        let mut symbols = self.scratch.as_ref().map(|it| it.symbols()).unwrap_or_default();
        symbols.resize(self.missing.len(), [0; 16]);
        Holdings { blocks: self.held.clone(), symbols }
    }

    pub fn inventory(&self) -> Inventory {
        let spans = self.scratch.iter().flat_map(|scratch| scratch.all_changed_spans());
        let changed = spans.flat_map(|span| self.coding.blocks_in(span)).collect();
        let (takes_rows, disk_speed) =
            (self.takes_rows, self.stated_speed.or(self.disk_rate.map(speed_of)));
        let scratch = self.scratch.as_ref().map(Arc::downgrade);
        Inventory { holdings: self.holdings(), changed, takes_rows, disk_speed, scratch }
    }

    /// Whether channels are of any use to it.
    pub fn takes_rows(&self) -> bool {
        self.takes_rows
    }

    /// Whether [`Self::learn_hashes`] will start a search.
    pub fn has_old_versions(&self) -> bool {
        !self.old_versions.is_empty() || self.had_old_rows
    }

    pub fn learn_hashes(&mut self, hashes: Arc<HashList>) -> Result<(), SinkError> {
        self.has_rows |= self.had_old_rows;
        let is_whole = hashes.detail() == Detail::Spans;
        assert!(is_whole || !self.has_old_versions(), "a search needs every span's hash");
        if is_whole && (self.takes_rows || self.has_rows) {
            self.in_scratch(|scratch| scratch.learn_hashes(&hashes))?;
        }
        self.hashes = Some(hashes);
        if self.has_old_versions() {
            // Rows and the blocks that are found would otherwise take the title's room twice.
            self.searching = self.has_rows.then_some(0);
            self.search()?;
        }
        Ok(())
    }

    pub fn keep(&mut self, row: &ReceivedRow) -> Result<(), SinkError> {
        if self.missing[row.generation as usize] > 0 {
            self.in_scratch(|scratch| scratch.keep(row))?;
            self.has_rows = true;
        }
        Ok(())
    }

    /// Stores a block that came by unicast.
    pub fn take(&mut self, sink: &mut dyn Sink, block: ProvenBlock) -> Result<(), SinkError> {
        // Wanted ranges come before any row, but a home without multicast would copy all in vain.
        self.early_copies = self.early_copies.saturating_sub(block.data().len() as u64);
        if self.blocks.is_none() && (self.has_rows || (self.takes_rows && self.early_copies > 0)) {
            self.copy_to_scratch(&block)?;
        }
        self.write(sink, &self.as_stored(block))
    }

    /// The sink has dropped a block, and is to be given it if it comes again.
    pub fn forget(&mut self, index: BlockIndex) {
        if index < self.layout.blocks() && self.held.remove(index) {
            self.usable.remove(index);
            self.missing_bytes.fetch_add(self.layout.block_len(index) as u64, Relaxed);
            self.missing[self.coding.generation_of(index) as usize] += 1;
        }
    }

    pub fn decode(&mut self, generation: Generation) -> Result<(), SinkError> {
        self.start_decode(Order { generation, is_for_search: false })
    }

    /// Times a slow disk again if a decode `took` too little for one, and returns any higher rate.
    pub fn review_disk(&mut self, took: Duration) -> Option<u64> {
        let slow = self.disk_rate.filter(|rate| *rate < SLOW_DISK && self.takes_rows)?;
        let bytes = u64::from(self.coding.rows(0)) * ROW_BYTES as u64;
        let scratch = self.scratch.as_ref().filter(|_| self.doubt.is_raised_by(bytes, took))?;
        let disk_rate = scratch.prepare(self.missing_bytes.load(Relaxed), self.extra_memory);
        tracing::debug!(disk_rate, "timed the disk again");
        self.disk_rate = self.disk_rate.max(disk_rate);
        disk_rate.filter(|rate| *rate > slow)
    }

    /// Does one step of what the worker has left for the sink's thread.
    pub fn poll(&mut self, sink: &mut dyn Sink) -> Result<Option<Finding>, SinkError> {
        let Some(result) = self.worker.as_ref().and_then(Worker::poll) else { return Ok(None) };
        let finding = match result {
            Yield::Searched => match self.searching.filter(|it| self.can_decode(*it)) {
                Some(generation) => {
                    self.start_decode(Order { generation, is_for_search: true })?;
                    Finding::Step
                }
                None => self.search_on(sink)?,
            },
            Yield::Decoded { order, outcome, used_blocks } => {
                match self.conclude(order, outcome, used_blocks)? {
                    Some(_) if order.is_for_search => self.search_on(sink)?,
                    Some(outcome) => Finding::Decoded(order.generation, outcome),
                    None => Finding::Step,
                }
            }
            step => return self.take_step(sink, step).map(|()| Some(Finding::Step)),
        };
        if self.takes_turns() {
            self.worker = None;
            self.start_task()?;
        }
        Ok(Some(finding))
    }

    /// Ends the work in the background. If the download is unfinished, all that it has is kept.
    pub fn close(mut self, sink: &mut dyn Sink) -> Result<KeptRows, SinkError> {
        self.worker.iter_mut().for_each(Worker::stop);
        while let Some(step) = self.worker.as_ref().and_then(Worker::drain) {
            self.take_step(sink, step)?;
        }
        if !self.held.is_full() {
            self.in_scratch(|scratch| scratch.sync())?;
        }
        Ok(self.scratch)
    }

    /// Deals with what a task yields on its way, and ignores its outcome.
    fn take_step(&mut self, sink: &mut dyn Sink, step: Yield) -> Result<(), SinkError> {
        match step {
            Yield::Blocks(blocks) => blocks.into_iter().try_for_each(|block| {
                let block = self.as_stored(block);
                self.write(sink, &block)?;
                self.worker.as_ref().expect("it has just yielded").recycle(block);
                Ok(())
            }),
            Yield::Written(spans) => {
                let coding = self.coding;
                let mut blocks = spans.into_iter().flat_map(|span| coding.blocks_in(span));
                blocks.try_for_each(|block| self.note_held(block))
            }
            Yield::Mark(mark) => {
                drop(mark);
                Ok(())
            }
            Yield::Failed(error) => Err(self.explain(error)),
            Yield::Searched | Yield::Decoded { .. } => Ok(()),
        }
    }

    /// Looks in the old versions for what is lacking, of one generation or of all.
    fn search(&mut self) -> Result<(), SinkError> {
        let is_lacking =
            |span: &u32| self.held.next_absent_in(self.coding.blocks_in(*span)).is_some();
        let spans = match self.searching {
            Some(generation) => self.coding.spans_of(generation).filter(is_lacking).collect(),
            None => (0..self.coding.spans()).filter(is_lacking).collect(),
        };
        self.submit(Task::Search { spans, old_versions: self.old_versions.clone() })
    }

    /// Goes on to the next generation, or ends the search.
    fn search_on(&mut self, sink: &mut dyn Sink) -> Result<Finding, SinkError> {
        self.searching =
            self.searching.map(|it| it + 1).filter(|it| *it < self.coding.generations());
        if self.searching.is_some() {
            return self.search().map(|()| Finding::Step);
        }
        if self.blocks.is_some() {
            self.old_versions.clear();
        }
        sink.old_versions_searched();
        self.check_room_for_rows();
        Ok(Finding::Searched)
    }

    /// It waits for any search, which leaves less to receive and frees the room of what it can't use.
    fn check_room_for_rows(&mut self) {
        let missing_bytes = self.missing_bytes.load(Relaxed);
        let has_room = self.scratch.as_ref().is_some_and(|it| it.has_room_for(missing_bytes));
        if missing_bytes > 0 && !has_room && std::mem::take(&mut self.takes_rows) {
            tracing::warn!("there is no room for scratch space, so the title comes by unicast");
        }
    }

    /// Whether a generation lacks blocks, and has enough rows for them.
    fn can_decode(&self, generation: Generation) -> bool {
        let missing = self.coding.blocks(generation).filter(|block| !self.held.contains(*block));
        let rows: u32 = missing.map(|block| self.coding.rows_in(block)).sum();
        let symbols = self.holdings().symbols[generation as usize];
        let enough = rows + self.coding.surplus(generation);
        rows > 0 && symbols[..self.layout.columns()].iter().all(|count| *count >= enough)
    }

    fn start_decode(&mut self, order: Order) -> Result<(), SinkError> {
        let can_read = self.blocks.is_some() || !self.old_versions.is_empty();
        let is_usable = |block: &_| can_read && self.usable.contains(*block);
        let held = self.coding.blocks(order.generation).filter(is_usable).collect();
        self.submit(Task::Decode { order, held, old_versions: self.old_versions.clone() })
    }

    /// The outcome of a decode, unless it is tried again.
    fn conclude(
        &mut self,
        order: Order,
        outcome: Decoded,
        used_blocks: bool,
    ) -> Result<Option<Decoded>, SinkError> {
        let generation = order.generation;
        if self.missing[generation as usize] == 0 {
            return Ok(Some(Decoded::Proven));
        }
        if outcome == Decoded::Spoiled && used_blocks {
            // The sink may have read back a wrong block, so the rows get a try without its blocks.
            self.coding.blocks(generation).for_each(|block| _ = self.usable.remove(block));
            return self.start_decode(order).map(|()| None);
        }
        if outcome == Decoded::Spoiled {
            self.in_scratch(|scratch| scratch.discard(generation))?;
        }
        Ok(Some(outcome))
    }

    /// A sink knows the object by a layout that depends on neither the MTU nor the runs.
    fn as_stored(&self, block: ProvenBlock) -> ProvenBlock {
        block.in_layout(self.layout.stored())
    }

    fn write(&mut self, sink: &mut dyn Sink, block: &ProvenBlock) -> Result<(), SinkError> {
        let index = block.index();
        if self.held.contains(index) {
            return Ok(());
        }
        if let Some(scratch) = &self.scratch {
            let (now, in_all) = (block.data().len() as u64, self.missing_bytes.load(Relaxed));
            let need = Need { now, in_all, decoded: None };
            while scratch.make_way(&need).map_err(|error| self.explain(error))? {}
        }
        let offset = self.layout.block_range(index).start;
        let is_first = !std::mem::replace(&mut self.has_written, true);
        match sink.write(offset, block) {
            Err(error) if is_first && self.make_way_for_all(&error)? => {
                sink.write(offset, block)?
            }
            outcome => outcome?,
        }
        self.note_held(index)
    }

    /// A sink may reserve the whole title at its first write. If that failed, and rows took the room, this
    /// drops them and returns `true`.
    fn make_way_for_all(&self, error: &SinkError) -> io::Result<bool> {
        let is_full = match error {
            SinkError::DiskFull { .. } => true,
            SinkError::Io(error) => is_disk_full(error),
        };
        // A sink with a span writer may have had other writes.
        let scratch = self.scratch.as_ref().filter(|_| is_full && self.writer.is_none());
        scratch.map_or(Ok(false), |it| it.make_way_for_all(self.missing_bytes.load(Relaxed)))
    }

    fn note_held(&mut self, index: BlockIndex) -> Result<(), SinkError> {
        if !self.held.insert(index) {
            return Ok(());
        }
        self.usable.insert(index);
        self.missing_bytes.fetch_sub(self.layout.block_len(index) as u64, Relaxed);
        let generation = self.coding.generation_of(index);
        self.missing[generation as usize] -= 1;
        if self.missing[generation as usize] == 0 {
            self.in_scratch(|scratch| scratch.release(generation))?;
        }
        Ok(())
    }

    /// Keeps a block's source rows, for a sink that can't read them back.
    fn copy_to_scratch(&mut self, block: &ProvenBlock) -> Result<(), SinkError> {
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
                missing_bytes: self.missing_bytes.clone(),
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

    /// A lack of room there only ends the use of channels.
    fn in_scratch(
        &mut self,
        call: impl FnOnce(&dyn Scratch) -> io::Result<()>,
    ) -> Result<(), SinkError> {
        match self.scratch.as_deref().map_or(Ok(()), call) {
            Err(error) if is_out_of_room(&error) => {
                if std::mem::take(&mut self.takes_rows) {
                    tracing::warn!(%error, "the scratch space is full, so the rest comes by unicast");
                }
                Ok(())
            }
            outcome => Ok(outcome?),
        }
    }

    fn explain(&self, error: io::Error) -> SinkError {
        if !is_disk_full(&error) {
            return error.into();
        }
        let counts = self.holdings().symbols.into_iter().zip(&self.missing);
        let useful = counts.filter(|(_, missing)| **missing > 0).flat_map(|(counts, _)| counts);
        let row_bytes = useful.map(u64::from).sum::<u64>() * self.layout.symbol_size() as u64;
        let needed = self.missing_bytes.load(Relaxed).saturating_sub(row_bytes);
        SinkError::DiskFull { needed: needed.max(self.layout.block_size() as u64) }
    }
}

/// The sink's scratch space, or else a temporary file. A download that uses no channels opens it too,
/// for the rows of earlier ones.
fn open_scratch(
    sink: &mut dyn Sink,
    layout: &Layout,
    uses_channels: bool,
) -> Result<Option<Arc<dyn Scratch>>, SinkError> {
    match sink.scratch(layout) {
        Ok(Some(scratch)) => Ok(Some(scratch)),
        Ok(None) if uses_channels || temporary::exists(layout) => {
            let opened = temporary::open(layout)
                .inspect_err(|error| tracing::warn!(%error, "the temporary folder can't be used"));
            Ok(opened.ok().map(|file| Arc::new(file) as _))
        }
        Err(SinkError::Io(error)) if uses_channels && !is_out_of_room(&error) => Err(error.into()),
        Ok(None) | Err(_) => Ok(None),
    }
}
