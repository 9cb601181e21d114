//! What a token says of itself, and which other tokens one from a request's header renews.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde_json::Value;
use tidecast_console::Name;

#[derive(Clone)]
pub(crate) struct Bearer {
    digest: blake3::Hash,
    claims: Option<Claims>,
}

/// What a token says of itself, which counts only once an edge has accepted it.
#[derive(Clone)]
struct Claims {
    /// A digest of its issuer and its subject.
    holder: blake3::Hash,
    expires: f64,
}

impl Bearer {
    pub fn new(token: &str) -> Self {
        Self { digest: blake3::hash(token.as_bytes()), claims: Claims::of(token) }
    }

    pub fn is(&self, other: &Self) -> bool {
        self.digest == other.digest
    }

    /// Whether it is another token of the same holder, which lasts at least as long.
    pub fn renews(&self, earlier: &Self) -> bool {
        let Some((new, old)) = self.claims.as_ref().zip(earlier.claims.as_ref()) else {
            return false;
        };
        !self.is(earlier) && new.holder == old.holder && new.expires >= old.expires
    }
}

impl Claims {
    fn of(token: &str) -> Option<Self> {
        let claims = claims_of(token)?;
        let holder = blake3::hash(format!("{} {}", claims["iss"], claims.get("sub")?).as_bytes());
        Some(Self { holder, expires: claims["exp"].as_f64()? })
    }
}

/// The titles that a token says it is for.
pub(crate) fn titles_named(token: &str) -> Vec<Name> {
    let claims = claims_of(token).unwrap_or_default();
    let listed = claims["titles"].as_array().into_iter().flatten();
    listed.filter_map(|title| title.as_str()?.parse().ok()).collect()
}

fn claims_of(token: &str) -> Option<Value> {
    serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(token.split('.').nth(1)?).ok()?).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_holders_token_that_lasts_as_long_renews_a_token() {
        let bearer =
            |claims| Bearer::new(&format!("e30.{}.c2ln", BASE64_URL_SAFE_NO_PAD.encode(claims)));
        let first = r#"{"sub":"alice","exp":100}"#;
        for (claims, renews) in [
            (r#"{"sub":"alice","exp":100.5}"#, true),
            (r#"{"sub":"alice","exp":99}"#, false),
            (r#"{"sub":"alice","exp":200,"iss":"blue"}"#, false),
            (r#"{"sub":"bob","exp":200}"#, false),
            ("[]", false),
            (first, false),
        ] {
            assert_eq!(bearer(claims).renews(&bearer(first)), renews, "{claims}");
        }
    }
}
