//! A file outside `data_dir` with the newest mark that this edge has applied, and one beside it with its highest epoch number.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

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
        self.number_in(&self.path)
    }

    pub fn write(&self, mark: u64) {
        if let Err(error) = write_private(&self.path, &self.line(mark)) {
            tracing::warn!(%error, "can't write the witness file, which would show a rollback of `data_dir`");
        }
    }

    /// For a mark that the operator has given up, when the log has no other.
    pub fn clear(&self) {
        if self.read().is_some() {
            std::fs::remove_file(&self.path).ok();
        }
    }

    /// The number has 32 bits, and is written twice to show rot.
    pub fn read_epoch(&self) -> Option<u64> {
        let both = self.number_in(&self.epoch_path())?;
        (both == both.rotate_left(32)).then_some(both >> 32)
    }

    /// In place and with no sync, as it changes every 10 s and only needs to be roughly right.
    pub fn write_epoch(&self, sequence: u64) -> io::Result<()> {
        let mut options = File::options();
        let options = options.write(true).create(true).truncate(false).mode(0o600);
        options.open(self.epoch_path())?.write_all(self.line(sequence << 32 | sequence).as_bytes())
    }

    fn epoch_path(&self) -> PathBuf {
        self.path.with_added_extension("epoch")
    }

    fn line(&self, number: u64) -> String {
        format!("{}{number:016x}\n", self.prefix)
    }

    fn number_in(&self, path: &Path) -> Option<u64> {
        let text = read_text(path).ok()?;
        u64::from_str_radix(text.strip_prefix(&self.prefix)?.trim_end(), 16).ok()
    }
}
