//! Keeps web pages out.
//!
//! A page can have its own host name resolve to the gateway's address, and then read titles as if they
//! were its own. Its requests still carry that name. Any page can also start a download blindly.

use std::net::IpAddr;

use hyper::Version;
use hyper::header::{ACCEPT_LANGUAGE, HOST, HeaderValue, ORIGIN, REFERER, USER_AGENT};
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
        if pages.is_empty() {
            return check_unnamed(head);
        }
        let is_known =
            |page: &&HeaderValue| page.to_str().is_ok_and(|it| self.allows_page(it, own));
        pages.iter().all(is_known).then_some(()).ok_or(Problem::WebPage)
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

/// Judges a request that names no page, which any page can arrange.
fn check_unnamed(head: &Parts) -> Result<(), Problem> {
    match head.headers.get("sec-fetch-site") {
        Some(site) if site != "same-origin" && site != "none" => Err(Problem::WebPage),
        // A browser sends that field only to its own machine. Elsewhere a hidden frame looks like a typed address.
        None if is_from_browser(head) => Err(Problem::UnnamedPage),
        _ => Ok(()),
    }
}

/// No page can remove these signs without a preflight. PowerShell and Qt each have only one of them.
fn is_from_browser(head: &Parts) -> bool {
    head.headers.get(USER_AGENT).is_some_and(|it| it.as_bytes().starts_with(b"Mozilla/5.0 ("))
        && head.headers.contains_key(ACCEPT_LANGUAGE)
}

fn address(host: &str) -> Option<IpAddr> {
    host.trim_end_matches('.').trim_matches(['[', ']']).parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn problem(fields: &[(&str, &str)]) -> Option<Problem> {
        let request = hyper::Request::get("/patch").header(HOST, "192.0.2.5:4480");
        let request = fields.iter().fold(request, |it, (name, value)| it.header(*name, *value));
        Hosts(vec!["den.example".into()]).check(&request.body(()).unwrap().into_parts().0).err()
    }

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
            assert_eq!(problem(fields), (!is_served).then_some(Problem::WebPage), "{fields:?}");
        }
    }

    #[test]
    fn a_browser_must_say_whose_request_it_sends_and_other_clients_need_not() {
        let agent = ("user-agent", "Mozilla/5.0 (X11; Linux x86_64; rv:153.0) Firefox/153.0");
        let language = ("accept-language", "");
        assert_eq!(problem(&[agent, language]), Some(Problem::UnnamedPage));
        for fields in [
            &[agent, language, ("referer", "http://192.0.2.5:4480/patch")][..],
            &[agent, language, ("sec-fetch-site", "none")],
            &[("user-agent", "Mozilla/5.0 (Windows NT 10.0; en-US) PowerShell/7.4.0")],
            &[("user-agent", "Mozilla/5.0"), language],
        ] {
            assert_eq!(problem(fields), None, "{fields:?}");
        }
    }
}
