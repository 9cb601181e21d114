//! A file in the public tree by which a step can tell that its private folder was restored from before another step.
//!
//! Branch files can't show that, since a change to a build that is not released leaves no trace in them.

use std::fs;

use anyhow::{Result, ensure};
use tidecast_trust::read_text;

use super::Export;
use super::catalogue::Catalogue;

pub const PATH: &str = "tidecast-last-step";

/// What the file holds after a step that has left this catalogue: the step's time, and a digest.
pub fn text(export: &Export, catalogue: &Catalogue) -> Result<String> {
    Ok(format!("{} {}\n", catalogue.signed, digest(export, catalogue)?))
}

/// Fails if a later step has left other builds, branches or times than these. A plain `refresh` leaves the same.
///
/// `last_signed` is the time of the latest branch file. Version 0.7 writes only those, so its step may have done anything.
pub fn check_none_is_lost(export: &Export, catalogue: &Catalogue, last_signed: u64) -> Result<()> {
    let path = export.public().join(PATH);
    let text = fs::read_to_string(&path).unwrap_or_default();
    let Some((signed, found)) = text.trim_end().split_once(' ') else { return Ok(()) };
    let signed: u64 = signed.parse().unwrap_or_default();
    let is_same = signed <= catalogue.signed || found == digest(export, catalogue)?;
    ensure!(
        is_same && last_signed <= signed.max(catalogue.signed),
        "the public tree has changed since the private folder was saved, and a lost command may have withdrawn or \
         put off a build. Restore a newer one. Or delete {}, and repeat the lost commands, those first, before the \
         tree is served",
        path.display()
    );
    Ok(())
}

/// It covers the signing key, so that nobody can try guesses at a secret build's name against it.
fn digest(export: &Export, catalogue: &Catalogue) -> Result<String> {
    let mut hasher = blake3::Hasher::new_derive_key("tidecast export's last step 1");
    hasher.update(read_text(&export.signer_path())?.as_bytes());
    serde_json::to_writer(&mut hasher, &(&catalogue.builds, &catalogue.branches))?;
    Ok(hasher.finalize().to_string())
}
