//! One path through seeded mixes of versions, kills, power cuts, cancels, damage and tight disks.
//!
//! `SEEDS=100..200` runs other seeds.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use std::{env, thread};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tidecast_console::storage::Settings;
use tidecast_console::{Control, FileSink, ProvenReader, Room, Sink, SinkError};
use tidecast_testing::with_private_mounts;
use tidecast_wire::code::ROW_BYTES;

use crate::disk::{Disk, taken};
use crate::harness::{Memory, Run, SPAN, Title, settings};

const DOWNLOADS: u32 = 14;
const MODE: u32 = 0o640;

#[test]
fn no_mix_of_faults_gives_a_wrong_byte_loses_progress_or_stops_a_title_that_fits() {
    // The second has two generations.
    let families = [24 * SPAN + 77, 200 * SPAN].map(|length| {
        let first = Title::new(length);
        let second = first.changed(&[2, 3]);
        let (third, longer) =
            (second.changed(&[20]), Title::of([&second.bytes[..], &[7; 9000]].concat()));
        let unrelated = first.changed(&Vec::from_iter(0..length / SPAN));
        [first, second, third, longer, unrelated]
    });
    with_private_mounts(|| {
        for seed in seeds() {
            let versions = &families[usize::from(seed % 6 == 5)];
            let (disk, rng) = (Disk::new(300 << 20), StdRng::seed_from_u64(seed));
            let mut home = Home { disk, rng, installed: b"old".to_vec(), most_lacking: None };
            fs::write(home.disk.folder().join("game"), &home.installed).unwrap();
            fs::set_permissions(home.disk.folder().join("game"), PermissionsExt::from_mode(MODE))
                .unwrap();
            let mut version = 0;
            for download in 0..DOWNLOADS {
                if home.rng.random_bool(if home.installed == versions[version].bytes {
                    0.8
                } else {
                    0.25
                }) {
                    (version, home.most_lacking) = (home.rng.random_range(0..versions.len()), None);
                }
                println!("seed {seed}, download {download}, version {version}");
                home.download(&versions[version], download + 1 == DOWNLOADS);
            }
        }
    });
}

/// The sink syncs nothing, so it loses all its blocks at a cut. It panics if one comes twice.
#[test]
fn no_mix_of_faults_gives_an_applications_storage_a_block_twice_or_loses_synced_rows() {
    let first = Title::new(24 * SPAN + 77);
    let versions = [first.changed(&[2]), first.changed(&[20]), first];
    with_private_mounts(|| {
        for seed in seeds() {
            let (disk, mut rng) = (Disk::new(64 << 20), StdRng::seed_from_u64(seed));
            let (mut last, mut most_lacking) = (0, u32::MAX);
            for download in 0..DOWNLOADS {
                let version = rng.random_range(0..versions.len());
                if std::mem::replace(&mut last, version) != version {
                    most_lacking = u32::MAX;
                }
                let (title, scratch_path) = (&versions[version], Some(disk.folder().join("rows")));
                let sink = Memory { scratch_path, ..Memory::default() };
                let mut run = Run::on_threads(title, sink, rng.random_range(1..3));
                assert!(run.all_lacking() <= most_lacking, "seed {seed}, download {download}");
                (0..rng.random_range(0..title.rows() / 30)).all(|_| run.step(0));
                most_lacking = run.all_lacking();
                if rng.random_bool(0.3) {
                    assert!(run.finish().1.bytes == title.bytes, "seed {seed}");
                    most_lacking = u32::MAX;
                } else {
                    disk.cut_power(
                        run.storage.close(&mut run.sink).inspect(|_| disk.sync()).unwrap(),
                    );
                }
            }
        }
    });
}

fn seeds() -> std::ops::Range<u64> {
    let seeds = env::var("SEEDS").unwrap_or("0..6".into());
    let (start, end) = seeds.split_once("..").unwrap();
    start.parse().unwrap()..end.parse().unwrap()
}

