//! An update's own files, which are inside the folder so that they are on its disk.
//!
//! `.tidecast/installed` is the record, which stays. `.tidecast/journal` exists while the folder is between two builds, and `.tidecast/taken/` then has
//! the old files that were claimed. `.tidecast/BUILD/` has the downloads that lead to one build, and its
//! *staged* files. Each of those is named by its number in the manifest, and has new pieces at their
//! true offsets, with holes between. Each build on the way has a folder of staged files in there.

use tidecast_wire::ids::Name;

use crate::disk::{Change, Disk, Stat, remove_all};
use crate::error::{Error, Result};
use crate::index::{Index, Part};
use crate::manifest::{BuildId, Entry, WORK, folded, join};

pub const JOURNAL: &str = ".tidecast/journal";
pub const DRAFT: &str = ".tidecast/journal.new";
pub const TAKEN: &str = ".tidecast/taken";
/// Whoever may start the game must be able to see the journal.
const ANYONE_MAY_LOOK: u16 = 0o055;
const PRELOAD_MARK: &str = "preload";
const UPDATE_MARK: &str = "update";
const UNPACKING: &str = "unpacking-";
const ID_DIGITS: usize = 16;

/// The place of the files for one build.
#[derive(Clone, PartialEq)]
pub struct Work(String);

impl Work {
    pub fn of(build: BuildId) -> Self {
        Self(format!("{WORK}/{build:.ID_DIGITS$}"))
    }

    /// The place of the staged files of a build on the way to this one.
    pub fn by_way_of(&self, build: BuildId) -> Self {
        Self(format!("{}/via-{build:.ID_DIGITS$}", self.0))
    }

    pub fn path(&self) -> &str {
        &self.0
    }

    /// Exists once all of a build on the way is staged. Its pieces may be freed from then on.
    pub fn passed_mark(&self) -> String {
        join(&self.0, "passed")
    }

    /// A frame of the full title that was fetched alone.
    pub fn frame(&self, offset: u64) -> String {
        format!("{}/frame-{offset}", self.0)
    }

    pub fn trial_file(&self) -> String {
        join(&self.0, "trial")
    }

    pub fn staged(&self, file: Entry) -> String {
        format!("{}/{}", self.0, file.number)
    }

    /// A staged file that had an unreadable piece at this offset.
    pub fn worn(&self, file: Entry, offset: u64) -> String {
        format!("{}/worn-{}-{offset}", self.0, file.number)
    }

    /// A folder in which to find out what the disk can hold.
    pub fn trials(&self) -> String {
        join(&self.0, "trials")
    }

    pub fn download(&self, part: &Part) -> String {
        format!("{}/title-{:.ID_DIGITS$}", self.0, part.object.to_string())
    }

    /// Whether a title is stored, or an earlier run has begun to store it.
    pub fn stores(&self, disk: &mut dyn Disk, part: &Part) -> Result<bool> {
        let whole = self.download(part);
        Ok(disk.stat(&whole)?.is_some() || disk.stat(&format!("{whole}.partial"))?.is_some())
    }

    /// The coded rows of a title that is unpacked as it arrives.
    pub fn rows(&self, part: &Part) -> String {
        format!("{}.{UNPACKING}rows", self.download(part))
    }

    /// What has arrived of one of that title's frames, until the rest has.
    pub fn fragments(&self, part: &Part, frame_start: u64) -> String {
        format!("{}.{UNPACKING}{frame_start}", self.download(part))
    }

    /// Those rows and fragments, with the room that each file takes.
    pub fn unpacking(&self, disk: &mut dyn Disk, part: &Part) -> Result<Vec<(String, u64)>> {
        let (start, mut files) =
            (format!("{}.{UNPACKING}", self.download(part)), self.downloads(disk)?);
        files.retain(|(path, _)| path.starts_with(&start));
        Ok(files)
    }

    pub fn remove_unpacking(&self, disk: &mut dyn Disk, part: &Part) -> Result<()> {
        self.unpacking(disk, part)?.iter().try_for_each(|(path, _)| remove_all(disk, path))
    }

    /// The files of whole and partial downloads and of single frames, with the room that each takes.
    pub fn downloads(&self, disk: &mut dyn Disk) -> Result<Vec<(String, u64)>> {
        self.files(disk, |name| name.starts_with("title-") || name.starts_with("frame-"))
    }

    /// The same of the target's staged files.
    pub fn staged_files(&self, disk: &mut dyn Disk) -> Result<Vec<(String, u64)>> {
        self.files(disk, |name| name.parse::<usize>().is_ok())
    }

    fn files(&self, disk: &mut dyn Disk, counts: fn(&str) -> bool) -> Result<Vec<(String, u64)>> {
        let (mut names, mut found) = (disk.list(&self.0)?, Vec::new());
        names.retain(|name| counts(name));
        for path in names.iter().map(|name| join(&self.0, name)) {
            if let Some(Stat::File(file)) = disk.stat(&path)? {
                found.push((path, file.allocated));
            }
        }
        Ok(found)
    }

    /// About how many bytes of a title are not among those [downloads](Self::downloads).
    pub fn lacking(&self, downloads: &[(String, u64)], part: &Part) -> u64 {
        let own = self.download(part);
        let stored = downloads.iter().filter(|(path, _)| path.starts_with(&own)).map(|it| it.1);
        part.length.saturating_sub(stored.sum())
    }

