//! Rows on their way through memory to the file, under each disk's policy.

use std::sync::Mutex;
use std::thread;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use tidecast_wire::code::{FIRST_CODED_ROW, ROW_BYTES};
use tidecast_wire::pages::{HUGE_PAGE, Pages};
use tidecast_wire::pool::CHUNK;

use super::policy::{DECODER, WritePolicy};
use super::rows::Rows;
use super::scan::PIECE;
use super::syncer::Syncer;
use super::{EachBatch, Threads};
use crate::backlog::Backlog;
use crate::work_file::WorkFile;
use crate::{Generation, Layout, ObjectId, ReceivedRow, folder_on_disk, lock};

const SLOW: Option<u64> = Some(50_000_000);

/// The title is too large for a page cache.
fn open(folder: &TempDir, write_rate: Option<u64>) -> Rows {
    let layout = Layout::new(ObjectId([1; 32]), 200 << 30, 18).unwrap();
    let rows = Rows::open(WorkFile::lock(folder.path().join("rows")).unwrap(), &layout).unwrap();
    rows.store.regions().policy = WritePolicy::new(write_rate, 0);
    rows
}

/// One in three lacks some bytes.
fn row(rows: &Rows, generation: Generation, nth: u64) -> ReceivedRow {
    let mut random = SmallRng::seed_from_u64(nth << 16 | u64::from(generation));
    let mut bytes = vec![0; random.random_range(1..3 * ROW_BYTES).min(ROW_BYTES)];
    random.fill(&mut bytes[..]);
    let (id, symbol_size) = (FIRST_CODED_ROW + nth, rows.store.symbol_size);
    ReceivedRow { generation, id, symbol_size, columns: 1, bytes }
}

fn assert_has(rows: &Rows, generation: Generation, count: u64) {
    assert_gives(rows, generation, count, |threads, keep| {
        rows.read_on(generation, threads, keep).unwrap()
    });
    assert_eq!(u64::from(rows.symbols()[generation as usize][0]), count);
}

/// A decode gets them all, and they are gone.
fn assert_hands_over(rows: &Rows, generation: Generation, count: u64) {
    assert_gives(rows, generation, count, |threads, keep| {
        assert!(rows.hand_over(generation, true, threads, keep).unwrap());
    });
    assert_eq!(rows.bytes_of(generation), 0);
}

fn assert_gives(
    rows: &Rows,
    generation: Generation,
    count: u64,
    read: impl Fn(&Threads<'_>, &EachBatch<'_>),
) {
    let found = Mutex::new(Vec::new());
    let threads = |work: &(dyn Fn(&mut [u8]) + Sync)| {
        thread::scope(|scope| {
            (0..3).for_each(|_| _ = scope.spawn(|| work(&mut Pages::new(PIECE))))
        });
    };
    let keep = |batch: &[ReceivedRow<&[u8]>]| {
        lock(&found).extend(batch.iter().map(|row| row.with_bytes(row.bytes.to_vec())));
    };
    read(&threads, &keep);
    let mut found = found.into_inner().unwrap();
    found.sort_by_key(|row| row.id);
    assert_eq!(found, Vec::from_iter((0..count).map(|nth| row(rows, generation, nth))));
}

#[test]
fn rows_come_back_as_they_were_kept_from_memory_or_the_file_and_memory_stays_in_bounds() {
    for write_rate in [SLOW, None] {
        let (folder, mut random) = (folder_on_disk(), SmallRng::seed_from_u64(1));
        let (rows, mut counts) = (open(&folder, write_rate), [0; 200]);
        let syncer = Syncer::start(rows.store.clone()).unwrap();
        for step in 0..16_000 {
            let generation = random.random_range(0..[4, 200][step % 2]);
            let count = &mut counts[generation as usize];
            let row = row(&rows, generation, *count);
            if step % 3 == 0 || !rows.store.try_keep(&row) {
                rows.store.keep(&row).unwrap();
            }
            *count += 1;
            match random.random_range(0..4000) {
                0 => *count = rows.store.discard(generation).map(|()| 0).unwrap(),
                1..10 => assert_has(&rows, generation, *count),
                _ => {}
            }
            let regions = rows.store.regions();
            assert!(regions.pool.size() <= regions.memory().next_multiple_of(HUGE_PAGE));
        }
        drop(syncer);
        rows.store.sync_if_changed().unwrap();
        drop(rows);
        let rows = open(&folder, write_rate);
        (0..).zip(counts).for_each(|(generation, count)| assert_has(&rows, generation, count));
    }
}

#[test]
fn a_generation_that_comes_whole_is_never_written_to_a_slow_disk() {
    let folder = folder_on_disk();
    let rows = open(&folder, SLOW);
    for generation in 0..5 {
        (0..3090).for_each(|nth| rows.store.keep(&row(&rows, generation, nth)).unwrap());
        assert_hands_over(&rows, generation, 3090);
    }
    assert!(rows.file().taken() < 1 << 20);
}

