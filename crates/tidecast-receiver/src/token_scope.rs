//! Reads what a token says that it is for. Nothing is verified, so it only decides which tokens to keep and try.

use std::str::Split;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use tidecast_wire::ids::Name;

#[derive(Default, PartialEq)]
pub(crate) struct Scope {
    /// Its header, which names its key, and its `iss`. Each may be trusted for other titles.
    signer: (String, Option<String>),
    /// The list in its `titles` claim. With none, only an edge can tell what it allows.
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
        let claims = str::from_utf8(&claims).ok()?.replace(r"\\", r"\u005c");
        let claims = claims.replace(r#"\""#, r"\u0022").replace(r"\/", "/");
        let issuer = claim(&claims, "iss").filter(|(opening, _)| opening == ":");
        let issuer = issuer.and_then(|(_, mut pieces)| unescape(pieces.next()?));
        // A claim that can't be read is still a limit, so its token is no renewal of one for every title.
        let titles = claim(&claims, "titles")
            .map(|(opening, pieces)| list(pieces).filter(|_| opening == ":[").unwrap_or_default());
        Some(Self { signer: (header.to_owned(), issuer), titles })
    }
}

/// What follows a top-level claim's name up to the next string, and the pieces between quotes from there.
fn claim<'a>(claims: &'a str, wanted: &str) -> Option<(String, Split<'a, char>)> {
    let (mut pieces, mut depth) = (claims.split('"'), 0_usize);
    let mut between = pieces.next()?;
    loop {
        depth = (depth + between.matches('{').count()).checked_sub(between.matches('}').count())?;
        let name = pieces.next()?;
        between = pieces.next()?;
        if depth == 1 && name == wanted && between.trim_start().starts_with(':') {
            return Some((between.split_whitespace().collect(), pieces));
        }
    }
}

fn list(mut pieces: Split<'_, char>) -> Option<Vec<String>> {
    let mut titles = Vec::new();
    loop {
        titles.push(unescape(pieces.next()?)?);
        if pieces.next()?.trim() != "," {
            return Some(titles);
        }
    }
}

/// JSON's other escapes are of control characters, which no title's name has.
fn unescape(text: &str) -> Option<String> {
    let mut pieces = text.split(r"\u");
    let mut units = Vec::from_iter(pieces.next()?.encode_utf16());
    for piece in pieces {
        let (digits, rest) = piece.split_at_checked(4)?;
        units.push(u16::from_str_radix(digits, 16).ok()?);
        units.extend(rest.encode_utf16());
    }
    Some(String::from_utf16_lossy(&units))
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn jwt(claims: &str) -> String {
        format!("e30.{}.c2ln", BASE64_URL_SAFE_NO_PAD.encode(claims))
    }

    #[test]
    fn only_a_list_at_the_top_level_is_read_however_it_is_escaped() {
        let read = |claims: &str| Scope::of(&jwt(claims)).titles.map(|titles| titles.join(" "));
        let busy = r#"{"sub":"{\"\\","own":{"titles":["x"]}, "titles" : [ "a", "b" ],"aud":["c"]}"#;
        assert_eq!(read(busy).as_deref(), Some("a b"));
        let nested = r#"{"own":{"titles":["x"]},"sub":"titles"}"#;
        for claims in [nested, "{}", "}", ""] {
            assert_eq!(read(claims), None, "{claims}");
        }
        let escaped = r#"{"titles":["pok\u00e9mon","a\/b","\ud83d\udc09","\"\\u0062\\/"]}"#;
        assert_eq!(read(escaped).as_deref(), Some(r#"pokémon a/b 🐉 "\u0062\/"#));
        for claims in [r#"{"titles":[],"sub":"a"}"#, r#"{"titles":null}"#, r#"{"titles":["a"#] {
            assert_eq!(read(claims).as_deref(), Some(""), "{claims}");
        }
    }
}
