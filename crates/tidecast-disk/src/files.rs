//! The reads, writes and syncs of one download to a file, or to a folder.

mod folder;
mod sweep;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tidecast_console::access_pattern as real;
use tidecast_fabric::{Access, Drive, DriveCounters, DriveSpec, ScaledDrive};
use tidecast_wire::code::{Coding, Generation, ROW_BYTES};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::{BLOCK_LOG2, Layout, MAX_OBJECT_BYTES};

use self::folder::Folder;
use crate::rows::Rows;
use crate::volume::{Calls, FileId, MEMORY, Volume};

const RUN: u64 = real::READ_BACK_RUN as u64;
/// ext4 sets this much aside for a file that is written out of order.
const PREALLOCATION: u64 = 8 << 20;
/// One core's time to solve a byte, from a profile of a real download. Checking and proving overlap the drive's work.
const SOLVE_NANOS: f64 = 0.5;

/// The files of one download, on a drive of their own.
///
/// A title that is scaled down stands for one of the real length, with as many generations as that has. So each of its
/// rows, blocks and decodes costs the drive as many real ones.
pub struct Files {
    volume: Volume,
    /// The title as the caller knows it, and at its real length.
    scaled: (Layout, Coding),
    layout: Layout,
    coding: Coding,
    data: FileId,
    record: FileId,
    rows: Rows,
    folder: Option<Folder>,
    swept: Swept,
    write_rate: Option<u64>,
    scale: f64,
    /// The blocks that no checkpoint has claimed, since when, and the bytes of them that the drive has not been given.
    claims: Vec<BlockIndex>,
    claims_since: Duration,
    unwritten: u64,
}

/// A part of some long work, between which other threads get their turns.
#[derive(Clone, Debug)]
pub struct Step(Work);

#[derive(Clone, Debug)]
enum Work {
    PrepareToDecode(Generation),
    Read(FileId, Range<u64>),
    ReadRows(Generation, u64),
    Compute(Duration),
    DropRows(Generation),
    WriteSpan(u32),
    Checkpoint,
    Sync(FileId),
    ReadBack(u32),
}

#[derive(Default)]
struct Swept {
    /// Real generations that have enough rows, ahead of the scaled one that stands for them.
    whole: BTreeSet<Generation>,
    /// Those of them that are not decoded, and have rows in memory or don't.
    fresh: VecDeque<Generation>,
    late: Vec<Generation>,
}

impl Files {
    /// New files, for a title that is scaled down as its drive says.
    pub fn new(ScaledDrive { spec, scale, folder }: ScaledDrive, scaled: Layout) -> Self {
        let length = ((scaled.length() as f64 * scale.max(1.0)) as u64).min(MAX_OBJECT_BYTES);
        let block_log2 = (scaled.block_log2() + scale.log2().ceil() as u8).min(*BLOCK_LOG2.end());
        let layout =
            Layout::new(scaled.object(), length, block_log2).expect("its blocks grew as it did");
        let is_consecutive = Coding::new(&scaled).is_consecutive();
        let layout = if is_consecutive { layout.in_long_runs() } else { layout };
        let (coding, mut volume) = (Coding::new(&layout), Volume::new(spec));
        let data = volume.create(PREALLOCATION);
        let write_rate = (length >= real::WORTH_PROBING).then(|| probe(spec));
        Self {
            scaled: (scaled, Coding::new(&scaled)),
            layout,
            coding,
            data,
            folder: folder.map(|kind| Folder::new(&mut volume, kind)),
            record: volume.create(PREALLOCATION),
            rows: Rows::new(&mut volume, &layout, write_rate),
            write_rate,
            scale,
            swept: Swept::default(),
            volume,
            claims: Vec::new(),
            claims_since: Duration::ZERO,
            unwritten: 0,
        }
    }

    /// What the storage finds its drive's speed to be, if it measures that. Its rates are scaled down as the title is.
    pub fn speed(&self) -> Option<real::DiskSpeed> {
        let real = real::speed_of(self.write_rate?);
        let [write_rate, read_rate] =
            [real.write_rate, real.read_rate].map(|rate| (rate as f64 / self.scale) as u64);
        Some(real::DiskSpeed { write_rate, read_rate, ..real })
    }

    /// What the drive has served.
    pub fn counters(&self) -> DriveCounters {
        self.volume.counters()
    }

    /// The system calls so far.
    pub fn calls(&self) -> Calls {
        self.volume.calls
    }

    /// Keeps a row of so many bytes.
    pub fn keep_row(
        &mut self,
        mut now: Duration,
        generation: Generation,
        bytes: usize,
    ) -> Duration {
        let bytes = self.stored_len(bytes);
        for generation in self.real_generations(generation) {
            now = self.rows.keep(&mut self.volume, now, generation, bytes);
        }
        now
    }

    /// Writes a block that came by unicast.
    pub fn write_block(&mut self, mut now: Duration, block: BlockIndex) -> Duration {
        for block in spread(block, self.scaled.0.blocks(), self.layout.blocks()) {
            now = self.volume.write(now, self.data, self.layout.block_range(block));
            now = self.unpack(now, self.layout.block_len(block));
            self.claim(now, block);
        }
        now
    }

    /// The steps of decoding a generation, of whose blocks the file has the share `held` already.
    pub fn decode(&self, generation: Generation, held: f64) -> Vec<Step> {
        let left = self.real_generations(generation).filter(|it| !self.swept.whole.contains(it));
        left.flat_map(|generation| self.decode_real(generation, held)).collect()
    }

