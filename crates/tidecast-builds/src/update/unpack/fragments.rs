//! What has arrived of a frame that is not whole yet.
//!
//! It waits in memory, and goes to a file of its own when memory is short or the download must be made durable. That
//! file is a list of *fragments*, each with its place in the frame, its length and a checksum. It is only ever added
//! to, so it needs no holes, and a power cut spoils only its end.

use std::ops::Range;

use twox_hash::XxHash3_64;

use crate::disk::{Change, Disk, Stat};
use crate::error::Result;

const HEADER_BYTES: usize = 16;

#[derive(Default)]
pub struct Fragments {
    /// The places in the frame of all that has arrived, in rising order and apart.
    arrived: Vec<Range<usize>>,
    /// Those of the bytes that are only in memory.
    unsaved: Vec<Range<usize>>,
    /// As long as the frame, if there are any.
    memory: Vec<u8>,
    /// How much of the file is sound.
    saved_len: u64,
}

impl Fragments {
    /// Those that an earlier run has left in a file. `spare` is any buffer.
    pub fn load(disk: &mut dyn Disk, path: &str, frame_len: usize, spare: &mut Vec<u8>) -> Self {
        let Ok(Some(Stat::File(file))) = disk.stat(path) else { return Self::default() };
        spare.resize(frame_len, 0);
        let mut arrived = Vec::new();
        let saved_len = read(disk, (path, file.size), spare, &mut arrived);
        Self { arrived, saved_len, ..Self::default() }
    }

    /// The places of the bytes that have not arrived.
    pub fn gaps(&self, frame_len: usize) -> impl Iterator<Item = Range<usize>> {
        let starts = [0].into_iter().chain(self.arrived.iter().map(|range| range.end));
        let ends = self.arrived.iter().map(|range| range.start).chain([frame_len]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|gap| !gap.is_empty())
    }

    pub fn is_in_memory(&self) -> bool {
        !self.unsaved.is_empty()
    }

    pub fn has_file(&self) -> bool {
        self.saved_len > 0
    }

    /// Adds those of the bytes that are new. It takes a `spare` buffer if it needs one.
    pub fn add(&mut self, at: usize, bytes: &[u8], frame_len: usize, spare: &mut Vec<Vec<u8>>) {
        let new = self.gaps(frame_len).map(|gap| gap.start.max(at)..gap.end.min(at + bytes.len()));
        for range in Vec::from_iter(new.filter(|range| range.start < range.end)) {
            if !self.is_in_memory() {
                self.memory = buffer(spare, frame_len);
            }
            self.memory[range.clone()].copy_from_slice(&bytes[range.start - at..range.end - at]);
            insert(&mut self.unsaved, range.clone());
            insert(&mut self.arrived, range);
        }
    }

    /// Moves what is in memory to the file, and returns the buffer. If it fails, the bytes stay in memory.
    pub fn save(&mut self, disk: &mut dyn Disk, path: &str) -> Result<Vec<u8>> {
        let mut end = self.saved_len;
        for range in &self.unsaved {
            let bytes = &self.memory[range.clone()];
            disk.change(path, Change::Write(end, &header(range.start, bytes)))?;
            disk.change(path, Change::Write(end + HEADER_BYTES as u64, bytes))?;
            end += (HEADER_BYTES + bytes.len()) as u64;
        }
        self.saved_len = end;
        self.unsaved.clear();
        Ok(std::mem::take(&mut self.memory))
    }

    /// Brings what the file has into memory, after which the file is not needed. What it has lost is a gap again.
    pub fn gather(&mut self, disk: &mut dyn Disk, path: &str, frame_len: usize) {
        self.memory.resize(frame_len, 0);
        let saved = (path, std::mem::take(&mut self.saved_len));
        read(disk, saved, &mut self.memory, &mut self.unsaved);
        self.arrived.clone_from(&self.unsaved);
    }

    /// The frame, once it is whole and in memory.
    pub fn bytes(&self) -> &[u8] {
        &self.memory
    }

    pub fn into_buffer(self) -> Vec<u8> {
        self.memory
    }
}

fn buffer(spare: &mut Vec<Vec<u8>>, length: usize) -> Vec<u8> {
    let mut buffer = spare.pop().unwrap_or_default();
    buffer.reserve_exact(length.saturating_sub(buffer.len()));
    buffer.resize(length, 0);
    buffer
}

fn header(start: usize, bytes: &[u8]) -> [u8; HEADER_BYTES] {
    let place = (start as u64) << 32 | bytes.len() as u64;
    (u128::from(place) << 64 | u128::from(XxHash3_64::oneshot_with_seed(place, bytes)))
        .to_be_bytes()
}

/// Puts a file's fragments in their places in `frame`, up to the first that is unsound, and adds them to the `places`
/// that are filled. Returns how much of the file they take.
fn read(
    disk: &mut dyn Disk,
    (path, file_len): (&str, u64),
    frame: &mut [u8],
    places: &mut Vec<Range<usize>>,
) -> u64 {
    let mut sound_len = 0;
    while sound_len < file_len {
        let mut found = [0; HEADER_BYTES];
        let Ok(()) = disk.read(path, sound_len, &mut found) else { break };
        let place = (u128::from_be_bytes(found) >> 64) as u64;
        let (start, length) = ((place >> 32) as usize, place as u32 as usize);
        let place = start..start.saturating_add(length);
        // A damaged header must not spoil what is there.
        let overlaps = places.iter().any(|it| it.start < place.end && place.start < it.end);
        let Some(bytes) = frame.get_mut(place.clone()).filter(|_| !overlaps) else { break };
        let is_read = disk.read(path, sound_len + HEADER_BYTES as u64, bytes).is_ok();
        if !is_read || place.is_empty() || header(start, bytes) != found {
            break;
        }
        insert(places, place);
        sound_len += (HEADER_BYTES + length) as u64;
    }
    sound_len
}

/// Adds a range that overlaps none of these, and joins it to those that it touches.
fn insert(ranges: &mut Vec<Range<usize>>, new: Range<usize>) {
    ranges.insert(ranges.partition_point(|range| range.start < new.start), new);
    ranges.dedup_by(|later, earlier| {
        let touches = earlier.end == later.start;
        if touches {
            earlier.end = later.end;
        }
        touches
    });
}
