//! Fetches spans of a part, with several requests at once, and gives them in order.
//!
//! The order matters to an unpacker, which has room for only a few frames that are partly there.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tidecast_wire::mirror::CHUNK_BYTES;
use tidecast_wire::pages::Pages;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::task::AbortHandle;

use super::files::{Failure, Files};
use crate::{Coding, Name, lock};

/// As many connections as a browser opens to one server.
const MOST_REQUESTS: usize = 6;
/// Requests go out early enough to leave this many round trips' bytes on order.
const ROUND_TRIPS_AHEAD: u32 = 3;
/// They also leave this much of the line's time on order, up to one file, which hides a connection's slow start. A slow
/// line then mostly has one request, and loses little to a pause or a failure.
const TIME_AHEAD: Duration = Duration::from_secs(1);
/// Besides those, this many bytes may wait in memory for their turn or for the disk.
const WAITING_BYTES: u64 = 2 * CHUNK_BYTES;
/// The rate is measured over this long.
const RATE_SAMPLE: Duration = Duration::from_millis(100);

/// Its requests end when it is dropped.
pub(super) struct Chunks {
    part: Arc<Part>,
    /// Runs of spans, each within one file.
    unasked: VecDeque<Range<u32>>,
    asked: VecDeque<Request>,
    /// The bytes of the spans that have been given.
    given: u64,
    /// In bytes a second, with when and at what count it was last measured.
    rate: (f64, Instant, u64),
}

/// What all the requests share.
struct Part {
    files: Files,
    owner: Name,
    folder: String,
    coding: Coding,
    length: u64,
    spare: Spare,
}

struct Request {
    spans: UnboundedReceiver<Result<Span, Failure>>,
    length: u64,
    received: Arc<AtomicU64>,
    given: u64,
    task: AbortHandle,
}

/// The bytes of a span, which are not yet proven.
pub(super) struct Span {
    pub number: u32,
    length: usize,
    /// `None` only while it is dropped.
    buffer: Option<Pages>,
    spare: Spare,
}

/// Buffers to use again. Fresh memory would cost a fault for every page.
type Spare = Arc<Mutex<Vec<Pages>>>;

impl Chunks {
    /// `spans` are in rising order.
    pub fn new(files: Files, owner: &Name, layout: &crate::Layout, spans: &[u32]) -> Self {
        let coding = Coding::new(layout);
        let file_of = |span| coding.span_range(span).start / CHUNK_BYTES;
        let runs = spans.chunk_by(|&one, &next| one + 1 == next && file_of(one) == file_of(next));
        let unasked = runs.map(|run| run[0]..run[0] + run.len() as u32).collect();
        let rate = (0.0, Instant::now(), files.flow.received());
        let folder = tidecast_wire::mirror::part_folder(owner, layout.object());
        let (owner, length, spare) = (owner.clone(), layout.length(), Default::default());
        let part = Part { files, owner, folder, coding, length, spare };
        Self { part: part.into(), unasked, asked: VecDeque::new(), given: 0, rate }
    }

    pub fn is_done(&self) -> bool {
        self.unasked.is_empty() && self.asked.is_empty()
    }

    /// The bytes that have come, whether or not they have been given.
    pub fn received(&self) -> u64 {
        let waiting = self.asked.iter().map(|it| it.received.load(Relaxed) - it.given);
        self.given + waiting.sum::<u64>()
    }

    /// Sends the requests that it takes to keep the line full. It must be called within the client's runtime.
    pub fn top_up(&mut self) {
        self.measure_rate();
        let bytes_in = |time: Duration| (self.rate.0 * time.as_secs_f64()) as u64;
        let in_flight = bytes_in(ROUND_TRIPS_AHEAD * self.part.files.flow.latency());
        let ahead = bytes_in(TIME_AHEAD).min(CHUNK_BYTES).max(in_flight);
        let ahead = ahead.min(MOST_REQUESTS as u64 * CHUNK_BYTES).min(self.part.files.flow.slice());
        while let Some(next) = self.unasked.front() {
            let open =
                Vec::from_iter(self.asked.iter().map(Request::unreceived).filter(|it| *it > 0));
            let is_due = open.iter().sum::<u64>() <= ahead;
            let (bytes, in_memory) =
                (self.part.bytes_of(next), self.asked.iter().map(|it| it.length - it.given));
            let fits = in_memory.sum::<u64>() + bytes.end - bytes.start <= WAITING_BYTES + ahead;
            if !is_due || !fits || open.len() == MOST_REQUESTS {
                return;
            }
            let next = self.unasked.pop_front().expect("it has just been seen");
            self.asked.push_back(Request::send(self.part.clone(), next));
        }
    }

