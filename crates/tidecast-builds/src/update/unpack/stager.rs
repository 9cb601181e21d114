//! Makes the pieces of a whole frame, proves them, and writes them to their staged files.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use crate::disk::{Change, Disk, PAGE, Stat};
use crate::error::Result;
use crate::index::Part;
use crate::manifest::{Entry, Manifest, Piece};
use crate::pack::{Buffers, Recipe, Table};
use crate::update::needs::{Needs, pieces_of, wrong_bytes};
use crate::update::work::Work;

/// A file of this length is written past the cache. A shorter one would end up in scraps, since its ragged end can't be.
const LONG_FILE: u64 = 8 << 20;
/// Bytes that a patch skips are read ahead too, if they are fewer than this.
const SHORT_GAP: u64 = 128 << 10;

pub struct Stager {
    pub part: Part,
    pub table: Arc<Table>,
    pub build: Arc<Manifest>,
    pub needs: Needs,
    /// Where the frames are that give anything which the old files lack, staged or not.
    pub useful: Vec<Range<u64>>,
    /// What the title is a patch from, unless it is the full one.
    pub old: Option<OldBuild>,
    pub work: Work,
    /// Whether a file can have its length before it has its bytes, and take no room for that.
    pub has_holes: bool,
    /// If not, the room that earlier runs have taken for the needed pieces in that way.
    pub in_gaps: u64,
}

pub struct OldBuild {
    pub manifest: Arc<Manifest>,
    /// By their numbers, the files that the disk has under other paths than the manifest's.
    pub elsewhere: HashMap<usize, String>,
}

/// Pieces that follow each other both in a file and in a frame's output.
struct Run<'b> {
    file: Entry<'b>,
    offset: u64,
    in_output: Range<usize>,
}

impl Stager {
    /// Where each needed frame is in the title.
    pub fn places(&self) -> &[Range<u64>] {
        &self.needs.places
    }

    pub fn frame_len(&self, frame: usize) -> usize {
        (self.places()[frame].end - self.places()[frame].start) as usize
    }

    pub fn fragments_path(&self, frame: usize) -> String {
        self.work.fragments(&self.part, self.places()[frame].start)
    }

    /// With two, one inflates while the other waits for the disk. A patch's frame can take 32 MiB.
    pub fn most_threads(&self) -> usize {
        if self.old.is_some() { 1 } else { 2 }
    }

