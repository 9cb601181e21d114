//! Fills and mends a relay's copies with the console library, one download at a time.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, io, thread};

use tidecast_console::{
    BlockReader, BlockSet, ConsoleProfile, Download, Error, Event, Layout, Options, ProvenBlock,
    Scratch, ScratchFile, Sink, SinkError, Sockets,
};
use tidecast_store::Replica;

use crate::stock::{Job, Kind, Stock};

const POLL: Duration = Duration::from_millis(100);

pub(crate) struct Filler {
    pub profile: ConsoleProfile,
    pub credential: String,
    pub sockets: &'static dyn Sockets,
    pub stock: Arc<Stock>,
    /// The file in which coded rows wait. A fill that is cut short resumes from it.
    pub scratch: PathBuf,
}

impl Filler {
    pub fn run(self, stop: &AtomicBool) {
        while !stop.load(Relaxed) {
            match self.stock.next_job() {
                Some(job) => self.download(&job),
                None => {
                    self.drop_unused_rows();
                    thread::sleep(POLL);
                }
            }
        }
    }

    fn download(&self, job: &Job) {
        let Job { title, kind, replica } = job;
        let download = Download::new(Options {
            profile: self.profile.clone(),
            token: self.credential.clone(),
            name: title.name.clone(),
            multicast: *kind == Kind::Fill,
        });
        let download = download.with_sockets(self.sockets).expect_hash(title.layout.object());
        self.stock.begin(job, download.control());
        tracing::info!(title = title.name.as_str(), ?kind, "downloading");
        let copy = Copy { replica: replica.clone(), layout: title.layout };
        let outcome =
            download.run(&mut ReplicaSink { copy, scratch: &self.scratch }, &mut |event| {
                if let Event::NoMulticast(cause) = event {
                    tracing::warn!(%cause, "no multicast reaches this relay");
                }
            });
        let title = title.name.as_str();
        self.stock.end(match outcome {
            Ok(summary) => {
                tracing::info!(title, unicast_bytes = summary.progress.unicast_bytes, "downloaded");
                None
            }
            Err(Error::Cancelled) => None,
            Err(error) => {
                tracing::error!(title, %error, "can't download a title");
                Some(matches!(error, Error::Sink(_)))
            }
        });
    }

    fn drop_unused_rows(&self) {
        if self.stock.has_all() {
            let _usually_absent = fs::remove_file(&self.scratch);
        }
    }
}

#[derive(Clone)]
struct Copy {
    replica: Arc<Replica>,
    layout: Layout,
}

struct ReplicaSink<'a> {
    copy: Copy,
    scratch: &'a Path,
}

impl Sink for ReplicaSink<'_> {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        if layout.stored() != self.copy.layout {
            return Err(
                io::Error::other("the title has been published again in other blocks").into()
            );
        }
        Ok(self.copy.replica.held())
    }

    fn write(&mut self, _: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        Ok(self.copy.replica.write(block).map_err(io::Error::other)?)
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        Ok(self.copy.replica.complete().map_err(io::Error::other)?)
    }

    fn scratch(&mut self, layout: &Layout) -> Result<Option<Arc<dyn Scratch>>, SinkError> {
        Ok(Some(Arc::new(ScratchFile::open(self.scratch, layout)?)))
    }

    fn block_reader(&self) -> Option<Arc<dyn BlockReader>> {
        Some(Arc::new(self.copy.clone()))
    }
}

impl BlockReader for Copy {
    fn read_block(&self, offset: u64, bytes: &mut [u8]) -> bool {
        let block = self.replica.read((offset >> self.layout.block_log2()) as u32);
        block.map(|block| bytes.copy_from_slice(block.data())).is_some()
    }
}
