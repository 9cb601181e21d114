//! Fills a sink from a mirror, on the sink's own thread.
//!
//! Each attempt plans from what is stored, so any failure only ends the attempt.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::{Arc, Mutex};

use tidecast_wire::mirror;
use tidecast_wire::proof::lone_block_hash;

use super::chunks::{Chunks, Span};
use super::files::{Failure, Files};
use super::plan::Plan;
use super::session::Session;
use super::writers::{Writers, Written};
use super::{Goal, KnownPart, Mirror};
use crate::long_call::{Busy, telling};
use crate::storage::{Finding, KeptRows, Settings, Storage};
use crate::{
    BlockSet, Coding, Control, Error, Event, Generation, HashList, Layout, Line, MirrorFault, Name,
    Sink, SinkError, Summary, lock,
};

/// What a download asks of a mirror.
pub(crate) struct Wanted<'a> {
    pub mirror: &'a Mirror,
    pub name: &'a Name,
    /// Without this, the name stands for an index.
    pub part: Option<KnownPart>,
    pub goal: Option<&'a Goal>,
    /// Whether the application will check an index against the build's hash.
    pub is_pinned: bool,
    pub only_looks: bool,
    /// Whether the mirror only stands in for a fleet.
    pub has_fleet: bool,
    pub settings: &'a Settings,
    pub control: &'a Control,
    pub line: &'a Line,
}

/// Opens the sink, and hands it the blocks that it lacks.
pub(crate) fn fetch(
    wanted: &Wanted,
    sink: &mut dyn Sink,
    events: &mut dyn FnMut(Event),
    busy: &Busy,
) -> Result<(Summary, KeptRows), Error> {
    let mut session = Session::new(wanted, events, busy)?;
    let outcome = find(wanted, &mut session).and_then(|(hashes, index)| {
        let mut transfer = Transfer::open(wanted, &mut session, sink, hashes)?;
        let outcome = match index {
            Some(index) => transfer.store(0, &index).map(drop).map_err(Error::from),
            None => transfer.run(),
        };
        transfer.count();
        let Transfer { storage, writers, layout, .. } = transfer;
        drop(writers);
        let rows = storage.close(sink)?;
        outcome.map(|()| (layout.stored(), rows))
    });
    session.end();
    let ((layout, rows), progress) = (outcome?, session.progress);
    Ok((Summary { layout, progress, time: Default::default(), dropped_packets: 0 }, rows))
}

/// The title's hash list, and its bytes if it is an index.
fn find(wanted: &Wanted, session: &mut Session) -> Result<(Arc<HashList>, Option<Vec<u8>>), Error> {
    let Some(KnownPart { object, length, full }) = wanted.part else {
        let index = session
            .persist(async |files: Files| files.index(wanted.name, wanted.is_pinned).await)?;
        let layout = mirror::layout(lone_block_hash(&index), index.len() as u64);
        let hashes = HashList::of(&layout.expect("an index is short"), &index);
        return Ok((hashes.expect("that is its own hash").into(), Some(index)));
    };
    let layout = mirror::layout(object, length).map_err(io::Error::other)?;
    let known = lock(&wanted.mirror.shared).hashes.clone();
    if let Some(known) = known.filter(|known| *known.layout() == layout && !wanted.only_looks) {
        return Ok((known, None));
    }
    let owner = owner_of(wanted.name);
    let so_far = Mutex::default();
    let hashes =
        session.persist(async |files: Files| files.hashes(&owner, &layout, full, &so_far).await)?;
    session.progress.hash_bytes = size_of_val(hashes.nodes()) as u64;
    Ok((lock(&wanted.mirror.shared).hashes.insert(hashes.into()).clone(), None))
}

fn owner_of(name: &Name) -> Name {
    name.owner().unwrap_or_else(|| name.clone())
}

struct Transfer<'a, 'b> {
    session: &'a mut Session<'b>,
    sink: &'a mut dyn Sink,
    owner: Name,
    layout: Layout,
    coding: Coding,
    hashes: Arc<HashList>,
    storage: Storage,
    /// They bypass the storage, so there are none if it has rows to add the spans to.
    writers: Option<Writers>,
    most_threads: usize,
    held: BlockSet,
    held_bytes: u64,
    /// The bytes that rows stand in for.
    coded_bytes: u64,
    /// The bytes of the spans that have come and were right.
    proven_here: u64,
    /// The generations whose decodes have been ordered, and how many of those have yet to end.
    spent: BTreeSet<Generation>,
    decoding: usize,
    is_searching: bool,
}

