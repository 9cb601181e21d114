//! The disk as an update may use it. No byte can be written, freed or deleted outside the work folder.

use std::borrow::Cow;
use std::ops::Range;

use super::quick::Glance;
use super::spelling::Spelling;
use crate::disk::{Change, Disk, GoOn, Hashing, Proven, Room, Spare, Stat, ToHash, Traces, User};
use crate::error::Result;
use crate::manifest::{Manifest, WORK};

pub struct Guard<'a> {
    disk: &'a mut dyn Disk,
    pub spelling: Spelling,
}

impl<'a> Guard<'a> {
    pub fn new(disk: &'a mut dyn Disk) -> Self {
        Self { disk, spelling: Spelling::default() }
    }

    /// Finds out afresh how the disk spells those paths of these builds that are in active folders.
    pub fn learn<'b>(
        &mut self,
        glance: &Glance,
        mut builds: impl Iterator<Item = &'b Manifest>,
    ) -> Result<()> {
        self.spelling = Spelling::default();
        builds.try_for_each(|build| self.spelling.learn(self.disk, glance, build))
    }

    /// Renames a file out of the work folder, which any disk can do even if the file can't be read.
    pub fn rename(&mut self, path: &str, to: &Spare) -> Result<()> {
        assert!(is_in_work(path), "{path:?} was not claimed");
        self.disk.change(path, Change::Replace(&self.spelling.of(to.path())))
    }
}

pub fn is_in_work(path: &str) -> bool {
    path.strip_prefix(WORK).is_some_and(|rest| rest.starts_with('/'))
}

impl Disk for Guard<'_> {
    fn stat(&mut self, path: &str) -> Result<Option<Stat>> {
        self.disk.stat(&self.spelling.of(path))
    }

    fn is_barred(&mut self, path: &str) -> bool {
        self.disk.is_barred(&self.spelling.of(path))
    }

    fn shares_blocks(&mut self, path: &str) -> bool {
        self.disk.shares_blocks(&self.spelling.of(path))
    }

    fn list(&mut self, path: &str) -> Result<Vec<String>> {
        self.disk.list(&self.spelling.of(path))
    }

    fn read(&mut self, path: &str, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.disk.read(&self.spelling.of(path), offset, buffer)
    }

    fn will_read(&mut self, path: &str, range: Range<u64>) {
        self.disk.will_read(&self.spelling.of(path), range);
    }

    fn is_cached(&mut self, path: &str, length: u64) -> bool {
        self.disk.is_cached(&self.spelling.of(path), length)
    }

    fn prove(&mut self, path: &str) -> Result<Option<Proven>> {
        self.disk.prove(&self.spelling.of(path))
    }

    fn hash_files(&mut self, mut files: Vec<ToHash>) -> Result<Hashing> {
        for file in &mut files {
            if let Cow::Owned(spelled) = self.spelling.of(&file.path) {
                file.path = spelled;
            }
        }
        self.disk.hash_files(files)
    }

    fn adopt(&mut self, folder: &str) {
        self.disk.adopt(&self.spelling.of(folder));
    }

    fn change(&mut self, path: &str, change: Change) -> Result<()> {
        let spelled = &*self.spelling.of(path);
        let harmed = match change {
            Change::Write(..) | Change::Resize(_) | Change::Punch(_) | Change::Remove => {
                Some(spelled)
            }
            Change::Replace(replaced) => Some(replaced),
            Change::MoveTo(to) => return self.move_to(path, to, &mut || true),
            Change::SetMode(_) | Change::MakeFolder | Change::Link(_) | Change::RemoveIfEmpty => {
                None
            }
        };
        assert!(harmed.is_none_or(is_in_work), "{harmed:?} was not claimed");
        self.disk.change(spelled, change)
    }

    fn write_past_cache(&mut self, path: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        assert!(is_in_work(path), "{path:?} was not claimed");
        self.disk.write_past_cache(path, offset, bytes)
    }

    fn move_to(&mut self, path: &str, to: &str, go_on: GoOn) -> Result<()> {
        let path = &*self.spelling.of(path);
        assert!(is_in_work(path) || is_in_work(to), "{path:?} was not claimed");
        self.disk.move_to(path, &self.spelling.of(to), go_on)
    }

    fn sync(&mut self) -> Result<()> {
        self.disk.sync()
    }

    fn room(&mut self) -> Result<Room> {
        self.disk.room()
    }

    fn is_known_to_punch(&self) -> bool {
        self.disk.is_known_to_punch()
    }

    fn user_of(&mut self, places: &[&str]) -> Option<User> {
        self.disk.user_of(places)
    }

    fn set_label(&mut self, label: &[u8]) {
        self.disk.set_label(label);
    }

    fn traces(&mut self) -> Result<Traces> {
        self.disk.traces()
    }

    fn record(&mut self) -> Result<Vec<u8>> {
        self.disk.record()
    }

    fn set_record(&mut self, record: &[u8]) -> Result<()> {
        self.disk.set_record(record)
    }
}
