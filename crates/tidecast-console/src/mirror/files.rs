//! Asks a mirror for its files, and makes sense of what comes instead.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use headers::{ContentRange, HeaderMapExt};
use tidecast_http::{self as http, Client, HeaderMap, Request, Response, StatusCode, header};
use tidecast_wire::mirror::{self, BranchFile, BranchFileError, HASHES, MARKER, MARKER_PATH};

use super::flow::Flow;
use super::retries::{LEAST_FLOW, Retries};
use super::{Access, Goal, Mirror, MirrorError, NamedBy, Relatives};
use crate::{
    Error, HashList, Layout, MirrorFault, Name, ObjectId, Refusal, SinkError, index_mark, lock,
};

/// About the length of a response's head.
const HEAD_BYTES: u64 = 400;
/// A body that was not paid for beforehand is paid for in pieces of this size.
const PIECE: usize = 16 << 10;
/// The most that a request asks for beyond the slice that it has paid for.
const MOST_WIDENING: u64 = 128 << 10;
/// How often a request for a small file is repeated within an attempt. Most only explain another's failure, and must
/// not hold that up for ever.
const SMALL_RETRIES: u32 = 3;

/// The means of one attempt. Clones share their counts.
#[derive(Clone)]
pub(super) struct Files {
    pub mirror: Mirror,
    pub goal: Option<Goal>,
    pub client: Arc<Client>,
    pub flow: Arc<Flow>,
    pub retries: Arc<Retries>,
}

/// A response, and how long it may still take to bring its next [`LEAST_FLOW`] bytes.
struct Body {
    response: Response,
    patience: Duration,
    waited: Duration,
    brought: u64,
}

pub(super) enum Failure {
    Passing(Setback),
    Lasting(Error),
}

/// A failure that another attempt may not have.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Setback {
    pub fault: Option<MirrorFault>,
    /// Whether the mirror works, and only this title can't be had there.
    pub lacks_title: bool,
    pub retry_after: Option<Duration>,
}

impl Files {
    /// The index that a name stands for.
    pub async fn index(&self, name: &Name, is_pinned: bool) -> Result<Vec<u8>, Failure> {
        match self.branch_file(name, is_pinned).await {
            Ok(BranchFile { name, index, branches, peers, .. }) => {
                let relatives = Relatives { branches, peers };
                lock(&self.mirror.shared).relatives.insert(name, relatives);
                index.ok_or(Failure::Lasting(Error::Refused(Refusal::Withdrawn)))
            }
            Err(failure) if self.lacks_title(name, &failure).await? => {
                Err(Failure::Passing(Setback { lacks_title: true, ..Setback::default() }))
            }
            Err(failure) => Err(failure),
        }
    }

    /// The hash list of a part of `owner`. A patch is not called unknown while the `full` title that would be taken
    /// in its place is missing too, since its build is then still being copied to the mirror.
    ///
    /// `so_far` keeps what has come through a pause.
    pub async fn hashes(
        &self,
        owner: &Name,
        layout: &Layout,
        full: Option<ObjectId>,
        so_far: &Mutex<Vec<u8>>,
    ) -> Result<HashList, Failure> {
        let path_of = |object| format!("{}/{HASHES}", mirror::part_folder(owner, object));
        let path = path_of(layout.object());
        let length = 32 * HashList::len_of(layout) as u64;
        lock(so_far).truncate(length.saturating_sub(1) as usize);
        let start = lock(so_far).len() as u64;
        let take = |piece: &[u8]| {
            let mut bytes = lock(so_far);
            bytes.extend_from_slice(piece);
            self.flow.note_hash_bytes(bytes.len() as u64);
        };
        let outcome = self.read(&path, start..length, length, take).await;
        let bytes = std::mem::take(&mut *lock(so_far));
        if let Err(failure) = outcome {
            let failure = self.unless_outdated(owner, failure).await;
            if !failure.may_be_absence() {
                return Err(failure);
            }
            if let Some(full) = full {
                let path = &path_of(full);
                self.repeat(|| async {
                    self.get(&self.mirror.access(), path, HeaderMap::new()).await
                })
                .await?;
            }
            let is_lacking = self.check_marker(&mirror::build_marker_path(owner)).await.is_ok()
                || self.lacks_title(owner, &failure).await?;
            let missing =
                Setback { fault: Some(MirrorFault::Missing), lacks_title: true, retry_after: None };
            return Err(if is_lacking { Failure::Passing(missing) } else { failure });
        }
        let proven = HashList::prove(layout, bytes.as_chunks().0.into());
        proven.map_err(|_| self.doubting(&path, MirrorFault::WrongBytes.into()))
    }

