//! Tokens in the clear: a console's number, and the second at which the token expires.

use std::time::Duration;

use tidecast_wire::time::Time;
use tidecast_wire::token::{Claims, Fingerprint, PublicKey, TokenKeys};

/// A token, and when it expires. With no `life`, it never does.
pub(crate) fn issue(console: usize, now: Time, life: Option<Duration>) -> (String, Option<Time>) {
    match life.map(|life| (now + life).0.as_secs()) {
        Some(expires) => (format!("{console}/{expires}"), Some(Time(Duration::from_secs(expires)))),
        None => (console.to_string(), None),
    }
}

pub(crate) fn verify(token: &str) -> Option<Claims> {
    let (console, expires) = match token.split_once('/') {
        Some((console, expires)) => (console, expires.parse().ok()?),
        None => (token, u64::MAX),
    };
    Some(Claims { expires, ..Claims::unlimited(console.parse().ok()?) })
}

/// The log's entry for the key that every token is taken to be signed by.
pub(crate) fn keys() -> TokenKeys {
    [(Fingerprint::default(), PublicKey::EdDSA(vec![0; 32]).into())].into()
}
