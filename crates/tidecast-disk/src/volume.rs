//! A file system and its page cache, on one drive.
//!
//! A file gets its room in chunks, wherever the free space begins. Buffered writes wait in the cache, and are written in
//! sweeps across their file, so that those that pile up behind a slow drive merge. Direct requests and write-back take turns.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tidecast_fabric::{Access, Drive, DriveCounters, DriveSpec};

/// The memory that a console leaves for the page cache.
pub(crate) const MEMORY: u64 = 400 << 20;
/// Linux begins to write at a tenth of that, and holds writers back midway between 15 and 20%.
const BACKGROUND: u64 = MEMORY / 10;
const DIRTY_LIMIT: u64 = MEMORY * 175 / 1000;
pub(crate) const PAGE: u64 = 4096;
/// The journal lies at the start of the drive, and a sync adds this much to it.
const JOURNAL: u64 = 1 << 30;
const COMMIT: u64 = 8 * PAGE;

/// The system calls that were made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Calls {
    /// How many reads.
    pub reads: u64,
    /// Their bytes.
    pub read: u64,
    /// How many writes.
    pub writes: u64,
    /// Their bytes.
    pub written: u64,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct FileId(usize);

pub(crate) struct Volume {
    drive: Drive,
    free_at: Duration,
    /// Writes that the drive has acknowledged early, each with when it is done, and their bytes in all.
    acknowledged: (VecDeque<(Duration, u64)>, u64),
    files: Vec<File>,
    free_space: u64,
    dirty_bytes: u64,
    pub calls: Calls,
}

#[derive(Default)]
struct File {
    chunk: u64,
    /// Where each chunk lies on the drive, or 0.
    chunks: Vec<u64>,
    /// The start and end on the drive of each run of dirty pages.
    dirty: BTreeMap<u64, u64>,
    /// Where write-back has got to, and whether a sync waits for its end.
    sweep: Option<(u64, bool)>,
    /// Whether a sync waits for a sweep of its own.
    wants_sync: bool,
    synced_at: Duration,
}

impl Volume {
    pub fn new(spec: DriveSpec) -> Self {
        let (free_at, acknowledged, files, dirty_bytes, calls) = Default::default();
        let drive = Drive::new(spec);
        Self { drive, free_at, acknowledged, files, free_space: JOURNAL, dirty_bytes, calls }
    }

    /// A new file, which is given room `chunk` bytes at a time.
    pub fn create(&mut self, chunk: u64) -> FileId {
        self.files.push(File { chunk, ..File::default() });
        FileId(self.files.len() - 1)
    }

    pub fn counters(&self) -> DriveCounters {
        self.drive.counters()
    }

    /// A write through the cache, which waits only while too much is dirty.
    pub fn write(&mut self, now: Duration, file: FileId, range: Range<u64>) -> Duration {
        self.count_write(now, &range);
        let mut pages = range.start - range.start % PAGE..range.end.next_multiple_of(PAGE);
        while let Some((at, len)) = self.next_piece(file, &mut pages) {
            self.dirty_bytes += self.files[file.0].make_dirty(at..at + len);
        }
        let mut returns = now;
        while self.dirty_bytes > DIRTY_LIMIT && self.write_back() {
            returns = self.free_at;
        }
        returns
    }

    /// A write past the page cache, which returns once it is in the drive's own.
    pub fn write_direct(&mut self, now: Duration, file: FileId, mut range: Range<u64>) -> Duration {
        self.count_write(now, &range);
        let mut returns = now;
        while let Some((at, len)) = self.next_piece(file, &mut range) {
            let done = self.serve(Access::Write { at, len });
            let (writes, bytes) = &mut self.acknowledged;
            writes.push_back((done, len));
            *bytes += len;
            while let Some((done, len)) =
                writes.pop_front_if(|_| *bytes > self.drive.spec().cache_bytes)
            {
                (returns, *bytes) = (returns.max(done), *bytes - len);
            }
        }
        returns
    }

    /// A read, which goes to the drive unless its pages are `cached`.
    pub fn read(
        &mut self,
        now: Duration,
        file: FileId,
        mut range: Range<u64>,
        cached: bool,
    ) -> Duration {
        self.advance(now);
        self.calls.reads += 1;
        self.calls.read += range.end - range.start;
        let mut returns = now;
        while !cached && let Some((at, len)) = self.next_piece(file, &mut range) {
            returns = self.serve(Access::Read { at, len });
        }
        returns
    }

    /// Begins a sync, as another thread would.
    pub fn begin_sync(&mut self, now: Duration, file: FileId) {
        self.advance(now);
        self.files[file.0].wants_sync = true;
    }

    /// Has the drive begin on a file's dirty pages.
    pub fn begin_writing(&mut self, now: Duration, file: FileId) {
        self.advance(now);
        self.files[file.0].sweep.get_or_insert((0, false));
    }

