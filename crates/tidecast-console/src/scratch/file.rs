//! The library's own scratch space, which syncs its rows and gives their room up to blocks.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tidecast_wire::code::{Coding, HashList, ROW_BYTES};
use tidecast_wire::pool::Pool;

use super::format::Format;
use super::policy::WritePolicy;
use super::rows::{Rows, named_in};
use super::syncer::Syncer;
use super::{EachBatch, Need, Scratch, SymbolCounts, Threads};
use crate::disk_speed::{self, WORTH_PROBING};
use crate::room::{self, Demand, Plan, Room};
use crate::work_file::{WorkFile, sync_folder_of};
use crate::{Generation, Layout, ObjectId, ReceivedRow, lock};

/// A disk with less than this left is as good as full, since a write takes some room besides its bytes.
const MARGIN: u64 = 128 << 10;
/// Released rows leave one part in this many of the title's length free, for the sink's overhead and
/// for other programs.
const HEADROOM: u64 = 16;

/// The library's own [`Scratch`]. It takes about as much room as the rows that it holds, and a
/// power cut costs only the last few seconds of them, or on a slow disk about 1 MiB for each generation.
///
/// It can't tell when a sink syncs its blocks. So the rows that those were decoded from stay until the
/// sink has finished, or their disk runs short of room.
pub struct ScratchFile {
    rows: Rows,
    /// The generations whose rows it keeps for that reason alone, oldest first.
    released: Mutex<VecDeque<Generation>>,
    /// From the first row on.
    syncer: Mutex<Option<Syncer>>,
    /// The best of its disk's timings.
    write_rate: Mutex<Option<u64>>,
    layout: Layout,
    can_punch: bool,
    /// Whether it has run out of room, after which it takes no row.
    is_full: AtomicBool,
    /// Whether the blocks have once been too many for its disk. They must be going to another.
    has_disk_to_itself: AtomicBool,
    are_blocks_reserved: bool,
}

impl ScratchFile {
    /// Opens or creates `path`, and keeps the rows that it has of this object or of an earlier
    /// version of the same length and runs. A file that has no rows when this is dropped is deleted.
    ///
    /// It fails with [`io::ErrorKind::ResourceBusy`] if another download is using `path`.
    pub fn open(path: impl AsRef<Path>, layout: &Layout) -> io::Result<Self> {
        Self::in_file(WorkFile::lock(path.as_ref().to_owned())?, layout)
    }

    pub(crate) fn in_file(file: WorkFile, layout: &Layout) -> io::Result<Self> {
        let (length, can_punch) =
            (Format::new(layout).file_len(), Room::of(file.file())?.can_punch);
        let is_full = room::check_length(file.file(), length).is_err().into();
        let rows = Rows::open(file, layout)?;
        Ok(Self {
            rows,
            released: Mutex::default(),
            syncer: Mutex::default(),
            write_rate: Mutex::default(),
            layout: *layout,
            can_punch,
            is_full,
            has_disk_to_itself: false.into(),
            are_blocks_reserved: false,
        })
    }

    /// Says that the sink has taken the room for all its blocks already, so that only rows need more.
    pub fn beside_reserved_blocks(mut self) -> Self {
        self.are_blocks_reserved = true;
        self
    }

    /// What a new file asks of its disk for `missing` bytes, where blocks will take `blocks` bytes more.
    pub(crate) fn demand(layout: &Layout, missing: u64, blocks: u64) -> Demand {
        let generation = u64::from(Coding::new(layout).rows(0)) * ROW_BYTES as u64;
        let scratch_len = Format::new(layout).file_len();
        Demand { blocks, missing, rows_taken: 0, scratch_len, generation }
    }

    /// Makes every row so far survive a power cut.
    pub fn sync(&self) -> io::Result<()> {
        self.rows.store.sync_if_changed()
    }

    /// Deletes the file, once the download is over.
    pub fn remove(&self) {
        self.rows.file().remove();
    }

    /// Deletes the file at `path` if it has rows of `object`. A sink that holds every block is asked for
    /// no scratch space, though a crash may have left some.
    pub fn remove_leftover(path: impl AsRef<Path>, object: ObjectId) {
        if path.as_ref().exists()
            && let Ok(file) = WorkFile::lock(path.as_ref().to_owned())
            && named_in(file.file()).is_some_and(|named| named.object == object)
        {
            let _leaves_it_lying_there = file.delete();
        }
    }

    pub(crate) fn free_bytes(&self) -> io::Result<u64> {
        self.rows.file().free_bytes()
    }

    /// The room that a generation's rows take.
    pub(crate) fn bytes_of(&self, generation: Generation) -> u64 {
        self.rows.bytes_of(generation)
    }