    /// Returns the pieces that it has staged. Those that a patch makes from damaged bytes are left out, and so are the
    /// [copies](Self::stage_copies) of the first frames, which have been `copied`.
    pub fn stage(
        &self,
        disk: &mut dyn Disk,
        (frame, packed): (usize, &[u8]),
        copied: usize,
        buffers: &mut Buffers,
    ) -> Result<Vec<Piece<'_>>> {
        let recipe = |frame: usize| {
            let whole = self.table.recipe(*self.needs.entries.get(frame)?);
            Some(if frame < copied {
                whole.reduced(&self.build, |_, is_new| is_new)
            } else {
                whole
            })
        };
        self.read_ahead(disk, || recipe(frame + 1));
        let (part, recipe) = (&self.part, recipe(frame).expect("it is one of the frames"));
        let opened =
            part.key.is_some().then(|| part.open(self.places()[frame].start, packed.into()));
        self.follow(disk, &recipe, opened.as_deref().unwrap_or(packed), buffers)
    }

    /// Stages those of a frame's pieces that are all old bytes, and so need none of the frame's own.
    pub fn stage_copies(
        &self,
        disk: &mut dyn Disk,
        frame: usize,
        buffers: &mut Buffers,
    ) -> Result<Vec<Piece<'_>>> {
        let is_wanted = |piece| self.needs.twins(&self.build, piece).next().is_some();
        let recipe = |frame: usize| {
            let whole = self.table.recipe(*self.needs.entries.get(frame)?);
            Some(whole.reduced(&self.build, |piece, is_new| !is_new && is_wanted(piece)))
        };
        self.read_ahead(disk, || recipe(frame + 1));
        self.follow(disk, &recipe(frame).expect("it is one of the frames"), &[], buffers)
    }

    fn read_ahead(&self, disk: &mut dyn Disk, next: impl FnOnce() -> Option<Recipe>) {
        if let Some(old) = &self.old
            && let Some(next) = next()
        {
            old.read_ahead(disk, &next);
        }
    }

    fn follow(
        &self,
        disk: &mut dyn Disk,
        recipe: &Recipe,
        packed: &[u8],
        buffers: &mut Buffers,
    ) -> Result<Vec<Piece<'_>>> {
        let build = &*self.build;
        let output = recipe.follow(packed, build, buffers, |at, bytes| {
            self.old.iter().for_each(|old| old.read(disk, at, bytes));
        })?;
        let (mut staged, mut runs, mut start) = (Vec::new(), Vec::<Run>::new(), 0);
        for (number, bytes) in pieces_of(build, recipe, output) {
            let in_output = start..start + build.piece(number).len;
            start = in_output.end;
            if bytes.is_none() && self.old.is_none() {
                return Err(wrong_bytes(build.piece(number)));
            }
            for piece in self.needs.twins(build, number).filter(|_| bytes.is_some()) {
                let piece = build.piece(piece);
                staged.push(piece);
                match runs.last_mut().filter(|run| run.goes_on_with(piece, &in_output)) {
                    Some(run) => run.in_output.end = in_output.end,
                    None => runs.push(Run {
                        file: piece.file,
                        offset: piece.offset,
                        in_output: in_output.clone(),
                    }),
                }
            }
        }
        for (number, run) in runs.iter().enumerate() {
            let is_shared =
                runs.get(number + 1).is_some_and(|it| it.in_output.start < run.in_output.end);
            self.write(disk, run, output, is_shared)?;
        }
        Ok(staged)
    }

    /// It may overwrite the output up to the run's end, unless a later run `is_shared` with this one.
    fn write(
        &self,
        disk: &mut dyn Disk,
        run: &Run,
        output: &mut [u8],
        is_shared: bool,
    ) -> Result<()> {
        let (path, size) = (self.work.staged(run.file), run.file.kind.size());
        let (length, slack) = (run.in_output.len(), run.in_output.start % PAGE);
        if size < LONG_FILE || !self.has_holes || (slack > 0 && is_shared) {
            return disk.change(&path, Change::Write(run.offset, &output[run.in_output.clone()]));
        }
        // Writes that lengthen a file wait for each other, and for its file system's journal.
        if !matches!(disk.stat(&path)?, Some(Stat::File(found)) if found.size == size) {
            disk.change(&path, Change::Resize(size))?;
        }
        let start = run.in_output.start - slack;
        if slack > 0 {
            output.copy_within(run.in_output.clone(), start);
        }
        let (pages, rest) = output[start..][..length].split_at(length - length % PAGE);
        disk.write_past_cache(&path, run.offset, pages)?;
        match rest {
            [] => Ok(()),
            rest => disk.change(&path, Change::Write(run.offset + pages.len() as u64, rest)),
        }
    }
}

impl Run<'_> {
    fn goes_on_with(&self, piece: Piece, in_output: &Range<usize>) -> bool {
        self.file.number == piece.file.number
            && self.offset + self.in_output.len() as u64 == piece.offset
            && self.in_output.end == in_output.start
    }
}

impl OldBuild {
    /// Fills `bytes` from its stream. What can't be read shows in the hashes of the new pieces.
    fn read(&self, disk: &mut dyn Disk, offset: u64, mut bytes: &mut [u8]) {
        for (path, range) in self.places(offset..offset + bytes.len() as u64) {
            let own =
                bytes.split_off_mut(..(range.end - range.start) as usize).expect("it has as many");
            let _shows_in_the_hashes = disk.read(path, range.start, own);
        }
    }

    /// Asks for all that a frame will read at once. The disk can then sort it, and work while the processor does.
    fn read_ahead(&self, disk: &mut dyn Disk, recipe: &Recipe) {
        let mut sources = Vec::from_iter(recipe.sources().map(|extent| extent.range()));
        sources.sort_unstable_by_key(|range| range.start);
        sources.dedup_by(|next, run| {
            let is_near = next.start < run.end + SHORT_GAP;
            run.end = if is_near { run.end.max(next.end) } else { run.end };
            is_near
        });
        let places = sources.into_iter().flat_map(|range| self.places(range));
        places.for_each(|(path, range)| disk.will_read(path, range));
    }

    /// Where the disk has some of its stream.
    fn places(&self, mut stream: Range<u64>) -> impl Iterator<Item = (&str, Range<u64>)> {
        std::iter::from_fn(move || {
            let file = (!stream.is_empty()).then(|| self.manifest.file_at(stream.start))?;
            let end = stream.end.min(file.start + file.kind.size());
            let start = std::mem::replace(&mut stream.start, end);
            let path = self.elsewhere.get(&file.number).map_or(file.path, String::as_str);
            Some((path, start - file.start..end - file.start))
        })
    }
}
