//! How the frames of a title that is stored come to be on the disk.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use super::needs::{Needs, pieces_of, wrong_bytes};
use super::room::check_download_fits;
use super::site::Site;
use super::source::{Labour, Stage, fetch_one};
use super::work::Work;
use crate::compression::compress;
use crate::disk::{Change, Disk, Stat, remove_all};
use crate::error::Result;
use crate::index::Part;
use crate::manifest::Manifest;
use crate::pack::{Buffers, Copy, Extent, Frame, Recipe, Table};

/// How many bytes of single frames are fetched into memory at once.
const FETCH_BYTES: u64 = 32 << 20;

/// A patch or a full title, as far as the work folder has it.
pub struct Title {
    pub part: Part,
    pub table: Arc<Table>,
    work: Work,
    /// The starts of the frames that have files of their own. The others are in the download.
    single: HashSet<u64>,
    /// Every frame, if the title only [copies](Self::of_copies).
    empty_frame: Option<Vec<u8>>,
}

impl Title {
    pub fn new(part: Part, table: Table, work: &Work) -> Self {
        Self {
            part,
            table: table.into(),
            work: work.clone(),
            single: HashSet::new(),
            empty_frame: None,
        }
    }

    /// A patch beside this one that needs no download. It copies each piece from an offset in `base`.
    pub fn of_copies(
        &self,
        (base, build): (&Manifest, &Manifest),
        pieces: impl Iterator<Item = (usize, u64)>,
    ) -> Result<Self> {
        let (frame, mut recipes, mut length) = (compress(&[], &[], 1), Vec::new(), 0);
        for (piece, offset) in pieces {
            let from = Extent::new(offset, build.piece(piece).len);
            let recipe = Recipe {
                pieces: Vec::from_iter(Some(piece as u32..piece as u32 + 1)),
                copies: vec![Copy { after_literals: 0, from }],
                context: Vec::new(),
                packed_len: frame.len() as u32,
            };
            recipe.append_to(&mut recipes);
            length += frame.len() as u64;
        }
        let table = Table::decode(&compress(&recipes, &[], 1), 0..length, base.size(), build)?;
        Ok(Self { empty_frame: Some(frame), ..Self::new(self.part.clone(), table, &self.work) })
    }

    /// The full title of `build`, of which only the table is fetched.
    pub fn full(site: &mut Site, full: &Part, build: &Manifest, work: &Work) -> Result<Self> {
        let table = fetch_one(site.source, full, full.table_at..full.frames_at)?;
        let table = Table::decode(&table, full.frames_at..full.length, 0, build)?;
        Ok(Self::new(full.clone(), table, work))
    }

    /// Stores the needed frames of a full title, and checks that they give their pieces.
    pub fn store(&mut self, site: &mut Site, build: &Manifest, needs: &Needs) -> Result<()> {
        let (full, work) = (&self.part.clone(), &self.work.clone());
        let download = work.download(full);
        for frame in &needs.places {
            self.single.extend(site.disk.stat(&work.frame(frame.start))?.map(|_| frame.start));
        }
        let (mut lacking, buffers) = (Vec::new(), &mut Buffers::default());
        site.enter(Stage::Checking, 0);
        for frame in needs.frames(&self.table) {
            site.advance(0)?;
            lacking.extend(self.check(site, build, &frame, buffers).is_err().then_some(frame.at));
        }
        let bytes: u64 = lacking.iter().map(|frame| frame.end - frame.start).sum();
        let was_whole = site.disk.stat(&download)?.is_some();
        let downloads = if was_whole { Vec::new() } else { work.downloads(&mut site.disk)? };
        let rest = work.lacking(&downloads, full);
        let room = (needs.costs.iter().sum(), build.size());
        // Single frames come by unicast, so for most of a title its channels are the better way.
        if bytes > rest / 2 {
            remove_all(&mut site.disk, &download)?;
            check_download_fits(&mut site.disk, rest, room)?;
            site.source.start(full, &download).and_then(|()| site.source.finish())?;
            site.source.stop();
            self.single.clear();
        } else {
            check_download_fits(&mut site.disk, bytes, room)?;
            self.fetch_singly(site, &lacking)?;
        }
        let is_new = |it: &Frame| lacking.binary_search_by_key(&it.at.start, |at| at.start).is_ok();
        for frame in needs.frames(&self.table).filter(is_new) {
            site.advance(0).and_then(|()| self.check(site, build, &frame, buffers))?;
        }
        Ok(())
    }

