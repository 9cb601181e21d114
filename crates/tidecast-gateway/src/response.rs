//! Lays out responses.

use std::ops::Range;

use headers::{AcceptRanges, CacheControl, ContentLength, ETag, HeaderMapExt, RetryAfter};
use hyper::header::{
    ALLOW, CONTENT_RANGE, CONTENT_TYPE, HeaderName, X_CONTENT_TYPE_OPTIONS, X_FRAME_OPTIONS,
};
use hyper::{Response, StatusCode};
use tidecast_console::Layout;

use crate::body::{Body, Piece};
use crate::problem::Problem;
use crate::selection::Selection;

const BYTES: &str = "application/octet-stream";
pub(crate) const PLAIN: &str = "text/plain; charset=utf-8";

pub(crate) fn etag(layout: &Layout) -> ETag {
    format!("\"{}\"", layout.object()).parse().expect("hex is a valid tag")
}

/// A response with no body yet, and the pieces of that.
pub(crate) fn selected(layout: &Layout, selection: &Selection) -> (Response<Body>, Vec<Piece>) {
    let mut response = Response::new(Body::Whole(None));
    response.headers_mut().typed_insert(etag(layout));
    response.headers_mut().typed_insert(AcceptRanges::bytes());
    let place =
        |range: &Range<u64>| format!("bytes {}-{}/{}", range.start, range.end - 1, layout.length());
    let (status, kind, pieces) = match selection {
        Selection::NotModified => {
            *response.status_mut() = StatusCode::NOT_MODIFIED;
            return (response, Vec::new());
        }
        Selection::Whole => (StatusCode::OK, BYTES.into(), vec![Piece::Object(0..layout.length())]),
        Selection::Ranges(ranges) if ranges.len() == 1 => {
            set(&mut response, CONTENT_RANGE, &place(&ranges[0]));
            (StatusCode::PARTIAL_CONTENT, BYTES.into(), vec![Piece::Object(ranges[0].clone())])
        }
        Selection::Ranges(ranges) => {
            // No object can contain its own hash.
            let boundary = layout.object();
            let part = |range: &Range<u64>| {
                let place = place(range);
                let head = format!(
                    "\r\n--{boundary}\r\nContent-Type: {BYTES}\r\nContent-Range: {place}\r\n\r\n"
                );
                [Piece::Text(head), Piece::Object(range.clone())]
            };
            let end = Piece::Text(format!("\r\n--{boundary}--\r\n"));
            let kind = format!("multipart/byteranges; boundary={boundary}");
            (StatusCode::PARTIAL_CONTENT, kind, ranges.iter().flat_map(part).chain([end]).collect())
        }
    };
    *response.status_mut() = status;
    describe(&mut response, &kind, pieces.iter().map(Piece::len).sum());
    (response, pieces)
}

/// A text of the gateway's own, which no cache may keep.
pub(crate) fn text(text: String, kind: &str) -> Response<Body> {
    let length = text.len() as u64;
    let mut response = Response::new(Body::Whole(Some(text.into())));
    describe(&mut response, kind, length);
    response.headers_mut().typed_insert(CacheControl::new().with_no_store());
    response
}

/// A response that gives the problem in one line of text.
pub(crate) fn refusal(problem: &Problem) -> Response<Body> {
    let mut response = text(format!("{problem}\n"), PLAIN);
    *response.status_mut() = problem.status();
    if let Some(delay) = problem.retry_after() {
        response.headers_mut().typed_insert(RetryAfter::delay(delay));
    }
    match problem {
        Problem::Method => set(&mut response, ALLOW, "GET, HEAD"),
        Problem::UnnamedPage => {
            set(&mut response, CONTENT_TYPE, "text/html; charset=utf-8");
            // Another page must not be able to put the link under its own buttons.
            set(&mut response, X_FRAME_OPTIONS, "DENY");
        }
        Problem::Range { length } => {
            set(&mut response, CONTENT_RANGE, &format!("bytes */{length}"))
        }
        _ => {}
    }
    response
}

fn describe(response: &mut Response<Body>, kind: &str, length: u64) {
    set(response, CONTENT_TYPE, kind);
    set(response, X_CONTENT_TYPE_OPTIONS, "nosniff");
    response.headers_mut().typed_insert(ContentLength(length));
}

fn set(response: &mut Response<Body>, name: HeaderName, value: &str) {
    response.headers_mut().insert(name, value.parse().expect("the gateway's own text is ASCII"));
}
