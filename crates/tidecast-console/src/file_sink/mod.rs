//! A sink that writes in place and survives crashes.
//!
//! Bytes go to `PATH.partial`, each block's proof to `PATH.resume`, and coded rows to
//! `PATH.partial-rows`. Invariants:
//! - A file takes the name `PATH` only once each block has been proven, synced and read back from the
//!   disk, with no other writer since. A file that has the name already is held to the same.
//!   Only a file that is checked whenever it is read may go without the read-back.
//! - A block's proof is written only after its bytes are synced.
//! - No file is trusted: a block from an earlier download is held only once it is proven again.
//! - No verdict outlives a download: the next one to the same sink checks the file again.

mod claims;
pub(crate) mod destination;
mod ownership;
mod permissions;
mod read_back;
mod reader;
pub(crate) mod record;
mod survey;
pub(crate) mod waiting;
mod writer;

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use claims::Claims;
use destination::Destination;
pub use reader::ProvenReader;
use record::Record;
pub(crate) use record::recorded_in;
use survey::{Leftovers, Survey};
use tidecast_wire::code::Coding;
use writer::Writer;

use crate::checkpoint::{Checkpoints, GENERATIONS_PER_DOUBLE};
use crate::data_file::DataFile;
use crate::proof::{Proof, Stamp};
use crate::room::{self, Demand, Plan, Room};
use crate::scratch::named_in;
use crate::watch::{Watch, is_idle};
use crate::work_file::{WorkFile, naming};
use crate::{
    BlockReader, BlockSet, Control, Layout, ObjectId, ProvenBlock, Scratch, ScratchFile, Sink,
    SinkError, SpanWriter, index_mark, page_cache,
};

/// The extensions of the working files.
pub(crate) const PARTIAL: &str = "partial";
pub(crate) const RECORD: &str = "resume";
pub(crate) const ROWS: &str = "partial-rows";
pub(crate) const WAITING: &str = "partial-new";
/// How often blocks that changed on disk are fetched again before the sink gives up.
const MAX_REPAIRS: u32 = 3;

/// Returns once the disk may be used.
type Pause = Arc<dyn Fn() + Send + Sync>;

/// Downloads to a file, and resumes from whatever an earlier download to that path left.
pub struct FileSink {
    destination: Destination,
    /// Whether a file was there when the working files were made.
    replaces: bool,
    partial: Arc<WorkFile>,
    /// All reads and writes of that go through this.
    data: Arc<DataFile>,
    record: Arc<Record>,
    claims: Arc<Claims>,
    checkpoints: Checkpoints,
    rows: Option<Arc<ScratchFile>>,
    held: ProvenReader,
    /// The blocks that had bytes at the last survey, until those have been searched.
    written: BlockSet,
    has_searched: bool,
    writer: Option<Arc<Writer>>,
    trusts_disk: bool,
    pause: Pause,
    /// The present download's.
    control: Control,
    repairs: u32,
    state: State,
    /// Of the file whose stamp that has.
    watch: Watch,
    /// The file at the destination, once that has been found to be the object.
    adopted: Option<Arc<DataFile>>,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// What the files hold is not known: they are new, or a write failed.
    Unchecked,
    /// The files have been read, as those of the object that the record names.
    Surveyed(Layout),
    Open(Layout),
    /// Every block is synced, and known to be right for as long as the file is not written after this stamp.
    Confirmed(Layout, Stamp),
    /// The same, of the file at the destination.
    Adopted(Stamp),
    Finished,
}

impl FileSink {
    /// Prepares to download to `path`. A file that is there now is replaced only at the end.
    ///
    /// This reads back and proves all that an earlier download left, so it can take a while.
    /// It fails with [`ErrorKind::ResourceBusy`] if another download is writing to `path`, and with
    /// [`ErrorKind::AlreadyExists`] if a file that no download made has the name of a working file.
    pub fn new(path: impl AsRef<Path>) -> io::Result<Self> {
        let destination = Destination::resolve(path.as_ref())?;
        ownership::check(&destination)?;
        Self::lock(destination, ProvenReader::default(), Control::default())
    }

    /// The same, in a folder that holds only downloads. Any `PATH.partial` there is resumed from.
    pub fn in_own_folder(path: impl AsRef<Path>) -> io::Result<Self> {
        Self::lock(
            Destination::resolve(path.as_ref())?,
            ProvenReader::default(),
            Control::default(),
        )
    }