struct Home {
    disk: Disk,
    rng: StdRng,
    /// What the path must hold.
    installed: Vec<u8>,
    /// The most rows that the next download may find lacking.
    most_lacking: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum End {
    Finish,
    Cancel,
    Kill,
    PowerCut,
}

impl Home {
    fn download(&mut self, title: &Title, is_last: bool) {
        let (path, least) = (self.disk.folder().join("game"), Room::least(&title.layout));
        if self.rng.random_bool(0.25) {
            self.damage();
        }
        let spare = [None, None, None, Some(-300_000), Some(60_000), Some(1 << 20), Some(7 << 20)];
        let spare = spare.choose(&mut self.rng).unwrap().filter(|spare| *spare > 0 || !is_last);
        // Working files can't be made smaller from outside.
        let room =
            spare.map(|spare| least.strict_add_signed(spare).max(taken(&self.disk.folder())));
        self.disk.leave_room(room);
        let ends = [End::Finish, End::Cancel, End::Cancel, End::Kill, End::PowerCut, End::PowerCut];
        let end = if is_last { End::Finish } else { *ends.choose(&mut self.rng).unwrap() };
        let (uses_channels, threads) = (self.rng.random_bool(0.8), self.rng.random_range(1..3));
        println!("  {spare:?} to spare, channels: {uses_channels}, ends by {end:?}");

        let mut sink = FileSink::new(&path).unwrap();
        let (reader, is_over) = (sink.reader(), AtomicBool::new(false));
        let pinned = self.rng.random_bool(0.5).then_some(title.layout.object());
        let outcome = thread::scope(|scope| {
            let _also_on_a_panic = Ending(&is_over);
            scope.spawn(|| read_until(&is_over, &reader, title));
            sink.begin(pinned, &Control::default());
            let mut run =
                Run::with(title, sink, Settings { uses_channels, threads, ..settings() })?;
            let at_start = run.all_lacking();
            // On a tight disk, rows may have had to make way for blocks that were found.
            let most = self.most_lacking.filter(|_| room.is_none()).unwrap_or(u32::MAX);
            assert!(at_start <= most, "it lacks {at_start} rows, and lacked {most}");
            assert!(at_start <= self.changed_rows(title), "it lacks what is installed");
            let steps = if end == End::Finish {
                u32::MAX
            } else {
                self.rng.random_range(0..title.rows() / 30)
            };
            let generations = 0..title.coding.generations();
            (0..steps).all(|_| generations.clone().filter(|it| run.step(*it)).count() > 0);
            Ok((run, at_start))
        });
        drop(reader);
        match outcome {
            Ok((run, at_start)) => self.end(run, end, room.is_none().then_some(at_start)),
            Err(SinkError::DiskFull { .. }) => {
                assert!(room.is_some_and(|room| room < least + 60_000), "it fits")
            }
            Err(error) => panic!("{error}"),
        }
        assert!(fs::read(&path).unwrap() == self.installed);
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, MODE);
    }

    /// The rows of the spans in which the installed file differs.
    fn changed_rows(&self, title: &Title) -> u32 {
        let mut installed = self.installed.chunks(SPAN);
        let differs = |new: &&[u8]| installed.next().is_none_or(|old| !old.starts_with(new));
        title.bytes.chunks(SPAN).filter(differs).map(|it| it.len().div_ceil(ROW_BYTES) as u32).sum()
    }

    /// A crash may cost what this download has brought, which is its last moments, and nothing older.
    fn end(&mut self, mut run: Run<'_, FileSink>, end: End, at_start: Option<u32>) {
        let (title, lacking) = (run.title, run.all_lacking());
        if end != End::Finish
            && let Some(ready) =
                (0..title.coding.generations()).find(|it| run.lacking(*it) == Some(0))
        {
            run.storage.decode(ready).unwrap();
            run.await_steps(1);
            thread::sleep(Duration::from_micros(self.rng.random_range(0..5000)));
        }
        self.most_lacking = match end {
            End::Finish => {
                self.disk.cut_power(run.finish());
                self.installed.clone_from(&title.bytes);
                Some(0)
            }
            End::Cancel => {
                drop(run.cancel().unwrap());
                self.disk.cut_power(());
                Some(lacking)
            }
            End::Kill | End::PowerCut => {
                // What a killed process has written still reaches the disk.
                if end == End::Kill {
                    self.disk.sync();
                }
                self.disk.cut_power(run);
                at_start
            }
        };
    }

    /// Overwrites, cuts or deletes one of the files.
    fn damage(&mut self) {
        let name = *["game", "game.partial", "game.partial-rows", "game.resume"]
            .choose(&mut self.rng)
            .unwrap();
        let path = self.disk.folder().join(name);
        let Ok(file) = File::options().write(true).open(&path) else { return };
        self.disk.leave_room(None);
        let offset = self.rng.random_range(0..=file.metadata().unwrap().len());
        match self.rng.random_range(0..4) {
            0 if name != "game" => fs::remove_file(&path).unwrap(),
            1 => file.set_len(offset).unwrap(),
            _ => file.write_all_at(&[0xf1; 3000], offset).unwrap(),
        }
        println!("  {name} is damaged");
        self.installed = fs::read(self.disk.folder().join("game")).unwrap();
        self.most_lacking = None;
    }
}

struct Ending<'a>(&'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// Reads as a game would, from before the download begins. It reads once more when that is over.
fn read_until(is_over: &AtomicBool, reader: &ProvenReader, title: &Title) {
    let (mut buffer, mut was_over) = (vec![0; 100_000], false);
    while !std::mem::replace(&mut was_over, is_over.load(Relaxed)) {
        for offset in [0, 2 * SPAN, 3 * SPAN - 50_000, 20 * SPAN] {
            let length = reader.read_at(offset as u64, &mut buffer).unwrap();
            assert!(buffer[..length] == title.bytes[offset..][..length], "a wrong byte was read");
        }
        thread::sleep(Duration::from_millis(1));
    }
}
