//! Fetching a URL into a spool, through broken connections and changes of the source.
//!
//! A title's bytes never change, so a short or mixed copy must never pass for a whole one. The server
//! has to say where the body ends, and that a resumed part is of the same version. An expected hash
//! stands in for both, and for TLS.

use std::fs;
use std::io::Read;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Error, Result, anyhow, ensure};
use headers::{ContentRange, Date, HeaderMapExt, LastModified};
use indicatif::DecimalBytes;
use reqwest::blocking::{Client, Response};
use reqwest::header::{self, HeaderName};
use reqwest::{Certificate, StatusCode, Url};
use tidecast_wire::ids::ObjectId;

use super::spool::{Spool, Version};
use super::{CHUNK, check_length};
use crate::meter::Meter;

/// A server that sends nothing for this long is asked again.
const SILENCE: Duration = Duration::from_secs(20);
/// Attempts in a row that may get no further than earlier ones.
const ATTEMPTS: u32 = 5;
/// The pause between those doubles from this.
const FIRST_PAUSE: Duration = Duration::from_millis(250);

pub struct Download<'a> {
    client: Client,
    url: &'a Url,
    expected: Option<ObjectId>,
}

enum Failure {
    /// Another attempt may do better.
    Passing(Error),
    Lasting(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Lasting(error)
    }
}

impl<'a> Download<'a> {
    pub fn new(url: &'a Url, expected: Option<ObjectId>, ca_file: Option<&Path>) -> Result<Self> {
        ensure!(
            url.scheme() == "https" || expected.is_some(),
            "anyone on the path can change what http:// gives: use https://, or give --expect-hash"
        );
        let mut client = Client::builder()
            .user_agent(concat!("tidecast/", env!("CARGO_PKG_VERSION")))
            .https_only(expected.is_none())
            .referer(false)
            .timeout(SILENCE);
        if let Some(path) = ca_file {
            let read = || -> Result<_> { Ok(Certificate::from_pem_bundle(&fs::read(path)?)?) };
            let authorities = read().with_context(|| format!("can't read {}", path.display()))?;
            ensure!(!authorities.is_empty(), "{} holds no PEM certificate", path.display());
            client = client.tls_certs_only(authorities);
        }
        Ok(Self { client: client.build()?, url, expected })
    }

    /// Names its spool. With a hash, a signed URL that has been renewed resumes too.
    pub fn key(&self) -> String {
        let of_url = || format!("url-{}", blake3::hash(self.url.as_str().as_bytes()));
        self.expected.map_or_else(of_url, |hash| hash.to_string())
    }

    pub fn fill(&self, spool: &mut Spool, meter: &mut Meter) -> Result<()> {
        let (mut furthest, mut fruitless) = (spool.held(), 0);
        loop {
            let error = match self.attempt(spool, meter) {
                Ok(()) => return Ok(()),
                Err(Failure::Lasting(error)) => return Err(error),
                Err(Failure::Passing(error)) => error,
            };
            fruitless = if spool.held() > furthest { 0 } else { fruitless + 1 };
            furthest = furthest.max(spool.held());
            if fruitless == ATTEMPTS {
                return Err(match self.resumable_from(spool) {
                    Some(_) => error.context(format!(
                        "gave up with {} kept in {}, from which the same command resumes",
                        DecimalBytes(spool.held()),
                        spool.path().display()
                    )),
                    None => spool.start(Version::default()).err().unwrap_or(error),
                });
            }
            meter.say(&format!("Trying again: {error:#}"));
            sleep(FIRST_PAUSE * ((1 << fruitless) - 1));
        }
    }

    /// Where a request for the rest starts. It repeats the last byte held, so that it is never
    /// empty, and the server vouches for a copy that is whole too.
    fn resumable_from(&self, spool: &Spool) -> Option<u64> {
        let is_checked = spool.version().validator.is_some() || self.expected.is_some();
        spool.held().checked_sub(1).filter(|_| is_checked)
    }

