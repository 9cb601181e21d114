//! Sends an object's bytes in order, while they arrive in any order.
//!
//! A response that wants little of an object, or whose client is being timed, has its next bytes fetched by
//! unicast. Any other waits for channels, which prove their first block hours from now, while a client
//! gives up on a silent server within a minute. So it holds back what it has left before a missing
//! block, and *drips* that out. It asks for a block by unicast only when it is running dry.
//!
//! A cache in front asks for one *slice* of a title at a time, and its other clients hear nothing
//! until that is whole. So every slice that has waited for some seconds is fetched too. A cache cuts its
//! client off if one slice is refused, so a slice that is only late is not.

mod place;
mod reading;

use std::collections::VecDeque;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use hyper::body::Frame;
use tidecast_console::Layout;
use tokio::sync::mpsc::{self, OwnedPermit};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout_at};

use self::place::STORE_RETRY;
use self::reading::Reading;
use crate::Gateway;
use crate::access::Credentials;
use crate::demand::ClientName;
use crate::limit::Limit;
use crate::memory::WINDOW;
use crate::names::PATIENCE;
use crate::object::{Lease, Reader, State};
use crate::pace::Pace;
use crate::problem::Problem;
use crate::read_ahead::ReadAhead;
use crate::unread::Ends;

/// What one read of the disk takes in, which is the largest block. A response holds up to two.
const CHUNK: u64 = 256 << 10;
/// A drip is just over the 1 KiB a second below which some clients give up.
const DRIP: u64 = 640;
/// When its block is late, a drip is at most this share of what is left, which then lasts over a minute.
const LAST_DRIPS: u64 = 16;
const DRIP_INTERVAL: Duration = Duration::from_millis(500);
/// What is held back before a missing block, which lasts for 14 minutes.
const RESERVE: u64 = 1 << 20;
/// With less than this, which lasts for 13 s, the missing block is wanted.
const LOW: u64 = 16 << 10;
/// Channels first have this long to bring it, so that short downloads and ranges need no unicast.
/// Only an order shows that an edge is dead, so the rest of a request's 9 s must allow a move to another.
const CHANNELS_FIRST: Duration = Duration::from_millis(1500);
/// The least and the most that a slice has.
const SLICE_BYTES: (u64, u64) = (4 << 10, 2 << 20);
/// How long a slice waits for channels. That keeps the unicast for each of a
/// cache's clients to about 3 Mbit/s.
const SLICE_WAIT: Duration = Duration::from_secs(5);
/// How far ahead of its client a response has bytes fetched in order.
const AHEAD: u64 = 8 << 20;
/// A shorter response is not worth a trial of its client's pace. The first has this share of its
/// response, or these bytes, and begins this soon. Later ones have those bytes.
const SHORTEST_TRIED: u64 = 16 << 20;
const TRIAL: (u64, u64) = (2000, 2 << 20);
const TRIAL_BEGINS: Duration = Duration::from_secs(2);
/// A response ends when it has had nothing to send for this long, and the download knows why.
const GIVE_UP: Duration = Duration::from_secs(60);
/// A client that takes nothing for this long is cut off, so that its title can be evicted.
pub(crate) const STUCK: Duration = Duration::from_secs(300);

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
    credentials: Arc<Credentials>,
    layout: Layout,
    lease: Lease,
    chunks: mpsc::Sender<Bytes>,
    /// It is closed while no chunk is waiting to go into the socket.
    pub unwritten: watch::Sender<()>,
    ends: Ends,
    client: ClientName,
    reading: Reading,
    pace: Pace,
    reads: ReadAhead,
    /// What it has yet to send of the object.
    rest: VecDeque<Range<u64>>,
    /// Whether its bytes are fetched in order even while the object is fetched whole.
    is_hurried: bool,
    /// Unless it was hurried from the start: when it last queued for unicast, and what it has sent since.
    turn: Option<(Instant, u64)>,
    /// Whether its client is expected to ask for all that follows it.
    is_scan: bool,
    began: Instant,
    /// When it may first ask for a block to drip.
    wanted_from: Instant,
    /// If it is a slice, when that has waited long enough.
    slice_due: Option<Instant>,
    /// When it last sent a byte, or else when its request came.
    last_sent: Instant,
    /// Whether its head is on its way, so that it can no longer be refused.
    has_begun: bool,
    /// Whether the fleet's word that let its head go has yet to be used for a chunk.
    is_just_admitted: bool,
    /// Whether it waits for a refused token's renewal. It does once it has sent a byte, and a slice
    /// always does, since its refusal would cut a cache's client off.
    awaits_renewals: bool,
    /// When it may next try the store, unless that has failed it.
    store_retry: Option<Instant>,
}

/// A chunk, until the connection has written it or ended.
struct Unwritten {
    bytes: Bytes,
    _open: watch::Receiver<()>,
}

