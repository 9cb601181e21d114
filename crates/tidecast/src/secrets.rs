//! Keeps URLs' passwords and queries out of messages, which end up in the logs of build servers.

use clap::error::{ContextKind, ContextValue};
use tidecast_http::Url;

const HIDDEN: &str = "<URL>";

/// Whether a text has any of the marks of a URL, a password or a query. It need not be well formed.
pub fn may_be_url(text: &str) -> bool {
    text.contains(":/") || text.contains(['@', '?'])
}

/// A URL without its password and query.
pub fn public_part(url: &Url) -> String {
    // A password with a slash, `?` or `#` in it is read as the port and what follows.
    let rest = [Some(url.path()), url.query(), url.fragment()];
    match rest.into_iter().flatten().any(|part| part.contains('@')) {
        true => HIDDEN.into(),
        false => format!("{}{}", url.origin().ascii_serialization(), url.path()),
    }
}

/// A usage error that does not repeat an argument which may be a URL.
pub fn without_urls(mut error: clap::Error) -> clap::Error {
    for kind in [ContextKind::InvalidValue, ContextKind::InvalidArg, ContextKind::InvalidSubcommand]
    {
        if matches!(error.get(kind), Some(ContextValue::String(text)) if may_be_url(text)) {
            error.insert(kind, ContextValue::String(HIDDEN.into()));
        }
    }
    error
}