    fn attempt(&self, spool: &mut Spool, meter: &mut Meter) -> Result<(), Failure> {
        let from = self.resumable_from(spool);
        let mut request =
            self.client.get(self.url.clone()).header(header::ACCEPT_ENCODING, "identity");
        if let Some(from) = from {
            request = request.header(header::RANGE, format!("bytes={from}-"));
            if let Some(validator) = &spool.version().validator {
                request = request.header(header::IF_RANGE, validator);
            }
        }
        let mut response = request.send().map_err(unanswered)?;
        match (response.status(), from) {
            (StatusCode::OK, _) => {
                self.check_framing(&response)?;
                if spool.held() > 0 {
                    meter.say("Starting again, as the source has changed or can't be resumed");
                }
                spool.start(version(&response, response.content_length()))?;
            }
            (StatusCode::PARTIAL_CONTENT, Some(from)) if continues(&response, spool, from) => {
                response.read_exact(&mut [0]).map_err(broken_off)?;
                meter.say(&format!("Resuming with {} already fetched", DecimalBytes(spool.held())));
            }
            (StatusCode::PARTIAL_CONTENT | StatusCode::RANGE_NOT_SATISFIABLE, Some(_)) => {
                spool.start(Version::default())?;
                return Err(Failure::Passing(anyhow!("the source has changed")));
            }
            (status, _) => {
                let passes = status.is_server_error() || matches!(status.as_u16(), 408 | 429);
                let error = anyhow!("the server answered {status}");
                return Err(if passes { Failure::Passing(error) } else { error.into() });
            }
        }
        let (mut buffer, length) = (vec![0; CHUNK], spool.version().length);
        while let read @ 1.. = response.read(&mut buffer).map_err(broken_off)? {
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

    /// A body that ends only when its connection closes looks the same when it is cut short.
    fn check_framing(&self, response: &Response) -> Result<()> {
        let is_chunked = text(response, header::TRANSFER_ENCODING)
            .is_some_and(|coding| coding.eq_ignore_ascii_case("chunked"));
        let coding =
            text(response, header::CONTENT_ENCODING).filter(|coding| *coding != "identity");
        let doubt = match coding {
            Some(coding) => {
                format!("the server sends it in the encoding {coding:?}, which is not undone")
            }
            None if is_chunked || response.content_length().is_some() => return Ok(()),
            None => {
                "the server does not say how long it is, so it could be cut short unnoticed".into()
            }
        };
        ensure!(self.expected.is_some(), "{doubt}: give --expect-hash");
        Ok(())
    }
}

/// Whether a partial response is more of what the spool holds. Some servers ignore `If-Range`.
fn continues(response: &Response, spool: &mut Spool, from: u64) -> bool {
    let Some(range) = response.headers().typed_get::<ContentRange>() else { return false };
    let (held, length) = (spool.version(), range.bytes_len());
    let is_same = |validator: &String| {
        [header::ETAG, header::LAST_MODIFIED]
            .map(|name| text(response, name))
            .contains(&Some(validator))
    };
    let fits = range.bytes_range().is_some_and(|(first, _)| first == from)
        && length.is_some()
        && held.length.is_none_or(|known| Some(known) == length)
        && held.validator.as_ref().is_none_or(is_same);
    if fits {
        spool.set_length(length);
    }
    fits
}

fn version(response: &Response, length: Option<u64>) -> Version {
    let headers = response.headers();
    // A file can change twice in the second that its date names (RFC 9110, section 8.8.2.2).
    let is_settled = |(modified, now): (LastModified, Date)| {
        SystemTime::from(modified) + Duration::from_secs(1) < SystemTime::from(now)
    };
    let validator = match text(response, header::ETAG) {
        Some(tag) => Some(tag).filter(|tag| tag.starts_with('"')),
        None => text(response, header::LAST_MODIFIED)
            .filter(|_| headers.typed_get().zip(headers.typed_get()).is_some_and(is_settled)),
    };
    Version { validator: validator.map(String::from), length }
}

fn text(response: &Response, name: HeaderName) -> Option<&str> {
    response.headers().get(name)?.to_str().ok()
}

fn unanswered(error: reqwest::Error) -> Failure {
    let is_misdirected = error.is_redirect() || error.is_builder();
    let error = Error::from(error.without_url());
    // The TLS library's error is wrapped where it can't be told by its type.
    match error.root_cause().to_string().contains("certificate") {
        true => {
            error.context("the server is not trusted (--ca-file names a private authority)").into()
        }
        false if is_misdirected => {
            error.context("it redirects over 10 times, or to a URL that is not https://").into()
        }
        false => Failure::Passing(error),
    }
}

fn broken_off(error: impl Into<Error>) -> Failure {
    Failure::Passing(anyhow!("the transfer broke off: {}", error.into().root_cause()))
}
