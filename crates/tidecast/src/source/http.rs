//! Fetching a URL into a spool, through broken connections and changes of the source.
//!
//! A title's bytes never change, so a short or mixed copy must never pass for a whole one. The server
//! has to say where the body ends, that a resumed part is of the same version, and after the last
//! byte that it still has that version. Where it can't, two whole copies in a row must be the same.
//! An expected hash stands in for all of this, and for TLS.

use std::fs;
use std::io::Read;
use std::path::PathBuf;
use std::rc::Rc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use indicatif::DecimalBytes;
use tidecast_edge::admin;
use tidecast_http::{Authorities, Client, Request, Response, StatusCode, Url, header};
use tidecast_wire::ids::ObjectId;

use super::response::Head;
use super::spool::{Spool, Version};
use super::{CHUNK, Source, VOUCH, check_length, page};
use crate::meter::Meter;

/// A server that sends nothing for this long is asked again.
const SILENCE: Duration = Duration::from_secs(20);
/// The pause between attempts that get no further doubles from the first to the second.
const PAUSE: (Duration, Duration) = (Duration::from_millis(250), Duration::from_secs(4));
/// The longest `Retry-After` that is waited for.
const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(3600);
/// Long enough for the date of a file that has just been written to be of use.
const SETTLING: Duration = Duration::from_secs(2);
/// A request for the rest repeats this many bytes, which must be those that are held.
const OVERLAP: u64 = 64 << 10;
/// Whole copies that may be fetched of a source that keeps changing.
const MAX_COPIES: usize = 3;

pub struct Download<'a> {
    client: Rc<Client>,
    url: &'a Url,
    source: &'a Source,
    has_let_it_settle: bool,
}

enum Failure {
    /// Another attempt may do better, after at least this long.
    Passing(Error, Duration),
    Lasting(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Lasting(error)
    }
}

/// How an attempt ended well.
#[derive(PartialEq)]
enum Ending {
    /// The last byte has just come.
    Fetched,
    /// The copy was whole before, and the server still has its version.
    Confirmed,
}

impl<'a> Download<'a> {
    pub fn new(url: &'a Url, source: &'a Source) -> Result<Self> {
        let has_hash = source.expect_hash.is_some();
        ensure!(
            url.scheme() == "https" || has_hash,
            "anyone on the path can change what http:// gives: use https://, or give --expect-hash"
        );
        let own = |path: &PathBuf| {
            let pem = tidecast_trust::read_text(path)?;
            Authorities::from_pem(pem.as_bytes())
                .with_context(|| format!("can't use {}", path.display()))
        };
        let authorities = source.ca_file.as_ref().map(own).transpose()?.unwrap_or_default();
        Ok(Self { client: Client::new(authorities)?.into(), url, source, has_let_it_settle: false })
    }

    /// Names its spool. With a hash, a mirror or a signed URL that has been renewed resumes too.
    pub fn key(&self) -> String {
        let of_url = || format!("url-{}", blake3::hash(self.url.as_str().as_bytes()));
        self.source.expect_hash.map_or_else(of_url, |hash| hash.to_string())
    }

    pub fn fill(&mut self, spool: &mut Spool, meter: &mut Meter) -> Result<()> {
        // Only a hash says that a copy from an earlier command is still what is wanted.
        if self.source.expect_hash.is_some() && spool.is_whole() {
            if self.is_expected(spool) {
                return Ok(());
            }
            spool.start(Version::default())?;
        }
        let Err(error) = self.fetch_one_version(spool, meter) else {
            // A wrong copy is kept under the right one's hash, so it must not outlive this command.
            return self.check_hash(spool).inspect_err(|_| _ = spool.start(Version::default()));
        };
        if self.resumable_from(spool).is_none() {
            spool.start(Version::default())?;
            return Err(error);
        }
        let (held, path) = (DecimalBytes(spool.held()), spool.path());
        let path = path.display();
        Err(error.context(match spool.is_whole() {
            true => format!(
                "a whole copy came, but the server does not confirm that it is still the same. \
                 To take that risk, publish the file {path}"
            ),
            false => {
                format!("gave up with {held} kept in {path}, from which the same command resumes")
            }
        }))
    }

    fn fetch_one_version(&mut self, spool: &mut Spool, meter: &mut Meter) -> Result<()> {
        let needs_no_second_look = self.source.expect_hash.is_some() || self.source.unchecked;
        let mut copies = Vec::new();
        loop {
            let ending = self.persist(spool, meter)?;
            if needs_no_second_look
                || ending == Ending::Confirmed
                || copies.last() == Some(&spool.checksum())
            {
                return Ok(());
            }
            copies.push(spool.checksum());
            if copies.len() > MAX_COPIES {
                spool.start(Version::default())?;
                bail!("the source keeps changing: wait until it is finished");
            }
            if spool.version().validator.is_none() {
                meter.say("Fetching it again to compare, as the server names no version. --expect-hash saves this");
                spool.start(Version::default())?;
            }
        }
    }

