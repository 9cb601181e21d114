//! Which frames of a title an update needs, and how they come to be on the disk.

use std::collections::HashSet;
use std::ops::Range;

use super::room::{DISK_BLOCK, check_download_fits};
use super::site::Site;
use super::source::{Stage, fetch_one};
use super::work::Work;
use crate::compression::compress;
use crate::disk::{Change, Disk, remove_all};
use crate::error::{Error, Result, malformed};
use crate::index::Part;
use crate::manifest::{Manifest, Piece, hash_piece};
use crate::pack::{Buffers, Copy, Extent, Frame, Recipe, Table};

/// How many bytes of single frames are fetched into memory at once.
const FETCH_BYTES: u64 = 32 << 20;

/// A patch or a full title, as far as the work folder has it.
pub struct Title {
    pub part: Part,
    pub table: Table,
    pub work: Work,
    /// The starts of the frames that have files of their own. The others are in the download.
    single: HashSet<u64>,
    /// Every frame, if the title only [copies](Self::of_copies).
    empty_frame: Option<Vec<u8>>,
}

/// The frames that give a wanted piece.
#[derive(Clone)]
pub struct Needs {
    /// The numbers of those pieces, sorted by their hashes.
    wanted: Vec<u32>,
    /// Where each is in the title.
    pub places: Vec<Range<u64>>,
    /// Where each one's recipe is in the table.
    pub entries: Vec<usize>,
    /// The room that each one's pieces take.
    pub costs: Vec<u64>,
}

impl Needs {
    pub fn new(table: &Table, build: &Manifest, is_wanted: impl Fn(usize) -> bool) -> Self {
        let mut wanted =
            Vec::from_iter((0..build.hashes().len() as u32).filter(|it| is_wanted(*it as usize)));
        wanted.sort_unstable_by_key(|number| (&build.hashes()[*number as usize], *number));
        let mut needs = Self { wanted, places: Vec::new(), entries: Vec::new(), costs: Vec::new() };
        for frame in table.frames() {
            let given = frame.recipe.piece_numbers().flat_map(|it| needs.twins(build, it));
            let room = given.map(|it| (build.piece(it).len as u64).next_multiple_of(DISK_BLOCK));
            if let cost @ 1.. = room.sum::<u64>() {
                needs.costs.push(cost);
                needs.places.push(frame.at);
                needs.entries.push(frame.entry);
            }
        }
        needs
    }

    pub fn frames(&self, table: &Table) -> impl Iterator<Item = Frame> {
        let mut places = self.places.iter().peekable();
        table.frames().filter(move |frame| places.next_if_eq(&&frame.at).is_some())
    }

    /// The wanted pieces that have the same bytes as this one, which may be among them.
    pub fn twins(&self, build: &Manifest, number: usize) -> impl Iterator<Item = usize> {
        let hashes = build.hashes();
        let first = self.wanted.partition_point(|other| hashes[*other as usize] < hashes[number]);
        let rest = self.wanted[first..].iter().map(|other| *other as usize);
        rest.take_while(move |other| hashes[*other] == hashes[number])
    }
}

/// Each piece of a recipe's output, with its bytes if they are right.
pub fn pieces_of<'o>(
    build: &Manifest,
    recipe: &Recipe,
    mut output: &'o [u8],
) -> impl Iterator<Item = (usize, Option<&'o [u8]>)> {
    recipe.piece_numbers().map(move |number| {
        let bytes = output.split_off(..build.piece(number).len).expect("it has them all");
        (number, (hash_piece(bytes) == build.hashes()[number]).then_some(bytes))
    })
}

impl Title {
    pub fn new(part: Part, table: Table, work: &Work) -> Self {
        Self { part, table, work: work.clone(), single: HashSet::new(), empty_frame: None }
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

    /// Gives back the room of frames that have been applied.
    pub fn discard(&self, disk: &mut dyn Disk, frames: &[Range<u64>]) -> Result<()> {
        let (single, downloaded): (Vec<_>, Vec<_>) =
            frames.iter().partition(|frame| self.single.contains(&frame.start));
        single.iter().try_for_each(|it| disk.change(&self.work.frame(it.start), Change::Remove))?;
        downloaded.last().filter(|_| self.empty_frame.is_none()).map_or(Ok(()), |last| {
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

/// A full title reads nothing of the folder, so only its publisher can be to blame for this.
pub fn wrong_bytes(piece: Piece) -> Error {
    malformed(format!("its bytes for {:?} don't match its manifest", piece.file.path))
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
