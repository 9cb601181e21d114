//! Fills and mends a relay's copies with the console library.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io, thread};

use tidecast_console::{
    BlockReader, BlockSet, ConsoleProfile, Control, Download, EdgeAddress, Error, Event, Layout,
    Line, Options, ProvenBlock, Scratch, ScratchFile, Sink, SinkError, Sockets,
};
use tidecast_net::Network;
use tidecast_sender::CurrentLease;
use tidecast_store::Replica;
use tidecast_wire::studio::CopyId;

use crate::arrivals::Fills;
use crate::lock;
use crate::stock::{Job, Kind, Stock};

const POLL: Duration = Duration::from_millis(100);

pub(crate) struct Filler {
    pub profile: ConsoleProfile,
    /// It names the fleet's present edges, which may have replaced all of the profile's.
    pub lease: CurrentLease,
    pub credential: String,
    pub sockets: &'static dyn Sockets,
    /// One for each download that the stock may yet begin.
    pub networks: Arc<Mutex<Vec<Network>>>,
    pub stock: Arc<Stock>,
}

impl Filler {
    /// Runs each download on a thread of its own. Those end with the process.
    pub fn run(self, stop: &AtomicBool) -> io::Result<()> {
        while !stop.load(Relaxed) {
            let Some(job) = self.stock.next_job() else {
                thread::sleep(POLL);
                continue;
            };
            let mut profile = self.profile.clone();
            let network = lock(&self.networks).pop().expect("each download has one");
            profile.network = network.clone();
            profile.edges.extend(self.lease.get().edges.iter().copied().map(EdgeAddress::Ip));
            let download = Download::new(Options {
                profile,
                token: self.credential.clone(),
                name: job.title.name.clone(),
                multicast: job.kind == Kind::Fill,
            });
            let download = download.with_sockets(self.sockets).on_line(&Line::new());
            let download = download.expect_hash(job.title.layout.object()).taking_wanted_on_top();
            let (stock, networks) = (self.stock.clone(), self.networks.clone());
            stock.begin(&job, download.control());
            thread::Builder::new().name("fill".into()).spawn(move || {
                let fault = fetch(download, &job, &stock.fills);
                lock(&networks).push(network);
                stock.end(&job, fault);
            })?;
        }
        Ok(())
    }
}

/// If it fails, returns whether the disk is at fault.
fn fetch(
    download: Download,
    Job { title, kind, replica, rows }: &Job,
    fills: &Fills,
) -> Option<bool> {
    let (copy, title) = (Copy { replica: replica.clone(), id: title.copy() }, title.name.as_str());
    tracing::info!(title, ?kind, "downloading");
    let mut held_bytes = None;
    let mut sink = ReplicaSink { copy, rows, fills, control: download.control() };
    let outcome = download.run(&mut sink, &mut |event| match event {
        Event::NoMulticast(cause) => tracing::warn!(%cause, "no multicast reaches this relay"),
        Event::Progress(progress) => _ = held_bytes.get_or_insert(progress.received_bytes),
        _ => {}
    });
    match outcome {
        Ok(summary) => {
            let unicast_bytes = summary.progress.unicast_bytes;
            tracing::info!(title, held_bytes, unicast_bytes, "downloaded");
            None
        }
        Err(Error::Cancelled) => None,
        Err(error) => {
            tracing::error!(title, %error, "can't download a title");
            Some(matches!(error, Error::Sink(_)))
        }
    }
}

#[derive(Clone)]
struct Copy {
    replica: Arc<Replica>,
    id: CopyId,
}

struct ReplicaSink<'a> {
    copy: Copy,
    rows: &'a Path,
    fills: &'a Fills,
    control: Control,
}

impl Sink for ReplicaSink<'_> {
    fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
        if layout.stored() != self.copy.id.layout {
            return Err(
                io::Error::other("the title has been published again in other blocks").into()
            );
        }
        let held = self.copy.replica.held();
        self.fills.begin(self.copy.id, held.clone(), self.control.clone());
        Ok(held)
    }

    fn write(&mut self, _: u64, block: &ProvenBlock) -> Result<(), SinkError> {
        self.copy.replica.write(block).map_err(io::Error::other)?;
        self.fills.arrive(&self.copy.id, block);
        Ok(())
    }

    fn finish(&mut self) -> Result<(), SinkError> {
        Ok(self.copy.replica.complete().map_err(io::Error::other)?)
    }

    fn has_own_scratch(&self) -> bool {
        true
    }

    fn scratch(&mut self, layout: &Layout) -> Result<Option<Arc<dyn Scratch>>, SinkError> {
        self.rows.parent().map_or(Ok(()), fs::create_dir_all)?;
        Ok(Some(Arc::new(ScratchFile::open(self.rows, layout)?.beside_reserved_blocks())))
    }

    fn block_reader(&self) -> Option<Arc<dyn BlockReader>> {
        Some(Arc::new(self.copy.clone()))
    }
}

impl BlockReader for Copy {
    fn read_block(&self, offset: u64, bytes: &mut [u8]) -> bool {
        let block = self.replica.read((offset >> self.id.layout.block_log2()) as u32);
        block.map(|block| bytes.copy_from_slice(block.data())).is_some()
    }
}
