//! The application's side of a download: its sink and its event handler.
//!
//! Either may wait for a disk, so they run on the thread that called the download, and the network
//! runs on another, which never waits for them.

use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::{io, mem, panic, thread};

use crate::{BlockSet, Control, Event, Layout, ProvenBlock, Sink, SinkError};

/// Something for the application to do.
pub(crate) enum Job {
    Open(Layout),
    Write(ProvenBlock),
    Tell(Event),
}

/// What came of a [`Job`].
pub(crate) enum Done {
    Opened(BlockSet),
    Written(ProvenBlock),
    Told,
    /// The sink has failed, and takes nothing more.
    Failed,
}

/// The network's way to the application.
pub(crate) trait Jobs {
    /// Returns the outcome if the job was done on the spot.
    fn submit(&mut self, job: Job) -> Option<Done>;

    /// Sends off what was submitted, and returns the outcomes that have come back.
    fn exchange(&mut self) -> Vec<Done>;
}

pub(crate) struct Application<'a> {
    pub sink: &'a mut dyn Sink,
    pub events: &'a mut dyn FnMut(Event),
    pub failure: Option<SinkError>,
}

impl Application<'_> {
    /// Runs `network` on another thread, and does its jobs until it has ended and none is left.
    pub fn serve<T: Send>(
        &mut self,
        control: &Control,
        network: impl FnOnce(&mut dyn Jobs) -> T + Send,
    ) -> io::Result<T> {
        thread::scope(|scope| {
            let ((jobs, batches), (answers, done)) = (mpsc::channel(), mpsc::channel());
            let mut queue = Queue { batch: Vec::new(), jobs, done };
            let named = thread::Builder::new().name("network".into());
            let network = named.spawn_scoped(scope, move || network(&mut queue))?;
            for job in batches.into_iter().flatten() {
                let done = self.perform(job);
                let urgent = matches!(done, Done::Opened(_) | Done::Failed);
                if answers.send(done).is_ok() && urgent {
                    control.wake();
                }
            }
            Ok(network.join().unwrap_or_else(|cause| panic::resume_unwind(cause)))
        })
    }

    fn perform(&mut self, job: Job) -> Done {
        let outcome = match job {
            Job::Tell(event) => {
                (self.events)(event);
                Ok(Done::Told)
            }
            _ if self.failure.is_some() => Ok(Done::Failed),
            Job::Open(layout) => self.sink.open(&layout).map(Done::Opened),
            Job::Write(block) => {
                let offset = block.layout().block_range(block.index()).start;
                self.sink.write(offset, &block).map(|()| Done::Written(block))
            }
        };
        outcome.unwrap_or_else(|error| {
            self.failure = Some(error);
            Done::Failed
        })
    }
}

impl Jobs for Application<'_> {
    fn submit(&mut self, job: Job) -> Option<Done> {
        Some(self.perform(job))
    }

    fn exchange(&mut self) -> Vec<Done> {
        Vec::new()
    }
}

/// Jobs go in batches, so that one wake of the application serves several.
struct Queue {
    batch: Vec<Job>,
    jobs: Sender<Vec<Job>>,
    done: Receiver<Done>,
}

impl Queue {
    fn send(&mut self) {
        if !self.batch.is_empty() {
            let _shows_in_exchange = self.jobs.send(mem::take(&mut self.batch));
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
                Err(TryRecvError::Disconnected) => return vec![Done::Failed],
            }
        }
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        self.send();
    }
}
