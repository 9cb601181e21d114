//! Sends an object's bytes in order, while they arrive in any order.
//!
//! The next block may be the last that channels bring, hours from now, and a client gives up on a
//! silent server within a minute. Fetching in order would send everything by unicast. So a response
//! that is about to reach a missing block holds back what it has left, and *drips* that out. It asks
//! for a block by unicast only when it is running dry.
//!
//! A cache in front asks for one *slice* of a title at a time, and its other clients hear nothing
//! until that is whole. So a slice that has waited for some seconds is fetched too.

use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::Frame;
use tidecast_console::{Name, ProvenReader};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::Gateway;
use crate::object::{Lease, State};
use crate::problem::Problem;

/// What one read of the disk takes in, which is the largest block. A response holds up to three.
const CHUNK: u64 = 256 << 10;
/// A drip is just over the 1 KiB a second below which some clients give up.
const DRIP: u64 = 640;
const DRIP_INTERVAL: Duration = Duration::from_millis(500);
/// What is held back before a missing block, which lasts for 14 minutes.
const RESERVE: u64 = 1 << 20;
/// With less than this, which lasts for 13 s, the missing block is wanted.
const LOW: u64 = 16 << 10;
/// Channels first have this long to bring it, so that short downloads and ranges need no unicast.
const CHANNELS_FIRST: Duration = Duration::from_secs(4);
/// The largest range that counts as a slice, and how long one waits. One slice of a title is fetched
/// in each such time, which bounds the unicast at about 3 Mbit/s.
const SLICE_BYTES: u64 = 2 << 20;
const SLICE_WAIT: Duration = Duration::from_secs(5);
/// A response ends when it has had nothing to send for this long, and the download knows why.
const GIVE_UP: Duration = Duration::from_secs(60);

/// A piece of a response's body.
pub(crate) enum Piece {
    Text(String),
    Object(Range<u64>),
}

impl Piece {
    pub fn len(&self) -> u64 {
        match self {
            Self::Text(text) => text.len() as u64,
            Self::Object(range) => range.end - range.start,
        }
    }
}

pub(crate) enum Body {
    Whole(Option<Bytes>),
    Stream(mpsc::Receiver<Bytes>),
}

/// A stream that ends short of its `Content-Length` closes the connection, so the client knows.
impl hyper::body::Body for Body {
    type Data = Bytes;
    type Error = std::convert::Infallible;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let next = match self.get_mut() {
            Self::Whole(bytes) => Poll::Ready(bytes.take()),
            Self::Stream(chunks) => chunks.poll_recv(context),
        };
        next.map(|bytes| bytes.map(|bytes| Ok(Frame::data(bytes))))
    }
}

/// Fills one response's [`Body`].
pub(crate) struct Writer {
    gateway: Arc<Gateway>,
    name: Name,
    lease: Lease,
    chunks: mpsc::Sender<Bytes>,
    /// Its ranges, if they are all wanted, so that it has no cause to hold any bytes back.
    hurried: Option<Vec<Range<u64>>>,
    last_sent: Instant,
}

/// Why a body ended early.
pub(crate) enum Cut {
    ClientLeft,
    Problem(Problem),
}

impl Writer {
    pub fn new(
        gateway: Arc<Gateway>,
        name: Name,
        lease: Lease,
        hurried: Option<Vec<Range<u64>>>,
    ) -> (Self, Body) {
        let (chunks, body) = mpsc::channel(1);
        lease.want(hurried.clone().unwrap_or_default());
        (
            Self { gateway, name, lease, chunks, hurried, last_sent: Instant::now() },
            Body::Stream(body),
        )
    }

    pub async fn write(mut self, pieces: Vec<Piece>) -> Result<(), Cut> {
        let length = self.lease.object().layout.length();
        let is_slice =
            matches!(&pieces[..], [one] if one.len() <= SLICE_BYTES && one.len() < length);
        for piece in pieces {
            match piece {
                Piece::Text(text) => self.send(text.into()).await?,
                Piece::Object(range) => self.write_range(range, is_slice).await?,
            }
        }
        Ok(())
    }

