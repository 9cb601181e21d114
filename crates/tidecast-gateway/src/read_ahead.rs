//! Reads a long response's bytes in large runs.
//!
//! A client often writes its copy to the store's own disk, and a hard disk then seeks for every read.
//! A large run also passes by the page cache, which takes most of a small read's CPU time.

use std::io;
use std::ops::Range;

use tidecast_wire::pages::Pages;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::object::Reader;

const RUN: usize = 8 << 20;
/// A response that has less than this ready is short, or is close behind its download and finds its bytes cached.
const WORTHWHILE: u64 = 128 << 20;

/// Further responses read a chunk at a time, so that memory stays bounded.
static BUFFERS: Semaphore = Semaphore::const_new(4);

/// One response's reads.
#[derive(Default)]
pub(crate) struct ReadAhead {
    buffer: Option<(Pages, SemaphorePermit<'static>)>,
    /// The object's bytes that are in the buffer.
    held: Range<u64>,
}

impl ReadAhead {
    /// As much of the start of `range` as is proven. All is `ready` up to that offset. It may wait for the disk.
    pub fn read(&mut self, reader: &Reader, range: Range<u64>, ready: u64) -> io::Result<Vec<u8>> {
        let Reader::Stored(stored) = reader else { return reader.read(range) };
        if !self.held.contains(&range.start) {
            let ahead = ready - range.start;
            self.held = 0..0;
            self.buffer.take_if(|_| ahead < RUN as u64);
            let is_at_run = range.start.is_multiple_of(RUN as u64);
            if self.buffer.is_none() && is_at_run && ahead >= WORTHWHILE {
                self.buffer = BUFFERS.try_acquire().ok().map(|permit| (Pages::new(RUN), permit));
            }
            let Some((buffer, _)) = self.buffer.as_mut().filter(|_| is_at_run) else {
                return reader.read(range);
            };
            self.held = range.start..range.start + stored.read_at(range.start, buffer)? as u64;
        }
        let [start, end] =
            [range.start, range.end.min(self.held.end)].map(|at| (at - self.held.start) as usize);
        Ok(self.buffer.as_ref().expect("it holds bytes").0[start..end].to_vec())
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use tidecast_console::{FileSink, Layout, Sink};
    use tidecast_wire::proof::{lone_block_hash, prove_all};

    use super::*;

    #[test]
    fn a_long_response_gets_the_titles_bytes_from_any_offset_and_never_a_rotten_one() {
        let folder = tempfile::tempdir().unwrap();
        let bytes = Vec::from_iter((0..37_000_001_u32).flat_map(u32::to_le_bytes));
        let (path, end) = (folder.path().join("object"), bytes.len() as u64);
        let layout = Layout::new(lone_block_hash(&bytes), end, 18).unwrap();
        let mut sink = FileSink::new(&path).unwrap();
        sink.open(&layout).unwrap();
        prove_all(&layout, &bytes).unwrap().iter().for_each(|it| sink.write(0, it).unwrap());
        sink.finish().unwrap();
        let send = |mut at: u64| {
            let (mut reads, mut has_read_ahead) = (ReadAhead::default(), false);
            while at < end {
                let chunk = reads.read(
                    &Reader::Stored(sink.reader()),
                    at..end.min((at | 0x3_ffff) + 1),
                    end,
                )?;
                assert!(!chunk.is_empty() && bytes[at as usize..].starts_with(&chunk));
                at += chunk.len() as u64;
                has_read_ahead |= reads.buffer.is_some();
            }
            io::Result::Ok(has_read_ahead)
        };
        assert_eq!([0, 12_345, 100 << 20].map(|at| send(at).unwrap()), [true, true, false]);
        std::fs::File::options()
            .write(true)
            .open(&path)
            .unwrap()
            .write_all_at(b"rot", 30 << 20)
            .unwrap();
        assert!(send(0).is_err());
    }
}
