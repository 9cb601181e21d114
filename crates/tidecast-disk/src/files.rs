//! The reads, writes and syncs of one download to a file.

use std::ops::Range;
use std::time::Duration;

use tidecast_console::access_pattern::{self as real, Format};
use tidecast_fabric::{DriveCounters, ScaledDrive};
use tidecast_wire::code::{Coding, Generation, ROW_BYTES};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::{BLOCK_LOG2, Layout, MAX_OBJECT_BYTES};

use crate::volume::{Calls, FileId, MEMORY, PAGE, Volume};

/// ext4 sets this much aside for a file that is written out of order.
const PREALLOCATION: u64 = 8 << 20;
/// One core's time to check, solve and prove a byte, from a profile of a real download.
const DECODE_NANOS: f64 = 1.24;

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
    format: Format,
    data: FileId,
    record: FileId,
    rows: FileId,
    regions: Vec<Region>,
    /// The size of each generation's buffer, and whether the first decode has shrunk that.
    write_len: (u64, bool),
    flushed_at: Option<Duration>,
    /// The blocks that no checkpoint has claimed, since when, and the bytes of them that the drive has not been given.
    claims: Vec<BlockIndex>,
    claims_since: Duration,
    unwritten: u64,
}

/// The bytes of a generation's rows, and how many of those have been written.
#[derive(Clone, Copy, Default)]
struct Region {
    len: u64,
    written: u64,
}

/// A part of some long work, between which other threads get their turns.
#[derive(Clone, Debug)]
pub struct Step(Work);

#[derive(Clone, Debug)]
enum Work {
    PrepareToDecode(Generation),
    Read(FileId, Range<u64>),
    Compute(Duration),
    WriteSpan(u32),
    Checkpoint,
    Sync(FileId),
    ReadBack(Range<u64>),
}

impl Files {
    /// New files, for a title that is scaled down as its drive says.
    pub fn new(ScaledDrive { spec, scale }: ScaledDrive, scaled: Layout) -> Self {
        let length = ((scaled.length() as f64 * scale.max(1.0)) as u64).min(MAX_OBJECT_BYTES);
        let block_log2 = (scaled.block_log2() + scale.log2().ceil() as u8).min(*BLOCK_LOG2.end());
        let layout =
            Layout::new(scaled.object(), length, block_log2).expect("its blocks grew as it did");
        let (coding, mut volume) = (Coding::new(&layout), Volume::new(spec));
        Self {
            scaled: (scaled, Coding::new(&scaled)),
            layout,
            coding,
            format: Format::new(&layout),
            data: volume.create(PREALLOCATION),
            record: volume.create(PREALLOCATION),
            rows: volume.create(real::RESERVATION),
            volume,
            regions: vec![Region::default(); coding.generations() as usize],
            write_len: (real::first_write_len(coding.generations() as usize) as u64, false),
            flushed_at: None,
            claims: Vec::new(),
            claims_since: Duration::ZERO,
            unwritten: 0,
        }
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
        let (scaled_rows, real_rows) = (self.scaled.1.rows(0), self.coding.rows(0));
        let bytes = (bytes + real::MAX_STORED_ROW - ROW_BYTES) as u64 * u64::from(real_rows)
            / u64::from(scaled_rows);
        for generation in self.real_generations(generation) {
            let region = &mut self.regions[generation as usize];
            region.len += bytes;
            let filled = region.len - region.len % self.write_len.0;
            now = self.write_rows(now, generation, filled);
        }
        if now >= *self.flushed_at.get_or_insert(now) + real::GATHER_TIME {
            self.flushed_at = Some(now);
            now = self.flush(now);
        }
        if self.volume.synced_at(self.rows).is_some_and(|at| now >= at + real::SYNC_INTERVAL) {
            now = self.flush(now);
            self.volume.begin_sync(now, self.rows);
        }
        now
    }

    /// Writes a block that came by unicast.
    pub fn write_block(&mut self, mut now: Duration, block: BlockIndex) -> Duration {
        for block in spread(block, self.scaled.0.blocks(), self.layout.blocks()) {
            now = self.volume.write(now, self.data, self.layout.block_range(block));
            self.claim(now, block);
        }
        now
    }

