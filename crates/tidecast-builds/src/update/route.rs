//! The builds that an update passes through, and where each one's bytes are.
//!
//! A build on the way never gets names. Its changed pieces are staged, and the others are those of the
//! build before it.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use super::journal::Journal;
use super::site::Site;
use super::supply::{Title, read_stored};
use super::survey::Survey;
use super::work::Work;
use crate::compression::inflate_within;
use crate::disk::Disk;
use crate::error::{Result, require};
use crate::index::Part;
use crate::manifest::{BuildId, Entry, MAX_MANIFEST_BYTES, Manifest, PIECE};
use crate::pack::{Buffers, Recipe, Table};

pub struct Route {
    pub base: Arc<Manifest>,
    /// The last gives the target.
    pub legs: Vec<Leg>,
    /// The target's.
    pub work: Work,
}

pub struct Leg {
    pub id: BuildId,
    pub build: Arc<Manifest>,
    pub title: Arc<Title>,
    /// For each piece, whether the build before has it in the same place.
    pub is_unchanged: Vec<bool>,
}

/// Some bytes of a file of the base, or of the build that a leg gives.
pub struct Span<'a> {
    pub leg: Option<usize>,
    pub file: Entry<'a>,
    pub range: Range<u64>,
}

impl Route {
    pub fn new(base: Arc<Manifest>, work: Work) -> Self {
        Self { base, legs: Vec::new(), work }
    }

    /// The route of a journal. It has no legs if one of its downloads is lost.
    pub fn stored(disk: &mut dyn Disk, journal: &Journal) -> Self {
        let target = journal.target.id();
        let mut route = Self::new(journal.base.clone(), Work::of(target));
        let outcome = journal.notes.route.iter().try_for_each(|(id, part)| {
            let path = route.work.download(part);
            let mut read = |range| read_stored(disk, (part, &path), range);
            let build = match *id == target {
                true => journal.target.clone(),
                false => decode_manifest(&read(0..part.table_at)?, Some(route.end()), *id)?.into(),
            };
            route.add((*id, build), part, &read(part.table_at..part.frames_at)?)
        });
        if outcome.is_err() {
            route.legs.clear();
        }
        route
    }

    /// The build that it leads to so far.
    pub fn end(&self) -> &Arc<Manifest> {
        self.before(self.legs.len())
    }

    pub fn add(
        &mut self,
        (id, build): (BuildId, Arc<Manifest>),
        part: &Part,
        table: &[u8],
    ) -> Result<()> {
        let table = Table::decode(table, part.frames_at..part.length, self.end().size(), &build)?;
        let title = Title::new(part.clone(), table, &self.work).into();
        self.legs.push(Leg { id, is_unchanged: build.unchanged_since(self.end()), build, title });
        Ok(())
    }

    /// All legs but the last.
    pub fn on_the_way(&self) -> &[Leg] {
        &self.legs[..self.legs.len().saturating_sub(1)]
    }

    /// Where the pieces that a leg gives are staged.
    pub fn stage_of(&self, leg: usize) -> Work {
        self.on_the_way()
            .get(leg)
            .map_or_else(|| self.work.clone(), |it| self.work.by_way_of(it.id))
    }

    /// Finds some of the stream that a leg starts from.
    pub fn trace(&self, leg: usize, mut stream: Range<u64>) -> impl Iterator<Item = Span<'_>> {
        std::iter::from_fn(move || {
            let mut file = (!stream.is_empty()).then(|| self.before(leg).file_at(stream.start))?;
            let (start, mut leg) = (stream.start - file.start, leg.checked_sub(1));
            let piece = start / PIECE;
            let end = file.kind.size().min(stream.end - file.start).min((piece + 1) * PIECE);
            stream.start += end - start;
            while let Some(at) = leg
                && self.legs[at].is_unchanged[file.piece_numbers().start + piece as usize]
            {
                file = self.before(at).find(file.path).expect("it has the same piece");
                leg = at.checked_sub(1);
            }
            Some(Span { leg, file, range: start..end })
        })
    }

    /// Gives the target those of its pieces that the last patch leaves out, since an earlier one made them.
    pub fn carried(&self) -> Result<Option<Title>> {
        let number @ 1.. = self.on_the_way().len() else { return Ok(None) };
        let (last, before, mut seen) = (&self.legs[number], self.before(number), HashSet::new());
        let pieces =
            last.build.files().flat_map(Entry::pieces).filter(|it| last.is_unchanged[it.number]);
        let pieces = pieces.filter_map(|piece| {
            let offset = before.find(piece.file.path)?.start + piece.offset;
            self.trace(number, offset..offset + 1).next()?.leg?;
            seen.insert(&last.build.hashes()[piece.number]).then_some((piece.number, offset))
        });
        last.title.of_copies((before, &last.build), pieces).map(Some)
    }

    /// The file that has a span now.
    pub fn path_of(&self, span: &Span, site: &Site, survey: &Survey) -> String {
        match span.leg {
            Some(leg) => self.stage_of(leg).staged(span.file),
            None => survey.old(site, span.file.path),
        }
    }

    /// Makes the pieces of one of a leg's frames.
    pub fn follow<'b>(
        &self,
        (site, survey): (&mut Site, &Survey),
        (leg, build): (usize, &Manifest),
        (recipe, packed): (&Recipe, &[u8]),
        buffers: &'b mut Buffers,
    ) -> Result<&'b mut [u8]> {
        recipe.follow(packed, build, buffers, |offset, mut buffer| {
            for span in self.trace(leg, offset..offset + buffer.len() as u64) {
                let length = (span.range.end - span.range.start) as usize;
                let bytes = buffer.split_off_mut(..length).expect("the spans fill it");
                let path = self.path_of(&span, site, survey);
                let _shows_in_the_hashes = site.disk.read(&path, span.range.start, bytes);
            }
        })
    }

    fn before(&self, leg: usize) -> &Arc<Manifest> {
        leg.checked_sub(1).map_or(&self.base, |before| &self.legs[before].build)
    }
}

impl Span<'_> {
    /// The number of its piece, in its own build.
    pub fn piece(&self) -> usize {
        self.file.piece_numbers().start + (self.range.start / PIECE) as usize
    }
}

/// `base` is what a patch's manifest is compressed against.
pub fn decode_manifest(packed: &[u8], base: Option<&Manifest>, id: BuildId) -> Result<Manifest> {
    let bytes = {
        let base = base.map(Manifest::encode).unwrap_or_default();
        inflate_within(packed, &base, MAX_MANIFEST_BYTES)?
    };
    let manifest = Manifest::decode(&bytes)?;
    drop(bytes);
    require(manifest.id() == id, "a title has the manifest of another build").map(|()| manifest)
}