    fn lock(destination: Destination, held: ProvenReader, control: Control) -> io::Result<Self> {
        let is_afresh = !destination.with_extension(PARTIAL).exists();
        if !is_afresh && let Ok(left) = WorkFile::lock(destination.with_extension(PARTIAL)) {
            keep_for_rows(&left, &destination);
        }
        let partial = Arc::new(destination.lock(PARTIAL)?);
        let record = Arc::new(Record(destination.lock(RECORD)?));
        let claims = Arc::new(Claims::new(partial.clone(), record.clone()));
        let mut sink = Self {
            checkpoints: Checkpoints::start(claims.clone(), destination.with_extension(ROWS))?,
            claims,
            rows: None,
            held,
            written: BlockSet::default(),
            has_searched: false,
            writer: None,
            trusts_disk: false,
            pause: Arc::new(|| {}),
            data: DataFile::new(partial.file().clone()),
            control,
            repairs: 0,
            state: State::Unchecked,
            watch: Watch::default(),
            adopted: None,
            replaces: destination.stamp().is_some(),
            destination,
            partial,
            record,
        };
        if is_afresh {
            sink.remove_rows();
        }
        if let Some(layout) = sink.record.layout() {
            sink.survey(&layout)?;
        }
        Ok(sink)
    }

    /// Spares a local disk the read-back of a large file that is only ever read through [`Self::reader`], which
    /// checks every block. A write that the disk loses is then found only by that, or by a later download
    /// (`journal/gateway-copy.md`).
    pub fn checking_only_when_read(mut self) -> Self {
        self.trusts_disk = true;
        self
    }

    /// Has it call `pause` before each decoded span and each read of its read-back, and so wait for as long as that does.
    #[doc(hidden)]
    pub fn pausing_in(mut self, pause: impl Fn() + Send + Sync + 'static) -> Self {
        self.pause = Arc::new(pause);
        self
    }

    /// Reads proven bytes from any thread, during the download and after it.
    pub fn reader(&self) -> ProvenReader {
        self.held.clone()
    }

    fn survey(&mut self, layout: &Layout) -> io::Result<()> {
        self.writer = None;
        // A write that failed is reported by one sync, and then only the disk's bytes count.
        let mut proof = self.proof().or_else(|_| self.proof())?;
        let Survey { proven, checksums, written } =
            Survey::read(layout, &mut proof, Some(&self.record), &self.control)?;
        self.held.reset(*layout, self.data.clone(), proven, checksums);
        (self.written, self.has_searched, self.state) = (written, false, State::Surveyed(*layout));
        Ok(())
    }

    fn rows_path(&self) -> PathBuf {
        self.destination.with_extension(ROWS)
    }

    /// A failure only leaves the file lying there.
    fn remove_rows(&mut self) {
        self.checkpoints.detach();
        match self.rows.take() {
            Some(rows) => rows.remove(),
            None => _ = fs::remove_file(self.rows_path()),
        }
    }

    fn remove_working_files(&mut self) {
        self.remove_rows();
        self.partial.remove();
        self.record.0.remove();
    }

    /// Takes new working files, as the last have become the finished file or were taken away.
    fn start_again(&mut self) -> io::Result<()> {
        self.checkpoints.detach();
        (self.rows, self.state) = (None, State::Unchecked);
        self.record.0.remove();
        ownership::check(&self.destination)?;
        let fresh = Self::lock(self.destination.clone(), self.held.clone(), self.control.clone())?;
        let old = std::mem::replace(self, fresh);
        (self.repairs, self.trusts_disk, self.pause) =
            (old.repairs, old.trusts_disk, old.pause.clone());
        Ok(())
    }

    /// Returns whether the file at the destination is this very object, so that nothing is needed.
    fn adopt_finished_copy(&mut self, layout: &Layout) -> io::Result<bool> {
        let watch = Watch::begin(self.destination.path());
        let Some(mut proof) = self.destination.proof(layout.length()) else { return Ok(false) };
        let Survey { proven, checksums, .. } =
            Survey::read(layout, &mut proof, None, &self.control)?;
        if !proven.is_full() {
            return Ok(false);
        }
        self.held.reset(*layout, proof.data().clone(), proven, checksums);
        (self.state, self.adopted) = (State::Adopted(proof.stamp()), Some(proof.data().clone()));
        self.watch = watch;
        // To check the version that is installed must not end the download of the next.
        let pending = self.record.layout().map(|pending| pending.object());
        let pending =
            pending.or_else(|| Some(named_in(&File::open(self.rows_path()).ok()?)?.object));
        if self.partial.is_empty() || pending == Some(layout.object()) {
            self.remove_working_files();
        }
        self.destination.sync_folder().map(|()| true)
    }

