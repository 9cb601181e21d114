//! Titles, a sink in memory, and a stand-in for the client.

use std::cell::Cell;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

use tidecast_console::storage::{Finding, Settings, Storage};
use tidecast_console::{
    BlockReader, BlockSet, FileSink, Generation, Layout, ProvenBlock, Scratch, ScratchFile, Sink,
    SinkError,
};
use tidecast_wire::code::{Coding, Decoded, FIRST_CODED_ROW, HashList, Precoded, ROW_BYTES};
use tidecast_wire::proof::{lone_block_hash, prove_all};

pub const SPAN: usize = 256 << 10;
/// Rows that a generation may take past its own, which a decode all but never needs.
pub const SURPLUS: u32 = 12;
/// The most rows in one step.
const BATCH: u32 = 40;

pub struct Title {
    pub bytes: Vec<u8>,
    pub layout: Layout,
    pub coding: Coding,
    pub precoded: Precoded,
    pub hashes: Arc<HashList>,
    blocks: OnceLock<Vec<ProvenBlock>>,
}

impl Title {
    pub fn new(length: usize) -> Self {
        let mut bytes = vec![0; length];
        blake3::Hasher::new().update(&length.to_le_bytes()).finalize_xof().fill(&mut bytes);
        Self::of(bytes)
    }

    pub fn of(bytes: Vec<u8>) -> Self {
        let layout = Layout::new(lone_block_hash(&bytes), bytes.len() as u64, 16).unwrap();
        Self::laid_out(bytes, layout.in_long_runs())
    }

    /// The same object as version 0.6 published it.
    pub fn in_strides(&self) -> Self {
        Self::laid_out(self.bytes.clone(), self.layout.stored())
    }

    fn laid_out(bytes: Vec<u8>, layout: Layout) -> Self {
        let hashes = HashList::of(&layout, &bytes).unwrap().into();
        let (coding, precoded) = (Coding::new(&layout), Precoded::of(&layout, &bytes));
        Self { bytes, layout, coding, precoded, hashes, blocks: OnceLock::new() }
    }

    /// The next version, in which these spans have changed.
    pub fn changed(&self, spans: &[usize]) -> Self {
        let mut bytes = self.bytes.clone();
        for span in spans {
            blake3::Hasher::new().finalize_xof().fill(&mut bytes[span * SPAN + 7..][..100_000]);
        }
        Self::of(bytes)
    }

    pub fn blocks(&self) -> &[ProvenBlock] {
        self.blocks.get_or_init(|| prove_all(&self.layout, &self.bytes).unwrap())
    }

    pub fn rows(&self) -> u32 {
        self.bytes.len().div_ceil(ROW_BYTES) as u32
    }
}

/// Stands in for the client: it feeds a storage what that lacks, and counts the rows.
pub struct Run<'a, S> {
    pub title: &'a Title,
    pub sink: S,
    pub storage: Storage,
    pub woken: mpsc::Receiver<()>,
    pub next_row: u64,
    pub received: u32,
}

impl<'a> Run<'a, FileSink> {
    pub fn in_folder(title: &'a Title, folder: &Path) -> Self {
        Self::new(title, FileSink::new(folder.join("game")).unwrap())
    }
}

impl<'a, S: Sink> Run<'a, S> {
    pub fn new(title: &'a Title, sink: S) -> Self {
        Self::on_threads(title, sink, 2)
    }

    pub fn on_threads(title: &'a Title, sink: S, threads: usize) -> Self {
        Self::with(title, sink, Settings { threads, ..settings() }).unwrap()
    }