impl AsRef<[u8]> for Unwritten {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Why a body ended early.
pub(crate) enum Cut {
    ClientLeft,
    Problem(Problem),
    /// Not even what is queued for the client may be sent.
    Refused(Problem),
    Stuck,
}

impl Writer {
    /// `ranges` are the pieces of the object that it will be given to write. Its request came at `asked`.
    pub fn new(
        gateway: Arc<Gateway>,
        (credentials, ends, client, asked): (Arc<Credentials>, Ends, ClientName, Instant),
        lease: Lease,
        ranges: Vec<Range<u64>>,
        is_hurried: bool,
    ) -> (Self, Body) {
        let ((chunks, body), now, object) = (mpsc::channel(1), Instant::now(), lease.object());
        let is_scan = matches!(&ranges[..], [one] if object.demand().note_request(one));
        let is_slice = matches!(&ranges[..], [one] if is_slice(one, object.layout.length()));
        let wanted_from =
            asked + if object.is_large_and_starting() { Duration::ZERO } else { CHANNELS_FIRST };
        let (pace, rest, last_sent) = (Pace::new(now), ranges.into(), asked);
        let writer = Self {
            reading: Reading::new(gateway.names.clone(), client.clone(), object.layout),
            gateway,
            credentials,
            layout: object.layout,
            lease,
            chunks,
            unwritten: watch::Sender::default(),
            ends,
            client,
            pace,
            reads: ReadAhead::default(),
            rest,
            is_hurried,
            turn: (!is_hurried).then_some((asked, 0)),
            is_scan,
            began: now,
            wanted_from,
            slice_due: is_slice.then_some(asked + SLICE_WAIT),
            last_sent,
            has_begun: false,
            is_just_admitted: false,
            awaits_renewals: is_slice,
            store_retry: Some(now + STORE_RETRY),
        };
        (writer, Body::Stream(body))
    }

    /// Waits until it has a byte to send, as a failure can be the response's status until then.
    pub async fn begin(&mut self, deadline: Instant, is_part: bool) -> Result<(), Problem> {
        let (start, mut has_rotted) = (self.rest[0].start, false);
        let first_end =
            self.rest[0].end.min((start + 1).next_multiple_of(self.layout.block_size() as u64));
        loop {
            let State { reader, hindrance, failure, .. } = self.state(is_part).await?;
            let lacks = |range: &Range<u64>| proven_until(&reader, range.start) < range.end;
            if let Some(problem) = failure.filter(|_| self.rest.iter().any(lacks)) {
                return Err(problem);
            } else if let Some(reader) = reader.clone().filter(|it| it.proven_until(start) > start)
            {
                // Only a read shows that a stored block has not rotted since it was proven.
                if !self.read(reader, start..first_end, 0).await?.is_empty() {
                    break;
                } else if Instant::now() >= deadline {
                    return Err(hindrance.unwrap_or(Problem::NoFirstBlock));
                }
                has_rotted = !self.gateway.disk.is_late();
            } else if Instant::now() >= deadline {
                let own = if reader.is_some() { Problem::NoFirstBlock } else { Problem::Opening };
                let problem = hindrance.unwrap_or(own);
                // Nothing in memory would be there for the next try, but after rot that goes to the store again.
                let is_in_memory = matches!(reader, Some(Reader::Memory(_)));
                if (self.slice_due.is_some() || is_in_memory && !has_rotted) && problem.is_delay() {
                    break;
                }
                if !is_in_memory {
                    self.lease.object().demand().promise(start);
                }
                return Err(problem);
            } else if reader.is_some() {
                self.lease.set_beginning(true);
                self.state_need(reader.as_ref());
            }
            let until = deadline.min(Instant::now() + DRIP_INTERVAL);
            let _looks_again = timeout_at(until, self.lease.state.changed()).await;
        }
        self.lease.set_beginning(false);
        self.has_begun = true;
        Ok(())
    }

    /// Asks for the fleet's word on its head and its first chunk together. That may have changed while it began.
    pub async fn admit(&mut self, deadline: Instant) -> Result<(), Problem> {
        self.gateway.names.allow(&self.credentials, self.layout, Some(deadline)).await?;
        self.is_just_admitted = true;
        Ok(())
    }

    /// Sends nothing, and returns all of an object that has one block.
    pub async fn read_lone_block(mut self, deadline: Instant) -> Result<Bytes, Problem> {
        loop {
            self.begin(deadline, true).await?;
            let reader = self.lease.object().state().reader.ok_or(Problem::Opening)?;
            match self.read(reader, 0..self.layout.length(), 0).await? {
                bytes if !bytes.is_empty() => return Ok(bytes),
                _ if Instant::now() >= deadline => return Err(Problem::NoFirstBlock),
                _ => {}
            }
        }
    }

