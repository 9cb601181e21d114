//! Reads what a token says that it is for. Nothing is verified, so it only decides which tokens to keep and try.

use std::str::Split;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use tidecast_wire::ids::Name;

#[derive(Default, PartialEq)]
pub(crate) struct Scope {
    /// Its header, which names its key, and its `iss`. Each may be trusted for other titles.
    signer: (String, Option<String>),
    /// The list in its `titles` claim. With none, or any doubt, only an edge can tell what it allows.
    titles: Option<Vec<String>>,
}

impl Scope {
    /// All texts that can't be read have the same scope.
    pub fn of(token: &str) -> Self {
        Self::read(token).unwrap_or_default()
    }

    pub fn lists_titles(&self) -> bool {
        self.titles.is_some()
    }

    pub fn may_allow(&self, title: &Name) -> bool {
        self.titles.as_ref().is_none_or(|titles| titles.iter().any(|it| it == title.as_str()))
    }

    /// Whether a token of this scope is a renewal of one of the `older`.
    pub fn renews(&self, older: &Self) -> bool {
        self.signer == older.signer
            && match (&self.titles, &older.titles) {
                (Some(titles), Some(older)) => older.iter().all(|it| titles.contains(it)),
                (titles, older) => titles == older,
            }
    }

    fn read(token: &str) -> Option<Self> {
        let (header, rest) = token.split_once('.')?;
        let claims = BASE64_URL_SAFE_NO_PAD.decode(rest.split('.').next()?).ok()?;
        // Consoles need no JSON parser for this: with no escaped quote left, every second piece is a string.
        let claims = str::from_utf8(&claims).ok()?.replace(r"\\", r"\_").replace(r#"\""#, r"\_");
        let issuer = claim(&claims, "iss", ":").and_then(|mut it| it.next()).map(str::to_owned);
        let titles = claim(&claims, "titles", ":[").and_then(list);
        Some(Self { signer: (header.to_owned(), issuer), titles })
    }
}

/// The pieces between quotes, from the first string of a top-level claim whose value has this `opening`.
fn claim<'a>(claims: &'a str, wanted: &str, opening: &str) -> Option<Split<'a, char>> {
    let (mut pieces, mut depth) = (claims.split('"'), 0_usize);
    let mut between = pieces.next()?;
    loop {
        depth = (depth + between.matches('{').count()).checked_sub(between.matches('}').count())?;
        let name = pieces.next()?;
        between = pieces.next()?;
        if depth == 1 && name == wanted && String::from_iter(between.split_whitespace()) == opening
        {
            return Some(pieces);
        }
    }
}

fn list(mut pieces: Split<'_, char>) -> Option<Vec<String>> {
    let mut titles = Vec::new();
    loop {
        titles.push(pieces.next().filter(|title| !title.contains('\\'))?.to_owned());
        if pieces.next()?.trim() != "," {
            return Some(titles);
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn jwt(claims: &str) -> String {
        format!("e30.{}.c2ln", BASE64_URL_SAFE_NO_PAD.encode(claims))
    }

    #[test]
    fn only_a_plain_list_at_the_top_level_is_read() {
        let read = |claims: &str| Scope::of(&jwt(claims)).titles.map(|titles| titles.join(" "));
        let busy = r#"{"sub":"{\"\\","own":{"titles":["x"]}, "titles" : [ "a", "b" ],"aud":["c"]}"#;
        assert_eq!(read(busy).as_deref(), Some("a b"));
        let nested = r#"{"own":{"titles":["x"]},"sub":"titles"}"#;
        for claims in [nested, r#"{"titles":["a","\u0062"]}"#, r#"{"titles":["a"#, "{}", "}", ""] {
            assert_eq!(read(claims), None, "{claims}");
        }
    }
}
