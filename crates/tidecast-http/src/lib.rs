//! Asks for a URL, through redirections and any proxy that the environment names.
//!
//! Credentials never leave the server that they were given for, and no error repeats a URL, which may be signed.

mod proxies;
mod sigpipe;
mod tunnel;

use std::error::Error as StdError;
use std::io::{self, Read};
use std::net::IpAddr;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime};

use bytes::{Buf, Bytes};
use headers::{Date, Header, HeaderMapExt};
pub use http::{HeaderMap, StatusCode, header};
pub use reqwest::Url;
use reqwest::redirect::Policy;
use reqwest::{Certificate, ClientBuilder};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

use crate::proxies::check_proxy;
use crate::sigpipe::Shield;
use crate::tunnel::{Tunnel, proxy_for};

const MAX_REDIRECTS: usize = 10;

/// A pool of connections. It has no thread, and works only while a caller is in [`Self::block_on`].
pub struct Client {
    pool: Mutex<Option<Pool>>,
    /// The address that it connects from, if it has one of its own.
    own: Option<IpAddr>,
    authorities: Authorities,
    /// `None` only while it is dropped.
    runtime: Option<Runtime>,
}

struct Pool {
    client: reqwest::Client,
    /// How long a new connection may take. A name's addresses share that time, so a dead one leaves some to the next.
    patience: Duration,
    /// Why the system's authorities could not be loaded, if so. Plain HTTP needs none.
    no_authorities: Option<String>,
}

/// Who may vouch for servers. By default, the system's authorities do.
#[derive(Clone, Default)]
pub struct Authorities(Vec<CertificateDer<'static>>);

/// A GET.
pub struct Request {
    /// What to get.
    pub url: Url,
    /// Sent to every server on the way.
    pub headers: HeaderMap,
    /// Sent only to the server of `url`.
    pub credentials: HeaderMap,
    /// Whether a redirection may lead to `http://`.
    pub allows_http: bool,
    /// How long the server may send nothing.
    pub patience: Duration,
}

/// A server's answer, whose body has yet to be read.
pub struct Response {
    inner: reqwest::Response,
    patience: Duration,
    _tunnel: Option<Tunnel>,
}

/// A body as a blocking reader.
pub struct Reader<'a> {
    client: &'a Client,
    response: Response,
    unread: Bytes,
}

/// Why there is no answer, or no more of one.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The environment or the authorities are unusable.
    #[error("{0}")]
    Setup(String),
    /// A redirection can't be followed.
    #[error("it redirects over {MAX_REDIRECTS} times, or to a URL that is not https://")]
    Redirect,
    /// The server's certificate was refused.
    #[error("{0}")]
    Certificate(String),
    /// The request's patience ran out.
    #[error("the server sends nothing, and the request has timed out")]
    Silent,
    /// The connection could not be made, or broke.
    #[error("{0}")]
    Connection(String),
}

impl Authorities {
    /// Only those in a PEM file.
    pub fn from_pem(pem: &[u8]) -> Result<Self, Error> {
        let all: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem).collect();
        match all.map_err(unusable)? {
            none if none.is_empty() => Err(Error::Setup("it holds no PEM certificate".into())),
            all => Ok(Self(all)),
        }
    }

    fn builder(&self) -> Result<ClientBuilder, Error> {
        let builder = ClientBuilder::new()
            .user_agent(concat!("tidecast/", env!("CARGO_PKG_VERSION")))
            .redirect(Policy::none());
        let own: Result<Vec<_>, _> = self.0.iter().map(|it| Certificate::from_der(it)).collect();
        Ok(if self.0.is_empty() { builder } else { builder.tls_certs_only(own.map_err(unusable)?) })
    }
}

impl Client {
    /// It makes no connection yet.
    pub fn new(authorities: Authorities) -> Result<Self, Error> {
        Self::bound_to(None, authorities)
    }

    /// The same, but it connects from an address of its own, so only within that family and through no proxy.
    pub fn bound_to(own: Option<IpAddr>, authorities: Authorities) -> Result<Self, Error> {
        // A thread that has looked up a name must not outlast a library that is unloaded.
        let mut runtime = Builder::new_current_thread();
        let runtime =
            runtime.enable_all().thread_keep_alive(Duration::ZERO).build().map_err(unusable)?;
        Ok(Self { pool: Mutex::default(), own, authorities, runtime: Some(runtime) })
    }

    /// Waits for `work`, and meanwhile runs the connections and any tasks that were spawned on them.
    pub fn block_on<T>(&self, work: impl Future<Output = T>) -> T {
        let _shield = Shield::raise();
        self.runtime.as_ref().expect("it is not being dropped").block_on(work)
    }

    /// Has later requests look their server's name up again, and make new connections.
    pub fn reconnect(&self) {
        *self.pool() = None;
    }

    /// Gives the first response that is no redirection.
    pub async fn get(&self, request: Request) -> Result<Response, Error> {
        let Request { url: first, headers, credentials, allows_http, patience } = request;
        let mut url = first.clone();
        for _ in 0..=MAX_REDIRECTS {
            let mut headers = headers.clone();
            if url.origin() == first.origin() {
                headers.extend(credentials.clone());
                if url.query().is_none() {
                    url.set_query(first.query());
                }
                if url.username().is_empty() {
                    _ = url.set_username(first.username()).and(url.set_password(first.password()));
                }
            }
            let response = self.get_once(url, headers, patience).await?;
            let Some(next) = response.redirection() else { return Ok(response) };
            match next.scheme() {
                "https" => url = next,
                "http" if allows_http => url = next,
                _ => break,
            }
        }
        Err(Error::Redirect)
    }

