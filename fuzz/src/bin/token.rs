//! A token that was changed in any way is refused.

#![no_main]

use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use tidecast_fuzz::{Edit, edited, fleet_in};
use tidecast_trust::TokenVerifier;

static ISSUED: LazyLock<(TokenVerifier, String)> = LazyLock::new(|| {
    let issuer = fleet_in(tempfile::tempdir().unwrap().path()).token_issuer().unwrap();
    (issuer.verifier(), issuer.issue(&"console".parse().unwrap(), Duration::from_secs(60)))
});

libfuzzer_sys::fuzz_target!(|edits: Vec<Edit<'_>>| {
    let (verifier, issued) = &*ISSUED;
    if let Ok(token) = String::from_utf8(edited(issued.as_bytes(), &edits)) {
        assert_eq!(verifier.verify(&token, SystemTime::UNIX_EPOCH).is_ok(), token == *issued);
    }
});