    /// The steps of decoding a generation, of whose blocks the file has the share `held` already.
    pub fn decode(&self, generation: Generation, held: f64) -> Vec<Step> {
        let mut steps = Vec::new();
        for generation in self.real_generations(generation) {
            steps.push(Work::PrepareToDecode(generation));
            let blocks = Vec::from_iter(self.coding.blocks(generation));
            let held = &blocks[..(blocks.len() as f64 * held) as usize];
            steps.extend(
                held.iter().map(|block| Work::Read(self.data, self.layout.block_range(*block))),
            );
            let start = self.format.region(generation).start;
            let end = start + self.regions[generation as usize].len.next_multiple_of(PAGE);
            let piece =
                |at: u64| Work::Read(self.rows, at..end.min(at + real::PIECE_BUFFER as u64));
            steps.extend((start..end).step_by(real::PIECE).map(piece));
            let bytes = f64::from(self.coding.rows(generation)) * ROW_BYTES as f64;
            steps.push(Work::Compute(Duration::from_nanos((bytes * DECODE_NANOS) as u64)));
            let spans =
                self.coding.spans_of(generation).skip(held.len() >> self.coding.span_height());
            steps.extend(spans.map(Work::WriteSpan).chain([Work::Checkpoint]));
        }
        steps.into_iter().map(Step).collect()
    }

    /// The steps that end a download, once it has every block.
    pub fn confirm(&self) -> Vec<Step> {
        let length = self.layout.length();
        let runs = (0..length).step_by(real::READ_BACK_RUN);
        let runs = runs.map(|at| Work::ReadBack(at..length.min(at + real::READ_BACK_RUN as u64)));
        let syncs = [Work::Checkpoint, Work::Sync(self.data), Work::Sync(self.record)];
        syncs.into_iter().chain(runs).map(Step).collect()
    }

    /// Takes a step.
    pub fn perform(&mut self, now: Duration, Step(work): Step) -> Duration {
        match work {
            Work::PrepareToDecode(generation) => self.prepare_to_decode(now, generation),
            Work::Read(file, range) => {
                self.volume.read(now, file, range, self.layout.length() <= MEMORY / 2)
            }
            Work::Compute(time) => now + time,
            Work::WriteSpan(span) => {
                let now = self.volume.write_direct(now, self.data, self.coding.span_range(span));
                self.coding.blocks_in(span).for_each(|block| self.claim(now, block));
                now
            }
            Work::Checkpoint => {
                self.checkpoint(now);
                now
            }
            Work::Sync(file) => self.volume.sync(now, file),
            Work::ReadBack(range) => self.volume.read(now, self.data, range, false),
        }
    }

    fn real_generations(&self, generation: Generation) -> Range<Generation> {
        spread(generation, self.scaled.1.generations(), self.coding.generations())
    }

    fn prepare_to_decode(&mut self, now: Duration, generation: Generation) -> Duration {
        if self.write_len.1 {
            return self.write_rows(now, generation, self.regions[generation as usize].len);
        }
        let needed = |generation| u64::from(self.coding.rows(generation)) * ROW_BYTES as u64;
        let unfilled = (0..).zip(&self.regions).filter(|(it, region)| region.len < needed(*it));
        self.write_len = (real::later_write_len(unfilled.count()) as u64, true);
        self.flush(now)
    }

    fn flush(&mut self, now: Duration) -> Duration {
        (0..self.coding.generations())
            .fold(now, |now, it| self.write_rows(now, it, self.regions[it as usize].len))
    }

    /// Writes a generation's rows up to `end`, from the start of a page.
    fn write_rows(&mut self, now: Duration, generation: Generation, end: u64) -> Duration {
        let written = self.regions[generation as usize].written;
        if end <= written {
            return now;
        }
        self.regions[generation as usize].written = end;
        let start = self.format.region(generation).start;
        self.volume.write(
            now,
            self.rows,
            start + written - written % PAGE..start + end.next_multiple_of(PAGE),
        )
    }

    fn claim(&mut self, now: Duration, block: BlockIndex) {
        if self.claims.is_empty() {
            self.claims_since = now;
        }
        self.claims.push(block);
        self.unwritten += self.layout.block_len(block) as u64;
        let is_idle = self.volume.synced_at(self.record).is_some_and(|at| at <= now);
        if is_idle && now >= self.claims_since + real::BLOCK_INTERVAL {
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
        for block in std::mem::take(&mut self.claims) {
            let slot = real::slot(&self.layout, block)..real::slot(&self.layout, block + 1);
            self.volume.write(now, self.record, slot);
        }
        self.volume.begin_sync(now, self.record);
    }
}

/// The real things that the `nth` of `scaled` things stands for.
fn spread(nth: u32, scaled: u32, real: u32) -> Range<u32> {
    let first = |nth: u32| (u64::from(nth) * u64::from(real) / u64::from(scaled)) as u32;
    first(nth)..first(nth + 1)
}