    /// The next span. It never comes if no request is open, and nothing is lost if the wait is given up.
    pub async fn next(&mut self) -> Result<Span, Failure> {
        let Some(first) = self.asked.front_mut() else { return std::future::pending().await };
        let span =
            first.spans.recv().await.expect("a request ends with its last span or an error")?;
        first.given += span.length as u64;
        self.given += span.length as u64;
        if first.given == first.length {
            self.asked.pop_front();
        }
        Ok(span)
    }

    /// Ends the requests, and gives the whole spans that were waiting for their turn.
    pub fn into_arrived(self) -> Vec<Span> {
        let mut arrived = Vec::new();
        for mut request in self.asked {
            arrived.extend(std::iter::from_fn(|| request.spans.try_recv().ok()?.ok()));
        }
        arrived
    }

    fn measure_rate(&mut self) {
        let (rate, since, count) = self.rate;
        if since.elapsed() >= RATE_SAMPLE {
            let now = self.part.files.flow.received();
            let sample = (now - count) as f64 / since.elapsed().as_secs_f64();
            // A gap between requests must not make the next one later still.
            self.rate = (sample.max(0.75 * rate), Instant::now(), now);
        }
    }
}

impl Part {
    fn bytes_of(&self, spans: &Range<u32>) -> Range<u64> {
        self.coding.span_range(spans.start).start..self.coding.span_range(spans.end - 1).end
    }

    async fn fetch(
        &self,
        spans: Range<u32>,
        received: &AtomicU64,
        give: &UnboundedSender<Result<Span, Failure>>,
    ) -> Result<(), Failure> {
        let bytes = self.bytes_of(&spans);
        let (file, start) = (bytes.start / CHUNK_BYTES, bytes.start % CHUNK_BYTES);
        let (path, length) = (format!("{}/{file}", self.folder), bytes.end - bytes.start);
        let file_length = CHUNK_BYTES.min(self.length - file * CHUNK_BYTES);
        let (mut number, mut partial) = (spans.start, None);
        let take = |mut piece: &[u8]| {
            received.fetch_add(piece.len() as u64, Relaxed);
            while !piece.is_empty() {
                let mut span = partial.take().unwrap_or_else(|| self.empty_span(number));
                let whole = self.coding.span_len(number);
                let own = piece.split_off(..piece.len().min(whole - span.length));
                span.append(own.expect("it has as many"));
                if span.length < whole {
                    partial = Some(span);
                } else {
                    let _is_being_aborted = give.send(Ok(span));
                    number += 1;
                }
            }
        };
        self.files.read(&path, start..start + length, file_length, take).await
    }

    fn empty_span(&self, number: u32) -> Span {
        let buffer = lock(&self.spare).pop().unwrap_or_else(|| Pages::new(self.coding.span_len(0)));
        Span { number, length: 0, buffer: Some(buffer), spare: self.spare.clone() }
    }
}

impl Request {
    fn send(part: Arc<Part>, spans: Range<u32>) -> Self {
        let (bytes, (give, taken)) = (part.bytes_of(&spans), mpsc::unbounded_channel());
        let received = Arc::new(AtomicU64::new(0));
        let counter = received.clone();
        let task = tokio::spawn(async move {
            if let Err(failure) = part.fetch(spans, &counter, &give).await {
                let failure = part.files.unless_outdated(&part.owner, failure).await;
                let _is_being_aborted = give.send(Err(failure));
            }
        });
        let length = bytes.end - bytes.start;
        Self { spans: taken, length, received, given: 0, task: task.abort_handle() }
    }

    fn unreceived(&self) -> u64 {
        self.length - self.received.load(Relaxed)
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        self.task.abort();
    }
}

impl Span {
    /// They start on a page of memory.
    pub fn bytes(&self) -> &[u8] {
        &self.buffer.as_ref().expect("it is not being dropped")[..self.length]
    }

    fn append(&mut self, bytes: &[u8]) {
        let buffer = self.buffer.as_mut().expect("it is not being dropped");
        buffer[self.length..][..bytes.len()].copy_from_slice(bytes);
        self.length += bytes.len();
    }
}

impl Drop for Span {
    fn drop(&mut self) {
        lock(&self.spare).extend(self.buffer.take());
    }
}
