//! The thread that makes proven blocks out of what is stored: it decodes generations, one at a
//! time, and searches old versions. Each of those it spreads over several cores.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender, TryRecvError};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::{io, panic};

use tidecast_wire::code::{Coding, Decoded, Decoder, HashList};
use tidecast_wire::ids::BlockIndex;

use crate::{BlockReader, BlockSet, Generation, Layout, ProvenBlock, Scratch, lock};

/// Bytes that may wait for the sink, on one thread and on several. They are written while the next
/// generation is read.
const WAITING: (u64, u64) = (1 << 20, 8 << 20);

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
    pub threads: usize,
}

/// Dropping it ends the thread and frees its memory. No storage is used after that.
pub(crate) struct Worker {
    channels: Option<(Sender<Task>, Receiver<Yield>)>,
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
}

impl Worker {
    /// `wake` is called whenever there is something to [`poll`](Self::poll).
    pub fn start(inputs: Inputs, wake: Wake) -> io::Result<Self> {
        let (tasks, queue) = mpsc::channel();
        let waiting = if inputs.threads == 1 { WAITING.0 } else { WAITING.1 };
        let span_len = Coding::new(&inputs.layout).span_range(0).end.max(1 << 18);
        let (yields, results) = mpsc::sync_channel((waiting / span_len) as usize);
        let (is_stopped, spare) = (Arc::new(AtomicBool::new(false)), Spare::default());
        let shift =
            Shift { inputs, yields, wake, is_stopped: is_stopped.clone(), spare: spare.clone() };
        let thread = thread::Builder::new().name("decode".into()).spawn(move || {
            let wake = shift.wake.clone();
            // The channel has closed by the time of the wake, so a panic is noticed.
            let outcome = panic::catch_unwind(panic::AssertUnwindSafe(move || shift.run(&queue)));
            wake();
            outcome.unwrap_or_else(|cause| panic::resume_unwind(cause));
        })?;
        Ok(Self { channels: Some((tasks, results)), is_stopped, spare, thread: Some(thread) })
    }

    pub fn submit(&self, task: Task) {
        let _shows_in_poll = self.channels.as_ref().map(|(tasks, _)| tasks.send(task));
    }

    /// Takes back a block that it has yielded.
    pub fn recycle(&self, block: ProvenBlock) {
        lock(&self.spare).push(block.into_buffer());
    }

    pub fn poll(&self) -> Option<Yield> {
        match self.channels.as_ref()?.1.try_recv() {
            Ok(result) => Some(result),
            Err(TryRecvError::Empty) => None,
            Err(TryRecvError::Disconnected) => panic!("the decoding thread has panicked"),
        }
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.channels = None;
        let _shows_in_poll = self.thread.take().map(JoinHandle::join);
    }
}

impl Shift {
    fn run(self, queue: &Receiver<Task>) {
        let mut decoder = Decoder::new(&self.inputs.layout, self.inputs.hashes.clone());
        let mut tasks = VecDeque::new();
        while let Some(task) = tasks.pop_front().or_else(|| queue.recv().ok())
            && !self.is_stopped()
        {
            tasks.extend(queue.try_iter());
            let last = match task {
                Task::Decode(generation, blocks) => thread::scope(|scope| {
                    if let (Some(Task::Decode(next, _)), Some(scratch), 2..) =
                        (tasks.front(), &self.inputs.scratch, self.inputs.threads)
                    {
                        let next = *next;
                        let prefetch = move || scratch.prefetch(next);
                        let _only_a_hint = thread::Builder::new().spawn_scoped(scope, prefetch);
                    }
                    let used_blocks = !blocks.is_empty();
                    let decoded = |outcome| Yield::Decoded { generation, outcome, used_blocks };
                    self.decode(&mut decoder, generation, &blocks)
                        .map_or_else(Yield::Failed, decoded)
                }),
                Task::Search { old_versions, held } => {
                    self.search(&old_versions, &held);
                    Yield::Searched
                }
            };
            self.deliver(last);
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
            scratch.read(generation, &mut |row| decoder.add_row(row))?;
        }
        let solved = match decoder.solve(|work| self.spread(work)) {
            Ok(solved) => solved,
            Err(rows) => return Ok(Decoded::Short(rows)),
        };
        // The last generation's rows must have been released before more room is asked for.
        let (mark, passed) = mpsc::channel();
        self.deliver(Yield::Mark(mark));
        let _is_only_dropped = passed.recv();
        scratch.iter().try_for_each(|scratch| scratch.make_room(generation))?;
        let is_spoiled = AtomicBool::new(false);
        self.for_each_span(solved.spans().collect(), |span| {
            match solved.prove_in(span, || self.buffer()) {
                Some(blocks) => self.deliver(Yield::Blocks(blocks)),
                None => is_spoiled.store(true, Ordering::Relaxed),
            }
        });
        Ok(if is_spoiled.into_inner() { Decoded::Spoiled } else { Decoded::Proven })
    }

    fn search(&self, old_versions: &[Arc<dyn BlockReader>], held: &BlockSet) {
        let Inputs { layout, hashes, .. } = &self.inputs;
        let coding = Coding::new(layout);
        let is_wanted = |span: &u32| held.next_absent_in(coding.blocks_in(*span)).is_some();
        self.for_each_span((0..coding.spans()).filter(is_wanted).collect(), |span| {
            let found = old_versions.iter().find_map(|old| {
                let read = |block| {
                    let mut bytes = self.buffer();
                    bytes.reserve_exact(
                        (layout.block_size() + layout.proof_len()).saturating_sub(bytes.len()),
                    );
                    bytes.resize(layout.block_len(block), 0);
                    old.read_block(layout.block_range(block).start, &mut bytes).then_some(bytes)
                };
                hashes.prove_span(span, coding.blocks_in(span).map(read).collect::<Option<_>>()?)
            });
            found.into_iter().for_each(|blocks| self.deliver(Yield::Blocks(blocks)));
        });
    }

    fn for_each_span(&self, spans: Vec<u32>, work: impl Fn(u32) + Sync) {
        let spans = Mutex::new(spans.into_iter());
        self.spread(&|| {
            while let Some(span) = { lock(&spans).next() }
                && !self.is_stopped()
            {
                work(span);
            }
        });
    }

    /// Runs `work` on every thread at once. One that can't be started leaves more to the others.
    fn spread(&self, work: &(dyn Fn() + Sync)) {
        thread::scope(|scope| {
            for _ in 1..self.inputs.threads {
                let _ = thread::Builder::new().name("decode".into()).spawn_scoped(scope, work);
            }
            work();
        });
    }

    fn buffer(&self) -> Vec<u8> {
        lock(&self.spare).pop().unwrap_or_default()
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
