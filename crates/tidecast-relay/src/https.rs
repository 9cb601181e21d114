//! Serves chunks over HTTPS, to consoles whose homes block UDP and to caches.

use std::io;
use std::ops::{Bound, Range};
use std::sync::Arc;

use bytes::Bytes;
use futures_util::stream::{self, BoxStream, StreamExt};
use headers::authorization::{Authorization, Bearer};
use headers::{AcceptRanges, CacheControl, ContentLength, ContentRange, HeaderMapExt};
use http_body_util::StreamBody;
use hyper::body::{Frame, Incoming};
use hyper::header::HeaderValue;
use hyper::{Method, Request, Response, StatusCode};
use tidecast_console::Refusal;
use tidecast_edge::{BlockCache, Stats};
use tidecast_net::now;
use tidecast_sender::Holders;
use tidecast_wire::https::{Chunk, Resource};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::relay::{Grant, Ticket};

use crate::arrivals::Fills;
use crate::caches::{CACHE_FIELD, Caches, TEST_FIELD};

/// What is read at once. It is still in the processor's cache when it is encrypted.
const PIECE_BYTES: usize = 64 << 10;
/// Requests show one at a time, so a fill is told to expect so many more like each. A console asks for
/// a tenth of a second at most.
const READ_AHEAD: usize = 32;
/// The field that tells a cache whose copy a ticket is for. It keeps each studio's chunks under other keys.
const STUDIO_FIELD: &str = "tidecast-studio";

type Body = StreamBody<BoxStream<'static, io::Result<Frame<Bytes>>>>;

pub(crate) struct Chunks {
    pub holders: Holders,
    pub blocks: BlockCache,
    pub fills: Arc<Fills>,
    pub stats: Arc<Stats>,
    pub caches: Arc<Caches>,
}

impl Chunks {
    pub async fn answer(self: Arc<Self>, request: Request<Incoming>) -> Response<Body> {
        self.try_answer(&request)
            .await
            .unwrap_or_else(|status| response(status, stream::empty().boxed()))
    }

    async fn try_answer(
        self: Arc<Self>,
        request: &Request<Incoming>,
    ) -> Result<Response<Body>, StatusCode> {
        let resource = Resource::parse(request.uri().path()).ok_or(StatusCode::NOT_FOUND)?;
        if request.method() != Method::GET {
            return Err(StatusCode::METHOD_NOT_ALLOWED);
        }
        let (Resource::Check(layout) | Resource::Chunk(Chunk { layout, .. })) = resource;
        if let Some(pass) = request.headers().get(TEST_FIELD)
            && let Some(bytes) = self.caches.test_bytes(layout, pass.as_bytes())
        {
            return Ok(zeros(if matches!(resource, Resource::Chunk(_)) { bytes } else { 0 }));
        }
        let bearer = request.headers().typed_get::<Authorization<Bearer>>();
        let ticket =
            bearer.and_then(|it| Ticket::from_bearer(it.token())).ok_or(StatusCode::FORBIDDEN)?;
        match resource {
            Resource::Check(layout) => {
                let grant = self.holders.check(now(), &ticket, &layout).map_err(status_of)?;
                let cache = request.headers().get(CACHE_FIELD).and_then(|it| it.to_str().ok());
                if let Some(Ok(cache)) = cache.map(str::parse) {
                    self.caches.note_ticket(cache, &ticket, grant.until);
                }
                let mut response = response(StatusCode::OK, stream::empty().boxed());
                // A cache would count any lifetime by its own clock, from when the answer reached it.
                response.headers_mut().typed_insert(CacheControl::new().with_no_store());
                response.headers_mut().typed_insert(ContentLength(0));
                if let Some(studio) = grant.copy.studio {
                    let id = HeaderValue::try_from(studio.to_string()).expect("it is in hex");
                    response.headers_mut().insert(STUDIO_FIELD, id);
                }
                Ok(response)
            }
            Resource::Chunk(chunk) => {
                self.send(chunk, &ticket, request.headers().typed_get()).await
            }
        }
    }