    pub fn staged_numbers(&self, disk: &mut dyn Disk) -> Result<Vec<usize>> {
        Ok(disk.list(&self.0)?.iter().filter_map(|name| name.parse().ok()).collect())
    }

    pub fn make(&self, disk: &mut dyn Disk) -> Result<()> {
        make_folder(disk, WORK)?;
        if let Some(Stat::Folder(mode)) = disk.stat(WORK)?
            && mode & ANYONE_MAY_LOOK != ANYONE_MAY_LOOK
        {
            let _some_disks_have_no_modes =
                disk.change(WORK, Change::SetMode(mode | ANYONE_MAY_LOOK));
        }
        make_folder(disk, &self.0)
    }

    /// Makes it, and marks it to outlast updates to other builds. A folder keeps one preload, besides
    /// that of `target` while a journal needs it.
    pub fn make_for_preload(
        &self,
        disk: &mut dyn Disk,
        preview: &Index,
        target: BuildId,
    ) -> Result<()> {
        self.make(disk)?;
        let needed = disk.stat(JOURNAL)?.map(|_| Self::of(target));
        for other in self.others(disk, true)?.iter().filter(|it| Some(*it) != needed.as_ref()) {
            remove_all(disk, &other.0)?;
        }
        self.write_mark(disk, PRELOAD_MARK, preview)
    }

    /// Makes it, and notes whose it is, so that a later check can ask whether that build was withdrawn.
    pub fn make_for_update(&self, disk: &mut dyn Disk, index: &Index) -> Result<()> {
        self.make(disk).and_then(|()| self.write_mark(disk, UPDATE_MARK, index))
    }

    /// The preloads of builds that came before this serial, with their names. Those of 0.5 say neither.
    pub fn preloads_before(&self, disk: &mut dyn Disk, serial: u64) -> Vec<(Self, Name)> {
        let others = self.others(disk, true).unwrap_or_default();
        Vec::from_iter(others.into_iter().filter_map(|other| {
            let (own, name) = other.read_mark(disk, PRELOAD_MARK)?;
            (own < serial).then_some((other, name))
        }))
    }

    /// The unfinished updates to other builds, with those builds' names. Those of 0.6 have none.
    pub fn other_updates(&self, disk: &mut dyn Disk) -> Vec<(Self, Name)> {
        let others = self.others(disk, false).unwrap_or_default();
        let named = |other: Self| other.read_mark(disk, UPDATE_MARK).map(|(_, name)| (other, name));
        others.into_iter().filter_map(named).collect()
    }

    fn write_mark(&self, disk: &mut dyn Disk, kind: &str, index: &Index) -> Result<()> {
        // To write over a mark would first read its sector, which may be bad.
        if self.read_mark(disk, kind).is_none() {
            remove_all(disk, &join(&self.0, kind))?;
        }
        let mark = minicbor::to_vec((index.serial, &index.full.owner));
        disk.change(&join(&self.0, kind), Change::Write(0, &mark.expect("a vector takes anything")))
    }

    /// Its build's serial and name.
    fn read_mark(&self, disk: &mut dyn Disk, kind: &str) -> Option<(u64, Name)> {
        let mut mark = [0; 2 * Name::MAX_BYTES];
        let _it_is_shorter = disk.read(&join(&self.0, kind), 0, &mut mark);
        minicbor::decode(&mark).ok()
    }

    pub fn is_preload(&self, disk: &mut dyn Disk) -> Result<bool> {
        Ok(disk.stat(&join(&self.0, PRELOAD_MARK))?.is_some())
    }

    /// Deletes what updates to other builds have left.
    pub fn remove_others(&self, disk: &mut dyn Disk) -> Result<()> {
        self.others(disk, false)?.iter().try_for_each(|other| remove_all(disk, &other.0))
    }

    fn others(&self, disk: &mut dyn Disk, are_preloads: bool) -> Result<Vec<Self>> {
        let mut others = Vec::new();
        for name in disk.list(WORK)?.into_iter().filter(|name| is_of_a_build(name)) {
            let other = Self(join(WORK, &name));
            if other != *self && other.is_preload(disk)? == are_preloads {
                others.push(other);
            }
        }
        Ok(others)
    }

    /// There must be no journal.
    pub fn remove(&self, disk: &mut dyn Disk) -> Result<()> {
        if !matches!(disk.stat(WORK)?, Some(Stat::Folder(_))) {
            return Ok(());
        }
        [TAKEN, DRAFT, &self.0].into_iter().try_for_each(|path| remove_all(disk, path))?;
        // It usually has the record, and a check may have no right even to try.
        if disk.list(WORK)?.is_empty() { disk.change(WORK, Change::RemoveIfEmpty) } else { Ok(()) }
    }
}

fn is_of_a_build(name: &str) -> bool {
    name.len() == ID_DIGITS && name.bytes().all(|digit| digit.is_ascii_hexdigit())
}

/// Where the file with this path goes once it is claimed, however it is spelled.
pub fn slot(path: &str) -> String {
    format!("{TAKEN}/{:032x}", u128::from_be_bytes(folded(path)))
}

pub fn make_folder(disk: &mut dyn Disk, path: &str) -> Result<()> {
    match disk.stat(path)? {
        Some(Stat::Folder(_)) => Ok(()),
        Some(_) => Err(Error::InTheWay(path.into())),
        None => disk.change(path, Change::MakeFolder),
    }
}
