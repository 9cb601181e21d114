//! Reads a long response's bytes in large runs, each while the one before is sent.
//!
//! A client often writes its copy to the store's own disk, and a hard disk then seeks for every read.
//! A large run also passes by the page cache, which takes most of a small read's CPU time.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tidecast_console::ProvenReader;
use tidecast_wire::pages::Pages;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::JoinHandle;

use crate::disk::Disk;
use crate::object::Reader;

const RUN: u64 = 8 << 20;
/// A response that has less than this ready is short, or is close behind its download and finds its bytes cached.
const WORTHWHILE: u64 = 128 << 20;

/// Further responses read a chunk at a time, so that memory stays bounded.
static BUFFERS: Semaphore = Semaphore::const_new(4);
/// Only one response gets a second buffer, since several keep the disk busy without.
static SECOND_BUFFERS: Semaphore = Semaphore::const_new(1);

/// One response's reads.
#[derive(Default)]
pub(crate) struct ReadAhead {
    sending: Option<Run>,
    /// The run before that, whose last chunks may still be queued.
    sent: Option<Run>,
    /// A read that is under way, and its offset.
    next: Option<(u64, JoinHandle<io::Result<Run>>)>,
}

/// Checked bytes of the object. The chunks that are cut from them share their buffer.
#[derive(Clone)]
struct Run {
    buffer: Arc<Buffer>,
    range: Range<u64>,
}

type Buffer = (Pages, SemaphorePermit<'static>);

impl ReadAhead {
    /// As much of the start of `range` as is proven. All is `ready` up to that offset.
    pub async fn read(
        &mut self,
        (disk, reader): (&Disk, Reader),
        range: Range<u64>,
        ready: u64,
    ) -> io::Result<Bytes> {
        let stored = match reader {
            Reader::Stored(stored) => stored,
            Reader::Memory(memory) => return Ok(memory.read(range).into()),
        };
        if let Some(run) = self.run_at((disk, &stored), range.start, ready).await? {
            let Range { start, end } = run.range;
            if self.next.is_none() && end + RUN <= ready {
                let buffer = match self.sent.take_if(|it| Arc::strong_count(&it.buffer) == 1) {
                    Some(sent) => Arc::into_inner(sent.buffer),
                    None => new_buffer(&SECOND_BUFFERS),
                };
                self.next = buffer.map(|buffer| (end, start_read((disk, &stored), end, buffer)));
            }
            let within = (range.start - start) as usize..(range.end.min(end) - start) as usize;
            return Ok(match self.next {
                Some(_) => Bytes::from_owner(run).slice(within),
                // The next run may have to go into this very buffer.
                None => Bytes::copy_from_slice(&run.as_ref()[within]),
            });
        }
        *self = Self::default();
        let read = move || {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            let length = stored.read_at(range.start, &mut bytes)?;
            bytes.truncate(length);
            Ok(bytes.into())
        };
        disk.start(read).await?
    }

    /// The run that has `offset`, unless a small read suits better or no buffer is free.
    async fn run_at(
        &mut self,
        stored: (&Disk, &ProvenReader),
        offset: u64,
        ready: u64,
    ) -> io::Result<Option<Run>> {
        if self.sending.as_ref().is_none_or(|run| !run.range.contains(&offset)) {
            self.sent = self.sending.take();
            let read = match self.next.take() {
                Some((start, read)) if start == offset => read,
                _ if !offset.is_multiple_of(RUN) || offset + RUN > ready => return Ok(None),
                _ => {
                    let own = self.sent.take().and_then(|run| Arc::into_inner(run.buffer));
                    let new = || (offset + WORTHWHILE <= ready).then(|| new_buffer(&BUFFERS))?;
                    let Some(buffer) = own.or_else(new) else { return Ok(None) };
                    start_read(stored, offset, buffer)
                }
            };
            self.sending = Some(read.await??);
        }
        Ok(self.sending.clone())
    }
}

impl AsRef<[u8]> for Run {
    fn as_ref(&self) -> &[u8] {
        &self.buffer.0
    }
}

fn new_buffer(from: &'static Semaphore) -> Option<Buffer> {
    from.try_acquire().ok().map(|permit| (Pages::new(RUN as usize), permit))
}

fn start_read(
    (disk, stored): (&Disk, &ProvenReader),
    start: u64,
    mut buffer: Buffer,
) -> JoinHandle<io::Result<Run>> {
    let stored = stored.clone();
    disk.start(move || {
        let length = stored.read_at(start, &mut buffer.0)? as u64;
        Ok(Run { buffer: buffer.into(), range: start..start + length })
    })
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use tidecast_console::{FileSink, Layout, Sink};
    use tidecast_wire::proof::{lone_block_hash, prove_all};

    use super::*;

    #[tokio::test]
    async fn a_long_response_gets_the_titles_bytes_from_any_offset_and_never_a_rotten_one() {
        let folder = tempfile::tempdir().unwrap();
        let bytes = Vec::from_iter((0..37_000_001_u32).flat_map(u32::to_le_bytes));
        let (path, end) = (folder.path().join("object"), bytes.len() as u64);
        let layout = Layout::new(lone_block_hash(&bytes), end, 18).unwrap();
        let mut sink = FileSink::new(&path).unwrap();
        sink.open(&layout).unwrap();
        prove_all(&layout, &bytes).unwrap().iter().for_each(|it| sink.write(0, it).unwrap());
        sink.finish().unwrap();
        // Returns whether it read in runs, and whether it read one while it sent another.
        let send = async |from: u64| {
            let (mut reads, mut at, mut how) = (ReadAhead::default(), from, (false, false));
            let mut queued = std::collections::VecDeque::new();
            while at < end {
                let range = at..end.min((at | 0x3_ffff) + 1);
                let chunk = reads
                    .read((&Disk::default(), Reader::Stored(sink.reader())), range, end)
                    .await?;
                assert!(!chunk.is_empty());
                at += chunk.len() as u64;
                queued.push_back((at as usize, chunk));
                let kept = if at < end { 2 } else { 0 };
                let mut written = queued.drain(..queued.len().saturating_sub(kept));
                assert!(written.all(|(end, chunk)| bytes[..end].ends_with(&chunk)));
                if at == 15 * RUN {
                    how = (reads.sending.is_some(), reads.next.is_some());
                }
            }
            io::Result::Ok(how)
        };
        assert_eq!(send(0).await.unwrap(), (true, true));
        assert_eq!(send(12_345).await.unwrap(), (true, true));
        assert_eq!(send(100 << 20).await.unwrap(), (false, false));
        let another_responses = SECOND_BUFFERS.acquire().await;
        assert_eq!(send(0).await.unwrap(), (true, false));
        drop(another_responses);
        std::fs::File::options()
            .write(true)
            .open(&path)
            .unwrap()
            .write_all_at(b"rot", 30 << 20)
            .unwrap();
        assert!(send(0).await.is_err());
    }
}