    /// Gives `take` a range of a file that has `length` bytes.
    pub async fn read(
        &self,
        path: &str,
        mut range: Range<u64>,
        length: u64,
        mut take: impl FnMut(&[u8]),
    ) -> Result<(), Failure> {
        let mut widening = 0;
        loop {
            let before = range.start;
            let outcome = self.read_slice(path, &mut range, length, &mut widening, &mut take).await;
            if outcome.is_ok() || range.start - before >= LEAST_FLOW {
                self.retries.note_progress(self.flow.latency());
            }
            match outcome {
                Ok(()) if range.is_empty() => return Ok(()),
                Ok(()) => {}
                Err(failure) => {
                    if let Err(answer) = self.retries.pause_after(failure, &self.client).await {
                        self.retries.note_progress(self.flow.latency());
                        return Err(self.doubting(path, answer));
                    }
                }
            }
        }
    }

    /// Makes one request, and takes what it brings off the `range`.
    ///
    /// Some servers begin before the range. The next request asks for as much more, so that they waste less.
    async fn read_slice(
        &self,
        path: &str,
        range: &mut Range<u64>,
        length: u64,
        widening: &mut u64,
        take: &mut impl FnMut(&[u8]),
    ) -> Result<(), Failure> {
        let slice = range.start..range.end.min(range.start.saturating_add(self.flow.slice()));
        self.flow.pay(HEAD_BYTES + slice.end - slice.start).await;
        let asked = slice.start..range.end.min(slice.end.saturating_add(*widening));
        let (mut body, mut at) = self.ask(path, asked.clone(), length).await?;
        *widening = (slice.start - at).clamp(*widening, MOST_WIDENING);
        // A server that ignores ranges would begin again for each slice. It can only be read slowly.
        let is_whole = body.response.status() == StatusCode::OK;
        let ignores_ranges = is_whole && asked != (0..length);
        let end = if ignores_ranges { range.end } else { asked.end };
        let is_cap_lowered = |left: u64| !ignores_ranges && left / 2 > self.flow.slice();
        // A page that has no length shows itself by going on past the file's end. So the last bytes wait for that.
        let must_end = is_whole && end == length && body.response.content_length().is_none();
        if must_end && length == 0 && body.chunk().await?.is_some() {
            return Err(unexpected(&body.response).into());
        }
        while at < end && !is_cap_lowered(slice.end.saturating_sub(range.start)) {
            let bytes = body.chunk().await?.ok_or_else(|| unexpected(&body.response))?;
            let until = at + bytes.len() as u64;
            if must_end && (until > end || until == end && body.chunk().await?.is_some()) {
                return Err(unexpected(&body.response).into());
            }
            for piece in bytes[..(until.min(end) - at) as usize].chunks(PIECE) {
                if !slice.contains(&at) {
                    self.flow.pay(piece.len() as u64).await;
                }
                self.flow.count(piece.len());
                take(&piece[piece.len().min(range.start.saturating_sub(at) as usize)..]);
                at += piece.len() as u64;
                range.start = range.start.max(at);
            }
        }
        Ok(())
    }

    /// Also returns where in the file the body starts, which may be before the range.
    async fn ask(
        &self,
        path: &str,
        range: Range<u64>,
        length: u64,
    ) -> Result<(Body, u64), Failure> {
        let mut headers = HeaderMap::new();
        if range != (0..length) {
            headers.typed_insert(headers::Range::bytes(range.clone()).expect("it is not empty"));
        }
        let body = self.get(&self.mirror.access(), path, headers).await?;
        let response = &body.response;
        let (start, stated) = match response.headers().typed_get::<ContentRange>() {
            Some(part) => (part.bytes_range().map_or(0, |bytes| bytes.0), part.bytes_len()),
            None => (0, response.content_length()),
        };
        match start <= range.start && stated.is_none_or(|stated| stated == length) {
            true => Ok((body, start)),
            false => Err(unexpected(response).into()),
        }
    }

    /// A part that has gone may have been withdrawn, or its branch may have moved on. Only a branch file can say so.
    pub async fn unless_outdated(&self, owner: &Name, failure: Failure) -> Failure {
        if !failure.may_be_absence() {
            return failure;
        }
        if let Some(Goal { named_by: Some(NamedBy { branch, index }), .. }) = &self.goal
            && let Ok(BranchFile { index: Some(now), .. }) = self.branch_file(branch, true).await
            && *now != **index
        {
            return Error::Refused(Refusal::Replaced).into();
        }
        match self.branch_file(owner, true).await {
            Ok(BranchFile { index: None, .. }) => Error::Refused(Refusal::Withdrawn).into(),
            _ => failure,
        }
    }

