//! The thread that makes proven blocks out of what is stored: it decodes generations, one at a
//! time, and searches old versions. Each of those it spreads over several cores.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender, TryRecvError};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::{self, JoinHandle};
use std::{io, panic};

use tidecast_wire::code::{Coding, Decoded, Decoder, HashList, ProvenSpan};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::pages::Pages;

use crate::{BlockReader, BlockSet, Generation, Layout, ProvenBlock, Scratch, SpanWriter, lock};

/// Bytes that may wait for the sink, on one thread and on several. They are written while the next
/// generation is read.
const WAITING: (u64, u64) = (1 << 20, 8 << 20);

/// Each thread's buffer, which has room for any span.
const BUFFER: usize = 1 << 20;

pub type Wake = Arc<dyn Fn() + Send + Sync>;

/// The buffers of blocks that have been written. Fresh memory would cost a fault for every page.
type Spare = Arc<Mutex<Vec<Vec<u8>>>>;

pub(crate) enum Task {
    /// Decode a generation from its rows, and from these blocks that the sink holds.
    Decode(Generation, Vec<BlockIndex>),
    /// Look in old versions for the blocks that are not held.
    Search { old_versions: Vec<Arc<dyn BlockReader>>, held: BlockSet },
}

pub(crate) enum Yield {
    Blocks(Vec<ProvenBlock>),
    /// These spans have gone to the sink's own writer.
    Written(Vec<u32>),
    Decoded {
        generation: Generation,
        outcome: Decoded,
        used_blocks: bool,
    },
    Searched,
    /// Dropping this tells the worker that everything before it has been dealt with.
    Mark(Sender<()>),
    Failed(io::Error),
}

/// What the tasks work on.
#[derive(Clone)]
pub(crate) struct Inputs {
    /// With the title's own symbol size.
    pub layout: Layout,
    pub hashes: Arc<HashList>,
    pub scratch: Option<Arc<dyn Scratch>>,
    pub blocks: Option<Arc<dyn BlockReader>>,
    pub writer: Option<Arc<dyn SpanWriter>>,
    pub threads: usize,
}

/// Dropping it ends the thread and frees its memory. No storage is used after that.
pub(crate) struct Worker {
    tasks: Option<Sender<Task>>,
    results: Option<Receiver<Yield>>,
    is_stopped: Arc<AtomicBool>,
    spare: Spare,
    thread: Option<JoinHandle<()>>,
}

struct Shift {
    inputs: Inputs,
    yields: SyncSender<Yield>,
    wake: Wake,
    is_stopped: Arc<AtomicBool>,
    spare: Spare,
    buffers: Mutex<Pages>,
}

impl Worker {
    /// `wake` is called whenever there is something to [`poll`](Self::poll).
    pub fn start(inputs: Inputs, wake: Wake) -> io::Result<Self> {
        let (tasks, queue) = mpsc::channel();
        let waiting = if inputs.threads == 1 { WAITING.0 } else { WAITING.1 };
        let span_len = Coding::new(&inputs.layout).span_range(0).end.max(1 << 18);
        let (yields, results) = mpsc::sync_channel((waiting / span_len).max(2) as usize);
        let (is_stopped, spare) = (Arc::new(AtomicBool::new(false)), Spare::default());
        let buffers = Pages::new(inputs.threads * BUFFER).into();
        let shift = Shift {
            inputs,
            yields,
            wake,
            is_stopped: is_stopped.clone(),
            spare: spare.clone(),
            buffers,
        };
        let thread = thread::Builder::new().name("decode".into()).spawn(move || {
            let wake = shift.wake.clone();
            // The channel has closed by the time of the wake, so a panic is noticed.
            let outcome = panic::catch_unwind(panic::AssertUnwindSafe(move || shift.run(&queue)));
            wake();
            outcome.unwrap_or_else(|cause| panic::resume_unwind(cause));
        })?;
        let (tasks, results, thread) = (Some(tasks), Some(results), Some(thread));
        Ok(Self { tasks, results, is_stopped, spare, thread })
    }

    pub fn submit(&self, task: Task) {
        let _shows_in_poll = self.tasks.as_ref().map(|tasks| tasks.send(task));
    }

    /// Lets the thread end as soon as it has done its tasks. Don't poll past their last result.
    pub fn retire(&mut self) {
        self.tasks = None;
    }

    /// Takes back a block that it has yielded.
    pub fn recycle(&self, block: ProvenBlock) {
        lock(&self.spare).push(block.into_buffer());
    }

    pub fn poll(&self) -> Option<Yield> {
        match self.results.as_ref()?.try_recv() {
            Ok(result) => Some(result),
            Err(TryRecvError::Empty) => None,
            Err(TryRecvError::Disconnected) => panic!("the decoding thread has panicked"),
        }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        (self.tasks, self.results) = (None, None);
        let _shows_in_poll = self.thread.take().map(JoinHandle::join);
    }
}