    fn prepare(&mut self, layout: &Layout) -> io::Result<()> {
        self.held.want(Some(layout.object()));
        self.adopted = None;
        if self.partial.is_empty() && self.replaces != self.destination.stamp().is_some() {
            // It was made with the wrong permissions.
            self.partial.remove();
        }
        if self.partial.check_in_place().is_err() {
            self.start_again()?;
        }
        let was_open =
            matches!(self.state, State::Open(open) | State::Confirmed(open, _) if open == *layout);
        if !was_open && self.adopt_finished_copy(layout)? {
            self.held.want(Some(layout.object()));
            return Ok(());
        }
        self.destination.prepare(&self.partial)?;
        self.destination.pass_permissions_to(&self.record.0)?;
        room::check_length(self.partial.file(), layout.length())
            .map_err(naming("can't write", self.partial.path()))?;
        self.checkpoints.flush()?;
        let is_known =
            was_open || matches!(self.state, State::Surveyed(old) if is_cut_alike(&old, layout));
        if !is_known || self.held.has_failed() {
            self.survey(layout)?;
        }
        self.held.want(Some(layout.object()));
        self.state = State::Open(*layout);
        self.claims.bypass_cache(page_cache::is_too_large(layout.length()));
        if !self.fits(layout)? {
            return Err(ErrorKind::StorageFull.into());
        }
        self.size_files(layout).or_else(|error| {
            // The plan counts on the room of the rows.
            if room::is_disk_full(&error) {
                self.remove_rows()
            } else {
                return Err(error);
            }
            self.size_files(layout)
        })?;
        self.start_writer(*layout);
        self.destination.sync_folder()
    }

    fn fits(&self, layout: &Layout) -> io::Result<bool> {
        let demand = self.demand(layout, self.partial.taken());
        let fits = || Room::of(self.partial.file()).map(|room| room.plan(demand) != Plan::Refuse);
        if fits()? {
            return Ok(true);
        }
        room::settle(self.partial.file());
        fits()
    }

    fn size_files(&self, layout: &Layout) -> io::Result<()> {
        ownership::mark(self.partial.file());
        self.resize(layout.length())?;
        self.record.prepare(layout)
    }

    fn start_writer(&mut self, layout: Layout) {
        let (partial, data, held) = (self.partial.clone(), self.data.clone(), self.held.clone());
        let writes_spans_directly =
            page_cache::suits_direct_writes(partial.file(), layout.length());
        let (claims, writes) = (self.claims.clone(), self.checkpoints.writes());
        let pause = self.pause.clone();
        let writer =
            Writer { layout, partial, held, claims, writes, data, writes_spans_directly, pause };
        self.writer = Some(writer.into());
    }

    /// What the download asks of its disk, if `stored` bytes of the object have their room.
    fn demand(&self, layout: &Layout, stored: u64) -> Demand {
        Demand {
            blocks: layout.length().saturating_sub(stored) + self.record.bytes_unreserved(layout),
            rows_taken: self.rows_path().symlink_metadata().map_or(0, |found| found.blocks() * 512),
            ..Demand::default()
        }
    }

    fn open_rows(&mut self, layout: &Layout) -> io::Result<Arc<dyn Scratch>> {
        self.checkpoints.detach();
        self.rows = None;
        let file = self.destination.lock(ROWS)?;
        self.destination.pass_permissions_to(&file)?;
        let rows = self.rows.insert(Arc::new(ScratchFile::in_file(file, layout)?));
        Ok(self.checkpoints.attach(*layout, rows.clone()))
    }

    fn resize(&self, length: u64) -> io::Result<()> {
        self.partial.resize(length).map_err(naming("can't resize", self.partial.path()))
    }

    fn proof(&self) -> io::Result<Proof> {
        Proof::of(self.data.clone(), None).map_err(naming("can't sync", self.partial.path()))
    }