    /// [`Scratch::hand_over`] for a sink that syncs its blocks soon. A generation that is mostly in
    /// memory is then never written, and the next has room and need not be written either.
    pub(crate) fn hand_over_unwritten(
        &self,
        generation: Generation,
        threads: &Threads<'_>,
        each: &EachBatch<'_>,
    ) -> io::Result<bool> {
        self.rows.hand_over(generation, true, threads, each)
    }

    /// Whether rows for `missing` bytes fit on its disk, where blocks will take `blocks` bytes more.
    pub(crate) fn has_room_beside(&self, missing: u64, blocks: u64) -> bool {
        let file = self.rows.file();
        let mut demand =
            Demand { rows_taken: file.taken(), ..Self::demand(&self.layout, missing, blocks) };
        if self.are_blocks_reserved {
            (demand.blocks, demand.generation) = (0, 0);
        }
        let room = file.free_bytes().map(|free| Room { free, can_punch: self.can_punch });
        !self.is_full.load(Relaxed) && room.is_ok_and(|room| room.plan(demand) == Plan::Channels)
    }

    /// Whether a write would find no room, though all the blocks would if the rows were gone. If they
    /// would not, the download has to fail, and the rows are what it resumes from.
    pub(crate) fn is_in_the_way(&self, need: &Need) -> io::Result<bool> {
        let is_short = self.rows.file().free_bytes()? < need.now.saturating_add(MARGIN);
        Ok(is_short
            && need.in_all > 0
            && self.rows.file().taken() > 0
            && self.would_fit(need.in_all)?)
    }

    /// Drops some rows if they are in the way of blocks that go to the same disk.
    pub(crate) fn give_way(&self, need: &Need) -> io::Result<bool> {
        if !self.is_in_the_way(need)? {
            return Ok(false);
        }
        if self.drop_decoded(need)? {
            return Ok(true);
        }
        room::settle(self.rows.file().file());
        if !self.is_in_the_way(need)? {
            return Ok(false);
        }
        self.drop_emptiest()
    }

    /// Takes no more rows, and drops those that are worth least. Returns whether it had any.
    fn drop_emptiest(&self) -> io::Result<bool> {
        self.is_full.store(true, Relaxed);
        match self.rows.emptiest().filter(|_| self.can_punch) {
            Some(generation) => self.discard(generation).map(|()| true),
            None => self.rows.store.discard_all(),
        }
    }

    /// Drops the rows of the generation that is about to be written, and returns whether it had any.
    fn drop_decoded(&self, need: &Need) -> io::Result<bool> {
        let decoded = need.decoded.filter(|it| self.can_punch && self.bytes_of(*it) > 0);
        decoded.map_or(Ok(false), |decoded| self.discard(decoded).map(|()| true))
    }

    /// Drops released rows until there is room to spare for so many bytes.
    fn drop_released(&self, bytes: u64) -> io::Result<()> {
        let wanted = bytes.saturating_add(MARGIN + self.layout.length() / HEADROOM);
        let mut released = lock(&self.released);
        while let Some(&oldest) = released.front()
            && self.rows.file().free_bytes()? < wanted
        {
            // If the sink's blocks are what fills this disk, they then survive a power cut without the rows.
            room::settle(self.rows.file().file());
            released.pop_front();
            self.rows.store.discard(oldest)?;
        }
        Ok(())
    }

    fn would_fit(&self, blocks: u64) -> io::Result<bool> {
        let room = Room { free: self.rows.file().free_bytes()?, can_punch: self.can_punch };
        let demand = Demand { blocks, rows_taken: self.rows.file().taken(), ..Demand::default() };
        Ok(room.plan(demand) != Plan::Refuse)
    }

    fn add(&self, row: &ReceivedRow) -> io::Result<()> {
        let mut syncer = lock(&self.syncer);
        match &mut *syncer {
            None => {
                sync_folder_of(self.rows.file().path())?;
                *syncer = Some(Syncer::start(self.rows.store.clone())?);
            }
            Some(running) => {
                if let Some(error) = running.take_failure() {
                    *syncer = None;
                    return Err(error);
                }
            }
        }
        drop(syncer);
        lock(&self.released).retain(|generation| *generation != row.generation);
        self.drop_released(row.bytes.len() as u64)?;
        self.rows.store.keep(row)
    }
}

impl Drop for ScratchFile {
    fn drop(&mut self) {
        *lock(&self.syncer) = None;
        if !self.rows.has_coded_rows() {
            self.remove();
        } else if self.rows.file().check_in_place().is_ok() {
            let _costs_only_the_last_rows = self.sync();
        }
    }
}

impl Scratch for ScratchFile {
    fn symbols(&self) -> Vec<SymbolCounts> {
        self.rows.symbols()
    }

    fn has_room_for(&self, missing_bytes: u64) -> bool {
        // The blocks may go to the same disk.
        self.has_room_beside(missing_bytes, missing_bytes)
    }

