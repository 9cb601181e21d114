//! The marks of the changes that an old fleet is known to have confirmed.

use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use tidecast_trust::{FleetDir, read_text};

/// Those in an admin's folder, which has a file `changes/TIME-MARK.json` for each.
pub fn marks(folder: &Path, fleet: &FleetDir) -> Result<Vec<u64>> {
    let is_ours = FleetDir::open(folder)?.authority_fingerprint() == fleet.authority_fingerprint();
    ensure!(is_ours, "{} is the folder of another fleet", folder.display());
    let record = folder.join("changes");
    let files = match fs::read_dir(&record) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        files => files.and_then(Iterator::collect::<io::Result<Vec<_>>>),
    };
    let mark = |file: fs::DirEntry| {
        let name = file.file_name();
        u64::from_str_radix(name.to_str()?.strip_suffix(".json")?.rsplit_once('-')?.1, 16).ok()
    };
    let files = files.with_context(|| format!("can't read {}", record.display()))?;
    Ok(files.into_iter().filter_map(mark).collect())
}

/// The newest that each edge which ran from this folder noted outside its `data_dir`.
pub fn witnessed(fleet: &FleetDir) -> Vec<u64> {
    let prefix = format!("tidecast-witness 1 {} ", fleet.authority_fingerprint());
    let mark = |edge| {
        let text = read_text(&fleet.edge_config_path(edge).with_file_name("witness")).ok()?;
        u64::from_str_radix(text.strip_prefix(&prefix)?.trim_end(), 16).ok()
    };
    fleet.edges().iter().filter_map(|edge| mark(edge.id)).collect()
}
