//! Seeded faults on a real file system. Whatever a sink calls finished must be on the disk.

use std::fs;
use std::path::Path;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tidecast_builds::InPlaceSink;
use tidecast_console::{FileSink, Sink, SinkError};
use tidecast_testing::with_private_mounts;

use crate::disk::Disk;
use crate::harness::{SPAN, Title};

#[test]
fn a_file_that_is_called_verified_is_on_the_disk_whatever_befell_its_download() {
    let old = Title::new(6 * SPAN + 77);
    let new = Title::of([&Title::new(3 * SPAN).bytes, &old.bytes[3 * SPAN..]].concat());
    for options in ["data=ordered", "data=journal"] {
        with_private_mounts(|| {
            for seed in 0..32 {
                let (disk, mut rng) =
                    (Disk::thin(32 << 20, options), SmallRng::seed_from_u64(seed));
                let (path, is_in_place) = (disk.folder().join("game"), seed % 2 == 1);
                let has_all_faults = seed >= 16;
                fs::write(&path, &old.bytes).unwrap();
                disk.sync();
                let is_done = (0..4).rev().any(|faults| {
                    let mut sink: Box<dyn Sink> = match is_in_place {
                        true => Box::new(InPlaceSink::new(&path).unwrap()),
                        false => Box::new(FileSink::new(&path).unwrap()),
                    };
                    let mut meddler = Meddler {
                        disk: &disk,
                        path: &path,
                        old: &old,
                        new: &new,
                        faults,
                        has_all_faults,
                    };
                    let outcome = download(&mut *sink, &mut meddler, &mut rng);
                    println!("{options}, seed {seed}: {outcome:?}");
                    let is_done = outcome.unwrap_or(false);
                    // The page cache then still has what the disk refused.
                    match has_all_faults
                        && !is_done
                        && rng.random_ratio(3, 4)
                        && !disk.has_stopped()
                    {
                        true => drop(sink),
                        false => disk.cut_power(sink),
                    }
                    assert!(
                        !is_done || fs::read(&path).unwrap() == new.bytes,
                        "{options}, seed {seed}"
                    );
                    is_done
                });
                assert!(is_done, "{options}, seed {seed}: it failed with no fault");
            }
        });
    }
}

#[test]
fn a_lost_write_is_found_where_direct_reads_come_from_the_cache() {
    let title = Title::new(132 * SPAN);
    with_private_mounts(|| {
        let disk = Disk::with(128 << 20, "data=journal");
        let mut sink = FileSink::new(disk.folder().join("game")).unwrap();
        sink.open(&title.layout).unwrap();
        let (first, rest) = title.blocks().split_first().unwrap();
        sink.write(0, first).unwrap();
        assert!(disk.lose(&title.bytes[..32]));
        rest.iter().for_each(|block| sink.write(0, block).unwrap());
        assert!(!sink.confirm().unwrap());
    });
}

/// Returns whether it finished.
fn download(
    sink: &mut dyn Sink,
    meddler: &mut Meddler,
    rng: &mut SmallRng,
) -> Result<bool, SinkError> {
    let title = meddler.new;
    loop {
        let mut lacking = Vec::from_iter(sink.open(&title.layout)?.complement().iter());
        lacking.shuffle(rng);
        for block in lacking {
            let write = || {
                sink.write(title.layout.block_range(block).start, &title.blocks()[block as usize])
            };
            meddler.perhaps_failing((rng, 80), write)?;
            if rng.random_ratio(1, 10) && !meddler.strike(rng) {
                return Ok(false);
            }
        }
        if meddler.perhaps_failing((rng, 2), || sink.confirm())? {
            if meddler.has_all_faults && meddler.faults > 0 && rng.random() {
                meddler.replace(meddler.old);
            }
            return sink.finish().map(|()| true);
        }
    }
}

struct Meddler<'a> {
    disk: &'a Disk,
    path: &'a Path,
    old: &'a Title,
    new: &'a Title,
    faults: u32,
    /// Whether writes may fail too, and the path be replaced after the last read.
    has_all_faults: bool,
}

impl Meddler<'_> {
    fn perhaps_failing<T>(
        &mut self,
        (rng, one_in): (&mut SmallRng, u32),
        during: impl FnOnce() -> T,
    ) -> T {
        if !(self.has_all_faults && self.faults > 0 && rng.random_ratio(1, one_in)) {
            return during();
        }
        self.faults -= 1;
        self.disk.wear_out(&self.old.bytes[SPAN..][..32]);
        self.disk.fail_writes(during)
    }

    fn replace(&self, title: &Title) {
        let other = self.path.with_extension("other");
        let replaced = fs::write(&other, &title.bytes).and_then(|()| fs::rename(&other, self.path));
        assert!(replaced.is_ok() || self.disk.has_stopped());
    }

    /// Returns whether the power stays on.
    fn strike(&mut self, rng: &mut SmallRng) -> bool {
        let Some(left) = self.faults.checked_sub(1) else { return true };
        self.faults = left;
        let lost = &self.new.bytes[rng.random_range(0..3 * SPAN / 4096) * 4096..][..32];
        match rng.random_range(0..6) {
            0 => return false,
            1 => self.replace(self.old),
            2 => self.replace(self.new),
            kind => {
                (kind == 3).then(|| self.replace(self.new));
                (!self.has_all_faults || !self.disk.has_stopped()).then(|| self.disk.lose(lost));
            }
        }
        true
    }
}