    /// Whether a failure concerns only the title `name`. It does not if the mirror withholds its marker too.
    ///
    /// A denial may only call for a new URL or header. So it counts only for another build than the wanted one, and
    /// only while the wanted one's files still come.
    async fn lacks_title(&self, name: &Name, failure: &Failure) -> Result<bool, Failure> {
        let marker = match (failure.fault(), &self.goal) {
            (Some(MirrorFault::Missing | MirrorFault::NotAMirror), _) => MARKER_PATH.into(),
            (Some(MirrorFault::Denied), Some(Goal { build, .. })) if build != name => {
                mirror::build_marker_path(build)
            }
            _ => return Ok(false),
        };
        self.check_marker(&marker).await.map(|()| true)
    }

    async fn check_marker(&self, path: &str) -> Result<(), Failure> {
        let ask = || async { self.small_file(&self.mirror.access(), path, MARKER.len()).await };
        match self.repeat(ask).await {
            Ok(marker) if marker == MARKER => Ok(()),
            Ok(_) | Err(Failure::Passing(Setback { fault: Some(MirrorFault::Missing), .. })) => {
                Err(MirrorFault::NotAMirror.into())
            }
            Err(failure) => Err(failure),
        }
    }

    async fn branch_file(&self, name: &Name, is_pinned: bool) -> Result<BranchFile, Failure> {
        let mut path = mirror::name_path(name);
        let mut outcome = self.repeat(|| self.branch_file_at(&path, name, is_pinned)).await;
        if outcome.as_ref().is_err_and(|it| it.fault() == Some(MirrorFault::Denied))
            && let Some(second) = mirror::second_name_path(name)
        {
            path = second;
            outcome = match self.repeat(|| self.branch_file_at(&path, name, is_pinned)).await {
                // An export of 0.7 has no such file.
                Err(failure) if failure.may_be_absence() => outcome,
                second => second,
            };
        }
        outcome.map_err(|failure| match failure.fault() {
            // A crowd that waits for a release must not reach the origin.
            Some(MirrorFault::Missing) => failure,
            _ => self.doubting(&path, failure),
        })
    }

    async fn branch_file_at(
        &self,
        path: &str,
        name: &Name,
        is_pinned: bool,
    ) -> Result<BranchFile, Failure> {
        // The URL may be renewed at any moment, so the one that is checked is the one that is asked.
        let (access, keys) = (self.mirror.access(), &self.mirror.keys);
        self.mirror.check_may_name_by(&access, is_pinned)?;
        let bytes = self.small_file(&access, path, BranchFile::MAX_BYTES).await?;
        let file = match BranchFile::read(&bytes, keys) {
            Ok(file) => file,
            Err(BranchFileError::Malformed) => return Err(MirrorFault::NotAMirror.into()),
            Err(BranchFileError::Unsigned) => return Err(MirrorError::WrongKey.into()),
        };
        let is_index = |index: &Vec<u8>| index_mark::may_be(index.len() as u64);
        if file.name != *name || !file.index.iter().all(is_index) {
            return Err(MirrorFault::WrongBytes.into());
        }
        if !keys.is_empty() {
            let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
            let mut shared = lock(&self.mirror.shared);
            let newest = shared.newest.entry(name.clone()).or_default();
            if now >= file.expires || file.signed < *newest {
                return Err(MirrorFault::Stale.into());
            }
            *newest = file.signed;
        }
        Ok(file)
    }

    /// Makes a request for a small file, and again if it fails on its way.
    async fn repeat<T, R>(&self, request: impl Fn() -> R) -> Result<T, Failure>
    where
        R: Future<Output = Result<T, Failure>>,
    {
        let mut retries = 0;
        loop {
            let outcome = match request().await {
                Err(failure) if retries == SMALL_RETRIES => Err(failure),
                Err(failure) => {
                    self.retries.pause_after(failure, &self.client).await.map(|()| None)
                }
                Ok(answer) => Ok(Some(answer)),
            };
            if let Some(outcome) = outcome.transpose() {
                if retries < SMALL_RETRIES || outcome.is_ok() {
                    self.retries.note_progress(self.flow.latency());
                }
                return outcome;
            }
            retries += 1;
        }
    }

    /// A cache may go on giving any answer that is not the file.
    fn doubting(&self, path: &str, failure: Failure) -> Failure {
        use MirrorFault::{Missing, NotAMirror, Stale, WrongBytes};
        if matches!(failure.fault(), Some(Missing | NotAMirror | Stale | WrongBytes)) {
            self.retries.doubt(path);
        }
        failure
    }

