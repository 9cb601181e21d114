//! Keeps web pages out.
//!
//! A page can have its own host name resolve to the gateway's address, and then read titles as if they
//! were its own. Its requests still carry that name. Any page can also start a download blindly.

use std::net::IpAddr;

use hyper::Version;
use hyper::header::{HOST, HeaderValue, ORIGIN, REFERER};
use hyper::http::request::Parts;
use hyper::http::uri::Authority;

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
        let own = head.uri.authority().or(named.as_ref()).map(Authority::host);
        let named_by = |field| Vec::from_iter(head.headers.get_all(field));
        let pages = Some(named_by(ORIGIN)).filter(|it| !it.is_empty()).unwrap_or(named_by(REFERER));
        // A page that hides its address still can't hide that it is not the gateway's own.
        let is_hidden = pages.is_empty()
            && head
                .headers
                .get("sec-fetch-site")
                .is_some_and(|it| it != "same-origin" && it != "none");
        let is_known =
            |page: &&HeaderValue| page.to_str().is_ok_and(|it| self.allows_page(it, own));
        if is_hidden || !pages.iter().all(is_known) { Err(Problem::WebPage) } else { Ok(()) }
    }

    fn allows(&self, host: &str) -> bool {
        address(host).is_some() || self.has_name(host)
    }

    /// Any site can have an address, so only this machine's and the gateway's `own` are trusted.
    fn allows_page(&self, page: &str, own: Option<&str>) -> bool {
        // A sandboxed frame's origin is `null`.
        let Some((scheme, rest)) = page.split_once("://") else { return false };
        // A launcher that is built on a browser has an origin in a scheme of its own.
        if !["http", "https"].iter().any(|web| web.eq_ignore_ascii_case(scheme)) {
            return true;
        }
        let authority = rest.split(['/', '?', '#']).next().unwrap_or_default();
        Authority::try_from(authority).is_ok_and(|page| {
            let host = page.host();
            own == Some(host)
                || address(host).is_some_and(|it| it.is_loopback())
                || self.has_name(host)
        })
    }

    fn has_name(&self, host: &str) -> bool {
        let mut names = self.0.iter().map(|name| name.trim_end_matches('.')).chain(["localhost"]);
        names.any(|name| name.eq_ignore_ascii_case(host.trim_end_matches('.')))
    }
}

fn address(host: &str) -> Option<IpAddr> {
    host.trim_end_matches('.').trim_matches(['[', ']']).parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_homes_own_pages_are_served() {
        let cross = ("sec-fetch-site", "cross-site");
        let cases: [(&[(&str, &str)], bool); _] = [
            (&[], true),
            (&[("sec-fetch-site", "none"), ("sec-fetch-mode", "navigate")], true),
            (&[cross, ("origin", "app://launcher")], true),
            (&[cross, ("origin", "http://localhost:3000")], true),
            (&[cross, ("referer", "http://[::1]:3000/library?page=2")], true),
            (&[cross, ("origin", "https://den.example")], true),
            (&[("referer", "http://192.0.2.5:4480/")], true),
            (&[cross, ("origin", "null")], false),
            (&[("origin", "null"), ("referer", "http://localhost/")], false),
            (&[("origin", "http://198.51.100.7")], false),
            (&[("origin", "HTTP://[2001:db8::7]")], false),
            (&[cross, ("sec-fetch-mode", "navigate")], false),
            (&[("sec-fetch-site", "same-site")], false),
            // A browser sends no `Sec-Fetch-Site` to an address that is not its own machine's.
            (&[("referer", "https://other.example/?localhost")], false),
        ];
        for (fields, is_served) in cases {
            let request = hyper::Request::get("/patch").header(HOST, "192.0.2.5:4480");
            let request = fields.iter().fold(request, |it, (name, value)| it.header(*name, *value));
            let checked =
                Hosts(vec!["den.example".into()]).check(&request.body(()).unwrap().into_parts().0);
            assert_eq!(checked.err(), (!is_served).then_some(Problem::WebPage), "{fields:?}");
        }
    }
}