impl Shift {
    fn run(self, queue: &Receiver<Task>) {
        let mut decoder = Decoder::new(&self.inputs.layout, self.inputs.hashes.clone());
        for task in queue.iter().take_while(|_| !self.is_stopped()) {
            let last = match task {
                Task::Decode(generation, blocks) => {
                    let used_blocks = !blocks.is_empty();
                    let decoded = |outcome| Yield::Decoded { generation, outcome, used_blocks };
                    self.decode(&mut decoder, generation, &blocks).map(decoded)
                }
                Task::Search { old_versions, held } => {
                    self.search(&old_versions, &held).map(|()| Yield::Searched)
                }
            };
            self.deliver(last.unwrap_or_else(Yield::Failed));
        }
    }

    fn decode(
        &self,
        decoder: &mut Decoder,
        generation: Generation,
        held: &[BlockIndex],
    ) -> io::Result<Decoded> {
        let Inputs { layout, scratch, blocks, .. } = &self.inputs;
        let changed = scratch.as_ref().map(|scratch| scratch.changed_spans(generation));
        decoder.start_changed(generation, &changed.unwrap_or_default());
        let mut bytes = Vec::new();
        for &block in held {
            bytes.resize(layout.block_len(block), 0);
            let offset = layout.block_range(block).start;
            if blocks.as_ref().is_some_and(|blocks| blocks.read_block(offset, &mut bytes)) {
                decoder.add_block(block, &bytes);
            }
        }
        if let Some(scratch) = scratch {
            let loader = decoder.loader();
            scratch
                .read_on(generation, &|work| self.spread(work), &|rows| loader.add_rows(rows))?;
        }
        let solved = match decoder.solve(|work| self.spread(&|_| work())) {
            Ok(solved) => solved,
            Err(rows) => return Ok(Decoded::Short(rows)),
        };
        // The last generation's rows must have been released before more room is asked for.
        // One thread has a worker for each generation, so they are.
        if self.inputs.threads > 1 {
            let (mark, passed) = mpsc::channel();
            self.deliver(Yield::Mark(mark));
            let _is_only_dropped = passed.recv();
        }
        scratch.iter().try_for_each(|scratch| scratch.make_room(generation))?;
        let spans = Vec::from_iter(solved.spans());
        let proven = self.store_spans(&spans, |span, buffer| solved.prove(span, buffer))?;
        Ok(if proven == spans { Decoded::Proven } else { Decoded::Spoiled })
    }

    fn search(&self, old_versions: &[Arc<dyn BlockReader>], held: &BlockSet) -> io::Result<()> {
        let Inputs { layout, hashes, .. } = &self.inputs;
        let coding = Coding::new(layout);
        let is_wanted = |span: &u32| held.next_absent_in(coding.blocks_in(*span)).is_some();
        let mut spans = Vec::from_iter((0..coding.spans()).filter(is_wanted));
        for old in old_versions {
            let found = self.store_spans(&spans, |span, bytes| {
                let bytes = &mut bytes[..coding.span_len(span)];
                let mut blocks = coding.blocks_in(span).zip(bytes.chunks_mut(layout.block_size()));
                let is_read = blocks
                    .all(|(block, bytes)| old.read_block(layout.block_range(block).start, bytes));
                is_read.then(|| hashes.prove_span(span, bytes))?
            })?;
            spans.retain(|span| found.binary_search(span).is_err());
        }
        Ok(())
    }

    /// Gives the sink each span that `prove` makes in a buffer, and returns those in rising order.
    fn store_spans(
        &self,
        spans: &[u32],
        prove: impl Fn(u32, &mut [u8]) -> Option<ProvenSpan<'_>> + Sync,
    ) -> io::Result<Vec<u32>> {
        let (spans, stored, failure) =
            (Mutex::new(spans.iter()), Mutex::new(Vec::new()), OnceLock::new());
        self.spread(&|buffer| {
            while let Some(&span) = { lock(&spans).next() }
                && !self.is_stopped()
                && failure.get().is_none()
            {
                match prove(span, buffer).map(|proven| self.store(&proven)) {
                    Some(Ok(())) => lock(&stored).push(span),
                    Some(Err(error)) => _ = failure.set(error),
                    None => {}
                }
            }
        });
        let mut stored = lock(&stored).clone();
        stored.sort_unstable();
        if self.inputs.writer.is_some() {
            self.deliver(Yield::Written(stored.clone()));
        }
        failure.into_inner().map_or(Ok(stored), Err)
    }

    fn store(&self, span: &ProvenSpan<'_>) -> io::Result<()> {
        if let Some(writer) = &self.inputs.writer {
            return writer.write_span(span);
        }
        let copy = |block| span.block(block, lock(&self.spare).pop().unwrap_or_default());
        self.deliver(Yield::Blocks(span.blocks().map(copy).collect()));
        Ok(())
    }

    /// Runs `work` on every thread at once. One that can't be started leaves more to the others.
    fn spread(&self, work: &(dyn Fn(&mut [u8]) + Sync)) {
        let mut buffers = lock(&self.buffers);
        let (own, others) = buffers.split_at_mut(BUFFER);
        thread::scope(|scope| {
            for buffer in others.chunks_mut(BUFFER) {
                let named = thread::Builder::new().name("decode".into());
                let _ = named.spawn_scoped(scope, || work(buffer));
            }
            work(own);
        });
    }

    fn deliver(&self, result: Yield) {
        if self.yields.send(result).is_ok() {
            (self.wake)();
        }
    }

    fn is_stopped(&self) -> bool {
        self.is_stopped.load(Ordering::Relaxed)
    }
}
