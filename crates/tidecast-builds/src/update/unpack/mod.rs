//! Turns a title's bytes into staged pieces as they arrive, so that the title itself is never stored.
//!
//! Bytes may come in any order, in runs of any length, and on several threads. Nothing here knows what brings them.
//!
//! Invariants:
//! - A piece is staged only if its hash is the manifest's.
//! - Once [`Unpacker::save`] has returned, a power cut loses none of the bytes that were taken before it, unless the
//!   disk is full. Each is then in a staged piece, or in a [fragment](fragments) of its frame.
//! - A frame's fragments are deleted only once its pieces are durable, or the disk is full.

mod fragments;
mod stager;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError, RwLock};

use fragments::Fragments;
pub use stager::{OldBuild, Stager};

use super::guard::Guard;
use super::needs::room_of;
use crate::disk::{Change, Disk, remove_all};
use crate::error::Result;
use crate::index::Part;
use crate::manifest::Piece;
use crate::pack::Buffers;

/// The most bytes of frames that wait in memory for their rest. One frame may always wait.
const WAITING_BYTES: usize = 10 << 20;

/// Unpacks one title.
pub struct Unpacker {
    stager: Stager,
    state: Mutex<State>,
    /// A thread unpacks only while it holds one of these, which bounds their memory.
    buffers: Mutex<Vec<Buffers>>,
    buffers_returned: Condvar,
    /// Shared while bytes are taken, so that a save finds no frame half unpacked.
    turn: RwLock<()>,
    saving: Mutex<()>,
}

/// Frames go by their numbers among those that are needed.
#[derive(Default)]
struct State {
    /// For each frame, whether it is unpacked or being unpacked.
    is_taken: Vec<bool>,
    waiting: BTreeMap<usize, Fragments>,
    /// The waiting frames that have bytes in memory. The one that got any last is at the back.
    in_memory: VecDeque<usize>,
    spare: Vec<Vec<u8>>,
    is_staged: Vec<bool>,
    /// The room that each frame's pieces have yet to take, and its sum.
    costs: Vec<u64>,
    room_needed: u64,
    /// How many of the first frames have had their copies staged, and whether any bytes have come, which ends that.
    copied: usize,
    has_bytes: bool,
    /// The files that were written since the last save.
    unsynced: BTreeSet<String>,
    /// The files of fragments whose frames were unpacked since then.
    spent: Vec<String>,
}

impl Unpacker {
    /// It goes on from the fragments that earlier runs have left.
    pub(super) fn new(disk: &mut dyn Disk, stager: Stager) -> Result<Self> {
        let mut state = State {
            is_taken: vec![false; stager.places().len()],
            is_staged: vec![false; stager.build.hashes().len()],
            costs: stager.needs.costs.clone(),
            room_needed: stager.needs.costs.iter().sum(),
            ..State::default()
        };
        let left = stager.work.unpacking(disk, &stager.part)?;
        let mut left = BTreeSet::from_iter(left.into_iter().map(|(path, _)| path));
        left.remove(&stager.work.rows(&stager.part));
        let spare = &mut Vec::new();
        for frame in 0..stager.places().len() {
            let (path, length) = (stager.fragments_path(frame), stager.frame_len(frame));
            if !left.contains(&path) {
                continue;
            }
            let fragments = Fragments::load(disk, &path, length, spare);
            if fragments.has_file() && fragments.gaps(length).next().is_some() {
                left.remove(&path);
                state.waiting.insert(frame, fragments);
                // A run that was killed may not have synced it.
                state.unsynced.insert(path);
            }
        }
        left.iter().try_for_each(|path| remove_all(disk, path))?;
        let buffers = Vec::from_iter((0..stager.most_threads()).map(|_| Buffers::default())).into();
        let (buffers_returned, turn, saving) = Default::default();
        Ok(Self { stager, state: state.into(), buffers, buffers_returned, turn, saving })
    }

    /// The title.
    pub fn part(&self) -> &Part {
        &self.stager.part
    }

    /// Where in the folder its source may keep coded rows.
    pub fn rows_path(&self) -> String {
        self.stager.work.rows(self.part())
    }

    /// The bytes of the title that it still needs, in rising order.
    pub fn lacking(&self) -> Vec<Range<u64>> {
        let (state, nothing) = (lock(&self.state), Fragments::default());
        let mut lacking = Vec::<Range<u64>>::new();
        for (frame, place) in self.stager.places().iter().enumerate() {
            let fragments = state.waiting.get(&frame).unwrap_or(&nothing);
            let gaps = fragments.gaps(self.stager.frame_len(frame));
            for gap in gaps.filter(|_| !state.is_taken[frame]) {
                let gap = place.start + gap.start as u64..place.start + gap.end as u64;
                match lacking.last_mut() {
                    Some(last) if last.end == gap.start => last.end = gap.end,
                    _ => lacking.push(gap),
                }
            }
        }
        lacking
    }