enum Step {
    Came(Result<Span, Failure>),
    Written(Written),
}

impl<'a, 'b> Transfer<'a, 'b> {
    fn open(
        wanted: &Wanted,
        session: &'a mut Session<'b>,
        sink: &'a mut dyn Sink,
        hashes: Arc<HashList>,
    ) -> Result<Self, Error> {
        let layout = *hashes.layout();
        let settings = &Settings { uses_channels: false, ..wanted.settings.clone() };
        wanted.control.exchange(session.progress, true);
        let open = |sink: &mut dyn Sink| Storage::open(sink, layout, settings, Arc::new(|| {}));
        let mut storage = telling(sink, session.events, open)?;
        let is_searching = storage.has_old_versions();
        storage.learn_hashes(hashes.clone())?;
        session.progress.total_bytes = layout.length();
        let mut transfer = Self {
            session,
            sink,
            owner: owner_of(wanted.name),
            layout,
            coding: Coding::new(&layout),
            hashes,
            storage,
            writers: None,
            most_threads: settings.threads,
            held: BlockSet::empty(layout.blocks()),
            held_bytes: 0,
            coded_bytes: 0,
            proven_here: 0,
            spent: BTreeSet::new(),
            decoding: 0,
            is_searching,
        };
        transfer.take_stock();
        transfer.plan();
        // An application takes the first progress for what was there before.
        transfer.session.tell_progress();
        Ok(transfer)
    }

    fn run(&mut self) -> Result<(), Error> {
        self.settle()?;
        let has_rows = self.storage.holdings().symbols.iter().any(|counts| *counts != [0; 16]);
        if let Some(writer) = self.sink.span_writer().filter(|_| !has_rows && !self.held.is_full())
        {
            self.writers = Some(Writers::start(&writer, &self.hashes, self.most_threads)?);
        }
        while !self.held.is_full() {
            let plan = self.plan();
            self.session.wait_until_free()?;
            let outcome = self.attempt(plan);
            let outcome = match outcome {
                Err(Failure::Lasting(error)) if !matches!(error, Error::Mirror(_)) => {
                    return Err(error);
                }
                outcome => outcome,
            };
            let is_right = self.settle()?;
            match outcome {
                Err(failure) => self.session.back_off(failure)?,
                Ok(()) if !is_right => self.session.back_off(MirrorFault::WrongBytes.into())?,
                Ok(()) => {}
            }
        }
        Ok(())
    }

    fn plan(&mut self) -> Plan {
        let holdings = self.storage.holdings();
        let holdings = tidecast_receiver::Holdings { blocks: self.held.clone(), ..holdings };
        let reads_blocks = self.sink.block_reader().is_some();
        let plan = Plan::new(&self.layout, &holdings, reads_blocks, |it| self.spent.contains(&it));
        self.coded_bytes = plan.coded_bytes;
        self.count();
        plan
    }

    /// Fetches until the plan is carried out, the mirror fails, or the download is held up.
    fn attempt(&mut self, plan: Plan) -> Result<(), Failure> {
        let mut chunks = Chunks::new(self.session.files(), &self.owner, &self.layout, &plan.spans);
        let outcome = self.receive(&mut chunks, plan);
        if !matches!(outcome, Err(Failure::Lasting(Error::Sink(_)))) {
            for span in chunks.into_arrived() {
                let _a_wrong_one_is_fetched_again = self.take(span)?;
            }
        }
        outcome
    }

    fn receive(
        &mut self,
        chunks: &mut Chunks,
        Plan { spans, decodes, .. }: Plan,
    ) -> Result<(), Failure> {
        let (mut decodes, mut awaited) = (VecDeque::from(decodes), spans.iter().peekable());
        let before = (self.proven_here, self.held_bytes + self.coded_bytes);
        loop {
            let next = awaited.peek().map(|span| self.coding.blocks_in(**span).start);
            let next = next.map_or(Generation::MAX, |block| self.coding.generation_of(block));
            while let Some(generation) = decodes.pop_front_if(|generation| *generation < next) {
                self.storage.decode(generation)?;
                self.spent.insert(generation);
                self.decoding += 1;
            }
            self.poll_storage()?;
            self.count_received(before.0 + chunks.received(), before.1 + chunks.received());
            let is_full = self.writers.as_ref().is_some_and(Writers::is_full);
            self.session.is_waiting_for_sink = is_full;
            if chunks.is_done() || !self.session.tick()? {
                return Ok(());
            }
            let writers = &mut self.writers;
            let step = self.session.wait(async {
                chunks.top_up();
                tokio::select! {
                    biased;
                    Some(written) = async { Some(writers.as_mut()?.next().await) } => Step::Written(written),
                    span = chunks.next(), if !is_full => Step::Came(span),
                }
            });
            let is_right = match step {
                None => true,
                Some(Step::Written(written)) => self.note_written(written)?,
                Some(Step::Came(span)) => {
                    awaited.next();
                    self.take(span?)?
                }
            };
            if !is_right {
                return Err(MirrorFault::WrongBytes.into());
            }
        }
    }