    async fn write_range(&mut self, mut rest: Range<u64>, is_slice: bool) -> Result<(), Cut> {
        let began = Instant::now();
        let is_cheap = self.lease.object().is_large_and_starting();
        let wanted_from = began + if is_cheap { Duration::ZERO } else { CHANNELS_FIRST };
        while !rest.is_empty() {
            let State { reader, hindrance, failure, .. } =
                self.lease.state.borrow_and_update().clone();
            let proven_to = reader.as_ref().map_or(rest.start, |it| it.proven_until(rest.start));
            let ahead = proven_to.min(rest.end) - rest.start;
            let (now, next_drip) = (Instant::now(), self.last_sent + DRIP_INTERVAL);
            let problem = failure.as_ref().or(hindrance.as_ref());
            let is_twins = problem
                .filter(|it| it.is_about_the_name() && self.lease.object().name != self.name);
            if let Some(problem) = is_twins.filter(|_| proven_to < rest.end) {
                self.take_over(problem.clone()).await?;
                continue;
            }
            let is_overdue = is_slice && proven_to < rest.end && now - began >= SLICE_WAIT;
            if is_overdue && self.hurried.is_none() && self.lease.may_hurry_slice(SLICE_WAIT) {
                self.lease.want(self.hurried.insert(Vec::from([rest.clone()])).clone());
            }
            let length = match () {
                () if proven_to >= rest.end || failure.is_some() => ahead,
                () if self.hurried.is_some() && ahead > LOW => ahead - LOW,
                () if ahead > RESERVE => ahead - RESERVE,
                () if now >= next_drip => ahead.min(DRIP),
                () => 0,
            };
            if self.hurried.is_none() {
                let is_dry = proven_to < rest.end && ahead < LOW && now >= wanted_from;
                self.lease.want(Vec::from_iter(is_dry.then(|| proven_to..proven_to + 1)));
            }
            if let Some(reader) = reader.filter(|_| length > 0) {
                // A read that ends at a block's end checks no block twice.
                let end = (rest.start + length).min((rest.start / CHUNK + 1) * CHUNK);
                let bytes = self.read(reader, rest.start..end).await?;
                self.gateway.metrics.sent_bytes.inc_by(bytes.len() as u64);
                rest.start += bytes.len() as u64;
                self.send(bytes).await?;
            } else if let Some(why) = failure.or(hindrance.filter(|_| now > next_drip + GIVE_UP)) {
                return Err(Cut::Problem(why));
            } else {
                tokio::select! {
                    _ = self.lease.state.changed() => {}
                    () = sleep_until(if ahead > 0 { next_drip } else { now + DRIP_INTERVAL }) => {}
                    () = self.chunks.closed() => return Err(Cut::ClientLeft),
                }
            }
        }
        Ok(())
    }

    /// Ends a download under another name of the same bytes, which the fleet has stopped serving, and
    /// starts one under this response's own.
    async fn take_over(&mut self, problem: Problem) -> Result<(), Cut> {
        let object = self.lease.object();
        self.gateway.note(&object.name, &problem);
        object.fail(problem);
        self.lease = self.gateway.lease(&self.name, object.layout).await.map_err(Cut::Problem)?;
        self.lease.want(self.hurried.clone().unwrap_or_default());
        Ok(())
    }

    async fn read(&self, reader: ProvenReader, range: Range<u64>) -> Result<Bytes, Cut> {
        let read = tokio::task::spawn_blocking(move || {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            let length = reader.read_at(range.start, &mut bytes)?;
            bytes.truncate(length);
            Ok(bytes.into())
        });
        read.await.unwrap_or_else(|failed| Err(failed.into())).map_err(|error: std::io::Error| {
            // The next request opens the object again, and fetches what is damaged.
            let problem = Problem::Local(format!("the store can't be read: {error}"));
            self.lease.object().fail(problem.clone());
            Cut::Problem(problem)
        })
    }

    async fn send(&mut self, bytes: Bytes) -> Result<(), Cut> {
        self.chunks.send(bytes).await.map_err(|_| Cut::ClientLeft)?;
        self.last_sent = Instant::now();
        Ok(())
    }
}