    pub fn with(title: &'a Title, mut sink: S, settings: Settings) -> Result<Self, SinkError> {
        thread_local!(static RUNS: Cell<u64> = const { Cell::new(2) });
        let (wake, woken) = mpsc::channel();
        let wake = Arc::new(move || _ = wake.send(()));
        let storage = Storage::open(&mut sink, title.layout, &settings, wake)?;
        // No two runs get the same rows, as on a channel.
        let next_row = FIRST_CODED_ROW * RUNS.replace(RUNS.get() + 1);
        let mut run = Self { title, sink, storage, woken, next_row, received: 0 };
        let searches = run.storage.has_old_versions();
        run.storage.learn_hashes(title.hashes.clone()).unwrap();
        assert!(!searches || matches!(run.finding(), Finding::Searched));
        Ok(run)
    }

    /// Waits until the worker has yielded so many times.
    pub fn await_steps(&mut self, steps: u32) {
        for _ in 0..steps {
            while self.storage.poll(&mut self.sink).unwrap().is_none() {
                self.woken.recv().unwrap();
            }
        }
    }

    pub fn finding(&mut self) -> Finding {
        loop {
            match self.storage.poll(&mut self.sink).unwrap() {
                None => self.woken.recv_timeout(Duration::from_secs(90)).unwrap(),
                Some(Finding::Step) => {}
                Some(finding) => return finding,
            }
        }
    }

    pub fn receive(&mut self, generation: Generation, rows: u32) {
        for _ in 0..rows {
            let row = self.title.precoded.row(generation, self.next_row);
            self.storage.keep(&row.received(self.title.layout.symbol_size(), u16::MAX)).unwrap();
            (self.next_row, self.received) = (self.next_row + 1, self.received + 1);
        }
    }

    pub fn decode(&mut self, generation: Generation) -> Decoded {
        self.storage.decode(generation).unwrap();
        let Finding::Decoded(_, outcome) = self.finding() else { panic!("it was no search") };
        outcome
    }

    /// The rows that a generation lacks, by what the storage says it holds.
    pub fn lacking(&self, generation: Generation) -> Option<u32> {
        let (holdings, Title { coding, layout, .. }) = (self.storage.holdings(), self.title);
        let missing = coding.blocks(generation).filter(|block| !holdings.blocks.contains(*block));
        let rows: u32 = missing.map(|block| coding.rows_in(block)).sum();
        let symbols = holdings.symbols[generation as usize][..layout.columns()].iter().min();
        (rows > 0).then(|| rows.saturating_sub(*symbols.unwrap()))
    }

    /// Brings a little more of a generation, or decodes it. Returns whether it lacked anything.
    pub fn step(&mut self, generation: Generation) -> bool {
        match self.lacking(generation) {
            None => return false,
            Some(0) => {
                if let Decoded::Short(rows) = self.decode(generation) {
                    let goal = self.received + rows;
                    while self.received < goal && self.fetch(generation) {}
                }
            }
            Some(rows) if self.storage.takes_rows() => {
                self.receive(generation, BATCH.min(rows + SURPLUS))
            }
            Some(_) => _ = self.fetch(generation),
        }
        true
    }

    /// Takes a block by unicast, if a generation lacks one. Those that a hotfix changed come first.
    pub fn fetch(&mut self, generation: Generation) -> bool {
        let (inventory, coding) = (self.storage.inventory(), self.title.coding);
        let changed =
            inventory.changed.into_iter().filter(|it| coding.generation_of(*it) == generation);
        let mut blocks = changed.chain(coding.blocks(generation));
        let Some(block) = blocks.find(|it| !inventory.holdings.blocks.contains(*it)) else {
            return false;
        };
        self.storage.take(&mut self.sink, self.title.blocks()[block as usize].clone()).unwrap();
        self.received += coding.rows_in(block);
        true
    }

    /// The rows that all generations lack.
    pub fn all_lacking(&self) -> u32 {
        (0..self.title.coding.generations()).filter_map(|it| self.lacking(it)).sum()
    }

    /// Goes round the generations until it has all, and returns how many rows' worth that took.
    pub fn finish(mut self) -> (u32, S) {
        let generations = 0..self.title.coding.generations();
        while generations.clone().filter(|generation| self.step(*generation)).count() > 0 {}
        self.complete()
    }