    /// The bytes of the title that it never needed: the manifest, the table, and frames whose pieces the folder has.
    pub fn useless(&self) -> impl Iterator<Item = Range<u64>> {
        let starts = [0].into_iter().chain(self.stager.useful.iter().map(|frame| frame.end));
        let ends = self.stager.useful.iter().map(|frame| frame.start).chain([self.part().length]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty())
    }

    /// How many threads can unpack at once. Any others wait.
    pub fn most_threads(&self) -> usize {
        self.stager.most_threads()
    }

    /// The room that its pieces have yet to take.
    pub fn room_needed(&self) -> u64 {
        lock(&self.state).room_needed
    }

    /// The same, less what the gaps of their files had taken when it began.
    pub fn new_room_needed(&self) -> u64 {
        self.room_needed().saturating_sub(self.stager.in_gaps)
    }

    /// Takes proven bytes of the title, and unpacks the frames that they complete. It ignores those that it does not
    /// need. After a failure it can be given the same again.
    ///
    /// Each thread has a `disk` of its own, and all are the same folder. A few bytes of a patch can give many frames, so
    /// it asks `go_on` before each, which may wait or fail.
    pub fn take(
        &self,
        disk: &mut dyn Disk,
        offset: u64,
        bytes: &[u8],
        go_on: &mut dyn FnMut() -> Result<()>,
    ) -> Result<()> {
        match self.try_take(disk, offset, bytes, go_on) {
            // A save frees the fragments that are on the disk twice.
            Err(error) if error.is_disk_full() => {
                self.save(disk).and_then(|()| self.try_take(disk, offset, bytes, go_on))
            }
            outcome => outcome,
        }
    }

    fn try_take(
        &self,
        disk: &mut dyn Disk,
        offset: u64,
        bytes: &[u8],
        go_on: &mut dyn FnMut() -> Result<()>,
    ) -> Result<()> {
        let _turn = self.turn.read().unwrap_or_else(PoisonError::into_inner);
        let (disk, mut lent) = (&mut Guard::new(disk), self.borrow_buffers());
        let (places, end) = (self.stager.places(), offset + bytes.len() as u64);
        let first = places.partition_point(|place| place.end <= offset);
        for (frame, place) in
            places.iter().enumerate().skip(first).take_while(|it| it.1.start < end)
        {
            go_on()?;
            let common = place.start.max(offset)..place.end.min(end);
            let own = &bytes[(common.start - offset) as usize..(common.end - offset) as usize];
            let at = (common.start - place.start) as usize;
            if let Some(whole) = self.add(disk, frame, at, own)? {
                self.unpack(disk, frame, whole, &mut lent.buffers)?;
            }
        }
        Ok(())
    }

    /// Stages one more frame's pieces that a patch only copies, and returns whether to go on. Channels bring nothing
    /// that can be used until near their end, so the disk has that time to spare.
    pub(super) fn copy_ahead(&self, disk: &mut dyn Disk) -> Result<bool> {
        let _turn = self.turn.read().unwrap_or_else(PoisonError::into_inner);
        // A patch has only one set of these, so no frame is unpacked meanwhile.
        let mut lent = self.borrow_buffers();
        let State { copied: frame, has_bytes, .. } = *lock(&self.state);
        if self.stager.old.is_none() || has_bytes || frame == self.stager.places().len() {
            return Ok(false);
        }
        let pieces = match self.stager.stage_copies(disk, frame, &mut lent.buffers) {
            // The frame itself makes them then, and can have rows make way.
            Err(error) if error.is_disk_full() => return Ok(false),
            outcome => outcome?,
        };
        let mut state = lock(&self.state);
        self.note_staged(&mut state, &pieces);
        let room = pieces.iter().copied().map(room_of).sum::<u64>().min(state.costs[frame]);
        state.costs[frame] -= room;
        state.room_needed -= room;
        state.copied += 1;
        Ok(true)
    }

    /// Makes all that it has taken survive a power cut.
    pub fn save(&self, disk: &mut dyn Disk) -> Result<()> {
        // Another save may have taken the list of some files, and not have synced them yet.
        let (disk, _one_at_a_time) = (&mut Guard::new(disk), lock(&self.saving));
        let (unsynced, spent) = {
            let _alone = self.turn.write().unwrap_or_else(PoisonError::into_inner);
            let mut state = lock(&self.state);
            while !state.in_memory.is_empty() {
                match self.evict_oldest(disk, &mut state) {
                    // Only this sync can make room, and a few frames are all that is at stake.
                    Err(error) if error.is_disk_full() => break,
                    outcome => outcome?,
                }
            }
            (std::mem::take(&mut state.unsynced), std::mem::take(&mut state.spent))
        };
        if unsynced.is_empty() && spent.is_empty() {
            return Ok(());
        }
        disk.adopt(self.stager.work.path());
        unsynced.iter().for_each(|path| disk.adopt(path));
        disk.sync()?;
        spent.iter().try_for_each(|path| remove_all(disk, path))
    }