    /// Syncs the whole file, and lets go of the blocks that are no longer what was proven.
    fn check_whole(&mut self, layout: Layout) -> io::Result<()> {
        self.partial.check_in_place()?;
        self.checkpoints.flush()?;
        if self.partial.file().metadata()?.len() != layout.length() {
            self.resize(layout.length())?;
        }
        self.watch = Watch::begin(self.partial.path());
        let proof = self.proof()?;
        let is_spared = self.trusts_disk
            && page_cache::suits_direct_writes(self.partial.file(), layout.length())
            && !self.held.has_failed();
        let wrong = match is_spared {
            true => Vec::new(),
            false => {
                read_back::wrong_blocks(&layout, &proof, &self.held, &self.control, &self.pause)?
            }
        };
        wrong.iter().for_each(|block| self.held.remove(*block));
        if wrong.is_empty()
            && proof.stamp().length() == layout.length()
            && proof.holds(self.partial.path(), &self.watch)?
        {
            self.state = State::Confirmed(layout, proof.stamp());
            return Ok(());
        }
        self.count_repair(!wrong.is_empty())
    }

    fn count_repair(&mut self, has_wrong_bytes: bool) -> io::Result<()> {
        self.repairs += 1;
        if self.repairs > MAX_REPAIRS { Err(self.changed(has_wrong_bytes)) } else { Ok(()) }
    }

    /// A disk changes no stamp, so only wrong bytes can be its fault.
    fn changed(&self, has_wrong_bytes: bool) -> io::Error {
        let path = self.partial.path().display();
        let or_else = if has_wrong_bytes { ", or the disk is failing" } else { "" };
        let why = format!("{path} was changed by another program{or_else}");
        io::Error::new(ErrorKind::InvalidData, why)
    }

    fn move_into_place(&mut self, confirmed: Stamp) -> io::Result<()> {
        self.partial.check_in_place()?;
        let file = self.partial.file();
        if !self.watch.vouches(confirmed, Some(Stamp::of(file)?), || is_idle(file)) {
            return Err(self.changed(false));
        }
        let mut start = [0; index_mark::MAGIC.len()];
        if index_mark::may_be(confirmed.length()) {
            self.data.read_exact_at(&mut start, 0)?;
        }
        let replaced = self.destination.stamp().map_or(0, Stamp::length);
        index_mark::check_may_replace(confirmed.length(), &start, replaced)
            .inspect_err(|_| self.remove_working_files())?;
        self.destination.make_final(&self.partial)?;
        // That has moved the change time. The sync can take long, so the last look comes after it.
        let file = self.partial.file();
        let last = Stamp::of(file)?;
        file.sync_all().map_err(naming("can't sync", self.partial.path()))?;
        let is_unwritten = last.is_written_as(confirmed)
            && self.watch.vouches(last, Some(Stamp::of(file)?), || is_idle(file));
        if !is_unwritten {
            return Err(self.changed(false));
        }
        self.destination.replace_with(&self.partial)?;
        waiting::remove_leftover(&self.destination);
        (self.state, self.writer) = (State::Finished, None);
        self.remove_rows();
        self.record.0.remove();
        let _a_power_cut_could_bring_them_back = self.destination.sync_folder();
        Ok(())
    }

    /// Saves what can be saved. A failed sync may have lost pages, so all is checked again later.
    fn fail(&mut self, error: io::Error) -> SinkError {
        let _first_error_wins = self.checkpoints.flush();
        let (State::Open(layout) | State::Confirmed(layout, _)) = self.state else {
            return error.into();
        };
        self.state = State::Unchecked;
        if !room::is_disk_full(&error) {
            return error.into();
        }
        let Demand { blocks, rows_taken, .. } = self.demand(&layout, self.held.proven_bytes());
        let needed = blocks.saturating_sub(rows_taken);
        SinkError::DiskFull { needed: needed.max(layout.block_size() as u64) }
    }
}

impl Drop for FileSink {
    fn drop(&mut self) {
        keep_for_rows(&self.partial, &self.destination);
    }
}

/// Gives a partial file that was emptied a length again, if it has rows. An empty one counts as
/// unused and is deleted, which would end them too.
fn keep_for_rows(partial: &WorkFile, destination: &Destination) {
    if partial.is_empty()
        && partial.check_in_place().is_ok()
        && destination.with_extension(ROWS).metadata().is_ok_and(|rows| rows.len() > 0)
    {
        let _costs_the_rows = partial.file().set_len(1);
    }
}