    pub fn cancel(mut self) -> Result<S, SinkError> {
        self.storage.close(&mut self.sink).map(|_| self.sink)
    }

    /// Returns how many rows this run received in all.
    pub fn complete(mut self) -> (u32, S) {
        for generation in 0..self.title.coding.generations() {
            let mut lacking = self.lacking(generation);
            while let Some(rows) = lacking {
                self.receive(generation, rows);
                lacking = match self.decode(generation) {
                    Decoded::Proven => None,
                    Decoded::Short(rows) => Some(rows),
                    Decoded::Spoiled => self.lacking(generation),
                };
            }
        }
        let rows = self.storage.close(&mut self.sink).unwrap();
        assert!(self.sink.confirm().unwrap());
        self.sink.finish().unwrap();
        rows.inspect(|rows| rows.finish());
        (self.received, self.sink)
    }
}

pub fn settings() -> Settings {
    Settings { threads: 2, ..Settings::default() }
}

/// Resumes to the end, checks the copy, and returns how many rows that took.
pub fn complete(title: &Title, folder: &Path) -> u32 {
    let (rows, _) = Run::in_folder(title, folder).complete();
    assert!(fs::read(folder.join("game")).unwrap() == title.bytes);
    assert_eq!(fs::read_dir(folder).unwrap().count(), 1, "working files were left");
    rows
}

/// Leaves a partial file whose record has lost all but its magic.
pub fn leave_partial(folder: &Path, bytes: &[u8]) {
    fs::write(folder.join("game.partial"), bytes).unwrap();
    fs::write(folder.join("game.resume"), "tidecast-resume-1\n").unwrap();
}

pub fn overwrite(path: PathBuf, offset: u64, bytes: &[u8]) {
    File::options().write(true).open(path).unwrap().write_all_at(bytes, offset).unwrap();
}

/// A sink with only the calls that every sink must have, unless it is given a reader or a path.
#[derive(Default)]
pub struct Memory {
    pub bytes: Vec<u8>,
    pub held: BlockSet,
    pub reader: Option<Arc<dyn BlockReader>>,
    pub scratch_path: Option<PathBuf>,
    /// It gets the blocks too, so that they take room on a disk.
    pub file: Option<File>,
    /// Whether a write first takes the whole title's room in that.
    pub reserves_late: bool,
}

impl Memory {
    pub fn reading_back(title: &Title, scratch_path: PathBuf) -> Self {
        let file = tempfile::tempfile().unwrap();
        file.write_all_at(&title.bytes, 0).unwrap();
        Self { reader: Some(Arc::new(file)), scratch_path: Some(scratch_path), ..Self::default() }
    }
}

impl Sink for Memory {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        if self.bytes.is_empty() {
            (self.bytes, self.held) =
                (vec![0; layout.length() as usize], BlockSet::empty(layout.blocks()));
        }
        Ok(self.held.clone())
    }

    fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        if let Some(file) = self.file.as_ref().filter(|_| self.reserves_late) {
            let (flags, length) = (rustix::fs::FallocateFlags::empty(), self.bytes.len() as u64);
            rustix::fs::fallocate(file, flags, 0, length).map_err(std::io::Error::from)?;
        }
        assert!(self.held.insert(block.index()), "a block came twice");
        self.bytes[offset as usize..][..block.data().len()].copy_from_slice(block.data());
        Ok(self.file.iter().try_for_each(|file| file.write_all_at(block.data(), offset))?)
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        Ok(())
    }

    fn scratch(&mut self, layout: &Layout) -> Result<Option<Arc<dyn Scratch>>, SinkError> {
        let Some(path) = &self.scratch_path else { return Ok(None) };
        Ok(Some(Arc::new(ScratchFile::open(path, layout)?)))
    }

    fn block_reader(&self) -> Option<Arc<dyn BlockReader>> {
        self.reader.clone()
    }
}