    /// The numbers of the pieces that it has staged.
    pub(super) fn staged(&self) -> Vec<usize> {
        let state = lock(&self.state);
        Vec::from_iter((0..state.is_staged.len()).filter(|piece| state.is_staged[*piece]))
    }

    /// Adds bytes to a frame, and hands it over if it is then whole.
    fn add(
        &self,
        disk: &mut dyn Disk,
        frame: usize,
        at: usize,
        bytes: &[u8],
    ) -> Result<Option<Fragments>> {
        let (state, length) = (&mut *lock(&self.state), self.stager.frame_len(frame));
        state.has_bytes = true;
        if state.is_taken[frame] {
            return Ok(None);
        }
        let fragments = state.waiting.entry(frame).or_default();
        fragments.add(at, bytes, length, &mut state.spare);
        state.in_memory.retain(|other| *other != frame);
        if fragments.gaps(length).next().is_none() {
            state.is_taken[frame] = true;
            return Ok(state.waiting.remove(&frame));
        }
        state.in_memory.extend(fragments.is_in_memory().then_some(frame));
        while state.in_memory.len() > 1 && self.bytes_in_memory(state) > WAITING_BYTES {
            self.evict_oldest(disk, state)?;
        }
        Ok(None)
    }

    fn bytes_in_memory(&self, state: &State) -> usize {
        state.in_memory.iter().map(|frame| self.stager.frame_len(*frame)).sum()
    }

    fn evict_oldest(&self, disk: &mut dyn Disk, state: &mut State) -> Result<()> {
        let frame = state.in_memory[0];
        let fragments = state.waiting.get_mut(&frame).expect("a frame in memory is waiting");
        let path = self.stager.fragments_path(frame);
        state.spare.push(fragments.save(disk, &path)?);
        state.in_memory.pop_front();
        state.unsynced.insert(path);
        Ok(())
    }

    fn unpack(
        &self,
        disk: &mut dyn Disk,
        frame: usize,
        mut fragments: Fragments,
        buffers: &mut Buffers,
    ) -> Result<()> {
        let (path, length) = (self.stager.fragments_path(frame), self.stager.frame_len(frame));
        let had_file = fragments.has_file();
        if had_file {
            fragments.gather(disk, &path, length);
        }
        let is_whole = fragments.gaps(length).next().is_none();
        let copied = lock(&self.state).copied;
        let outcome =
            is_whole.then(|| self.stager.stage(disk, (frame, fragments.bytes()), copied, buffers));
        let mut state = lock(&self.state);
        if let Some(Ok(pieces)) = outcome {
            self.note_staged(&mut state, &pieces);
            state.room_needed -= std::mem::take(&mut state.costs[frame]);
            state.spare.push(fragments.into_buffer());
            state.spent.extend(had_file.then_some(path));
            return Ok(());
        }
        // A whole frame stays in memory, for the call that tries again.
        state.in_memory.extend((!is_whole && fragments.is_in_memory()).then_some(frame));
        state.waiting.insert(frame, fragments);
        state.is_taken[frame] = false;
        let outcome = outcome.transpose().map(drop);
        if had_file && outcome.as_ref().err().is_none_or(|error| error.is_disk_full()) {
            let _only_takes_room = disk.change(&path, Change::Remove);
        }
        outcome
    }

    fn note_staged(&self, state: &mut State, pieces: &[Piece]) {
        for file in pieces.chunk_by(|one, next| one.file.number == next.file.number) {
            state.unsynced.insert(self.stager.work.staged(file[0].file));
        }
        pieces.iter().for_each(|piece| state.is_staged[piece.number] = true);
    }

    fn borrow_buffers(&self) -> Lent<'_> {
        let free = self.buffers_returned.wait_while(lock(&self.buffers), |free| free.is_empty());
        let buffers = free.unwrap_or_else(PoisonError::into_inner).pop();
        Lent { buffers: buffers.expect("it has waited for some"), owner: self }
    }
}

/// Buffers that go back even if their thread panics, so that the others can end.
struct Lent<'a> {
    buffers: Buffers,
    owner: &'a Unpacker,
}

impl Drop for Lent<'_> {
    fn drop(&mut self) {
        lock(&self.owner.buffers).push(std::mem::take(&mut self.buffers));
        self.owner.buffers_returned.notify_one();
    }
}

/// A panic ends the download, so nothing that it leaves half changed is used for long.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
