//! A console that updates one folder from a studio's titles, and counts what that costs.

use std::cell::{RefCell, RefMut};
use std::collections::{BTreeSet, HashMap, HashSet};
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tidecast_builds::internals::{
    Change, Disk, Hashing, Proven, Request, Room, Source, Stat, ToHash, Traces, Unpacker, User,
    inquire, preload, update,
};
use tidecast_builds::{Error, Index, Part, Plan, Replaced, Stage};
use tidecast_console::{Name, Refusal};
use tidecast_wire::product::Lineage;

use crate::arrival::Arrival;
use crate::memory_disk::MemoryDisk;
use crate::studio::Studio;
use crate::tree::Tree;

pub const JOURNAL: &str = ".tidecast/journal";
pub const RECORD: &str = ".tidecast/installed";

#[derive(Clone, Default)]
pub struct Player<D = MemoryDisk> {
    pub disk: D,
    /// It is killed after this many more changes and syncs.
    pub fuse: Option<usize>,
    pub request: Request,
    pub arrival: Arrival,
    /// The spans that an unpacker has taken and saved, by their titles and offsets.
    pub saved: HashSet<(Name, u64)>,
    pub costs: Costs,
}

#[derive(Clone, Debug, Default)]
pub struct Costs {
    /// The titles that were downloaded whole, with their lengths.
    pub downloads: HashMap<Name, u64>,
    /// The bytes that were fetched as single frames.
    pub fetched: u64,
    /// The bytes that were given to an unpacker.
    pub unpacked: u64,
    /// Those that had been written when the first of those came.
    pub written_ahead: usize,
    /// How many spans an unpacker lacked, though one had saved them.
    pub lost_after_saving: u64,
    /// The paths of the build that were changed.
    pub touched: BTreeSet<String>,
    pub written: usize,
    pub punched: u64,
    /// Changes and syncs.
    pub operations: usize,
    pub replaced: Vec<Replaced>,
    pub is_verified: bool,
    pub left: Vec<String>,
    /// The bytes that were hashed from the disk itself.
    pub proven: Arc<AtomicUsize>,
}

/// What others do to the disk just before each of an update's changes and syncs.
pub type Meddler<'m, D> = &'m mut dyn FnMut(&mut D);

impl<D: Disk> Player<D> {
    pub fn on(disk: D) -> Self {
        let (fuse, request, arrival, saved, costs) = Default::default();
        Self { disk, fuse, request, arrival, saved, costs }
    }

    /// Adds to its costs.
    pub fn try_get(&mut self, studio: &Studio, number: usize) -> Result<usize, Error> {
        self.try_get_while(studio, number, &mut |_| {})
    }

    pub fn try_get_while(
        &mut self,
        studio: &Studio,
        number: usize,
        meddler: Meddler<D>,
    ) -> Result<usize, Error> {
        let (index, request) = (&studio.indexes[number], self.request.clone());
        let outcome = self.run(studio, meddler, |disk, line| update(disk, line, index, request))?;
        (self.costs.is_verified, self.costs.left) = (outcome.is_verified, outcome.left);
        Ok(outcome.patches)
    }

    /// It must change nothing, and download no title.
    pub fn try_plan(&mut self, studio: &Studio, number: usize) -> Result<Plan, Error> {
        let (index, request, before) = (&studio.indexes[number], self.request.clone(), self.tree());
        self.costs = Costs::default();
        let plan = self.run(studio, &mut |_| {}, |disk, line| inquire(disk, line, index, request));
        assert_eq!((self.costs.operations, self.costs.downloaded(), self.costs.fetched), (0, 0, 0));
        assert_eq!(self.tree(), before);
        plan
    }

    pub fn preload(&mut self, studio: &Studio, number: usize) {
        self.try_preload(studio, number).unwrap();
    }

    pub fn try_preload(&mut self, studio: &Studio, number: usize) -> Result<(), Error> {
        let (preview, request) = (studio.indexes[number].preview(), self.request.clone());
        self.run(studio, &mut |_| {}, |disk, line| preload(disk, line, &preview, request))
    }