    async fn send(
        self: Arc<Self>,
        chunk: Chunk,
        ticket: &Ticket,
        range: Option<headers::Range>,
    ) -> Result<Response<Body>, StatusCode> {
        let size = chunk.size();
        let bytes = range.as_ref().map_or(Some(0..size), |range| first_range(range, size));
        let bytes = bytes.ok_or(StatusCode::RANGE_NOT_SATISFIABLE)?;
        let permit = self.holders.admit(now(), (ticket, &chunk.layout), bytes.len());
        let mut permit = permit.map_err(status_of)?;
        let (Chunk { layout, .. }, grant) = (chunk, permit.grant);
        if self.fills.has(&grant.copy) {
            let (first, _) = chunk.first_piece(&bytes);
            let count = 1 + (READ_AHEAD * bytes.len()).div_ceil(layout.block_size());
            self.fills.expect(&grant.copy, ticket.holder, (first..layout.blocks()).take(count));
        } else if self.blocks.object(&grant.copy).is_none() {
            return Err(StatusCode::NOT_FOUND);
        }
        while let asked = now()
            && let turn = self.holders.turn(asked, &mut permit)
            && turn > asked
        {
            tokio::time::sleep(turn - asked).await;
        }

        let read = move |left| self.clone().next_piece(chunk, left, grant);
        let status = if range.is_some() { StatusCode::PARTIAL_CONTENT } else { StatusCode::OK };
        let mut response = response(status, stream::try_unfold(bytes.clone(), read).boxed());
        let fields = response.headers_mut();
        fields.typed_insert(ContentLength(bytes.len() as u64));
        fields.typed_insert(AcceptRanges::bytes());
        if range.is_some() {
            let sent = ContentRange::bytes(bytes.start as u64..bytes.end as u64, size as u64);
            fields.typed_insert(sent.expect("it is within the chunk"));
        }
        Ok(response)
    }

    /// The start of `left`, and what is left then. An error ends the connection, so a cache keeps
    /// nothing of a chunk that has rotted.
    async fn next_piece(
        self: Arc<Self>,
        chunk: Chunk,
        left: Range<usize>,
        grant: Grant,
    ) -> io::Result<Option<(Frame<Bytes>, Range<usize>)>> {
        if left.is_empty() {
            return Ok(None);
        }
        let (block, piece) = chunk.first_piece(&left);
        let end = piece.end.min((piece.start / PIECE_BYTES + 1) * PIECE_BYTES);
        // A proof goes with the end of its block.
        let end = if end >= chunk.layout.block_len(block) { piece.end } else { end };
        let bytes = self.read(grant, (block, piece.start..end)).await;
        let bytes = bytes.filter(|_| now() < grant.until).ok_or(io::ErrorKind::NotFound)?;
        self.stats.unicast_bytes.add(bytes.len() as u64);
        let left = left.start + bytes.len()..left.end;
        Ok(Some((Frame::data(bytes), left)))
    }

    async fn read(
        &self,
        Grant { copy, until }: Grant,
        (block, piece): (BlockIndex, Range<usize>),
    ) -> Option<Bytes> {
        let mut buffer = Vec::new();
        if let Some(cached) = self.blocks.cached_piece(&copy, (block, piece.clone()), &mut buffer) {
            let start = cached.as_ptr().addr() - buffer.as_ptr().addr();
            return Some(Bytes::from(buffer).slice(start..start + piece.len()));
        }
        tokio::time::timeout(until - now(), self.fills.wait_for(&copy, block)).await.ok()?;
        let blocks = self.blocks.clone();
        let proven =
            tokio::task::spawn_blocking(move || blocks.block(&copy, block)).await.ok()??;
        Some(Bytes::copy_from_slice(&proven.bytes()[piece]))
    }
}

/// Only a cache that checks tickets may keep an answer, and it has to be told so in its own config.
fn response(
    status: StatusCode,
    body: BoxStream<'static, io::Result<Frame<Bytes>>>,
) -> Response<Body> {
    let mut response = Response::new(StreamBody::new(body));
    *response.status_mut() = status;
    response.headers_mut().typed_insert(CacheControl::new().with_private());
    response
}

/// The answer to the relay's own test of a cache.
fn zeros(bytes: usize) -> Response<Body> {
    let pieces = (0..bytes)
        .step_by(PIECE_BYTES)
        .map(move |start| Ok(Frame::data(Bytes::from(vec![0; PIECE_BYTES.min(bytes - start)]))));
    let mut response = response(StatusCode::OK, stream::iter(pieces).boxed());
    response.headers_mut().typed_insert(ContentLength(bytes as u64));
    // This overrides the lifetime in nginx's config with a time in 1970, so each test writes to its disk.
    response.headers_mut().insert("x-accel-expires", HeaderValue::from_static("@1"));
    response
}

fn status_of(refusal: Refusal) -> StatusCode {
    match refusal {
        Refusal::Overloaded => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::FORBIDDEN,
    }
}

fn first_range(range: &headers::Range, size: usize) -> Option<Range<usize>> {
    let (Bound::Included(start), last) = range.satisfiable_ranges(size as u64).next()? else {
        return None;
    };
    let end = match last {
        Bound::Included(last) => size.min(usize::try_from(last).ok()?.saturating_add(1)),
        _ => size,
    };
    Some(usize::try_from(start).ok()?..end).filter(|bytes| !bytes.is_empty())
}
