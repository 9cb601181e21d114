//! Keeps web pages out.
//!
//! A page can have its own host name resolve to the gateway's address, and then read titles as if they
//! were its own. Its requests still carry that name. Any page can also start a download blindly.

use std::net::IpAddr;

use hyper::header::{HOST, ORIGIN};
use hyper::http::request::Parts;
use hyper::http::uri::Authority;
use hyper::{Uri, Version};

use crate::problem::Problem;

/// The host names under which a gateway answers, beside IP addresses and `localhost`.
pub(crate) struct Hosts(pub Vec<String>);

impl Hosts {
    pub fn check(&self, head: &Parts) -> Result<(), Problem> {
        let mut headers = head.headers.get_all(HOST).iter();
        let named = match (headers.next(), headers.next()) {
            (Some(host), None) => {
                Some(Authority::try_from(host.as_bytes()).or(Err(Problem::NoHost))?)
            }
            (None, _) if head.version == Version::HTTP_10 => None,
            // RFC 9112, section 3.2.
            _ => return Err(Problem::NoHost),
        };
        let mut hosts = named.iter().chain(head.uri.authority()).map(Authority::host);
        if let Some(host) = hosts.find(|host| !self.allows(host)) {
            return Err(Problem::ForeignHost(host.to_owned()));
        }
        let has = |name, value| head.headers.get(name).is_some_and(|found| found == value);
        // A launcher that is built on a browser has an origin in a scheme of its own.
        let origin = head.headers.get(ORIGIN).and_then(|it| Uri::try_from(it.as_bytes()).ok());
        let page = origin.filter(|origin| matches!(origin.scheme_str(), Some("http" | "https")));
        let is_foreign = page.is_some_and(|page| !self.allows(page.host().unwrap_or_default()));
        let is_embedded = has("sec-fetch-site", "cross-site") && has("sec-fetch-mode", "no-cors");
        if is_foreign || is_embedded { Err(Problem::WebPage) } else { Ok(()) }
    }

    fn allows(&self, host: &str) -> bool {
        let host = host.trim_end_matches('.');
        let mut names = self.0.iter().map(|name| name.trim_end_matches('.')).chain(["localhost"]);
        host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || names.any(|name| name.eq_ignore_ascii_case(host))
    }
}