    pub async fn write(mut self, pieces: Vec<Piece>) -> Result<(), Cut> {
        for piece in pieces {
            match piece {
                Piece::Text(text) => {
                    let room = self.room().await?;
                    self.send(room, text.into());
                }
                Piece::Object(range) if range.is_empty() => {}
                Piece::Object(_) => self.write_range().await?,
            }
        }
        Ok(())
    }

    /// Writes the first range of `self.rest`.
    async fn write_range(&mut self) -> Result<(), Cut> {
        while let Some(rest) = self.rest.front().cloned().filter(|rest| !rest.is_empty()) {
            let room = self.room().await?;
            self.reading.note_access(self.credentials.in_use());
            let State { reader, hindrance, failure, .. } =
                self.state(true).await.map_err(Cut::Problem)?;
            let proven_to = proven_until(&reader, rest.start);
            let ahead = proven_to.min(rest.end) - rest.start;
            let (now, next_drip) = (Instant::now(), self.last_sent + DRIP_INTERVAL);
            let held = self.state_need(reader.as_ref());
            let length = match () {
                () if proven_to >= rest.end || failure.is_some() => ahead,
                () if ahead > held => ahead - held,
                () if now >= next_drip => ahead.div_ceil(LAST_DRIPS).min(DRIP),
                () => 0,
            };
            if let Some(reader) = reader.filter(|_| length > 0) {
                // A read that ends at a block's end checks no block twice.
                let end = (rest.start + length).min((rest.start / CHUNK + 1) * CHUNK);
                let bytes = self
                    .read(reader, rest.start..end, rest.start + length)
                    .await
                    .map_err(Cut::Problem)?;
                if bytes.is_empty() {
                    continue;
                }
                self.gateway.metrics.sent_bytes.inc_by(bytes.len() as u64);
                self.rest[0].start += bytes.len() as u64;
                self.reading.note_sent(rest.start..self.rest[0].start);
                self.send(room, bytes);
            } else if let Some(why) = failure.or(hindrance.filter(|_| now > next_drip + GIVE_UP)) {
                return Err(Cut::Problem(why));
            } else {
                let next_look = self.pace.next_look();
                tokio::select! {
                    _ = self.lease.state.changed() => {}
                    () = sleep_until(if ahead > 0 { next_drip.min(next_look) } else { next_look }) => {}
                    () = self.chunks.closed() => return Err(Cut::ClientLeft),
                }
            }
        }
        self.rest.pop_front();
        Ok(())
    }

    /// Tells the object what this response needs, and returns how much to hold back before a gap.
    fn state_need(&mut self, reader: Option<&Reader>) -> u64 {
        let now = Instant::now();
        if now >= self.pace.next_look() {
            self.look(now);
        }
        let gap = |range: &Range<u64>| {
            reader.map_or(range.start, |it| it.proven_until(range.start))..range.end
        };
        let gaps: Vec<_> = self.rest.iter().map(gap).filter(|gap| !gap.is_empty()).collect();
        let (Some(first), Some(next)) = (gaps.first(), self.rest.front()) else {
            // A scan's channels go on between its requests, since its lease ends while it awaits them.
            if !self.is_scan {
                self.lease.set_awaited(0);
            }
            return 0;
        };
        if self.slice_due.is_some_and(|due| now >= due) && !self.is_hurried {
            tracing::debug!(start = first.start, "fetching a slice that has waited");
            self.is_hurried = true;
        }
        let lacking: u64 = gaps.iter().map(|gap| gap.end - gap.start).sum();
        let ahead = if gap(next).is_empty() { u64::MAX } else { first.start - next.start };
        let may_try = lacking >= SHORTEST_TRIED && ahead <= RESERVE && !self.is_hurried;
        let trial = (lacking / TRIAL.0).max(TRIAL.1.min(lacking / 16));
        if may_try && !self.pace.is_on_trial() && !self.pace.is_paused() && self.lease.is_whole() {
            let is_new = now - self.began < TRIAL_BEGINS;
            let bytes = if is_new { trial } else { trial.min(TRIAL.1) };
            let received = self.lease.object().control.progress().received_bytes;
            let begun = self.limit(|limit| limit.begin_trial(now, received, (bytes, is_new)));
            begun.into_iter().for_each(|bytes| self.pace.begin_trial(now, bytes));
        }
        let (is_slow, cap_bps) = self.limit(|limit| (limit.is_slow(), limit.cap_bps()));
        // Only with no cap can a client show that it has lifted its limit, so channels stop meanwhile.
        let is_timed = is_slow || (cap_bps.is_some() && self.pace.is_on_trial());
        let awaited = match () {
            () if is_timed || self.pace.is_paused() => 0,
            () if self.is_scan => self.layout.length() - first.start,
            () => lacking,
        };
        // Whether the object is fetched whole depends on what this response awaits.
        self.lease.set_awaited(awaited);
        let window = match self.pace.trial_left() {
            _ if is_timed && (is_slow || self.pace.trial_left() > 0) => {
                (2 * trial.max(TRIAL.1)).saturating_sub(self.pace.backlog())
            }
            _ if self.is_hurried || (awaited > 0 && !self.lease.is_whole()) => AHEAD,
            0 => 0,
            left => left.min(AHEAD) + LOW,
        };
        let is_queued = self.lease.object().control.is_waiting_for_turn()
            || self.lease.object().demand().makes_way;
        let is_dry = ahead < LOW && (now >= self.wanted_from || is_queued);
        let most = match reader {
            Some(Reader::Memory(_)) => WINDOW.min(next.end - next.start),
            _ => u64::MAX,
        };
        let mut wants = first_bytes(&self.rest, window.min(most));
        // The shortest want goes first, so no response is silent while others' windows are fetched.
        wants.extend((is_dry && (window == 0 || ahead == 0)).then(|| first.start..first.start + 1));
        let queued = self.turn.map(|(since, _)| since.into_std());
        self.lease.set_wants(wants, queued, cap_bps.filter(|_| !is_timed && self.lease.is_whole()));
        match window {
            0 => RESERVE,
            // Sent at once, a trial's bytes show a limit that is near the line's rate too.
            _ if !is_timed && !self.is_hurried && self.pace.trial_left() > 0 && ahead < window => {
                ahead
            }
            _ => LOW,
        }
    }

