//! An edited revocation list revokes nothing new, and edited public keys give an error or load.

#![no_main]

use std::fs;
use std::path::Path;
use std::sync::LazyLock;

use tempfile::TempDir;
use tidecast_fuzz::{Edit, edited, fleet_in};
use tidecast_trust::{FleetDir, parse_public_keys};

const KEY_SET: &str = r#"{"keys": [{"kty": "OKP", "crv": "Ed25519", "kid": "1", "use": "sig",
    "x": "11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"}]}"#;

static FLEET: LazyLock<(FleetDir, TempDir)> = LazyLock::new(|| {
    let folder = tempfile::tempdir().unwrap();
    let fleet = fleet_in(folder.path());
    fleet.revoke(&[fleet.admin_certificate().unwrap().serial]).unwrap();
    (fleet, folder)
});

libfuzzer_sys::fuzz_target!(|edits: Vec<Edit<'_>>| {
    let fleet = &FLEET.0;
    let edit = |valid: &[u8]| String::from_utf8_lossy(&edited(valid, &edits)).into_owned();
    let mut revoked = fleet.revocations().unwrap();
    if let Some(heard) = fleet.parse_revocations(&edit(revoked.to_pem().as_bytes())) {
        assert!(!revoked.merge(&heard));
    }
    for valid in [KEY_SET.into(), fs::read(fleet.path().join("admin.pem")).unwrap()] {
        assert!(
            parse_public_keys(Path::new("key"), edit(&valid).as_bytes()).is_ok()
                || !edits.is_empty()
        );
    }
});