impl Room {
    /// The room that a [`FileSink`] needs for an object that comes by unicast.
    pub fn least(layout: &Layout) -> u64 {
        layout.length() + Record::length(layout)
    }

    /// About the most that its files take on this disk, if the object comes by channels.
    pub fn most(&self, layout: &Layout) -> u64 {
        let demand = ScratchFile::demand(layout, layout.length(), Self::least(layout));
        let doubles = u64::from(Coding::new(layout).generations()) / GENERATIONS_PER_DOUBLE as u64;
        self.with_channels(demand) + if self.can_punch { doubles * demand.generation } else { 0 }
    }
}

impl Sink for FileSink {
    fn begin(&mut self, expected: Option<ObjectId>, control: &Control) {
        self.held.want(expected);
        (self.control, self.repairs) = (control.clone(), 0);
    }

    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        self.prepare(layout).map_err(|error| self.fail(error))?;
        Ok(self.held.blocks())
    }

    fn write(&mut self, _: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        let Some(writer) =
            self.writer.as_ref().filter(|_| self.state == State::Open(*block.layout()))
        else {
            return Err(io::Error::other("the sink is not open for this object").into());
        };
        writer.write_block(block).map_err(|error| self.fail(error))
    }

    fn confirm(&mut self) -> Result<bool, SinkError> {
        if let State::Open(layout) = self.state
            && self.held.blocks().is_full()
        {
            self.check_whole(layout).map_err(|error| self.fail(error))?;
        }
        if let State::Adopted(stamp) = self.state
            && !self.watch.vouches(stamp, self.destination.stamp(), || {
                self.adopted.as_ref().is_some_and(|it| is_idle(it.file()))
            })
        {
            self.state = State::Unchecked;
            self.count_repair(false)?;
        }
        Ok(matches!(self.state, State::Confirmed(..) | State::Adopted(_) | State::Finished))
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        self.confirm()?;
        let outcome = match self.state {
            State::Adopted(_) | State::Finished => Ok(()),
            State::Confirmed(_, stamp) => {
                self.move_into_place(stamp).map_err(|error| self.fail(error))
            }
            _ => {
                Err(io::Error::other("the sink does not hold every block as it was proven").into())
            }
        };
        // A user may have only 128 of them, and a gateway keeps many sinks.
        self.watch = Watch::default();
        outcome
    }

    fn scratch(&mut self, layout: &Layout) -> Result<Option<Arc<dyn Scratch>>, SinkError> {
        self.checkpoints.flush().map_err(|error| self.fail(error))?;
        Ok(Some(self.open_rows(layout)?))
    }

    fn as_send(&mut self) -> Option<&mut (dyn Sink + Send)> {
        Some(self)
    }

    fn has_own_scratch(&self) -> bool {
        true
    }

    fn block_reader(&self) -> Option<Arc<dyn BlockReader>> {
        Some(Arc::new(self.reader()))
    }

    fn span_writer(&self) -> Option<Arc<dyn SpanWriter>> {
        Some(self.writer.clone().filter(|_| matches!(self.state, State::Open(_)))?)
    }

    fn old_versions(&mut self) -> Vec<Arc<dyn BlockReader>> {
        let (State::Open(layout), false) = (self.state, self.has_searched) else { return vec![] };
        let (held, mut found) = (self.held.blocks(), Vec::<Arc<dyn BlockReader>>::new());
        if self.written.iter().any(|block| !held.contains(block)) {
            let (file, written) = (self.data.clone(), self.written.clone());
            found.push(Arc::new(Leftovers { layout, file, written }));
        }
        if let Some(previous) = self.destination.open() {
            found.push(Arc::new(previous));
        }
        found
    }

    fn old_versions_searched(&mut self) {
        let State::Open(layout) = self.state else { return };
        for missing in self.held.blocks().complement().ranges() {
            let (first, last) =
                (layout.block_range(missing.start), layout.block_range(missing.end - 1));
            if self.written.count_in(missing) > 0 {
                let _costs_only_room = self.partial.punch(first.start..last.end);
            }
        }
        (self.written, self.has_searched) = (BlockSet::default(), true);
    }
}

/// Whether two layouts have the same blocks, whatever the size of their packets.
fn is_cut_alike(one: &Layout, other: &Layout) -> bool {
    let blocks = |layout: &Layout| (layout.object(), layout.length(), layout.block_log2());
    blocks(one) == blocks(other)
}
