//! A file outside `data_dir` with the newest mark that this edge has applied.

use std::path::PathBuf;

use tidecast_trust::{EdgeConfig, read_text, write_private};

#[derive(Clone)]
pub struct WitnessFile {
    path: PathBuf,
    /// What comes before the mark. It names the fleet, as a host may have served another.
    prefix: String,
}

impl WitnessFile {
    pub fn of(config: &EdgeConfig) -> Self {
        let prefix = format!("tidecast-witness 1 {} ", config.authority_fingerprint());
        Self { path: config.witness_file.clone(), prefix }
    }

    pub fn read(&self) -> Option<u64> {
        let text = read_text(&self.path).ok()?;
        u64::from_str_radix(text.strip_prefix(&self.prefix)?.trim_end(), 16).ok()
    }

    pub fn write(&self, mark: u64) {
        if let Err(error) = write_private(&self.path, &format!("{}{mark:016x}\n", self.prefix)) {
            tracing::warn!(%error, "can't write the witness file, which would show a rollback of `data_dir`");
        }
    }
}
