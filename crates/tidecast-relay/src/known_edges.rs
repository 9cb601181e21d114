//! Keeps the fleet's edges on disk, since they may have replaced all of the profile's by the next start.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tidecast_sender::CurrentLease;
use tidecast_trust::write_private;
use tokio::task::spawn_blocking;

const INTERVAL: Duration = Duration::from_secs(1);

/// With a missing or damaged file, the relay has only its profile's.
pub(crate) fn recall(file: &Path) -> Vec<SocketAddr> {
    fs::read_to_string(file).unwrap_or_default().lines().flat_map(str::parse).collect()
}

/// Writes them apart from the uplink, so that a slow disk costs no lease.
pub(crate) async fn keep(file: PathBuf, lease: CurrentLease) {
    let mut kept = String::new();
    loop {
        tokio::time::sleep(INTERVAL).await;
        let text = String::from_iter(lease.get().edges.iter().map(|edge| format!("{edge}\n")));
        if !text.is_empty() && text != kept {
            let file = file.clone();
            let write = move || write_private(&file, &text).map(|()| text);
            if let Ok(Ok(written)) = spawn_blocking(write).await {
                kept = written;
            }
        }
    }
}