    async fn small_file(
        &self,
        access: &Access,
        path: &str,
        most: usize,
    ) -> Result<Vec<u8>, Failure> {
        self.flow.pay(2 * HEAD_BYTES).await;
        let (mut body, mut bytes) = (self.get(access, path, HeaderMap::new()).await?, vec![]);
        while let Some(more) = body.chunk().await? {
            self.flow.count(more.len());
            bytes.extend_from_slice(&more);
            if bytes.len() > most {
                return Err(MirrorFault::NotAMirror.into());
            }
        }
        Ok(bytes)
    }

    async fn get(
        &self,
        access: &Access,
        path: &str,
        mut headers: HeaderMap,
    ) -> Result<Body, Failure> {
        headers.insert(header::ACCEPT_ENCODING, header::HeaderValue::from_static("identity"));
        if self.retries.is_doubted(path) {
            headers.typed_insert(headers::CacheControl::new().with_no_cache());
        }
        let (url, credentials) = (access.url_of(path), access.headers.clone());
        let (allows_http, patience) = (access.is_plain(), self.retries.patience());
        let (request, asked) =
            (Request { url, headers, credentials, allows_http, patience }, Instant::now());
        let response = self.client.get(request).await?;
        self.flow.note_latency(asked.elapsed());
        let fault = match response.status() {
            StatusCode::OK | StatusCode::NO_CONTENT | StatusCode::PARTIAL_CONTENT => {
                return Ok(Body { response, patience, waited: Duration::ZERO, brought: 0 });
            }
            StatusCode::NOT_FOUND => MirrorFault::Missing,
            // nginx's signed links answer 410 once they have expired.
            StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN | StatusCode::GONE => {
                MirrorFault::Denied
            }
            StatusCode::RANGE_NOT_SATISFIABLE => MirrorFault::WrongBytes,
            status => MirrorFault::Status(status.as_u16()),
        };
        let retry_after = response.retry_after();
        Err(Failure::Passing(Setback { fault: Some(fault), lacks_title: false, retry_after }))
    }
}

impl Body {
    /// The next bytes, or `None` at the end.
    async fn chunk(&mut self) -> Result<Option<Bytes>, Failure> {
        let (began, left) = (Instant::now(), self.patience.saturating_sub(self.waited));
        let chunk = tokio::time::timeout(left, self.response.chunk()).await;
        let chunk = chunk.map_err(|_| MirrorFault::Silent)??;
        self.waited += began.elapsed();
        self.brought += chunk.as_ref().map_or(0, Bytes::len) as u64;
        if self.brought >= LEAST_FLOW {
            (self.waited, self.brought) = (Duration::ZERO, 0);
        }
        Ok(chunk)
    }
}

impl Failure {
    fn fault(&self) -> Option<MirrorFault> {
        match self {
            Self::Passing(setback) => setback.fault,
            Self::Lasting(_) => None,
        }
    }

    /// Whether a server might answer so for a file that it lacks. S3 denies one, and some sites send a page.
    fn may_be_absence(&self) -> bool {
        use MirrorFault::{Denied, Missing, NotAMirror};
        matches!(self.fault(), Some(Missing | NotAMirror | Denied))
    }
}

impl From<MirrorFault> for Failure {
    fn from(fault: MirrorFault) -> Self {
        Self::Passing(Setback { fault: Some(fault), ..Setback::default() })
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Lasting(error)
    }
}

impl From<MirrorError> for Failure {
    fn from(error: MirrorError) -> Self {
        Self::Lasting(error.into())
    }
}

impl From<SinkError> for Failure {
    fn from(error: SinkError) -> Self {
        Self::Lasting(error.into())
    }
}

impl From<http::Error> for Failure {
    fn from(error: http::Error) -> Self {
        tracing::info!(%error, "a request to the mirror failed");
        match error {
            http::Error::Setup(why) => MirrorError::Invalid(why).into(),
            http::Error::Redirect => MirrorFault::Redirect.into(),
            http::Error::Certificate(_) => MirrorFault::Certificate.into(),
            http::Error::Silent => MirrorFault::Silent.into(),
            http::Error::Connection(_) => MirrorFault::Unreachable.into(),
        }
    }
}

/// The fault of a body that has another length than its file.
fn unexpected(response: &Response) -> MirrorFault {
    let kind = response.headers().get(header::CONTENT_TYPE);
    match kind.is_some_and(|kind| kind.as_bytes().starts_with(b"text/html")) {
        true => MirrorFault::NotAMirror,
        false => MirrorFault::WrongBytes,
    }
}
