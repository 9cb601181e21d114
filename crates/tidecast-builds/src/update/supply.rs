//! Which frames of a title an update needs, and where it gets them.

use std::collections::VecDeque;
use std::ops::Range;

use super::reclaim::DISK_BLOCK;
use super::source::{Source, read};
use super::survey::{Place, Survey};
use super::work::Work;
use crate::disk::Disk;
use crate::error::Result;
use crate::index::Part;
use crate::manifest::Manifest;
use crate::pack::{Buffers, Frame, Table};

/// How many bytes of single frames are fetched into memory at once.
const FETCH_BYTES: u64 = 32 << 20;

/// The frames that give a missing piece.
pub struct Needs<'a> {
    table: &'a Table,
    target: &'a Manifest,
    /// The numbers of the pieces that were missing, sorted by their hashes.
    missing: Vec<u32>,
    /// Where each is in the title.
    pub places: Vec<Range<u64>>,
    /// The room that each one's pieces take.
    pub costs: Vec<u64>,
}

impl<'a> Needs<'a> {
    pub fn new(table: &'a Table, target: &'a Manifest, survey: &Survey) -> Self {
        let missing = (0..).zip(&survey.places).filter(|(_, place)| **place == Place::Missing);
        let mut missing = Vec::from_iter(missing.map(|(number, _)| number));
        missing.sort_unstable_by_key(|number: &u32| (&target.hashes()[*number as usize], *number));
        let mut needs = Self { table, target, missing, places: Vec::new(), costs: Vec::new() };
        for frame in table.frames() {
            let given = frame.recipe.piece_numbers().flat_map(|it| needs.missing_twins(it, survey));
            let room = given.map(|it| (target.piece(it).len as u64).next_multiple_of(DISK_BLOCK));
            if let cost @ 1.. = room.sum::<u64>() {
                needs.costs.push(cost);
                needs.places.push(frame.at);
            }
        }
        needs
    }

    pub fn frames(&self) -> impl Iterator<Item = Frame> {
        let mut places = self.places.iter().peekable();
        self.table.frames().filter(move |frame| places.next_if_eq(&&frame.at).is_some())
    }

    /// The missing pieces that have the same bytes as this one, which may be among them.
    pub fn missing_twins(&self, number: usize, survey: &Survey) -> impl Iterator<Item = usize> {
        let hashes = self.target.hashes();
        let first = self.missing.partition_point(|other| hashes[*other as usize] < hashes[number]);
        let rest = self.missing[first..].iter().map(|other| *other as usize);
        rest.take_while(move |other| hashes[*other] == hashes[number])
            .filter(|twin| survey.places[*twin] == Place::Missing)
    }

    pub fn packed_bytes(&self) -> u64 {
        self.places.iter().map(|frame| frame.end - frame.start).sum()
    }
}

pub enum Supply<'a> {
    /// The download that the source has started.
    Arriving(&'a Part),
    /// The file that a journal names.
    Stored(&'a Part),
    /// Single frames from the fleet, with those that have come and are not used yet.
    Fetched(&'a Part, VecDeque<Vec<u8>>),
}

impl<'a> Supply<'a> {
    /// The title, if it has a file in the work folder.
    pub fn download(&self) -> Option<&'a Part> {
        match self {
            Self::Arriving(part) | Self::Stored(part) => Some(part),
            Self::Fetched(..) => None,
        }
    }

    /// The bytes of the first of `coming`, which are the frames that are still needed.
    pub fn next(
        &mut self,
        disk: &mut dyn Disk,
        source: &mut dyn Source,
        work: &Work,
        coming: &[Range<u64>],
    ) -> Result<Vec<u8>> {
        match self {
            Self::Arriving(part) => read(source, part, coming[0].clone()),
            Self::Stored(part) => Ok(part
                .open(coming[0].start, read_stored(disk, &work.download(part), coming[0].clone()))),
            Self::Fetched(part, ready) => {
                if ready.is_empty() {
                    let mut bytes = 0;
                    let count = coming.iter().take_while(|frame| {
                        bytes += frame.end - frame.start;
                        bytes <= FETCH_BYTES
                    });
                    *ready = source.fetch(part, &coming[..count.count()])?.into();
                }
                Ok(part.open(
                    coming[0].start,
                    ready.pop_front().expect("no frame is longer than a fetch"),
                ))
            }
        }
    }

    /// Waits for the rest of a download, and fails if one of these frames is malformed.
    pub fn check(
        &self,
        source: &mut dyn Source,
        mut frames: impl Iterator<Item = Frame>,
        target: &Manifest,
        buffers: &mut Buffers,
    ) -> Result<()> {
        let Self::Arriving(part) = self else { return Ok(()) };
        source.finish()?;
        frames.try_for_each(|frame| {
            frame
                .recipe
                .inflate(&read(source, part, frame.at)?, target, buffers, |_, _| {})
                .map(drop)
        })
    }
}

/// What can't be read comes as zeros, which are no frame, table or journal.
pub fn read_stored(disk: &mut dyn Disk, path: &str, range: Range<u64>) -> Vec<u8> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    _ = disk.read(path, range.start, &mut bytes);
    bytes
}
