//! Reads which titles a token says that it is for. Nothing is verified, so it only spares edges vain trials.

use std::sync::Arc;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};

/// The list in a JWT's `titles` claim. With none, or any doubt, only an edge can tell what it allows.
pub(crate) fn titles_of(token: &str) -> Option<Arc<[String]>> {
    let claims = BASE64_URL_SAFE_NO_PAD.decode(token.split('.').nth(1)?).ok()?;
    // Consoles need no JSON parser for this: with no escaped quote left, every second piece is a string.
    let claims = str::from_utf8(&claims).ok()?.replace(r"\\", r"\_").replace(r#"\""#, r"\_");
    let (mut pieces, mut depth) = (claims.split('"'), 0_usize);
    let mut between = pieces.next()?;
    loop {
        depth = (depth + between.matches('{').count()).checked_sub(between.matches('}').count())?;
        let name = pieces.next()?;
        between = pieces.next()?;
        if depth == 1 && name == "titles" && String::from_iter(between.split_whitespace()) == ":[" {
            break;
        }
    }
    let mut titles = Vec::new();
    loop {
        titles.push(pieces.next().filter(|title| !title.contains('\\'))?.to_owned());
        if pieces.next()?.trim() != "," {
            return Some(titles.into());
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
        let read = |claims: &str| titles_of(&jwt(claims)).map(|titles| titles.join(" "));
        let busy = r#"{"sub":"{\"\\","own":{"titles":["x"]}, "titles" : [ "a", "b" ],"aud":["c"]}"#;
        assert_eq!(read(busy).as_deref(), Some("a b"));
        let nested = r#"{"own":{"titles":["x"]},"sub":"titles"}"#;
        for claims in [nested, r#"{"titles":["a","\u0062"]}"#, r#"{"titles":["a"#, "{}", "}", ""] {
            assert_eq!(read(claims), None, "{claims}");
        }
    }
}
