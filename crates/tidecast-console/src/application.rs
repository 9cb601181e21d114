//! The application's side of a download: its storage and its event handler.
//!
//! Either may wait for a disk, so the network runs on a thread of its own, which never waits for them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::time::Instant;
use std::{io, mem};

use tidecast_wire::code::{Decoded, HashList};
use tidecast_wire::ids::BlockIndex;

use crate::long_call::{Busy, telling};
use crate::storage::{Finding, Inventory, KeptRows, Settings, Storage};
use crate::worker::Wake;
use crate::{Control, Event, Generation, Layout, ProvenBlock, ReceivedRow, Sink, SinkError};

/// Something for the application to do.
pub(crate) enum Job {
    Open(Layout),
    Write(ProvenBlock),
    Forget(BlockIndex),
    Keep(ReceivedRow),
    Learn(Arc<HashList>),
    Decode(Generation),
    Tell(Event),
}

/// What came of a [`Job`].
pub(crate) enum Done {
    /// If it `will_search`, nothing should be fetched until [`Done::Searched`].
    Opened {
        inventory: Inventory,
        will_search: bool,
    },
    /// A block of this many bytes.
    Written(usize),
    Kept {
        row: ReceivedRow,
        takes_more: bool,
    },
    Searched(Inventory),
    Decoded {
        generation: Generation,
        outcome: Decoded,
        /// If the disk has proved faster than it seemed.
        disk_rate: Option<u64>,
    },
    Told,
    /// The application takes nothing more, and knows why.
    Halted,
}

/// The network's way to the application.
pub(crate) trait Jobs {
    /// Returns the outcome if the job was done on the spot.
    fn submit(&mut self, job: Job) -> Option<Done>;

    /// Sends off what was submitted, and returns the outcomes that have come back.
    fn exchange(&mut self) -> Vec<Done>;
}

/// One opening of a sink.
pub(crate) struct Application<'a> {
    sink: &'a mut dyn Sink,
    events: &'a mut dyn FnMut(Event),
    settings: &'a Settings,
    control: &'a Control,
    /// Wakes the thread that calls the sink.
    wake: Wake,
    storage: Option<Storage>,
    failure: Option<SinkError>,
    /// When each decode that has yet to end was ordered.
    decodes: VecDeque<Instant>,
}

impl<'a> Application<'a> {
    pub fn new(
        sink: &'a mut dyn Sink,
        events: &'a mut dyn FnMut(Event),
        settings: &'a Settings,
        control: &'a Control,
    ) -> Self {
        let network = control.clone();
        let wake = Arc::new(move || network.wake());
        let (storage, failure, decodes) = Default::default();
        Self { sink, events, settings, control, wake, storage, failure, decodes }
    }

    /// Runs `network` on another thread, and does its jobs until it has ended and none is left.
    pub fn serve<T: Send>(
        &mut self,
        busy: &Busy,
        network: impl FnOnce(&mut dyn Jobs) -> T + Send,
    ) -> io::Result<T> {
        let ((jobs, batches), (answers, done)) = (mpsc::channel(), mpsc::channel());
        let empty_batches = jobs.clone();
        self.wake = Arc::new(move || drop(empty_batches.send(Some(Vec::new()))));
        let mut queue = Queue { batch: Vec::new(), jobs, done };
        let control = self.control;
        let answer = move |done: Done| {
            let can_wait = matches!(done, Done::Written(_) | Done::Kept { .. } | Done::Told);
            if answers.send(done).is_ok() && !can_wait {
                control.wake();
            }
        };
        // It owns its ends of the channels, so that a panic closes them and the network stops.
        let do_jobs = move || {
            // The worker sends an empty batch for each result, so the two take turns.
            while let Ok(Some(batch)) =
                batches.try_recv().or_else(|_| busy.resting(|| batches.recv()))
            {
                if batch.is_empty() {
                    self.poll_storage().flatten().into_iter().for_each(&answer);
                }
                batch.into_iter().filter_map(|job| self.perform(job)).for_each(&answer);
            }
        };
        let both = tidecast_threads::beside("network", move || network(&mut queue), do_jobs);
        Ok(both.map_err(crate::no_thread)?.0)
    }