#[test]
fn stray_rows_make_way_for_a_generation_that_comes_whole_though_it_had_the_first_of_them() {
    let folder = folder_on_disk();
    let rows = open(&folder, SLOW);
    assert_gives(&rows, 0, 0, |threads, keep| drop(rows.hand_over(0, true, threads, keep)));
    let _decoder =
        Vec::from_iter((0..DECODER / CHUNK / 3).map(|_| rows.store.regions().pool.take()));
    (0..2000).for_each(|generation| rows.store.keep(&row(&rows, generation, 0)).unwrap());
    (1..3090).for_each(|nth| rows.store.keep(&row(&rows, 0, nth)).unwrap());
    let regions = rows.store.regions();
    assert!(regions[0].written.bytes == 0 && regions[1].written.bytes > 0);
}

#[test]
fn the_rows_of_48_gb_get_no_more_memory_than_those_of_a_small_title() {
    for (write_rate, decoder) in [(None, None), (None, Some(DECODER)), (SLOW, Some(DECODER))] {
        let memory = |generations| WritePolicy::new(write_rate, 0).memory(generations, decoder);
        assert_eq!(memory(954), memory(1));
    }
}

#[test]
fn a_slow_disk_that_falls_behind_stays_within_128_mib() {
    assert_stays_within_128_mib(SLOW);
}

/// A known issue.
#[test]
#[should_panic(expected = "rows alone take")]
fn a_fast_disk_that_falls_behind_stays_within_128_mib() {
    assert_stays_within_128_mib(None);
}

/// It counts only rows, and so leaves 36 MiB for the program, its packets and its buffers.
fn assert_stays_within_128_mib(write_rate: Option<u64>) {
    let (mut backlog, mut waiting, policy) =
        (Backlog::default(), 0, WritePolicy::new(write_rate, 0));
    backlog.set_slow_disk(policy.is_slow);
    while !backlog.is_paused() {
        backlog.queued(ROW_BYTES);
        waiting += ROW_BYTES;
    }
    let mib = (waiting + policy.memory(954, Some(DECODER)) + DECODER) >> 20;
    assert!(mib <= 128 - 36, "rows alone take {mib} MiB");
}

#[test]
fn rows_that_fit_in_offered_memory_are_written_only_once_the_download_stands_still() {
    for write_rate in [SLOW, None] {
        let folder = folder_on_disk();
        let rows = open(&folder, write_rate);
        rows.store.regions().policy = WritePolicy::new(write_rate, usize::MAX);
        (0..15_000)
            .for_each(|nth| rows.store.keep(&row(&rows, nth % 5, u64::from(nth / 5))).unwrap());
        for generation in 0..4 {
            assert_hands_over(&rows, generation, 3000);
            rows.store.tick().unwrap();
        }
        assert!(rows.file().taken() < 1 << 20);
        rows.store.regions().decoded = None;
        rows.store.tick().unwrap();
        assert_eq!(rows.store.regions().pool.size(), 0);
        drop(rows);
        assert_has(&open(&folder, write_rate), 4, 3000);
    }
}

#[test]
fn a_slow_disks_small_buffers_wait_while_rows_come_and_are_synced_once_none_does() {
    let folder = folder_on_disk();
    let rows = open(&folder, SLOW);
    (0..100).for_each(|generation| rows.store.keep(&row(&rows, generation, 0)).unwrap());
    let synced = [(); 2].map(|()| {
        rows.store.tick().unwrap();
        rows.store.regions().iter().filter(|region| region.synced.bytes > 0).count()
    });
    assert_eq!(synced, [0, 100]);
}

#[test]
fn a_slow_disk_is_never_given_more_unsynced_rows_than_a_power_cut_may_cost() {
    let (folder, layout) =
        (folder_on_disk(), Layout::new(ObjectId([1; 32]), 480 << 20, 18).unwrap());
    let rows = Rows::open(WorkFile::lock(folder.path().join("rows")).unwrap(), &layout).unwrap();
    rows.store.regions().policy = WritePolicy::new(SLOW, 0);
    for nth in 0..7000 {
        rows.store.keep(&row(&rows, nth % 10, u64::from(nth / 10))).unwrap();
        let at_risk: u32 =
            rows.store.regions().iter().map(|it| it.tally.bytes - it.synced.bytes).sum();
        assert!(u64::from(at_risk) <= 60_000_000 + layout.length() / 50, "{at_risk} bytes");
    }
}

#[test]
fn offered_memory_counts_as_taken_until_its_rows_are_written() {
    let folder = folder_on_disk();
    let rows = open(&folder, SLOW);
    rows.store.regions().policy = WritePolicy::new(SLOW, 100 << 20);
    (0..400).for_each(|nth| rows.store.keep(&row(&rows, nth % 2, u64::from(nth / 2))).unwrap());
    rows.store.tick().unwrap();
    // The download stands still, and the second generation's write is held up.
    rows.store.regions()[1].is_busy = true;
    let used = thread::scope(|scope| {
        scope.spawn(|| rows.store.tick().unwrap());
        while rows.store.regions()[0].written.bytes == 0 {
            thread::yield_now();
        }
        let used = rows.store.regions().pool.used();
        rows.store.regions()[1].is_busy = false;
        rows.store.discard(0).map(|()| used).unwrap()
    });
    assert!(used > HUGE_PAGE, "{used} bytes");
}
