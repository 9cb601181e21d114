//! A console that updates one folder from a studio's titles, and counts what that costs.

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeSet, HashMap};
use std::io::ErrorKind;
use std::ops::Range;

use tidecast_builds::internals::{Change, Disk, Room, Source, Stat, User, preload, update};
use tidecast_builds::{Error, Part, Stage};
use tidecast_console::{Name, Refusal};

use crate::memory_disk::MemoryDisk;
use crate::studio::Studio;
use crate::tree::Tree;

#[derive(Clone, Default)]
pub struct Player<D = MemoryDisk> {
    pub disk: D,
    /// It is killed after this many more changes and syncs.
    pub fuse: Option<usize>,
    pub costs: Costs,
}

#[derive(Clone, Debug, Default)]
pub struct Costs {
    /// The titles that were downloaded whole, with their lengths.
    pub downloads: HashMap<Name, u64>,
    /// The bytes that were fetched as single frames.
    pub fetched: u64,
    /// The paths of the build that were changed.
    pub touched: BTreeSet<String>,
    pub written: usize,
    pub punched: u64,
    /// Changes and syncs.
    pub operations: usize,
}

impl<D: Disk> Player<D> {
    pub fn on(disk: D) -> Self {
        Self { disk, fuse: None, costs: Costs::default() }
    }

    /// Adds to its costs.
    pub fn try_get(&mut self, studio: &Studio, number: usize) -> Result<usize, Error> {
        let shared = RefCell::new(self);
        let mut line = Line { studio, player: Shared(&shared), arriving: None };
        update(&mut Shared(&shared), &mut line, &studio.indexes[number])
    }

    pub fn preload(&mut self, studio: &Studio, number: usize) {
        let shared = RefCell::new(self);
        let mut line = Line { studio, player: Shared(&shared), arriving: None };
        preload(&mut Shared(&shared), &mut line, &studio.indexes[number].preview()).unwrap();
    }

    /// Returns the costs of this update alone.
    #[track_caller]
    pub fn get(&mut self, studio: &Studio, number: usize) -> Costs {
        self.costs = Costs::default();
        self.try_get(studio, number).unwrap();
        std::mem::take(&mut self.costs)
    }

    /// The folder must then have the build and nothing else.
    #[track_caller]
    pub fn get_exactly(&mut self, studio: &Studio, number: usize) -> Costs {
        let costs = self.get(studio, number);
        assert_eq!(self.tree(), studio.trees[number]);
        costs
    }

    pub fn tree(&mut self) -> Tree {
        Tree::read_from(&mut self.disk)
    }

    pub fn damage(&mut self, path: &str, offset: usize) {
        self.disk.change(path, Change::Write(offset as u64, b"damaged!")).unwrap();
    }
}

impl Player {
    pub fn with(studio: &Studio, number: usize) -> Self {
        let mut player = Self::default();
        player.get_exactly(studio, number);
        player
    }
}

impl Costs {
    pub fn downloaded(&self) -> u64 {
        self.downloads.values().sum()
    }
}

struct Shared<'a, 'b, D>(&'a RefCell<&'b mut Player<D>>);

impl<'b, D> Shared<'_, 'b, D> {
    fn if_alive(&self) -> Result<RefMut<'_, &'b mut Player<D>>, Error> {
        let mut player = self.0.borrow_mut();
        if player.fuse == Some(0) {
            let cause = ErrorKind::Interrupted.into();
            return Err(Error::Disk { action: "outlive", path: "a kill".into(), cause });
        }
        player.fuse = player.fuse.map(|left| left - 1);
        player.costs.operations += 1;
        Ok(player)
    }
}

impl<D: Disk> Disk for Shared<'_, '_, D> {
    fn stat(&mut self, path: &str) -> Result<Option<Stat>, Error> {
        self.0.borrow_mut().disk.stat(path)
    }

    fn is_barred(&mut self, path: &str) -> bool {
        self.0.borrow_mut().disk.is_barred(path)
    }

    fn list(&mut self, path: &str) -> Result<Vec<String>, Error> {
        self.0.borrow_mut().disk.list(path)
    }

    fn read(&mut self, path: &str, offset: u64, buffer: &mut [u8]) -> Result<(), Error> {
        self.0.borrow_mut().disk.read(path, offset, buffer)
    }

    fn change(&mut self, path: &str, change: Change) -> Result<(), Error> {
        let mut player = self.if_alive()?;
        let subject = if let Change::MoveTo(to) = change { to } else { path };
        let is_builds = !subject.starts_with(".tidecast");
        player.costs.touched.extend(is_builds.then(|| subject.into()));
        match &change {
            Change::Write(_, bytes) => player.costs.written += bytes.len(),
            Change::Punch(range) if is_builds => player.costs.punched += range.end - range.start,
            _ => {}
        }
        player.disk.change(path, change)
    }

    fn sync(&mut self) -> Result<(), Error> {
        self.if_alive()?.disk.sync()
    }

    fn room(&mut self) -> Result<Room, Error> {
        self.0.borrow_mut().disk.room()
    }

    fn users(&mut self) -> Vec<User> {
        self.0.borrow_mut().disk.users()
    }

    fn record(&mut self) -> Result<Vec<u8>, Error> {
        self.0.borrow_mut().disk.record()
    }

    fn set_record(&mut self, record: &[u8]) -> Result<(), Error> {
        self.if_alive()?.disk.set_record(record)
    }
}

/// A download reaches the disk only when the update waits for all of it, which is the worst case.
struct Line<'a, 'b, D> {
    studio: &'a Studio,
    player: Shared<'a, 'b, D>,
    /// With its path, until it is stored.
    arriving: Option<(&'a [u8], Option<String>)>,
}

impl<'a, D> Line<'a, '_, D> {
    fn title(&self, part: &Part) -> Result<&'a [u8], Error> {
        let withdrawn = tidecast_console::Error::Refused(Refusal::Withdrawn);
        Ok(self.studio.titles.get(&part.name()).ok_or(withdrawn)?)
    }
}

impl<D: Disk> Source for Line<'_, '_, D> {
    fn start(&mut self, part: &Part, path: &str) -> Result<(), Error> {
        self.arriving = Some((self.title(part)?, Some(path.into())));
        self.player.0.borrow_mut().costs.downloads.insert(part.name(), part.length);
        Ok(())
    }

    fn read(&mut self, range: Range<u64>) -> Result<Vec<u8>, Error> {
        Ok(cut(self.arriving.as_ref().unwrap().0, &range))
    }

    fn finish(&mut self) -> Result<(), Error> {
        let (title, path) = self.arriving.as_mut().unwrap();
        let Some(path) = path.take() else { return Ok(()) };
        let disk = &mut self.player.if_alive()?.disk;
        disk.change(&path, Change::Write(0, title)).and_then(|()| disk.sync())
    }

    fn stop(&mut self) {
        self.arriving = None;
    }

    fn fetch(&mut self, part: &Part, ranges: &[Range<u64>]) -> Result<Vec<Vec<u8>>, Error> {
        let (title, frames) =
            (self.title(part)?, ranges.iter().filter(|it| it.start >= part.frames_at));
        self.player.0.borrow_mut().costs.fetched += frames.map(|it| it.end - it.start).sum::<u64>();
        Ok(ranges.iter().map(|range| cut(title, range)).collect())
    }

    fn report(&mut self, _: Stage, done: u64, total: u64) -> Result<(), Error> {
        assert!(done <= total);
        Ok(())
    }
}

fn cut(title: &[u8], range: &Range<u64>) -> Vec<u8> {
    title[range.start as usize..range.end as usize].into()
}
