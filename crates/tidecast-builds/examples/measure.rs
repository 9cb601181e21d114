//! Measures making and applying a patch, with no fleet between.
//!
//!     measure make OLD NEW SHELF    writes the titles of the folder NEW, and the manifest of OLD, to SHELF
//!     measure apply SHELF FOLDER    updates FOLDER, which is OLD or a copy of it, or installs into a new one
//!
//! `make` keeps only the head of the full title unless `KEEP_FULL` is set, which a first install needs.

use std::error::Error;
use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use rustix::time::{ClockId, clock_gettime};
use tidecast_builds::internals::{Folder, Request, Source, Unpacker, update};
use tidecast_builds::{Build, Index, OutwardLinks, Part, Release, Replaced, Report, Stage};

const SPAN_BYTES: u64 = 1 << 20;

type Outcome<T = ()> = Result<T, Box<dyn Error>>;
type Answer<T = ()> = Result<T, tidecast_builds::Error>;

const QUIET: Report = &|_, _, _| {};

fn main() -> Outcome {
    match &Vec::from_iter(std::env::args().skip(1))[..] {
        [verb, old, new, shelf] if verb == "make" => {
            make(old.as_ref(), new.as_ref(), shelf.as_ref())
        }
        [verb, shelf, folder] if verb == "apply" => apply(shelf.as_ref(), folder.as_ref()),
        _ => Err("usage: measure make OLD NEW SHELF, or measure apply SHELF FOLDER".into()),
    }
}

fn make(old: &Path, new: &Path, shelf: &Path) -> Outcome {
    fs::create_dir_all(shelf)?;
    let scan = |path| Build::scan(path, OutwardLinks::Omit, QUIET);
    let (old, new) = (scan(old)?, scan(new)?);
    let shelve = |(part, path): &(Part, PathBuf), is_whole: bool| {
        File::options().write(true).open(path)?.set_len(if is_whole {
            part.length
        } else {
            part.frames_at
        })?;
        fs::rename(path, shelf.join(part.object.to_string()))
    };
    let earlier = Release::new((&"old".parse()?, &"game".parse()?), &old, shelf, QUIET)?;
    shelve(&earlier.parts()[0], false)?;

    let timer = Timer::start(new.size());
    let mut release = Release::new((&"new".parse()?, &"game".parse()?), &new, shelf, QUIET)?;
    timer.print(&format!("full title of {:.2} MB", mb(release.index().full.length)));
    shelve(&release.parts()[0], std::env::var_os("KEEP_FULL").is_some())?;

    let timer = Timer::start(new.size());
    let length = release.patch_from(&old)?.ok_or("a patch would save nothing")?;
    timer.print(&format!("patch of {:.2} MB", mb(length)));
    shelve(&release.parts()[1], true)?;
    release.declare_version_of(old.id(), None);
    release.follow(&earlier.index());
    Ok(fs::write(shelf.join("index"), release.index().encode())?)
}

fn apply(shelf: &Path, folder: &Path) -> Outcome {
    let (index, mut disk) =
        (Index::decode(&fs::read(shelf.join("index"))?)?, Folder::lock(folder)?);
    let (timer, free) = (Timer::start(index.size), free_bytes(folder));
    let mut source =
        Shelf { shelf, folder, arriving: None, least_free: free, sampled: Instant::now() };
    let patches = update(&mut disk, &mut source, &index, Request::default())?.patches;
    let (peak, growth) = (mb(free - source.least_free), mb(free) - mb(free_bytes(folder)));
    timer.print(&format!("{patches} patch applied in {peak:.1} MB of disk ({growth:.1} for good)"));
    Ok(())
}

struct Shelf<'a> {
    shelf: &'a Path,
    folder: &'a Path,
    arriving: Option<File>,
    /// It is true only of a file system that nothing else writes to.
    least_free: u64,
    sampled: Instant,
}

impl Source for Shelf<'_> {
    fn start(&mut self, part: &Part, path: &str) -> Answer {
        fs::copy(self.shelf.join(part.object.to_string()), self.folder.join(path)).unwrap();
        self.arriving = File::open(self.folder.join(path)).ok();
        Ok(())
    }

    fn unpack(&mut self, unpacker: Arc<Unpacker>) -> Answer {
        let title = File::open(self.shelf.join(unpacker.part().object.to_string())).unwrap();
        let disk = &mut Folder::open(self.folder)?;
        for lacking in unpacker.lacking() {
            for start in lacking.clone().step_by(SPAN_BYTES as usize) {
                let span = start..lacking.end.min(start + SPAN_BYTES);
                unpacker.take(disk, start, &read(&title, &span), &mut || Ok(()))?;
            }
        }
        Ok(())
    }

    fn read(&mut self, range: Range<u64>) -> Answer<Vec<u8>> {
        Ok(read(self.arriving.as_ref().unwrap(), &range))
    }

    fn finish(&mut self) -> Answer {
        self.arriving.iter().for_each(|file| file.sync_all().unwrap());
        Ok(())
    }

    fn stop(&mut self) {
        self.arriving = None;
    }

    fn fetch(&mut self, part: &Part, ranges: &[Range<u64>]) -> Answer<Vec<Vec<u8>>> {
        let file = File::open(self.shelf.join(part.object.to_string())).unwrap();
        Ok(ranges.iter().map(|range| read(&file, range)).collect())
    }

    fn tell(&mut self, _: Replaced) {}

    fn look_up(&mut self, _: &tidecast_wire::ids::Name) -> Answer<Index> {
        unreachable!("the folder has no preload")
    }

    fn lineage(
        &mut self,
        _: &tidecast_wire::ids::Name,
    ) -> Answer<Option<tidecast_wire::product::Lineage>> {
        Ok(None)
    }

    fn has_title(&mut self, _: &Part) -> Answer<bool> {
        unreachable!("it asks for no branch")
    }

    fn report(&mut self, _: Stage, _: u64, _: u64) -> Answer {
        if self.sampled.elapsed().as_millis() > 0 {
            self.least_free = self.least_free.min(free_bytes(self.folder));
            self.sampled = Instant::now();
        }
        Ok(())
    }
}

struct Timer {
    bytes: u64,
    wall: Instant,
    cpu: f64,
}

impl Timer {
    fn start(bytes: u64) -> Self {
        Self { bytes, wall: Instant::now(), cpu: cpu_seconds() }
    }

    fn print(self, what: &str) {
        let status = fs::read_to_string("/proc/self/status").unwrap();
        let peak = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).unwrap();
        let cpu = cpu_seconds() - self.cpu;
        println!(
            "{what}: {:.1?}, {cpu:.1} CPU s, {:.1} CPU s/GB, at most {} MiB so far",
            self.wall.elapsed(),
            cpu * 1e9 / self.bytes as f64,
            peak.parse::<u64>().unwrap() >> 10,
        );
    }
}

fn read(file: &File, range: &Range<u64>) -> Vec<u8> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start).expect("the shelf has these bytes");
    bytes
}

fn cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn free_bytes(folder: &Path) -> u64 {
    rustix::fs::statvfs(folder).map(|disk| disk.f_bavail * disk.f_frsize).unwrap()
}

fn mb(bytes: u64) -> f64 {
    bytes as f64 / 1e6
}
