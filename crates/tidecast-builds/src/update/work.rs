//! An update's own files, which are inside the folder so that they are on its disk.
//!
//! `.tidecast/journal` exists while the folder is between two builds. `.tidecast/BUILD/` has the
//! downloads for one build, and its *staged* files. Each of those is named by its number in the
//! manifest, and has new pieces at their true offsets, with holes between.

use crate::disk::{Change, Disk, Stat, remove_all};
use crate::error::{Error, Result};
use crate::index::Part;
use crate::manifest::{BuildId, Entry, WORK, join};

pub const JOURNAL: &str = ".tidecast/journal";
const PRELOAD_MARK: &str = "preload";
const ID_DIGITS: usize = 16;

/// The place of the files for one build.
#[derive(Clone)]
pub struct Work(String);

impl Work {
    pub fn of(build: BuildId) -> Self {
        Self(format!("{WORK}/{build:.ID_DIGITS$}"))
    }

    pub fn staged(&self, file: Entry) -> String {
        format!("{}/{}", self.0, file.number)
    }

    /// A folder in which to find out what the disk can hold.
    pub fn trials(&self) -> String {
        join(&self.0, "trials")
    }

    pub fn download(&self, part: &Part) -> String {
        format!("{}/title-{:.ID_DIGITS$}", self.0, part.object.to_string())
    }

    /// Whether an earlier run has left any of that download.
    pub fn has_started(&self, disk: &mut dyn Disk, part: &Part) -> Result<bool> {
        let path = self.download(part);
        Ok(disk.list(&self.0)?.iter().any(|name| join(&self.0, name).starts_with(&path)))
    }

    pub fn staged_numbers(&self, disk: &mut dyn Disk) -> Result<Vec<usize>> {
        Ok(disk.list(&self.0)?.iter().filter_map(|name| name.parse().ok()).collect())
    }

    pub fn make(&self, disk: &mut dyn Disk) -> Result<()> {
        [WORK, &self.0].into_iter().try_for_each(|path| match disk.stat(path)? {
            Some(Stat::Folder(_)) => Ok(()),
            Some(_) => Err(Error::InTheWay(path.into())),
            None => disk.change(path, Change::MakeFolder),
        })
    }

    /// Makes it, and marks it to outlast updates to other builds. A folder keeps one preload.
    pub fn make_for_preload(&self, disk: &mut dyn Disk) -> Result<()> {
        self.make(disk)?;
        self.remove_others_of_kind(disk, true)?;
        disk.change(&join(&self.0, PRELOAD_MARK), Change::Resize(0))
    }

    pub fn is_preload(&self, disk: &mut dyn Disk) -> Result<bool> {
        Ok(disk.stat(&join(&self.0, PRELOAD_MARK))?.is_some())
    }

    /// Deletes what updates to other builds have left.
    pub fn remove_others(&self, disk: &mut dyn Disk) -> Result<()> {
        self.remove_others_of_kind(disk, false)
    }

    fn remove_others_of_kind(&self, disk: &mut dyn Disk, is_preload: bool) -> Result<()> {
        for name in disk.list(WORK)?.into_iter().filter(|name| name.len() == ID_DIGITS) {
            let other = Self(join(WORK, &name));
            if other.0 != self.0 && other.is_preload(disk)? == is_preload {
                remove_all(disk, &other.0)?;
            }
        }
        Ok(())
    }

    pub fn remove(&self, disk: &mut dyn Disk) -> Result<()> {
        if !matches!(disk.stat(WORK)?, Some(Stat::Folder(_))) {
            return Ok(());
        }
        remove_all(disk, JOURNAL)?;
        remove_all(disk, &self.0)?;
        disk.change(WORK, Change::RemoveIfEmpty)
    }
}