    /// Ends any decode, and says why the application stopped taking jobs, if it did.
    pub fn close(self) -> Result<KeptRows, SinkError> {
        self.failure.map_or(Ok(()), Err)?;
        self.storage.map_or(Ok(None), |storage| storage.close(self.sink))
    }

    fn perform(&mut self, job: Job) -> Option<Done> {
        let outcome = match (job, &mut self.storage) {
            (Job::Tell(event), _) => {
                (self.events)(event);
                Ok(Some(Done::Told))
            }
            _ if self.failure.is_some() => Ok(Some(Done::Halted)),
            (Job::Open(layout), _) => self.open(layout).map(Some),
            (_, None) => unreachable!("a client puts nothing out before its object"),
            (Job::Write(block), Some(storage)) => {
                let written = Done::Written(block.data().len());
                storage.take(self.sink, block).map(|()| Some(written))
            }
            (Job::Forget(block), Some(storage)) => {
                storage.forget(block);
                Ok(None)
            }
            (Job::Keep(row), Some(storage)) => storage
                .keep(&row)
                .map(|()| Some(Done::Kept { row, takes_more: storage.takes_rows() })),
            (Job::Learn(hashes), Some(storage)) => storage.learn_hashes(hashes).map(|()| None),
            (Job::Decode(generation), Some(storage)) => {
                self.decodes.push_back(Instant::now());
                storage.decode(generation).map(|()| None)
            }
        };
        outcome.unwrap_or_else(|error| Some(self.halt(error)))
    }

    fn open(&mut self, layout: Layout) -> Result<Done, SinkError> {
        let (settings, wake) = (self.settings, &self.wake);
        let open = |sink: &mut dyn Sink| Storage::open(sink, layout, settings, wake.clone());
        let storage = telling(self.sink, self.events, open)?;
        let storage = self.storage.insert(storage);
        Ok(Done::Opened { inventory: storage.inventory(), will_search: storage.has_old_versions() })
    }

    /// `None` if the worker had no result, and otherwise what the network should be told of it.
    fn poll_storage(&mut self) -> Option<Option<Done>> {
        Some(match self.storage.as_mut()?.poll(self.sink).transpose()? {
            Ok(Finding::Step) => None,
            Ok(Finding::Decoded(generation, outcome)) => {
                let (storage, ordered) = (self.storage.as_mut()?, self.decodes.pop_front());
                let written = ordered.filter(|_| outcome == Decoded::Proven);
                let disk_rate = written.and_then(|at| storage.review_disk(at.elapsed()));
                Some(Done::Decoded { generation, outcome, disk_rate })
            }
            Ok(Finding::Searched) => Some(Done::Searched(self.storage.as_ref()?.inventory())),
            Err(error) => Some(self.halt(error)),
        })
    }

    fn halt(&mut self, why: SinkError) -> Done {
        (self.storage, self.failure) = (None, Some(why));
        Done::Halted
    }
}

impl Jobs for Application<'_> {
    fn submit(&mut self, job: Job) -> Option<Done> {
        self.perform(job)
    }

    /// It takes one result at a time, so that the network has its turn in between.
    fn exchange(&mut self) -> Vec<Done> {
        let done = self.poll_storage().inspect(|_| self.control.wake());
        done.flatten().into_iter().collect()
    }
}

/// Jobs go in batches, so that one wake of the application serves several. `None` follows the last.
struct Queue {
    batch: Vec<Job>,
    jobs: Sender<Option<Vec<Job>>>,
    done: Receiver<Done>,
}

impl Queue {
    fn send(&mut self) {
        if !self.batch.is_empty() {
            let _shows_in_exchange = self.jobs.send(Some(mem::take(&mut self.batch)));
        }
    }
}

impl Jobs for Queue {
    fn submit(&mut self, job: Job) -> Option<Done> {
        self.batch.push(job);
        None
    }

    fn exchange(&mut self) -> Vec<Done> {
        self.send();
        let mut outcomes = Vec::new();
        loop {
            match self.done.try_recv() {
                Ok(done) => outcomes.push(done),
                Err(TryRecvError::Empty) => return outcomes,
                // The application has panicked.
                Err(TryRecvError::Disconnected) => return vec![Done::Halted],
            }
        }
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        self.send();
        let _ = self.jobs.send(None);
    }
}
