//! Checks the proxy that the environment names for a URL. reqwest ignores one that it can't read, and would connect
//! directly.

use std::env;

use http::Uri;
use hyper_util::client::proxy::matcher::Matcher;
use reqwest::Url;

use crate::Error;
use crate::tunnel::origin;

/// Variables that don't apply to the URL may hold anything.
pub fn check_proxy(url: &Url) -> Result<(), Error> {
    let own = format!("{}_PROXY", url.scheme().to_uppercase());
    let Some((name, value)) = variable(&own).or_else(|| variable("ALL_PROXY")) else {
        return Ok(());
    };
    let is_usable = Uri::try_from(value).is_ok_and(|proxy| {
        proxy.host().is_some() && matches!(proxy.scheme_str(), None | Some("http" | "https"))
    });
    match is_usable || is_exempt(url) {
        true => Ok(()),
        false => Err(Error::Setup(format!(
            "{name} is not an http:// or https:// URL. Percent-encode any marks in its user and password"
        ))),
    }
}

fn is_exempt(url: &Url) -> bool {
    let (_, exempt) = variable("NO_PROXY").unwrap_or_default();
    let matcher = Matcher::builder().all("http://any.invalid").no(exempt).build_lossy();
    origin(url).is_some_and(|origin| matcher.intercept(&origin).is_none())
}

/// Its name as it is spelt, and its value.
fn variable(name: &str) -> Option<(String, String)> {
    [name.into(), name.to_lowercase()].into_iter().find_map(|name: String| {
        let value = env::var_os(&name).filter(|it| !it.is_empty())?;
        Some((name, value.to_string_lossy().into()))
    })
}