    async fn get_once(
        &self,
        url: Url,
        headers: HeaderMap,
        patience: Duration,
    ) -> Result<Response, Error> {
        let may_use_proxy = self.own.is_none();
        if may_use_proxy {
            check_proxy(&url)?;
        }
        let proxy = proxy_for(&url).filter(|_| may_use_proxy);
        let tunnel = proxy.map(|proxy| Tunnel::open(&url, &proxy, &self.authorities.0));
        let tunnel = tunnel.transpose().map_err(|cause| unusable(&*cause))?;
        let client = match &tunnel {
            Some(tunnel) => {
                let builder = self.authorities.builder()?.unix_socket(tunnel.socket());
                builder.build().map_err(unusable)?
            }
            None => self.pool_for(&url, patience)?,
        };
        let sent = timeout(patience, client.get(url).headers(headers).send()).await;
        let inner = sent.map_err(|_| Error::Silent)?.map_err(|error| {
            tunnel.as_ref().and_then(Tunnel::failure).unwrap_or_else(|| unanswered(error))
        })?;
        Ok(Response { inner, patience, _tunnel: tunnel })
    }

    fn pool_for(&self, url: &Url, patience: Duration) -> Result<reqwest::Client, Error> {
        let mut kept = self.pool();
        let pool = match kept.take().filter(|pool| pool.patience >= patience) {
            Some(pool) => pool,
            None => self.new_pool(patience)?,
        };
        match &pool.no_authorities {
            Some(why) if url.scheme() == "https" => Err(Error::Certificate(why.clone())),
            _ => Ok(kept.insert(pool).client.clone()),
        }
    }

    fn new_pool(&self, patience: Duration) -> Result<Pool, Error> {
        let builder = || {
            let builder = self.authorities.builder()?.connect_timeout(patience);
            Ok(if self.own.is_some() {
                builder.local_address(self.own).no_proxy()
            } else {
                builder
            })
        };
        let (client, no_authorities) = match builder()?.build() {
            Err(why) if self.authorities.0.is_empty() => {
                (builder()?.tls_certs_only([]).build(), Some(causes(&why)))
            }
            built => (built, None),
        };
        Ok(Pool { client: client.map_err(unusable)?, patience, no_authorities })
    }

    fn pool(&self) -> MutexGuard<'_, Option<Pool>> {
        self.pool.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Client {
    /// A name that is being looked up must not hold the caller up.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Response {
    /// Its status.
    pub fn status(&self) -> StatusCode {
        self.inner.status()
    }

    /// Its header fields.
    pub fn headers(&self) -> &HeaderMap {
        self.inner.headers()
    }

    /// The URL that answered.
    pub fn url(&self) -> &Url {
        self.inner.url()
    }

    /// The body's length, if the server states it.
    pub fn content_length(&self) -> Option<u64> {
        self.inner.content_length()
    }

    /// How long the server asks to be left alone, in seconds or by a date (RFC 9110, section 10.2.3).
    pub fn retry_after(&self) -> Option<Duration> {
        let value = self.headers().get(header::RETRY_AFTER)?;
        if let Ok(seconds) = value.to_str().ok()?.trim().parse() {
            return Some(Duration::from_secs(seconds));
        }
        let now = self.headers().typed_get::<Date>().map_or_else(SystemTime::now, Into::into);
        SystemTime::from(Date::decode(&mut [value].into_iter()).ok()?).duration_since(now).ok()
    }

    /// The next bytes of the body, or `None` at its end.
    pub async fn chunk(&mut self) -> Result<Option<Bytes>, Error> {
        let chunk = timeout(self.patience, self.inner.chunk()).await.map_err(|_| Error::Silent)?;
        chunk.map_err(|error| Error::Connection(causes(&error.without_url())))
    }

    /// Reads the body on the calling thread.
    pub fn into_reader(self, client: &Client) -> Reader<'_> {
        Reader { client, response: self, unread: Bytes::new() }
    }

    fn redirection(&self) -> Option<Url> {
        let is_redirect = matches!(self.status().as_u16(), 301..=303 | 307 | 308);
        let location = self.headers().get(header::LOCATION).filter(|_| is_redirect)?;
        // nginx sends a path's letters as they are, though the field should be ASCII.
        self.url().join(str::from_utf8(location.as_bytes()).ok()?).ok()
    }
}

impl Read for Reader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread.is_empty() {
            match self.client.block_on(self.response.chunk()).map_err(io::Error::other)? {
                Some(chunk) => self.unread = chunk,
                None => return Ok(0),
            }
        }
        (&mut self.unread).reader().read(buffer)
    }
}

fn unanswered(error: reqwest::Error) -> Error {
    // Its causes are left out, as they repeat the whole URL that it was sent to.
    if error.is_builder() {
        return Error::Redirect;
    }
    if error.is_timeout() {
        return Error::Silent;
    }
    let text = causes(&error.without_url());
    // The TLS library's error is wrapped where it can't be told by its type.
    if text.contains("certificate") { Error::Certificate(text) } else { Error::Connection(text) }
}

fn unusable(error: impl StdError) -> Error {
    Error::Setup(causes(&error))
}

fn causes(error: &dyn StdError) -> String {
    let chain = std::iter::successors(Some(error), |&error| error.source());
    Vec::from_iter(chain.map(ToString::to_string)).join(": ")
}