    /// Makes attempts until one ends well, or they have got no further for too long.
    fn persist(&mut self, spool: &mut Spool, meter: &mut Meter) -> Result<Ending> {
        let mut furthest = if spool.is_whole() { 0 } else { spool.held() };
        let (mut pause, mut stuck_since) = (Duration::ZERO, None);
        loop {
            let (error, least_pause) = match self.attempt(spool, meter) {
                Ok(ending) => return Ok(ending),
                Err(Failure::Lasting(error)) => return Err(error),
                Err(Failure::Passing(error, least_pause)) => (error, least_pause),
            };
            if spool.held() > furthest {
                (furthest, pause, stuck_since) = (spool.held(), Duration::ZERO, None);
            }
            let is_stuck =
                stuck_since.is_some_and(|at: Instant| at.elapsed() >= self.source.timeout.0);
            if is_stuck || least_pause > LONGEST_RETRY_AFTER {
                return Err(error);
            }
            meter.say(&format!("Trying again: {error:#}"));
            stuck_since.get_or_insert_with(Instant::now);
            sleep(pause.max(least_pause));
            pause = (2 * pause).clamp(PAUSE.0, PAUSE.1);
        }
    }

    /// Where a request for the rest starts, if a wrong join would be noticed.
    fn resumable_from(&self, spool: &Spool) -> Option<u64> {
        let is_checked = spool.version().validator.is_some() || self.source.expect_hash.is_some();
        (is_checked && spool.held() > 0).then(|| spool.held().saturating_sub(OVERLAP))
    }

    fn attempt(&mut self, spool: &mut Spool, meter: &mut Meter) -> Result<Ending, Failure> {
        let (from, was_whole) = (self.resumable_from(spool), spool.is_whole());
        let response = self.ask(from, spool.version().validator.as_deref())?;
        let head = Head::of(&response);
        let (status, client) = (response.status(), self.client.clone());
        let mut response = response.into_reader(&client);
        match (status, from) {
            (StatusCode::OK, Some(_))
                if was_whole && head.is_whole() && self.version(&head) == *spool.version() =>
            {
                return Ok(Ending::Confirmed);
            }
            // Some servers send only the rest, and still say 200. Its length gives that away.
            (StatusCode::OK, _)
                if head.is_whole()
                    && (from.is_none_or(|from| from == 0)
                        || head.length.is_some() && head.length == spool.version().length) =>
            {
                self.check(&head, meter)?;
                if spool.held() > 0 {
                    meter.say("Starting again, as the source has changed or can't be resumed");
                }
                spool.start(self.version(&head))?;
            }
            (StatusCode::OK | StatusCode::PARTIAL_CONTENT, Some(from))
                if self.continues(&head, spool, from) && repeats(&mut response, spool, from)? =>
            {
                if was_whole {
                    return Ok(Ending::Confirmed);
                }
                spool.set_length(head.length.or(spool.version().length));
                meter.say(&format!("Resuming with {} already fetched", DecimalBytes(spool.held())));
            }
            (
                StatusCode::OK | StatusCode::PARTIAL_CONTENT | StatusCode::RANGE_NOT_SATISFIABLE,
                Some(_),
            ) => {
                spool.start(Version::default())?;
                let error = anyhow!("the source has changed, or can't be resumed");
                return Err(Failure::Passing(error, Duration::ZERO));
            }
            (StatusCode::OK, None) => {
                return Err(anyhow!("the server sends only a part of it").into());
            }
            (status, _) => return Err(refused(status, head.retry_after)),
        }
        match self.receive(&mut response, spool, meter) {
            // A body of no stated length may be whole, though its connection did not end cleanly.
            Err(Failure::Passing(..))
                if spool.version().length.is_none() && self.is_expected(spool) => {}
            outcome => outcome?,
        }
        spool.set_length(Some(spool.held()));
        if !self.source.is_vouched_for()
            && let Some(doubt) = page::doubt(self.url, &head, &spool.read(0, page::START_BYTES)?)
        {
            spool.start(Version::default())?;
            return Err(anyhow!("{doubt}. If that is the title, {VOUCH}").into());
        }
        Ok(Ending::Fetched)
    }

    fn ask(&self, from: Option<u64>, validator: Option<&str>) -> Result<Response, Failure> {
        let range = from.map(|from| format!("bytes={from}-"));
        // With a hash, any mirror's bytes will do, whatever it calls their version.
        let validator = validator.filter(|_| from.is_some() && self.source.expect_hash.is_none());
        let fields = [
            (header::ACCEPT_ENCODING, Some("identity")),
            (header::RANGE, range.as_deref()),
            (header::IF_RANGE, validator),
        ];
        let mut headers = header::HeaderMap::new();
        for (name, value) in fields.into_iter().filter_map(|(name, value)| Some((name, value?))) {
            headers.insert(name, value.parse().context("the source's version is not valid")?);
        }
        let (url, credentials) = (self.url.clone(), header::HeaderMap::new());
        let allows_http = self.source.expect_hash.is_some();
        let request = Request { url, headers, credentials, allows_http, patience: SILENCE };
        self.client.block_on(self.client.get(request)).map_err(unanswered)
    }