    /// Waits for the writers, decodes and any search of old versions. Returns whether all the spans were right.
    fn settle(&mut self) -> Result<bool, Error> {
        let mut is_right = true;
        self.session.is_waiting_for_sink = true;
        loop {
            self.poll_storage()?;
            match self.writers.as_mut().filter(|writers| !writers.is_idle()) {
                Some(writers) => {
                    if let Some(written) = self.session.wait(writers.next()) {
                        is_right &= self.note_written(written)?;
                    }
                }
                None if self.is_searching || self.decoding > 0 => self.session.rest(),
                None => break,
            }
            self.count();
            self.session.tick()?;
        }
        self.session.is_waiting_for_sink = false;
        Ok(is_right)
    }

    /// Stores a span, or has a writer do so. Returns `false` if it is already known to be wrong.
    fn take(&mut self, span: Span) -> Result<bool, SinkError> {
        let Some(writers) = &mut self.writers else { return self.store(span.number, span.bytes()) };
        writers.submit(span);
        Ok(true)
    }

    /// Proves a span and gives it to the storage. Returns whether it was right.
    fn store(&mut self, number: u32, bytes: &[u8]) -> Result<bool, SinkError> {
        let Some(span) = self.hashes.prove_span(number, bytes) else {
            self.doubt_file_of(number);
            return Ok(false);
        };
        for block in span.blocks().filter(|block| !self.held.contains(*block)) {
            self.storage.take(self.sink, span.block(block, Vec::new()))?;
        }
        self.note_stored(number);
        Ok(true)
    }

    fn note_written(&mut self, Written { span, outcome, .. }: Written) -> Result<bool, SinkError> {
        let is_right = outcome.map_err(|error| match crate::is_disk_full(&error) {
            true => SinkError::DiskFull { needed: self.layout.length() - self.held_bytes },
            false => error.into(),
        })?;
        match is_right {
            true => self.note_stored(span),
            false => self.doubt_file_of(span),
        }
        Ok(is_right)
    }

    fn doubt_file_of(&self, span: u32) {
        let file = self.coding.span_range(span).start / mirror::CHUNK_BYTES;
        let folder = mirror::part_folder(&self.owner, self.layout.object());
        self.session.retries.doubt(&format!("{folder}/{file}"));
    }

    fn note_stored(&mut self, span: u32) {
        self.coding.blocks_in(span).for_each(|block| self.note_held(block));
        self.proven_here += self.coding.span_len(span) as u64;
        self.session.note_success();
    }

    fn note_held(&mut self, block: u32) {
        if self.held.insert(block) {
            self.held_bytes += self.layout.block_len(block) as u64;
        }
    }

    fn poll_storage(&mut self) -> Result<(), SinkError> {
        while let Some(finding) = self.storage.poll(self.sink)? {
            match finding {
                Finding::Step => continue,
                Finding::Searched => self.is_searching = false,
                Finding::Decoded(..) => self.decoding -= 1,
            }
            let before = self.held_bytes;
            self.take_stock();
            self.coded_bytes = self.coded_bytes.saturating_sub(self.held_bytes - before);
        }
        Ok(())
    }

    fn take_stock(&mut self) {
        self.storage.holdings().blocks.iter().for_each(|block| self.note_held(block));
    }

    fn count(&mut self) {
        self.count_received(self.proven_here, self.held_bytes + self.coded_bytes);
    }

    /// Bytes that are fetched again after a failure don't count twice, so a mirror that sends only wrong ones shows no
    /// progress.
    fn count_received(&mut self, from_mirror: u64, in_all: u64) {
        let progress = &mut self.session.progress;
        progress.proven_bytes = self.held_bytes;
        progress.received_bytes = progress.received_bytes.max(in_all).min(progress.total_bytes);
        progress.mirror_bytes = progress.mirror_bytes.max(from_mirror);
        progress.unicast_bytes = progress.mirror_bytes;
        self.session.bytes_left = progress.total_bytes - progress.received_bytes;
    }
}
