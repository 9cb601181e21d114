//! Reads a token's expiry, for a console that no edge has told. Nothing is verified, so it only times a warning.

use std::time::{Duration, UNIX_EPOCH};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};

/// How long a token has left by the wall clock. If it seems to have expired, the clock may as well be wrong.
pub(crate) fn guess_life(token: &str) -> Option<Duration> {
    let claims = BASE64_URL_SAFE_NO_PAD.decode(token.split('.').nth(1)?).ok()?;
    let left = |after_name: &str| {
        let value = after_name.trim_start().strip_prefix(':')?.split([',', '}']).next()?;
        let expires = Duration::try_from_secs_f64(value.trim().parse().ok()?).ok()?;
        expires.checked_sub(UNIX_EPOCH.elapsed().ok()?)
    };
    // A nested claim of the same name can only make the warning early, so no JSON parser is needed.
    str::from_utf8(&claims).ok()?.split(r#""exp""#).skip(1).filter_map(left).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_jwt_that_has_time_left_gives_a_guess() {
        let hours = |claims: &str| {
            let left = guess_life(&format!("e30.{}.c2ln", BASE64_URL_SAFE_NO_PAD.encode(claims)));
            left.map(|left| left.as_secs() / 3600)
        };
        let later = UNIX_EPOCH.elapsed().unwrap().as_secs() + 9000;
        assert_eq!(hours(&format!(r#"{{"sub":"exp", "exp" : {later}.5}}"#)), Some(2));
        let others = [r#"{"exp":5}"#, r#"{"exp":-5}"#, r#"{"exp":1e99}"#, "[]", "no JSON"];
        assert_eq!((others.map(hours), guess_life("an error")), ([None; 5], None));
    }
}