    fn version(&self, head: &Head) -> Version {
        let validator = head.validator().filter(|_| head.is_settled).map(String::from);
        Version { resource: head.resource.clone(), validator, length: head.length }
    }

    /// Whether a body can be relied on from its first byte.
    fn check(&mut self, head: &Head, meter: &mut Meter) -> Result<(), Failure> {
        let has_hash = self.source.expect_hash.is_some();
        if let Some(coding) = &head.coding {
            let doubt =
                format!("the server sends it in the encoding {coding:?}, which is not undone");
            if !self.source.is_vouched_for() {
                return Err(anyhow!("{doubt}. Download and decode it first, or if the encoded bytes are the title, {VOUCH}").into());
            }
            meter.say(&format!("Warning: {doubt}"));
        }
        // Chunks that end cleanly prove nothing: a proxy ends them so when its own source stops.
        if head.length.is_none() && !self.source.is_vouched_for() {
            let doubt =
                "the server does not say how long it is, so it could be cut short unnoticed";
            return Err(anyhow!("{doubt}: {VOUCH}").into());
        }
        if !head.is_settled && !has_hash && !std::mem::replace(&mut self.has_let_it_settle, true) {
            return Err(Failure::Passing(anyhow!("the file has only just been written"), SETTLING));
        }
        Ok(())
    }

    /// Whether a response says that it is more of what the spool holds. Some servers ignore
    /// `If-Range`, and those that obey it need not name the version again (RFC 9110, section 15.3.7).
    fn continues(&self, head: &Head, spool: &Spool, from: u64) -> bool {
        let held = spool.version();
        let is_same_version =
            held.resource == head.resource && head.agrees_with(held.validator.as_deref());
        let is_same_length = match (held.length, head.length) {
            (Some(held), Some(length)) => held == length,
            // With no length at all, a server could end its part early unnoticed.
            (held, length) => held.or(length).is_some(),
        };
        head.first_byte == Some(from)
            && (self.source.expect_hash.is_some() || is_same_version && is_same_length)
    }

    fn receive(
        &self,
        body: &mut impl Read,
        spool: &mut Spool,
        meter: &mut Meter,
    ) -> Result<(), Failure> {
        let (mut buffer, length) = (vec![0; CHUNK], spool.version().length);
        while let read @ 1.. = body.read(&mut buffer).map_err(broken_off)? {
            check_length(length.unwrap_or(0).max(spool.held() + read as u64))?;
            spool.append(&buffer[..read])?;
            match length {
                Some(length) => meter.show(spool.held(), length, "fetching".into()),
                None => meter.show(0, 0, format!("fetched {}", DecimalBytes(spool.held()))),
            }
        }
        match length.filter(|length| *length != spool.held()) {
            Some(length) => Err(broken_off(anyhow!("{} of {length} bytes came", spool.held()))),
            None => Ok(()),
        }
    }

    fn is_expected(&self, spool: &Spool) -> bool {
        self.source.expect_hash.is_some() && self.check_hash(spool).is_ok()
    }

    fn check_hash(&self, spool: &Spool) -> Result<()> {
        let Some(expected) = self.source.expect_hash else { return Ok(()) };
        let file = fs::File::open(spool.path())?;
        let found = ObjectId(blake3::Hasher::new().update_reader(file)?.finalize().into());
        ensure!(
            found == expected,
            admin::Error::UnexpectedHash { expected, found, length: spool.held() }
        );
        Ok(())
    }
}

/// Whether a body that starts at `from` has the bytes that the spool holds from there.
fn repeats(body: &mut impl Read, spool: &Spool, from: u64) -> Result<bool, Failure> {
    let held = spool.read(from, OVERLAP)?;
    let mut repeated = vec![0; held.len()];
    body.read_exact(&mut repeated).map_err(broken_off)?;
    Ok(repeated == held)
}

fn unanswered(error: tidecast_http::Error) -> Failure {
    use tidecast_http::Error::{Certificate, Connection, Redirect, Setup, Silent};
    match error {
        Connection(_) | Silent => Failure::Passing(error.into(), Duration::ZERO),
        Certificate(_) => {
            let advice = "the server is not trusted (--ca-file names a private authority)";
            Error::from(error).context(advice).into()
        }
        Redirect | Setup(_) => Error::from(error).into(),
    }
}

fn refused(status: StatusCode, retry_after: Option<Duration>) -> Failure {
    let error = match retry_after {
        Some(delay) => {
            anyhow!("the server answered {status}, and to come back in {} s", delay.as_secs())
        }
        None => anyhow!("the server answered {status}"),
    };
    match status.is_server_error() || matches!(status.as_u16(), 408 | 429) {
        true => Failure::Passing(error, retry_after.unwrap_or_default()),
        false => error.into(),
    }
}

fn broken_off(error: impl Into<Error>) -> Failure {
    let error = anyhow!("the transfer broke off: {}", error.into().root_cause());
    Failure::Passing(error, Duration::ZERO)
}
