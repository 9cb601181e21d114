//! A token that was changed in any way is refused.

#![no_main]

use std::sync::LazyLock;
use std::time::Duration;

use tidecast_fuzz::{Edit, edited, fleet_in};
use tidecast_trust::verify_token;
use tidecast_wire::token::TokenKeys;

static ISSUED: LazyLock<(TokenKeys, String)> = LazyLock::new(|| {
    let issuer = fleet_in(tempfile::tempdir().unwrap().path()).token_issuer().unwrap();
    (issuer.sole_key(), issuer.issue(&"console".parse().unwrap(), Duration::from_secs(60)))
});

libfuzzer_sys::fuzz_target!(|edits: Vec<Edit<'_>>| {
    let (keys, issued) = &*ISSUED;
    if let Ok(token) = String::from_utf8(edited(issued.as_bytes(), &edits)) {
        assert_eq!(verify_token(&token, keys).is_ok(), token == *issued);
    }
});
