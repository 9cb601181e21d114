//! Threads that prove a mirror's spans and give them to the sink's own writer, as those of a decode do.

use std::io;
use std::panic::{self, AssertUnwindSafe};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::thread;

use tidecast_threads::{Stack, Task};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use super::chunks::Span;
use crate::{HashList, SpanWriter, lock, no_thread};

/// The spans that wait for a thread, or are being written, have this many bytes at most.
const QUEUE_BYTES: usize = 4 << 20;

/// Dropping it waits for the spans that it has been given.
pub(super) struct Writers {
    queue: Option<Sender<Span>>,
    outcomes: UnboundedReceiver<thread::Result<Written>>,
    threads: Vec<Task<()>>,
    queued_bytes: usize,
}

pub(super) struct Written {
    pub span: u32,
    bytes: usize,
    /// `false` if the span was wrong.
    pub outcome: io::Result<bool>,
}

impl Writers {
    pub fn start(
        writer: &Arc<dyn SpanWriter>,
        hashes: &Arc<HashList>,
        most_threads: usize,
    ) -> io::Result<Self> {
        let ((queue, spans), (tell, outcomes)) = (mpsc::channel::<Span>(), unbounded_channel());
        let (spans, mut threads) = (Arc::new(Mutex::new(spans)), Vec::new());
        for _ in 0..writer.most_threads().min(most_threads).max(1) {
            let (spans, tell) = (spans.clone(), tell.clone());
            let (writer, hashes) = (writer.clone(), hashes.clone());
            let write = move |span: &Span| {
                let proven = hashes.prove_span(span.number, span.bytes());
                let outcome = proven.map_or(Ok(false), |it| writer.write_span(&it).map(|()| true));
                Written { span: span.number, bytes: span.bytes().len(), outcome }
            };
            let work = move || {
                while let Ok(span) = { lock(&spans).recv() } {
                    let written = panic::catch_unwind(AssertUnwindSafe(|| write(&span)));
                    let _the_download_has_ended = tell.send(written);
                }
            };
            match tidecast_threads::spawn("mirror", Stack::Usual, work) {
                Ok(thread) => threads.push(thread),
                Err(cause) if threads.is_empty() => return Err(no_thread(cause)),
                Err(_) => break,
            }
        }
        Ok(Self { queue: Some(queue), outcomes, threads, queued_bytes: 0 })
    }

    pub fn is_full(&self) -> bool {
        self.queued_bytes >= QUEUE_BYTES
    }

    pub fn is_idle(&self) -> bool {
        self.queued_bytes == 0
    }

    pub fn submit(&mut self, span: Span) {
        self.queued_bytes += span.bytes().len();
        let queue = self.queue.as_ref().expect("it is not being dropped");
        assert!(queue.send(span).is_ok(), "the threads last as long as the queue");
    }

    /// What came of a span. Nothing is lost if the wait is given up.
    pub async fn next(&mut self) -> Written {
        let outcome = self.outcomes.recv().await.expect("the threads last as long as the queue");
        let written = outcome.unwrap_or_else(|cause| panic::resume_unwind(cause));
        self.queued_bytes -= written.bytes;
        written
    }
}

impl Drop for Writers {
    fn drop(&mut self) {
        self.queue = None;
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}