    /// Finds out how much the client has read, and what that shows of its limit.
    fn look(&mut self, now: Instant) {
        let (is_slow, is_on_trial) = (self.limit(|it| it.is_slow()), self.pace.is_on_trial());
        let look = self.pace.look(now, self.ends.unread(), is_slow);
        if is_slow || is_on_trial {
            let progress = self.lease.object().control.progress();
            let may_end = progress.total_bytes - progress.received_bytes >= SHORTEST_TRIED;
            self.limit(|limit| limit.note(now, &look, may_end));
        }
    }

    fn limit<T: Default>(&self, with: impl FnOnce(&mut Limit) -> T) -> T {
        self.lease.object().demand().limit(&self.client).map(with).unwrap_or_default()
    }

    /// Waits until the client can take a chunk, and the fleet allows that.
    async fn room(&mut self) -> Result<OwnedPermit<Bytes>, Cut> {
        loop {
            let (next_look, stalled_for) = (self.pace.next_look(), self.pace.stalled_for());
            if stalled_for >= STUCK {
                return Err(Cut::Stuck);
            }
            let room = timeout_at(next_look, self.chunks.clone().reserve_owned()).await;
            if !std::mem::take(&mut self.is_just_admitted) {
                let by = (!self.awaits_renewals).then(|| Instant::now() + PATIENCE);
                let allowed = self.gateway.names.allow(&self.credentials, self.layout, by);
                allowed.await.map_err(Cut::Refused)?;
            }
            if let Ok(room) = room {
                return room.map_err(|_| Cut::ClientLeft);
            }
            // A client that has stopped reading, or has begun again, must show meanwhile.
            self.state_need(self.lease.object().state().reader.as_ref());
        }
    }

    fn send(&mut self, room: OwnedPermit<Bytes>, bytes: Bytes) {
        self.pace.note_sent(bytes.len() as u64);
        // A long range queues again after each slice's worth, so it starves no slice.
        self.turn = self.turn.map(|(since, sent)| match sent + bytes.len() as u64 {
            sent if sent < SLICE_BYTES.1 => (since, sent),
            _ => (Instant::now(), 0),
        });
        room.send(Bytes::from_owner(Unwritten { bytes, _open: self.unwritten.subscribe() }));
        (self.last_sent, self.awaits_renewals) = (Instant::now(), true);
    }
}

pub(crate) fn proven_until(reader: &Option<Reader>, offset: u64) -> u64 {
    reader.as_ref().map_or(offset, |reader| reader.proven_until(offset))
}

/// Whether a cache may have asked for this range of an object. Its last slice can be of any size.
fn is_slice(range: &Range<u64>, length: u64) -> bool {
    let bytes = range.end - range.start;
    bytes < length && bytes <= SLICE_BYTES.1 && (bytes >= SLICE_BYTES.0 || range.end == length)
}

/// The first `most` bytes of `ranges`.
fn first_bytes(ranges: &VecDeque<Range<u64>>, mut most: u64) -> Vec<Range<u64>> {
    let cut = |range: &Range<u64>| {
        let length = most.min(range.end - range.start);
        most -= length;
        range.start..range.start + length
    };
    ranges.iter().map(cut).filter(|range| !range.is_empty()).collect()
}