    fn run<T>(
        &mut self,
        studio: &Studio,
        meddler: Meddler<D>,
        work: impl FnOnce(&mut dyn Disk, &mut dyn Source) -> T,
    ) -> T {
        let (player, meddler) = (RefCell::new(self), RefCell::new(meddler));
        let meddle = |disk: &mut D| meddler.borrow_mut()(disk);
        let mut line =
            Line { studio, player: Shared(&player, &meddle), arriving: None, unpacker: None };
        work(&mut Shared(&player, &meddle), &mut line)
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

    /// The folder must then have the build, and what `path` has now under another name.
    #[track_caller]
    pub fn get_and_keep(&mut self, studio: &Studio, number: usize, path: &str) -> Costs {
        let (own, kept_as) = (self.tree().0[path].clone(), format!("{path}.yours-1"));
        let costs = self.get(studio, number);
        assert_eq!(self.tree(), studio.trees[number].clone().with(&kept_as, own));
        let told = Replaced { path: path.into(), kept_as: Some(kept_as), pieces: None };
        assert_eq!(costs.replaced, [told]);
        costs
    }

    /// The folder must then have the build, and one file with pieces of `path`.
    #[track_caller]
    pub fn get_and_keep_pieces(&mut self, studio: &Studio, number: usize, path: &str) -> Costs {
        let (costs, pieces) = (self.get(studio, number), format!("{path}.yours-1.pieces"));
        let mut found = self.tree();
        assert!(found.0.remove(&pieces).is_some(), "no pieces are kept: {found:?}");
        assert_eq!(found, studio.trees[number]);
        let told = Replaced { path: path.into(), kept_as: None, pieces: Some(pieces) };
        assert_eq!(costs.replaced, [told]);
        costs
    }

    pub fn has_journal(&mut self) -> bool {
        self.disk.stat(JOURNAL).unwrap().is_some()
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

struct Shared<'a, 'b, D>(&'a RefCell<&'b mut Player<D>>, &'a dyn Fn(&mut D));

impl<'b, D> Shared<'_, 'b, D> {
    fn if_alive(&self) -> Result<RefMut<'_, &'b mut Player<D>>, Error> {
        let mut player = self.0.borrow_mut();
        if player.fuse == Some(0) {
            let cause = ErrorKind::Interrupted.into();
            return Err(Error::Disk { action: "outlive", path: "a kill".into(), cause });
        }
        player.fuse = player.fuse.map(|left| left - 1);
        player.costs.operations += 1;
        self.1(&mut player.disk);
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

    fn shares_blocks(&mut self, path: &str) -> bool {
        self.0.borrow_mut().disk.shares_blocks(path)
    }

    fn prove(&mut self, path: &str) -> Result<Option<Proven>, Error> {
        let mut player = self.0.borrow_mut();
        let count = player.costs.proven.clone();
        Ok(player.disk.prove(path)?.map(|mut read| -> Proven {
            Box::new(move |offset, buffer| {
                count.fetch_add(buffer.len(), Relaxed);
                read(offset, buffer)
            })
        }))
    }

    fn hash_files(&mut self, files: Vec<ToHash>) -> Result<Hashing, Error> {
        let mut player = self.0.borrow_mut();
        let count = player.costs.proven.clone();
        Ok(Box::new(player.disk.hash_files(files)?.inspect(move |step| {
            count.fetch_add(step.as_ref().map_or(0, |it| it.bytes as usize), Relaxed);
        })))
    }

    fn write_past_cache(&mut self, path: &str, offset: u64, bytes: &[u8]) -> Result<(), Error> {
        assert!(
            [offset as usize, bytes.as_ptr().addr(), bytes.len()].iter().all(|it| it % 4096 == 0)
        );
        let mut player = self.if_alive()?;
        player.costs.written += bytes.len();
        player.disk.write_past_cache(path, offset, bytes)
    }

    fn adopt(&mut self, folder: &str) {
        self.0.borrow_mut().disk.adopt(folder);
    }

    fn list(&mut self, path: &str) -> Result<Vec<String>, Error> {
        self.0.borrow_mut().disk.list(path)
    }

    fn read(&mut self, path: &str, offset: u64, buffer: &mut [u8]) -> Result<(), Error> {
        self.0.borrow_mut().disk.read(path, offset, buffer)
    }

    fn change(&mut self, path: &str, change: Change) -> Result<(), Error> {
        let mut player = self.if_alive()?;
        let to = if let Change::MoveTo(to) = change { to } else { path };
        let builds = [path, to].into_iter().filter(|path| !path.contains(".tidecast"));
        player.costs.touched.extend(builds.map(String::from));
        match &change {
            Change::Write(_, bytes) => player.costs.written += bytes.len(),
            Change::Punch(range) if path.starts_with(".tidecast/taken/") => {
                player.costs.punched += range.end - range.start
            }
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

    fn is_known_to_punch(&self) -> bool {
        self.0.borrow().disk.is_known_to_punch()
    }

    fn user_of(&mut self, files: &[&str]) -> Option<User> {
        self.0.borrow_mut().disk.user_of(files)
    }

    fn set_label(&mut self, label: &[u8]) {
        self.0.borrow_mut().disk.set_label(label);
    }

    fn traces(&mut self) -> Result<Traces, Error> {
        self.0.borrow_mut().disk.traces()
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
    unpacker: Option<Arc<Unpacker>>,
}

impl<'a, D> Line<'a, '_, D> {
    fn title(&self, part: &Part) -> Result<&'a [u8], Error> {
        let withdrawn = tidecast_console::Error::Refused(Refusal::Withdrawn);
        Ok(self.studio.titles.get(&part.name()).ok_or(withdrawn)?)
    }
}

impl<D: Disk> Line<'_, '_, D> {
    /// Gives an unpacker the generations of which it lacks anything, and has it save each.
    fn deliver(&mut self, unpacker: &Unpacker) -> Result<(), Error> {
        let (title, name) = (self.title(unpacker.part())?, unpacker.part().name());
        let (arrival, lacking) = (self.player.0.borrow().arrival, unpacker.lacking());
        let is_lacking =
            |span: &Range<u64>| lacking.iter().any(|it| it.start < span.end && span.start < it.end);
        for mut spans in arrival.generations(title.len() as u64) {
            spans.retain(is_lacking);
            for span in &spans {
                let mut player = self.player.0.borrow_mut();
                if player.costs.unpacked == 0 {
                    player.costs.written_ahead = player.costs.written;
                }
                player.costs.unpacked += span.end - span.start;
                player.costs.lost_after_saving +=
                    u64::from(player.saved.contains(&(name.clone(), span.start)));
                drop(player);
                unpacker.take(&mut self.player, span.start, &cut(title, span), &mut || Ok(()))?;
            }
            unpacker.save(&mut self.player)?;
            self.player
                .0
                .borrow_mut()
                .saved
                .extend(spans.iter().map(|it| (name.clone(), it.start)));
        }
        assert_eq!(unpacker.lacking(), []);
        Ok(())
    }
}

impl<D: Disk> Source for Line<'_, '_, D> {
    fn start(&mut self, part: &Part, path: &str) -> Result<(), Error> {
        self.arriving = Some((self.title(part)?, Some(path.into())));
        self.player.0.borrow_mut().costs.downloads.insert(part.name(), part.length);
        Ok(())
    }

    fn unpack(&mut self, unpacker: Arc<Unpacker>) -> Result<(), Error> {
        let part = unpacker.part();
        self.title(part)?;
        self.player.0.borrow_mut().costs.downloads.insert(part.name(), part.length);
        self.unpacker = Some(unpacker);
        Ok(())
    }

    fn read(&mut self, range: Range<u64>) -> Result<Vec<u8>, Error> {
        Ok(cut(self.arriving.as_ref().unwrap().0, &range))
    }

    fn finish(&mut self) -> Result<(), Error> {
        if let Some(unpacker) = self.unpacker.take() {
            return self.deliver(&unpacker);
        }
        let (title, path) = self.arriving.as_mut().unwrap();
        let Some(path) = path.take() else { return Ok(()) };
        let disk = &mut self.player.if_alive()?.disk;
        disk.change(&path, Change::Write(0, title)).and_then(|()| disk.sync())
    }

    fn stop(&mut self) {
        (self.arriving, self.unpacker) = (None, None);
    }

    fn fetch(&mut self, part: &Part, ranges: &[Range<u64>]) -> Result<Vec<Vec<u8>>, Error> {
        let (title, frames) =
            (self.title(part)?, ranges.iter().filter(|it| it.start >= part.frames_at));
        self.player.0.borrow_mut().costs.fetched += frames.map(|it| it.end - it.start).sum::<u64>();
        if ranges.first() == Some(&(0..part.length)) {
            self.player.0.borrow_mut().costs.downloads.insert(part.name(), part.length);
        }
        Ok(ranges.iter().map(|range| cut(title, range)).collect())
    }

    fn look_up(&mut self, name: &Name) -> Result<Index, Error> {
        let answer = self.studio.answers.get(name).copied().unwrap_or(Err(Refusal::NotReleased));
        Ok(self.studio.indexes[answer.map_err(tidecast_console::Error::Refused)?].clone())
    }

    fn lineage(&mut self, installed: &Name) -> Result<Option<Lineage>, Error> {
        let replaces_installed = self.studio.versions.get(installed.whole()).copied();
        let by_hash =
            self.studio.indexes.iter().find(|it| it.build.to_string() == installed.as_str());
        let build = by_hash.map_or(installed.whole(), |it| it.full.owner.as_str());
        let installed_product = self.studio.given.get(build).and_then(|it| it.parse().ok());
        let lineage = Lineage { replaces_installed, installed_product, product: None };
        Ok((!self.studio.has_old_edges).then_some(lineage))
    }

    fn has_title(&mut self, part: &Part) -> Result<bool, Error> {
        Ok(self.title(part).is_ok())
    }

    fn report(&mut self, _: Stage, done: u64, total: u64) -> Result<(), Error> {
        assert!(done <= total);
        Ok(())
    }

    fn tell(&mut self, replaced: Replaced) {
        self.player.0.borrow_mut().costs.replaced.push(replaced);
    }
}

fn cut(title: &[u8], range: &Range<u64>) -> Vec<u8> {
    title[range.start as usize..range.end as usize].into()
}