    /// The steps that end a download, once it has every block.
    pub fn confirm(&self) -> Vec<Step> {
        let runs = (0..self.layout.length().div_ceil(RUN) as u32).map(Work::ReadBack);
        let syncs = [Work::Checkpoint, Work::Sync(self.data), Work::Sync(self.record)];
        syncs.into_iter().chain(runs).map(Step).collect()
    }

    /// Takes a step.
    pub fn perform(&mut self, now: Duration, Step(work): Step) -> Duration {
        match work {
            Work::PrepareToDecode(generation) => {
                self.rows.prepare_to_decode(&mut self.volume, now, generation)
            }
            Work::ReadRows(generation, at) => self.rows.read(&mut self.volume, now, generation, at),
            Work::DropRows(generation) => {
                self.rows.discard(generation);
                now
            }
            Work::Read(file, range) => {
                self.volume.read(now, file, range, self.layout.length() <= MEMORY / 2)
            }
            Work::Compute(time) => now + time,
            Work::WriteSpan(span) => {
                self.rows.release(self.coding.span_len(span));
                let now = self.volume.write_direct(now, self.data, self.coding.span_range(span));
                let now = self.unpack(now, self.coding.span_len(span));
                self.coding.blocks_in(span).for_each(|block| self.claim(now, block));
                now
            }
            Work::Checkpoint => {
                self.rows.release(usize::MAX);
                self.checkpoint(now);
                now
            }
            Work::Sync(file) => self.volume.sync(now, file),
            Work::ReadBack(run) => {
                let start = u64::from(run) * RUN;
                let run = start..self.layout.length().min(start + RUN);
                let read = self.volume.read(now, self.data, run.clone(), false);
                let Some(folder) = &mut self.folder else { return read };
                folder.read_back(&mut self.volume, now..read, run.end - run.start)
            }
        }
    }

    fn decode_real(&self, generation: Generation, held: f64) -> Vec<Step> {
        let mut steps = vec![Work::PrepareToDecode(generation)];
        let blocks = Vec::from_iter(self.coding.blocks(generation));
        let held = &blocks[..(blocks.len() as f64 * held) as usize];
        steps.extend(
            held.iter().map(|block| Work::Read(self.data, self.layout.block_range(*block))),
        );
        let pieces = (0..self.rows.len_of(generation)).step_by(real::PIECE);
        steps.extend(pieces.map(|at| Work::ReadRows(generation, at)));
        let bytes = f64::from(self.coding.rows(generation)) * ROW_BYTES as f64;
        steps.push(Work::Compute(Duration::from_nanos((bytes * SOLVE_NANOS) as u64)));
        steps.push(Work::DropRows(generation));
        let spans = self.coding.spans_of(generation).skip(held.len() >> self.coding.span_height());
        steps.extend(spans.map(Work::WriteSpan).chain([Work::Checkpoint]));
        steps.into_iter().map(Step).collect()
    }

    fn unpack(&mut self, now: Duration, bytes: usize) -> Duration {
        self.folder.as_mut().map_or(now, |it| it.unpack(&mut self.volume, now, bytes as u64))
    }

    fn stored_len(&self, bytes: usize) -> u64 {
        let (scaled_rows, real_rows) = (self.scaled.1.rows(0), self.coding.rows(0));
        (bytes + real::MAX_STORED_ROW - ROW_BYTES) as u64 * u64::from(real_rows)
            / u64::from(scaled_rows)
    }

    fn real_generations(&self, generation: Generation) -> Range<Generation> {
        spread(generation, self.scaled.1.generations(), self.coding.generations())
    }

    fn claim(&mut self, now: Duration, block: BlockIndex) {
        if self.claims.is_empty() {
            self.claims_since = now;
        }
        self.claims.push(block);
        self.unwritten += self.layout.block_len(block) as u64;
        let is_idle = self.volume.synced_at(self.record).is_some_and(|at| at <= now);
        if is_idle && now >= self.claims_since + real::block_interval(&self.layout) {
            self.checkpoint(now);
        } else if self.unwritten >= real::WRITE_OUT as u64 {
            self.unwritten = 0;
            self.volume.begin_writing(now, self.data);
        }
    }

    /// A thread of its own does this, so nobody waits for it.
    fn checkpoint(&mut self, now: Duration) {
        self.unwritten = 0;
        self.volume.begin_sync(now, self.data);
        if let Some(folder) = &mut self.folder {
            // A folder has no record, and syncs its other bytes in place of one.
            self.claims.clear();
            folder.checkpoint(&mut self.volume, now);
        }
        for block in std::mem::take(&mut self.claims) {
            let slot = real::slot(&self.layout, block)..real::slot(&self.layout, block + 1);
            self.volume.write(now, self.record, slot);
        }
        self.volume.begin_sync(now, self.record);
    }
}

/// The second timing, which writes over the first, and so needs no journal.
fn probe(spec: DriveSpec) -> u64 {
    let (mut drive, write) = (Drive::new(spec), Access::Write { at: 0, len: real::PROBE as u64 });
    drive.serve(write);
    (real::PROBE as f64 / (drive.serve(write) + drive.serve(Access::Flush)).as_secs_f64()) as u64
}

/// The real things that the `nth` of `scaled` things stands for.
fn spread(nth: u32, scaled: u32, real: u32) -> Range<u32> {
    let first = |nth: u32| (u64::from(nth) * u64::from(real) / u64::from(scaled)) as u32;
    first(nth)..first(nth + 1)
}