    /// The plain bytes of a frame.
    pub fn frame(&self, disk: &mut dyn Disk, at: Range<u64>) -> Result<Vec<u8>> {
        if let Some(frame) = &self.empty_frame {
            return Ok(frame.clone());
        } else if !self.single.contains(&at.start) {
            return read_stored(disk, (&self.part, &self.work.download(&self.part)), at);
        }
        let mut bytes = vec![0; (at.end - at.start) as usize];
        disk.read(&self.work.frame(at.start), 0, &mut bytes)?;
        Ok(self.part.open(at.start, bytes))
    }

    /// Whether its download has another name, as in a linked copy of the folder. Its room then does not come back.
    pub fn is_shared(&self, disk: &mut dyn Disk) -> Result<bool> {
        let found = disk.stat(&self.work.download(&self.part))?;
        Ok(matches!(found, Some(Stat::File(file)) if file.is_shared))
    }

    /// Gives back the room of frames that have been applied.
    pub fn discard(&self, disk: &mut dyn Disk, frames: &[Range<u64>]) -> Result<()> {
        let (single, downloaded): (Vec<_>, Vec<_>) =
            frames.iter().partition(|frame| self.single.contains(&frame.start));
        single.iter().try_for_each(|it| disk.change(&self.work.frame(it.start), Change::Remove))?;
        let may_punch = self.empty_frame.is_none() && !self.is_shared(disk)?;
        downloaded.last().filter(|_| may_punch).map_or(Ok(()), |last| {
            disk.change(
                &self.work.download(&self.part),
                Change::Punch(self.part.frames_at..last.end),
            )
        })
    }

    fn fetch_singly(&mut self, site: &mut Site, mut frames: &[Range<u64>]) -> Result<()> {
        while !frames.is_empty() {
            let mut bytes = 0;
            let fitting = frames.iter().take_while(|frame| {
                bytes += frame.end - frame.start;
                bytes <= FETCH_BYTES
            });
            let batch = frames.split_off(..fitting.count()).expect("it has as many");
            site.source.expect(Labour::Download, frames.iter().map(|it| it.end - it.start).sum());
            for (frame, bytes) in batch.iter().zip(site.source.fetch(&self.part, batch)?) {
                site.disk.change(&self.work.frame(frame.start), Change::Write(0, &bytes))?;
                self.single.insert(frame.start);
            }
        }
        Ok(())
    }

    /// Fails unless a frame of the full title is stored, and gives its pieces.
    fn check(
        &self,
        site: &mut Site,
        build: &Manifest,
        frame: &Frame,
        buffers: &mut Buffers,
    ) -> Result<()> {
        let packed = self.frame(&mut site.disk, frame.at.clone())?;
        let output = frame.recipe.follow(&packed, build, buffers, |_, _| {})?;
        let wrong = pieces_of(build, &frame.recipe, output).find(|(_, bytes)| bytes.is_none());
        wrong.map_or(Ok(()), |(number, _)| Err(wrong_bytes(build.piece(number))))
    }
}

/// Plain bytes of a title, from its download at this path.
pub fn read_stored(
    disk: &mut dyn Disk,
    (part, path): (&Part, &str),
    at: Range<u64>,
) -> Result<Vec<u8>> {
    let mut bytes = vec![0; (at.end - at.start) as usize];
    disk.read(path, at.start, &mut bytes).map(|()| part.open(at.start, bytes))
}