    fn prepare(&self, missing_bytes: u64, extra_memory: usize) -> Option<u64> {
        let (file, mut rate) = (self.rows.file(), lock(&self.write_rate));
        // A later timing must not take the last room from writes that are under way.
        let has_room = rate.is_none() || file.free_bytes().is_ok_and(|it| it >= WORTH_PROBING);
        let path = std::path::absolute(file.path()).ok();
        let path = path.filter(|_| missing_bytes >= WORTH_PROBING && has_room);
        *rate = path.and_then(|path| disk_speed::write_rate(path.parent()?)).max(*rate);
        self.rows.store.regions().policy = WritePolicy::new(*rate, extra_memory);
        lock(&self.syncer).iter_mut().for_each(Syncer::start_writers);
        *rate
    }

    fn keep(&self, row: &ReceivedRow) -> io::Result<()> {
        if self.is_full.load(Relaxed) {
            let why = format!("{} has no room for more rows", self.rows.file().path().display());
            return Err(io::Error::new(ErrorKind::StorageFull, why));
        }
        self.add(row)
            .inspect_err(|error| _ = self.is_full.fetch_or(room::is_out_of_room(error), Relaxed))
    }

    fn try_keep(&self, row: &ReceivedRow) -> bool {
        !self.is_full.load(Relaxed) && self.rows.store.try_keep(row)
    }

    fn read(&self, generation: Generation, each: &mut dyn FnMut(&ReceivedRow)) -> io::Result<()> {
        self.rows.read(generation, each)
    }

    fn read_on(
        &self,
        generation: Generation,
        threads: &Threads<'_>,
        each: &EachBatch<'_>,
    ) -> io::Result<()> {
        self.rows.read_on(generation, threads, each)
    }

    fn pool(&self) -> Option<Pool> {
        Some(self.rows.store.regions().pool.clone())
    }

    fn hand_over(
        &self,
        generation: Generation,
        threads: &Threads<'_>,
        each: &EachBatch<'_>,
    ) -> io::Result<bool> {
        self.rows.hand_over(generation, false, threads, each)
    }

    fn discard(&self, generation: Generation) -> io::Result<()> {
        self.rows.store.discard(generation)
    }

    fn release(&self, generation: Generation) -> io::Result<()> {
        lock(&self.released).extend((self.bytes_of(generation) > 0).then_some(generation));
        self.drop_released(0)
    }

    fn sync(&self) -> io::Result<()> {
        Self::sync(self)
    }

    fn finish(&self) {
        self.remove();
        let _a_power_cut_could_bring_it_back = sync_folder_of(self.rows.file().path());
    }

    fn has_old_rows(&self) -> bool {
        self.rows.has_old_rows()
    }

    fn learn_hashes(&self, hashes: &HashList) -> io::Result<()> {
        self.rows.learn_hashes(hashes)
    }

    fn changed_spans(&self, generation: Generation) -> Vec<u32> {
        self.rows.changed_spans(generation).collect()
    }

    fn all_changed_spans(&self) -> Vec<u32> {
        let generations = 0..Coding::new(&self.layout).generations();
        generations.flat_map(|generation| self.rows.changed_spans(generation)).collect()
    }

    fn make_way(&self, need: &Need) -> io::Result<bool> {
        self.drop_released(need.now)?;
        if need.decoded.is_none() && !self.would_fit(need.in_all)? {
            self.has_disk_to_itself.store(true, Relaxed);
        }
        if self.has_disk_to_itself.load(Relaxed) { Ok(false) } else { self.give_way(need) }
    }

    fn make_way_for_all(&self, missing_bytes: u64) -> io::Result<bool> {
        let (file, mut has_dropped) = (self.rows.file(), false);
        let free = file.free_bytes()?;
        // A sink does not say which disk is full, and rows must not go for the sake of another.
        let is_to_blame = !self.has_disk_to_itself.load(Relaxed)
            && free < missing_bytes.saturating_add(MARGIN)
            && (free < MARGIN || room::is_writing_beside(file.file()));
        while is_to_blame && self.drop_emptiest()? {
            has_dropped = true;
        }
        has_dropped.then(|| room::settle(file.file()));
        Ok(has_dropped)
    }
}

#[cfg(test)]
mod tests {
    use tidecast_testing::{system, with_private_mounts};

    use super::*;

    #[test]
    fn where_files_have_no_holes_any_sinks_blocks_need_room_besides_its_rows() {
        let (folder, length) = (tempfile::tempdir().unwrap(), 10 << 20);
        with_private_mounts(|| {
            system(&format!("mount -t tmpfs -o size=23m tmpfs {}", folder.path().display()));
            let layout = Layout::new(ObjectId([1; 32]), length, 16).unwrap();
            let mut scratch = ScratchFile::open(folder.path().join("rows"), &layout).unwrap();
            assert!(scratch.has_room_for(length));
            scratch.can_punch = false;
            assert!(!scratch.has_room_for(length));
        });
    }
}
