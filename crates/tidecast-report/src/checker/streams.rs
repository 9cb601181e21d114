//! Compares the STREAM frames in channel packets with the published objects.
//!
//! If every byte at an offset equals the published one, no two can differ. So this needs no memory
//! of earlier packets, and nothing from other hosts.

use std::collections::{HashMap, HashSet};

use tidecast_wire::varint::{Reader, WireError};

use super::digest_table::MAX_FAULTS_KEPT;
use super::findings::Unchecked;
use crate::object_bytes::ObjectBytes;

const PADDING: u64 = 0x00;
const STREAM: u64 = 0x08;
const STREAM_LAST: u64 = 0x0f;
const HAS_OFFSET: u64 = 0x04;
const HAS_LENGTH: u64 = 0x02;
const DATAGRAM_TO_END: u64 = 0x30;
const DATAGRAM_WITH_LENGTH: u64 = 0x31;

struct StreamFrame<'a> {
    stream: u64,
    offset: u64,
    bytes: &'a [u8],
}

/// A frame with bytes that are not the published ones.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Conflict {
    stream: u64,
    offset: u64,
    differing: u64,
}

/// The objects that each stream could be, going by its bytes so far.
#[derive(Default)]
pub(super) struct Streams(HashMap<u64, Vec<usize>>);

impl Streams {
    pub fn check(
        &mut self,
        objects: &[ObjectBytes],
        payload: &[u8],
        mut found: impl FnMut(Conflict),
    ) -> Result<(), Unchecked> {
        let mut reader = Reader::new(payload);
        while let Some(frame) = next_stream(&mut reader).map_err(|_| Unchecked::UnknownFrame)? {
            let candidates =
                self.0.entry(frame.stream).or_insert_with(|| (0..objects.len()).collect());
            let differing =
                narrow(candidates, objects, &frame).ok_or(Unchecked::UnreadableObject)?;
            if differing > 0 {
                found(Conflict { stream: frame.stream, offset: frame.offset, differing });
            }
        }
        Ok(())
    }
}

/// Keeps the candidates that the frame is closest to, and says in how many bytes it differs.
fn narrow(
    candidates: &mut Vec<usize>,
    objects: &[ObjectBytes],
    frame: &StreamFrame<'_>,
) -> Option<u64> {
    let differing = |object: usize| objects[object].differing(frame.offset, frame.bytes).ok();
    if let [only] = candidates[..] {
        return differing(only);
    }
    let scores: Vec<u64> =
        candidates.iter().map(|&object| differing(object)).collect::<Option<_>>()?;
    let best = *scores.iter().min()?;
    let mut scores = scores.into_iter();
    candidates.retain(|_| scores.next() == Some(best));
    Some(best)
}

/// Reads frames (RFC 9000, section 19.8; RFC 9221, section 4) up to the next STREAM frame.
fn next_stream<'a>(reader: &mut Reader<'a>) -> Result<Option<StreamFrame<'a>>, WireError> {
    fn body<'a>(reader: &mut Reader<'a>, has_length: bool) -> Result<&'a [u8], WireError> {
        if !has_length {
            return Ok(reader.rest());
        }
        let length = reader.varint()?;
        reader.bytes(length.try_into().map_err(|_| WireError::Truncated)?)
    }
    while !reader.is_empty() {
        match reader.varint()? {
            PADDING => {}
            DATAGRAM_TO_END => return Ok(None),
            DATAGRAM_WITH_LENGTH => drop(body(reader, true)?),
            kind @ STREAM..=STREAM_LAST => {
                let stream = reader.varint()?;
                let offset = if kind & HAS_OFFSET == 0 { 0 } else { reader.varint()? };
                let bytes = body(reader, kind & HAS_LENGTH != 0)?;
                return Ok(Some(StreamFrame { stream, offset, bytes }));
            }
            _ => return Err(WireError::Invalid("a frame that channels don't carry")),
        }
    }
    Ok(None)
}

/// Counts each conflict once, however often the carousel brings it round.
#[derive(Default)]
pub(super) struct Conflicts(HashSet<Conflict>);

impl Conflicts {
    pub fn add(&mut self, conflict: Conflict) {
        if self.0.len() < MAX_FAULTS_KEPT {
            self.0.insert(conflict);
        }
    }

    pub fn offsets(&self) -> u64 {
        self.0.iter().map(|conflict| conflict.differing).sum()
    }
}
