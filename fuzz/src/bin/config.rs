//! An edited config of an edge, console or fleet gives an error or loads. None panics.

#![no_main]

use std::fs;
use std::sync::LazyLock;

use tempfile::TempDir;
use tidecast_fuzz::{Edit, edited, fleet_in};
use tidecast_trust::{ConsoleProfile, EdgeConfig, FleetDir};
use tidecast_wire::ids::EdgeId;

static FLEET: LazyLock<(FleetDir, TempDir)> = LazyLock::new(|| {
    let folder = tempfile::tempdir().unwrap();
    (fleet_in(folder.path()), folder)
});

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Edit<'_>>)| {
    let ((fleet, _), (file, edits)) = (&*FLEET, input);
    // A config names files, and those must stay inside the scratch folder.
    if edits.iter().flat_map(|edit| edit.insert).any(|byte| b"/\\".contains(byte)) {
        return;
    }
    let (edge, profile) = (fleet.edge_config_path(EdgeId(0)), fleet.console_profile_path());
    let files: [(_, &dyn Fn() -> bool); _] = [
        (&edge, &|| EdgeConfig::load(&edge).and_then(|config| config.peer_tls()).is_ok()),
        (&profile, &|| ConsoleProfile::load(&profile).map(|profile| profile.tls()).is_ok()),
        (&fleet.path().join("fleet.toml"), &|| FleetDir::open(fleet.path()).is_ok()),
    ];
    let (path, loads) = files[usize::from(file) % files.len()];
    let valid = fs::read(path).unwrap();
    fs::write(path, edited(&valid, &edits)).unwrap();
    assert!(loads() || !edits.is_empty());
    fs::write(path, valid).unwrap();
});