    /// When the file's last sync ended or will end, unless that is not yet known.
    pub fn synced_at(&self, file: FileId) -> Option<Duration> {
        let File { sweep, wants_sync, synced_at, .. } = self.files[file.0];
        (!wants_sync && !matches!(sweep, Some((_, true)))).then_some(synced_at)
    }

    pub fn sync(&mut self, now: Duration, file: FileId) -> Duration {
        self.begin_sync(now, file);
        while self.synced_at(file).is_none() && self.write_back() {}
        self.free_at
    }

    /// Lets write-back have the drive until `now`, and returns when it fell idle, if it did.
    pub fn idle_before(&mut self, now: Duration) -> Option<Duration> {
        while self.free_at <= now && self.write_back() {}
        (self.free_at < now).then_some(self.free_at)
    }

    fn advance(&mut self, now: Duration) {
        self.idle_before(now);
        self.free_at = self.free_at.max(now);
    }

    /// Gives the drive the next request of write-back, and returns whether there was one.
    fn write_back(&mut self) -> bool {
        let is_due = |file: &File| file.sweep.is_some() || file.wants_sync;
        let is_heavy = |file: &File| self.dirty_bytes > BACKGROUND && !file.dirty.is_empty();
        let next =
            self.files.iter().position(is_due).or_else(|| self.files.iter().position(is_heavy));
        let Some(index) = next else { return false };
        let file = &mut self.files[index];
        let (from, is_sync) =
            file.sweep.take().unwrap_or_else(|| (0, std::mem::take(&mut file.wants_sync)));
        if let Some((&at, &end)) = file.dirty.range(from..).next() {
            file.dirty.remove(&at);
            (file.sweep, self.dirty_bytes) =
                (Some((end + 1, is_sync)), self.dirty_bytes - (end - at));
            self.serve(Access::Write { at, len: end - at });
        } else if is_sync {
            let at = self.drive.counters().flushes * COMMIT % JOURNAL;
            self.serve(Access::Write { at, len: COMMIT });
            self.files[index].synced_at = self.serve(Access::Flush);
        }
        true
    }

    fn serve(&mut self, access: Access) -> Duration {
        self.free_at += self.drive.serve(access);
        self.free_at
    }

    fn count_write(&mut self, now: Duration, range: &Range<u64>) {
        self.advance(now);
        self.calls.writes += 1;
        self.calls.written += range.end - range.start;
    }

    /// Takes the start of a range that lies in one chunk, and returns its place on the drive and its length.
    fn next_piece(&mut self, file: FileId, range: &mut Range<u64>) -> Option<(u64, u64)> {
        let File { chunk, chunks, .. } =
            Some(&mut self.files[file.0]).filter(|_| !range.is_empty())?;
        let (nth, within) = ((range.start / *chunk) as usize, range.start % *chunk);
        chunks.resize(chunks.len().max(nth + 1), 0);
        if chunks[nth] == 0 {
            (chunks[nth], self.free_space) = (self.free_space, self.free_space + *chunk);
        }
        let len = (range.end - range.start).min(*chunk - within);
        range.start += len;
        Some((chunks[nth] + within, len))
    }
}

impl File {
    /// Returns how many of these bytes were clean.
    fn make_dirty(&mut self, mut run: Range<u64>) -> u64 {
        let mut were_dirty = 0;
        while let Some((&start, &end)) = self.dirty.range(..=run.end).next_back()
            && end >= run.start
        {
            self.dirty.remove(&start);
            (run, were_dirty) = (run.start.min(start)..run.end.max(end), were_dirty + end - start);
        }
        self.dirty.insert(run.start, run.end);
        run.end - run.start - were_dirty
    }
}

#[cfg(test)]
mod tests {
    use tidecast_fabric::DriveKind;

    use super::*;

    /// Appends 16 KiB to each of so many places in turn, as fast as it can, and returns the MB a second.
    fn appends(kind: DriveKind, places: u64) -> f64 {
        let mut volume = Volume::new(kind.typical());
        let (file, len, count) = (volume.create(4 << 20), 16 << 10, 100_000);
        let written = (0..count).fold(Duration::ZERO, |now, nth| {
            let at = ((nth % places) << 26) + nth / places * len;
            volume.write(now, file, at..at + len)
        });
        let synced = volume.sync(written, file);
        assert!(synced > written && volume.dirty_bytes == 0);
        assert_eq!(volume.counters().written, count * len + COMMIT);
        (count * len) as f64 / 1e6 / synced.as_secs_f64()
    }

    #[test]
    fn one_run_of_writes_goes_at_the_drives_rate() {
        assert!((98.0..100.0).contains(&appends(DriveKind::HardDisk, 1)));
    }

    /// On ext4 over the same drives, a real download's rows went at 17 to 18 and at 19 to 20 MB a second.
    #[test]
    fn scattered_writes_merge_in_the_cache_as_they_do_on_linux() {
        for (kind, measured) in [(DriveKind::HardDisk, 17.5), (DriveKind::Emmc, 19.5)] {
            let model = appends(kind, 811);
            assert!((model / measured - 1.0).abs() < 0.2, "{kind:?}: {model}");
        }
    }
}
