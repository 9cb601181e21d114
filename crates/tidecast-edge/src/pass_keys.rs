//! Keeps the keys that seal passes on the edge's disk, so that passes outlast a restart of the whole fleet.
//!
//! An edge that loses the file gets them again from any other, so a disk that fails costs only a warning.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tidecast_sender::SharedState;
use tidecast_wire::key_pass::SealingKey;

const FILE_NAME: &str = "pass-keys";
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// The keys in a `data_dir`.
pub(crate) fn load(data_dir: &Path) -> Vec<SealingKey> {
    let Ok(text) = std::fs::read(data_dir.join(FILE_NAME)) else { return Vec::new() };
    // The error would quote a part of the file.
    serde_json::from_slice(&text).unwrap_or_else(|_| {
        tracing::warn!("ignoring {FILE_NAME}, which is damaged");
        Vec::new()
    })
}

pub(crate) async fn keep_saved(data_dir: PathBuf, shared: Arc<SharedState>) {
    let mut saved = shared.pass_keys.all();
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        let keys = shared.pass_keys.all();
        if std::mem::replace(&mut saved, keys.clone()) == keys {
            continue;
        }
        let text = serde_json::to_string(&keys[..]).expect("it has no map");
        let path = data_dir.join(FILE_NAME);
        let save = move || tidecast_trust::write_private(&path, &text);
        // The keys change twice a minute, which is then the next try.
        if let Ok(Err(error)) = tokio::task::spawn_blocking(save).await {
            tracing::warn!(%error, "passes may not outlast a restart of the fleet");
        }
    }
}
