//! Asks for a URL, through any proxy and redirections.

use std::env;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, ensure};
use http::{HeaderMap, Uri, header};
use reqwest::blocking::{ClientBuilder, Response};
use reqwest::redirect::{Attempt, Policy};
use reqwest::{Certificate, Url};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use super::Source;
use super::tunnel::{Tunnel, proxy_for};

/// A server that sends nothing for this long is asked again.
const SILENCE: Duration = Duration::from_secs(20);
const MAX_REDIRECTS: usize = 10;

pub struct Client {
    direct: reqwest::blocking::Client,
    /// With none, the system's are trusted.
    authorities: Vec<CertificateDer<'static>>,
    has_hash: bool,
    /// That of the last response.
    tunnel: Option<Tunnel>,
}

pub enum Failure {
    /// Another attempt may do better, after at least this long.
    Passing(Error, Duration),
    Lasting(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::Lasting(error)
    }
}

impl Client {
    pub fn new(source: &Source) -> Result<Self> {
        check_proxies()?;
        let (mut authorities, has_hash) = (Vec::new(), source.expect_hash.is_some());
        if let Some(path) = &source.ca_file {
            let pem = tidecast_trust::read_text(path)?;
            let read = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>();
            authorities = read.with_context(|| format!("can't read {}", path.display()))?;
            ensure!(!authorities.is_empty(), "{} holds no PEM certificate", path.display());
        }
        let until_a_tunnel = Policy::custom(|attempt: Attempt| match proxy_for(attempt.url()) {
            Some(_) => attempt.stop(),
            None => Policy::limited(MAX_REDIRECTS).redirect(attempt),
        });
        let direct = builder(&authorities, has_hash)?.redirect(until_a_tunnel).build()?;
        Ok(Self { direct, authorities, has_hash, tunnel: None })
    }

    /// A response's body can be read only until the next call.
    pub fn get(&mut self, mut url: Url, headers: HeaderMap) -> Result<Response, Failure> {
        for _ in 0..=MAX_REDIRECTS {
            self.tunnel = proxy_for(&url)
                .map(|proxy| Tunnel::open(&url, &proxy, &self.authorities))
                .transpose()?;
            let client = match &self.tunnel {
                Some(tunnel) => {
                    let builder =
                        builder(&self.authorities, self.has_hash)?.redirect(Policy::none());
                    builder.unix_socket(tunnel.socket()).build().map_err(Error::from)?
                }
                None => self.direct.clone(),
            };
            let response =
                client.get(url.clone()).headers(headers.clone()).send().map_err(|error| {
                    let failure = self.tunnel.as_ref().and_then(Tunnel::failure);
                    failure.map_or_else(
                        || unanswered(error),
                        |it| Failure::Passing(it, Duration::ZERO),
                    )
                })?;
            let is_redirect = matches!(response.status().as_u16(), 301..=303 | 307 | 308);
            let location = response.headers().get(header::LOCATION).filter(|_| is_redirect);
            let Some(mut next) =
                location.and_then(|it| response.url().join(it.to_str().ok()?).ok())
            else {
                return Ok(response);
            };
            // A password follows only a redirection within its server.
            if next.origin() == url.origin() && next.username().is_empty() {
                _ = next.set_username(url.username()).and(next.set_password(url.password()));
            }
            url = next;
        }
        Err(bad_redirect())
    }
}

fn builder(authorities: &[CertificateDer], has_hash: bool) -> Result<ClientBuilder> {
    let builder = ClientBuilder::new()
        .user_agent(concat!("tidecast/", env!("CARGO_PKG_VERSION")))
        .https_only(!has_hash)
        .referer(false)
        .timeout(SILENCE);
    let own =
        authorities.iter().map(|it| Certificate::from_der(it)).collect::<Result<Vec<_>, _>>()?;
    Ok(if own.is_empty() { builder } else { builder.tls_certs_only(own) })
}

fn bad_redirect() -> Failure {
    anyhow!("it redirects over {MAX_REDIRECTS} times, or to a URL that is not https://").into()
}

fn unanswered(error: reqwest::Error) -> Failure {
    // Its causes are left out, as they repeat the whole URL that it was sent to.
    if error.is_redirect() || error.is_builder() {
        return bad_redirect();
    }
    let error = Error::from(error.without_url());
    // The TLS library's error is wrapped where it can't be told by its type.
    match error.root_cause().to_string().as_str() {
        cause if cause.contains("certificate") => {
            error.context("the server is not trusted (--ca-file names a private authority)").into()
        }
        _ => Failure::Passing(error, Duration::ZERO),
    }
}

/// reqwest ignores a proxy that it can't read, and would connect directly.
fn check_proxies() -> Result<()> {
    let names = ["HTTPS_PROXY", "HTTP_PROXY", "ALL_PROXY"];
    for name in names.into_iter().flat_map(|name| [name.to_owned(), name.to_lowercase()]) {
        let value = env::var_os(&name).unwrap_or_default();
        let is_usable = Uri::try_from(value.as_encoded_bytes()).is_ok_and(|proxy| {
            proxy.host().is_some() && matches!(proxy.scheme_str(), None | Some("http" | "https"))
        });
        ensure!(
            value.is_empty() || is_usable,
            "{name} is not an http:// or https:// URL. Percent-encode any marks in its user and password"
        );
    }
    Ok(())
}
